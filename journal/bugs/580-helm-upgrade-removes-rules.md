# 580. `helm upgrade` removes rules and silent peers in silence

**Status:** fixed

**How it showed.** After `etg reconfigure --error-rule outcome=declined`, an upgrade that only added a collector removed the rule. Such traces were no longer kept, and Helm reported success.

**Cause.** The hook of [bug 66](66-helm-upgrade.md) gave the store all of the chart's settings at every upgrade.

**First fix.** The hook ran `etg reconfigure --previous`, which failed rather than undo a change that neither file had. But a rollback to the first release runs that release's hook, a plain `etg reconfigure`.
And a rule that an upgrade had been made to list was removed by the rollback of that upgrade.

**Fix.** With or without `--previous`, a file removes only what an earlier file has set. A rollback also keeps what was set by hand before an upgrade named it. See [the decision](../settings-one-by-one.md).

**Cost.** The chart has a third Job. Two tests and `lab/kubernetes/check` demanded the refusal. They now demand that the upgrade applies and the rule stays.

**Tests.** `cargo test -p etg --test program -- previous_config:: named_settings::`

**What remains.** Helm rolls back with the hook and the image of the earlier release, so the fix holds for rollbacks to releases that have it.
Rolling back an upgrade that turned span metrics off does not bring back dimensions, buckets or a number of series that were set by hand.
