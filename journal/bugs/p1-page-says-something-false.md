# P1, P2 and P5 to P10. The page says something false, or loses the user's place

**Status:** fixed

**Found by** an independent check of the page in a browser. P3 is in [Counting slow traces by profile](../slow-profiles.md).

| | How it showed | Cause | Fix |
|---|---|---|---|
| P1 | Version 2.1.0 threw before it called a dead peer, and that peer's group named version 2.0.3 | The earlier failure selects the requests that reach the peer. The fix of [PG24](pg24-lacking-key.md) worked only if the old version had been alone before | A value is dropped if it is no longer common once the failures that came first, and lack it, are added back |
| P2 | An older, larger incident was the headline, and the one that had just ended was in row 4 | Incidents that were over went by their size | Those that ended last come first. One of under 10 s does so for five minutes |
| P5 | A click on a value in span 29,999 found no trace | Spans beyond a 25th of the memory had no search terms | They get terms, in as much memory again. A search also names the traces that it has not read in full |
| P6 | A filter of services without a match said "No error traces" | The hint at slow traces came first | The filter comes first, and its box stays |
| P7 | The example was of an earlier incident | It was kept for as long as the group or the site stayed | A later incident replaces it. A linked trace from outside the incident says so |
| P8 | After one failed request, a list stayed empty | It counted as loaded once it was asked for. The examples of a group had the same fault | Both count as loaded once the reply has come. Paging shows its failure |
| P9 | A row of a paused list kept its old count | Only held rows were read again | All rows on the screen are, and the others in turn, in one request |
| P10 | "No other error trace has passed through catalog" | Those had been left out for having an incident | The page says that |

The address now names the page of the chosen row, and paging keeps the focus. A change of the period keeps what was typed. A tag of an old trace searches all that is stored. IDs are found as they are pasted from logs, and times may lack their seconds.

**Wrong guesses.** For P1, the selection was first measured against the traces that the group is compared with. If the new version has thrown from the start, those are its own failures, so it is measured against the baseline.
A link first restored all rows up to the chosen one. That takes 5 s for each page of a search in text, and an existing test expects one page.

**What remains.** Without a baseline, a bad version that has failed from the start looks exactly like a rare good one beside an unrelated failure. Nor can two failures at one span be put in order.

**Tests.** `query::lists`, and in `query::blame`: `the_good_version_…`, `the_incident_that_has_ended_last_…` and `a_group_whose_only_neighbour_…`.
