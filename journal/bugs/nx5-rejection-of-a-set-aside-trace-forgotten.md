# NX5. A restart forgets the rejection of a trace that was set aside

**Status:** fixed

**Found by** an independent check of the exporters.

**How it showed.** The backend dropped such a trace by a partial success, and the exporter was stopped 3 s later. The next run ended with code 0.

**Cause.** The object was deleted at once, but the rejection was saved only with the next checkpoint. The same held for an object that was damaged, and for a checkpoint that another process superseded.

**Fix.** The export has two tags in the store, which are only ever set (`otlp/losses.rs`). The tag and the report are written before the object is deleted. The reports alone would not do, as they also list invalid traces, which may be accepted later.

**Cost.** After a loss, one more read for each object that is deleted. With shares, every copy now ends with code 1, whichever had the rejection.

**Tests.** `export::failing::so_does_the_rejection_of_a_trace_that_was_set_aside_if_no_checkpoint_follows`.
