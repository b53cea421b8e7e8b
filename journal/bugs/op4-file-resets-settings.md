# OP4 and SH2. Beside a configuration file, `etg reconfigure` resets every other setting

**Status:** fixed

**Found by** an independent check of the operator's tools, and another of the chart.

**How it showed.** `etg reconfigure --hold 2m` removed the error rule in the file's section `[up]`. In a pod, where `ETG_CONFIG` is set, each command undid all earlier ones. No trace that matched the rule was kept.

**Cause.** The command started from the file's settings and the defaults, and read the file only as `etg init` does.

**Fix.** It starts from the store's settings. Beside a typed setting, it takes from the file only values that the store has never had. `[up]` counts too. See [the decision](../settings-one-by-one.md).

**Cost.** A file no longer resets what was set by flags.

**Tests.** In `cargo test -p etg --test program named_settings::`, `a_flag_beside_a_file_changes_no_other_setting` and `the_settings_in_the_section_of_up_are_the_stores`.

**What remains.** Earlier releases recorded no origin. So the first `etg reconfigure --config` with no setting still resets what was set by hand under them, unless the chart has been upgraded since. And a second file that names the streams counts as an edit of the first.
