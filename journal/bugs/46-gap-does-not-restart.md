# 46. `etg accept-gap` does not restart the output while half the collectors are down

**Status:** fixed

**How it showed.** With one of two collectors down, the output stayed stopped after the gap was accepted. The takeover that needed a part which could
not be rebuilt is described with bug 33. One failure of `etg repair` beside a cluster did not come again in 3,358 tries, and was not looked into.

**Cause.** Without a majority of collectors the leader never halts, and it read the gaps only when it resumed.

**Fix.** A leader with a step that has been failing for 10 s looks for new gaps once a second.

**Cost.** One more request a second while a step is failing.

**Tests.** `cargo test -p etg-sim --test scripted a_gap_is_accepted_while`, and the frozen scenario `gap_is_accepted_with_half_the_collectors`.
