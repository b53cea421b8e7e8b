# A burst whose errors come late, and other bursts

All figures are of single runs of `etg-lab bench` at 2M spans/s on 32 cores that did other work too. Every answer was right.

## Errors that come 30 s after their other spans

Every old block is then wanted by every shard, and the first run of `real-late-errors` waited 74 s. A collector keeps a decompressed record for about a third of a second
of its own work. Each shard searched every 4.5 s and went through 10 s of blocks by itself, so they drifted apart and each decompressed all of it. That made them later still.

| Change | Longest wait | The log was fetched |
|---|---|---|
| None (60 s of traffic; the others had 40 or 50 s) | 74 s | 33 times |
| Each old block has its turn every few seconds, in the same window for all shards | 23 and 37 s | 9 and 17 times |
| With the windows in lockstep | 36 s | 17 times |
| Instead, collectors keep only the spans of failed traces open, which the leader names | 37 and 37 s | 10 and 17 times |
| The same with 16 collectors instead of 8 | **8.8 s** | 3.1 times |

I twice took the cause to be drift alone. Timing the phases of a step showed that the collectors were simply full: they decompress everything once for the errors
and two and a half times for the turns, and an assembler waits for that. Once a window is late the next is larger and fits no cache, so this still fails steeply rather than
gently. `etg up` now starts four collectors for each receiver. Whether 16 collectors would do without the smaller records was not measured.

## Each resource once in a page

An item of the realistic traffic has 1,857 bytes, of which the span is a quarter. Pages now have each resource and scope once, and readers expand them a megabyte at a time.
Together with saving fewer rows, that took `real-timeouts` from 15.0 s to 8.9 s, and its assemblers from 6.6 floors to 4.9.

## A leaked ID

With a tenth of all spans in one trace, one shard writes 200,000 late spans a second, and `real-leaked-id` waited 44 s. The sorter now gets the places of those spans
instead of whole items, and another thread compresses them: 7.8 s. That one shard is still the limit.

## Snapshots in large windows

Pulling ahead for snapshots cost every window a round of calls, to show a dozen of its thousands of traces a few seconds sooner. Windows of over 260,000 spans no longer do so.
With that, the compact pages and the further collectors, the burst on a bucket that takes 50 ms went from 13 s or more to 9.6 s.

## Still missed

| Scenario, with 60 s of traffic | Longest wait | Aim |
|---|---|---|
| `real-late-errors --local-bucket 50ms`, while the machine was overloaded | 77 s | 10 s |
| `real-late-errors --kafka`, which fetched the topic 9 times | 37 s | 10 s |
| `real-timeouts --local-bucket 50ms` | 45 s | 10 s |
| `real-timeouts --kill assembler-3` | 29 s | 20 s |

None is diagnosed. A step's phases run one after another on one thread, and a stand-in has two shards for that thread, so those are the first things to look at. The simulator does not show
the drift: `errors_that_all_come_late…` passes without the turns too, and only guards their answers.
