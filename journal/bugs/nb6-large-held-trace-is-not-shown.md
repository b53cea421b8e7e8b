# NB6. A large held trace is not on the page

**Status:** open

**Found by** an independent check of the clients and connectors.

**How it showed.** A held trace of over 4 MiB was not shown 81 s after its error, or stayed at 241 of 1,202 spans.

**Cause.** By reading, its snapshot has a cap on its size (`table/src/allowance.rs`).

**Tests.** The case NB6 is an expected failure.
