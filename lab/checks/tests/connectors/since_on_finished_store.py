"""`etg cat --since` on a finished store whose last window was written over 30 s before that time. It must print nothing, and exit with
0."""

import time

from common import CONTROL, STREAMS, etg, files, line, output, up
from harness import give_up, say, verdict

(stream,) = files(1)
[stream.write(line(f"{n + 1:x}", error=True)) for n in range(5)]
up("--streams", STREAMS).wait(60) == 0 or give_up("etg up has failed")
len(output()) == 5 or give_up("the store lacks traces")
time.sleep(36)
code, out, errors = etg("cat", "--since", "1h" if CONTROL else "2s", "--format", "lines")
say("exit code", code, errors.strip())
say("status:", etg("status")[1].split("\n\n")[0])
verdict(code != 0, f"etg cat --since has exit code {code} on an intact store: {errors.strip()[-200:]}")
