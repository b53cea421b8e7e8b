# 46. `etg accept-gap` does not restart the output while half the collectors are down

**Status:** partly fixed
**Known issue:** A takeover can need a damaged part that `etg repair` can no longer rebuild. The output then waits until `etg accept-gap` gives that part up.

**How it showed.** With one of two collectors down, the output stayed stopped after the gap was accepted. In another scenario, a takeover needed a
damaged part that the log could no longer rebuild.

**Cause.** Without a majority of collectors the leader never halts, and it read the gaps only when it resumed. And the planner frees the log for parts
that have no records, although a takeover reads all parts since the last checkpoint.

**Fix.** A leader with a step that has been failing for 10 s looks for new gaps once a second. The takeover should skip the parts that plans show to
have no records, which was not tried.

**Cost.** One more request a second while a step is failing.

**Tests.** `cargo test -p etg-sim --test scripted a_gap_is_accepted_while`, and the frozen scenario `gap_is_accepted_with_half_the_collectors`.
`takeover_needs_a_trimmed_part` is a known failure.
