# 1241. One failed receiver can make traces wait over 35 s, while the status says that all flows

**Status:** partly fixed
**Known issue:** With nothing declared, a request that arrives 20 s late just after a receiver's failure makes the traces of that receiver's senders wait up to 76 s. They are whole, and the status names the wait.

**How it showed.** In an independent check with nothing declared, one of two receivers was paused for 20 s. Its senders timed out after 10 s, and moved at once. Traces waited up to 42.6 s.
With a pause of 25 s, in which the leader was killed, they waited up to 70 s. The status said `flowing` before waits of 15 to 27 s, also after a drain. Every trace was whole. With c4ec0c4, neither took over 28.1 s.

**Tracing it.** The second fault was run again with its plans kept. With 57fcce70, none of 14 seeds passed 32.1 s. With 7b795f7b on two crowded cores, three of five did.

| Cause | Seen as | Outcome |
|---|---|---|
| A request that had hung in the pause passed for a sender's backlog, and time stood still for 15 s | Probably the waits of 42.6, 43.5 and 47.7 s. In the last two, output was overdue until 19 s after the pause | Fixed (`cargo test -p etg-receive nor_does_a_pause`) |
| One late request gives all senders of the receiver a full backoff ([900](900-sender-fails-again-and-moves.md)) | 62 s. The request was a copy, which the check had sent 16 s after the original, and which had then hung for 5 s. With ten times as many copies and no fault of the leader, two of two runs took 58 and 63 s | Needed, see below |
| Each sender is watched for 25 s for such a request | The usual 31 to 32 s, in place of 28 s | Needed for the same reason |
| The status knew only the waits of all traces, and not the exposures | `flowing` for the last 11 s of those 62 s | Fixed |
| A drain that counts as a failure also delays the traces of the reach before its end | `flowing` 1.5 s before that end, and a wait of 27 s | Fixed |

The first guess was the leader, as a takeover adds its length to the ages of requests. Six runs in which the leader was paused for 12 s, or all assemblers were away for 7 s, showed no such wait. For senders that rest for longer, it can still tip the scale.

**Why the backoff is needed.** Take a request that enters another receiver 21 s after its spans have ended. In one history it is a copy, or comes from a slow clock, and nothing else is outstanding.
In the other it has failed three times, and its sender has nine more that rest until up to 60 s after the failure. The planner sees the same ages and notices until those arrive. c4ec0c4 was quicker because it output the second history's traces partial.
A calculation of a Collector's default backoff shows what a stricter test would cost. Its ten requests fail at once until its balancer moves it, after 11 to 22 s.

| A full backoff follows | Failures with a request that is not awaited, of 20,000 |
|---|---|
| Never | 87% |
| One request that is 24 s late | 57% |
| Two that are 20 s late | 17% |
| **One that is 20 s late** | 5% |

**Fix of the status.** It says `receiver_outage` while traces are held and a sender is catching up, and `receiver_failing` as soon as a trace is held for over 25 s beside a stuck sender, where it took 100 s.
Both end once no trace is held. It also says `receiver_failing` during a drain that will count as a failure.

**Tests.** `the_status_names_a_wait_for_senders_…` in `etg-planner`, and `output_is_not_flowing_…` in `etg-status`. The wait is [1104](1104-two-delays-in-fresh-seeds.md)'s known failure.
