# NC5. A receiver keeps losing the bucket, beside a healthy one

**Status:** fixed

**How it showed.** In an independent check of the core, a receiver behind HAProxy was cut off from the bucket for 3 s in every 4.5 s. Up to 30 of 1,765 traces were partial and marked.

**Cause.** It was ready often enough for the balancer to keep it, so single requests were refused again and again. But refusals of a receiver that is not ready counted as part of its failure, and senders were taken to leave at each failure.

**Fix.** Refusals count by themselves, whatever is declared, if their receiver has returned from a failure within the last backoff. They are the evidence that senders have not left.

**Cost.** While such a receiver goes on refusing, all traces wait as in an overload, for at most the patience. One that flaps and gets no requests costs what it did.

**Tests.** `cargo test -p etg-planner keeps_failing_add`, and the cases NC5.
