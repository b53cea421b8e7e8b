# NE8. CO3 still shows after an upgrade, until a trace is sent

**Status:** fixed

**Found by** an independent check of the fixes of the exporters and `etg cat`.

**How it showed.** 57fcce70 had sent 100 traces, the new exporter ran without any, and the checkpoint topic lost its folder. All 100 were written twice.

**Cause.** The receipt of [CO3's fix](co3-checkpoints-on-one-disk.md) knew only the records that the new exporter had written.

**Fix.** A session that finds a checkpoint but no last records reads them from the topic. End offsets alone would not do, for the reason given there.

**Cost.** A few fetches for each partition at the start of such a session.

**Not covered.** If the exporter may not read the topic, or another transaction is open in it just then, it logs that, and the receipt is of use only after the next trace.

**Test.** `export::kafka_topics::a_checkpoint_without_a_receipt_gets_one_before_any_new_trace`.
