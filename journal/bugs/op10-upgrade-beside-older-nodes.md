# OP10. `etg upgrade` goes ahead beside older nodes

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** On a machine that reached the store but not the nodes, it raised the version, and all output stopped. It also overlooked an older receiver whose `--id` a newer one had.

**Cause.** Any failed connection counted as a stopped node, and a later process as the end of the earlier one.

**Fix.** A node that cannot be reached is an obstacle while the store shows a running cluster, by its folder's lock or its leader's heartbeat. A refused connection shows a stopped node only if some other node answers. An older receiver counts for as long as its reports go on.

**What remains.** A run without `--follow` leaves no such sign, nor does a folder whose locks other machines do not see.

**Tests.** `cargo test -p etg --test program an_upgrade_does_not_take_a_cluster`. Only the case OP10 shows the receiver, as that takes an older program.
