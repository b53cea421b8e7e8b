# NI1. A Collector's queue outlives the pin of a full log

**Status:** open

**Found by** an independent check of the fix of [D7](d7-full-log-outlasts-the-patience.md).

**How it showed.** A log stayed full for longer than `--sender-patience` and a lookback. A Collector then delivered 100 errors that it had queued all that time, and their traces had lost their acknowledged roots. All were marked.

**Cause.** The pin expires with the patience. A Collector counts its own from a request's first try, and tries ten at once. So a queue of 1,000 lasts for 100 times as long.

**Options,** worked out on paper.

| Option | Why not |
|---|---|
| Receivers report the age of the requests that they refuse, and the pin lasts while one can need it | That keeps the roots. But with the shipped Collector the intake then stops for 100 hours, which is D7 again, and for ever with a sender that never gives up |
| Take just the overdue requests beyond the log's size | It breaks `--log-size`, and cannot work on a full disk |
| Drop the oldest blocks first, and only as room is needed | A queue that is larger than the log still pushes out what its end needs |

No design can do both: while the log is full of spans that a queued request needs, taking any request drops some of them. The patience is the operator's word on when to go on, so it decides. A longer one keeps the spans.

**Test.** The case NI1 is an expected failure.
