# IN6. A receiver that has never reported is not waited for

**Status:** fixed, unless senders start before the store is made

**How it showed.** In an independent check of the intake, in two ways. A receiver was added while it could not reach the bucket, and let a request hang for 10 s. And senders that had started 82 s before a new store's receiver left about 130 of 144 traces partial.

**Cause.** The ports were open before the receiver had reached the store. And the time before a store's first receiver counts as no fault.

**Fix.** `etg receiver` opens its ports only once it has read the store and the log. Until then a sender fails at once, as it did before the process began.

**What remains.** The second form, whose case still fails. To count every first start as an outage would delay the first traces of each new store by 51 s or more. The only other evidence is that the first spans are old. But so are those of a slow clock or a replay, which must not cost the 10 s.
Nor need there be any old span. Let an SDK deliver a new trace's root 3 s after the start, while a Collector with its child reconnects only after a minute. Until then that is the log of a new store with one sender, whose trace is due within 10 s.
So a rule on old spans would mend the case and not the bug, and none was built.
A receiver that can read the log but not write it is not waited for either.

**Cost.** In the moment of a receiver's start, a connection is refused where it used to wait.

**Tests.** `receiver::lifecycle::a_receiver_lets_no_sender_hang_before_it_has_reached_the_store`, and the cases IN6.

**Later.** A span that ended after the log was made and over 5 s before its first receiver started, beside fresh ones, makes that time an outage (`planner/src/receivers/first_start.rs`). A replay or a slow clock rarely falls into that time. Both cases pass. Senders that start before the store is made still look like a replay.
