# MK2. A trace waits for the whole hold, and says that it did not wait

**Status:** fixed in version 16

**Found by** an independent check of waits and marks without a fault.

**How it showed.** Once `etg` had stopped waiting for a peer that loses spans, 63 traces that it held already took their whole hold, and said only `not_awaited`.

**Cause.** They were marked by the verdict in force at their release.

**Fix.** A trace that lacks such a span when its hold has run out also gets `hold_expired`. To release it early would make it partial if a Collector was only stuck for a while.

**Cost.** In a backlog that is older than the hold, such traces get both marks too.

**Test.** The script `learning::a_trace_that_has_taken_its_hold_for_a_lossy_peer_says_so`.
