# RC3, RV1. An unrelated receiver's failure cancels the wait for a silent sender

**Status:** fixed

**Found by** an independent check of the intake, with real Collectors, and an independent review of the design.

**How it showed.** A receiver that nobody used was killed within 25 s of a Collector's cut. 114 to 159 of 525 traces were partial. With `--failover` they had no mark, and with a short lookback 107 lost a span.

**Cause.** A failure explained every silence of about its time, at any slot. An explained silence had no wait, and under a declaration no mark and no hold on the log.

**Fix.** A silent sender records its slot. A failure explains only those that begin there during it, and only while it lasts. Under a declaration, a silence within 5 s of a failure that lasts counts as a lost machine: it marks 45 s, and keeps the log.

**Cost.** Without a declaration, a zone that is lost with a receiver and with steady senders of other receivers costs two minutes in place of 20 s.

**Tests.** The property test `a_further_fault_takes_nothing_from_a_silent_sender` in `etg-senders`, and the seeds `gateways_lose_no_span`.
