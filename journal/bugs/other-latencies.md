# Three scripts fail with other latencies

**Status:** open

**Found by** the simulator, once the leader polled for [requests to keep traces](../keeping-by-id.md). Each poll draws a latency, which shifts all later ones.
None of these scripts makes a request, and all pass if the simulated bucket answers the polls without a draw. So they had passed by chance. All three are known failures.

- **A partial trace has no mark**, in `learning::the_only_healthy_answer_survives_a_fault_whenever_it_begins`. At 60 s, a single healthy trace shows that a peer sends its span after all. If writes to the store are in doubt for 4 s from 61.2, 61.6 or 62 s on, an error trace at 150 s is output without that peer's late span, and without a mark. The other seven times pass, as do all ten crashes of the assembler. The cause is not traced.
- In `retries::the_only_receiver_is_in_a_crash_loop`, with a period of 4.7 s, the last of 40 traces lacks `receiver_outage`. Its spans are due at 94 and 98.9 s, during the loop. All 40 are whole, and no span is late. The cause is not traced.
- In `joining::six_machines_join_one_by_one_and_leave_again_under_one_leader_and_no_node_is_blamed`, collector 5 indexes nothing between 35 and 50 s. It does in the 5 s before and after, as the work goes round the nine collectors. The test's interval is probably too short.
