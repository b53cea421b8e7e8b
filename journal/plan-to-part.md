# From the plan to the stored part

**The problem.** At 2M spans/s a window lasts 0.4 s, and in a burst each of eight shards writes 19,000 spans in it. One thread decided on them and compressed them. Its pages were not sent until they
filled half a page's memory, and the step then waited for the bucket. The parts of a shard took two round trips each, one part after another.

| Change | Why this way |
|---|---|
| Each frame of 256 KiB is compressed on another thread. The writer does it itself once four are waiting | The former way handed over whole pages, and so needed pages of a third the size. Assemblers of 512 MB never had room for it |
| A page is sent as soon as it is full, and three parts store their pages at once | Only a part's own object must come in order |
| The pool keeps each resource's hash and service | They were worked out again in every window |
| A table that keeps up pulls and screens the blocks that ripen next, without waiting for their plan | Most of a step is waiting for those. It came after the runs below |
| A table has the memory for replies of the threads that have no table | A burst took four calls to each collector in a row. It came after those runs too |
| Silent peers are matched without building their names | |

These were not measured one by one.

## At 2M spans/s

One run each on a quiet machine of 32 cores, with the long-tailed bucket. These are means, in seconds.

| Stage | Sale with jobs | Burst | Incident |
|---|---|---|---|
| `step` | 0.18 | 0.42 | 0.24 |
| Of that, waiting for pulls and taking them in | 0.15 | 0.25 | 0.08 |
| Looking for released traces | 0.00 | 0.01 | 0.07 |
| Deciding and writing | 0.01 | 0.11 | 0.06 |
| `store_pages` and `publish` | 0.08 | 0.09 | 0.12 |
| `until_plan` | 4.3 | 5.5 | 1.8 |

The longest waits were 15 to 23 s in all seven live runs, and five had late spans. That build still [throttled Collectors](bugs/920-slow-acknowledgements-throttle-a-collector.md).
A backlog of 40 s was caught up at 1.55 times its rate of 500,000 spans/s, where 3 is the aim. Three collectors took 2,031 ns a span, so their threads alone would allow just under 3.

At 100,000 spans/s, with threads waiting for a core half of the time, a job of 200,000 spans took one step of up to 3 s, and other traces then waited up to 11.1 s.

## Not built

- **One object for a part with its records**, which would save about $280 a month at 2M spans/s. The separate page is what keeps a trace from being output twice after its part is damaged.
- **Keeping a held row's outlines.** Deciding is a quarter of a step in the incident, and a snapshot needs its spans read and sorted anyway.
- **Spreading the release of many jobs over several windows** ([bug 35](bugs/35-many-large-traces.md)). A record that says *postponed* would keep that a function of the plans. But their pulls must be spread too, and each share would inflate the same blocks again.
- **Letting other traces pass a flood** ([bug 36](bugs/36-tiny-failing-traces.md)). Windows would have to own blocks out of order.
