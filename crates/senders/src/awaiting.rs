//! What follows if a steady sender falls silent. No cause is diagnosed.
//!
//! Any trace may have a span at that sender, whether or not it has one from there yet. So all traces wait. The wait, the marks and the
//! hold on the log each have an end of their own.
//!
//! | The sender is | Traces wait | Traces are marked | The log is kept |
//! |---|---|---|---|
//! | Silent for one lost probe | Until it is heard | No | No longer than usual |
//! | Silent, and then heard | Until one backoff after that | Until then, if it was silent for 5 s | Until then |
//! | Silent for good | For the lease, the patience or a declared failover | For ten minutes | For the patience |
//! | A forwarder that is probably back | Until one backoff after that | For ten minutes | For the patience |
//! | A forwarder that was only asked to reconnect | No | No | For 11 minutes |
//! | A forwarder that stays at a failed receiver | The same | For the patience | For the patience |
//! | Probably lost with a receiver, if senders are declared to leave those | No | For the first minute | For the patience |
//!
//! A dead sender and one that is cut off are both silent, so the lease only chooses between a wait and a mark.
//!
//! # Invariants
//!
//! 1. **A further fault never shortens a wait, removes a mark or frees the log sooner**, but for the table's last row.
//! 2. **A receiver's failure explains only the silences at its own slot that begin during it**, and only until its senders have retried.
//!    Such a silence adds nothing to the failure's wait. That of a [`Forwarder`] is explained only if it ends with the first retry.
//! 3. **Only a forwarder's own evidence ends its silence.** Another may forward the same resources.
//!
//! For example, a sender's link is cut at 100 s and is back at 120 s. The sender may rest for up to 37.5 s, so every trace that was
//! under way at 100 s or begins later waits until a reach after 157.5 s, and is marked.

use std::ops::Range;

use etg_stream::LogicalTime;

use super::backoff::{Backoff, FIRST_RETRY_MILLIS, LOSS_MILLIS_MIN};
use super::faults::{Cause, Failure, Fault, Faults, How};
use super::outages::{Outage, OutageKind, Outages};
use super::progress::{FORGOTTEN_MILLIS, LEASE_MILLIS};
use super::silence::{Absence, LOST_PROBE_MILLIS_MAX, Silence, SilentSender};

/// Senders that fall silent within this time of the first are one fault.
const SILENCE_STEP_MILLIS: u64 = 2_000;
/// All silences together list so many senders, in up to 1 MB.
const SILENT_SENDERS_MAX: usize = 4 << 10;
/// A sender that is lost with a receiver marks the traces that begin within this time, which are out after a minute.
const LOST_MACHINE_MILLIS: u64 = 45_000;
/// The log is kept for this long for a forwarder that has not come again after a request to reconnect, as for a silent SDK.
const DISMISSED_MILLIS: u64 = 660_000;

/// The failures of receivers, as far as they bear on silences.
pub(super) struct Failures(Vec<(LogicalTime, Failure)>);

impl Failures {
    pub fn among(faults: &[Fault]) -> Self {
        let failed = |it: &Fault| match &it.cause {
            Cause::Failure(failure) if failure.how == How::Failed => {
                Some((it.during.start, failure.clone()))
            }
            _ => None,
        };
        Self(faults.iter().filter_map(failed).collect())
    }

    /// The failure of its own receiver during which `sender` has fallen silent, with its start. A silence is dated by the last answer,
    /// which is up to a probe before its cause.
    fn of(&self, sender: &SilentSender) -> Option<&(LogicalTime, Failure)> {
        self.0.iter().rfind(|(start, it)| {
            let taken_by = it.is_slot_taken.then(|| start.plus(LOSS_MILLIS_MIN));
            it.slot.is_some_and(|slot| sender.slot == Some(slot))
                && *start <= sender.since.plus(LOST_PROBE_MILLIS_MAX)
                && it.back.or(taken_by).is_none_or(|end| sender.since <= end)
        })
    }

    /// Whether `sender` has fallen silent in a failure of its receiver that goes on.
    pub fn hold_up(&self, sender: &SilentSender) -> bool {
        self.of(sender).is_some_and(|it| it.1.back.is_none())
    }

    /// Whether its receiver's failure explains the whole silence of a `sender` that is heard at this `time`.
    fn explain(&self, sender: &SilentSender, time: LogicalTime) -> bool {
        self.of(sender).is_some_and(|(start, it)| {
            if sender.forwarder.is_none() {
                return it.retried_by(*start).is_none_or(|retried| time <= retried);
            }
            // TCP's next retransmission can be as far off as the failure was long.
            let answers_by =
                |back: LogicalTime| back.plus(back.since(*start) + LOST_PROBE_MILLIS_MAX);
            time <= start.plus(FIRST_RETRY_MILLIS)
                && it.back.is_none_or(|it| time <= answers_by(it))
        })
    }

    /// When a receiver has failed that is still away, if `sender` may have been lost with it.
    fn lost_with(&self, sender: &SilentSender) -> Option<LogicalTime> {
        let is_near = |start: LogicalTime| start.0.abs_diff(sender.since.0) <= LOSS_MILLIS_MIN;
        let mut away = self.of(sender).into_iter().chain(self.0.iter().filter(|it| is_near(it.0)));
        Some(away.find(|it| it.1.back.is_none())?.0)
    }
}

/// What silences are judged by.
pub(super) struct Terms<'a> {
    pub failures: &'a Failures,
    pub failover_millis: Option<u64>,
    /// Whether senders are declared to leave a receiver that has failed.
    pub do_senders_leave: bool,
    pub reach_millis: u64,
}

impl Terms<'_> {
    /// Adds what follows from `silence` to `outages`. It has lasted `during` this time.
    pub fn add(&self, outages: &mut Outages, during: Range<LogicalTime>, silence: &Silence) {
        // The first senders may only have lost a probe each.
        let first_unheard = silence.all_senders(&during).map(|it| it.since).min();
        let since = first_unheard.filter(|_| during.is_empty()).unwrap_or(during.start);
        let patience_millis = outages.patience_millis();
        let given_up = since.plus(patience_millis);
        let lease_end = silence.lease_end(since).min(given_up);

        // Until when traces wait, until when they are marked, and until when the log is kept.
        let mut ends = [since; 3];
        let mut extend = |to: [LogicalTime; 3]| ends = [0, 1, 2].map(|it| ends[it].max(to[it]));
        if silence.millis > 0 {
            let may_have_failed = silence.millis >= LOSS_MILLIS_MIN;
            let rest_millis = match may_have_failed {
                true => Backoff::Sender.catch_up_millis(silence.millis) + self.reach_millis,
                false => Backoff::Tcp.catch_up_millis(silence.millis),
            };
            let caught_up = during.end.plus(rest_millis);
            let at_risk_until = if may_have_failed { caught_up } else { since };
            let awaited_until = match silence.heard_in_time {
                _ if during.end <= lease_end => caught_up,
                Some(time) => lease_end.max(time.min(lease_end).plus(rest_millis)),
                None => lease_end,
            };
            extend([awaited_until, at_risk_until, at_risk_until]);
        }
        for sender in silence.all_senders(&during) {
            let is_held_up = !silence.is_overdue && self.failures.hold_up(&sender);
            let has_failed_with = !silence.is_overdue && self.failures.of(&sender).is_some();
            let may_be_lost = self.do_senders_leave && !silence.is_overdue;
            extend(match self.failures.lost_with(&sender).filter(|_| may_be_lost) {
                _ if is_held_up && sender.forwarder.is_none() => continue,
                _ if sender.is_only_dismissed() => [since, since, since.plus(DISMISSED_MILLIS)],
                _ if sender.has_moved && sender.forwarder.is_some() => {
                    [since, since.plus(FORGOTTEN_MILLIS), given_up]
                }
                _ if sender.has_moved => [since, lease_end, lease_end],
                Some(failed_at) => [since, failed_at.plus(LOST_MACHINE_MILLIS), given_up],
                None if is_held_up => [lease_end, given_up, given_up],
                None if has_failed_with && sender.forwarder.is_none() => {
                    [since, since.plus(FORGOTTEN_MILLIS), given_up]
                }
                None => [lease_end, since.plus(FORGOTTEN_MILLIS), given_up],
            });
        }

        let [awaited_until, marked_until, kept_until] = ends;
        let declared = since.plus(self.failover_millis.map_or(u64::MAX, Backoff::failover_millis));
        let wait = since..awaited_until.min(declared);
        if !wait.is_empty() {
            let delay_millis = (given_up < wait.end).then_some(patience_millis);
            outages.add(Outage { delay_millis, ..Outage::new(OutageKind::Sender, wait) });
        }
        // A trace that is released in the first seconds was due before the silence, which may yet turn out to be brief.
        let marked_from = since.plus(LOSS_MILLIS_MIN);
        if marked_from < marked_until {
            outages.mark(marked_from..marked_until);
        }
        if since < kept_until {
            outages.keep_log(silence.owed_since.map_or(since, |it| it.min(since))..kept_until);
        }
    }
}

impl Faults {
    /// Records that a steady `sender` is silent. If there is no room to list it, it is only counted.
    pub fn record_silence(&mut self, sender: SilentSender) {
        self.add_silent_sender(sender, false);
    }

    /// Records that a steady `sender` has not come again after a [return](super::Return), unless it is listed.
    pub fn record_overdue(&mut self, sender: SilentSender) {
        if !self.is_silent(sender.connection) {
            self.add_silent_sender(sender, true);
        }
    }

    /// Overdue senders have silences of their own, so that a failure still explains the others.
    fn add_silent_sender(&mut self, sender: SilentSender, is_overdue: bool) {
        let since = sender.since;
        let listed: usize = self.silences().map(|(_, it)| it.senders.len()).sum();
        if self.silence_near(since, is_overdue).is_none() {
            let millis = if is_overdue { LOSS_MILLIS_MIN } else { 0 };
            self.record(
                since..since,
                Cause::Silence(Silence { millis, is_overdue, ..Silence::default() }),
            );
        }
        let (_, silence) = self.silence_near(since, is_overdue).expect("it was recorded");
        let owes_since = sender.forwarder.and_then(|it| it.owes_since);
        silence.owed_since = silence.owed_since.into_iter().chain(owes_since).min();
        if listed < SILENT_SENDERS_MAX {
            return silence.senders.push(sender);
        }
        let is_alike = silence.unlisted == 0 || silence.unlisted_slot == sender.slot;
        silence.unlisted_slot = sender.slot.filter(|_| is_alike);
        silence.unlisted += 1;
    }

    /// The senders that are listed as silent.
    pub fn silent_senders(&self) -> impl Iterator<Item = &SilentSender> {
        self.recent.iter().flat_map(|it| match &it.cause {
            Cause::Silence(silence) => &silence.senders[..],
            _ => &[],
        })
    }

    /// Whether one of them has this `connection`.
    pub fn is_silent(&self, connection: u32) -> bool {
        self.silent_senders().any(|it| it.connection == connection && !it.is_only_dismissed())
    }

    /// Tells when the failure of its own receiver began during which a sender has fallen silent, and when that was over.
    pub fn failures_of_senders(
        &self,
    ) -> impl Fn(&SilentSender) -> Option<(LogicalTime, Option<LogicalTime>)> + use<> {
        let failures = Failures::among(&self.recent);
        move |sender| failures.of(sender).map(|(start, it)| (*start, it.back))
    }

    /// Records that unlisted senders are heard again at `time`, and returns whether there was any. Given the times at which the senders of a
    /// silence can have fallen silent, `heard` tells for how many real milliseconds those were silent, and whether any other still is.
    pub fn record_unlisted_heard(
        &mut self,
        time: LogicalTime,
        heard: impl Fn(Range<LogicalTime>) -> Option<(u64, bool)>,
    ) -> bool {
        let (failures, mut is_any_heard) = (Failures::among(&self.recent), false);
        for (during, silence) in self.silences().filter(|(_, it)| it.unlisted > 0 && !it.is_overdue)
        {
            if let Some((millis, is_any_left)) =
                heard(during.start..during.start.plus(SILENCE_STEP_MILLIS))
            {
                let unlisted = silence.all_senders(during).last().expect("some are unlisted");
                if !failures.explain(&unlisted, time) {
                    silence.add_heard(during, time, millis);
                }
                silence.unlisted = if is_any_left { silence.unlisted } else { 0 };
                is_any_heard = true;
            }
        }
        is_any_heard
    }

    /// Records that the sender of `connection` is heard again at `time`, after so many real `millis`. Returns whether it was listed as silent.
    pub fn record_reachable(&mut self, connection: u32, time: LogicalTime, millis: u64) -> bool {
        let (failures, mut was_listed) = (Failures::among(&self.recent), false);
        for (during, silence) in self.silences() {
            for sender in
                Vec::from_iter(silence.senders.extract_if(.., |it| it.connection == connection))
            {
                was_listed = true;
                let is_explained = !silence.is_overdue && failures.explain(&sender, time);
                if !is_explained && millis > LOST_PROBE_MILLIS_MAX {
                    silence.add_heard(during, time, millis);
                }
            }
        }
        self.forget_empty_silences();
        was_listed
    }

    /// Records that the other end has closed a forwarder's silent `connection` at `time`, after so many real `millis`. That may be a balancer,
    /// unless the forwarder's host `is_reachable` again. Returns whether it was listed as silent.
    pub fn record_reset(
        &mut self,
        connection: u32,
        time: LogicalTime,
        millis: u64,
        is_reachable: bool,
    ) -> bool {
        let mut was_listed = false;
        for (during, silence) in self.silences() {
            let own = silence.senders.iter_mut().filter(|it| it.connection == connection);
            for forwarder in own.filter_map(|it| it.forwarder.as_mut()) {
                (was_listed, forwarder.reset_at) = (true, Some(time));
                if is_reachable {
                    forwarder.absence = Absence::Interrupted;
                }
                if time <= during.start.plus(LEASE_MILLIS) {
                    let reconnects_by = time.plus(Backoff::GrpcSender.catch_up_millis(millis));
                    silence.reconnects_by = silence.reconnects_by.max(Some(reconnects_by));
                }
            }
        }
        was_listed
    }

    /// Records that the silent forwarder of `connection` is probably back at `time`. That ends only the wait for it.
    pub fn record_probable_return(&mut self, connection: u32, time: LogicalTime) {
        for (during, silence) in self.silences() {
            let own = silence
                .senders
                .iter_mut()
                .filter(|it| it.connection == connection && !it.has_moved);
            let longest_millis = own.fold(None, |longest, it| {
                it.has_moved = true;
                Some(time.since(it.since)).max(longest)
            });
            longest_millis.into_iter().for_each(|it| silence.add_heard(during, time, it));
        }
    }

    /// Gives the silent forwarders whose receivers are back within the lease the time to connect again. Returns whether that is news.
    pub fn record_returns_to_forwarders(&mut self) -> bool {
        let (failures, mut has_changed) = (Failures::among(&self.recent), false);
        for (during, silence) in self.silences() {
            let forwarders = silence.senders.iter().filter(|it| it.forwarder.is_some());
            let own = forwarders.filter_map(|it| failures.of(it));
            let timely = own.filter(|it| it.1.back <= Some(during.start.plus(LEASE_MILLIS)));
            let retried_by = timely.filter_map(|(start, it)| it.retried_by(*start)).max();
            has_changed |= retried_by > silence.reconnects_by;
            silence.reconnects_by = silence.reconnects_by.max(retried_by);
        }
        has_changed
    }

    /// Records that the silent senders have moved whose resource `has_come` within `entered`, unless they are forwarders. Returns whether
    /// there was any. What enters in the first seconds may have been sent before the silence.
    pub fn record_moves(
        &mut self,
        entered: &Range<LogicalTime>,
        has_come: impl Fn(u32) -> bool,
    ) -> bool {
        let (failures, mut has_any_moved) = (Failures::among(&self.recent), false);
        for (during, silence) in self.silences() {
            let is_due = during.start.plus(LOSS_MILLIS_MIN) < entered.start;
            let mut longest_millis = None;
            silence.senders.retain_mut(|it| {
                if !is_due || it.has_moved || it.forwarder.is_some() || !has_come(it.resource) {
                    return true;
                }
                (it.has_moved, has_any_moved) = (true, true);
                let is_explained = !silence.is_overdue && failures.explain(it, entered.end);
                if !is_explained {
                    longest_millis = longest_millis.max(Some(entered.end.since(it.since)));
                }
                !is_explained
            });
            longest_millis.into_iter().for_each(|it| silence.add_heard(during, entered.end, it));
        }
        self.forget_empty_silences();
        has_any_moved
    }

    /// How long the oldest silence has lasted by `now` whose senders are unheard, that marks traces, and that no failure explains.
    pub fn silent_millis(&self, now: LogicalTime) -> Option<u64> {
        let failures = Failures::among(&self.recent);
        let is_unheard = |it: &SilentSender| {
            !it.has_moved && !it.is_only_dismissed() && failures.lost_with(it).is_none()
        };
        let unheard = self.recent.iter().filter(|Fault { during, cause }| {
            matches!(cause, Cause::Silence(it) if it.all_senders(during).any(|it| is_unheard(&it)))
        });
        let mut lengths = unheard.map(|it| now.since(it.during.start));
        lengths.find(|it| (LOSS_MILLIS_MIN..=FORGOTTEN_MILLIS).contains(it))
    }

    /// For how long a forwarder has been silent `now`, if one has whose `patience_millis` are not over.
    pub fn forwarder_silent_millis(&self, now: LogicalTime, patience_millis: u64) -> Option<u64> {
        let forwarders =
            self.silent_senders().filter(|it| it.forwarder.is_some() && !it.is_only_dismissed());
        let millis_max = patience_millis.max(FORGOTTEN_MILLIS);
        let lengths = forwarders.map(|it| now.since(it.since));
        lengths.filter(|it| (LOSS_MILLIS_MIN..=millis_max).contains(it)).max()
    }

    /// Forgets the senders that are no forwarders, and that have fallen silent before `time` in a failure of their receiver that goes on.
    /// They have no effect, and can be thousands.
    pub(super) fn forget_held_up(&mut self, failures: &Failures, time: LogicalTime) {
        for (_, silence) in self.silences().filter(|(_, it)| !it.is_overdue) {
            let counts = |it: &SilentSender| it.forwarder.is_some() || time <= it.since;
            silence.senders.retain(|it| counts(it) || !failures.hold_up(it));
        }
        self.forget_empty_silences();
    }

    fn forget_empty_silences(&mut self) {
        self.recent.retain(|it| match &it.cause {
            Cause::Silence(silence) => silence.is_open() || silence.millis > 0,
            _ => true,
        });
    }

    fn silences(&mut self) -> impl Iterator<Item = (&mut Range<LogicalTime>, &mut Silence)> {
        self.recent.iter_mut().filter_map(|Fault { during, cause }| match cause {
            Cause::Silence(silence) => Some((during, silence)),
            _ => None,
        })
    }

    /// The silence to which a sender belongs that has been silent `since` this time.
    fn silence_near(
        &mut self,
        since: LogicalTime,
        is_overdue: bool,
    ) -> Option<(&mut Range<LogicalTime>, &mut Silence)> {
        self.silences().find(|(during, it)| {
            it.is_overdue == is_overdue
                && (during.start..during.start.plus(SILENCE_STEP_MILLIS)).contains(&since)
        })
    }
}
