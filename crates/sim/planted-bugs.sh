# The bugs that `plant-bugs` plants. Each has a name and the tests that must catch it, and then an
# expression of the engine and what replaces it. A test is given by any part of its name.

file=planner/src/windows.rs
plant watermark-one-line-early 'otlp_records windows::spans_that_are' \
    'slowest.back(reach)' 'slowest.back(reach.saturating_sub(1))'
plant ended-stream-holds-the-watermark a_stream_that_has_ended \
    '!stream.cursor.has_ended()' 'true'
plant reach-runs-from-earliest-entry time::spans_that_are \
    'deadline(it.entered.end)' 'deadline(it.entered.start)'
plant read-one-line-short-behind windows::spans_that_are \
    'self.lowest_unowned(start).back(reach)' 'self.lowest_unowned(start).back(reach.saturating_sub(1))'
plant read-one-line-short-ahead windows::spans_that_are \
    'highest + reach' 'highest + reach.saturating_sub(1)'
plant read-all-that-is-indexed does_not_read_further \
    'highest + reach' 'Position(u64::MAX)'
plant ended-stream-holds-the-lookback a_stream_that_has_ended \
    'stream.has_more()' 'true'
plant look-back-from-latest-entry time::spans_that_are \
    'first.entered.start' 'first.entered.end'

file=planner/src/cuts.rs
plant no-outages 'a_leader_that_starts_during seen_while_the_store_is_away stays_away_while_no_assembler away_for_about_a_second
    retried_after_a_short_outage no_first_plan_can_be_stored the_leader_changes_in_an_outage_before near_the_end_of_an_outage_before
    all_assemblers_restart_in_an_outage_before' \
    'self.outages.open_since.take().or(has_stalled.then_some(self.covered_until))' 'None'
plant any-hiccup-is-an-outage 'a_change_of_a_partitions_leader neither_an_election' \
    'slow_for >= OUTAGE_MIN' 'true'
file=senders/src/model.rs plant short-outage-is-ignored stalls_for_under_a_second \
    'caught_up(Backoff::Tcp, it.millis).min(during.end.plus(self.reach_millis))' 'during.start'
file=senders/src/model.rs plant second-outage-of-a-topic-is-not-dated-back 'retries_into_a_second_outage runs_into_a_stall' \
    'self.outages.retries_at(during.start, self.reach_millis, |_| true)' 'Retries::none(during.start)'
file=senders/src/model.rs plant every-producer-backs-off is_down_for_as_long_costs \
    'it.is_otlp && !it.is_log && failed_millis >= LOSS_MILLIS_MIN' 'true'
plant cut-entered-by-its-request a_cut_that_takes_long \
    'Cut { ends: found.ends, covers_until: self.covered_until, answered_at: self.time }' 'Cut { ends: found.ends, covers_until: self.covered_until, answered_at: requested }'
plant cuts-ignore-deadlines a_cut_is_made_just_when \
    'it <= interval * 5 / 4' 'false'
plant lost-end-stays-in-cuts is_taken_back \
    'end.min(*claimed)' '*claimed'

file=senders/src/outages.rs
plant outage-extends-no-wait a_span_that_is_retried \
    'self.confirmed_at(before_queue).max(beside_queue)' 'self.confirmed_at(due)'
plant every-outage-restarts-the-wait keep_recurring \
    'it.during.start < due' 'true'
plant retry-looks-back-no-further 'an_error_that_is_retried use_up_the_lookback' \
    'recent.map(first_due).fold(entered, Ord::min)' 'entered'

file=planner/src/machine.rs
plant any-delay-is-an-outage records_no_outage \
    'failure.cause == Cause::Source' 'true'

file=planner/src/planning.rs
plant outages-are-not-saved 'passed_on_to_the_next_leader is_added_just_after_a_long_outage' \
    'self.cuts.outages.clone()' 'Default::default()'
plant silence-is-not-saved a_silence_of_almost_a_minute \
    'is_waiting && last.indexed_until < plan.indexed_until' 'false'
plant plan-has-time-of-last-cut retention_counts \
    'self.cuts.time_at(now)' 'self.cuts.entered_by(etg_stream::StreamId(0), etg_stream::StreamEnd { offset: u64::MAX, is_final: true })'
plant quiet-topic-releases-nothing a_quiet_topic \
    'history.read != stream.read' 'false'
plant no-early-output a_stalled_stream \
    'windows.estimate(end, &read_end).errors > 0' 'false'
plant uncached-windows-are-sharded has_one_shard \
    'range.spans <= self.capacity.pullable_spans' 'true'

file=planner/src/indexing.rs
plant markers-are-not-saved a_quiet_topic \
    'block.end != history.cursor' 'block.counts.positions > 0'
plant backlog-skips-its-cuts a_backlog_of_many_cuts \
    'ends.take(CUTS_AHEAD_MAX).find(|&end| end > issued)' 'ends.next_back().filter(|&end| end > issued)'
plant dense-block-is-never-asked-for more_error_spans_than \
    '!is_idle' 'true'
plant transaction-is-an-outage 'commits_every_two_seconds behind_an_open_transaction_is_waited_for' \
    'Some(Failure { cause: Cause::OpenTransaction, reason })' '{ let at = self.cuts.time_at(now); self.cuts.outages.record(etg_senders::OutageKind::Total, at..at); None }'

file=planner/src/state.rs
plant unfinished-windows-are-released records_are_released_only \
    'self.open_windows.front().map(|window| &window.plan)' 'None'
plant windows-ignore-capacity 'window_by_window a_backlog_of_any_size steady_traffic_follows' \
    'capacity / 8' 'u64::MAX'

file=planner/src/intervals.rs
plant open-transaction-ends-the-interval behind_an_open_transaction \
    'State::Ready(now + TRANSACTION_POLL_INTERVAL)' 'State::Done'
plant error-allowance-never-grows more_error_spans_than \
    'bytes.saturating_mul(2)' '0'

file=core/src/window_rule.rs
plant earlier-error-is-ignored errors_in_two_windows \
    '!self.contains(Self::EARLIER_ERROR)' 'true'
plant early-traces-are-output-again a_stalled_stream \
    '!self.contains(Self::BEGAN_EARLIER | Self::ERROR_SEEN_EARLIER)' 'true'

file=core/src/gap.rs
plant nothing-is-near-a-gap never_read_are_marked \
    'reads_from <= gap.time.plus(millis)' 'false'
plant everything-is-near-a-gap never_read_are_marked \
    'reads_from <= gap.time.plus(millis)' 'true'

file=source/src/cached_block.rs
plant stale-leader-is-a-change does_not_know_of_a_commit \
    'SourceError::Unavailable("its server does not have all of it yet".into())' 'Change::Replaced.into()'

file=leader/src/leadership.rs
plant standby-follows-a-stuck-leader 'has_lost_the_store cut_off_from_most_collectors receivers::the_leader_is_cut_off' \
    'self.probe(leader).await.filter(Health::is_fit)' 'self.probe(leader).await'
plant stuck-standby-is-waited-for the_last_healthy_assembler \
    'Some((other, self.probe(other.node).await?))' 'Some((other, Health { stuck_for: None, ..self.probe(other.node).await? }))'
plant all-standbys-take-over the_first_standby_alone \
    'team.rank(it.0.node) < rank' 'false'
plant first-assembler-takes-leadership-back not_handed_back \
    'health.planning.is_some()' 'self.rank() > 0 && health.planning.is_some()'
plant no-grace-at-start starts_a_little_later \
    'Instant::now() < grace_until' 'false'
plant rivals-never-yield of_two_leaders \
    'claim(member, health) > own_claim' 'false'
plant standby-rushes-in-after-the-store the_leader_goes_on \
    'asked.elapsed() > YIELD_INTERVAL' 'false'
plant standby-ignores-new-plans yields_to_its_plans \
    'latest > seen' 'false'
plant lagging-leader-halts 'wakes_up_to_deleted_records wakes_up_alone' \
    'self.latest_window(None).await? > known' 'false'
plant newer-plan-goes-unnoticed with_nothing_to_plan \
    'latest >= planner.next_window()' 'false'
plant silent-leader-is-probed-again waited_for_only_once \
    'self.assemblers.suspect(leader, "it is silent, stuck or leaving")' '()'
plant lost-standbys-are-found-afterwards falls_silent_with_the_leader \
    'team.nodes().filter(|&it| it != leader)' 'team.nodes().take(0)'
plant unheard-leaders-take-turns takes_few_turns \
    '2 * yield_time' 'yield_time'
plant leaving-is-not-announced hands_over_at_once \
    'self.assemblers.announce_leaving().await' '()'
plant leaving-drops-its-parts finishes_its_part \
    'self.assembler.finish_parts().await' '()'

file=rpc/src/dispatch/peers.rs
plant never-hedge 'a_call_to_a_silent_collector a_collector_is_cut_from an_assembler_loses_power' \
    'self.should_hedge(&attempts, call, patience)' 'false'
plant silent-node-is-no-suspect a_call_to_a_silent_collector \
    'self.suspect(silent.node, "it is silent or stuck")' '()'
plant working-node-is-silent 'losing_one_broker not_made_twice' \
    'it.stuck_for.max(it.excluded_for) <= Some(patience.while_stuck)' 'false'
plant unreachable-node-is-no-suspect refuses_connections \
    'self.suspect(node, reason)' '()'
plant suspects-never-recover gets_its_work_back \
    'it.since.elapsed() >= it.backoff' 'false'
plant backoff-never-doubles keeps_failing \
    'state.backoff * 2' 'BACKOFF_MIN'
plant silence-ignores-latency overload_makes \
    '*self.latency.lock().unwrap() * SILENT_FACTOR' 'Duration::ZERO'
plant silence-is-too-short ten_times_slower \
    'self.silence_min' 'self.silence_min / 30'
plant latency-is-not-capped a_long_pause \
    'started.elapsed().min(2 * self.silence())' 'started.elapsed()'
plant slow-source-counts-as-latency slow_brokers_do_not \
    'winner.last_answer.is_none()' 'true'
plant slow-call-is-never-hedged alone_has_lost_the_brokers \
    'working < SLOW_ATTEMPTS_MAX' 'false'
plant slow-call-is-hedged-without-end ever_more_collectors \
    'working < SLOW_ATTEMPTS_MAX' 'true'
plant lost-source-is-not-hedged as_fast_as_dead_ones \
    '!self.has_lost_source(it.node)' 'true'
plant lost-source-is-soon-forgotten as_fast_as_dead_ones \
    '!it.has_lost_source' 'true'
plant cut-off-caller-never-backs-off does_not_call_every_collector \
    'newest.started.elapsed() >= backoff' 'true'
plant hedge-is-not-probed-at-once several_silent_collectors \
    '!attempts.is_empty()' 'false'
plant answers-earn-no-hedges second_mass_failure \
    'self.hedges.credit(HEDGES_PER_ANSWER)' '()'
plant silent-copy-is-outvoted two_short_copies \
    'self.share_their_streams' 'true'
plant one-copy-halts-all 'one_short_copy other_collector_is_shutting_down' \
    'if is_final { Err(error.clone()) } else { Ok(()) }' 'if is_final || error.is_change() { Err(error.clone()) } else { Ok(()) }'
plant short-copies-are-a-majority do_not_outvote \
    'is_proven || errors.iter().all(CallError::is_change)' 'true'
plant restart-goes-unnoticed a_restarted_collector \
    '*known == incarnation' 'true'
plant short-copy-is-not-reported is_taken_back \
    'errors.into_iter().max_by_key(rank)' 'errors.into_iter().max_by_key(|error| rank(error).min(2) + 2 * i32::from(error.is_change()))'

file=rpc/src/dispatch/exclusion.rs
plant nobody-is-excluded 'a_starved_node a_starved_leader excluded_nodes_do_all' \
    'absent_max(survey.len())' '0usize'
plant flapping-is-tolerated keeps_falling_silent \
    'strikes >= STRIKES_MAX && is_outlier' 'false'
plant starvation-is-not-compared when_all_are_starved \
    'own.saturating_sub(usual)' 'own.max(usual)'

file=rpc/src/dispatch/lost_source.rs
plant collectors-are-not-compared as_fast_as_dead_ones \
    'doubtful.is_empty()' 'true'
plant neighbours-are-found-one-by-one as_fast_as_dead_ones \
    'others.collect()' 'Vec::new()'
plant lost-source-is-lost-for-good as_fast_as_dead_ones \
    'collectors.set_lost_source(node, false)' '()'
plant source-is-not-checked-before slow_or_away_for_all \
    'before.is_some()' 'true'
plant source-is-not-checked-after slow_or_away_for_all \
    'still_hanging(collectors, hanging, limit, round).await' 'hanging'

file=rpc/src/dispatch/collectors.rs
plant slow-source-makes-the-leader-stuck 'losing_one_broker a_hung_broker' \
    'step.refresh()' '()'
plant one-collector-is-asked-for-ends a_copy_that_stops_growing \
    'query % Route::ENDS_TURNS' '0'

file=rpc/src/dispatch/copies.rs
plant copies-are-not-compared 'only_a_copy_that_lags a_lone_trace_on_quiet the_copy_of_every_collector' \
    'readers.len() < 2' 'true'

file=planner/src/copy_lag.rs
plant lag-falls-without-evidence the_lag_of_copies_is_remembered \
    'are_all_seen && (has_arrived || cannot_lag)' 'has_arrived || cannot_lag'

file=leader/src/copies.rs
plant rounds-of-a-copy-are-forgotten traces_stay_whole_when_only_a_copy_is_left_that_is_made_in_long_rounds \
    'standstills.round(survey.are_all_seen)' 'None::<std::time::Duration>'

file=leader/src/standstills.rs
plant broken-copy-is-awaited a_copy_that_stands_still \
    'behind_from.elapsed() >= STANDSTILL_MAX' 'false'

file=leader/src/event_loop.rs
plant adopt-only-the-latest 'assembler_dies_at_each_step planner_dies_at_each_step' \
    'latest.finished_below.0..latest.window.0' 'latest.window.0..latest.window.0'
plant shards-are-not-keyed chosen_trace_ids \
    'xxhash_rust::xxh3::xxh3_64(&manifest.id.to_le_bytes())' '0'

file=leader/src/reading.rs
plant new-partitions-are-ignored 'a_partition_that_is_added_while a_partition_that_is_added_and_fails' \
    'stream_count as usize > known' 'false'

file=assembler/src/window_rule.rs
plant trust-the-fingerprint the_same_fingerprint \
    'evidence.is_output()' '(evidence.is_output() || evidence == Evidence::NONE)'

file=assembler/src/sorter.rs
plant spilled-runs-are-lost 'more_trace_ids_than_fit a_leaked_id_in_a_backlog' \
    '!self.runs.is_empty()' 'false'

file=assembler/src/fetch.rs
plant pulls-go-one-by-one a_few_round_trips \
    'running.len() < self.replies_bytes / reply_bytes' 'running.is_empty()'
plant replies-have-no-limit more_than_their_memory \
    'running.len() < self.replies_bytes / reply_bytes' 'true'
plant failed-pull-is-empty a_part_is_not_written \
    'running.try_next().await?' 'running.try_next().await.unwrap_or(None)'
plant resume-skips-a-line 'collector_dies collector_vanishes' \
    'targets[0].slice.lines.start = place.line' 'targets[0].slice.lines.start = place.line + 1'

file=store/src/store.rs
plant overwrite 'wakes_long_after one_chain_of_checkpoints a_part_that_retention_has_deleted has_fallen_behind' \
    'PutMode::Create' 'PutMode::Overwrite'
plant loser-keeps-its-plan writes_whose_outcome_is_unknown \
    'self.get_as(&name, is_same).await? == Some(true)' 'true'
plant plan-below-low-watermark-counts created_again_after_retention \
    'self.low_watermark().await?.window <= plan.window' 'true'

file=store/src/part_writer.rs
plant failed-page-counts whose_outcome_is_unknown \
    'store.write_page(&name, &page).await' 'store.write_page(&name, &page).await.or(Ok::<_, StoreError>(()))'

file=store/src/output.rs
plant reader-skips-missing-part a_part_is_not_written \
    'self.open_part(&plan, shard).await?' 'match self.open_part(&plan, shard).await? { None if shard.is_some() => { self.shard += 1; continue } part => part }'

file=store/src/sweep.rs
plant records-go-with-their-part 'the_saved_tables_are_lost_after keeps_the_parts_that_have_a_held_trace' \
    'table_page(name)' 'None'

file=store/src/retention.rs
plant unfinished-window-goes slow_to_come \
    'plan.finished_below.min(plan.window)' 'plan.window'

file=store/src/low_watermark.rs
plant needed-plan-goes created_again_after_retention \
    'oldest.first_plan_needed' 'oldest.window'

file=planner/src/history.rs
plant oldest-summary-grows-for-ever with_many_partitions \
    'belong_together(&self.summaries[last], &next)' 'place % 2 == 1'

# Holding OTLP traces.
file=span/src/id.rs
plant last-overlapping-shard-is-missed different_numbers_of_shards \
    'end.div_ceil(count.into())' 'end / u64::from(count)'

file=planner/src/planning.rs
plant time-of-a-hold-is-not-saved does_not_start_a_hold_again \
    'self.table.needs.is_some()' 'false'

file=planner/src/planning.rs
plant link-waits-for-the-next-plan a_consumer_in_another_trace \
    'self.unplanned.has_moved && self.table.held != 0' 'false'

file=assembler/src/node.rs
plant part-is-made-for-each-call asked_for_again \
    'self.parts.available_permits() == 0' 'false'
plant cut-off-assembler-seems-healthy gets_no_more_parts \
    'collectors.cut_off_for()' 'std::time::Duration::ZERO'

file=planner/src/cutting.rs
plant cuts-ignore-holds just_when_a_hold_expires \
    'self.table.next_due' 'None'

file=log/src/writer.rs
plant lost-race-counts-as-written 'begin_on_one_slot wakes_below_the_floor' \
    'winner != id' 'false'
# Writers race only if they heed no claims.
plant lost-race-counts-as-written '' 'self.announcer.is_reporting() && self.claim != Some(floors.newest_claim(self.slot))' 'false'
plant floor-is-not-read-after-a-write a_segment_below_the_floor \
    'at.segment >= self.floors.of(self.slot).segment' 'true'
plant failed-write-counts-as-written an_unknown_outcome \
    'objects.create(&name, content.clone()).await' \
    'objects.create(&name, content.clone()).await.or(Ok::<_, StoreError>(true))'

file=log/src/log.rs
plant newest-segment-is-deleted on_a_drained_log \
    'floors.of(slot).segment.saturating_sub(1)' 'floors.of(slot).segment'

file=log/src/source.rs
plant lost-end-is-remembered read_to_its_true_end \
    'self.cache.take_shrunk()' 'std::collections::BTreeSet::new()'

file=log/src/trimming.rs
plant log-is-never-trimmed 'goes_on_trimming a_full_log_is_trimmed needs_no_help_if stores_after_the_lookback_makes
    a_few_seconds_more_than_its_lookback number_is_used_again_while get_the_numbers_of_planned' \
    'needed == trimmed' 'true'

file=planner/src/progress.rs
plant trimming-ignores-the-lookback 'trimming_spares keeps_its_segments all_collectors_or_all_assemblers' \
    'it.needed_from.offset' 'it.indexed.offset'

file=assembler/src/plan_log.rs
plant cached-plans-are-read-again is_read_once \
    'self.cached(window)' '{ for _ in 0..3 { let store = self.store.clone(); tokio::spawn(async move { store.plan(window).await }); } self.cached(window) }'

file=log/src/health.rs
plant cut-off-receiver-refuses-late 'a_receiver_gets_no_replies the_bucket_is_killed' \
    'was_reachable && !notes.is_reachable()' 'false'

file=log/src/appender.rs
plant refusing-receiver-is-ready a_receiver_gets_no_replies \
    'Some("the log of requests cannot be written")' 'None'

file=log/src/pipeline.rs
plant receiver-stays-unready 'a_receiver_gets_no_replies the_bucket_is_killed' \
    'error.map(|error| (error.clone(), Instant::now() + PROBE_INTERVAL))' 'None'

file=log/src/reporter.rs
plant hung-request-is-no-fault hangs_for_seven_seconds \
    'behind.max(notes.longest_wait.saturating_sub(self.appender.pace.interval))' 'Duration::ZERO'

file=log/src/writer.rs
plant probe-writes-no-segment no_segment_can_be_written \
    'self.write_padding(bytes.min(PROBE_BYTES_MAX)).await' 'Ok(())'

file=planner/src/watch.rs
plant unwatched-time-is-no-outage 'a_whole_outage that_nobody_saw while_nobody_watches' \
    'availability == Availability::InDoubt' 'false'
plant first-start-is-an-outage a_first_start_is_no_outage \
    'heard.is_none().then_some(0)' 'None'

file=planner/src/receivers/mod.rs
file=senders/src/model.rs plant failing-receiver-is-not-absent that_has_long_been_failing \
    'self.outages.unite(outage(OutageKind::Absence, hung_until, None))' '()'
file=planner/src/receivers/mod.rs plant stranded-senders-use-up-the-lookback 'that_goes_on_refusing_uses nor_does_one_that_cannot_report
    kept_for_stranded_senders' \
    'self.record_stranded(times, faults)' '()'
file=planner/src/receivers/failures.rs plant one-request-relieves-for-good stranded_only_after_another \
    'times.requested.since(self.shared.accepted_after) >= LULL_MILLIS_MIN' 'false'
file=planner/src/receivers/failures.rs plant no-request-relieves no_longer_while_another_accepts \
    'failure.slot.is_none()' 'false'
file=planner/src/receivers/interruption.rs plant restarts-cast-doubt-on-the-clocks restarts_within_a_fault_mark \
    'self.left_at(it)' 'None'
file=planner/src/receivers/mod.rs plant refusals-are-not-awaited while_one_receiver_refuses \
    'self.record_refusals(times, faults)' '()'
plant any-process-is-a-replacement that_was_replaced_elsewhere \
    'it.address() == Some(address)' 'it.report.map(|it| it.id) == process.report.map(|it| it.id)'
file=senders/src/model.rs plant replaced-process-holds-retries-up a_second_total_outage \
    'failure.back.unwrap_or(during.end).min(last_failed_at)' 'last_failed_at'
plant receivers-are-not-awaited 'the_last_moment_of_a_reach one_receiver_is_paused_for_about' \
    'self.accepting().map(|it| it.confirmed).fold(times.requested, Ord::min)' 'times.requested'
file=planner/src/receivers/mod.rs plant time-without-receivers-counts 'all_receivers_are_paused the_only_receiver_drains the_disk_is_full_for_a_minute' \
    'self.judge_interruption(&departures, is_log_full, times, faults)' '()'
plant planner-forgets-receivers 'an_old_fault_of_a_receiver a_lost_zone_costs_one_wait' \
    'known.collect()' 'BTreeMap::new()'
file=planner/src/receivers/failures.rs plant absence-marks-nothing drops_its_span_long_after \
    'times.requested.since(since) >= LOSS_MILLIS_MIN' 'false'

file=planner/src/receivers/interruption.rs
file=senders/src/model.rs plant senders-never-back-off outlast_a_long_outage \
    'backoff.catch_up_millis(failed_millis)' '2_000'
file=senders/src/model.rs plant interruption-marks-nothing stopped_while_it_refuses \
    'backed_off_millis >= LOSS_MILLIS_MIN' 'false'
file=senders/src/model.rs plant short-interruptions-are-not-joined in_a_crash_loop \
    'backed_off_millis >= LOSS_MILLIS_MIN' 'it.millis >= LOSS_MILLIS_MIN'

file=planner/src/receivers/process.rs
file=senders/src/model.rs plant retries-meet-no-second-fault 'runs_into_a_second_failed faults_that_follow_each_other' \
    'retries.due_since < during.start' 'false'
plant stall-is-ignored as_long_after_a_short_pause \
    'millis.saturating_sub(unseen_millis(report, until_millis))' '0'
plant silent-receiver-is-awaited-for-ever 'a_receiver_is_cut_from a_receiver_is_killed a_receiver_is_paused_for_longer
    a_receiver_loses_power machine_is_destroyed was_replaced_returns just_after_a_receiver
    all_nodes_lose_power' \
    'now.since(self.heard_at) >= ReceiverReport::SILENCE_MILLIS_MAX' 'false'
plant reported-fault-is-ignored 'a_receivers_replies_are_lost a_refusal_just_after_a_pause' \
    'new_fault_millis > 0 || is_refusing' 'false'
plant drain-is-a-fault 'drain_one_by_one by_a_surge' \
    'self.saved.health = ReceiverHealth::Stopped' '_ = self.fail()'

file=senders/src/outages.rs
plant no-fault-extends-a-wait 'less_than_a_senders_timeout everything_is_paused all_nodes_are_paused_for_longer all_receivers_lose_power
    a_folder_loses_power before_its_senders_notice' \
    'self.during.end.plus(queue_millis).min(due.plus(self.delay_millis_max()))' 'due'
plant failover-is-a-full-outage 'five_seconds_to_spare a_receiver_that_flaps' \
    'self.delay_millis_max()' 'u64::MAX'
file=senders/src/model.rs plant total-outage-is-not-dated-back 'in_a_crash_loop is_restarted_again_and_again' \
    'self.outages.retries_at(left, self.reach_millis, |_| true)' 'Retries::none(left)'
plant absence-extends-no-wait 'a_quiet_sender_meets meets_a_killed_receiver_long' \
    'outage.delivered_by(due, reach_millis).max(*time)' \
    'if outage.kind == OutageKind::Absence { *time } else { outage.delivered_by(due, reach_millis).max(*time) }'
plant absence-allows-no-backoff a_quiet_sender_that_backs_off \
    'SENDER_TIMEOUT_MILLIS + BACKOFF_MILLIS_FIRST' 'SENDER_TIMEOUT_MILLIS'
file=senders/src/outages.rs plant every-trace-may-have-lost-spans prompt_and_unmarked \
    'self.losses.iter().any(|loss| loss.may_have_cost(trace))' 'true'
file=senders/src/losses.rs plant clock-clears-an-error-of-the-fault clears_no_error_that_enters_during \
    '*ended_by < trace.error_after' 'during.start < trace.error_after'
file=senders/src/losses.rs plant backlog-is-marked-by-its-logical-time begin_after_a_fault \
    'trace.do_clocks_agree' 'false'

# The table of traces: the decisions on a row.
file=table/src/row.rs
plant last-window-holds-traces the_end_of_the_streams_releases \
    'time <= self.plan.indexed_until || self.is_last' 'time <= self.plan.indexed_until'
plant copies-count-as-arrivals copies_neither_prolong \
    '!self.pulled.may_have(it.1)' 'true'
plant reach-runs-from-first-span each_further_span_restarts \
    '!has_open_ends && is_quiet' '!has_open_ends && is_quiet && false'
plant chatter-outlasts-the-hold each_further_span_restarts \
    'window.has_come(limit)' 'window.has_come(limit) && last_arrival.is_none()'
plant cut-off-chatter-is-not-marked each_further_span_restarts \
    'last_arrival.is_some() || awaits_senders' 'false'
plant open-ends-are-ignored 'a_slow_callee_is_awaited keeps_its_first_spans reports_refusals a_longer_lookback_marks_no_trace' \
    'findings.has_open_ends && window.plan.settings.hold.is_some()' 'false'
plant snapshots-are-not-written keeps_its_first_spans \
    'is_awaited && has_more' 'false'
plant large-trace-is-not-marked a_leaked_id_that_fails_late \
    'is_unsure || !has_expired && !is_whole' 'false'
plant large-trace-is-not-held a_large_trace_is_held \
    'self.pulled.is_over_the_cap()' 'self.pulled.is_large()'
plant leaked-id-has-no-cap a_leaked_id_that_fails_late \
    'self.is_too_large(window) || self.last_limit(window).is_some_and(|it| window.has_come(it))' 'self.last_limit(window).is_some_and(|it| window.has_come(it))'
plant hold-runs-from-the-error a_job_that_outlasts \
    'grown_at.clamp(first_error, latest)' 'first_error'
plant late-spans-renew-nothing grows_for_many_lookbacks \
    'released.has_failed_again || is_active' 'released.has_failed_again'
plant further-error-renews-nothing 'a_chain_of_copies a_further_error_in_lines' \
    'released.has_failed_again' 'false'
plant early-start-marks-nothing a_trace_whose_start_has_left \
    'findings.has_begun_early' 'false'
plant links-are-ignored a_consumer_in_another_trace \
    'self.pulled.has(link) || self.ahead.iter().any(|it| it.1 == link)' 'false'
plant every-trace-lacks-a-span 'although_its_time_is_vague would_have_joined_it' \
    'self.ahead.iter().any(|it| it.1.kind() == EntryKind::Undecodable)' 'true'
plant dropped-spans-mark-nothing 'have_dropped_their_spans longer_than_senders_retry no_unmarked_fragment a_request_hangs_in_a_receiver' \
    'plan.outages.may_have_lost(&window.under_way(first_error_after, findings))' 'false'
plant flood-is-pulled-ahead without_the_reach_of_spans \
    'self.is_flood(window)' 'false'
plant further-error-is-not-searched a_lookback_of_its_own \
    'row.pulled.is_complete = is_complete' 'row.pulled.is_complete = true'
plant hurried-trace-is-not-marked a_shorter_reach_marks \
    'self.began_by(Some(changed_at))' 'false'
plant later-traces-count-as-hurried a_shorter_reach_marks \
    'self.began_by(Some(changed_at))' 'true'
plant old-start-alone-marks a_root_whose_clock_is_behind \
    'findings.has_old_start && findings.has_old_error' 'findings.has_old_start'
plant late-error-is-not-marked marks::an_error_that_is_delivered \
    'findings.has_old_start && findings.has_old_error' 'false'

file=table/src/records.rs
plant copies-are-late 'copies_neither_prolong a_copy_after_the_lookback' \
    'hashes.iter().map(|hash| hash.0.to_le_bytes()).collect()' 'Vec::new()'
plant released-trace-is-not-watched a_span_within_the_lookback \
    'self.active_in > self.released_in.filter(|_| !has_lookback)' 'false'

file=planner/src/learning/mod.rs
plant nothing-is-learned 'silence_the_sample_has_confirmed a_caller_from_outside a_peer_that_sends_no awaits_a_peer_whose second_consumer_group' \
    'history.judge(signature.awaited(), now)' 'None'
plant new-excuse-releases-nothing as_soon_as_its_open_end \
    'has_changed && verdict.is_some_and(Verdict::excuses)' 'false'
file=planner/src/learning/history.rs
plant failing-traces-revoke-what-is-usual of_a_failing_pod_is_marked \
    'is_within(ANSWERS_COUNT_MILLIS, self.usual_at, now)' 'self.usually_comes(awaited, now, 0) && !self.has_waited_in_vain()'
plant a-late-span-brings-no-wait-back 'until_one_span_is_late falls_behind_during_a_fault' 'tally.was_late' 'false'
plant excuse-needs-no-confirming that_the_sample_has_missed \
    'self.drawn < Draw::CONFIRMING_WEIGHT' 'false'
plant one-answer-is-not-stored a_single_answer_is_remembered \
    'Some(Verdict::Seen)' 'None'
plant timeouts-show-silence only_ever_timed_out \
    '!self.has_reply' 'false'
plant sample-does-not-keep-a-parent that_most_healthy_traces_have \
    '!sampled.mostly_lack(was_excused)' 'false'
plant new-leader-forgets-the-sample is_awaited_by_a_new_leader \
    'Recent::new(answered, answered)' 'Recent::default()'

file=assembler/src/table/sampling.rs
plant a-call-counts-only-after-the-hold for_one_call_in_three 'signature.awaited().may_be_implied()' 'false'
plant nothing-is-sampled 'only_in_healthy_traces that_most_healthy_traces_have' \
    '(plan.settings.hold.is_some(), Wanted::default())' '(false, Wanted::default())'
plant quiet-failures-speak-for-busy-times after_the_traffic_has_ebbed \
    'self.level.max(self.thinnest.0)' 'self.level'
plant sample-confirms-nothing the_sample_has_confirmed \
    'self.thinning.sampled()' 'Draw::Biased'
plant thin-sample-counts-as-exhaustive in_a_small_share \
    'self.recent_level == 0' 'true'
plant new-table-counts-as-exhaustive ebbed_and_the_assemblers \
    'all.sum::<u64>() > listed' 'false'
plant large-traces-are-left-out 'too_large_for_the_sample only_in_large_traces too_large_to_keep' \
    '!self.is_on' '!self.is_on || entries > ENTRIES_PER_PICK'
plant large-traces-confirm-nothing large_traces_confirm \
    'trace.entries() >= entries_max / 2' 'trace.entries() >= ENTRIES_PER_PICK'
plant full-sample-follows-nothing fill_the_sample \
    'u128::from(indexed_until.since(listed_at) + 1) << 64 >> key.0.trailing_zeros()' 'indexed_until.since(listed_at).into()'
plant sample-is-not-held as_slow_in_healthy \
    'if trace.has_lack() { hold_millis } else { kept_millis }' 'kept_millis'

file=collector/src/reply.rs
plant slow-pull-begins-anew longer_than_a_call_goes_on \
    'self.started.elapsed() > FETCHING_TIME_MAX' 'false'

file=hold/src/examine.rs
plant late-answers-teach-nothing 'a_late_callee_revokes late_parents_revoke' \
    'lacks.extend(further.into_iter().chain(below_messages))' 'lacks.clear()'
plant only-the-first-call-is-remembered whichever_call \
    'lacks.extend(further.into_iter().chain(below_messages))' '()'
plant only-excused-ends-are-remembered before_any_excuse \
    'count == 0' 'count == 0 && verdict.is_some_and(Verdict::excuses)'
plant rare-parent-is-not-marked 'that_seldom_comes that_came_just_once' \
    'self.found.signs.add(kind, verdict, count)' '{ let fate = self.found.signs.add(kind, verdict, count); self.found.signs.has_doubtful_excuse = false; fate }'
plant entry-awaits-no-parent 'whose_parent_usually_comes inside_and_outside a_slow_parent_is_awaited' \
    'span.entry.is_some_and(|it| it.is_from_outside)' 'span.entry.is_some()'
file=hold/src/expectation.rs
plant excused-ends-pass-for-complete a_silent_peer_is_not_awaited 'count < expected(kind, None)' 'false'

file=hold/src/outline.rs
plant a-proxy-excuses-its-timeouts 'had_behind_the_proxy behind_the_proxy_revokes although_their_clock_is_wrong' \
    'verdicts.is_proxy(peer)' 'false'
plant a-missing-producer-is-confirmed always_runs_after_the_lookback 'self.is_job' 'false'

file=assembler/src/table/survey.rs
plant any-start-counts missing_or_in_the_wrong_unit \
    'duration_nanos(facts.start_nanos, facts.end_nanos).is_some()' 'true'
plant any-start-counts '' 'is_possible_time(facts.start_nanos)' 'true'

file=core/src/learned.rs
plant late-callees-are-never-usual have_all_been_late_records \
    'signature.awaited() != Awaited::Consumer' 'signature.awaited() == Awaited::Parent'

file=planner/src/learning/history.rs
plant pieces-pass-for-traces too_large_to_pull \
    'tally.is_unsure' 'false'

file=planner/src/cuts.rs
plant every-cut-is-indexed many_busy_streams \
    'self.is_too_soon(&cut, now, &schedule)' 'self.is_too_soon(&cut, now, &schedule) && false'

file=hold/src/late.rs
plant late-groups-teach-nothing only_as_a_late_record \
    'lack.groups.len() > before' 'lack.groups.len() > before && before == 0'
plant late-consumers-count-as-groups of_the_same_group \
    '!groups.contains(&group)' 'true'

file=table/src/pulled.rs
plant undecodable-span-marks-nothing 'although_its_time_is_vague would_have_joined_it' \
    'hash.kind() == EntryKind::Undecodable' 'false'

file=assembler/src/table/examining.rs
plant large-late-records-teach-nothing however_large_it_is \
    'self.tally_late_answers(spans, (key, kept), true, tallies).await?' '()'
plant late-spans-are-not-remembered whatever_the_clock \
    'kept.row.pulled.spans().collect()' 'Vec::new()'
plant copies-are-not-remembered-anew a_chain_of_copies \
    'kept.row.pulled.spans().collect()' 'kept.row.pulled.spans().filter(|&it| is_new(it)).collect()'
plant large-traces-hashes-are-dropped copies_of_a_large_trace \
    'std::mem::take(&mut hashes)' '{ hashes.clear(); Vec::new() }'

file=assembler/src/table/survey.rs
plant silent-peers-are-awaited a_silent_peer_is_not_awaited \
    '&hold.silent_peers' '&hold.silent_peers[..0]'
plant only-the-errors-start-counts although_it_began_after \
    'self.has_old_start()' 'self.old.is_some_and(|it| it.1)'
plant root-proves-no-clock-wrong long_before_its_root \
    'self.has_old_start()' 'self.old.is_some()'
plant long-error-counts-as-late lookback_is_not_called_late \
    '!is_long' 'true'

file=assembler/src/table/listing.rs
plant only-the-lookback-is-remembered 'a_copy_after_the_lookback a_further_error_after hours_of_silence' \
    'table_of(plan).records_from..plan.window' 'plan.first_plan_needed..plan.window'
plant released-traces-are-forgotten turning_the_hold_off \
    'pasts.get_mut(&(key, id))' 'pasts.get_mut(&(key, id)).filter(|_| admitted_by.window < plan.window)'
plant no-record-is-old a_healthy_span_that_is_delivered \
    'arrived_millis(it).saturating_sub(age_millis)' '0'
plant lost-errors-make-rows given_up_in_the_same_window \
    'self.gaps.has_lost(&entry.indexed.block)' 'false'
file=assembler/src/table/keys.rs
plant link-does-not-touch-a-held-trace a_consumer_in_another_trace \
    'is_held && block.window() >= *next' 'false'

file=assembler/src/table/late_rows.rs
plant fresh-copy-of-an-old-span-is-late whatever_the_clock \
    'past.released_in < Some(plan.first_plan_needed)' 'false'
plant old-spans-are-looked-up-like-fresh-ones a_healthy_span_that_is_delivered \
    'is_old && has_lookback' 'false'
file=assembler/src/table/pulling.rs
plant chance-spans-are-kept has_pulled_for_another_trace \
    'keys.binary_search(&key).is_err()' 'false'

file=assembler/src/table/waking.rs
plant skipped-snapshots-are-forgotten held_traces_are_all_shown \
    'kept.row.lacks_snapshot(window)' 'false'
plant held-traces-never-fall-due a_hold_expires_on_silent_streams \
    'row.is_due(window)' 'false'

file=assembler/src/table/search.rs
plant lookback-is-not-searched 'the_lookback_of_lost_collectors an_error_that_is_retried' \
    'blocks.get(block)' 'blocks.get(block).filter(|_| false)'
plant dropped-block-marks-nothing 'a_shorter_lookback_marks a_short_log_marks' \
    'has_dropped = true' '()'
plant every-trace-has-lost-a-block 'a_shorter_lookback_marks a_short_log_marks' \
    'needs_of(row, &self.origins, plan).looks_back_from < unknown_before' 'needs_of(row, &self.origins, plan).looks_back_from < plan.reads_from'
plant lost-postings-mark-nothing whose_saved_table_is_lost \
    'needs_of(row, &self.origins, plan).looks_back_from < unknown_before' 'false'
plant spans-from-before-the-lookback-are-pulled 'keeps_the_old_spans_that_its_snapshot pulled_by_chance' \
    'it.entered.end >= needs.looks_back_from' 'it.entered.end >= needs.looks_back_from.min(plan.reads_from)'

file=assembler/src/table/nearness.rs
plant nothing-is-marked look_back_on_deleted_records \
    'Doubts::default().with(Doubt::NearGap, is_near)' 'Doubts::default()'
plant held-traces-mark-their-window held_near_a_gap \
    'needs.owed_from.minus(lookback)' 'needs.owed_from.minus(lookback).min(remembers_from)'

file=assembler/src/table/mod.rs
plant summary-has-no-needs keeps_its_first_spans \
    'self.origins.values().map(|(origin, _)| origin.needs).reduce(|a, b| a.and(b))' 'None'

file=assembler/src/table/rows.rs
plant evicted-rows-are-overlooked a_table_without_memory \
    'self.overflow.as_ref().is_some_and(|it| it.filter.may_contain(key.fingerprint()))' 'false'

# Its takeovers and its checkpoints.
file=assembler/src/table/recovery.rs
plant takeover-forgets-held-traces 'a_takeover_finds_held retention_keeps_what_a_takeover no_implausible_plan while_assemblers_flap' \
    'batches(table.pending_from, self.own_errors())' 'batches(table.unowned_from, self.own_errors())'
plant takeover-skips-unsaved-records 'a_takeover_finds_held each_step_of_saving just_before_the_hold_expires two_assemblers_that_cannot' \
    'from >= plan.window' 'true'
plant takeover-skips-unsaved-postings 'a_takeover_finds_held does_not_depend_on_saved_postings' \
    'block.window() >= postings_from && !is_dropped(it)' 'false'
plant takeover-ignores-the-checkpoint 'asks_only_for_the_entries needs_no_part_that_had_nothing' \
    'damaged_in == Some(checkpoint.number)' 'true'
plant damaged-checkpoint-is-used-again 'a_takeover_survives_any_damage a_running_table_survives is_whole_again' \
    'damaged_in == Some(checkpoint.number)' 'false'
plant new-shard-inherits-nothing changes_again_before \
    '!has_checkpoint && !is_damaged' 'false'
plant damaged-old-shards-are-used-again new_shards_do_without \
    '!has_checkpoint && !is_damaged' '!has_checkpoint'
plant new-shard-trusts-the-newest-old-one comes_before_the_new_shards \
    'checkpoints().map(|it| it.below).fold(plan.window, Ord::min)' 'plan.window'

file=assembler/src/table/indexes.rs
plant inherited-files-answer-for-nothing pass_to_more_and_to_fewer \
    'file.about.kind == kind' 'file.about.kind == kind && !matches!(file.place, Place::Inherited(..))'

file=assembler/src/table/saving.rs
plant checkpoints-are-never-made 'asks_only_for_the_entries retention_does_not_wait_for_held' \
    'state.checkpoint.below <= self.plan.window' 'false'
plant files-are-never-merged saved_files_are_merged \
    'groups.filter(is_short).map(<[_]>::to_vec).collect()' 'Vec::new()'
plant expired-files-stay saved_files_are_merged \
    'it.about.windows.end > kept_from(&next, it.about.kind)' 'true'
plant records-expire-with-the-postings 'hours_of_silence for_a_day_and_no_longer' \
    'table_of(self.earlier).records_from' 'self.earlier.first_plan_needed'

file=assembler/src/table/worker.rs
plant old-shards-are-deleted-too-soon comes_before_the_new_shards \
    'table.earlier_sharding.is_none()' 'true'
plant old-shards-are-never-deleted pass_to_more_and_to_fewer \
    '!has_swept' 'false'
plant table-skips-the-windows-of-others sleeps_through_many \
    'table.next < table_of(&plans[0]).follows' 'false'

file=store/src/tables.rs
plant listed-files-are-deleted saved_files_are_merged \
    '!kept.contains(name)' 'true'

file=store/src/retention.rs
plant unsaved-records-go the_parts_whose_records_are_not_saved \
    'saved_below.unwrap_or(plan.window)' 'plan.window'

file=leader/src/retention.rs
plant records-count-for-ever for_a_day_and_no_longer \
    'time.since(it.time) > REMEMBERED_MILLIS' 'false'

# Its bounds in the plans.
file=planner/src/table.rs
plant absence-counts-twice no_longer_while_another_accepts \
    'windows.earliest_error_due(admits.start)' 'owed_from'
plant no-lookback a_span_within_the_lookback \
    'self.setup.settings.bounds.behind().millis.unwrap_or(0)' 'self.setup.settings.bounds.reach.millis.unwrap_or(0)'
plant unfinished-windows-need-nothing the_plans_are_ahead_of_the_parts \
    'unfinished.chain(self.table.needs).reduce(Needs::and)' 'self.table.needs'
plant due-trace-makes-no-window a_hold_expires_on_silent_streams \
    'self.table.next_due.is_some_and(|due| due <= indexed_until)' 'false'
plant old-lookback-is-not-searched a_shorter_lookback_marks \
    'self.revision.searched_millis(owed_from)' '0'
plant shorter-lookback-frees-nothing a_mistyped_lookback \
    'errors_sent.minus(lookback).max(looks_back_from)' 'LogicalTime(0)'
plant short-log-keeps-the-lookback 'a_short_log_marks too_small_for_the_lookback a_short_log_keeps_held' \
    'self.affordable_from(owed_from, wanted_from.min(needs.searches_from))' 'None::<LogicalTime>'
plant nothing-is-forgotten is_delivered_after_the_lookback_is_marked \
    'forgotten.fold(last.forgotten_until_millis, Ord::max)' '0'
plant errors-are-admitted-at-once a_few_at_a_time \
    'self.rows_in(it) <= self.admitted_errors_max()' 'true'
plant rows-need-only-their-own-window a_few_at_a_time \
    'needs.window.min(window)' 'window'

file=planner/src/reconfiguring.rs
plant longer-reach-stays-in-force a_mistyped_reach \
    'self.shorten_times(now)' '()'

file=index/src/block_index.rs
plant clock-that-is-ahead-counts marks_no_trace_of_another_host \
    'ends.filter(|it| *it.start() <= millis).map(|it| millis.min(*it.end())).max()' 'ends.map(|it| *it.end()).max()'

# What it costs.
file=planner/src/planning.rs
plant blocks-ripen-with-the-lookback 'does_not_wait_for_the_lookback held_traces_keep_their_waits a_backlog_waits_no_longer
    ever_further_behind a_lookback_that_collectors_cannot_keep spans_that_were_pulled_before several_at_a_time' \
    'self.setup.settings.bounds.reach' 'self.setup.settings.bounds.behind()'
plant backlog-is-owned-at-once only_a_little_too_large \
    'windows.piece(&ripe_end, self.next_window(), is_small)' 'ripe_end.clone()'

file=table/src/row.rs
plant late-span-has-its-trace-searched a_leaked_trace_id \
    'Self::late(id, Released::new(past, may_be_old), has_missed_none)' \
    'Self::late(id, Released::new(past, may_be_old), false)'

file=assembler/src/table/worker.rs
plant table-is-rebuilt-for-each-window 'takes_100_ms a_burst_on_a_slow_bucket later_errors' \
    'table.gaps != gaps' 'true'

file=assembler/src/table/deciding.rs
plant rows-are-pulled-for-each-decision 'a_burst_of_timeouts each_window_of_a_backlog long_lived_traces' \
    '!row.pulled.is_complete' '{ row.pulled = Default::default(); true }'

file=assembler/src/table/restoring.rs
plant rows-are-not-restored 'does_not_pull_the_held_traces_again comes_out_whole_through_any_takeover' \
    '!windows.contains(&saved.window)' 'true'
file=assembler/src/table/held.rs
plant rows-have-no-second-copy survives_the_loss_of_the_saved_tables \
    'part.push_record(IndexKind::Rows, key, element)' 'false'

file=store/src/low_watermark.rs
plant second-copies-expire retention_keeps_the_parts_that_have \
    'table.pending_from' 'oldest.window'

file=assembler/src/table/search.rs
plant new-lookback-applies-to-held-traces loses_nothing_to_a_shorter_lookback \
    'entry.entered.end < needs.searches_from' 'entry.entered.end < table_of(plan).searches_from'
plant deferred-spans-are-forgotten errors_that_all_come_late \
    'self.searches.deferred.take(has_turn)' '{ self.searches.deferred = Default::default(); Wanted::default() }'

file=senders/src/outages.rs
plant full-log-delays-no-trace a_full_log_delays \
    'begun.map(|it| self.confirmed_at(it.over_at(reach_millis))).fold(due, Ord::max)' 'due'

file=rpc/src/dispatch/peers.rs
plant stuck-is-not-compared slow_for_all_assemblers \
    '*it <= self.watchdog.stalled_lately() * STUCK_FACTOR' 'false'

file=planner/src/sharding.rs
plant shards-change-before-they-are-saved changes_again_before \
    'is_saved || last.earlier_sharding.is_none()' 'true'
plant shards-never-change 'pass_to_more_and_to_fewer different_numbers_of_shards' \
    'count != wanted' 'false'
plant a-shard-for-each-assembler 'light_traffic_has_one_shard the_number_of_shards_follows_the_load' \
    'pace.saves_requests' 'false'

file=planner/src/backpressure.rs
plant no-shard-runs-ahead a_shard_runs_ahead \
    'AHEAD_FACTOR * pace.unfinished_max' 'pace.unfinished_max'

file=store/src/error_groups.rs
plant only-the-first-group-is-read find_their_errors_in_the_groups \
    'first..first + 1 + groups.count()' 'first..first + 1'

file=leader/src/writing.rs
plant no-plan-is-enclosed healthy_assemblers_read_no_plan \
    'plan.excerpts(listing.groups.as_ref(), Enclosure::BYTES_MAX)' 'plan.excerpts(listing.groups.as_ref(), 0)'

file=leader/src/assignment.rs
plant shard-is-never-handed-back a_stand_in_goes_on_while \
    'owner.node != home' 'false'
plant shard-is-handed-back-at-once holds_on_to_a_shard \
    '(started.elapsed() * KEPT_FACTOR).clamp(kept_min, KEPT_MAX)' 'Duration::ZERO'
file=leader/src/ejections.rs plant no-assembler-is-ejected is_slow_again_and_again \
    'repeated.is_some() || cause == Cause::Slow' 'false'
file=assembler/src/table/worker.rs plant needless-takeover-goes-on a_takeover_is_given_up \
    'is_made.unwrap_or(false)' 'false'

file=senders/src/outages.rs
file=senders/src/losses.rs plant age-marks-nothing marked_by_its_own_age \
    'began_after(0) == Some(false)' 'false'

file=sim/src/runtime/topic.rs
plant stalled-partition-seems-idle stalled_replication \
    'timeout(STALL_MIN, replicated).await' 'Ok(())'

file=planner/src/room.rs
plant tight-log-is-trimmed-at-leisure of_a_slightly_larger_size \
    'it < TIGHT_HEADROOM' 'false'
plant backlog-is-charged-to-the-lookback 'overdraws_a_small_budget stops_a_log_of_a_small_size' \
    'windows.entered_before(calm_end)' 'windows.entered_before(LogicalTime(u64::MAX))'

file=planner/src/receivers/full_log.rs
plant full-log-is-not-pinned 'a_full_log_of_any_size stops_a_log_of_a_small_size a_full_log_loses_no' \
    'self.shared.written_off_until.is_none()' 'false'
plant pin-expires drops_nothing_until_an_operator_acts \
    'self.shared.written_off_until.is_none()' \
    'self.shared.written_off_until.is_none() && self.shared.interruption.is_none_or(|it| it.seen_millis < 300_000)'
plant gap-unpins-nothing once_a_gap_is_accepted \
    'self.shared.interruption.take_if(|it| it.left.time < time).is_some()' 'false'

file=sim/src/runtime/receiver.rs
plant port-closes-before-the-balancer-knows a_rolling_restart_behind \
    'sleep(DRAIN_DELAY * u32::from(self.awaits_balancer)).await' 'sleep(DRAIN_DELAY / 10).await'
plant port-closes-before-the-balancer-knows '' 'self.receiver.watch_for_stragglers(sleep(LONGEST_DRAIN - DRAIN_DELAY)).await' '()'

file=assembler/src/plan_log.rs
plant new-process-reads-few-plans-at-once takes_its_shard_back \
    'self.cache.lock().unwrap().plans.is_empty()' 'false'

# Records outlive their parts, which makes these three bugs harmless by themselves.
file=assembler/src/table/recovery.rs
for name in unsaved-records-go new-shard-inherits-nothing shards-change-before-they-are-saved; do
    plant $name '' 'low_watermark.plans_from' 'low_watermark.window'
    plant $name '' 'from..self.plans_from.min(plan.window)' 'from..from'
done

# What these scripts show is guarded by several mechanisms, so each bug breaks them all. undone-fixes.sh has a bug for each alone.
file=planner/src/cuts.rs
plant short-failure-goes-unnoticed 'rests_after_a_short_outage rests_for_longer_than_a_short also_beside_a_silent_collector
    vanishes_in_a_short_outage' \
    'query.has_failed = true' 'query.has_failed = false'
plant new-leader-knows-of-no-outage just_before_a_broker_returns \
    'self.outages.open_since.is_some()' 'self.outages.open_since.take().is_some() && false'
file=planner/src/clock.rs
plant short-pause-goes-unnoticed all_nodes_are_paused_for_two_seconds \
    'since > 2 * TICK' 'false'
file=collector/src/lookout.rs
for name in short-failure-goes-unnoticed new-leader-knows-of-no-outage short-pause-goes-unnoticed; do
    plant $name '' 'it.availability(now, period)' 'Availability::Steady'
done

file=senders/src/outages.rs
plant lost-receiver-uses-up-the-lookback a_quiet_senders_timeout \
    'it.during.start.max(entered.minus(it.delay_millis_max()))' 'entered'
file=planner/src/receivers/mod.rs
file=planner/src/receivers/mod.rs plant restarts-use-up-the-lookback restarts_again_and_again_during \
    'self.judge_interruption(&departures, is_log_full, times, faults)' '()'
for name in lost-receiver-uses-up-the-lookback restarts-use-up-the-lookback; do
    plant $name '' 'self.record_stranded(times, faults)' '()'
done

file=rpc/src/dispatch/peers.rs
plant every-slow-call-is-hedged many_slow_calls \
    'Throttle::new(8 + nodes.len() / 2, HEDGE_INTERVAL)' 'Throttle::new(1 << 30, HEDGE_INTERVAL)'
plant every-slow-call-is-hedged '' 'self.slowest_call.get() * SLOWEST_FACTOR' 'Duration::ZERO'

file=table/src/row.rs
plant every-window-shows-all-held-traces an_outage_that_holds_every \
    'pending.shown.is_none_or(|(_, spans)| spans < findings.spans)' 'true'
file=assembler/src/table/waking.rs
plant every-window-shows-all-held-traces '' 'window.table.examines_all' 'true'
file=assembler/src/table/holds.rs
plant every-window-shows-all-held-traces '' 'window.table.examines_all' 'true'

file=rpc/src/dispatch/peers.rs
plant a-blind-collector-overrides-a-hang only_one_collector_sees_hang \
    'matches!(error, CallError::Source(_, SourceError::WritesHang(_)))' 'false'
plant a-caller-that-hears-of-a-change-is-cut-off given_up_beside_a_silent_collector \
    '!errors.iter().any(CallError::is_change)' 'true'

file=table/src/row.rs
plant any-old-span-marks 'from_a_clock_that_is_behind after_the_lookback_was_lengthened' \
    'findings.has_old_start && findings.has_old_error' 'findings.has_old_start'
file=assembler/src/table/survey.rs
plant any-old-span-marks '' 'self.has_old_start()' 'self.old.is_some()'

file=log/src/writer.rs
plant used-number-goes-unnoticed 'the_last_report_shows_in_part nor_after_a_loss_that_no_report' \
    'end.segment < reported' 'false'
file=log/src/reader.rs
plant used-number-goes-unnoticed '' 'self.headers.front().map_or(0, |it| it.0.id.writer)' '0'
plant used-number-goes-unnoticed '' 'Cursor { check: header.id.writer, ..Cursor::at(self.cursor.offset + 1) }' \
    'Cursor::at(self.cursor.offset + 1)'

file=assembler/src/table/mod.rs
plant a-part-stores-no-answers outlives_a_fault_at_any_moment \
    'sample.answers_beyond(verdicts_of(self.verdicts_in.as_deref()))' 'Default::default()'
file=planner/src/planning.rs
plant a-revocation-is-no-news from_the_sample_is_stored 'self.learner.has_news()' 'false'
# Either of these makes a plan soon enough.
plant a-revocation-is-no-news '' 'self.has_unrecorded_saving()' 'false'
file=planner/src/state.rs
plant a-leader-recalls-no-answers outlives_a_fault_at_any_moment \
    'table.answers.clone()' 'etg_core::Answers::default()'
file=assembler/src/table/examining.rs
plant late-answers-are-not-recorded in_different_late_records_add_up 'gained.is_empty()' \
    'gained.iter().for_each(|(&it, &most)| tallies.add_late_answer(it, most)) == ()'
file=hold/src/messages.rs
plant only-a-message-is-named a_span_below_its_message 'lacks[1].len() >= LACKS_MAX' 'true'
file=table/src/row.rs
plant a-stop-uses-up-the-lookback lasted_through_a_stop 'outages.stops.is_empty()' 'true'
file=assembler/src/table/keys.rs
plant no-example-is-taken 'hardly_ever_sends far_from_its_call hardly_ever_links' \
    'picker.may_miss_spans()' 'false'
# The examples find what these bugs make the sample miss.
for name in excuse-needs-no-confirming new-table-counts-as-exhaustive \
    quiet-failures-speak-for-busy-times thin-sample-counts-as-exhaustive; do
    plant $name '' 'picker.may_miss_spans()' 'false'
done
file=assembler/src/table/examining.rs
plant expired-postings-are-not-looked-up enters_again_or_late 'findings.has_old_start' 'false'
file=assembler/src/table/followed.rs plant no-trace-is-followed-through-a-takeover 'and_its_root_does_not a_takeover_hides_no_healthy' \
    'may_leave_lookback || it.awaited() == Awaited::Parent' 'false'
file=assembler/src/table/sampling.rs plant checkpoints-omit-unexamined-picks the_only_healthy_answer_survives \
    'Arc::downgrade(&picked.keys)' 'Arc::downgrade(&Arc::from([]))'
file=assembler/src/table/survey.rs plant postings-spare-no-delayed-error less_than_a_lookback_late \
    'self.is_left_to_postings(it)' 'false'
file=assembler/src/table/rare.rs
plant an-example-gets-one-look far_from_its_call 'look.is_first' 'false'

file=store/src/sweep.rs
plant records-go-with-their-plans the_records_that_still_count \
    'records_from.min(low_watermark.plans_from).min(low_watermark.records_from)' 'low_watermark.plans_from'

# Senders that are turned away, get stuck or move on.
file=senders/src/model.rs
plant refused-senders-do-not-rest 'refused_again_and_again a_minute_after_an_overload' \
    'rest_millis.saturating_sub(refusals.unseen_millis)' '0'
plant failover-is-ignored 'a_lost_zone_costs with_a_failover_a_receiver_that_was_killed' \
    'failover_millis.unwrap_or(u64::MAX)' 'u64::MAX'
plant quick-retries-mark-traces with_quick_retries \
    'retry_millis.is_some()' 'false'
file=senders/src/delays.rs plant slow-write-is-awaited-twice a_slow_write_is_waited_for_once \
    'rest_millis + NEXT_REQUEST_MILLIS' 'rest_millis + NEXT_REQUEST_MILLIS + millis'
file=senders/src/faults.rs plant a-brief-return-ends-a-failure 'back_only_between_two_tries through_a_crash_loop_beside' \
    'earlier.slot.is_some()' 'false'
plant stuck-senders-are-forgotten through_a_crash_loop_beside 'stuck <= STUCK_FAILURES_MAX' 'false'
plant patience-is-five-minutes over_five_minutes \
    'Some(self.patience_millis)' 'Some(300_000)'
file=planner/src/waiting.rs
plant waiting-traces-are-no-rows waits_for_senders_is_shown \
    'wait_millis >= WAIT_MILLIS_MIN' 'false'
plant waiting-rows-have-no-budget beyond_the_budget_for_waiting_rows \
    'self.table.held < rows_max' 'true'
file=planner/src/receivers/process.rs
plant 650-refusals-end-a-failure a_refusal_just_after_a_pause \
    'count > report.refused_unready.saturating_sub(last.refused_unready)' 'was_accepting'
plant 301-no-failure-is-taken-back prolongs_no_fault \
    'report.fault_millis == last.fault_millis' 'false'
file=log/src/health.rs
plant 650-pause-is-reported-again wakes_after_a_minute \
    'notes.current().without_pause()' 'notes.current()'
file=receive/src/evidence.rs
plant 622-notice-is-dated-by-its-write cut_off_from_everything_does_not \
    '(now - found_at).as_millis()' '0'
plant 459-last-delivery-is-not-noted whose_last_export_reaches \
    'age >= QUIET_AFTER' 'false'
file=receive/src/sender_queues/track.rs
plant in2-no-sender-is-throttled a_collector_that_falls_behind \
    'self.surplus >= THROTTLED_MIN' 'false'
file=receive/src/sender_queues/faults.rs
plant in3-no-fault-excuses-a-queue 'the_queue_of_a_time_without an_error_in_such_a_queue moves_with_its_queue while_its_queue_drains' \
    '(began..=retried_by).contains(&appeared)' 'false'
file=receive/src/receiver.rs
plant a-cut-ends-a-backlog keeps_its_queue_awaited \
    'self.sender_queues.on_unanswered_probe(&connection.pace)' 'Duration::ZERO'
file=planner/src/receivers/queues.rs
plant in3-queue-dies-with-its-receiver moves_with_its_queue \
    'it.queued_millis > 0' 'false'
file=senders/src/outages.rs plant d2-failover-and-queue-add-up a_declared_failover_keeps_its_bound \
    '&mut beside_queue' 'if outage.kind == OutageKind::Sender { &mut beside_queue } else { &mut before_queue }'
file=planner/src/exposing/rules.rs
plant 457-no-connection-is-followed whose_own_link_is_cut \
    'self.follow_connections(&mut all, blocks)' '()'
plant 459-no-sender-is-stuck 'stays_with_a_failed_receiver lost_with_its_senders' \
    'all.extend(self.expose_resources(lost))' '()'
plant 622-first-retry-is-a-backoff move_at_their_first_retry \
    'it.time.since(lost.stuck.start) <= FIRST_RETRY_MILLIS' 'it.time.since(lost.stuck.start) <= MOVED_WITHIN_MILLIS'
plant 900-no-sender-fails-twice fails_repeatedly_and_then_moves \
    'self.deliveries.show_repeated_failures(lost)' 'false'
file=senders/src/model.rs
plant 700-coming-back-is-leaving after_a_short_kill \
    'slot != self.slot' 'true'
plant 701-replacement-is-the-same-receiver replacement_with_the_same_slot \
    'self.is_slot_taken' 'false'

file=assembler/src/table/recovery.rs
plant triggers-are-not-restored a_slow_trace_of_short_spans 'self.restore_triggers(plan).await?' '()'
file=assembler/src/table/restoring.rs plant 780-error-gets-a-sampled-row saved_spans_of_the_sampled_row \
    'saved.class == Class::Error' 'true'
file=assembler/src/table/triggering.rs plant 780-row-gets-a-dropped-trigger trigger_of_one_that_was_dropped \
    'it.since <= trigger.since' '{ _ = it; true }'
file=planner/src/planning.rs plant 982-nothing-is-shed ask_for_too_much 'self.shedding(now)' 'Default::default()'
file=planner/src/shedding.rs plant a-backlog-is-shed a_backlog_sheds_nothing \
    'self.real_rates()' \
    'if self.unplanned.spans > 200 { return Shedding::keeping(0.5) } else { self.real_rates() }'
file=store/src/sweep.rs plant sampled-records-go-too-early sampled_traces_expire_alone \
    'records_from.min(low_watermark.records_from)' 'records_from.max(low_watermark.window)'
file=leader/src/counting/batch.rs
plant copies-are-counted stored_twice_counts_once 'originals.len() < requests.len()' 'false'
file=assembler/src/table/examining.rs plant 1100-sampled-traces-count-as-failing await_an_unusual_span \
    'tallies.add_chosen_answer(signature, count, self.verdicts)' 'tallies.add(signature, count, draw, self.verdicts)'
file=leader/src/counting/ledger.rs plant 984-requests-are-forgotten-early a_quarter_of_an_hour_later \
    'time.plus(patience_millis)' 'time.plus(270_000)'
file=log/src/pipeline.rs plant 622-hung-write-fails has_hung_in_a_pause_does_not \
    'health.resumed_at() <= Some(began + PAUSE_MIN)' 'true'
file=assembler/src/table/exporting.rs
plant the-limit-on-exports-is-forgotten the_limit_on_exports_holds 'limits_from(plan)..plan.window' 'plan.window..plan.window'
file=policy/src/budget/mod.rs plant a-budget-is-never-spent limits:: 'cost.min(offer.payable())' '{ if cost > 0.0 { return } offer.payable() }'
file=planner/src/real_clock.rs plant a-pause-takes-no-real-time log_of_requests_is_not_shed 'millis >= PAUSE_MILLIS_MIN' 'false'
file=planner/src/shedding.rs plant shedding-is-the-default lose_no_trace_by_default 'self.setup.pace.may_shed' 'true'
file=assembler/src/table/triggering.rs plant times-are-not-compared-with-the-lookback as_far_back_as_the_lookback \
    'start.max(plan.first_plan_needed).0' 'start.max(end).0'
file=assembler/src/table/saved_times.rs plant times-are-not-saved finds_the_times_of_the_lookback 'table_of(plan).compares.is_none()' 'table_of(plan).compares.is_some()'

# For how long a released trace gains late spans.
file=assembler/src/table/recovery.rs
plant repair-ignores-the-listed-marks is_repaired_without_the_saved_tables \
    'it.is_degraded || guesses.is_some()' 'false'

file=assembler/src/table/outputs.rs
plant traces-that-seem-whole-take-nothing a_trace_that_seems_whole_takes \
    'is_stored || !was_overlooked(it)' 'it'
plant sampled-outputs-are-looked-up-one-by-one 'fail_after_the_lookback_cost_no_request resent_traces_cost_no that_outgrow_their_drop' \
    'length.min(batch.len())' '1'
plant spans-of-the-lookback-are-taken-one-by-one fail_within_the_lookback_cost_no_request 'length.min(batch.len())' '1'
plant spans-of-the-lookback-are-taken-one-by-one '' 'row.pulled.has(it) || ahead.contains(&it)' 'false'
file=assembler/src/table/policies.rs plant vetoes-are-forgotten old_traces_beside_a_drop_policy 'vetoed.contains(&it.id)' 'false'
file=assembler/src/table/taking.rs
plant a-list-serves-traces-that-it-lacks assemblers_with_different_batches \
    'list.traces.contains_key(&it.id)' 'true'
plant taken-spans-vouch-for-the-rest takes_its_root_from_the_sampled_output \
    '!it.row.pulled.may_have(hash)' 'false'

file=planner/src/horizons.rs
plant watch-begins-with-the-oldest-block 'on_quiet_streams_a_held_trace is_watched_from_its_output' \
    'self.watched(plan)' 'self.watched(plan).filter(|_| false)'
plant records-expire-with-their-traces although_retention_has_deleted_its \
    'plan.settings.senders.patience_millis' '0'
plant records-outlive-the-patience expire_with_the_senders_patience \
    'plan.settings.senders.patience_millis' '3_600_000'
file=table/src/row.rs
plant delayed-span-does-not-renew watched_for_another_lookback '!released.past.is_recent(plan)' 'false'
plant delayed-span-does-not-renew '' 'has_new_span && has_lookback' \
    'has_new_span && released.past.is_recent(plan)'
plant delayed-span-searches-nothing does_not_hide_the_lookback \
    'Self::late(id, Released::new(past, may_be_old), has_missed_none)' \
    'Self::late(id, Released::new(past, may_be_old), true)'
plant watched-trace-is-never-renewed between_its_renewals 'table.watched.keeps_beyond(active_in, plan.time)' \
    'table.watched.keeps_beyond(active_in, LogicalTime(0))'
file=planner/src/planning.rs
plant only-collectors-tell-the-time 'the_clocks_of_all_nodes_are_behind its_own_hosts_clock_is_ahead' \
    'self.latest_clock(&plan)' 'self.latest_clock(&plan).filter(|_| false)'
file=leader/src/reading.rs plant slow-collector-is-not-overruled behind_removes_no_mark 'it.receivers_millis()' '0'

# The space that saved rows take.
file=assembler/src/table/held.rs
plant rows-are-saved-whole in_proportion_to_its_length 'kept.saved_in == Some(epoch)' 'false'
plant rows-are-never-rewritten that_are_released_meanwhile 'self.is_rewrite_due()' 'false'
file=assembler/src/table/restoring.rs plant increments-are-not-restored saved_in_pieces 'series.len() > 1' 'false'
file=assembler/src/table/held.rs plant copies-are-not-carried-over has_become_too_large 'unsaved.push(key)' '()'

file=planner/src/senders.rs
plant no-sender-is-steady 'cut_off_before_its_first_span also_waits_through_a_change beyond_the_lease a_silent_sender_costs_one_wait' \
    'ids.iter().any(|it| self.was_steady(it, time))' 'false'
plant only-connections-are-steady has_just_moved_to_another_receiver \
    'ids.iter().any(|it| self.was_steady(it, time))' 'self.was_steady(&ids[0], time)'
plant every-sender-is-steady falls_idle_or_was_never_steady \
    'ids.iter().any(|it| self.was_steady(it, time))' 'true'
suite=etg_receive file=receive/src/progress/mod.rs plant one-late-request-proves-nothing from_its_first_old_request_on \
    'are_all_late || is_last_late' 'are_all_late'
file=senders/src/awaiting.rs plant lost-machine-marks-for-long lost_with_a_steady_sender \
    'self.do_senders_leave && !silence.is_overdue' 'false'
file=planner/src/receivers/mod.rs plant failover-frees-the-log kept_until_some_receiver_is_reached \
    'self.record_unheard(times, faults)' '()'
file=planner/src/receivers/queues.rs plant queue-holds-pulling-back but_not_their_snapshots \
    'without_queues.since(self.confirmed) >= LONG_QUEUE_MILLIS_MIN' 'false'

file=leader/src/assignment.rs
plant shard-moves-before-its-new-home-is-ready an_assembler_that_leaves_is_asked \
    'node != home' 'false'
file=leader/src/event_loop.rs
plant leader-ignores-new-members 'six_machines_join a_lost_machine_expires' \
    'self.assignment.lock().unwrap().set_team(team)' 'drop(team)'
file=leader/src/leadership.rs
plant new-member-takes-the-lead 'a_lost_machine_expires_and_comes_back the_first_standby_alone' \
    'team.rank(it.0.node) < rank' 'false'
file=hold/src/outline.rs plant replied-calls-count-as-answered is_not_called_complete 'self.exit.map(|it| it.kind)' 'Some(ExitKind::Message)'
file=table/src/row.rs plant lossy-spans-hide-the-hold has_taken_its_hold_for_a_lossy_peer 'findings.lacks_lossy_span' 'false'
file=planner/src/learning/history.rs plant one-late-child-buys-any-wait one_late_follow_up_marks_at_most 'self.allowance.is_used_up()' 'false'
file=assembler/src/table/recovery.rs plant awaited-parts-are-called-missing a_part_that_new_shards_wait_for \
    'unfinished.contains(&window)' 'unfinished.is_empty() && false'

# Tenants.
file=table/src/routing.rs plant late-records-have-no-tenant late_records_keep_the_tenant \
    'tenant.clone()' 'Tenant::default()'
file=assembler/src/table/examining.rs plant failure-changes-the-tenant a_sampled_trace_keeps_its_tenant \
    'self.sampled_routings.get(&id)' 'None::<&Routing>'
file=assembler/src/table/exporting.rs plant tenants-share-one-limit a_flood_in_one_tenant \
    'plan.settings.tenant_attribute.is_some()' 'false'
# Early pieces.
file=assembler/src/table/listing.rs plant takeover-forgets-early-pieces each_span_of_a_held_trace_is_sent_once \
    'past.and_then(|it| it.rarities.as_ref()?.pieces.clone())' 'None'
file=core/src/early.rs plant exporter-trusts-pieces-that-it-has-missed each_span_of_a_held_trace_is_sent_once \
    'self.from <= first' 'true'
file=assembler/src/table/early.rs plant mark-has-no-span a_marked_trace_has_one_span_sent_again \
    'self.resent != Some(hash)' 'true'
file=table/src/row.rs plant growing-trace-gets-no-piece a_trace_that_keeps_growing_is_sent_in_pieces \
    'window.has_come(since.plus(GROWING_MILLIS))' 'false'
file=table/src/row.rs plant only-snapshots-are-pieces a_trace_that_is_held_already_gets_a_piece \
    'self.gets_a_piece(window, findings)' 'false'
file=assembler/src/table/examining.rs plant piece-repeats-the-sampled-trace a_piece_leaves_out_what_a_sampled \
    'match is_early_piece {
            true => (due, copies),
            false => (Due { exported_in: None, ..due }, &BTreeSet::new()),
        }' '(Due { exported_in: None, ..due }, &BTreeSet::new())'
file=table/src/early.rs plant change-of-tenant-is-not-noted a_trace_says_that_its_pieces_had_another_tenant \
    'self.tenant.as_ref() != Some(&notes.tenant)' 'false'

file=assembler/src/table/lateness.rs
plant a-fault-teaches-lateness 'has_delayed_follow_ups nor_after_one_senders_link' \
    'delay.own_millis > reach_millis' 'true'
plant a-long-cut-teaches-lateness a_time_without_cuts \
    'entered.start < self.entered_after(entered.end)' 'false'
plant own-times-teach-nothing outlast_its_request_during_a_fault \
    'delay.own_millis > reach_millis' 'false'
file=hold/src/decode.rs plant linking-groups-count-as-one a_second_group_that_only_links \
    'trace == facts.trace_id' 'false'
file=assembler/src/table/survey.rs
plant only-the-furthest-clock-is-ahead a_second_clock_that \
    'self.is_as_old_by_its_own_clock()' 'false'
plant only-the-furthest-clock-is-ahead '' 'self.may_have_a_copy_from_a_fast_clock()' 'false'

# Keeping on request.
file=leader/src/event_loop.rs plant a-new-leader-reads-no-requests a_request_waits_in_the_store \
    'self.known_requests.announce(&mut planner, it)' 'drop(it)'
file=leader/src/writing.rs plant the-last-plan-misses-a-request a_request_just_before_the_end \
    'self.with_sequel_for_requests(plan).await?' 'plan'
file=planner/src/keep_requests.rs
plant a-request-loses-its-later-pieces traces_that_are_over_come_promptly \
    'request.ids.drain(..request.ids.len().min(length - ids.len()))' '{ request.ids.truncate(length); request.ids.drain(..) }'
file=planner/src/keeping.rs
plant the-last-links-are-not-followed the_producers_of_a_failing_consumer \
    '(may_find_links || self.requests.is_any_waiting())' 'self.requests.is_any_waiting()'
file=table/src/records.rs
plant a-request-awaits-no-span a_trace_is_kept_if_it_begins \
    'self.requested_in() >= Some(plan.watched_from())' 'false'
file=assembler/src/table/keeping.rs
plant a-kept-trace-gets-no-row a_trace_that_is_asked_for_twice \
    'whereabouts.and_then(|it| it.trigger(plan, id))' 'None'
plant a-dropped-trace-is-not-resent an_error_trace_that_exporters_have_left_out \
    '!past.is_exported() || has_unsent_late' 'false'
plant unsent-late-records-stay-unsent late_records_that_the_limit_has_left_out \
    'past.routing.has_unsent_spans() && !past.routing.is_requested' 'false'
plant resent-late-records-come-with-the-failure late_records_that_the_limit_has_left_out \
    'routing.has_resent_late |= is_resent' '()'
file=assembler/src/table/resending.rs plant a-resent-trace-repeats-its-sampled-spans a_resent_error_trace_leaves_out \
    'routing.exported_in.map(|_| Exception::SentAsSampled)' 'None'
file=assembler/src/table/examining.rs
plant a-kept-trace-is-never-old keeping::a_trace_whose_start_has_left \
    'is_requested && kept.row.class() == Class::Sampled' 'false'
plant a-request-lapses-at-a-failure no_policy_drops_a_kept_trace \
    'if is_requested { TraceNotes::of_requested() } else { verdict }' 'verdict'
file=assembler/src/table/outputs.rs plant only-the-lookback-is-resent 'are_resent_from_the_store a_kept_trace_that_fails_has_had' \
    'has_left_lookback(it, table_of(plan))' 'false'
file=assembler/src/table/examining.rs
plant unsent-spans-count-as-exported sends_just_what_the_limit_has_left_out 'self.has_unsent_spans' 'false'
plant repeated-spans-are-charged is_charged_only_for_its_new_spans \
    'findings.spans.saturating_sub(self.repeated_spans)' 'findings.spans'
file=assembler/src/table/sparing.rs plant a-drop-is-final when_it_outgrows_its_drop \
    'panel.can_veto()' 'false'
file=assembler/src/table/links.rs plant links-are-followed-at-the-release the_links_of_a_held_trace \
    'kept.row.as_pending().is_some()' 'false'
file=assembler/src/table/links.rs plant all-links-are-followed no_more_than_128_links \
    'new.len() > room' 'false'
file=assembler/src/table/examining.rs plant a-link-alone-is-kept a_trace_that_is_only_linked_to \
    'findings.spans > 0' 'true'
file=assembler/src/table/keeping.rs
plant a-resent-trace-lacks-what-is-ahead a_trace_is_resent_whole_just_after \
    '!past.lacks(it)' 'false'
file=planner/src/table.rs plant the-lookback-passes-a-waiting-request the_lookback_stands_still \
    'errors_sent.min(self.requests.oldest_came_at())' 'errors_sent'
