# 26. A fault or a pause of one to four seconds cuts traces short, unmarked

**Status:** partly fixed
**Known issue:** With spans as lines, traces wait after a stream's outage of under 1.2 s only for its length again. If a producer rests for longer than that before it retries, its spans can become late records, and the trace may have no mark. The same holds in any format for a stall that short, in which no request fails, and an outage that falls between two cuts, which are 0.4 s apart, is not seen at all. Keep producers' first retry short, or add their rest to `--reach-time`.

**How it showed.** A span that was due just within the reach became a late record if a broker was away for 1 s, a receiver was cut off for 1.1 s, or everything was paused for 2 s.
**Cause.** An outage of a stream counted from 1.2 s, and a receiver's fault from 2.5 s. The clock counted up to 2 s of a pause.
**Fix.** A stall is an outage that lasts for its own length again. For a stream it counts once a query has failed or hung for 0.3 s. A receiver reports one when a request, a report or its own timer is 0.5 s late. The planner looks at its clock every 200 ms, and leaves out what it has slept through. An outage of a stream of under 5 s gets no more than one reach, as one hung collector looks the same. A collector whose query was slow loses its turn for 30 s, so that it makes no stall again and again. With OTLP, an outage in which the stream has failed every collector is no stall: producers' requests have failed too, so they get a reach however short it was. The Kafka client tells a change of leader from such a failure by the brokers' answers.
**Cost.** Traces whose reach ends in a stall wait for up to twice its length more, and after failed requests for a reach more. Collectors' answers have a new error, `Election`. The clock of a leader that gets no CPU for over 0.4 s at a time runs slow. What is shorter than these thresholds, or falls between two cuts, must fit in the second by which the reach exceeds an SDK's interval.
**Tests.** `cargo test -p etg-sim --test scripted delayed::` (`a_broker_is_away_for_about_a_second`, `everything_is_paused_for_two_seconds`, `a_broker_and_all_nodes_are_paused_for_two_seconds`, `a_span_comes_as_long_after_a_short_pause_…`), and the frozen `short_outage_cuts_a_trace_short` and `senders_stay_paused_while_a_hold_runs_out`. For failed requests, `a_producer_of_otlp_rests_after_a_short_outage`, `neither_an_election_nor_…`, and `cargo run -p etg-sim -- --seed 98000003087`. `a_producer_rests_for_longer_than_a_short_outage_has_lasted`, which has lines, is a known failure. The same fix passes it, if `Event::SourceFailed` counts for lines too. But then `a_change_of_a_partitions_leader_is_no_outage` fails: it plays the change as a broker that refuses connections for 0.9 s, which no collector can tell from this outage. With `LeaderChange` in its place, that test passes too. Seed 95000003211 fails before and after the fix: its stream is only slow for a moment, and a producer then rests for seconds.
