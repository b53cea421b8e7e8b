# 902. A small disk that a backend's outage has filled stays stopped

**Status:** open
**Known issue:** If a backend's outage fills the disk, all resumes by itself only if half of that disk holds the senders' queues and a minute of traffic. Otherwise the log stops until it gets more room or an operator accepts a gap. Nothing acknowledged is lost.

**How it showed.** In `backend-fills-disk` of `lab/checks/receivers`, the backend came back and took all stored traces. The senders' backlog then filled the log, and nothing was accepted or output again until an operator acted.

**Cause.** After any time without a receiver, the log is pinned for the 51 s in which senders may be backing off. A disk that cannot hold their queues and that much traffic stops ([105](105-calm-traffic-stops-a-small-log.md)).

**Options.** Only the last was built.

| Option | Why, or why not |
|---|---|
| Let the log take all free space, and not half | It doubles the room. That scenario needs four times as much |
| Admit the oldest requests first, by their spans' times | It loses nothing. But each refusal costs a Collector up to 45 s, so a log that holds less never catches up |
| End the pin once every refused resource is heard again | A Collector has ten requests that rest by themselves, and a balancer hides those that it turns away |
| Give the pin up, as `etg accept-gap` does | Built, and removed: see below |

**What was tried.** Left alone, a stopped log outputs nothing, and senders drop all that they have after five minutes. So "Close five ways to lose a span or to stall" let the leader give the pin up, if the log stopped soon after an exporter's traces had filled the disk.
With one sender, everything then resumed and nothing was lost. With the outside check's senders, whose queues drain at different speeds, one run each gave this:

| Scenario | Traces | Partial, with a mark | With an acknowledged span in no output |
|---|---|---|---|
| `backend-fills-disk`, 40 MB | 20,316 | 5,409 | 3,300 |
| `backend-fills-disk-late`, 130 MB | 53,537 | 2,107 | 695 |

More room would have saved those spans. Keeping what was acknowledged comes before running on, so the next commit removed it. An operator who prefers to run on can have the alert run `etg accept-gap`.

**Tests.** `program`: `export::retention::it_also_resumes_if_senders_have_queued_more_than_the_log_can_take_of_that_disk` is a known failure. The test before it, without a backlog, passes.
