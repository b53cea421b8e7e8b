# Three scripts fail with other latencies

**Status:** fixed

**Found by** the simulator, once the leader polled for [requests to keep traces](../keeping-by-id.md). Each poll draws a latency, which shifts all later ones.
None of these scripts makes a request, so they had passed by chance. Two showed bugs of the product.

## A partial trace had no mark

**How it showed.** In `learning::the_only_healthy_answer_survives_a_fault_whenever_it_begins`, one healthy trace at 60 s shows that a peer sends its span after all. If writes were in doubt for 4 s from 61.2, 61.6 or 62 s on, an error trace at 150 s lacked that peer's late span, and had no mark.

**Cause.** A window's sample is pulled after its part is made. Here the checkpoint of that window was saved at 60.07 s, so it had the blocks' postings but neither the answer nor a look for it.
The answer went into the next part, whose write failed. The table was rebuilt, and took the example again from the blocks that were not owned yet. But the next part failed too, and by then the blocks were owned and saved, so the third table never listed them.

**Fix.** A checkpoint has a look for each picked trace whose answers are not tallied yet (`Unexamined` in `assembler/src/table/sampling.rs`), up to 256. Under heavy traffic the examples stand in for those, as before.

**Rejected.** Giving the tallies back to the sampler when a part fails would pass the script. It would not help if the process is lost in the same way.

## A crash loop lost its marks

**How it showed.** In `retries::the_only_receiver_is_in_a_crash_loop`, the receiver is away for 4 s in every 4.7 s. One of 40 traces lacked `receiver_outage`. It was whole only because the script's senders never give up.

**Cause.** A break counts as a loss from 5 s on, and breaks in a row add up. That sum was a local variable of the derivation. Once a break was settled, which happens to each in turn, the next began at zero again.
So the loss of a crash loop shrank while its traces were still waiting. How much was left depended on which breaks happened to be settled together.

**Fix.** The faults keep the last settled break for as long as another can add to it (`LastBreak` in `senders/src/faults.rs`). The test is `short_breaks_in_a_row_still_count_as_a_loss_once_they_are_settled`.

## A test looked at less than one round

In `joining::six_machines_…`, collector 5 indexed from 29 to 34 s and again from 52 s on. The work goes round nine collectors in 20 s, and the test looked at 15 s. It was [replaced](../changed-tests.md#the-turns-of-nine-collectors).
