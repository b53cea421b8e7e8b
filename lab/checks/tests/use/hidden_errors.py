"""Valid lines that may hide an error must be output as they stand, and the status must warn of them. The control has none, and no warning.

case=space: a space follows `error=1`. `--error-rule error=1` must then find that error.
case=return, case=tear: a line runs into the next, after a carriage return or after half of its tags. The trace near them must be marked.
"""

from files import CONTROL, Cluster, append, etg, line, make_streams, new_id, status
from harness import option, verdict

CASE: str = option("case", "space")
[path], near, hidden = make_streams(1), new_id(), new_id()
ending = "\n" if CONTROL else {"space": " \n", "return": "\r", "tear": ""}[CASE]
odd = line(near, tags="ok=1").rstrip() + ending + line(hidden, tags="error=1").rstrip() + (ending if CASE == "space" else "\n")
append(path, line(near, tags="error=1") + odd)
Cluster(follow=False).process.wait(120)
_, printed, marks = etg("cat", "--format", "lines")
is_warned = "may hide an error" in str(status()["warnings"])
is_marked = f"{near} is possibly incomplete" in marks
faults = {
    "the warning is wrong": is_warned == bool(CONTROL),
    "the mark is wrong": is_marked != (CASE != "space" and not CONTROL),
    "the line is not output as it stood": odd.split("\n")[0] + "\n" not in printed,
}
if CASE == "space":
    other = path.parent.parent / "by-rule"
    etg("up", "--streams", path.parent, "--run-dir", other / "run", "--collectors", 1, "--error-rule", "error=1", store=other / "store")
    faults["the rule misses"] = hidden not in etg("cat", "--format", "lines", store=other / "store")[1]
found = [fault for fault, is_so in faults.items() if is_so]
verdict(bool(found), ", ".join(found) or "the lines are read as they stand, and reported")
