# NB2, NB3, NB4, NB6, NB7, NB8. Wrong answers on recent traces, held ones and dependencies

**Status:** open

**Found by** an independent check of the clients and connectors.

**How it showed.** `recent/ID` called a trace with 1 of 6 spans complete, beside a paused receiver (NB2) and beyond the lookback (NB3). It found none just after a start (NB4). A held trace of over 4 MiB was not shown (NB6). Jaeger's dependencies lacked the calls of a sampled trace that failed later (NB7), and counted deleted traces (NB8).

**Cause.** By reading: `lookback/src/trace.rs` knows neither outages nor the lookback's start, `query/src/http/recent.rs` takes no answer for no trace, a snapshot has a cap on its size, and the index's tallies of calls never fall.

**Tests.** Each has a case of its ID. Those in the known issues are expected failures.
