# QU18, NB7, NB8. Jaeger's dependencies are not those of the stored traces

**Status:** fixed

**Found by** an independent check of the page, and one of the clients and connectors.

**How it showed.** A call whose callee came late was missing (QU18), and so were the new calls of a sampled trace that failed later (NB7). After retention, 640 calls were counted for 440 traces (NB8).

**Cause.** Calls were counted once, from a trace's first record, into sums that could never be lowered.

**Fix.** Whatever replaces a trace's row takes back its old calls and counts the new ones. Segments also have the calls of each window, which are subtracted once that has expired.

**Cost.** A merge decodes its trace twice. A sampled trace is read once more when it fails. The index has one more table.

**Tests.** In `cargo test -p etg --test program`: `query::late::a_call_counts_once`, `query::late::the_calls_of`.

**Parts that were given up** kept their calls until their window expired. Segments now have the calls of each part, and those are subtracted too. The test is `a_trace_whose_part_is_given_up_leaves_the_lists_and_the_counts`.
