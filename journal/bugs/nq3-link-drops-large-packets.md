# NQ3, NQ4. A receiver's link loses large packets, or very many

**Status:** open

**Found by** an independent check of the core.

**How it showed.** With a wrong MTU for over a lookback, 8 to 20 traces lost acknowledged spans. With 30% of all packets lost, up to 49 of 605 were partial, some unmarked. The status stayed green.

**Cause.** Probes are small and get their answers, so no connection counts as silent (`receive/src/lost_replies.rs`). That was read from the code.

**Not tried.** An upload that stands still on a proven connection could count as silence. That must not let one sender hold all others up.

**Tests.** The cases NQ3 and NQ4 are expected failures.
