# 23. The late parent of a server or consumer span is left out, unmarked

**Status:** fixed

**How it showed.** A server span failed, and its caller's spans came 15 s later. The trace was output without them, and was called complete.

**Cause.** A single missing parent of entry spans was always taken for a caller from outside.

**Fix.** Every missing parent is awaited, until three quarters of at least ten recent failing traces of that endpoint have lacked it. Tables count how each signature (an endpoint, a peer or a destination) was answered, and the leader puts its verdicts into the plans, so parts stay reproducible. The verdicts are in a plan only when they have changed or the last such plan expires, which needs no further kind of object. The record of a release keeps the ends that were excused, and a late span that answers one counts against the excuse. An independent check found that without this, an excuse fed itself once a crashed peer had become a slow one. The traces that are output until the excuse is revoked were still partial and unmarked, which was bug [85](85-excused-after-a-crash.md). `--silent-peer` also names a service whose callers are outside.

**Cost.** An endpoint with callers outside holds its first ten failing traces, or its first minute of them, for the whole hold, and marks them. A new excuse has all held traces examined again, at most once a second, and more rarely the more there are. Counts that have not led to a verdict are lost with the leader. Plans and the answer to `Assemble` have new fields. The simulator's checkers no longer excuse a caller from outside, and allow for what earlier traces can have taught.

**Tests.** `cargo test -p etg-sim --test scripted -- learning:: whose_parent_usually_comes`, and `cargo test -p etg-core --lib learning`
