# 700. A sender that comes back to its receiver within 15 s is not waited for

**Status:** fixed

**How it showed.** In a reading of the rules for exposure, and then in a script. One of two receivers is killed for 12 s, and a Collector knows no other. Some of its traces were partial, and marked.

**Cause.** Any delivery within 15 s counted as a sender that had moved, even one to the same receiver. But each request backs off by itself. While one gets through at 13 s, another has been refused four times, and rests until 37 s.

**Fix.** Only a delivery at another receiver shows that a sender has left. Otherwise its traces wait for one backoff after the receiver is back. If the receiver has only hung, each try has taken 5 s or more, so within the first 21 s a second rest is enough.

**Cost.** After a kill of 9 to 15 s, the traces of a sender that was merely quiet until then can wait for over 35 s.

**Test.** The script `traces_wait_for_their_sender_that_comes_back_to_a_receiver_after_a_short_kill`.
