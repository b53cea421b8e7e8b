# NX1. Traces that are set aside starve while one replica of the backend hangs

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** One request in ten got no answer. Four timeouts after the last trace, over 2,000 of 28,000 were missing. 57fcce70 had sent all. And a backend that was only slow took 131 s for a backlog, where 57fcce70 took 85 s.

**Cause.** Both came with [CO15's fix](co15-one-unanswered-trace.md). Objects were retried one at a time, each in 32 groups at once. One of the groups nearly always hung, so one object was served per timeout, while one came every few seconds. At a slow backend, the 32 groups shared its capacity, and stalled as the whole request had.

**Fix.** Up to 16 objects are sent side by side, within 32 requests, and no further one begins once they have 4 MiB. A request that was overtaken is sent again in as few groups as leave 32 traces in each. A stall no longer makes the other objects rest. Scattering begins with four groups, and each prompt answer allows one more.

The first version of the fix sent such a request again whole. That cost the traces around a bad one a further timeout: they waited for 92 s in the case CO15, where 75 s are allowed. The slow backend's backlog now takes 59 s.

| Option, weighed on paper | Why not |
|---|---|
| Objects side by side, without the bound on bytes | A slow backend would get more at once than the request that it had failed on |
| End a round if its first four groups stall | The good traces behind a run of bad ones would go into the backlog, whose retries hold new traces up |

**Cost.** If the first four groups all stall, a round takes two timeouts instead of one. Up to 31 good traces wait for a second timeout with a bad one, also in a small request.

**Tests.** `export::stalls::what_is_set_aside_is_sent_beside_an_object_whose_request_hangs` and `a_request_that_has_stalled_is_not_sent_again_all_at_once`.

**What remains.** At the end of a store, objects are still tried one at a time. Requests for 4 MiB of objects that hang still hold the other objects back for their timeouts.
