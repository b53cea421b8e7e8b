# 100. A quiet sender that backs off is not waited for when it runs into a lost receiver

**Status:** fixed

**How it showed.** In one of 400 seeds with senders that back off. A span that was due 13 s after the loss entered 17.4 s later.

**Cause.** A receiver's absence lets a span be late by a sender's timeout of 10 s. A Collector rests for up to 7.5 s more before its next try.

**Fix.** An absence allows for that rest too. It begins with the failover, so it also covers a first try during that. It did not cover a receiver that was [replaced elsewhere](112-replaced-elsewhere.md), or one that [fails and goes on reporting](113-failing-but-not-silent.md).

**Cost.** While a receiver is absent, traces wait 24 s where they waited 16 s (bug 71). The unit tests of that wait demand the new figure exactly.

**Tests.** `cargo test -p etg-sim --test scripted a_quiet_sender_that_backs_off`.
