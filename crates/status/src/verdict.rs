//! Decides from the planner's progress what output is waiting for.
//!
//! The decision rests on types and durations alone. The text of a failure is quoted for people, and
//! is never examined. The planner attaches a failure to any task that is briefly slow, so a failure
//! counts only once its task has made no progress for [`FAULT_MIN`].
//!
//! One fault soon causes many symptoms: when the store is down, the streams fall behind and output
//! becomes overdue as well. The checks therefore run from causes to symptoms, and the first that
//! applies gives the verdict. One check is the age of the oldest error itself, so the verdict
//! is never `Flowing` while output is overdue, even for a reason that no other check knows. `Flowing`
//! means that a failing trace which is sent now would reach every reader in time.

use std::time::Duration;

use etg_planner::{Cause, Progress, Task, Wait};
use etg_span::Format;
use etg_store::{Manifest, Pin};
use etg_stream::StreamId;
use tokio::time::Instant;

use crate::snapshot::{
    Condition, Counts, ReaderStatus, StreamState, StreamStatus, Verdict, set_leads, slowest,
    unread_unit,
};
use crate::words::{amount, count, seconds, several};
use crate::{overdraft, readers, receivers};

/// Failing over from a few unresponsive nodes, or writing an ordinary window, takes less than this.
const FAULT_MIN: Duration = Duration::from_secs(3);
/// Output is overdue once the oldest error has waited this much longer than the reach in time.
const OVERDUE_SECONDS: f64 = 5.0;
/// A stream is behind if it may hold unread data that is older than this.
const BEHIND_SECONDS: f64 = 2.0;
/// A stream is silent if it has not grown for this long.
const SILENT_SECONDS: f64 = 3.0;

fn seconds_since(time: std::time::Instant) -> f64 {
    Instant::from_std(time).elapsed().as_secs_f64()
}

/// The tasks that have made no progress for too long, each with what is to blame.
fn stalled(progress: &Progress) -> impl Iterator<Item = (&Wait, Cause)> {
    let is_long = |wait: &&Wait| seconds_since(wait.since) >= FAULT_MIN.as_secs_f64();
    progress.waits.iter().filter(is_long).filter_map(|wait| match (&wait.failure, wait.task) {
        (Some(failure), _) => Some((wait, failure.cause)),
        (None, Task::CreatePlan) => Some((wait, Cause::Store)),
        (None, Task::Assemble(_)) => Some((wait, Cause::Assemblers)),
        (None, Task::QueryEnds | Task::Index(_)) => None,
    })
}

/// The state of each stream. While a new leader has yet to catch up with a stream, it cannot tell
/// that stream's lag, so `oldest_error_seconds` stands in as an upper bound.
pub fn stream_statuses(
    manifest: &Manifest,
    progress: &Progress,
    oldest_error_seconds: f64,
) -> Vec<StreamStatus> {
    let mut causes = vec![None; progress.streams.len()];
    for (wait, cause) in stalled(progress) {
        match wait.task {
            Task::QueryEnds => causes.fill(Some(cause)),
            Task::Index(stream) => causes[stream.index()] = Some(cause),
            Task::CreatePlan | Task::Assemble(_) => {}
        }
    }
    set_leads((0..).map(StreamId).zip(&progress.streams).map(|(id, stream)| {
        let lag_seconds = match stream.indexed_until {
            _ if stream.has_ended => 0.0,
            Some(time) => seconds_since(time),
            None => oldest_error_seconds,
        };
        let silent_seconds = seconds_since(stream.grown_at);
        let state = match causes[id.index()] {
            _ if stream.has_ended => StreamState::Ended,
            Some(Cause::OpenTransaction) => StreamState::HeldBack,
            Some(_) => StreamState::Unreadable,
            None if lag_seconds > BEHIND_SECONDS && stream.unindexed_offsets != Some(0) => {
                StreamState::Behind
            }
            None if silent_seconds > SILENT_SECONDS => StreamState::Silent,
            None => StreamState::Live,
        };
        let (name, output) = (manifest.stream_name(id), stream.output_position);
        let indexed = StreamStatus::new(name, stream.totals, stream.indexed_offset, output);
        let unread = stream.unindexed_offsets.filter(|_| state != StreamState::Unreadable);
        // The offsets between two files are no bytes.
        let unread = unread.map(|it| it % etg_core::FileMap::STRIDE);
        StreamStatus { state, unread, lag_seconds, silent_seconds, ..indexed }
    }))
}

/// So many malformed lines or records with no span among them mean that all input is malformed.
const MALFORMED_STREAK_MIN: u64 = 100;

/// The verdict if practically nothing that was read is a span.
pub fn malformed_input(manifest: &Manifest, counts: Counts) -> Option<Verdict> {
    (counts.malformed > counts.spans.saturating_mul(100)).then(|| {
        Condition::MalformedInput.because(format!(
            "The input is malformed: {} could not be read in the format `{}`. If the streams are in \
             another format, name it with --input, and use a new store.",
            several(counts.malformed, position_unit(manifest)),
            manifest.input,
        ))
    })
}

fn position_unit(manifest: &Manifest) -> &'static str {
    if manifest.input == Format::Lines { "line" } else { "record" }
}

/// All that a leader's verdict depends on.
pub struct Situation<'a> {
    pub manifest: &'a Manifest,
    pub progress: &'a Progress,
    pub streams: &'a [StreamStatus],
    pub readers: &'a [ReaderStatus],
    /// The exporters for which the store is overdrawn.
    pub holders: &'a [Pin],
    pub counts: Counts,
    /// How many lines or records were malformed since the last span.
    pub malformed_streak: u64,
    pub oldest_error_seconds: f64,
    /// Whether the leader's last check of the store has failed. That needs no work to stall.
    pub has_lost_store: bool,
}

impl Situation<'_> {
    pub fn verdict(&self) -> Verdict {
        use Cause::*;
        let lost_store =
            || Condition::StoreUnavailable.because("The store does not answer the leader.");
        let others = [Collectors, Source, OpenTransaction, Assemblers];
        self.fault(Store)
            .or_else(|| self.has_lost_store.then(lost_store))
            .or_else(|| others.into_iter().find_map(|cause| self.fault(cause)))
            .or_else(|| overdraft::verdict(self.holders, self.progress))
            .or_else(|| receivers::verdict(self.progress))
            .or_else(|| malformed_input(self.manifest, self.counts))
            .or_else(|| self.input_turned_malformed())
            .or_else(|| receivers::queue_verdict(self.progress))
            .or_else(|| self.delay())
            .or_else(|| self.never_had_receiver())
            .or_else(|| readers::verdict(self.readers))
            .or_else(|| crate::senders::forwarder_verdict(self.progress))
            .unwrap_or_else(|| self.flowing())
    }

    fn flowing(&self) -> Verdict {
        Condition::Flowing.because(match receivers::stuck_senders(self.progress) {
            Some(stuck) => format!("Some senders are held up. {stuck}"),
            None => crate::senders::silence(self.progress)
                .unwrap_or_else(|| "Nothing is holding output up.".into()),
        })
    }

    fn never_had_receiver(&self) -> Option<Verdict> {
        let is_silent = self.streams.iter().all(|stream| stream.state == StreamState::Silent);
        (self.manifest.log.is_some() && self.progress.receivers.is_empty() && is_silent).then(
            || Condition::NoReceiver.because("No receiver has started yet; run `etg receiver`."),
        )
    }

    fn input_turned_malformed(&self) -> Option<Verdict> {
        (self.malformed_streak >= MALFORMED_STREAK_MIN).then(|| {
            Condition::MalformedInput.because(format!(
                "The input has turned malformed: the last {} could not be read in the format `{}`. \
                 Check whether the producers have changed their encoding.",
                several(self.malformed_streak, position_unit(self.manifest)),
                self.manifest.input,
            ))
        })
    }

    fn fault(&self, cause: Cause) -> Option<Verdict> {
        let (wait, _) = stalled(self.progress).find(|&(_, found)| found == cause)?;
        let time = seconds(seconds_since(wait.since));
        let streams = |state| self.name_streams(state).unwrap_or_else(|| "the streams".into());
        let (unreadable, held_back) =
            (streams(StreamState::Unreadable), streams(StreamState::HeldBack));
        let (condition, summary) = match (cause, wait.task) {
            (Cause::OpenTransaction, _) => {
                let sentence = format!(
                    "A producer's open transaction holds back {held_back}. Have it commit, or end the transaction with \
                     `kafka-transactions.sh forceTerminateTransaction`."
                );
                return Some(Condition::OpenTransaction.because(sentence));
            }
            (Cause::Store, _) => {
                (Condition::StoreUnavailable, format!("Traces have waited {time} for the store"))
            }
            (Cause::Collectors, _) => {
                (Condition::NoCollector, format!("No collector answers for {unreadable}"))
            }
            (Cause::Source, _) => {
                let source = match (&self.manifest.topic, &self.manifest.log) {
                    (Some(_), _) => "Kafka",
                    (_, Some(_)) => "the log of requests",
                    (None, None) => "disk",
                };
                let summary = format!("Reading from {source} fails for {unreadable}");
                (Condition::SourceUnavailable, summary)
            }
            (Cause::Assemblers, Task::Assemble(window)) => {
                (Condition::Assembling, format!("Window {window} has been in assembly for {time}"))
            }
            (Cause::Assemblers, _) => return None,
        };
        let remedy = if cause == Cause::Collectors {
            " If none is running, start `etg collector`."
        } else {
            ""
        };
        Some(condition.because(match &wait.failure {
            Some(failure) => format!("{summary}: {}.{remedy}", failure.reason),
            None => format!("{summary}.{remedy}"),
        }))
    }

    /// The verdict if output is late although no task is failing. An observer adds what it knows of the nodes.
    fn delay(&self) -> Option<Verdict> {
        let bounds = self.progress.settings.bounds;
        let reach_seconds = bounds.reach.millis.unwrap_or(0) as f64 / 1e3;
        let is_overdue = self.oldest_error_seconds > reach_seconds + OVERDUE_SECONDS;
        // With a reach in lines alone, the other streams are left unread on purpose for as long as
        // the slowest has nothing to read. That is no backlog.
        let awaited = slowest(self.streams).filter(|stream| stream.state != StreamState::Behind);
        Some(match (awaited.zip(bounds.lines_alone()), self.name_streams(StreamState::Behind)) {
            (Some((stream, reach)), _) if is_overdue => self.waiting_for(stream, reach),
            (None, Some(behind)) => {
                let unread = self.streams.iter().filter_map(|stream| stream.unread);
                let unread =
                    amount(unread.fold(0, u64::saturating_add), unread_unit(self.manifest));
                Condition::Backlog
                    .because(format!("Catching up on {behind}, with {unread} unread."))
            }
            _ if is_overdue && self.progress.is_source_outage && !self.progress.outage_left.is_zero() => {
                Condition::SourceOutage.because(format!(
                    "Traces wait another {} for producers to retry, as the streams were out of reach or nobody watched them.",
                    seconds(self.progress.outage_left.as_secs_f64()),
                ))
            }
            _ if is_overdue && let Some(verdict) = crate::senders::verdict(self.progress) => verdict,
            _ if is_overdue => Condition::Overdue.because(format!(
                "Output is overdue: the oldest error has waited {}, and the reach is {}.",
                seconds(self.oldest_error_seconds),
                bounds.reach,
            )),
            _ => return None,
        })
    }

    fn waiting_for(&self, stream: &StreamStatus, reach: u64) -> Verdict {
        let (name, position) = (&stream.name, count(stream.position));
        let reach = several(reach, position_unit(self.manifest));
        let until = format!("traces wait until it is {reach} past them");
        if stream.state != StreamState::Silent {
            return Condition::LaggingStream.because(format!(
                "Stream {name} is the slowest, at position {position}; {until}."
            ));
        }
        let silence = seconds(stream.silent_seconds);
        let is_silent = |other: &StreamStatus| other.state == StreamState::Silent;
        let subject = if self.streams.len() > 1 && self.streams.iter().all(is_silent) {
            format!("All streams are silent, and the shortest, {name}, has been")
        } else {
            format!("Stream {name} has been silent")
        };
        Condition::SilentStream
            .because(format!("{subject} for {silence} at position {position}; {until}, or ends. Restart its producer, or end it with {name}.done, and remove that file before the producer writes again. Once all streams have ended, the store is finished for good."))
    }

    /// Names the streams that are in `state`, as in `stream a.log and 3 more`.
    fn name_streams(&self, state: StreamState) -> Option<String> {
        let mut streams = self.streams.iter().filter(|stream| stream.state == state);
        let first = &streams.next()?.name;
        Some(match streams.count() {
            0 => format!("stream {first}"),
            others if others + 1 == self.streams.len() => format!("all {} streams", others + 1),
            others => format!("stream {first} and {others} more"),
        })
    }
}

#[cfg(test)]
mod tests {
    use etg_core::{Bounds, Distance, LogRoom, ReceiverHealth, ReceiverReport, Settings, WindowId};
    use etg_planner::{Failure, ReceiverProgress, StreamProgress, StuckSenders};
    use etg_stream::{BootTime, Position};

    use super::*;

    fn ago(seconds: u64) -> std::time::Instant {
        Instant::now().into_std() - Duration::from_secs(seconds)
    }

    /// A stream at `position` that last grew `silent` seconds ago, and is read `lag` seconds late.
    fn stream(position: u64, silent: u64, lag: u64) -> StreamProgress {
        StreamProgress {
            totals: etg_core::Counts { positions: position, ..Default::default() },
            has_ended: false,
            indexed_offset: 0,
            unindexed_offsets: Some(lag),
            indexed_until: Some(ago(lag)),
            grown_at: ago(silent),
            output_position: Position(0),
            output_offset: 0,
            needed_offset: 0,
        }
    }

    /// The reason names every culprit, so that a verdict taken from its wording would be wrong.
    fn wait(task: Task, cause: Cause, seconds: u64) -> Wait {
        let reason = "no collector says that the store is unavailable".into();
        Wait { task, since: ago(seconds), failure: Some(Failure { cause, reason }) }
    }

    fn progress(reach: Distance, streams: &[StreamProgress], waits: &[Wait]) -> Progress {
        let settings = Settings::new(Bounds { reach, lookback: None }, vec![]);
        Progress {
            held: 0,
            held_millis: 0,
            shortened_lookback: None,
            log: Default::default(),
            settings,
            streams: streams.into(),
            output_until: None,
            waits: waits.into(),
            windows: 0,
            windows_open: 0,
            output: Default::default(),
            shedding: Default::default(),
            receivers: Vec::new(),
            outage_left: Default::default(),
            is_source_outage: false,
            awaits_receiver: false,
            awaits_failover: false,
            revision: 0,
            senders: Default::default(),
        }
    }

    fn verdict(progress: &Progress, age: f64) -> Verdict {
        let manifest = &Manifest::new(0, vec!["a".into(), "b".into()], progress.settings.clone());
        let (streams, counts) = (&stream_statuses(manifest, progress, age), Counts::default());
        Situation {
            manifest,
            progress,
            streams,
            readers: &[],
            holders: &[],
            counts,
            malformed_streak: 0,
            oldest_error_seconds: age,
            has_lost_store: false,
        }
        .verdict()
    }

    fn judge(reach: Distance, streams: &[StreamProgress], waits: &[Wait], age: f64) -> Condition {
        verdict(&progress(reach, streams, waits), age).condition
    }

    #[test]
    fn the_ways_on_are_named_for_a_full_log_that_still_waits_after_another_fault() {
        let mut progress = progress(Distance::millis(6_000), &[stream(1, 0, 0); 2], &[]);
        (progress.log.is_pinned, progress.awaits_receiver) = (true, true);
        assert!(!verdict(&progress, 1.0).sentence.contains("accept-gap"));
        progress.log.is_draining_late = true;
        let sentence = verdict(&progress, 1.0).sentence;
        for words in ["--log-size", "etg accept-gap", "may make room by itself"] {
            assert!(sentence.contains(words), "{sentence}");
        }
    }

    fn with_a_healthy_receiver() -> Progress {
        let mut progress = progress(Distance::millis(6_000), &[stream(1, 0, 0); 2], &[]);
        let report = ReceiverReport {
            id: 7,
            process: 0,
            address: 0,
            started_at: 0,
            started: BootTime { boot: 0, millis: 0 },
            uptime_millis: 1,
            state: etg_core::ReceiverState::Ready,
            is_draining: false,
            fault_millis: 0,
            last_fault: Default::default(),
            last_stall: Default::default(),
            refused_requests: 0,
            accepted_requests: 0,
            behind_millis: 0,
            has_grpc_senders: false,
            room: LogRoom { budget_bytes: 70, limit_bytes: 100, is_limited_by_disk: false },
            written: Default::default(),
            last_slow_write: Default::default(),
            refused_sizes: 0,
            newest_version: etg_core::Version::NEWEST,
            refused_unready: 0,
            answers_at: None,
            is_answer: false,
            queued_millis: 0,
            connected_ago_millis: 0,
            reserved: 0,
            is_aside: false,
            claim: None,
        };
        progress.receivers.push(ReceiverProgress {
            report,
            health: ReceiverHealth::Accepting,
            silent_for: None,
            is_overdue: false,
            used_for: Default::default(),
            is_replaced: false,
            is_obsolete: false,
        });
        progress
    }

    /// The planner decides what a stop costs. It costs nothing if another receiver has the same address, for one.
    #[test]
    fn a_stopped_receiver_gets_a_warning_only_while_its_senders_are_awaited() {
        let mut progress = with_a_healthy_receiver();
        progress.receivers[0].health = ReceiverHealth::Stopped;
        for awaits_failover in [false, true] {
            progress.awaits_failover = awaits_failover;
            assert_eq!(crate::receivers::absence_warning(&progress).is_some(), awaits_failover);
        }
    }

    #[test]
    fn output_is_not_flowing_beside_a_receiver_whose_report_has_come_late() {
        let mut progress = with_a_healthy_receiver();
        let report = progress.receivers[0].report;
        assert_eq!(verdict(&progress, 1.0).condition, Condition::Flowing);
        progress.receivers[0].report =
            ReceiverReport { behind_millis: 9_000, queued_millis: 8_800, ..report };
        let Verdict { condition, sentence } = verdict(&progress, 1.0);
        assert_eq!(condition, Condition::Backlog);
        assert!(sentence.contains("a sender of receiver 7"), "{sentence}");
        progress.receivers[0].report = ReceiverReport { is_draining: true, ..report };
        assert_eq!(verdict(&progress, 1.0).condition, Condition::ReceiverFailing);
        progress.settings.senders.is_balanced = true;
        assert_eq!(verdict(&progress, 1.0).condition, Condition::Flowing);
        progress.senders.silent_for = Some(Duration::from_secs(30));
        for (age, expected) in [(1.0, Condition::Flowing), (30.0, Condition::Backlog)] {
            let Verdict { condition, sentence } = verdict(&progress, age);
            assert!(
                condition == expected && sentence.contains("Nothing has got through"),
                "{sentence}"
            );
        }
        for (silent, rejected, words) in
            [(Some(900), None, "from a Collector"), (None, Some(9), "too large")]
        {
            let mut progress = with_a_healthy_receiver();
            progress.senders.forwarder_silent_for = silent.map(Duration::from_secs);
            progress.senders.rejected_ago = rejected.map(Duration::from_secs);
            let Verdict { condition, sentence } = verdict(&progress, 1.0);
            assert!(!condition.is_well() && sentence.contains(words), "{sentence}");
        }
        progress.settings.senders.is_balanced = false;
        progress.receivers[0].report = report;
        progress.receivers[0].is_overdue = true;
        let Verdict { condition, sentence } = verdict(&progress, 1.0);
        assert_eq!(condition, Condition::ReceiverFailing);
        assert!(sentence.contains("receiver 7"), "{sentence}");

        progress.receivers[0].used_for = std::time::Duration::from_secs(12);
        for (failover_millis, is_contradicted) in
            [(None, false), (Some(15_000), false), (Some(10_000), true)]
        {
            progress.settings.senders.failover_millis = failover_millis;
            assert_eq!(crate::receivers::declaration_warning(&progress).is_some(), is_contradicted);
        }
    }

    #[test]
    fn senders_that_stall_the_holds_are_named_with_the_remedy() {
        let mut progress = progress(Distance::millis(6_000), &[stream(1, 0, 0); 2], &[]);
        let [waited, left] = [700, 2_900].map(Duration::from_secs);
        let (resources, slot, is_stalling) = (3, etg_stream::StreamId(1), true);
        progress.senders.stuck = Some(StuckSenders { resources, slot, waited, left, is_stalling });
        let Verdict { condition, sentence } = verdict(&progress, 1.0);
        assert_eq!(condition, Condition::ReceiverFailing);
        let parts = ["slot 1", "3 senders", "etg reconfigure --failover", "--sender-patience"];
        assert!(parts.iter().all(|it| sentence.contains(it)), "{sentence}");
    }

    #[test]
    fn output_is_not_flowing_while_traces_wait_for_senders_that_back_off() {
        let mut progress = progress(Distance::millis(6_000), &[stream(1, 0, 0); 2], &[]);
        progress.senders.retries_left = Duration::from_secs(30);
        let Verdict { condition, sentence } = verdict(&progress, 1.0);
        assert_eq!(condition, Condition::ReceiverOutage);
        assert!(sentence.contains("another 30 s"), "{sentence}");
    }

    #[test]
    fn a_lasting_fault_is_named_by_its_cause_and_not_by_its_effects() {
        let (time, behind) = (Distance::millis(30_000), [stream(1, 0, 60); 2]);
        let assemble = Task::Assemble(WindowId(0));
        let slow_window = wait(assemble, Cause::Assemblers, 9);
        for (task, cause, condition) in [
            (Task::CreatePlan, Cause::Store, Condition::StoreUnavailable),
            (assemble, Cause::Store, Condition::StoreUnavailable),
            (Task::QueryEnds, Cause::Collectors, Condition::NoCollector),
            (Task::QueryEnds, Cause::Source, Condition::SourceUnavailable),
            (Task::Index(StreamId(1)), Cause::OpenTransaction, Condition::OpenTransaction),
            (assemble, Cause::Assemblers, Condition::Assembling),
        ] {
            let waits = [slow_window.clone(), wait(task, cause, 9)];
            assert_eq!(judge(time, &behind, &waits, 60.0), condition);
            let brief = [wait(task, cause, 0)];
            assert_eq!(judge(time, &[stream(1, 0, 0); 2], &brief, 1.0), Condition::Flowing);
        }
    }

    #[test]
    fn output_that_is_overdue_is_never_flowing() {
        use Condition::*;
        let (lines, time) = (Distance::lines(10), Distance::millis(30_000));
        let (live, silent, behind) =
            (|at| stream(at, 0, 0), |at| stream(at, 9, 0), |at| stream(at, 0, 9));
        assert_eq!(judge(lines, &[silent(1), behind(2)], &[], 60.0), SilentStream);
        assert_eq!(judge(lines, &[live(1), behind(2)], &[], 60.0), LaggingStream);
        assert_eq!(judge(lines, &[behind(1), silent(2)], &[], 60.0), Backlog);
        assert_eq!(judge(lines, &[silent(1), silent(2)], &[], 0.2), Flowing);
        assert_eq!(judge(time, &[silent(1), live(2)], &[], 32.0), Flowing);
        assert_eq!(judge(time, &[silent(1), live(2)], &[], 36.0), Overdue);
    }
}
