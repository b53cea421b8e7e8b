# NQ2. A receiver's expired certificate loses acknowledged spans

**Status:** fixed

**Found by** an independent check of the core.

**How it showed.** The certificate was renewed over a lookback late. Of 100 traces, 50 were partial and unmarked, and 50 had lost their root. The status stayed green.

**Cause.** A failed handshake was only logged.

**Fix.** While its certificate is not valid, a receiver counts a handshake that the client aborts as a refusal. It stays ready, since senders that verify nothing still deliver.

**Tests.** `cargo test -p etg-receive --test expired_certificate`.
