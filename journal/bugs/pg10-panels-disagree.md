# PG10, PG11, PG13, PG25. Panels of one screen disagree

**Status:** fixed

**Found by** an independent check of the page in a browser.

**Cause.** Each panel fetched its own selection, at its own time.

| ID | How it showed | Fix |
|---|---|---|
| PG10 | The plot above a search counted all traces, and a drag did not narrow a search with a time of its own | It counts the listed matches, and says if there are more. A drag drops that time |
| PG11 | A comparison stopped at 50 keys in silence, was lost by Enter, and advised a lower `--keep-percent` than was set | It lists 500 and counts the rest, stays in the address, and goes by what is kept |
| PG13 | A paused list said "still arriving" beside a complete trace | Its rows stay in place, but the chosen one and those that are arriving are read again |
| PG25 | Zoomed in, the headline counted 6,649 traces and its row 800. It ignored a muted surge, and gave no hint for a failure from the store's start | It counts the period, with the whole incident beside it, and names both cases |

The legend no longer names a service for a group, and a stream of unknown state has no lag.

Counting all matches on the server was rejected. A search for text reads each trace, and the page asks every second.

**Cost.** A paused list makes up to six lookups by ID a second.

**Tests.** `query::one_screen`, in Chromium, and the four cases. The lag of an unknown stream has no test.
