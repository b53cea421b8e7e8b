# 14. A trace with 262,144 spans before its error loses most of them

**Status:** fixed

**How it showed.** Of a job's 270,001 spans, 66,501 were output. The rest were in no late record either.

**Cause.** Such an ID was taken to have leaked, and got only the last reach of its lookback.

**Fix.** The rule is gone, and so is the one that sent its listed spans to late records. Every trace gets its whole lookback.

**Cost.** The window that pulls and writes such a trace delays the others, by about 2 s for a million small spans. For a leaked ID at the full rate that was 10 s, until bug [88](88-leaked-id-delays-others.md) was fixed. `a_leaked_id_that_fails_late_takes_only_a_reach_of_its_past` demanded the loss, and was replaced.

**Tests.** `cargo test -p etg-sim --test scripted marks::a_leaked_id_that_fails_late`
