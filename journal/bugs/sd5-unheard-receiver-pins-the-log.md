# SD5. A receiver that all senders have left pins the log for their patience

**Status:** open

**Found by** the simulator, with the seed 409000000004, which has the default patience of an hour.

**How it showed.** A receiver's replies were lost for 22 s, and its senders moved for good. Every trace was whole and prompt, but no segment was trimmed in the five minutes that followed.

**Cause.** Only a sender that gets a reply shows that replies arrive again, as in [bug 154](154-no-sender-is-left.md). Until then the receiver counts as failed, and the log keeps what an error from a sender that is stuck there would need.

**Not tried.** The pin could end once each of its resources has appeared elsewhere. But two senders can share a resource, and one that stayed would then lose acknowledged spans.

**Partly mended.** Behind a balancer, [the log's return ends a cut of the whole machine](../senders-gate.md#an-independent-check).

**Tests.** The frozen `unheard_receiver_pins_the_log_after_its_senders_left` is a known failure.
