# 9. Readers skipped the start of a new store in silence

**Status:** fixed

**How it showed.** With a new store in the old one's place, both exporters and `etg cat --follow` went on at their old window's number, and
missed 36 of 61 traces. After a store was put back from a backup, the page lacked 31 of 70 traces and showed 30 others.

**Cause.** A checkpoint is only a number, and nothing checked that it still meant the same traces.

**Fix.** A reader keeps the store's ID and the checksum of the newest plan that it has read (`store/src/history.rs`), saves them with its
checkpoint, and compares them with the store when it resumes, while it waits, and before it reads on after half a second. On a mismatch,
`etg cat` and the exporters exit with an error, and the page rebuilds its index. A restarted OTLP exporter begins again and says so. The
Kafka exporter would repeat traces by that, so in a restored store it asks for another `--checkpoints-topic`.

**Cost.** Two more reads for each comparison. Both exporters' checkpoints have a new format.

**Tests.** `cargo test -p etg --test program other_history::`
