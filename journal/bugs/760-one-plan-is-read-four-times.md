# 760. Tables that are rebuilt together each read the same plans

**Status:** fixed

**How it showed.** In the seed 6000000015, the number of shards changed, and one assembler read one plan four times in the same millisecond. A wrong guess was that the lookup of expired postings did that.

**Cause.** A plan was shared only once it had arrived. Each new table reads plans for its records and for its errors at the same time.

**Fix.** Reads of one plan that overlap share one request, which any of them drives. A first attempt with a `OnceCell` stalled the frozen `held_trace_is_lost_after_a_part_is_destroyed`, probably by waiting for a read whose own stream was not being polled.

**Cost.** None.

**Tests.** `cargo test -p etg-sim --test seeds number_of_shards`.
