//! Records the refusals and the failures of single receivers, and until when their senders may have been stranded.

use etg_core::{ReceiverHealth, ReceiverReport, ReceiverState, SenderFact};
use etg_senders::{
    BACKOFF_MILLIS_FIRST, Cause, CutOff, FAILOVER_MILLIS, Failure, Faults, How, LOSS_MILLIS_MIN,
    Loss, SENDER_TIMEOUT_MILLIS,
};
use etg_stream::{LogicalTime, Moment, StreamId};

use super::Receivers;
use super::process::{CutTimes, Process, Refused};

/// Once no request has been accepted for this long, nothing shows that senders still reach a receiver.
const LULL_MILLIS_MIN: u64 = 5_000;

impl Receivers {
    /// Records the refusals that reports have told of. Those of a log that is full for all receivers are a break.
    pub(super) fn record_refusals(&mut self, times: CutTimes, faults: &mut Faults) {
        let is_log_full = self.is_log_pinned() || self.shared.written_off_until.is_some();
        for Refused { since, mut refusals, is_unreported } in
            self.known.values_mut().filter_map(|it| it.refusals.take())
        {
            // Senders leave a receiver that has failed. But one that keeps returning stays in use, and may refuse a request again and again.
            refusals.seemed_ready |= faults.has_just_returned(refusals.address, times.requested);
            if (refusals.seemed_ready || !is_unreported) && !(is_log_full && refusals.has_failed) {
                faults.record_refusals(since..times.answered, refusals);
            }
        }
    }

    /// Records the failures that go on, those that have come and gone since the last cut, and the ends of all others.
    pub(super) fn record_failures(&mut self, times: CutTimes, faults: &mut Faults) {
        let heard = Vec::from_iter(self.known.values_mut().map(|it| it.heard.take()));
        let have_others_room = !self.is_log_pinned() && self.has_receiver_with_more_room();
        let how =
            |is_log_full| if is_log_full && !have_others_room { How::LogFull } else { How::Failed };
        let mut lasting = Vec::new();
        for (process, heard) in self.known.values().zip(heard) {
            let mut record =
                |since: LogicalTime, how, back: Option<LogicalTime>, away_millis: u64, loss| {
                    let seen_millis = back.unwrap_or(times.answered).since(since);
                    let failure = Failure {
                        process: process.saved.process,
                        address: process.address(),
                        how,
                        slot: process.used_slot(),
                        is_slot_taken: self.accepting().any(|it| {
                            it.used_slot() == process.used_slot()
                                && it.address() != process.address()
                        }),
                        fails_tries_at_once: back.is_some() || since < process.saved.refused_at,
                        has_refused: since < process.saved.refused_at,
                        was_never_used: process.was_never_used(),
                        has_grpc_senders: process.saved.has_grpc_senders,
                        back,
                        relapsed_until: None,
                        unseen_millis: process
                            .saved
                            .unwatched_millis
                            .min(away_millis.saturating_sub(seen_millis)),
                        cut_off: None,
                        loss,
                    };
                    let until = if back.is_some() { since } else { times.answered };
                    faults.record_failure(
                        since..until,
                        failure,
                        times.patience_millis,
                        times.follows_drains,
                    );
                };
            if let Some(heard) = heard {
                let away_millis = process.report.map_or(0, |it| it.last_fault.millis);
                record(heard.since, how(heard.is_log_full), None, away_millis, heard.loss);
            }
            let is_silent = process.is_silent(times.requested);
            let is_log_full = process.report.is_some_and(|it| it.state == ReceiverState::LogFull);
            let (since, how) = match (process.saved.health, process.saved.stopped_at) {
                (ReceiverHealth::Failed { since }, _) => (since, how(is_log_full && !is_silent)),
                // Without another receiver, its stop is a break.
                (ReceiverHealth::Stopped, Some(since))
                    if self.accepting().any(|it| it.address() != process.address()) =>
                {
                    (since, How::Stopped)
                }
                _ => continue,
            };
            let successor = self.successor(process).filter(|_| is_silent || how == How::Stopped);
            let successor = successor.map(|(report, found_at)| (report, found_at.max(since)));
            let loss = self.loss_in_silence(process, since, successor, times).filter(|_| is_silent);
            let away_millis = successor.map_or(0, |it| process.millis_before(&it.0));
            record(since, how, successor.map(|it| it.1), away_millis, loss);
            lasting.push((process.saved.process, since, how));
        }
        for (since, failure) in faults.open_failures() {
            let is_over = match self.known.contains_key(&failure.process) {
                true => !lasting.contains(&(failure.process, since, failure.how)),
                false => self.accepting().any(|it| it.address() == failure.address),
            };
            failure.back = is_over.then_some(times.answered);
        }
    }

    /// A silent receiver cannot say how long its fault has lasted, but the start of its `successor` does.
    fn loss_in_silence(
        &self,
        process: &Process,
        since: LogicalTime,
        successor: Option<(ReceiverReport, LogicalTime)>,
        times: CutTimes,
    ) -> Option<Loss> {
        let Some((last, (successor, found_at))) = process.report.zip(successor) else {
            let now = Moment { time: times.answered, at_millis: self.shared.reported_at };
            let loss = Loss::new(since..times.answered.plus(SENDER_TIMEOUT_MILLIS), now, false);
            return (times.requested.since(since) >= LOSS_MILLIS_MIN).then_some(loss);
        };
        let bound_millis = process.saved.unwatched_millis.min(process.millis_before(&successor));
        let is_long = successor.started_at >= last.made_at() + LOSS_MILLIS_MIN;
        let ended = Moment { time: found_at, at_millis: successor.started_at };
        let end = found_at.plus(BACKOFF_MILLIS_FIRST);
        (self.confirmed < end && (is_long || bound_millis >= LOSS_MILLIS_MIN))
            .then(|| Loss::new(since..end, ended, !is_long))
    }

    /// Whether some receiver has accepted a request too long after a failure that began `since` then to have been under way before it.
    fn is_any_reached(&self, since: LogicalTime) -> bool {
        since.plus(ReceiverReport::SILENCE_MILLIS_MAX) <= self.shared.accepted_after
    }

    /// Begins a [`CutOff`] for each receiver whose replies are lost, and follows those that go on.
    pub(super) fn record_cut_offs(&self, times: CutTimes, faults: &mut Faults) {
        for (since, failure) in faults.failures() {
            let state = self.known.get(&failure.process).and_then(|it| Some(it.report?.state));
            let begins = failure.cut_off.is_none()
                && failure.back.is_none()
                && state == Some(ReceiverState::RepliesLost);
            if begins && !self.is_any_reached(since) || failure.may_be_total() {
                let is_over = self.is_any_reached(since)
                    || state == Some(ReceiverState::Ready)
                    || times.requested.since(since) >= times.patience_millis;
                failure.cut_off = Some(CutOff { until: times.answered, is_over });
            }
        }
    }

    /// The slots of the receivers that keep reporting that their replies are lost.
    pub fn unheard_slots(&self) -> Vec<StreamId> {
        let is_unheard = |it: &&Process| {
            !it.is_silent(self.now)
                && it.report.is_some_and(|it| it.state == ReceiverState::RepliesLost)
        };
        self.known.values().filter(is_unheard).filter_map(Process::used_slot).collect()
    }

    /// Some receiver has noted a steady sender by this `time`.
    pub fn on_steady_sender(&mut self, time: LogicalTime) {
        self.shared.steady_at = self.shared.steady_at.max(Some(time));
    }

    /// Records that senders which were steady until a failure reach no receiver at all, whatever is declared. The others may be
    /// cut off, which a receiver without connections cannot notice.
    pub(super) fn record_unheard(&self, times: CutTimes, faults: &mut Faults) {
        let unheard = faults.failures().filter(|(since, failure)| {
            failure.how != How::LogFull
                && self
                    .shared
                    .steady_at
                    .is_some_and(|it| since.since(it) <= SenderFact::STEADY_FOR_MILLIS)
                && since.since(self.shared.accepted_after) <= SENDER_TIMEOUT_MILLIS
                && !self.is_any_reached(*since)
                && times.requested.since(*since) < times.patience_millis
        });
        let unheard = unheard.map(|(since, &mut Failure { how, has_grpc_senders, .. })| {
            let (may_be_total, is_unheard) = (true, true);
            (since, Cause::Stranded { since, how, has_grpc_senders, may_be_total, is_unheard })
        });
        for (since, cause) in Vec::from_iter(unheard) {
            if times.requested.since(since) >= FAILOVER_MILLIS {
                faults.record(since..times.answered, cause);
            }
        }
    }

    /// Records that the senders of a failed receiver may have reached no other. If it is not known to have had any, that is
    /// only while it refuses requests or no other accepts one.
    pub(super) fn record_stranded(&self, times: CutTimes, faults: &mut Faults) {
        let is_lull = times.requested.since(self.shared.accepted_after) >= LULL_MILLIS_MIN;
        let stranded = faults.lasting_failures(times.answered).filter_map(|(since, failure)| {
            let process = self.known.get(&failure.process);
            let refused_at = process.map(|it| it.saved.refused_at);
            if refused_at.is_none() && times.requested.since(since) >= times.patience_millis {
                return None;
            }
            let is_relieved = failure.slot.is_none()
                && self.is_any_reached(since)
                && refused_at <= Some(self.shared.accepted_after);
            let start = if is_relieved { self.shared.accepted_after } else { since };
            let cause = Cause::Stranded {
                since,
                how: failure.how,
                has_grpc_senders: failure.has_grpc_senders,
                may_be_total: failure.may_be_total(),
                is_unheard: false,
            };
            (failure.how != How::LogFull && !failure.was_never_used && (is_lull || !is_relieved))
                .then_some((start, cause))
        });
        for (start, cause) in Vec::from_iter(stranded) {
            faults.record(start..times.answered, cause);
        }
    }
}
