# 72. A receiver that has just started can refuse its first request

**Status:** fixed

**How it showed.** In a simulated rolling restart, one request was refused, and all traces waited 27 s.
**Cause.** A receiver recorded floor 0 of its slot again, while the leader was deleting that old floor.
**Fix.** It records only a slot that is not listed. In a folder it syncs the listing instead.
**Cost.** None.
**Tests.** `cargo test -p etg-sim --test frozen restart_races_with_the_pruning_of_floors`.
