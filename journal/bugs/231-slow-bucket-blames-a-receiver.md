# 231. On a slow bucket, the status sometimes blames a receiver

**Status:** fixed

**How it showed.** `a_slow_bucket_is_named` failed now and then. With 700 ms a request, the verdict was `receiver_outage`, whose advice is to do nothing. Only a warning named the store.

**Cause.** The verdict was `source_outage` only if collectors had found the log slow in the same outage. At that latency a receiver's writes can stall while their queries are just quick enough.

**Fix.** A receiver's outage is put down to the store while a request to that takes 0.5 s or more. The sentence names both.

**Cost.** A receiver that has failed for another reason in such a time gets the same condition.

**Tests.** `cargo test -p etg-status --lib put_down_to_a_slow_store`, and `cargo test -p etg --test program a_slow_bucket_is_named`.
