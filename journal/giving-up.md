# Giving something up

## The problem

Independent checks found four ways to stop a store for good, each without an exit.

- One flipped bit in an old part let `etg cat` print 2 of 108 traces. `etg repair` could not help, as the log had been trimmed.
- A damaged list of held traces in the newest part stopped the cluster. The log was trimmed to the range of the window that waited for
  the list, so the list could not be rebuilt either.
- A damaged segment, or a deleted log, made `etg up` refuse to start.
- A window that could not be sorted was retried without end.

`etg verify` also exited 1 on every store whose log had been trimmed.

## What was chosen

**The log keeps what the newest finished window read**, where traces are held. That costs one window's worth of segments. Keeping enough to rebuild any part
would mean keeping the log for as long as the traces, which is the cost that tail sampling exists to avoid.

**`etg accept-gap` gives up everything else.** It kept its name, so that there is one word for the thing.

| Question | Chosen | Rejected |
|---|---|---|
| How much of a slot goes with a bad segment? | Only the blocks that overlap it. The driver hands the planner an empty block for the range | All up to the segment, as for Kafka. That would throw away the good part of a backlog |
| How do readers learn of a lost part? | A placeholder takes its name | A list of lost parts. Every reader would have to fetch it, and it would not keep a slow assembler from writing the part later |
| Where is it recorded which gaps applied? | In each part's summary, and so in a later plan | In the window's own plan. That is stored before the loss is known, so every unfinished window would have to be given up whole |
| Where does a wiped slot resume? | A billion segments further on | At the plans' cursor. A running receiver is further than that, and would write beyond a hole |

Two shards of one window can still differ, if one was written before the gap was accepted. That one had all its spans, so its lack of a
mark is true. What was wrong before is that a rebuilt part could gain a mark. The simulator now remakes the parts from before a gap too.

## Found on the way

- The errors in a lost block did not count at all, so a second error output the trace again. The guide to Kafka conceded that. They now
  count as earlier errors, but start no trace. The price is that a trace whose first error was lost before it was output yields only late records.
- A deleted segment that was not yet indexed looked like the end of its slot. Collectors would wait there, and a receiver would write
  into the hole. Both now list the slot when they first use it, and collectors do so again while it seems idle.

## What is left

- Marks are by window, so one lost segment marks every trace for as long as the lookback covers it.
- With a hold longer than the lookback, a lost list also forgets which traces were just released. An error that came more than a
  lookback after a trace's previous one can then output it again, as it can anywhere else.
