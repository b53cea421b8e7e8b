# RV4. The holds on the log add up

**Status:** fixed

**Found by** an independent review of the design.

**How it showed.** An SDK lost its link for 6 s in every 30. With a lookback of 10 s, the log held 228 s after four minutes.

**Cause.** Holds that touched were united, so the log was kept from the first silence of a chain.

**Fix.** Each silence has a hold of its own, and the log keeps 47 s. A forwarder that falls silent with a queue is owed the log from that queue's head on.

**Cost.** None.

**Tests.** `the_log_is_kept_for_each_silence_by_itself` in `etg-senders`, and the seeds `gateways_lose_no_span`.
