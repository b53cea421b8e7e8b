# 35. A few hundred large failing traces stop all output for minutes

**Status:** partly fixed
**Known issue:** When long jobs with over a million spans between them fail at the same moment, other traces wait while those are gathered and written: 13 to 21 s for 200 jobs of 6,000 spans, on one assembler of 96 MB and a busy machine. Nothing is lost. More assemblers share that work.

**How it showed.** 200 jobs of 6,000 spans each failed together, and no trace came out for 73 to 86 s. With 100 jobs of 15,000 it was 211 s.

**Cause.** Their rows did not fit the memory, and their spans alternated in the stream. So nearly every span decoded one row from the temporary database and encoded another.

**Fix.** Such a row takes its entries in bulk, merges them at once, and is encoded as one run of bytes. Rows that are about to be released are no longer saved. The burst now costs about 5 s of CPU on a busy machine. That grows with the spans alone, but one thread does it within two windows, and later windows wait. A profile of 200 jobs has 3.7 µs for each span. A third was in the kernel: spans that alternated in the stream alternated in the temporary file too, so each was read back by itself. They are now gathered into runs, but
large rows still move to the database about once for every 100,000 spans. Without all of that, 600 jobs would still take twice the 4 s that other traces can spare, so it was left. To cure it, the search for a row's old spans would have to be spread over the reach, and the release over several windows.

With the runs, those reads are gone from the top of the profile, but no pair of runs has measured their gain. The 600 jobs of the test took 17.7 s of CPU in a build without LTO on an overloaded machine, where 4 s are allowed.

**Cost.** Up to 1 MiB for the runs.

**Tests.** `cargo test -p etg-cluster --lib rows_that_do_not_fit`. `cargo test -p etg --test program pace::many_long_jobs` is a known failure.
