# A slow collector

**Problem.** Every window waits for its slowest pull. A collector that gets a fifth of its time still answers probes, so it was hardly ever given up, and was back within seconds if so.
In `target-slow-machine` at 2M spans/s, the wait grew by 0.65 s each second, to over 75 s, while the cluster used under 13 of 32 cores.

**It is not solved, and both attempts were taken back.** The second is [a patch](slow-collectors.patch) for the commit that adds this sentence. With it, one run on shared machines finished with a longest wait of 53 s, where ce759fd7 was half done at 82 s. That build also had more shards and [kept a slow assembler out](busy-assemblers.md), so this change's own gain is not known. The aim is 10 s.

## Options

| Option | Result |
|---|---|
| A longer backoff for suspects | Not built. A slow collector seldom becomes one |
| Each assembler asks an outlier last, for every call | It found the four machines that had lost 22 to 45% of their time. But their blocks were read again, and assemblers disagreed. On an overbooked host it avoided a healthy collector in three runs of three, and collectors took 5.4 floors in place of 3.6 to 3.9 |
| An outlier gets no new block, and keeps its old ones | In an incident without a fault it avoided five healthy collectors, and the log was read 4.4 times against 3.1 without it. The longest wait was 9.8 s against 10.8, in one run each |

The second option is the patch without `is_movable` in `rpc/src/dispatch/collectors.rs`, and with outliers left out of `destination`.

## What stands in the way

A collector's time for a call also follows from what it must read again, so the comparison takes a full cache for a slow machine.

On the shared machines the leader found the slow collector within 4 s. Others still waited for its old blocks, which held traces and late errors go on needing, and gave it up and took it back dozens of times. The log was read 1.9 times, as before.
After 30 s it gets new blocks again. The leader also avoided three further collectors, of which only one was on a starved machine.
