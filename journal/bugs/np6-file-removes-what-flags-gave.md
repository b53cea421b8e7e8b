# NP6. A file still removes settings that flags gave

**Status:** fixed

**Found by** an independent check of [the merging of settings](../settings-one-by-one.md).

**How it showed.** A rule from `etg init --error-rule` went when the first file added another. `--span-metrics` by hand went off when an upgrade took a dimension out of the file. `--lookback 30m` by hand became 5m when an upgrade set `reach-time = '5m'`.

**Cause.** In all three, a file was credited with what it did not name: the flags that had made the store, the counting that its dimension implies, and the lookback that its reach implies.

**Fix.** The sets with which flags have made a store belong to no file. A file's reach lengthens the lookback only as far as it must. When a file no longer implies a value, the one from before it comes back (`History::apart_from_files`).

**Cost.** A rule that `etg init` was given as a flag goes only by flags, or once a file has had it and loses it.

**Tests.** In `program named_settings::`, `the_first_file_leaves_…`, `span_metrics_go_off_with_…` and `a_files_reach_lengthens_…`. Each applies the file in three ways.

**What remains.** A flag that changes nothing is not recorded, so `--span-metrics` beside a file's dimension does not outlast that.
Releases up to 57fcce70 recorded no origin. A rule that one of them took from a file and one that it took from a flag leave the same store, and their manual promises that editing the file removes the former.
