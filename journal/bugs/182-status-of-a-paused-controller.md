# 182. With Kafka's controller paused and a broker down, the status said only that a stream was slow

**Status:** fixed

**How it showed.** With a controller of its own and three brokers, pausing the controller for 35 s stopped no output. With a broker killed as well, the output stood still, as it must. The verdict first said that "a broker" did not
answer, and from 12 s on only "stream t-0 is slow to be read". Neither sentence named the broker or a remedy.

**Cause.** Each try takes over half a second before it fails, and a call that is under way replaced the reason of the last failure.

**Fix.** For 10 s after the source has failed, a slow call is put down to that failure (`cluster/src/dispatch/collectors.rs`). The reason names the broker, and says to start or resume it or the controller. The verdict
for an open transaction now names its command too.

**Cost.** A stream that is merely slow within 10 s of a failure is described by that failure.

**Tests.** `cargo test -p etg --test program kafka::deposed::the_status_keeps_naming`.
