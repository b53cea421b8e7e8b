# IN8. Only 2,048 senders are waited for

**Status:** fixed

**How it showed.** In an independent check of the intake, 952 of 3,000 senders that were cut off got partial, unmarked traces. So did as many resources behind a stuck sender, with marks.

**Cause.** A plan kept 2,048 exposures, and dropped the rest in silence.

**Options.** None of the others was built.

| Option | Why, or why not |
|---|---|
| All traces wait beyond the cap | A lost zone with many resources would stop all output for the patience, and one client could do so for a hold |
| Ranges of routes | Resources are hashes, so a range soon touches every trace |
| A higher cap alone | An exposure takes over 100 bytes in every plan |
| **Groups of exposures that are alike** | Each takes 24 bytes, and still ends when its own sender is heard |

**Fix.** Beyond 2,048, exposures are stored in groups, with up to 32,768 members. Beyond those, all traces of their time are marked. It needs version 14.

**Cost.** In such a fault a plan grows by up to 0.8 MB, and a connection's failure counts as up to 0.5 s longer.

**Not covered.** A receiver notes 8,192 resources in 10 s, and marks nothing beyond that.

**Tests.** `cargo test -p etg-planner each_of_thousands`, `beyond_the_cap_on_exposures`, and the cases IN8.
