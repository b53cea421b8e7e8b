# 1243. A trace that has lost spans to the lookback can wait over 10 s

**Status:** open. Wholeness needs the wait

**How it showed.** With `--lookback 20s --hold 10s`, errors came 30 s after their other spans. Of 9,335 traces, 15 waited up to 11.5 s. They had `began_before_lookback`, but not `hold_expired`. This is what was left of [620](620-copy-hides-the-lookback.md).

**Cause.** Such a trace awaits the server span of a usual peer, which has in fact left the lookback. Thousands of traces lack that span in the same way, so the peer ceases to be usual. Only a new excuse has the held traces examined again, and this change does not. So the trace is next examined as its hold ends. It then has no open end, and gets no `hold_expired`. The check allows the hold only to traces with that mark.
This was read from the code and reproduced in the simulator. It fits three further runs: two failed, with traces that left 11 s after their error, and one passed. Their plans were not inspected.

**Why the wait stays.** What is kept of expired spans does not say which they were, so the awaited span may as well be slow. Examining all traces when a peer ceases to be usual would end these waits. It would also release, partial and unmarked, every held trace of a peer whose exporter is about a hold behind.

**Tests.** `lab/checks/receivers/run ETG error-beyond-lookback copy-beyond-small-log` shows the wait in some runs. `learning::a_held_trace_goes_on_awaiting_a_peer_that_has_ceased_to_be_usual` has two traces that look alike, of which the wait keeps one whole.
