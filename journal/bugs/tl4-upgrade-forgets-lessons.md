# TL4 and LD7. An upgrade forgot what was learned about addresses and numbered queues

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** Ten traces that version 14 held for the server span of `10.0.0.5:8080` came out without it and without a mark. A proxy at an address was forgotten likewise.

**Cause.** Version 15 gave addresses, and names with IDs, other signatures. The stored verdicts have only hashes, and matched no span.

**Fix.** A span goes by its former signature while the verdicts know more about that than about today's (`hold/src/inherited.rs`). A second signature in each outline was the first idea. It would have changed the format of outlines and clues, and every look-up of a verdict. A limit of one day was not needed either, as a verdict that no span has is forgotten anyway.
A store with over 4,096 verdicts on peers still drops those at the upgrade from version 14, as they would crowd all others out.

**Cost.** One more hash for each entry span and each call of a trace that is examined. It was not measured.

**Test.** `upgrades::traces_stay_held_for_the_spans_that_an_earlier_release_has_learned_to_await`, and `a_proxy_that_version_14_has_learned_at_an_address_stays_one` in `etg-hold`.
