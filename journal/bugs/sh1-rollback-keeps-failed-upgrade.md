# SH1 and SH7. The chart's Job mistakes which settings the store has got from Helm

**Status:** fixed

**Found by** an independent check of the chart.

**How it showed.** After an upgrade had timed out, `helm rollback` left its rule in force, and 0 of 20 traces that matched the release's own were kept. After `--no-hooks` or a new installation with a new rule, pods did not start and `helm upgrade` refused to mend that. A file of policies that changed in place cost a `--keep-slower-than` that was set by hand.

**Cause.** The Job took the live ConfigMap for the last file that the store had got, and any other difference for a change by hand.

**Fix.** Each revision records the file that made it, and the Job also applies what differs from that. See [the decision](../settings-one-by-one.md).

**Cost.** An older store's first upgrade adds a revision, even if no setting changes.

**Tests.** In `cargo test -p etg --test program named_settings::`, `an_upgrade_that_timed_out_is_undone_although_both_files_are_the_same` and `an_upgrade_applies_what_one_without_hooks_has_left_out` and `policies_that_change_in_place_are_applied_and_leave_the_simple_flags`.

**What remains.** An installation on an existing store runs no Job, so new settings take a `helm upgrade` afterwards. Before the installation the service account is missing, and with `--wait` a Job after it would never begin.
