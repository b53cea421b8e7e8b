# NP1. A restart does not take a declaration back

**Status:** fixed

**Found by** an independent check of the fix of OP8.

**How it showed.** A store with `--sender-retry 3s` was restarted with `--failover 30s`, and kept both. After a receiver's kill, 20 of 20 traces were partial and unmarked.

**Cause.** A start applied only values that the store had never had, and nearly every store has had `off`.

**Fix.** A start that brings a new declaration has been edited, so what it turns off is applied too. A new `--failover` also withdraws a shorter `--sender-retry`, as both cannot be true. Nothing else that it leaves out changes.

**Cost.** An old `--failover off` on such a command line also undoes a failover that `etg reconfigure` has set since, as in version 13. That only lengthens waits.

**Tests.** `cargo test -p etg --test program reconfigure::` has `declarations_about_the_senders_…` with its original demands again, and `a_start_with_a_new_declaration_…`.
