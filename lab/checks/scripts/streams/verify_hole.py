#!/usr/bin/env python3
"""The first half of each file of a finished store is freed (bug 131). `etg verify` must not call the store wrong."""
from common import *

streams = files(2)
cluster = up("--follow", "--collectors", 2, "--reach", 100)
for _ in range(50):
    [it.write(b"".join(line(new_trace().hex(), error=n == 0) for n in range(200))) for it in streams], time.sleep(0.1)
end_files()
cluster.wait(60)
before = etg("verify", "--streams", STREAMS)[0]
[subprocess.run(["fallocate", "--punch-hole", "--length", str(it.tell() // 2), it.name], check=True) for it in streams]
after = etg("verify", "--streams", STREAMS)
finish((before, after[0]) != (0, 4), f"verify exited with {before}, and with {after[0]} once half of each file was freed")
