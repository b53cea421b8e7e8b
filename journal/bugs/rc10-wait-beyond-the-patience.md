# RC10. Traces wait for a silent sender beyond the patience

**Status:** fixed

**Found by** an independent check of the intake, with real Collectors.

**How it showed.** With `--sender-patience 30s`, a Collector vanished, and other traces waited 125 s.

**Cause.** A silence always lasted for the lease.

**Fix.** The patience bounds the wait for a silent or late sender, and the mark stays. The longest wait is 35 s.

**Cost.** None.

**Tests.** `no_trace_waits_for_a_silent_sender_beyond_the_patience` in `etg-senders`.
