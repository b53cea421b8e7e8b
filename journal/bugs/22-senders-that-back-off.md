# 22. After receivers were away, senders that back off as a Collector does are not waited for

**Status:** fixed

**How it showed.** The only receiver was stopped for 4.5 s, and 12 to 26 of 200 traces came out partial and unmarked. After 60 s, three quarters did.
**Cause.** Traces waited 2 s and a reach after any stop. A Collector's delay between tries grows to 45 s.
**Fix.** The five lists of `core/src/time.rs` are one list of outages, and one function, `Backoff::catch_up_millis`, says when senders have caught up: after 7.5 s plus 1.5 times the fault's length, and at most 45 s. Real Collectors over gRPC took 35 to 70 s after a stop of 60 s, as their channel has a backoff of its own. So once a receiver has taken a request whose User-Agent names a gRPC library, 1 s plus 0.75 times the length is added, up to 144 s. A time without any accepting receiver is measured in real time, and by the receivers' wall clocks if no planner saw it. What the senders have had of that time while no planner ran is taken off. Faults that follow each other closely are measured as one, but each delays by its own end. The same wait follows 5 s or more without Kafka, with OTLP.
**Cost.** After a time without a receiver, traces wait 15 to 52 s where they waited 9 to 17 s. With gRPC senders it is 27 s after a stop of 5 s, 98 s after one of 60 s, and at most 196 s. After 5 s or more without a stream of lines they wait up to 10 s, if the reach is less. Plans and receivers' reports have new fields. Three tests demanded the shorter waits, and were replaced: `the_clock_stands_still_while_no_receiver_accepts` and `a_new_planner_notices_for_how_long_no_receiver_ran` demand the new ones as narrowly, and the simulator's `wait_is_bounded` counts from when producers have caught up.
**Tests.** `cargo test -p etg-sim --test scripted outlast_a_long_outage`, `cargo test -p etg-sim --test frozen senders_back_off`, and `cargo test -p etg-core receivers::`.
