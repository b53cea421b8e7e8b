# 701. A sender that reaches a replacement with the same ID seems not to have moved

**Status:** fixed

**How it showed.** In the same reading as [700](700-sender-comes-back-soon.md), and then in a script. A pod's replacement has its ID, and so its slot, at another address. The traces of a sender that went there waited for a whole backoff.

**Cause.** Notices name only a slot, so that sender seemed to have stayed with the failed receiver.

**Fix.** A failure records whether a receiver at another address has taken its slot.

**Test.** The script `a_sender_that_reaches_a_replacement_with_the_same_slot_has_moved`.
