"""`etg cat --from` with a checkpoint beyond the end of a finished store, as one of another store or a typing error. The control's is
within it."""

from files import CONTROL, Cluster, append, etg, line, make_streams, new_id, status
from harness import verdict

append(make_streams(1)[0], line(new_id(), tags="error=1"))
Cluster(follow=False).process.wait(60)
code, _, errors = etg("cat", "--from", "0-0-0" if CONTROL else "99-0-0")
it = status()["verdict"]
verdict(
    "accept-gap" in errors or it["condition"] != "done",
    f"`etg cat` exits with {code} {errors.strip()}; the status is `{it['condition']}`: {it['sentence']}",
)
