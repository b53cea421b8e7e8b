# More bugs for `plant-bugs`, in the form of planted-bugs.sh. Each undoes a fix, and its name begins with that bug's number
# in journal/bugs. The fixes whose undoing is in planted-bugs.sh are listed in journal/undoing-the-fixes.md.

suite=scripted
file=assembler/src/table/search.rs
plant 14-giant-loses-its-past a_leaked_id_that_fails_late \
    'lacks(row, it, unowned)' \
    'lacks(row, it, unowned) && found.of(key).map(|it| u64::from(it.entries)).sum::<u64>() < 1 << 18'

file=table/src/row.rs
plant 31-large-trace-has-no-open-end a_large_trace_with_an_open_end \
    'findings.has_open_ends' 'findings.has_open_ends && !findings.is_large'

file=assembler/src/table/recovery.rs
plant 33-expired-records-are-not-read the_saved_tables_are_lost_after \
    'low_watermark.plans_from' 'low_watermark.window'
plant 33-expired-records-are-not-read '' 'from..self.plans_from.min(plan.window)' 'from..from'
plant 46-takeover-needs-every-part newer_than_the_checkpoint \
    'listing.plan.finished_below > window && !has_unsaved' 'false'

file=core/src/gap.rs
plant 34-shifted-positions-mark-nothing a_gap_tears_apart \
    'gap.position > Position(0)' 'plan.streams.iter().all(|it| it.read.start <= gap.position)'

file=leader/src/leadership.rs
plant 46-failing-leader-reads-no-gaps a_gap_is_accepted_while \
    'gaps.0.len() > driver.gaps.lock().unwrap().0.len()' 'false'

file=table/src/row.rs
plant 86-whole-giant-is-marked a_whole_trace_of_forty_thousand \
    'findings.is_unsearched' 'findings.is_large'
plant 234-shortened-hold-ignores-an-outage a_hold_that_is_shortened_in_an_outage \
    'revision.hold_shortened_at.unwrap_or_default()' 'revision.time.min(end)'

file=core/src/revision.rs
plant 87-short-hold-is-no-hold although_the_hold_is_no_longer \
    'hold.max(self.bounds.behind().millis)' 'hold'

file=assembler/src/table/rare.rs
plant 85-a-failed-look-is-over a_look_at_a_rare_trace_that_fails \
    'Some(Look { due: self.now.plus(self.reach_millis), ..look })' 'None'
file=assembler/src/table/worker.rs
plant 85-a-failed-pull-is-forgotten a_sampled_trace_that_cannot_be_pulled \
    'table.rare.make_up_for(std::mem::take(failed))' 'failed.clear()'
plant 85-no-part-has-the-samples-answers outlives_the_loss_of_any_reply \
    'self.sample.lock().unwrap().tallies.clone()' 'Tallies::default()'
file=assembler/src/table/sampling.rs
plant 85-a-new-table-takes-no-example 'survives_a_fault_whenever a_takeover_between_a_healthy_call' \
    'self.picks_max == 0 || self.thinning().recent_level > 0' 'self.is_on && self.level > 0'
plant 85-lost-picks-are-read-again does_not_make_each_window_of_a_backlog 'self.has_examples = self.may_miss_spans()' '()'
file=assembler/src/table/saving.rs
plant 85-looks-are-not-saved its_predecessor_had_left 'self.looks.clone()' 'Vec::new()'

suite=etg_assembler
file=assembler/src/table/rare.rs
plant 85-many-groups-take-all-turns leave_one_for_a_quiet_group 'u64::from(is_new)' '0'

suite=frozen
file=table/src/allowance.rs
plant 161-eight-errors-are-pulled-ahead snapshot_is_late_during_a_drain \
    'traces * u64::from(is_small)' 'traces.min(8) * u64::from(is_small)'

file=store/src/give_up.rs
plant 106-placeholder-makes-records-up held_trace_is_lost_after \
    'self.salvage_pages((window, shard), evidence, &mut header, &mut records).await?' 'false'
plant 106-placeholder-makes-records-up '' 'self.salvage_saved(plan, shard, &mut records).await?' 'false'
plant 106-placeholder-makes-records-up '' 'pending_from <= Some(window)' 'false'


# Unit tests.
suite=etg_planner
file=planner/src/receivers/interruption.rs
plant 192-any-clock-clears-a-mark a_restart_within_an_outage \
    'longest_wall_millis.saturating_add(LOSS_MILLIS_MIN)' 'u64::MAX'
file=planner/src/history.rs
plant 201-summaries-double takes_little_more_memory \
    'self.summaries.len() == self.summaries.capacity()' 'false'

file=planner/src/receivers/full_log.rs
plant 01-one-receivers-room-releases-all until_all_receivers_of_a_full_log \
    'self.now.since(since) < times.patience_millis' 'false'
plant 01-gap-marks-no-later-trace after_a_gap_is_accepted_traces \
    'Backoff::Sender.catch_up_millis(u64::MAX)' '0'
plant 01-small-disk-drains a_disk_of_under_a_minute \
    'self.shared.written_off_until.is_none()' \
    'self.shared.written_off_until.is_none() && !self.room_when_full().is_some_and(|it| it.is_limited_by_disk)'
plant 06-budget-follows-the-disk-at-once a_disk_that_has_less_room \
    'self.shared.budgets.iter().map(|it| it.1).max()' 'Some(room.budget_bytes.min(LogRoom::budget_within(room.limit_bytes)))'
plant 07-least-limit-counts however_long_a_receiver_with_a_small \
    'self.rooms().map(fitting).max()' 'self.rooms().map(fitting).min()'

file=planner/src/receivers/mod.rs
file=planner/src/receivers/interruption.rs plant 21-senders-can-go-to-a-draining-receiver a_receiver_that_drains_delays_nothing \
    '!it.saved.is_draining' 'true'
plant 30-any-replacement-ends-a-hang a_quick_replacement_at_another_address \
    'it.address() == Some(address)' 'true'

file=planner/src/receivers/process.rs
plant 240-old-fault-is-present a_dead_receivers_last_fault \
    'cut > last.last_cut + SILENT_CUTS_MIN' 'false'
plant 22-grpc-channels-never-back-off senders_on_a_grpc_library \
    'report.has_grpc_senders' 'false'

file=senders/src/outages.rs
suite=etg_senders plant 13-lookback-follows-one-outage overlapping_outages_back \
    'entered.since(during.start) <= self.patience_millis()' 'false'

file=planner/src/learning/history.rs
file=planner/src/learning/shares.rs plant any-lack-excuses excused_while_most_recent \
    '8 * (self.traces - self.answered) >= if was_so { 5 } else { 6 } * self.traces' 'was_so || self.traces - self.answered >= ENOUGH'

file=core/src/receiver.rs
plant 30-refusals-are-not-joined refusals_that_are_seconds_apart \
    'apart_millis <= next.millis + BACKOFF_MILLIS_FIRST' 'apart_millis <= next.millis'

file=table/src/row.rs
suite=etg_table plant 31-reach-runs-from-the-change each_mark_needs_its_cause \
    'grown_at.unwrap_or_default()' 'LogicalTime(0)'
suite=etg_table plant 31-hold-that-is-turned-off-marks-nothing because_the_hold_was_turned_off \
    'self.began_by(window.plan.revision.hold_ended_at)' 'false'

suite=etg_hold
file=conventions/src/ending.rs
plant 24-only-one-word-is-a-timeout awaited_only_if_it_says_that_it_timed_out \
    'has_one_of(name, &["timeout", "deadline"])' 'name == b"timeout"'
file=conventions/src/reasons.rs plant 24-only-one-word-is-a-timeout '' 'self.read_clause(&pieces.join(&b'"' '"'), peer)' '()'

suite=etg_receive
file=receive/src/lost_replies.rs
plant 12-lost-replies-are-forgotten 'a_fault_that_outlasts_the_senders_timeout the_fault_ends_only_with' \
    'now - at < self.patience' 'now - at < Duration::from_secs(10)'

suite=low_watermark
file=store/src/store.rs
plant 08-leader-plans-beyond-a-hole a_planner_does_not_go_on_beyond \
    'self.has_lost_plan(before).await?' 'false'
plant 08-search-stops-at-a-hole a_plan_far_beyond \
    'self.plan_after_a_lost_one(latest).await?' 'None'

# Real brokers.
suite=brokers
file=kafka/src/writable.rs
plant 02-stalled-partition-has-an-end while_its_replication_stalls \
    'high_watermark < log_end' 'false'
plant 02-any-replicas-are-enough while_too_few_replicas \
    'self.in_sync_count() >= needed.min(self.replica_count)' 'true'

file=kafka/src/client.rs
plant 34-cut-off-brokers-are-believed replicas_are_cut_off_together \
    'ids_in_touch.contains(&agreed.topic_id)' 'true'

# Real processes.
suite=program
file=log/src/writer.rs
plant 10-segment-number-is-used-again where_the_plans_have_read_already \
    'self.log.read_until(self.slot)' '0'
file=log/src/log.rs
plant 190-reports-are-not-heeded where_the_last_one_says_it_has \
    'reported_ends.into()' 'Default::default()'
file=log/src/writer.rs
plant 190-reports-are-not-heeded '' 'reported.unwrap_or(0)' '0'
file=store/src/give_up.rs
plant 106-saved-records-are-not-salvaged a_held_trace_outlives_a_part \
    '!(checkpoint.records_from..checkpoint.below).contains(&window)' 'true'

file=store/src/lost_plans.rs
plant 44-copy-of-a-plan-is-not-used single_plans_are_restored \
    'next.copy_of_previous().is_some()' 'false'

file=log/src/objects.rs
plant 45-bad-sector-passes a_segment_that_cannot_be_read \
    'read.is_err_and(|error| etg_store::is_of_the_medium(&error))' 'false'

file=export/src/otlp/mod.rs
plant 03-refused-trace-is-given-up 'a_trace_that_alone_fails calls_everything_invalid fails_two_requests_in_three' \
    'backlog.insert(Stretch { terms, ..it }.postponed(failures))' '_ = it'

file=etg/src/commands/up/supervisor.rs
plant 05-run-ends-before-its-exporter a_run_that_ends_succeeds_only_once \
    'self.await_forwarding(finished).await' 'Ok(())'

file=log/src/log.rs
plant 08-replaced-log-is-written nodes_neither_acknowledge \
    'self.id().await?.is_some_and(|id| id != expected)' 'false'

file=etg/src/node/identity.rs
plant 08-nodes-outlive-their-store nodes_neither_acknowledge \
    'found.id != manifest.id' 'false'
plant 08-nodes-outlive-a-restore 'put_back_object_by_object has_lost_its_newest_windows' \
    'matches!(is_put_back, Ok(true))' 'false'

file=assembler/src/table/recovery.rs
plant 08-newer-table-is-believed newer_than_the_windows_of_a_copy \
    'watchdog.during(is_of_lost_windows(store, &checkpoint, shard)).await?' 'false'

file=store/src/history.rs
plant 09-readers-take-any-store followers_stop_and_an_exporter \
    'Err(StoreError::Diverged("was replaced by a new one"))' 'Ok(())'
plant 09-readers-take-any-plans 'a_store_that_was_put_back' \
    'plan.checksum() == checksum' 'true'

file=etg/src/commands/receiver.rs
plant 10-receiver-ignores-the-plans where_the_plans_have_read_already \
    'newest_plan(&store).await' 'None'
plant 21-port-closes-at-once after_sigterm_a_receiver_is_not_ready \
    'args.drain / 5 * 2' 'Duration::ZERO'

file=index/src/record_index.rs
plant 15-expanding-record-is-skipped a_record_that_expands_greatly \
    'indexer.request.expansion.check_usual()' 'indexer.request.expansion.check_request(0).and_then(|it| it.map_or(Ok(()), |_| Err(Malformed::RecordExpandsTooMuch)))'

file=log/src/writer.rs
file=log/src/floors.rs plant 16-sealed-log-takes-requests all_that_is_acknowledged_while \
    'Err(StoreError::Unavailable("its store is being finished".into()))' 'Ok(())'

file=etg/src/node/following.rs
plant 16-store-ends-beside-a-receiver a_store_is_not_ended_beside \
    'live_receivers(&log, |_| true).await?.is_empty()' 'true'

file=export/src/otlp/mod.rs
plant 17-any-exporter-takes-the-checkpoint an_export_with_another_token \
    'saved.target != target' 'false'

file=etg/src/commands/accept_gap/mod.rs
plant 18-any-folder-is-the-streams nothing_is_given_up_because_the_wrong_folder \
    'search.check_files().await' 'anyhow::Ok(())'

file=query/src/lib.rs
plant 19-whole-index-folder-is-ours only_the_indexs_own_folder \
    'Some(self.0.source()?.index.folder.path().into())' 'Some(self.0.source()?.index.folder.path().parent()?.into())'

file=store/src/folder.rs
plant 20-any-name-is-ours a_repair_deletes_no_file \
    'own.contains(&name)' 'true'
plant 20-any-suffix-is-ours a_repair_deletes_no_file \
    'number.parse::<u64>().is_ok()' 'true'

file=receive/src/receiver.rs
plant 25-only-old-connections-count a_refusal_counts_also_on_a_connection \
    'matches!(rejected, Err(Refusal::Overloaded))' 'matches!(rejected, Err(Refusal::Overloaded)) && connection.is_proven()'

file=receive/src/lost_replies.rs
plant 27-silent-senders-are-idle 'cut_off_from_its_idle_senders cut_off_from_its_only_sender' \
    'self.sentinels.keys().filter_map(unanswered).min().unwrap_or(0)' '0'

file=assembler/src/table/examining.rs
plant 32-giant-is-not-remembered no_copy_of_a_giant_trace \
    'late_span_key(trace, hash)' 'late_span_key(trace, EntryHash(0))'
plant 32-giant-late-record-is-not-compared no_copy_of_a_giant_trace \
    'found.contains(it)' 'false'
plant 32-copies-with-one-start-are-kept no_copy_of_a_giant_trace \
    '!seen.insert(hash).map_err(SpillError::from)?' 'false'

file=status/src/followers.rs
plant 34-heartbeat-is-not-awaited a_run_without_follow_does_not_end_a_bucket \
    'Self::await_heartbeat(store, info).await?' 'None'

file=export/src/kafka/session.rs
plant 34-late-commit-is-not-fenced a_commit_that_arrives_after_its_own_retry \
    'connections()? == before' 'true'

file=assembler/src/node.rs
plant 50-shards-share-nothing stands_in_for_fifteen \
    'self.tables.shared_plan(window)' 'Arc::default()'

file=assembler/src/table/mod.rs
plant 50-shards-share-nothing '' 'self.let_go()' '()'
file=assembler/src/table/rows.rs
plant 50-shards-share-nothing '' '(2 * filter_bytes).min(MAP_BYTES_MAX)' 'MAP_BYTES_MAX'
plant 50-shards-share-nothing '' 'self.slots.shrink_to_fit()' '()'

file=query/src/follow/reading.rs
plant 92-part-is-not-fetched-again before_it_has_read_a_part_that_was_put_back \
    '!self.has_caught_up()' 'false'

# The later fixes of lost data.
suite=scripted
file=leader/src/reading.rs
plant 170-short-gap-is-no-outage 'a_short_outage_falls_within a_short_outage_passes_while' \
    'self.collectors().recall(open, gap).await' \
    'if gap.as_secs() < 5 { Availability::Steady } else { Availability::InDoubt }'
plant 170-no-collector-vouches 'a_time_without_a_leader_is_no_outage time_that_passed_in_silence a_quick_takeover_or_restart' \
    'self.collectors().recall(open, gap).await' 'Availability::InDoubt'

file=collector/src/lookout.rs
plant 170-collectors-vouch-for-anything 'a_short_outage_passes_while a_quick_restart_of_all_nodes is_added_and_fails_while' \
    'now - self.vouches_from < period' 'false'

file=stream/src/time.rs
plant 171-clocks-of-two-boots-are-compared no_wall_clock_shortens \
    'self.boot == earlier.boot' 'true'

file=planner/src/receivers/process.rs
plant 171-wall-clocks-measure-an-interruption 'is_restarted_with_a_clock_that_is_behind no_wall_clock_shortens' \
    'match self.previous {
            None => BACKOFF_SETTLED_MILLIS,
            Some(_) if self.elapsed_millis < ReceiverReport::SILENCE_MILLIS_MAX => 0,
            Some(_) => self.elapsed_millis,
        }' '0'

file=planner/src/planning.rs
plant 193-first-plan-needs-a-span 'no_collector_answers_before_the_first_plan is_down_that_has_read_nothing the_first_plan_outlasts' \
    'self.is_first_plan_due()' 'false'
plant 193-failure-makes-no-first-plan all_nodes_are_restarted_in_an_outage_before_the_first_plan \
    'self.stored.as_ref().is_none_or(|it| it.outages.open_since.is_none())' \
    'self.stored.as_ref().is_some_and(|it| it.outages.open_since.is_none())'
plant 193-failure-makes-no-first-plan '' 'self.is_first_plan_due()' 'false'

file=leader/src/event_loop.rs
plant 193-first-outage-is-not-dated as_old_as_the_store \
    'planner.date_first_outage(boot_time.since(made_at))' '()'
plant 193-a-wait-for-the-store-is-no-gap the_store_is_away_until_an_outage \
    'self.assembler.age()' 'std::time::Duration::ZERO'

file=leader/src/reading.rs
plant 193-collectors-are-not-asked are_down_until_an_outage_before_the_first_plan \
    'planner.is_first_watch()' 'false'

file=log/src/writer.rs
plant 190-held-slot-is-taken 'a_newcomer_leaves_the_slot so_does_one_that_writes_as_soon that_is_deleted_at_once
    shares_its_slot_writes_into_no_hole nor_does_one_that_has_just_written' \
    'self.announcer.is_reporting() && self.claim != Some(floors.newest_claim(self.slot))' 'false'
plant 190-held-slot-is-taken '' 'self.is_lost(next.segment).await?' 'false'
plant 190-own-number-is-used-again a_write_that_it_has_given_up 'it.1.contains(&at.segment)' 'false'
plant 190-old-holder-is-not-fenced-off that_is_taken_for_dead '!self.is_fenced_off(&self.floors)' 'true'

file=planner/src/receivers/mod.rs
suite=frozen
plant 238-any-receiver-may-have-written segment_is_fetched_often \
    'claimants.map(|it| (it.used_slot(), it.saved.process)).collect()' \
    'self.known.values().map(|it| (it.report.map(|it| StreamId(it.written.slot)), it.saved.process)).collect()'
suite=scripted

file=planner/src/indexing.rs
plant 190-superseded-writer-is-trusted hide_a_request_of_its_successor \
    'self.cuts.receivers.may_be_superseded(stream, cursor.check)' 'false'
plant 190-nothing-notices-a-takeover lost_its_slot_in_a_rest \
    'self.cuts.receivers.may_be_superseded(stream, cursor.check)' 'false'
file=log/src/writer.rs
plant 190-nothing-notices-a-takeover '' '(is_lost || self.is_fenced_off(&floors))' 'is_lost'

file=log/src/reader.rs
plant 190-replaced-segment-passes the_last_report_shows_in_part \
    'log.is_segment_replaced((self.slot, previous), check).await.map_err(unavailable)?' \
    'log.is_segment_replaced((self.slot, previous), check).await.map_err(unavailable)?.map(|_| false)'

file=log/src/source.rs
plant 190-reported-ends-are-not-read halts_at_a_reported_end \
    'found.max(reported.get(stream.index()).copied().unwrap_or(0))' 'found'

file=planner/src/cutting.rs
plant 190-idle-slots-are-not-checked halts_at_an_idle_slot \
    'is_due && is_idle' 'false'

file=log/src/damage.rs
plant 190-reports-show-no-damage only_a_report_shows \
    'reached.max(reported)' 'reached'

file=leader/src/writing.rs
plant 241-old-settings-are-stored indexes_nothing_new_with_the_old \
    'self.has_used_old_settings().await?' 'false'

file=collector/src/lookout.rs
plant 221-nobody-vouches-for-a-new-stream added_during_a_takeover_delays_no_trace \
    '*known..stream_count.min(known.saturating_add(NEW_STREAMS_MAX))' '0..0'

file=planner/src/receivers/full_log.rs
plant 07-small-size-holds-the-output one_receivers_small_size_does_not \
    'self.had_more_room()' 'false'

suite=frozen
file=assembler/src/table/nearness.rs
plant 280-short-log-hides-a-gap 'short_log_drops_past_a_gap gap_takes_in_trimmed_segments' \
    'has_overlap || is_remembered' 'has_overlap'

file=rpc/src/dispatch/collectors.rs
plant 222-one-report-names-nothing never_named_by_one_collector_of_two \
    'change.filter(|_| self.peers.share_their_streams)' 'change.filter(|_| false)'

file=planner/src/receivers/interruption.rs
file=senders/src/model.rs plant 159-full-log-is-not-dated-back retry_after_a_lost_receiver_meets_a_full_log \
    'self.outages.retries_at(left, self.reach_millis, |_| true)' 'Retries::none(left)'

file=senders/src/outages.rs
file=senders/src/losses.rs plant 158-any-clock-clears-an-error fast_clock_hides_a_bucket_outage \
    '*ended_by < trace.error_after' 'true'

file=planner/src/receivers/mod.rs
file=planner/src/receivers/mod.rs plant 163-no-sender-is-stranded senders_can_reach_only_a_refusing_receiver \
    'self.record_stranded(times, faults)' '()'

suite=log
file=source/src/block_reader.rs
plant 162-new-block-is-made-of-a-copy a_new_block_is_not_made_of_a_deleted \
    'self.source.forget(interval)' 'false'
plant 162-copy-makes-a-block-seem-changed does_not_take_a_block_for_changed \
    'self.source.forget(&block.interval())' 'false'

file=log/src/rescue.rs
plant 190-lost-run-is-not-occupied within_a_run_that_is_given_up \
    'self.occupy(slot, run).await?' 'Vec::new()'

file=log/src/writer.rs
plant 190-reported-number-is-used-again far_beyond_a_reported_end \
    'end.segment < reported' 'false'
plant 190-unreported-number-is-used-again far_beyond_a_reported_end \
    'reported.saturating_add(UNREPORTED_SEGMENTS_MAX)' 'reported'
file=log/src/view.rs plant 290-slow-reads-are-believed only_after_the_fence_has_fallen \
    'began.elapsed() < READ_TOGETHER_WITHIN' 'true'

file=log/src/damage.rs
plant 290-new-segments-are-given-up a_wiped_slot_is_given_up_only \
    'self.segments_from(slot, floor.saturating_sub(1)).await?.is_empty()' 'true'
plant 290-fence-falls-with-the-floor only_after_the_fence_has_fallen \
    '2 * READ_TOGETHER_WITHIN' 'Duration::ZERO'

suite=etg_planner
file=planner/src/receivers/mod.rs
file=planner/src/receivers/failures.rs plant 171-unseen-absence-marks-nothing an_unseen_absence_beside \
    'bound_millis >= LOSS_MILLIS_MIN' 'false'

file=planner/src/receivers/full_log.rs
plant 07-small-receiver-holds-the-output holds_traces_only_while_it_goes_on \
    'self.had_more_room()' 'false'
file=senders/src/model.rs plant 07-small-receivers-senders-are-not-awaited holds_traces_only_while_it_goes_on \
    'self.outages.prolong_refusals(self.full_log_backoff, during.clone(), 0)' '()'

suite=etg_receive
file=receive/src/run_queue.rs
plant 230-run-queue-is-not-watched many_short_tasks_hold \
    'queued_at.elapsed() * TURNS_PER_REQUEST' 'Duration::ZERO'
plant 230-age-of-an-upload-is-ignored an_upload_that_takes_many_turns \
    'uploads.charge(since.elapsed(), ends_turn)' 'uploads.charge(since - since, ends_turn)'
plant 230-short-turns-do-not-add-up charged_for_short_turns \
    'it.held_up + waited' 'waited'
plant 230-stalled-senders-hold-traces stalled_ones_and_short_requests \
    '*spent < connection.body_bytes() + u64::from(CONNECTION_BUFFER_BYTES)' 'true'

suite=etg_kafka
file=kafka/src/batch.rs
plant 210-offset-deltas-are-believed wrong_offset_deltas \
    'self.offsets.start.saturating_add(delta).min(last_possible).max(*next_offset)' \
    'self.offsets.start.checked_add(delta).filter(|it| self.offsets.contains(it)).ok_or_else(malformed)?'

file=kafka/src/hung_writes.rs
plant 233-further-writes-do-not-count writes_hang_until \
    'last.0 != end' 'false'

file=kafka/src/connection.rs
plant 233-any-metadata-is-read beyond_the_limit \
    'self.reply_bytes_max = bytes_max' '()'

suite=brokers
file=kafka/src/deposed.rs
plant 233-deposed-leader-is-not-asked writes_hang_at_its_old_leader \
    'self.hung_at(node_id, &broker, metadata).await' 'io::Result::Ok(Vec::new())'
plant 233-other-topics-do-not-count a_write_to_another_topic_hangs \
    'elsewhere > 0' 'false'
plant 233-pause-hides-a-hung-write a_write_to_another_topic_hangs \
    'self.hung_before(node_id, &broker)' 'Vec::new()'
plant 233-move-hides-a-hung-write a_write_to_another_topic_hangs \
    'dead.extend(self.claimants.lock().unwrap().keys().map(|&id| (id, None)))' '()'
plant 233-refused-writes-do-not-count its_old_leader_refuses_writes \
    'refusal.kind() != ELECTION' 'false'

file=kafka/src/other_topics.rs
plant 233-hidden-topics-do-not-count topics_are_hidden \
    'Self { epochs, led: topics.collect(), are_some_hidden }' 'Self { epochs, led: topics.collect(), are_some_hidden: false }'

file=kafka/src/client.rs
plant 233-new-collector-finds-no-dead-broker writes_hang_at_its_old_leader \
    'DescribeClusterRequest::default().with_include_fenced_brokers(true)' 'DescribeClusterRequest::default()'

suite=program
file=etg/src/commands/accept_gap/plans.rs
plant 44-no-rewind-saves-traces damaged_in_the_parts_of_lost_plans \
    'self.tail_that_saves_traces(&runs).await?' 'None'
plant 44-only-headers-are-read damaged_in_the_parts_of_lost_plans \
    'self.store.has_damaged_traces(run).await?' 'false'
plant 44-provisional-gap-stays if_the_command_is_interrupted_and_run_again \
    'self.replace_tables().await?' '()'
plant 44-old-tables-are-kept whose_postings_were_saved \
    'self.store.delete_tables_beyond(WindowId(0)).await?' '()'
plant 44-trimmed-log-passes set_aside_only_with_yes \
    'self.what_streams_lack(tail.start).await?' 'None'
plant 44-lost-segment-passes segment_is_lost_in_the_middle_of_the_log \
    'it.end > from.offset' 'false'
file=etg/src/commands/accept_gap/assemblers.rs plant 44-running-assembler-passes 'not_listed_again_beside_an_assembler beside_an_assembler_that_uses_tls' \
    '!is_running' 'true'
plant 44-old-stand-ins-are-kept stand_ins_that_a_rewind_makes_needed \
    'self.store.delete_stand_ins_needed_by(&oldest).await?' '()'
plant 44-freed-start-is-read 'a_file_whose_start_was_freed first_whole_record' \
    'self.gap_for_freed_starts().await' 'anyhow::Ok(None)'
plant 44-lost-plan-blames-the-streams takes_no_yes \
    'store.intact_plan(table.pending_from).await?' 'Some(store.existing_plan(table.pending_from).await?)'
plant 180-gap-outlives-its-windows 'files_can_be_planned_anew from_before_such_a_gap' \
    'self.withdraw_gaps().await?' 'false'

file=store/src/gaps.rs
plant 180-any-gap-is-withdrawn such_a_gap_stays \
    'self.names_of(&(window..WindowId(u64::MAX))).await?.is_empty()' 'true'

file=store/src/lost_plans.rs
plant 44-lost-parts-are-not-salvaged a_trace_of_a_lost_part_does_not_come_again \
    'self.saved_releases(sharding, &windows).await?' 'BTreeMap::new()'

file=leader/src/event_loop.rs
plant 44-last-stand-in-lists-the-blocks still_gets_late_records \
    'first_lost.unwrap_or(window)' 'window'

file=store/src/rewind.rs
plant 44-rewound-windows-are-unreadable 'set_aside_only_with_yes starts_over_keeps_its_traces' \
    'self.complete_folder(manifest, rewind).await?' 'self.delete(&UNFINISHED.into()).await?'
plant 44-interrupted-rewind-is-forgotten if_the_rewind_is_interrupted \
    'self.unfinished_rewind().await?.filter(|it| first <= it.first)' 'None::<Rewind>'

file=log/src/rescue.rs
plant 190-new-segments-are-not-copied gets_the_number_of_a_planned_segment \
    'intact.is_empty() || floors.is_sealed' 'true'

file=receive/src/backlog.rs
plant 230-wait-in-the-backlog-is-ignored in_the_backlog_behind_strangers \
    'self.receiver.appender.note_unread_wait(opened_at.elapsed())' '()'
plant 230-wait-in-the-backlog-is-ignored '' 'opened_at.elapsed() >= WAIT_MAX' 'false'
plant 230-full-backlog-is-no-refusal finds_the_backlog_full \
    'tcp::was_backlog_full(self.listener.as_raw_fd())' 'false'
plant 230-silent-strangers-keep-their-grace until_it_times_out \
    'tcp::is_silent(socket.as_raw_fd())' 'false'
plant 230-silent-strangers-keep-their-grace '' 'grace_after(opened_at.elapsed())' 'GRACE'

file=receive/src/uploading.rs
plant 49-paused-sender-is-a-stranger 'is_evicted_too evicts_that_retry' \
    'self.has_credentials && !has_timed_out' 'false'
plant 49-eviction-awaits-no-retry evicted_during_a_pause \
    'self.appender.await_retry()' '()'

file=log/src/reporter.rs
plant 49-two-evictions-are-not-joined two_evictions_that_are_far_apart \
    'millis(notes.broken_off_for)' '0'

file=receive/src/server.rs
plant 49-closed-connection-is-not-watched closed_for_room \
    'lingering::close(socket, &receiver)' '()'

file=etg/src/commands/accept_gap/mod.rs
plant 290-receivers-are-not-fenced receivers_are_fenced_off \
    'log.fence(origin.id, &damage).await?' 'true'
plant 290-floor-stays-within-the-gap acknowledged_into_the_gap_of_a_wiped \
    'damage.give_up_below(gaps.resume_at(slot))' '()'

# The fixes of wrong answers.
file=etg/src/commands/show/absence.rs
plant 54-passed-position-is-proof show_calls_no_trace_healthy \
    'found.is_passed && reach.is_some()' 'found.is_passed'
plant 54-new-rules-apply-to-old-spans show_calls_no_trace_healthy \
    'lasting_rules(store, manifest, progress).await?' 'None::<Vec<Rule>>'
plant 54-deleted-error-is-no-error show_does_not_call \
    'found.is_trimmed && !has_all_output' 'false'

file=etg/src/commands/show/in_streams.rs
plant 54-topic-is-searched-from-zero show_searches_what \
    'flags.config.clients(address, manifest)?.offsets(Edge::Start).await?' 'Vec::new()'

file=etg/src/commands/cat/mod.rs
plant 56-tree-ignores-late-records cat_calls_no_trace_complete \
    'has_late.then(|| late.clone())' 'None.filter(|_| has_late)'

file=etg/src/reader_reports.rs
plant 184-reader-reports-no-damage 'the_status_names_an_old so_it_does_after_show' \
    'timeout(STORE_TIMEOUT, store.report_damage(command, damage, fastrand::u64(..))).await' 'Ok(Ok(()))'

file=trace/src/span.rs
plant 57-fields-are-not-searched every_tag_that_jaegers \
    '&self.fields' '&self.fields[..0]'

file=query/src/index/late.rs
plant 57-trace-stays-in-its-group a_late_error_moves \
    'loaded.decoder(format).trace(loaded.items(format))' 'loaded.decoder(format).trace(loaded.items(format).take(row.spans as usize))'

file=query/src/index/load.rs
plant 57-any-padding-is-the-same-id an_id_of_lines \
    'format != Format::Lines' 'true'
plant 61-further-records-are-not-counted any_number_of_late_records \
    'further.spans + spans' 'further.spans'

file=etg/src/commands/verify.rs
plant 131-hole-is-no-trimming not_called_wrong_once_the_start \
    'has_freed_start(folder, manifest)?' 'false'

file=etg/src/commands/accept_gap/mod.rs
plant 130-lost-settings-are-not-found 'gaps::damaged_settings a_deleted_revision' \
    'search.give_up_settings().await?' 'false'
plant 133-spares-are-not-used a_damaged_manifest_gap \
    'store.restorable().await?' 'Vec::new()'
plant 133-low-watermark-is-not-mended a_lost_low_watermark \
    'search.store.mend_low_watermarks().await?' 'false'

file=status/src/observer.rs
plant 63-finished-store-has-lost-nothing the_status_of_a_finished_store_says \
    'stored.has_given_up' 'false'

file=etg/src/settings/change.rs
plant 65-absent-setting-is-kept what_is_taken_out_of_the_file \
    'history.last_file(&file.named)' 'Values::default()'

file=otlp/src/weight.rs
plant 135-estimate-stops-early deeply_nested_maps \
    'of_message(inner, bytes, depth + 1)' \
    'if depth + 1 == crate::schema::DEPTH_MAX { ELEMENT_BYTES * bytes.len() / 2 } else { of_message(inner, bytes, depth + 1) }'

file=etg/src/node/ending.rs
plant 185-any-call-is-believed well_framed_garbage \
    'self.node.call(call).await' \
    '{ planned.inspect(|&it| self.store.note_plan(WindowId(it))); self.node.call(call).await }'

suite=etg_trace
file=trace/src/origin.rs
plant 55-handled-error-is-the-origin a_handled_error_is_not_the_origin \
    'has_succeeded || is_reply || is_handled()' 'is_reply'

suite=planner
file=planner/src/clock.rs
plant 80-clock-runs-on-at-once the_clock_gains_no_time \
    'time.0.min(1)' '0'

suite=reference
file=reference/src/check.rs
plant 91-only-the-first-copy-counts identical_otlp_spans_count_once \
    'self.expected.has_reach_in_time' 'false'

suite=etg_planner
file=planner/src/receivers/process.rs
plant 110-old-report-is-fresh although_the_clock_stands_still \
    'report.uptime_millis <= last.uptime_millis' 'false'

file=planner/src/receivers/mod.rs
plant 115-late-report-undoes-a-replacement arrives_after_its_replacements \
    'it.0.started_at > made_at' 'false'
plant 59-wall-clocks-tell-the-replacement a_replacement_whose_clock_is_behind \
    'last_cut(it) <= next.saved.first_cut + OVERTAKEN_CUTS_MAX' \
    'unreplaced[*it].report.map(|it| it.made_at()) <= next.report.map(|it| it.started_at)'
plant 235-rewind-marks-nothing a_rewind_marks_the_backlog \
    'self.judge_rewind(reports, times, faults)' '()'
plant 261-late-report-counts-as-fresh a_report_that_comes_late \
    'self.now.since(it.made_by)' 'self.now.since(it.heard_at)'

file=planner/src/receivers/rewind.rs
plant 235-no-report-is-ever-deleted a_rewind_marks_the_backlog \
    'newest < complete_until' 'true'
plant 235-every-rewind-marks a_rewind_marks_the_backlog \
    'newest < complete_until' 'false'

file=planner/src/receivers/full_log.rs
plant 260-late-draining-goes-unnoticed an_operator_hears_of_a_full_log \
    'since < outages.end()' 'false'

file=table/src/row.rs
suite=etg_table plant 62-first-reach-is-before-the-lookback no_span_began_before \
    'from == LogicalTime(0)' 'false'

suite=etg_export
file=export/src/otlp/http.rs
plant 134-path-follows-the-query the_path_for_traces \
    'url.set_path(&path)' '*url = Url::parse(&format!("{}{PATH}", url.as_str().trim_end_matches("/").trim_end_matches(PATH))).unwrap()'

suite=etg_rpc
file=rpc/src/dispatch/peers.rs
plant 151-silent-minority-is-awaited a_silent_minority \
    'witnesses.confirm(&errors, attempts.len())' 'false'

file=assembler/src/plan_log.rs
suite=etg_assembler plant large-plans-are-read-one-by-one the_cache_has_room_for_none \
    'at_once.unwrap_or(0).clamp(LARGE_READS_AT_ONCE, READS_AT_ONCE_MAX)' 'at_once.unwrap_or(0).clamp(1, READS_AT_ONCE_MAX)'
suite=etg_assembler plant 211-read-ahead-is-timed an_assembler_stalls_while \
    'self.store.existing_plan(window).await' 'self.watchdog.during(self.store.existing_plan(window)).await'

suite=etg_store
file=store/src/reading.rs
plant 211-busy-caller-blames-the-disk a_read_does_not_hang \
    'tokio::time::timeout(HANG_MIN / TICKS, &mut read).await' \
    'match tokio::time::timeout(HANG_MIN, &mut read).await { Err(_) => return None, read => read }'

suite=etg_status
file=status/src/nodes.rs
plant 231-receiver-is-blamed put_down_to_a_slow_store \
    'verdict.condition == Condition::ReceiverOutage' 'false'
plant 63-dead-collectors-are-a-backlog with_all_collectors_dead \
    'collectors.all(|node| node.state == NodeState::Unreachable)' 'false'

file=status/src/receivers.rs
plant 261-status-ignores-a-late-report whose_report_has_come_late \
    'it.is_overdue' 'false'

file=planner/src/room.rs
plant 260-only-a-stopped-log-is-named the_ways_on_are_named \
    'self.is_stopped || self.is_draining_late' 'self.is_stopped'

# Bugs that no scripted scenario reaches.
suite=etg_rpc
file=rpc/src/dispatch/peers.rs
plant parts-are-hedged a_long_part_is_not_made_twice \
    'matches!(call, Call::Assemble { .. })' 'false'
plant hedges-have-no-budget hedged_only_a_few_at_a_time \
    'Throttle::new(8 + nodes.len() / 2, HEDGE_INTERVAL)' 'Throttle::new(1 << 30, HEDGE_INTERVAL)'

suite=etg_planner
file=planner/src/cuts.rs
plant failed-requests-are-a-stall a_whole_reach_after_any_failure \
    'query.has_failed = true' 'query.has_failed = false'
plant open-outage-is-not-inherited only_the_last_planner_has_seen \
    'self.outages.open_since.is_some()' 'self.outages.open_since.take().is_some() && false'

file=planner/src/clock.rs
plant short-pause-counts a_pause_of_the_planner_takes_no_time \
    'since > 2 * TICK' 'false'

file=planner/src/watch.rs
plant outage-before-the-first-plan-is-forgotten a_store_without_a_plan_has_a_gap \
    'heard.is_none().then_some(0)' 'Some(0)'
plant every-takeover-is-long a_little_behind_hides_no_gap \
    'by_plan.into_iter().chain(heard).fold(BACKOFF_SETTLED_MILLIS, Ord::min)' 'by_plan.unwrap_or(0)'

file=senders/src/outages.rs
suite=etg_senders plant absence-looks-back-no-further in_an_absence_the_lookback \
    'it.during.start.max(entered.minus(it.delay_millis_max()))' 'entered'

file=table/src/row.rs
suite=etg_table plant released-blocks-are-wanted-again wants_only_the_blocks \
    'block.window() >= self.wants_from()' 'true'
suite=etg_table plant snapshots-are-written-again shown_again_only_if_it_has_grown \
    'pending.shown.is_none_or(|(_, spans)| spans < findings.spans)' 'true'

file=planner/src/receivers/process.rs
file=senders/src/model.rs plant failed-receiver-is-no-outage 'in_the_last_moment_of_the_reach a_quick_restart_delays' \
    'self.outages.begin_failover(outage(OutageKind::Failover, end, None))' '()'
plant later-refusals-mark-nothing for_as_long_as_senders_are_refused \
    'report.refused_requests.saturating_sub(last.refused_requests)' '0'

file=core/src/plan.rs
suite=etg_table plant old-lookback-is-forgotten a_lookback_was_raised_twice \
    'self.revision.kept_millis.unwrap_or(0)' '0'

suite=program
file=leader/src/event_loop.rs
plant 235-rewind-forgets-faults keeps_its_mark_if_its_window \
    'gaps.rewound_to() == Some(next_window)' 'false'

file=etg/src/commands/verify.rs
plant 60-an-amount-is-checked retention_that_runs_during_the_check \
    'cat::copy(&mut so_far, &mut io::sink()).await?' \
    '{ let mut all = Vec::new(); let is_all = cat::copy(&mut so_far, &mut all).await?; COUNTED.set(all.len() as u64).unwrap(); is_all }'
plant 60-an-amount-is-checked '' 'output.until(so_far.awaited())' 'output'
plant 60-an-amount-is-checked '' 'expected.check(&mut reader)?' 'expected.check(reader.by_ref().take(*COUNTED.get().unwrap_or(&u64::MAX)))?'
echo 'static COUNTED: std::sync::OnceLock<u64> = std::sync::OnceLock::new();' >>"crates/$file"

file=etg/src/commands/reconfigure.rs
plant 62-no-cut-is-awaited once_the_reach_is_shortened \
    'await_times(&store, plan, &settings).await?' 'plan'

file=query/src/index/period.rs
plant 62-future-hides-the-present a_clock_that_is_ahead_hides \
    'recent.map_or(newest_second, |second| second.min(newest_second))' 'newest_second'

file=etg/src/commands/up/services.rs
plant 63-any-variables-pass a_run_does_not_start_with_variables \
    'Forwarder::all(&self.forward_to).iter().try_for_each(Forwarder::check)' 'anyhow::Ok(())'

file=etg/src/commands/check.rs
plant 63-any-receiver-passes a_check_fails_a_file \
    'receiver.check(args.offline)' 'anyhow::Ok(())'

file=status/src/snapshot.rs
plant 63-empty-lines-are-spans empty_lines_are_not_counted \
    'totals.spans.saturating_sub(totals.empty_lines)' 'totals.spans'

file=etg/src/commands/show/absence.rs
plant 64-held-trace-awaits-the-reach show_gives_no_false_reason \
    'Completeness { is_arriving: true, ..Completeness::default() }.headline()' \
    'Completeness { is_arriving: true, ..Completeness::default() }.sentences().concat()'

file=rpc/src/dispatch/collectors.rs
plant 182-slow-try-hides-the-failure the_status_keeps_naming \
    'at.elapsed() < FAILURE_KEPT' 'false'

file=status/src/observer.rs
plant 183-absent-receiver-is-no-cause overdue_for_an_absent_receiver \
    'detail.absence_warning.clone().into_iter()' 'None.into_iter()'

# Fixes of security, and of stops that do not end by themselves.
file=receive/src/access.rs
plant 40-faulty-file-keeps-the-tokens a_token_that_is_removed \
    'tokens.retain(|token| token.len() >= TOKEN_BYTES_MIN)' 'return Err(error)'
plant 40-other-encoding-keeps-the-tokens a_token_that_is_removed \
    'String::from_utf8_lossy(&bytes)' 'std::str::from_utf8(&bytes)?.into()'

file=leader/src/leadership.rs
plant 43-any-node-comes-first misplaced:: \
    'health.key == Some(member.key)' 'true'

file=leader/src/retention.rs
plant 114-log-gets-no-room-to-grow leave_room_for_the_log \
    'growth_bytes.min(disk.total_bytes / GROWTH_DIVISOR)' '0'
plant 114-log-gets-no-room-to-grow '' 'log.is_limited_by_disk && log.is_tight()' 'false'

file=assembler/src/table/held.rs
file=assembler/src/table/mod.rs plant 116-released-spans-need-room a_held_trace_does_not_keep_the_log \
    'self.rows.pending_bytes()' 'u64::MAX'

suite=log
file=log/src/writer.rs
plant 152-refused-size-is-asked-for-ever large_request_was_refused \
    'tried_at.elapsed() >= REFUSED_KEPT' 'false'

suite=etg_store
file=store/src/disk.rs
plant 37-inodes-are-no-room a_disk_is_as_full \
    'std::cmp::min_by_key(self.blocks, self.inodes, |it| it.free_bytes)' 'self.blocks'

suite=scripted
file=store/src/retention.rs
plant 67-retention-waits-for-held-traces retention_does_not_wait_for_held \
    'unneeded_below(plan, newest)' \
    '{ let short = newest.table.as_ref().filter(|it| it.kept_millis.is_some());
        unneeded_below(plan, newest).min(short.map_or(plan.window, |it| it.pending_from)) }'

suite=frozen
file=planner/src/machine.rs
plant 155-failed-trimming-is-ignored idle_leader_cannot_trim \
    'self.has_trimming_failed = true' '()'

suite=etg_rpc
file=rpc/src/dispatch/peers.rs
plant 213-no-new-reason-is-logged 'a_silent_node_that_then_refuses with_the_wrong_certificate' \
    'state.logged_reason != hash(reason)' 'false'

suite=scripted
file=receive/src/receiver.rs
plant 220-stragglers-are-not-awaited at_the_end_of_a_drain \
    'self.appender.abandon_senders()' '()'

suite=program
file=etg/src/commands/receiver.rs
plant 220-no-straggler-is-watched-for a_drain_has_not_moved \
    'args.drain / 3' 'Duration::ZERO'

file=receive/src/stragglers.rs
plant 220-any-sender-is-a-straggler has_moved_leaves_the_stop \
    'self.watched_from.get().is_some_and(|&it| it <= connection.admitted_at)' 'true'

file=receive/src/backlog.rs
plant 230-grace-never-shrinks strangers_that_have_begun_a_request \
    'grace_after(opened_at.elapsed())' 'GRACE'

file=etg/src/commands/accept_gap/stretches.rs
plant 330-holes-are-not-measured listed_again_between_two_gaps \
    'manifest.topic.is_some() && manifest.input == Format::Lines' 'false'

file=etg/src/commands/assembler.rs
plant 201-any-number-of-streams-fits outgrows_an_assemblers_memory \
    'assembler.with_streams_max(streams_max)' 'assembler'

file=store/src/output.rs
plant 95-readers-get-whole-resources do_not_copy_a_large_resource \
    'Some(abridger)' 'None'

file=query/src/index/build/common.rs
plant 95-tags-are-indexed-for-each-trace index_its_many_attributes \
    'terms.len() > REPEATED_TAGS_MAX' 'false'

suite=etg_receive
file=receive/src/turns.rs
plant 230-strangers-take-no-turns waits_for_one_stranger \
    '!connection.is_unknown() || connection.is_given_up()' 'true'

file=receive/src/connections.rs
plant 230-grace-runs-in-the-queue uses_up_no_grace \
    'activity.turns < SAFE_TURNS' 'false'
plant 230-any-crowd-is-a-flood not_for_a_crowd \
    'table.ended_unknown > self.limit / 2' 'true'

suite=etg_kafka
file=kafka/src/unzstd/mod.rs
plant 51-zstd-batch-is-held a_large_batch_is_freed \
    'self.compressed.len() > self.budget.batch_bytes_max' 'false'

file=kafka/src/unsnappy.rs
plant 51-snappy-batch-is-held never_held_beside_its_content \
    'bytes <= self.small_bytes_max' 'true'

suite=scripted
file=assembler/src/table/recovery.rs
plant 236-records-without-plans-are-not-read the_records_that_still_count \
    'from..self.plans_from.min(plan.window)' 'from..from'

suite=frozen
file=assembler/src/table/survey.rs
plant 62-outage-lengthens-a-filling-lookback copy_of_a_forgotten_span \
    'self.least_lookback_millis' 'self.lookback_millis'

suite=program
file=etg/src/commands/accept_gap/mod.rs
plant 44-freed-start-after-a-rewind-is-not-found without_its_newest_plans \
    'search.give_up_freed_starts().await?' 'false'

file=etg/src/commands/accept_gap/plans.rs
plant 44-lines-are-rewound-past-a-freed-start then_refuses_and_sets_nothing_aside \
    'self.check_lines_go_on_from(&self.store.existing_plan(WindowId(last_kept)).await?).await?' '()'

file=source/src/truncated.rs
plant 44-shared-segment-is-read-to-its-end shares_with_a_later_one \
    'from.skip_bytes < end.skip_bytes' 'false'

file=etg/src/node/suspension.rs
plant 343-suspension-goes-unnoticed 'suspension::a_sender_that suspension::the_writers suspension::a_node_that_was_stopping' \
    'it >= SUSPENSION_MIN' 'false'

file=etg/src/commands/accept_gap/stretches.rs
plant 330-shared-record-is-measured-whole the_second_gap_has_a_shared_record \
    'needed.until.1.offset.clamp(hole.start, hole.end)' 'hole.start'

suite=scripted
file=planner/src/reconfiguring.rs
plant 234-reach-is-shortened-at-once a_reach_that_is_shortened_in_an_outage \
    'is_after_change(outages.due_at_the_earliest(indexed_until, queue_millis))' 'true'
plant 234-lookback-is-shortened-at-once a_lookback_that_is_shortened_in_an_outage \
    'self.revision.time <= due' 'true'

suite=frozen
file=planner/src/table.rs
plant 237-parts-are-released-before-a-plan-clears-them repair_needs_an_earlier_part \
    'saved_below.max(recorded_below.unwrap_or_default())' 'if has_unsaved { saved_below } else { plan.window }'

file=planner/src/cuts.rs
plant 239-no-cut-is-timed-for-an-outage wait_is_just_too_long_after \
    'self.outages.next_over_at(requested, it)' 'None'

# The chart is not compiled, so each of its bugs gets a copy of it, and the tests choose that.
# plant_in_chart NAME TESTS TEMPLATE RIGHT WRONG changes every place in TEMPLATE.
suite=deploy
file=etg/tests/deploy.rs
plant_in_chart() {
    local template=deploy/$1/templates/$3 source
    cp -r deploy/chart "deploy/$1"
    source=$(<"$template")
    if [[ $source != *"$4"* ]]; then
        echo "$1 NO LONGER APPLIES to $3"
        status=1
    fi
    printf '%s\n' "${source//"$4"/"$5"}" >"$template"
    plant "$1" "$2" 'format!("{DEPLOY}/chart")' "format!(\"{DEPLOY}/$1\")"
}
plant_in_chart 66-readers-keep-the-old-store an_upgrade_to_another_store readers.yaml 'sha256sum' 'kindOf'
plant_in_chart 66-upgrade-reconfigures-nothing an_upgrade_to_other_settings hooks.yaml 'pre-upgrade' 'test'
plant_in_chart 214-numbers-stay-numbers a_number_among _exporters.tpl '(include "etg.text" .)' '.'

suite=scripted
file=log/src/writer.rs
plant 190-successor-leaves-its-slot loses_a_race_against_the_old_holder \
    '!self.announcer.is_reporting() || winner.writer == 0' 'true'
plant 190-old-holder-claims-again stops_before_the_old_holder_writes_again \
    'it.slot == newest.slot && it.epoch < newest.epoch' 'false'
file=log/src/rescue.rs
plant 190-gap-hides-a-takeover 'before_the_lost_segments_are_planned that_is_lost_twice' \
    '!floors.is_sealed && floors.newest_claim(slot).epoch > 1' 'false'

suite=seeds
file=source/src/block_reader.rs
plant the-next-file-is-not-read while_files_rotate \
    'interval.until > StreamEnd::at(end.next)' 'false'
file=receive/src/sender_queues/faults.rs
plant in3-seeds-miss-a-queue the_queue_of_a_shipped_collector \
    '(began..=retried_by).contains(&appeared)' 'false'
file=senders/src/faults.rs
plant in1-a-new-process-ends-a-failure loses_no_span_in_a_crash_loop \
    'earlier.relapsed_until.max(Some(until))' 'None'

suite=rotated_files
file=source/src/files/account/placing.rs
plant a-file-is-closed-within-a-line a_renamed_file_stays_open \
    'seen.ends_whole() || self.has_ended_within_line(stream, &seen)' 'true'
suite=rotation
file=source/src/files/account.rs
plant a-truncation-awaits-no-copy each_line_that_a_truncation \
    'self.leave_unplaced(seen, Verdict::Undecided)' '()'
file=source/src/files/naming.rs
plant generations-count-upwards positions_run_on \
    'Reverse(it)' 'Reverse(GENERATIONS_MAX - it)'

# Routing, lost pieces and requests to keep traces, as a backend sees them.
suite=program
file=export/src/routing/mod.rs
plant late-records-ignore-the-route each_trace_goes_whole_to_the_exporters \
    'has_errors && was_chosen || has_had_sampled' 'has_errors'
plant an-exporter-ignores-its-class each_trace_goes_whole_to_the_exporters \
    'self.classes != other' 'true'
file=export/src/otlp/mod.rs plant routes-are-not-saved late_records_follow_after_the_exporter_was_killed \
    'source.router.chosen.save().await' 'Ok::<(), StoreError>(())'
file=export/src/otlp/request.rs plant tenants-share-a-request each_request_has_the_traces_of_the_tenant \
    'by_tenant.then(|| part.0.tenant())' 'None'
file=export/src/otlp/progress.rs plant lost-pieces-are-not-mended 'a_trace_becomes_whole_if_a_piece a_trace_is_sent_whole_if_retention' \
    'Some(Mending::after_loss(self.mending, windows))' 'None'
suite=etg_query
file=query/src/index/storage/merge.rs plant expired-rows-are-uncounted-twice a_row_that_has_expired_and_is_then_removed \
    'keeps_all_rows || it.row < first_row' 'it.row < first_row'

suite=seeds
file=senders/src/awaiting.rs
plant rc1-another-gateway-ends-a-silence gateways_lose_no_span \
    '!is_due || it.has_moved || it.forwarder.is_some()' '!is_due || it.has_moved'
plant rc3-any-failure-explains-a-silence gateways_lose_no_span \
    'self.failures.lost_with(&sender).filter(|_| may_be_lost)' 'self.failures.0.first().map(|it| it.0.minus(LOST_MACHINE_MILLIS))'
file=receive/src/evidence.rs plant rc8-a-drain-ends-a-silence gateways_lose_no_span \
    'millis > LOST_PROBE_MILLIS_MAX' 'false'
file=planner/src/senders.rs plant rv2-copies-are-lateness gateways_lose_no_span \
    'is_plausible(it) && !are_copies(it)' 'is_plausible(it)'
file=senders/src/progress.rs plant rv4-holds-on-the-log-chain gateways_lose_no_span \
    'self.record(OutageKind::Stranded, during)' 'self.unite(Outage::new(OutageKind::Stranded, during))'
