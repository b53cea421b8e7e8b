//! All that a watch knows. No I/O: it is told what the planner did, and what other nodes said.

use std::collections::VecDeque;

use etg_cluster::{Progress, StreamProgress};
use etg_core::{Position, StreamId};
use etg_store::Manifest;
use tokio::time::Instant;

use super::arrears::Arrears;
use super::verdict::Situation;
use crate::report::{ClusterInfo, Overview, now_millis};
use crate::saved::{compare, extent_of, stream_at};
use crate::{Condition, Counts, Sample, StreamState, StreamStatus, Verdict};

const HISTORY_SAMPLES: usize = 300;
/// A stream that was last read to its end longer ago than this is behind.
const BEHIND_SECONDS: f64 = 1.0;
/// Longer than it takes to get past a few silent collectors.
const UNREADABLE_SECONDS: f64 = 3.0;
const SILENT_SECONDS: f64 = 3.0;
/// A failed step is tried again within this time, so an older failure is over.
const FAILURE_SECONDS: f64 = 1.5;
/// Output that has stood still for this long is worth a call to find out if any error is waiting.
const DOUBT_SECONDS: f64 = 1.5;
/// A standby that has heard from no planner for this long says that there is none.
const HEARSAY_SECONDS: f64 = 3.0;

pub struct Books {
    /// Zero on the clock of all times here, which are in seconds.
    opened: Instant,
    /// Every error that entered a stream before this is output. It never moves back, so the best of
    /// all that is seen, heard and noted holds.
    output_until: f64,
    pub counts: Counts,
    pub history: VecDeque<Sample>,
    /// The planner's, at the last look.
    progress: Progress,
    is_stuck: bool,
    accounts: Vec<Account>,
    heard: Option<(f64, Verdict)>,
    /// Of the sample that is being taken: its start, the counts then, and the greatest age since.
    sampling: (f64, Counts, f64),
}

struct Account {
    arrears: Arrears,
    grown_at: f64,
    /// The output position, since when it has stood, and whether a collector was asked about it.
    standing: (Position, f64, bool),
}

impl Books {
    /// Goes on from `note`. In a store that never had a planner, errors wait from now on.
    pub fn open(note: Option<&ClusterInfo>) -> Self {
        let age_millis = note.map_or(0, |n| now_millis().saturating_sub(n.output_until_millis));
        Self {
            opened: Instant::now(),
            output_until: -(age_millis as f64) / 1e3,
            counts: Counts::default(),
            history: VecDeque::new(),
            progress: Progress::default(),
            is_stuck: false,
            accounts: Vec::new(),
            heard: None,
            sampling: Default::default(),
        }
    }

    fn time_of(&self, instant: Instant) -> f64 {
        let (after, before) = (instant - self.opened, self.opened - instant);
        after.as_secs_f64() - before.as_secs_f64()
    }

    fn now(&self) -> f64 {
        self.opened.elapsed().as_secs_f64()
    }

    pub fn is_planning(&self) -> bool {
        self.progress.is_planning
    }

    /// The planner's term, while it is on duty.
    pub fn term(&self) -> Option<u64> {
        self.is_planning().then_some(self.progress.term)
    }

    pub fn oldest_error_seconds(&self) -> f64 {
        (self.now() - self.output_until).max(0.0)
    }

    /// Takes in what another assembler said when it was asked at `asked`.
    pub fn hear(&mut self, overview: Overview, asked: Instant) {
        let (asked, theirs) = (self.time_of(asked), overview.counts);
        self.output_until = self.output_until.max(asked - overview.oldest_error_seconds.max(0.0));
        let traces = self.counts.traces.max(theirs.traces);
        let late_spans = self.counts.late_spans.max(theirs.late_spans);
        let newer = if theirs.spans >= self.counts.spans { theirs } else { self.counts };
        self.counts = Counts { traces, late_spans, ..newer };
        if overview.detail.history.len() > self.history.len() {
            self.history = overview.detail.history.into_iter().take(HISTORY_SAMPLES).collect();
            self.sampling = (self.now(), self.counts, 0.0);
        }
        if overview.is_planning {
            self.heard = Some((asked, overview.verdict));
        }
    }

    /// Takes in how far this node's planner has got.
    pub fn look(&mut self, progress: Progress, is_stuck: bool, manifest: &Manifest) {
        self.sampling.2 = self.sampling.2.max(self.oldest_error_seconds());
        if progress.term != self.progress.term || !progress.is_planning {
            self.accounts.clear();
        }
        let now = self.now();
        for (index, stream) in progress.streams.iter().enumerate() {
            if index == self.accounts.len() {
                let (arrears, standing) =
                    (Arrears::new(stream.settled), (stream.output, now, false));
                self.accounts.push(Account { arrears, grown_at: now, standing });
            }
            let caught_up_at = stream.caught_up_at.map(|at| self.time_of(at));
            let account = &mut self.accounts[index];
            let before = self.progress.streams.get(index).map(|before| before.scanned.position);
            if before != Some(stream.scanned.position) {
                account.grown_at = now;
            }
            if account.standing.0 != stream.output {
                account.standing = (stream.output, now, false);
            }
            let extent = extent_of(manifest, &stream.scanned);
            account.arrears.note_read(stream.scanned, extent, caught_up_at);
            account.arrears.note_output(stream.output);
        }
        // A new term counts the unfinished windows again.
        self.counts.traces = self.counts.traces.max(progress.output.traces);
        self.counts.late_spans = self.counts.late_spans.max(progress.output.late_spans);
        (self.progress, self.is_stuck) = (progress, is_stuck);
        let until = self.accounts.iter().map(|account| account.arrears.output_until());
        if let Some(until) = until.reduce(f64::min) {
            self.output_until = self.output_until.max(until.min(now));
            // It also reads again from the saved positions, which is no news.
            let read = self.counts.having_read(&self.streams(manifest));
            self.counts = if read.spans >= self.counts.spans { read } else { self.counts };
            self.counts.windows = self.progress.windows_planned;
            self.counts.windows_open = self.progress.unfinished.len() as u64;
        }
    }

    /// Closes a sample of the history.
    pub fn sample(&mut self) {
        let (now, counts, age) = (self.now(), self.counts, self.oldest_error_seconds());
        let (start, before, peak) = std::mem::replace(&mut self.sampling, (now, counts, 0.0));
        // What was read before this node first knew of a window was not read in this second.
        let rate = |now_count: u64, then: u64| match before.windows {
            0 => 0.0,
            _ => (now_count.saturating_sub(then) as f64 / (now - start).max(0.1)).round(),
        };
        self.history.drain(..self.history.len().saturating_sub(HISTORY_SAMPLES - 1));
        self.history.push_back(Sample {
            time_millis: now_millis(),
            oldest_error_seconds: (peak.max(age) * 1e3).round() / 1e3,
            spans_per_second: rate(counts.spans, before.spans),
            traces_per_second: rate(counts.traces, before.traces),
        });
    }

    /// The streams whose end the planner's own scans have not seen lately.
    pub fn to_measure(&self) -> Vec<StreamId> {
        let streams = (0..).map(StreamId).zip(&self.progress.streams);
        // Whatever keeps a scan from its answer would only be burdened further.
        // And a partition that is held back would seem to end where the open transaction begins.
        let is_blocked =
            |s: &StreamProgress| s.asked_at.is_some_and(|at| at.elapsed().as_secs() > 0);
        streams
            .filter(|(_, stream)| {
                self.is_unseen(stream) && !is_blocked(stream) && !stream.is_held_back
            })
            .map(|(id, _)| id)
            .collect()
    }

    fn is_unseen(&self, stream: &StreamProgress) -> bool {
        let is_old = |at: Instant| at.elapsed().as_secs_f64() > BEHIND_SECONDS;
        !stream.scanned.has_ended() && stream.caught_up_at.is_none_or(is_old)
    }

    /// Each stream where no error may be waiting after all, with the position to check up to.
    pub fn to_check(&self) -> Vec<(StreamId, Position)> {
        let (now, is_idle) = (self.now(), self.progress.unfinished.is_empty());
        let doubts = (0..).map(StreamId).zip(&self.accounts).filter_map(|(id, account)| {
            let (output, since, is_checked) = account.standing;
            let end = account.arrears.in_doubt(output)?;
            (is_idle && !is_checked && now - since >= DOUBT_SECONDS).then_some((id, end))
        });
        doubts.collect()
    }

    pub fn note_end(&mut self, stream: StreamId, extent: u64, asked: Instant) {
        let time = self.time_of(asked);
        if let Some(account) = self.accounts.get_mut(stream.index()) {
            account.arrears.note_end(extent, time);
        }
    }

    pub fn note_checked(&mut self, stream: StreamId, end: Position, has_errors: bool) {
        match self.accounts.get_mut(stream.index()) {
            Some(account) if has_errors => account.standing.2 = true,
            Some(account) => account.arrears.note_output(end),
            None => {}
        }
    }

    /// Empty unless this node plans.
    pub fn streams(&self, manifest: &Manifest) -> Vec<StreamStatus> {
        let now = self.now();
        let streams = (0..).map(StreamId).zip(&self.progress.streams).zip(&self.accounts);
        let streams = streams.map(|((id, stream), Account { arrears, grown_at, .. })| {
            let known = stream_at(manifest, id, &stream.scanned, stream.output);
            let lag_seconds = (now - arrears.unread_since().max(self.output_until)).max(0.0);
            let is_behind = lag_seconds > 2.0 * BEHIND_SECONDS
                || arrears.end().is_some() && self.is_unseen(stream);
            let awaited_seconds = stream.asked_at.map_or(0.0, |at| at.elapsed().as_secs_f64());
            let state = match () {
                () if stream.scanned.has_ended() => StreamState::Ended,
                () if awaited_seconds > UNREADABLE_SECONDS => StreamState::Unreadable,
                () if stream.is_held_back => StreamState::HeldBack,
                () if is_behind => StreamState::Behind,
                () if now - grown_at > SILENT_SECONDS => StreamState::Silent,
                () => StreamState::Live,
            };
            let is_all_read = now - arrears.unread_since() <= 2.0 * BEHIND_SECONDS;
            let unread = arrears.end().map(|end| end.saturating_sub(known.read));
            let unread = unread.or(is_all_read.then_some(0));
            StreamStatus { state, unread, lag_seconds, silent_seconds: now - grown_at, ..known }
        });
        let mut streams: Vec<_> = streams.collect();
        compare(&mut streams);
        streams
    }

    pub fn verdict(&self, manifest: &Manifest, streams: &[StreamStatus]) -> Verdict {
        if !self.is_planning() {
            let heard = self.heard.clone().filter(|(at, _)| self.now() - at < HEARSAY_SECONDS);
            let none = || Condition::NoPlanner.saying("No assembler is planning.");
            return heard.map_or_else(none, |(_, verdict)| verdict);
        }
        let Progress { failure, unfinished, .. } = &self.progress;
        let failure = failure.as_ref().filter(|f| f.at.elapsed().as_secs_f64() < FAILURE_SECONDS);
        let is_scanning = self.progress.streams.iter().any(|stream| stream.asked_at.is_some());
        let situation = Situation {
            manifest,
            streams,
            oldest_error_seconds: self.oldest_error_seconds(),
            failure: failure.map(|failure| &*failure.reason),
            is_stuck: self.is_stuck && !is_scanning,
            oldest_window: unfinished.front().map(|w| (w.window, w.since.elapsed().as_secs_f64())),
        };
        situation.verdict()
    }
}
