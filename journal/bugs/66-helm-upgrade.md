# 66. `helm upgrade` leaves readers on the old store, or pods crashing

**Status:** fixed

**How it showed.** After `--set store=NEW`, the page and the exporters stayed on the old store. After a change of `settings.hold`, a pod of each role
exited again and again.

**Cause.** The two Deployments lacked the checksum of the settings that the StatefulSets have. Nodes refuse settings that their store has never had,
and nothing ran `etg reconfigure`.

**Fix.** They have that checksum. A `pre-upgrade` hook runs `etg reconfigure` with the new file, unless the live ConfigMap shows that the store
changes too.

**Cost.** Each upgrade puts the chart's `settings` back in force over a manual `etg reconfigure`. Tools that render without a cluster cannot see that
the store changes, and must skip the hook then. The manifests are validated, but were never installed in a real cluster.

**Tests.** `cargo test -p etg --test deploy an_upgrade_to`.
