//! The planner's account of how far it has got and what it is waiting for.

use std::sync::Arc;
use std::time::{Duration, Instant};

use etg_core::{Counts, OutputCounts, Plan, Settings};
use etg_stream::{Offset, Position, StreamId};

use super::exposing::SendersProgress;
use super::messages::Wait;
use super::receivers::ReceiverProgress;
use super::room::LogProgress;
use super::state::Planner;

/// A snapshot of a planner. Nothing that is output depends on it.
#[derive(Clone, Debug)]
pub struct Progress {
    /// The settings in force.
    pub settings: Settings,
    /// The number of the newest revision of the settings that it has adopted.
    pub revision: u64,
    /// One for each stream.
    pub streams: Vec<StreamProgress>,
    /// Every error span that entered a stream before this is output, with its trace. Unknown while
    /// some that may have entered before this planner's first cut are not.
    pub output_until: Option<Instant>,
    /// The tasks that are under way.
    pub waits: Vec<Wait>,
    /// How many windows have a plan.
    pub windows: u64,
    /// How many of them are not yet output.
    pub windows_open: u64,
    /// How many traces are held because they do not seem to be over.
    pub held: u64,
    /// How long ago the first error of the oldest of those entered, in milliseconds of logical time.
    pub held_millis: u64,
    /// How far back the log of requests reaches, if it is too small for the lookback.
    pub shortened_lookback: Option<Duration>,
    /// How the log of requests is doing for room, if there is one.
    pub log: LogProgress,
    /// What all finished windows have output.
    pub output: OutputCounts,
    /// Which sampled traces the newest plan leaves out.
    pub shedding: etg_core::Shedding,
    /// The receivers that have a report in the log of requests.
    pub receivers: Vec<ReceiverProgress>,
    /// How much longer an outage holds traces back, once some receiver is accepting.
    pub outage_left: Duration,
    /// Whether collectors could not read the streams in that outage.
    pub is_source_outage: bool,
    /// Whether the clock stands still, or soon will, because no receiver is accepting.
    pub awaits_receiver: bool,
    /// Whether traces wait for senders that may still be trying a receiver which has failed or stopped.
    pub awaits_failover: bool,
    /// What has become of the senders of failed receivers.
    pub senders: SendersProgress,
}

/// How far one stream has got.
#[derive(Clone, Copy, Debug)]
pub struct StreamProgress {
    /// What was indexed of it.
    pub totals: Counts,
    /// Whether that is all that it will ever hold.
    pub has_ended: bool,
    /// The offset up to which it is indexed.
    pub indexed_offset: Offset,
    /// How many offsets it is known to have beyond that, an incomplete last line aside. Unknown
    /// before the first cut.
    pub unindexed_offsets: Option<u64>,
    /// Everything that entered it before this is indexed. Unknown until that is true of some cut.
    pub indexed_until: Option<Instant>,
    /// When its end was last seen to move, or else when the planner started.
    pub grown_at: Instant,
    /// Every error span before this position is output, unless its trace is held.
    pub output_position: Position,
    /// About the offset of `output_position`, or of an earlier error span whose trace may still be held.
    pub output_offset: Offset,
    /// According to the stored plans, nothing before this offset will be read again. With a reach in time,
    /// that includes a repair of the newest finished window, as a takeover would need its records.
    pub needed_offset: Offset,
}

impl Planner {
    /// How far the work has got, and what it is waiting for.
    pub fn progress(&self) -> Progress {
        let streams: Vec<_> =
            (0..self.ends.len() as u32).map(|n| self.stream_progress(StreamId(n))).collect();
        let unsettled = self.windows().unsettled_start().into_iter().zip(&streams);
        let waiting_since =
            self.histories.iter().zip(unsettled).filter_map(|(history, (start, stream))| {
                let waiting = history
                    .first_with_errors(stream.output_position.min(start))
                    .map(|it| it.entered_after);
                waiting.or((!stream.has_ended).then_some(stream.indexed_until))
            });
        Progress {
            settings: self.setup.settings.clone(),
            revision: self.revision.number,
            // `None` is less than any time.
            output_until: waiting_since.min().unwrap_or(Some(self.planned_at)),
            streams,
            waits: self.waits.values().cloned().collect(),
            windows: self.stored_windows().0,
            held: self.table.held,
            held_millis: self
                .table
                .held_since
                .map_or(0, |it| self.cuts.indexed_until.logical.since(it)),
            shortened_lookback: self
                .stored
                .as_ref()
                .and_then(|it| it.table.as_ref()?.kept_millis)
                .map(Duration::from_millis),
            log: self.log_progress(),
            windows_open: self.open_windows.len() as u64,
            output: self.output(),
            shedding: self.last_table_plan().map(|it| it.shedding).unwrap_or_default(),
            receivers: self.cuts.receivers.progress(self.setup.settings.senders),
            outage_left: self.cuts.outage_left(self.setup.settings.bounds.reach.millis),
            is_source_outage: self.cuts.is_source_outage(),
            awaits_receiver: self.cuts.receivers.is_none_accepting(),
            awaits_failover: self.cuts.awaits_failover(),
            senders: self.stored.as_ref().map(|it| self.senders_progress(it)).unwrap_or_default(),
        }
    }

    fn senders_progress(&self, newest: &Plan) -> SendersProgress {
        let now = self.cuts.indexed_until.logical;
        let patience_millis = self.setup.settings.senders.patience_millis;
        SendersProgress {
            silent_for: self.cuts.faults.silent_millis(now).map(Duration::from_millis),
            forwarder_silent_for: self
                .cuts
                .faults
                .forwarder_silent_millis(now, patience_millis)
                .map(Duration::from_millis),
            rejected_ago: self.steady_senders.rejected_millis(now).map(Duration::from_millis),
            late_by: self.steady_senders.late_millis(now).map(Duration::from_millis),
            ..self.deliveries.progress(newest)
        }
    }

    fn stream_progress(&self, stream: StreamId) -> StreamProgress {
        let index = stream.index();
        let (history, known, covered) =
            (&self.histories[index], self.ends[index], self.intervals[index].covered);
        let oldest = self.oldest_needed_plan().and_then(|plan| plan.streams.get(index));
        let is_finished = self.open_windows.is_empty();
        let output_position = oldest
            .map_or(Position(0), |it| if is_finished { it.owned.end } else { it.owned.start });
        let is_idle = |plan: &&Arc<Plan>| plan.shards == 0 && !self.table.has_unsaved;
        let repairable = self.repairable.iter().find(|plan| !is_idle(plan));
        let needed = repairable.map_or(oldest, |plan| plan.streams.get(index));
        let start_offset = self.setup.start_offsets.get(index).copied().unwrap_or(0);
        let oldest_row = self.table.needs.filter(|_| self.table.held > 0);
        let held = oldest_row.and_then(|it| history.first_error_listed_from(it.window));
        let unreleased = output_position.min(held.unwrap_or(output_position));
        StreamProgress {
            totals: history.totals,
            has_ended: history.cursor.has_ended(),
            indexed_offset: history.cursor.offset,
            unindexed_offsets: (known.last_reported.is_some() || covered.is_final)
                .then(|| known.furthest.offset.saturating_sub(covered.offset)),
            indexed_until: self.cuts.entered_after(stream, covered).instant,
            grown_at: known.grown_at,
            output_position,
            output_offset: history.offset_near(unreleased),
            needed_offset: needed.map_or(start_offset, |it| it.needed_from.offset),
        }
    }
}
