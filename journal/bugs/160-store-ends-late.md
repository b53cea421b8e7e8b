# 160. On a slow bucket, a store whose streams have ended can take half a minute to end

**Status:** open
**Known issue:** With very short retention on a slow bucket, a run that is being ended can take half a minute longer, while its assemblers take the lead from each other. No trace is affected. Wait for it.

**How it showed.** In the [fresh seed](../fresh-seeds.md) 136054000021, with a retention of 1 ms and a bucket of 100 ms. All traces were output, but 30 s after the last progress the reader had not seen the store's end.

**Cause.** Not traced. Three assemblers took each other for stuck until retention had finished deleting some hundred objects.

**Fix.** Not tried.

**Cost.** None yet.

**Tests.** `cargo run -p etg-sim -- --frozen store_ends_late_on_a_slow_bucket` is a known failure.
