# 157. Beside failed receivers, some waits pass their limits

**Status:** partly fixed
**Known issue:** If receivers fail one after another, each while senders are still retrying after the last, traces wait for those retries, for up to `--sender-patience`. They are whole, and the page shows them meanwhile. Declare `--sender-retry` if it is true, or leave a minute between faults that you cause.

**How it showed.** In [fresh seeds](../fresh-seeds.md), as four scenarios in which a trace or a segment came a little after its limit. With faults every minute or so, an independent check saw no output for up to 5.5 minutes, where its promise [R14](../../lab/checks/PROMISES-receivers.md) allows 35 s.

**Cause and fix.** The four have different causes.

| Scenario | Cause | Outcome |
|---|---|---|
| `held_trace_waits_for_a_lost_receiver` | A hold had been prolonged for a lost receiver's senders, and had run out. The trace still got the reach of its last span, which waited for those senders again | Fixed. That reach counts only if it ends by the hold's limit, outages included |
| `receiver_is_lost_soon_after_all_have_restarted` | The receivers were away for 0.4 s, and one was lost 21 s later. Senders were taken to have backed off for all 21 s | Fixed. If nothing has failed in between, only the two faults count, and two rests |
| `log_is_kept_beside_a_receiver_whose_disk_is_full` | The log is kept for senders that may be stranded ([bug 163](163-only-a-refusing-receiver-is-reached.md)), as the documents say | [The checker was wrong](../changed-tests.md#segments-that-vanish-and-three-wrong-checkers) |
| `wait_is_long_after_several_faults` | A second total outage begins while senders still work off the first, so the wait of 51 s after it is needed. One window then owns 110 s of traffic, and takes 22 s to pull that through a cache of 2 kB from a bucket of 100 ms | Fixed. Traces now [wait as rows](../sender-model.md#waiting-in-rows), which leaves no backlog |

The waits of minutes are what the fix of [bug 103](103-backoff-through-several-faults.md) costs. They are the price of an undeclared sender: no request says which others its sender still holds back.

The seed 396000700055, frozen as `sender_stays_with_a_flapping_receiver`, is a known failure. One receiver is silent for 1.4 s in every 2 s, a sender stays with it for 25 s, and one of its traces waits 43 s.
By a reading of the rules, that is the backoff of a sender which is heard only at the receiver that keeps failing. None of its tries had failed by then, but a try that fails there leaves no record.

In the seed 199061013017 the log was trimmed late although no fault lasted. Short faults of four receivers followed each other for minutes while hardly any request was accepted, and the plans show their senders as stranded for all that time. So that is the cost of bug 163 too. The seed passes now, but not by a fix.

**Cost.** A trace that is still growing when its prolonged hold runs out is marked `hold_expired`, as it would have been without the fault. So is a whole one whose last span that fault has delayed.

**Tests.** `cargo test -p etg-sim --test frozen` has the four. `wait_after_several_faults_with_other_latencies` plays the last with eight other latencies, of which four used to fail.
`senders::with_quick_retries_the_waits_for_faults_that_follow_each_other_do_not_add_up` pauses three receivers in turn. Undeclared, the output stands still for over a minute. With `--sender-retry 3s`, no trace waits over 13 s or is marked.
