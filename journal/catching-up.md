# Catching up: sightings, and who reads a lost horizon again

*This entry describes the first engine. [Cut, index, plan](cut-index-plan.md) says what has changed since.*

**Problem.** On Kafka with a reach in time, one lost machine of collectors cost the sale 20 to 28 s, and a few faults in a row
left it behind for good ([the runs](many-machines.md#the-sale-on-kafka)). Answers stayed right.

## What it was

We had inferred the causes from the code, and guessed that the brokers were at their limit. Meters on every machine showed that
**nothing was saturated**. The brokers could send 1,400 MB/s, ten times the sale, and were asked for half of that.

- One machine's 16 stand-ins read the whole lost horizon again, at 390 MB/s, while another machine read 5.
- A collector answered after 32 MB of that, one call after another. Scans queued, and fell from 90 a second to 37.
- So healthy collectors looked late, over 70 times, and others began to read *their* horizons too.
- When the lost machine came back empty, it was asked for its old blocks, and read them a third time.
- No cut was made until one round reached every partition's end. The backlog became one window, longer than the bytes that
  collectors keep, and was fetched once more for its spans.

## A backlog keeps its times

| Option | Verdict |
|---|---|
| Fewer shards and more patience for a huge window | Built first. One local pair of runs: median 11.7 to 6.6 s. It leaves the window huge. Kept for backlogs that no planner saw come |
| Never stop scanning | On paper: it overruns the kept bytes, and a cluster that is a little too slow still outputs nothing |
| One collector lists all partitions' ends in every round | On paper: a round trip for each broker in every round, and no use for files |
| **Ask where each stream ends, only when rounds are late** | Chosen. It costs nothing while they are not |

When no round has reached the ends for 0.4 s, the planner's lookout measures each stream, which takes no reading. That is a
**sighting**. Later rounds go from one sighting to another a second on, and their scans stop exactly there. Each makes the cut that
a timely round would have made, so windows stay a second long and come out while the cluster catches up. Where a second holds
little, the stride doubles.

An outage is now a slow *look*, not a slow scan. A look is cheap and any collector can make it, so a busy one no longer restarts the reach.

## The horizon is read again once, by all

- A seat's stand-ins rotate with the turn, and an assembler splits the rest of a slice anew after each answer.
- A call that reads again answers after 50 ms, and first lets other calls in. Calls for the same blocks then wait for one reading.
- A call about more than 12 blocks goes to their holder unless that is down, with twice the patience.
- Each assembler remembers who stood in for a turn, and goes on asking there.
- Old blocks that are read again do not push the newest bytes out of the ring.

Copying each index to a second collector would avoid the reading. It would cost 3% of the streams' bytes between nodes, twice the
memory for indexes, and a new format to validate, all day, to save two seconds on a bad day. It was not built.

## Measured

The longest wait in seconds, of which 6.6 are the reach and the usual round. One run each, on 15 machines.

| | Horizon | Collectors' machine loses power | The planner's does | Collectors' machine is cut off |
|---|---|---|---|---|
| Before (51a4140) | 1 min | 28.0 | 15.2, still catching up | 19.8 |
| The above | 1 min | 11.0 | 8.7 | 10.6 |
| The usual patience for large calls too | 1 min | 10.2 | 9.6 | 11.1 |
| **Twice the patience again** | **30 s** | 9.0 | 7.8 | 9.7 |

**A wrong guess** was that the usual patience would save 0.3 s. It did, and then the stand-ins of a whole machine were taken for
silent. What remains is bandwidth: a minute of a quarter of the sale is 2.2 GB on the wire, and takes 3 s. So **the default horizon is
now 30 s**. In the capture of real services, no trace's spans end between 15 and 60 s apart, and one trace's further.

## What went wrong on the way

The simulation, second readers and an independent check found eight ways to a wrong answer, five of them older than this
change, and a hang: see [bugs.md](bugs.md#found-while-mending-the-catching-up).

## Left

- A new planner has none of its predecessor's sightings, and a new assembler does not know the holders.
- A backlog that no planner saw come, as at the first start, is still one window.
- A stream is scanned by one call after another. With 80 ms of delay and 1% loss that is slower than the sale.
