# Sampled, slow and dropped traces on the page

**Problem.** Policies keep traces without an error, and the page did not show them. It said nothing of a service that was slow but did not fail, and compared failures only with other failures.

## One index, with a class for each group

| Option | Verdict |
|---|---|
| A second index for sampled traces | No. Jaeger's API, a lookup by ID and a trace that fails after it was sampled all need both at one moment |
| A kind of row that is in no count | No. The plot of slow traces, and their incidents, need counts |
| **Each group has a class, and each class without errors is one group** | Chosen. Counts, removals, late spans and retention work as before |

The price: a flood of sampled traces delays error traces on the page, as one writer takes both in order. An error trace removes its sampled self in the rounds that merge late spans, since that lookup would stall the writer.

## The baseline

**A wrong guess:** that it is the traces with a nonzero `threshold`, which are kept by chance alone. A policy that keeps all of one tenant then leaves that tenant out of the baseline, and it would be called different in every group.
All sampled traces are as biased the other way. So the index repeats the draw: a trace is of the baseline if a `probabilistic` policy at the top takes its ID, or `always_sample` is there.
It is used from 100 traces on, or if it has more than the error traces that stood in for it.

## Slow traces

A trace is slow if a policy with a lower bound on its duration has kept it. Error traces are not, as a timeout has its own group.

| Where the site of a slow trace is found | Verdict |
|---|---|
| While indexing | No. It needs the usual times, so a row would depend on what its thread had seen before, and no other process could make it |
| **On request, from the newest 200** | Chosen. Sites have shares and no exact counts. The usual times come from the newest traces that were not slow, so an outage that makes everything slow cannot become usual |

Incidents are found in the count of all slow traces, and a notice is named after the first site. So a second slow site during an incident fires nothing. A change of the policies starts the calm anew.

## Traces that are gone, or were never kept

Sampled traces can expire before error traces. To remove their rows one by one would keep millions of removals in memory, so they are filtered by their windows, and stay in the counts. One that had late spans stays listed until the window of those has passed too.

A trace that was not kept is read from the streams only on a route of its own. Were every lookup to do that, a client that polls for an error trace would get a part of it, and would cost up to 250 MB of reads each time.
