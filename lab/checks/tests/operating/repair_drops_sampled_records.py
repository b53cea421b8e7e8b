"""Some consecutive parts are lost with their pages. The sampled traces of the earlier ones have expired.
The stream is intact, so `etg repair` must rebuild them all.

With `control=1` sampled traces do not expire.
"""

import time

from checker import Stream, read, run
from harness import ETG, SCRATCH, SERVER, new_trace, option, say, span, verdict

CONTROL, STORE = option("control", 0), SCRATCH / "store"
stream, begun = Stream(), []
retention = [] if CONTROL else ["--retain-sampled", "40s"]
cluster = stream.up("--reach-time", "1s", "--keep-slower-than", "1s", *retention)
for _ in range(325):
    # A slow trace that is held for 6 s until its root comes, and a failing one.
    begun.append(new_trace())
    roots = [span(begun.pop(0), id=1, kind=SERVER, seconds=8)] if len(begun) > 30 else []
    stream.write(span(begun[-1], id=2, parent=1, seconds=2), *roots, span(new_trace(), kind=SERVER, error=True))
    time.sleep(0.2)
cluster.stop()

before = read("store")[0]
newest = max(int(it.stem) for it in STORE.glob("windows/*/*.plan"))
middle = newest // 2 if CONTROL else max(int(it.name) for it in STORE.glob("sampled-low-watermarks/*"))
for it in [*STORE.glob("windows/*/*.part"), *STORE.glob("windows/*/*.page")]:
    if middle - 5 <= int(it.name[:10]) < middle + 5:
        it.unlink()
code, out, errors = run(ETG, "repair", "--store", "store", "--streams", stream.folder)
say(f"windows {middle - 5} to {middle + 4} of {newest} were lost:", out[-200:], errors[-900:])
after = read("store")[0]
verdict(code != 0 or after != before, f"the repair ends with {code}; {len(after)} of {len(before)} error traces can be read")
