# Keeping resident memory within the budget

## The problem

An outside check found the nodes of a bare `etg up` over their 96 MB. The collector reached 108 MB under 12,000 small failing traces a second, and
106 MB under 100,000 ordinary spans a second. Six requests of 290,000 tiny failing spans took the assembler to 104 MB and the collector to 99 MB.

A node's limits bound what it allocates, but the promise is about resident memory. glibc makes the two differ in two ways. Each thread has a heap of
its own, whose free memory no other thread can use. And free memory below a live block is never returned to the kernel. We had also taught glibc to keep
large buffers, because faulting their pages in again for each message costs CPU.

## The options

Each remedy was switched off in turn, by preloading a library that ignores the calls to `mallopt` and `malloc_trim`. The load was the six requests
above, 8 s apart, on a release build. These are single runs.

| One heap for all threads | Freed memory is returned near the budget | Collector's peak | Assembler's peak | Assembler's CPU |
|---|---|---|---|---|
| No | No | 99 MB | 269 MB | 44 s |
| Yes | No | 83 MB | 86 MB | 64 s |
| No | Yes | 72 MB | 75 MB | 57 s |
| **Yes** | **Yes** | **71 MB** | **66 MB** | 64 s |

The machine was heavily overloaded, so the last column only suggests that both remedies cost CPU where a node is near its budget. That has not been measured
on a quiet machine, and nor has another allocator been tried.

Either is enough for this load. Both are kept, because together they leave the most room, and budgets go down to 64 MiB.

**Returning memory is not unconditional.** A node looks at its resident size every 100 ms. While a quarter of its budget and at least 40 MiB are unused, it keeps
freed buffers as before. Nearer to the budget, each large buffer is a mapping of its own, and free pages are returned whenever the process has grown. The margin
was 64 MiB at first, with which a node of 96 MB would have been in the slow mode from 29 MB on, little more than it takes when idle.

**The largest span needed more than the allocator.** A span can have 16 MiB, and was held several times over. A collector now reads such a record in pieces of
1 MiB, and shrinks its byte cache to leave room for it. An assembler spills its sorter's batch before the span arrives, and frees the span as it is compressed.

## The result

| Load on a bare `etg up` | Collector's peak before | Collector's peak now | Assembler's peak now |
|---|---|---|---|
| 12,000 failing traces a second, for 10 minutes | 108 MB | 62 MB | 51 MB |
| 100,000 spans a second, for 340 s | 106 MB | 63 MB | 36 MB |
| Six requests of 290,000 tiny failing spans | 99 MB | 71 MB | 66 MB |

The second run had `--log-size 4GB`, because the default of 2 GB is full after 200 s at that rate. Its longest wait was 8.1 s.

`program::memory_receiving` sends the costliest requests to nodes of 64 MiB and of 96 MB. Both tests fail with the allocator's settings switched off, when the
assembler takes 133 and 125 MB.

An idle `etg up` now takes 1.4 to 2.1% of a core, over four separate minutes. The earlier program, which ran beside it for two of them,
took 0.8 and 1.2%. It did not look at its memory, and its receiver and its page wrote no reports.
