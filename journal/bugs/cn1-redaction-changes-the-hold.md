# CN1, CN2, CN3. Redaction changes what a trace waits for

**Status:** fixed, but for masked peers that one place calls

**Found by** an independent check of the clients and connectors.

**How it showed.** Each time 8 of 8 traces lacked a span that came 15 s later, and all were whole without redaction.

- CN1: a rule matched a masked value of a producer's span. The trace did not wait for its consumer, and had no mark.
- CN2: a call failed by its attribute `error`, and only a masked exception told of its timeout. The trace had no mark.
- CN3: a pattern masked IP addresses. A peer that always sent its spans was no longer awaited, as another never did.

**Cause.** The hold judges a failure by the default rules, and the `error=true` that a receiver adds is one of those, so the message counted as never sent (CN1). The receiver had a copy of the hold's reading of a span, which looked only at the status (CN2). And `****` passed for the name of one host, so all masked peers shared a lesson (CN3).

**Fix.** The receiver decodes both forms of a span as the hold does, and its copy is deleted. It adds `etg.ending=by_rule` if only a user's rule had made the error. A masked host or queue goes by the place that calls it, as an address does.

**Cost.** What was learned of masked peers is learned anew.

**Tests.** `program redaction::redaction_does_not_end_the_wait_for_a_consumer`, `so_is_that_of_a_call_which_fails_by_its_attribute`, and `peers_whose_names_are_masked_are_told_apart_by_the_places_that_call_them`.

**What remains (FA3).** An independent check of the fix called two masked peers from one service, with spans that are both named `POST`. They still share a lesson, so 8 of 8 traces were partial, and marked. `--redact-by-hash` keeps them apart. The receiver could add a hash of the name, but without a secret that anyone who reads the store lacks, that would give an IP address away. `masked_peers_that_one_place_calls_stay_apart` is a known failure.
