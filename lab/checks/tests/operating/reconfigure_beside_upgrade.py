"""`etg upgrade` runs while an `etg reconfigure --hold` waits 2 s for a read from the store. Once both have succeeded,
the policies must have their new meaning, so a second `etg upgrade` must find nothing to restate.

`strace` delays that read. With `control=1` the two commands run one after the other.
"""

import time

from checker import Process, release, run, show
from harness import ETG, SCRATCH, give_up, option, verdict

OLD, STORE = release("57fcce70"), ["--store", SCRATCH / "store"]
SLOW_READ = [
    "strace",
    "-f",
    "-o",
    "/dev/null",
    "-P",
    str(SCRATCH / "store/settings/000001"),
    "-e",
    "trace=openat",
    "-e",
    "inject=openat:delay_enter=2000000:when=1",
]
(SCRATCH / "policies.yaml").write_text("""
processors:
  tail_sampling:
    policies:
      - name: other-path
        type: ottl_condition
        ottl_condition: {error_mode: ignore, span: ['not HasPrefix(attributes["url.path"], "/api")']}
""")

run(OLD, "init", *STORE, "--request-log", "--policies", "policies.yaml")
change = Process(ETG, "reconfigure", *STORE, "--hold", "30s", prefix=SLOW_READ)
time.sleep(1)
if option("control", 0):
    change.process.wait()
if show(ETG, "upgrade", *STORE)[0] or change.process.wait():
    give_up(change.text())
is_stale = "now mean" in show(ETG, "upgrade", *STORE)[1]
verdict(is_stale, f"the upgraded store reads its policies as version {13 if is_stale else 14} does")
