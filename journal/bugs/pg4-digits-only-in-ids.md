# PG4. A number that some trace's ID has is sought nowhere else

**Status:** fixed

**Found by** an independent check of the page in a browser.

**How it showed.** A search for the order 700526 found only an unrelated trace.

**Cause.** A word had one meaning, and any ID with those digits decided it. Among a million traces, four in five such numbers are in some ID.

**Fix.** Both readings count. The IDs of all time are searched first, and then the text of the period's traces. One merged pass was rejected: reading each trace pauses after 5 s, so an old trace would have needed many requests to be found by its ID.

**Cost.** A search for a part of an ID also reads traces, for up to 5 s a request. Each reply is newest first, but a match by ID can be on an earlier page than a newer match by text.

**Tests.** In `cargo test -p etg --test program`: `query::searches::digits`, `query::search_box::what_is_typed`.

**What remains.** A word that is the whole ID of a stored trace finds only that trace. `text:` finds the others.
