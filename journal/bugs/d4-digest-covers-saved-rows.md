# D4. With a policy, `etg repair` refuses a sound part

**Status:** fixed

**How it showed.** A review of the engine ran fresh seeds, and one in 220 failed. On the real program, with any policy and a short log, `etg repair` said that a stream had changed, though all were intact.

**Cause.** In version 13, the low half of a part's digest covered every record of the table, saved rows too. Which rows an assembler saves depends on takeovers and on free disk space.

**Fix.** No digest covers saved rows. Parts that 57fcce70 wrote keep their digests, and the rows that went into those cannot be known again. So a part of version 13 with a policy and a short log is confirmed by the high half alone, which covers its error traces and their marks.

**Cost.** In those old parts, the sampled traces are confirmed only by the digests of the blocks that they are read from.

**Tests.** The frozen `saved_rows_sway_a_digest`, and `program`'s `old_stores::parts_of_a_short_log_with_a_policy_…`, whose two parts 57fcce70 refuses.
