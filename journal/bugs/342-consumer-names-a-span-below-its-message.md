# 342. A late consumer that names a span below its message revokes no excuse

**Status:** fixed

**How it showed.** In an independent check, messages carried the context of an internal span below the producer's. Their destination stayed excused although its consumers came as late records, so its traces were partial and had no mark for good.

**Cause.** A prompt consumer settles all ancestors of the span that it names. But the record of a release named only the message, and a request directly below that.

**Fix.** The record also names the spans up to seven levels below a message, within its process. They come last among its 32 ends, but for one of each signature.

**Cost.** 18 bytes in the record for each such span.

**Tests.** `cargo test -p etg-sim --test scripted a_span_below_its_message`
