# 66. `helm upgrade` leaves readers on the old store, or pods crashing

**Status:** open
**Known issue:** After `helm upgrade` with another `store`, the page and the exporters go on reading the old one: restart their Deployments. Before an upgrade with other `settings`, run `etg reconfigure` with them, or the new pods exit at their start.

**How it showed.** After a change of `store`, the backend got nothing of the 403 traces that the new store output. After a change of `hold`, a pod of each role exited again and
again, and the update never ended.

**Cause.** The readers' Deployments lack the annotation `checksum/settings`. Nodes refuse settings that the store has never had, and nothing in the chart runs
`etg reconfigure`.

**Fix.** Not tried. Add the annotation, and a `pre-upgrade` hook that reconfigures the store.

**Cost.** None yet.

**Tests.** The two tests of `cargo test -p etg --test deploy an_upgrade` are known failures.
