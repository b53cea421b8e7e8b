# PG3, NB2, NB3. A trace from the streams is called unkept or complete too early

**Status:** fixed

**Found by** an independent check of the page in a browser, and one of the clients and connectors.

**How it showed.** A trace that had just failed "has not been kept", a parent on its way "was never sent", and the page was not refreshed (PG3). One of six spans was `complete` while a receiver was paused (NB2), or after the rest had left the lookback (NB3).

**Cause.** Such a trace was judged by the reach and the postings alone, and the page had one sentence for all.

**Fix.** It is still arriving while it has an open end within the hold, or while an outage or a sender's fault may hold spans up. It is marked if a span is longer than what the lookback covers. The page says whether it has failed or is undecided, and reads it again at least once a minute.

**Cost.** Its senders are not known, so it waits for the faults of all. An open page searches the streams once a minute.

**Tests.** In `cargo test -p etg --test program`: `query::recent::`. For NB2, `cargo test -p etg-lookback --lib`.
