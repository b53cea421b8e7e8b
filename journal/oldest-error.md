# The age of the oldest error not yet output

An operator wants one number that is small when all is well and rises whatever is wrong. The obvious ones each have a
blind spot, and the worst case, an error that lies unread in a stream, is one that no node knows about.

## The definition

The planner keeps a time **W**: every error span that entered any stream before W is output, with its trace. The headline
is now minus W. It is an upper bound, and W never moves back.

No span says when it entered its stream, and hosts' clocks are not to be trusted. But when a stream is seen to end at some
place, all beyond it enters later. So for each stream (in the first version; see the last section for today's):

- What is **unread** may hold an error. It entered after the last time that the stream was seen to end at or before the
  cursor. Scans that catch up show that for free. For a stream that is behind, one collector is asked its size each second.
- What is **read** is kept as stretches that have an error span, each with that same bound, until its window and all
  before it have their parts.

W is the least of these. The watch samples the planner's board four times a second, so nothing is counted per span, and the
planner never waits for it. The cost is that ages are too high by up to a round and a sample, about half a second.

Any lower bound on W stays true, so bounds merge by taking the greatest. Standbys ask the planner each second and serve
the headline too. The planner notes W in the store, every 10 s while there is news and else every 5 minutes. A new planner
starts from the best of the note and its colleagues, and serves no headline before it has asked both.

## Options

These were reasoned about, not built. The cases that rule them out are tests in `etg/tests/program/status.rs`.

| Option | Why not |
|---|---|
| Age of the oldest unfinished window | Zero while a silent stream keeps any window from being cut, which is the commonest stall |
| Now minus the span's `startTime` | Follows hosts' clocks, and knows nothing of what is unread |
| Time since output last moved | Rises for ever on a quiet night, when no error waits |
| Time since each stream was last read to its end | A reader that is always 10 s behind never catches up, and would show hours. Hence the sizes |
| Kafka's record timestamps | Files have none, and producers set them |
| W in each plan, and no note | Puts a wall clock into the simulated crate. An idle cluster makes no plans, and the nodes' addresses need a place anyway |

## What went wrong

- **A stretch can straddle the output position.** Cursors count errors only at the ends of scans, so an error that was
  output long ago can seem to wait in a stream that then fell silent. When output has stood for 1.5 s, the planner asks a
  collector for the error IDs in the rest of that stretch.
- **A planner that woke from a pause** said that a stream was lagging for a moment: its W was as old as the pause. Seen in
  `etg top`. It now asks its colleagues at the start of each term.
- **Counts of traces in the note** stood still for up to 10 s before a kill, and those traces were never counted. Seen in
  `etg status` after a stop. Receipts now carry them and plans add them up, so they are exact.
- **An open transaction** makes a partition seem to end where it begins, so asking for its size would have declared it
  read. Found by reading, and now in the test of open transactions: a partition that is held back is not asked.

## Cost

On a machine that was busy with other work (load 55 to 100 on 32 cores), against a build without the watch and the HTTP port:

| | With | Without |
|---|---|---|
| Idle, 16 streams and 64 collectors, share of a core | 4.5%, 4.7% | 4.6%, 4.4% |
| `etg bench sale --seconds 10` on 8 cores, CPU-s per million spans | 0.253, 0.260 | 0.294, 0.254 |
| The same, p99 wait in seconds | 0.41, 0.65 | 0.44, 0.43 |

In the run with 0.65 s, which is over the benchmark's limit, the feed itself fell behind. Scraping all 68 nodes every 5 s
took the idle cluster to 5.5%, over its aim of 5%. So nodes under `etg up` no longer look for `end` themselves, and the
shipped interval is 15 s: 4.0% with scrapes.

## Limits

- An error counts until its own window is output, even if an earlier error has already brought its trace out.
- Streams that had content before the first planner count from that planner's start.
- With no cluster running, or just after all assemblers were down, the age comes from the note: too high by up to 10 s, or
  5 minutes if the cluster was idle. Only there do two machines' wall clocks meet.
- A stream's silence is counted by each planner afresh, so for 3 s after a takeover a silent stream is called slow.

## Second version: the planner keeps the time, and the verdict comes from types

Three defects showed in the first version. The verdict was chosen by searching an error's text for phrases such as "no
collector", so unreachable brokers were blamed on the collectors. `flowing` was the default when no rule matched, so
`etg status` showed a tick while a chain of short Kafka transactions held all output back. And it showed a tick when every
line was malformed because `--input` had been forgotten.

The rewritten planner asks for the streams' ends itself and knows which blocks hold errors, so it computes W directly
(`Progress::output_until`). The status crate's own bookkeeping for each stream, and its calls to collectors, were deleted.
What remains is merging W and the totals across leaders (`status/src/tracker.rs`).

Each task that the planner waits for carries a typed `Cause`, and `status/src/verdict.rs` decides from that and from the
wait's length. These choices were reasoned about rather than measured:

| Question | Choice | Rejected |
|---|---|---|
| When is a delay a fault? | After 3 s without progress | At once: any call over 100 ms has a cause attached, so the verdict would flicker under load |
| What if no rule explains a long wait? | `overdue`, from the age alone | More rules: the next unforeseen cause would get a tick again |
| When is input "all malformed"? | Over 100 malformed for each span, since the store was created | No span at all: an empty line counts as a span, so one would hide the mistake |

Input that turns malformed after a long healthy run therefore does not change the verdict. The alert `EtgMalformedInput`
covers that case, from the counter's rate.
