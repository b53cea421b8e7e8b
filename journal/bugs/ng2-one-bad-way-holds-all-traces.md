# NG2, NG5. One client's bad way stops or delays all traces

**Status:** fixed, but for a bounded delay

**Found by** an independent check of the fixes for receivers.

**How it showed.** A client whose own way dropped large packets stopped all output, even without the token (NG2). One with a congested way delayed a prompt sender at the same address to 14 s (NG5).

**Cause.** The fix of [NQ3](nq3-link-drops-large-packets.md) took one address's gap for refusals, unless another sender's large requests came without any loss. And no sender at a congested address counted as prompt.

**Fix.** In `receive/src/uplink`, gaps count only from an address that has delivered a large request, which shows that it may send and that its way once worked. Refusals take two such addresses, and small requests are proof enough against one.
A sender at a congested address is prompt if it has delivered without trouble since the congestion began.

**Cost.** Less of NQ3 is fixed, as its entry says.

**What remains.** If a sender's way goes bad and its receiver has no other sender without losses, all traces wait up to 75 s. The receiver gets the same packets as if its own link had gone bad.

**Tests.** `one_gap_that_stays_…`, `the_gap_of_an_address_…`, `gaps_that_stay_at_two_addresses_…` and `a_prompt_sender_at_a_congested_address_…` in `cargo test -p etg-receive uplink`.
