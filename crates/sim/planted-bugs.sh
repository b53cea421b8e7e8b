# The bugs that `plant-bugs` plants: a name, an expression of the engine, and what replaces it.

file=core/src/planner/windows.rs
plant watermark-one-line-early 'slowest.back(reach)' 'slowest.back(reach.saturating_sub(1))'
plant ended-stream-holds-the-watermark '!stream.cursor.has_ended()' 'true'
plant reach-runs-from-earliest-entry 'outages.deadline(entered.end, reach)' 'outages.deadline(entered.start, reach)'
plant read-one-line-short-behind 'lowest.back(lines)' 'lowest.back(lines.saturating_sub(1))'
plant read-one-line-short-ahead 'highest + reach' 'highest + reach.saturating_sub(1)'
plant read-all-that-is-indexed 'highest + reach' 'Position(u64::MAX)'
plant ended-stream-holds-the-lookback 'stream.has_more()' 'true'
plant lookback-replaces-the-reach 'near[n].min(far[n])' 'far[n]'
plant no-lookback 'self.back_from(start, lookback.unwrap_or(reach))' 'self.back_from(start, reach)'
plant look-back-from-latest-entry 'first.entered.start' 'first.entered.end'
plant look-back-to-earliest-entry 'entered.end.plus(millis) < earliest' 'entered.start.plus(millis) < earliest'
plant read-only-what-surely-entered 'entered.start <= indexed_until' 'entered.end <= indexed_until'
plant windows-never-grow 'half <= searchable_spans' 'true'
plant cached-windows-grow-too 'half <= searchable_spans' 'false'
plant lone-backlog-grows '!is_alone' 'true'
plant windows-grow-for-ever 'owned_millis / 2 <= lookback.saturating_add(reach)' 'true'

file=core/src/planner/cuts.rs
plant no-outages 'now - since >= OUTAGE_MIN' 'false'
plant any-hiccup-is-an-outage 'now - since >= OUTAGE_MIN' 'true'
plant clock-runs-through-outages 'requested_at.plus(OUTAGE_MIN.as_millis() as u64)' 'self.logical(now)'
plant clock-stops-for-whole-outages 'requested_at.plus(OUTAGE_MIN.as_millis() as u64)' 'requested_at'
plant cut-proves-up-to-its-answer 'self.logical(query.requested)' 'self.logical(now)'
plant cut-entered-by-its-request 'Cut { ends, requested, answered_at: self.time }' 'Cut { ends, requested, answered_at: requested_at }'
plant equal-cuts-pile-up 'last.ends == ends' 'false'
plant new-cuts-are-dropped 'from_newest.is_multiple_of(2)' 'from_newest > 255'
plant cuts-ignore-deadlines 'it <= interval * 5 / 4' 'false'
plant lost-end-stays-in-cuts 'end.min(*claimed)' '*claimed'

file=core/src/time.rs
plant outage-extends-no-wait 'outage.end.max(entered)' 'entered'
plant every-outage-restarts-the-wait 'outage.start < entered.plus(reach_millis)' 'true'
plant retry-looks-back-no-further 'outage.start.min(entered)' 'entered'

file=core/src/planner/machine.rs
plant any-delay-is-an-outage 'failure.cause == Cause::Source' 'true'

file=core/src/planner/planning.rs
plant outages-are-not-saved 'self.cuts.outages.clone()' 'Default::default()'
plant silence-is-not-saved 'is_waiting && has_time_passed' 'false'
plant plan-has-time-of-last-cut 'self.cuts.time_at(now)' 'self.cuts.time'
plant quiet-topic-releases-nothing 'history.read != stream.read' 'false'
plant time-alone-closes-no-window 'self.histories.iter().any(is_due_by_time)' 'false'
plant no-early-output 'windows.estimate(end, &read_end).errors > 0' 'false'
plant no-part-for-late-spans 'may_have_late_spans.into()' '0'
plant uncached-windows-are-sharded 'range.spans <= self.capacity.pullable_spans' 'true'

file=core/src/planner/indexing.rs
plant markers-are-not-saved 'block.end != history.cursor' 'block.counts.positions > 0'
plant backlog-skips-its-cuts 'ends.take(CUTS_AHEAD_MAX).find(|&end| end > issued)' 'ends.next_back().filter(|&end| end > issued)'
plant dense-block-is-never-asked-for '!is_idle' 'true'

file=core/src/planner/state.rs
plant unfinished-windows-are-released 'self.open_windows.front().map(|window| &window.plan)' 'None'
plant windows-ignore-capacity 'self.capacity.pullable_spans / 8' 'u64::MAX'

file=core/src/planner/intervals.rs
plant open-transaction-ends-the-interval 'State::Ready(now + TRANSACTION_POLL_INTERVAL)' 'State::Done'
plant error-allowance-never-grows 'bytes.saturating_mul(2)' '0'

file=core/src/window_rule.rs
plant earlier-error-is-ignored '!self.contains(Self::EARLIER_ERROR)' 'true'
plant early-traces-are-output-again '!self.contains(Self::BEGAN_EARLIER | Self::ERROR_SEEN_EARLIER)' 'true'

file=core/src/plan.rs
plant late-from-owned-start 'self.new_from..self.read.end' 'self.owned.start..self.read.end'

file=core/src/gap.rs
plant nothing-is-near-a-gap 'plan.reads_from <= gap.time.plus(millis)' 'false'
plant everything-is-near-a-gap 'plan.reads_from <= gap.time.plus(millis)' 'true'

file=source/src/cached_block.rs
plant stale-leader-is-a-change 'SourceError::Unavailable("its server does not have all of it yet".into())' 'Change::Replaced.into()'

file=cluster/src/coordinator/leadership.rs
plant standby-follows-a-stuck-leader 'self.assemblers.probe(leader).await.filter(|health| !health.is_stuck)' 'self.assemblers.probe(leader).await'
plant stuck-standby-is-waited-for 'Some((other, self.assemblers.probe(other).await?))' 'Some((other, Health { is_stuck: false, ..self.assemblers.probe(other).await? }))'
plant all-standbys-take-over 'other < self.id' 'false'
plant first-assembler-takes-leadership-back 'health.planning.is_some()' 'self.id > 0 && health.planning.is_some()'
plant no-grace-at-start 'Instant::now() < grace_until' 'false'
plant rivals-never-yield 'claim(id, health) > own_claim' 'false'
plant standby-rushes-in-after-the-store 'asked.elapsed() > YIELD_INTERVAL' 'false'
plant standby-ignores-new-plans 'latest > seen' 'false'
plant lagging-leader-halts 'self.latest_window().await? > known' 'false'
plant silent-leader-is-probed-again 'self.assemblers.suspect(leader, "it is silent, stuck or leaving")' '()'
plant leaving-is-not-announced 'self.assemblers.announce_leaving().await' '()'
plant leaving-drops-its-parts 'self.assembler.finish_parts().await' '()'

file=cluster/src/dispatch/peers.rs
plant never-hedge 'self.should_hedge(&attempts, call)' 'false'
plant silent-node-is-no-suspect 'self.suspect(silent.node, "it is silent or stuck")' '()'
plant working-node-is-silent 'health.is_some_and(|health| !health.is_stuck)' 'false'
plant unreachable-node-is-no-suspect 'self.suspect(node, reason)' '()'
plant suspects-never-recover 'it.since.elapsed() >= it.backoff' 'false'
plant backoff-never-doubles 'state.backoff * 2' 'BACKOFF_MIN'
plant silence-ignores-latency '*self.latency.lock().unwrap() * SILENT_FACTOR' 'Duration::ZERO'
plant latency-is-not-capped 'started.elapsed().min(2 * self.silence())' 'started.elapsed()'
plant slow-source-counts-as-latency '!winner.has_answered_probe' 'true'
plant slow-call-is-never-hedged 'working < SLOW_ATTEMPTS_MAX' 'false'
plant slow-call-is-hedged-without-end 'working < SLOW_ATTEMPTS_MAX' 'true'
plant parts-are-hedged '!matches!(call, Call::Assemble { .. })' 'true'
plant cut-off-caller-never-backs-off 'newest.started.elapsed() >= backoff' 'true'
plant hedge-is-not-probed-at-once '!attempts.is_empty()' 'false'
plant suspects-cost-hedges 'self.is_suspect(newest.node)' 'false'
plant hedges-have-no-budget 'Throttle::new(8 + nodes.len() / 2, HEDGE_INTERVAL)' 'Throttle::new(1 << 30, HEDGE_INTERVAL)'
plant answers-earn-no-hedges 'self.hedges.credit(HEDGES_PER_ANSWER)' '()'
plant one-copy-halts-all 'changed <= silent' 'false'
plant restart-goes-unnoticed '*known == incarnation' 'true'
plant short-copy-is-not-reported 'errors.into_iter().max_by_key(rank)' 'errors.into_iter().max_by_key(|error| rank(error).min(2) + 2 * i32::from(error.is_change()))'

file=cluster/src/dispatch/collectors.rs
plant slow-source-makes-the-leader-stuck 'step.refresh()' '()'
plant one-collector-is-asked-for-ends 'query as usize % 4' '0'

file=cluster/src/coordinator/event_loop.rs
plant adopt-only-the-latest 'latest.finished_below.0..latest.window.0' 'latest.window.0..latest.window.0'
plant shards-are-not-keyed 'xxhash_rust::xxh3::xxh3_64(&manifest.id.to_le_bytes())' '0'

file=cluster/src/coordinator/reading.rs
plant new-partitions-are-ignored 'stream_count as usize > known' 'false'

file=cluster/src/assembler/part.rs
plant lost-blocks-are-not-marked 'has_lost_blocks || gaps.are_near(plan)' 'gaps.are_near(plan)'
plant trust-the-fingerprint 'is_open || rule(evidence)' 'is_open || rule(evidence) || evidence == Evidence::NONE'

file=cluster/src/assembler/pull.rs
plant failed-pull-is-empty 'running.try_next().await?' 'running.try_next().await.unwrap_or(None)'
plant resume-skips-a-line 'targets[0].slice.lines.start = place.line' 'targets[0].slice.lines.start = place.line + 1'

file=store/src/store.rs
plant overwrite 'PutMode::Create' 'PutMode::Overwrite'
plant loser-keeps-its-plan 'self.get_as(&name, is_same).await? == Some(true)' 'true'
plant plan-below-low-watermark-counts 'self.low_watermark().await?.window <= plan.window' 'true'

file=store/src/part.rs
plant failed-page-counts 'self.store.create(&page_name(self.window, self.shard, page.checksum()), &page).await?' 'self.store.create(&page_name(self.window, self.shard, page.checksum()), &page).await.is_ok()'

file=store/src/output.rs
plant reader-skips-missing-part 'self.open_part(&plan, shard).await?' 'match self.open_part(&plan, shard).await? { None if shard.is_some() => { self.shard += 1; continue } part => part }'

file=store/src/retention.rs
plant unfinished-window-goes 'plan.finished_below.min(plan.window)' 'plan.window'
plant needed-plan-goes 'oldest.first_plan_needed' 'window'
