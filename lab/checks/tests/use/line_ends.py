"""Ten lines whose last tag is `error=1` must give ten traces, or count as malformed. The control ends them with a newline alone.

case=space: a space comes before each newline.
case=return: each but the last ends in a carriage return alone.
"""

from files import CONTROL, Cluster, append, line, make_streams, new_id, output, status
from harness import option, verdict

[path], ending = make_streams(1), "\n" if CONTROL else {"space": " \n", "return": "\r"}[option("case", "space")]
append(path, ending.join(line(new_id(), tags="error=1").rstrip() for _ in range(10)) + "\n")
Cluster(follow=False).process.wait(120)
traces, malformed = len(output()), status()["counts"]["malformed"]
verdict(traces < 10 and not malformed, f"{traces} of 10 traces are output, and {malformed} lines count as malformed")
