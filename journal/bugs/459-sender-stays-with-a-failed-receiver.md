# 459. A sender that stays with a failed receiver leaves its traces partial

**Status:** fixed

**How it showed.** One of two receivers was paused for 60 s, and its sender knew no other address. A trace whose error had come before the pause was output without its next span. It was marked.

**Cause.** All traces waited 20 s for senders to move, and none waited longer.

**Fix.** [Exposure](../exposure.md). Each resource that the failed receiver had, and that has come nowhere 15 s later, is taken to be stuck. Traces under way with a span from it wait, and no hold runs out, until one backoff after
it comes anywhere, or until the senders' patience is over. A declared failover or retry rules that out.

**Cost.** A process that exits in the last 20 s before a receiver is lost for good looks the same. Its last traces, and all whose hold would run out, then wait for the patience. The page shows them.

A receiver that was paused just after its very first requests still left the trace partial, as no report had counted those yet. A slot now counts as used once it is claimed.
That showed another race: a sender that moved within the cut of the failure, and sent nothing more, was taken to be stuck for an hour. `up_receiving::a_paused_or_lost_receiver_holds_up_no_other_…` failed by it, and is unchanged.
A delivery at another receiver now counts if it may have come after the failure. One that came within 10 s of a noted one used to go unseen. A receiver now notes it afterwards, with its age, once the resource has been quiet for 6 s.
To note every resource's last delivery at the end of each 10 s would cost an idle receiver a write each time.

**A machine that is lost with its senders** still stalls every hold for the patience. To let the holds of traces run out that have no span from a stuck resource was weighed, and rejected: a stuck sender goes on serving calls, so the missing
parent or callee of any trace may be in its queue. Traces without an open end and without such a span keep their 35 s. Once a trace has been held for 25 s, the status names the slot, the number of senders, the time left and the remedies.

It was tried to give such senders up after 80 s. The case 459 then passed, but traces were cut short in `a_trace_waits_for_its_sender_that_stays_with_a_failed_receiver` and in a crash loop.
Any limit below the patience does that to a sender that is stuck for a little longer, since neither sends anything until then. Only one that had fallen quiet before the failure can be told apart ([NR10](nr10-exited-job-marks-all-traces.md)).

The seed 376931000133, frozen as `sender_drops_its_spans_at_a_full_disk`, is a known failure of the same kind. Its stuck sender drops each request after 10 s, and a trace waits for one of those spans for the whole patience.

**Tests.** `cargo test -p etg-planner --lib exposing`, the scripts `a_machine_that_is_lost_with_its_senders_…` and `a_sender_whose_last_export_reaches_another_receiver_…`, and `one_sender::a_trace_waits_for_its_sender_that_stays_with_a_paused_receiver`.
