"""A damaged part can be rebuilt, but the machine that runs the commands has no room in TMPDIR. The control gives it room."""

import subprocess

from checker import read, run, show
from harness import ETG, SCRATCH, give_up, option, say, verdict

streams, small = SCRATCH / "streams", SCRATCH / "small"
run(ETG, "generate", streams, "--spans", 1500000, "--streams", 16, "--failing", 0.2, "--seed", 1)
run(ETG, "up", "--streams", streams, "--store", "store", "--collectors", 1, "--assemblers", 1)[0] and give_up("etg up has failed")
before = read("store")[0]
part = max((SCRATCH / "store").glob("windows/*/*.part"), key=lambda it: sum(page.stat().st_size for page in it.parent.glob(it.stem + ".*")))
content = bytearray(part.read_bytes())
content[len(content) // 2] ^= 1
part.write_bytes(content)

small.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "small", small], check=True)
env = {} if option("control", 0) else {"TMPDIR": str(small)}
flags = ["--streams", streams, "--store", "store"]
show(ETG, "repair", *flags, env=env)
show(ETG, "accept-gap", *flags, env=env)
say("there is room in TMPDIR again")
show(ETG, "repair", *flags)
after = read("store")[0]
lost = sum(after.get(id) != spans for id, spans in before.items())
verdict(lost > 0, f"{lost} of {len(before)} traces are lost for good, although the streams have all their spans")
