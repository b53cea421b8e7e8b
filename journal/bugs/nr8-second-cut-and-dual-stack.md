# NR8, NR9. A second cut, and a receiver on `[::]`

**Status:** fixed

**Found by** an independent check of the fixes for senders and alerts.

**How it showed.** IN4 returned at a connection's second cut (NR8). NC6 remained on a dual-stack socket (NR9).

**Cause.** The time of a connection's answer was never set. A sender's address was kept as `::ffff:a.b.c.d`, and a health check's in its canonical form.

**Fix.** That time is set, and both addresses are canonical.

**Tests.** The cases NR8 and NR9.
