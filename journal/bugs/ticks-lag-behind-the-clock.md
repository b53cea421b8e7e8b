# A client counts as heard later than it was if the kernel's ticks lag

**Status:** probably fixed

**Found by** the full test suite on a busy virtual machine.

**How it showed.** `a_client_is_heard_up_to_the_last_reply_that_it_has_acknowledged` failed once. Its message did not say which bound was passed.

**Cause.** This is inferred, and was not reproduced. The time of the last reply is the present less an age in the kernel's ticks, with a margin of one tick. Ticks stand still while the processor that counts them is stalled, until another one has seen that five times.

**Fix.** The margin is 50 ms. So a receiver confirms time up to 40 ms later, which was not measured.

**Tests.** That test, which is unchanged. None makes the ticks lag.
