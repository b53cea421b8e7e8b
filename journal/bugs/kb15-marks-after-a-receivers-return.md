# KB15. Whole traces are marked long after a receiver's fault

**Status:** mostly fixed

**Found by** the check of receivers, and explained by an independent review of the design.

**How it showed.** After a receiver was paused or cut off, 71 to 215 whole traces were marked `receiver_outage` without a cause. With true declarations, 647 and 923 were late or marked.

**Cause.** The receiver went on reporting the connections that its senders had long left. A socket that had been reset counted as silent, a failure explained only the silences of its first 25 s, and an explained silence still marked traces.
Requests that had lain in the sockets of a paused receiver made their senders look late.

**Fix.** A socket that has ended is not silent. A silence that begins during its receiver's failure adds nothing, and a connection whose resource has gone elsewhere begins neither a silence nor an exposure. No progress is noted in the first second after a pause.

**Cost.** None.

**Tests.** `a_failed_receiver_does_not_make_the_connections_that_were_left_long_ago_count` in `etg-planner`, and the scenarios `declared-failover-pause`, `receiver-loses-bucket` and `receiver-replies-lost` of `lab/checks/receivers`.
