# 239. After a stream's outage, a trace can wait slightly too long

**Status:** fixed

**How it showed.** In the [fresh seed](../fresh-seeds.md) 3093000970. No node failed. The seed fails at 46e92289 too.

**Cause.** Cuts make an outage seem a little longer than it was, and so the wait after it, here by 0.65 s in all. That cannot be helped. But only a cut can show that the wait is over, and the next came 0.33 s later.
Cuts were timed for the end of a reach or a hold, and not for the end of that wait.

**Fix.** With files and Kafka, they now are.

**Cost.** At most one more query for each outage.

**Tests.** `cargo run -p etg-sim -- --frozen wait_is_just_too_long_after_a_streams_outage`.
