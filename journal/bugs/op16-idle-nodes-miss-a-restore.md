# OP16. Idle nodes are slow to notice that a bucket was restored

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** After 200 s without traffic, nodes ran on for 30 to 50 s, where 10 are promised.

**Cause.** To save requests, an idle node looked ever more rarely, down to once in two minutes.

**Fix.** Every node looks every 10 s.

**Cost.** An idle node makes these few reads as often as a busy one: 8,640 looks a day in place of 720. That was counted from the code, and not measured.

**Not chosen.** A look before the first write after a rest would save those reads, but every role would need one on each of its paths.

**Tests.** `a_node_that_has_long_been_idle_notices_another_store_in_a_bucket_within_ten_seconds`, and the case OP16.
