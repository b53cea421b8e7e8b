# FS1 to FS6. Forwarders are taken for each other behind a balancer, or are missed without a fault

**Status:** fixed

**Found by** an independent check of [the following of forwarders](../forwarders.md), with real Collectors and HAProxy. FS1 to FS5 came with that change, and were in no release.

| | How it showed | Cause | Fix |
|---|---|---|---|
| FS1 | Two Collectors on HTTP/1 were cut off, and one came back. 92 traces lost spans | Any old request from the address ended all its silences | It must have the silent connection's resource. While that connection is still silent at a shared address, only the wait ends |
| FS2 | A Collector fell idle just before a drain, and all traces waited 124 s | One that was asked to reconnect was awaited as silent | Only the log is kept for it, unless its connection has broken |
| FS3 | After a change of leader, 98 traces lost spans | The new leader counted a returned gateway's connection again | It counts only those that were opened after its predecessor's last plan, also if one has the ID of a closed one |
| FS4 | FS2's false silence passed from one Collector to the next | The missing one claimed a healthy one's new connection | No connection is claimed while its address has a dismissal that is not judged yet, unless its request has waited |
| FS5 | A Collector on HTTP/1 was paused for 8 s, and all traces waited 124 s | Its close was no answer, and no request was old enough | A close counts if a new connection follows and the others stay |
| FS6 | A kill, a drain or a reload of HAProxy beside a silent Collector cost 69 to 164 traces their spans | Another gateway's older or second connection counted for it, and so did an early close | Behind a balancer no older connection counts, and a pause of the address only for the first. A close without `GOAWAY` is never an answer |

**Cost.** A Collector that is cut off between a request to reconnect and its next request [is not awaited](kb3-queues-are-not-awaited.md). After a fault behind a balancer, a pool can mark traces for ten minutes although it is back.

**Tests.** In `etg-planner`: `of_two_silent_gateways_behind_a_balancer`, `one_that_is_only_asked_to_reconnect`, `a_new_leader_does_not_count_a_returned_gateway_again`, `a_pool_that_closes_its_silent_connection` and `behind_a_balancer_no_older_connection_answers`.
