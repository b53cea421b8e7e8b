# 239. After a stream's outage, a trace can wait slightly too long

**Status:** open
**Known issue:** In one simulation with a partition that was away for 9 s, a trace waited 2.04 s beyond its reach, which is just over the limit. It was whole.

**How it showed.** In the [fresh seed](../fresh-seeds.md) 3093000970. No node failed. The seed fails at 46e92289 too.

**Cause.** Not traced.

**Fix.** Not tried.

**Cost.** None yet.

**Tests.** `cargo run -p etg-sim -- --frozen wait_is_just_too_long_after_a_streams_outage` is a known failure.
