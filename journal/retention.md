# Retention

## The problem

Every promise rests on "create if absent", and deleting an object makes it absent again. A planner that slept through
the deletion of window 7 can create another plan 7, and a slow reader can read it. Known from the design, and then seen:
the simulation counts such plans.

## The choice

Record a floor, then delete. A plan counts only if the floor, read **after** the plan was created or read, is not above
it. A part names its plan's checksum, so it needs no look of its own, and assemblers take none.

| Option | Why not |
|---|---|
| One `floor` object that is replaced | A folder has no conditional replace, so a sleeper could lower it |
| List `floors/` and delete old ones | A listing costs 12.5 reads, and a folder's can miss both the old and the new |
| Look at the floor only if some seconds have passed | Safety would rest on a clock |
| Chain plans by checksum | A second plan 7 has the right predecessor too |
| Age from the objects' dates, or size from a listing | One wrong clock deletes everything; a million windows are 2,000 listings |

So floors are numbered and kept for good. They move in steps of 1/32 of a limit: about 1,700 tiny objects a year at 7 days.
Each plan carries the store's clock and a running total of bytes, and the step is found by bisection. The price is that
time in which no planner runs does not count. These options were weighed, not measured.

## What else had to change

- A reader checked a large part's pages and then fetched them again. Deleted in between, they would have cut a trace
  short. It now keeps the first copy, which also halves its requests.
- A planner that wakes finds plans missing, or a stream's start erased, and would have halted the cluster for damage.
  Now only a planner that knows the newest plan may halt.
- Wrong guess: that every plan carries the clock. With a reach in lines it stood at 0, and nothing ever aged. The
  black-box tests found it. The simulation had passed, as it checks that nothing goes early, not that anything goes.

## The simulation

Seeds from 2,000,000,000 keep windows for 1 ms to 2 s, or 1 to 5,000 bytes, and in a storm also pause the first planner.
An archive holds the first version of every object. The usual checkers judge that, and a napping reader of the real
store must agree with it or be told that it skips.

The counts of seeds are in [simulation.md](simulation.md). The first 1,000 created 90 plans a second time and made the
reader skip 3,635 times.

Seed 2,000,010,465 looked like a livelock, and is none: it passes after 4,460 simulated seconds. A backlog has no times, so
a horizon in time looks back on all of it, and each window has more to ask about than the last. That seed's limits make
it 700 windows of mostly one line a stream, with a shard for every error behind them, one call at a time. The growth is real with
both reaches and a horizon in time, though real windows are far longer. It was not measured there.

| Planted bug | Caught by |
|---|---|
| A plan below the floor counts for its writer | `history_never_forks`, seed 41 of the range |
| An unfinished window is deleted | `no_needless_halt`, seed 9. At first that run never ended, as each halt excused the next |
| An inherited plan is deleted | `no_needless_halt`, seed 4 |
| A reader ignores the floor | No seed in six minutes on two threads. `crates/store/tests/floor.rs` sets that race up by hand, and catches it |

## A restart on a million windows

From starting `etg up` to its first new part, with the store made by the example `many_windows` (plans without parts), in
memory, on a busy machine, one run each. The bucket is versitygw with no delay.

| Store | Folder | Bucket |
|---|---|---|
| 1 window | 0.04 s | 0.31 s |
| 1,000,000 | 0.13 s | 0.19 s |
| The same, with the floor at 100,000 | 0.09 s | 0.20 s |

The newest plan is found in about 30 requests in a row, by `up` and again by the planner: some 6 s at 100 ms each, by
arithmetic. Deleting 100,000 plans from the folder took 4 s.
