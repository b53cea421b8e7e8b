# 650. Refusals in the first 2 s after a long failure are not waited for

**Status:** fixed

**How it showed.** In an independent reading of `Process::hear`. No run has shown it.

**Cause.** A receiver that wakes from a failure of 5 s or more finds the requests that their senders gave up long ago, and reports them as refused. So that those begin no new wait, all its refusals in the
next 2 s count as part of the failure. An overload in that time looks the same. With nothing declared, the failure's own wait and mark still apply then. With `--failover` they may be long over, and with `--sender-retry` there is no mark.
A sender that is turned away in those 2 s, and rests for longer than the reach, can then leave a trace partial and unmarked.

A second case was of the same kind: all refusals in the first report after a silence counted as part of the failure, however long the receiver had been ready by then.

**Fix.** The planner no longer guesses by the time. The receiver says which of its refusals it made while it was not ready, and no declaration covers the others. It reports a pause once: the pause is left out of every wait
that it measures, and a request that has hung in it counts as no refusal.

To stay unready for 2 s after a failure was weighed. That would only move the blame to the sender, and would prolong every outage of an only receiver.

**Cost.** If the requests that have hung overload the receiver when it wakes, traces wait as for any overload.

**Tests.** `no_declaration_covers_an_overload_just_after_a_failure`, and the scripts `with_a_failover_a_refusal_just_after_a_pause_is_waited_for` and `with_a_failover_a_receiver_that_wakes_after_a_minute_costs_nothing`.
