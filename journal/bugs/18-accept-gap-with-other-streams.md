# 18. `etg accept-gap` with the wrong `--streams` destroyed parts that could be rebuilt

**Status:** fixed

**How it showed.** With a folder of other files of the same names, it gave up a damaged part with 1,319 traces.

**Cause.** It never checked files, and took the mismatch for damage to the streams.

**Fix.** Content alone cannot tell the wrong folder from the right one with damaged files. So the manifest records the folder that the store
was made from. Any other folder must pass the check that `etg up` makes, or nothing is given up, with or without `--yes`. Other files at the
store's own path still count as its streams, which have changed.

**Cost.** One more field in the manifest. Streams that were both moved and damaged need a link at their first path.

**Tests.** `cargo test -p etg --test program nothing_is_given_up_because_the_wrong_folder`
