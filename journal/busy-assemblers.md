# A busy assembler is not a silent one

## The problem

`hold::a_million_held_traces_fit_the_smallest_assemblers` gave up on a machine that was a little slower than usual. Its two assemblers have 64 MiB and 500,000 held rows each. The log showed a chain of four faults.

1. **A step kept probes unanswered.** With a budget of under 203 MiB, the shards ran on the thread that answers probes. Its loops yield now and then, but not within one reply or one batch of rows. A probe has 333 ms.
   So the leader called its own assembler silent, and the other took the lead from it.
2. **Abandoned probes closed the connection.** HTTP/2 servers take 20 requests that are reset before they were read for an attack. A caller gives up on up to twelve probes a second, so 2 s of silence were enough.
   All calls on that connection then failed. The leader would have waited 20 s for a silent assembler with so many rows, but it replaces an unreachable one at once. This is what began the takeover.
3. **The takeover went on although its owner had answered**, for 100 s. Such an assembler has memory for one step, so its own shard stood still.
4. **Each move of a row cost SQLite a page.** A row goes to the temporary database and back about ten times. That was about two thirds of the assemblers' CPU.

## What was done

| Change | Gain by itself |
|---|---|
| Every assembler runs its shards on another thread than its probes. A shard that blocks its thread for 4.5 s makes the assembler stuck, as a temporary disk may hang | On an overloaded machine, the old build called an assembler silent several times in each of three runs, and the new one never did in three |
| A connection bears twice as many abandoned calls as it may have open ones | 48 abandoned probes used to close the connection, and now do not |
| A takeover is given up if nobody has asked for its shard for 3 s and another assembler has made its part | In the simulator, a pause of 1.5 s stops the output for 3.3 s, and not 12.5 s |
| Rows overflow into `lsm/src/spilled_map.rs`: values in a log, and an LSM tree that says where each is. A pass over more rows than fit only reads those that would be evicted again | The test's workload takes each assembler 61 s of CPU, and not 88 s. The release of all traces takes 45 s, and not 64 s. That is one pair of runs, side by side, of test builds on an overloaded machine |
| The smallest assemblers are given 4,534 rows at once, and not 5,668 | Not measured by itself. In a backlog of 1.7M tiny failing traces, moving rows had taken 32% of the CPU |

The last has another cause. Rows had grown from under 700 to 768 bytes, so those that the planner admitted no longer fitted. Passes go through the rows in the same order each time, and the least recently used is evicted. So a few rows too many make every row move in every pass.

With all its nodes on one core, the workload's release takes 82 s of the 180 s that the test allows, and no assembler counts as silent. A takeover of 80,000 held traces takes 2.0 s at 64 MiB, and 0.6 s
as three shards at 512 MiB. An optimised build from before had taken 3.2 and 0.9 s. These are single runs under different loads.

## Other options

| Option | Judgement |
|---|---|
| Yield in more loops | It was tried twice before ([bug 36](bugs/36-tiny-failing-traces.md)). Each new loop needs it again, and a starved thread is slow between any two |
| Give a takeover up as soon as its call is dropped | On paper. Every change of the leader drops all calls. With a leader that flaps, a long takeover would never end. The stored part proves that somebody else makes progress |
| A hash table of pages in a file | On paper. It still writes a page for each move |
| The map's first form, which merged its runs an entry at a time and kept them 16 times apart | 71 s of CPU for each assembler, of which the merges took 13% |
| Keep evicted rows encoded in memory | On paper. A window of this test touches about 35,000 rows in each shard, which would take 6 MB |

**A wrong guess** was that SQLite's share could be won back whole. A move also encodes, decodes and allocates its row, and reads it with two or three system calls. The map's first form still took 47% of the CPU.

## What stands in the way

A window goes through its rows phase by phase, so each phase moves every row that does not fit. Only a step that takes a piece of the rows through all phases would cure that.
A row of 768 bytes is more than the 700 that the planner counts on in large budgets too. So an assembler of over about 80 MiB that has as many rows as it may is given about a tenth too many, and moves them all in each pass.

## A slow assembler is kept out

On 24 shared machines, one slow assembler caused [137 takeovers in a run](where-the-time-goes.md). It lost its shards, kept up again once it had little to do, and had them back after 10 to 60 s. It was also chosen as a stand-in, and was given shards whenever their number changed.

It is now ejected (`leader/src/ejections.rs`): at once if it was found slow, and otherwise when it loses a shard again within ten minutes of being back. Each time lasts four times as long as the one before, up to ten minutes.
At most about a quarter of the assemblers are ejected or suspected, and a stand-in that takes over 10 s for its parts has the home asked again regardless.

In the simulator, an assembler that is slow for 10 s in every 30 gets its shard back twice in four minutes. It used to be asked again after each spell. **It has not been measured on real machines.**

**Cost.** A machine that has recovered can be idle for ten minutes, even after a restart at the same address. A new leader knows of no ejection. Of two assemblers, neither is ever ejected.

**One seed stalls since these changes.** In 1061091180249, an assembler with room for 1 kB of plans is ejected, and is asked for its shard again at 124 s. After two parts it is asked alone, although its takeover has not ended.
That reads the same plans from a bucket of 100 ms again and again, and no part comes for over 30 s. Why the leader stops asking the stand-in is not traced. It is frozen as `tiny_assembler_gets_its_shard_back_and_stalls`.
