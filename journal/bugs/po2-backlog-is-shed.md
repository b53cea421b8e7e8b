# PO2. A backlog is shed

**Status:** fixed, in a store of any version

**Found by** an independent check of the policies.

**How it showed.** `--keep-percent 100` kept all of 25,000 traces a second. After a node's pause of 50 s, 667,000 to 948,000 of 1,625,000 were not in the store.

**Cause.** The logical clock counted 2 s of the pause, so the backlog looked like a huge rate. Only the senders' outages were excused.

**Fix.** Shedding is [off by default](982-always-sample-delays-errors.md). With `--shed`, its rates go by [the real time](po1-backlog-is-thinned.md) in which the spans were due. Late windows do not begin it while they still have spans
that a pause or an outage has piled up. The number of shards still goes by logical time, as a backlog is real work.

**Cost.** An overload that begins in a fault is shed only after that fault's backlog.

**Test.** `sampled::the_backlog_in_a_log_of_requests_is_not_shed` kept 276 of 1,200 traces before.

**What remains.** With `--shed`, above its least rates and the estimated capacity, windows that are late for another reason, such as a slow store, still begin shedding.
