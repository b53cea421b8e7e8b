# 902. A small disk that a backend's outage has filled stays stopped

**Status:** fixed

**How it showed.** In `backend-fills-disk` of `lab/checks/receivers`, the backend came back and took all stored traces. The senders' backlog then filled the log, and nothing was accepted or output again until an operator acted.

**Cause.** After any time without a receiver, the log is pinned for the 51 s in which senders may be backing off. A disk that cannot hold their queues and that much traffic stops ([105](105-calm-traffic-stops-a-small-log.md)).

**Options.** Only the last was built.

| Option | Why, or why not |
|---|---|
| Let the log take all free space, and not half | It doubles the room. That scenario needs four times as much |
| Admit the oldest requests first, by their spans' times | It loses nothing. But each refusal costs a Collector up to 45 s, so a log that holds less never catches up |
| End the pin once every refused resource is heard again | A Collector has ten requests that rest by themselves, and a balancer hides those that it turns away |
| **Give the pin up, as `etg accept-gap` does** | Left alone, a stopped log outputs none of its spans, and senders drop all that they have after five minutes |

**Fix.** The plans record when an exporter's traces last kept receivers from accepting. If a log that its disk limits stops within five minutes of logical time after that, and retention has had 5 s to make room, the leader gives the pin up. Other stops still wait for an operator.

**Cost.** This is a trade. A trace whose error is in the log keeps every span, if need be in late records. But an error that a sender delivers later than the disk reaches back no longer finds its trace's first spans, which more room would have saved.
That trace is marked, as are all of that time. A disk that holds the senders' queues and two minutes of traffic twice over never comes to this.

**Tests.** `program`: `export::retention::it_also_resumes_if_senders_have_queued_more_than_the_log_can_take_of_that_disk`.
