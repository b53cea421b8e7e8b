# The default deployment in the simulator

**Problem.** Users run receivers and a log of requests, and the simulator had neither. Its streams were laid out before a run, its store answered
in 1 to 3 ms, and its lookbacks reached 40 s of the default 300 s. So its seeds passed while an outside check on real machines found partial traces
after every fault of a receiver, and an audit found waits of 52 s and 122 s. The log had a simulation of its own, but that failed only the bucket.

## Options

| Option | Why, or why not |
|---|---|
| Extend the log's own simulation | It would need a second network, a second set of faults and a second set of checkers |
| Lay the log out in advance, like a topic | When a span enters depends on what the receivers do, and that is the very thing to test |
| **Run the real receivers and the real log in `etg-sim`** | Chosen. Every fault and every checker of held traces then applies to them |

Only the last was built. The log's own simulation became one seed in ten of the kind `Receivers`.

## What runs

- **Receivers** are the real handling of HTTP requests and the real appender, without sockets. The log lies in the same simulated bucket as the store.
- **Senders** give a try up after 10 s, and go to the next receiver that is ready. They drop a request after 300 s, as a Collector does, or after 10 s, as an SDK does.
- **Trimming** is the leader's real one. The streams end only once the log is trimmed or is overdue for that, because an end would prove every trace whole.
- **Repair** is tried on damaged copies of the store and the log, by the clock and just after a floor has risen.

| Seeds from | Hold | Lookback | Traffic | Spans in a request |
|---|---|---|---|---|
| 6,000,000,000 | 20 or 25 s | 20 or 40 s | 30 to 180 s | Few |
| 7,000,000,000 | 60 s | 300 s | 320 to 400 s | About 125 to 250 |

A request to the bucket takes 20, 50 or 100 ms longer than usual in one seed in five each.

## What is judged

A trace has two histories. By the times at which its spans entered the log, it must keep all that is demanded of [held traces](simulation.md#held-traces).
The times at which its senders first tried say what it would have been without the fault. It must be that, or be marked.

| Fault | Longest wait | Traces | Fetches of a segment | Reads of a plan by one assembler |
|---|---|---|---|---|
| None, or receivers drain | 10 s | Whole and unmarked | 3 | 3 |
| One collector or assembler | 10 s | Whole and unmarked | 6 | 6 |
| One receiver, once or again and again | 35 s | Whole if senders are patient | 3 | 3 |
| Nothing can enter the log | The hold and 35 s after the fault | Whole if senders outlast it | Any | Any |
| Many at once | The same | Whole or marked | Any | Any |

The simulated load is about 150 spans a second, so it fits the default caches. The checkers on cost therefore find reading that grows with the lookback, but not what
a real burst evicts. One script shrinks the caches to model that, and is a known failure.

**Not simulated:** gRPC, TLS, a folder's syncing, the time that a node computes, and a fault between a sender and a healthy receiver other than lost replies.

## Fresh seeds

`cargo run -p etg-sim -- --seeds 1000 --failures 999 --from K023000000` was run for each K from 0 to 7, after the fix for [absent receivers](receiver-outages.md#a-receiver-that-stays-away).

| K | Failed | Cause |
|---|---|---|
| 0, 1, 2, 4, 5 | 0 | |
| 3 | 1 | A backlog was read 4.56 times. Ten of these seeds have a backlog |
| 3 | 1 | A gap took an error before it was read, and the errors on either side lay over a lookback apart. The trace came out twice |
| 6 | 59 | A wait was too long: 55 with 100 ms to the bucket, 3 with 50 ms and 1 with 20 ms |
| 7 | 87 | A wait was too long: 62 with 100 ms to the bucket, 23 with 50 ms, 1 with 20 ms and 1 with no delay |

With receivers, no seed lost or doubled a span, left a trace partial and unmarked, or stalled. The worst waits were 12.1 s with no fault, 21.7 s while a receiver
drained, 18.7 s after the fault of another node, and 37.7 s with a failing receiver. The one failure on a fast bucket is a wait of 35.3 s, with a receiver that loses power
every 2 s. Each cause has a script or a frozen scenario in `known-failures.txt`.

## Wrong guesses

- *After an outage of 20 s, every sender has left a dead receiver.* Only those that had something to send have. The scripts with steady traffic all passed, and
  one with a single trace did not. The fix also cured a failure that had been put down to the lookback: an error that a paused receiver stores late is now marked.
- *A script that once caught its planted bug goes on doing so.* Five did not, once other changes had been merged.

| Planted bug | Why it was no longer caught | Now |
|---|---|---|
| A leader does not look for newer plans | With a reach in time it writes a plan anyway, which the store refuses | A script with a reach in lines catches it |
| Trimming prevents a repair | A window must be open at the moment of trimming | A script with a slow bucket catches it |
| A deleted segment is taken for the end | A source that has been idle lists its slot first | A test of `etg-log` catches it, and it is no longer planted |
| A link that is pulled by chance touches a trace | A lost error now counts as evidence, so such a link seems always to be pulled | Its script catches another bug |
| Nearness counts from the latest entry | A trace is no longer marked for being near a skipped record | It is no longer planted. The same time still widens the mark for an outage, which no script checks |
