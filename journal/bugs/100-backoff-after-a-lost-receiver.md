# 100. A quiet sender that backs off is not waited for when it runs into a lost receiver

**Status:** open
**Known issue:** If a sender first notices over 10 s after the fact that its receiver has vanished, and then backs off as a Collector does, its spans can miss their traces. Those are marked, and the spans become late records.

**How it showed.** In one of 400 seeds with senders that back off. A span that was due 13 s after the loss entered 17.4 s later.

**Cause.** A receiver's absence lets a span be late by a sender's timeout of 10 s. A Collector rests for up to 7.5 s more before its next try.

**Fix.** Not tried. Add that rest to the delay that an absence and a failover allow.

**Cost.** None yet.

**Tests.** `cargo test -p etg-sim --test scripted a_quiet_sender_that_backs_off` is a known failure.
