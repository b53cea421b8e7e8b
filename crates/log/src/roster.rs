//! What a reader of a log knows of the receivers, and so what a cut must still look up in the bucket. It does no I/O.
//!
//! The bucket is for durability, and calls are for news. A cut asks every running receiver for its report, and reads the
//! [bell](crate::bell). If all answer and the bell has not rung, that one read is all that it costs. Otherwise the cut falls
//! back on the bucket, so a receiver that is dead, paused or out of reach blocks nothing.
//!
//! # Invariant
//!
//! **Whatever was acknowledged before a cut began lies within that cut's ends.** A receiver reports its claim and rings the bell
//! before it acknowledges anything under that claim, and its claim is revoked before its last report is deleted. So
//! the roster has a report of everyone who can acknowledge, and each slot is in one of three states.
//!
//! | The slot's running claimants | Its end |
//! |---|---|
//! | Just one, which has the newest claim and has answered with an exact end | That answer |
//! | Just one, which is the slot's first and has answered that it has written nothing yet | 0 |
//! | Any other | Is searched for in the bucket |
//! | None | Is searched for once if the slot was ever used, and then stands until the bell rings |
//!
//! A report is passed on to the planner only by the cut that got it as an answer or listed it. One that was kept from an
//! earlier cut could confirm a time at which its receiver was dead. Only a receiver's last report, which confirms none, is kept.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use etg_core::{ReceiverReport, ReceiverState, SlotClaim};
use etg_stream::Offset;
use tokio::time::Instant;

use crate::calls::{Answer, Question};
use crate::floors::Floors;

/// A cut waits this long for an answer.
const PATIENCE: Duration = Duration::from_millis(250);
/// For a receiver that did not answer the last cut, it waits about as long as for the listings that it makes meanwhile.
const PATIENCE_WITH_SILENT: Duration = Duration::from_millis(50);
/// A write that its receiver has given up, or has not lived to see the end of, lands within this time if at all.
const LATE_WRITE_WITHIN: Duration = Duration::from_secs(15);
/// The log is listed this often even if the bell does not ring, in case someone has deleted a part of the bell.
const LISTED_WITHIN: Duration = Duration::from_secs(300);

/// What one cut leaves to the next.
#[derive(Clone, Debug, Default)]
pub struct Roster {
    /// The newest report of each process, and the floors, as they were last listed.
    listed: Vec<ReceiverReport>,
    floors: Floors,
    /// The bell's count when it was last read.
    rings: Option<u64>,
    /// Its count as it was known before that listing began.
    rings_before_listing: Option<u64>,
    /// When all slots were last made due.
    renewed_at: Option<Instant>,
    /// For each process that the last cut has asked, the uptime in its answer, or `None` if it was silent.
    heard: BTreeMap<u64, Option<u64>>,
    /// Whether the receivers' answers were not enough for the last cut.
    was_irregular: bool,
    slots: BTreeMap<u32, Slot>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Slot {
    /// Whether it has been searched since it last had a running claimant, and since the bell last rang.
    is_settled: bool,
    /// Whether it had a claimant in the last cut that gave no exact end.
    was_in_doubt: bool,
    /// When to search it once more, for writes that have landed late. Those were never acknowledged.
    search_again_at: Option<Instant>,
}

/// The requests that a cut is to make next, all at once.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Round {
    /// Whether to read the bell.
    pub reads_bell: bool,
    /// Whether to list the reports and the floors.
    pub lists: bool,
    /// Where to ask what, and how long to wait for the answer.
    pub calls: Vec<(SocketAddr, Question, Duration)>,
    /// The slots whose ends to search for.
    pub searches: Vec<u32>,
}

/// One cut, from its first [`Round`] until it needs no more.
#[derive(Debug)]
pub struct Survey {
    roster: Roster,
    now: Instant,
    /// The slots whose ends are wanted, and have not been searched for.
    unsearched: BTreeSet<u32>,
    answers: BTreeMap<u64, Option<Answer>>,
    has_listed: bool,
}

impl Survey {
    /// Begins a cut of `slots`. Its first round also has the requests that the last cut turned out to need.
    pub fn begin(roster: Roster, slots: impl Iterator<Item = u32>, now: Instant) -> (Self, Round) {
        let unsearched = slots.collect();
        let mut survey =
            Self { roster, now, unsearched, answers: BTreeMap::new(), has_listed: false };
        if survey.roster.renewed_at.is_none_or(|at| now - at >= LISTED_WITHIN) {
            survey.unsettle();
            (survey.roster.rings, survey.roster.rings_before_listing) = (None, None);
        }
        let was_in_doubt =
            |slot: &u32| survey.roster.slots.get(slot).is_some_and(|it| it.was_in_doubt);
        let round = Round {
            reads_bell: true,
            lists: survey.roster.was_irregular || survey.has_bell_rung(),
            calls: survey.calls(),
            searches: survey.unsearched.iter().copied().filter(was_in_doubt).collect(),
        };
        (survey, round)
    }

    /// The bell's count, as far as it is known.
    pub fn rings(&self) -> Option<u64> {
        self.roster.rings
    }

    /// Takes in a listing. Call it before [`Self::on_bell`] for the same round.
    pub fn on_listing(&mut self, reports: Vec<ReceiverReport>, floors: Floors) {
        // The last holder of a slot may have written once more when it was taken.
        let is_taken =
            |it: &SlotClaim| it.epoch > self.roster.floors.newest_claim(it.slot).epoch.max(1);
        for SlotClaim { slot, .. } in floors.newest_claims().filter(is_taken) {
            self.roster.slots.entry(slot).or_default().search_again_at =
                Some(self.now + LATE_WRITE_WITHIN);
        }
        (self.roster.listed, self.roster.floors, self.has_listed) = (reports, floors, true);
        self.roster.rings_before_listing = self.roster.rings;
    }

    /// Takes in what [reading the bell](crate::bell::read) has found.
    pub fn on_bell(&mut self, rings: Option<u64>) {
        if std::mem::replace(&mut self.roster.rings, rings) != rings {
            self.unsettle();
        }
    }

    pub fn on_answer(&mut self, process: u64, answer: Option<Answer>) {
        self.answers.insert(process, answer.filter(|it| it.report.process == process));
    }

    pub fn on_searched(&mut self, slot: u32) {
        self.unsearched.remove(&slot);
        let slot = self.roster.slots.entry(slot).or_default();
        slot.is_settled = true;
        slot.search_again_at.take_if(|at| *at <= self.now);
    }

    /// What is left to do, if anything.
    pub fn next_round(&self) -> Option<Round> {
        let calls = self.calls();
        if !calls.is_empty() {
            return Some(Round { calls, ..Round::default() });
        }
        let claimed = self.claimed();
        let is_due = |slot: &u32| {
            let state = self.roster.slots.get(slot).copied().unwrap_or_default();
            let is_unknown = !state.is_settled && self.roster.floors.is_used(*slot);
            claimed.get(slot).map_or(is_unknown, Option::is_none)
                || state.search_again_at.is_some_and(|at| at <= self.now)
        };
        let lists = !self.has_listed && (self.has_bell_rung() || self.is_irregular());
        let round = Round {
            reads_bell: lists && self.roster.rings.is_none(),
            lists,
            searches: self.unsearched.iter().copied().filter(is_due).collect(),
            ..Round::default()
        };
        (round != Round::default()).then_some(round)
    }

    /// The newest report of each process.
    pub fn reports(&self) -> impl Iterator<Item = ReceiverReport> {
        self.roster.listed.iter().map(|listed| self.newest(listed).report)
    }

    pub fn floors(&self) -> &Floors {
        &self.roster.floors
    }

    /// The slots that running receivers claim, each with its end if an answer has given that.
    pub fn claimed(&self) -> BTreeMap<u32, Option<Offset>> {
        let mut claimed = BTreeMap::new();
        for Answer { report, is_end_exact } in self.running() {
            let Some(claim) = report.claim else { continue };
            let newest = self.roster.floors.newest_claim(claim.slot);
            let is_first = claim.epoch.max(newest.epoch) == 1 && report.written.end == 0;
            let is_trusted = is_end_exact && claim == newest
                || is_first && report.is_answer && report.state == ReceiverState::Ready;
            let end = is_trusted.then_some(report.written.end);
            claimed.entry(claim.slot).and_modify(|it| *it = None).or_insert(end);
        }
        claimed
    }

    /// Ends a cut that needs no more rounds.
    pub fn finish(mut self) -> Roster {
        self.roster.was_irregular = self.is_irregular();
        self.roster.slots.values_mut().for_each(|it| it.was_in_doubt = false);
        for (slot, end) in self.claimed() {
            let slot = self.roster.slots.entry(slot).or_default();
            (slot.is_settled, slot.was_in_doubt) = (false, end.is_none());
            if slot.was_in_doubt {
                slot.search_again_at = Some(self.now + LATE_WRITE_WITHIN);
            }
        }
        let uptime = |answer: Option<Answer>| answer.map(|it| it.report.uptime_millis);
        let heard = self.answers.into_iter().map(|(process, answer)| (process, uptime(answer)));
        Roster { heard: heard.collect(), ..self.roster }
    }

    fn unsettle(&mut self) {
        self.roster.slots.values_mut().for_each(|it| it.is_settled = false);
        self.roster.renewed_at = Some(self.now);
    }

    fn has_bell_rung(&self) -> bool {
        self.roster.rings.is_none() || self.roster.rings != self.roster.rings_before_listing
    }

    /// Whether a running receiver has not answered, or some report has a claim that the floors do not show yet.
    fn is_irregular(&self) -> bool {
        let floors = &self.roster.floors;
        self.running().any(|it| !it.report.is_answer)
            || self.reports().filter_map(|it| it.claim).any(|claim| {
                claim.slot >= floors.slot_count()
                    || claim.epoch > floors.newest_claim(claim.slot).epoch
            })
    }

    /// The calls to the running receivers that this cut has not asked yet.
    fn calls(&self) -> Vec<(SocketAddr, Question, Duration)> {
        let call = |Answer { report, .. }| {
            let ReceiverReport { process, answers_at, .. } = report;
            let heard = self.roster.heard.get(&process).copied();
            let question = Question { process, heard_uptime_millis: heard.flatten().unwrap_or(0) };
            let patience = if heard == Some(None) { PATIENCE_WITH_SILENT } else { PATIENCE };
            (!self.answers.contains_key(&process)).then_some((answers_at?, question, patience))
        };
        self.running().filter_map(call).collect()
    }

    fn running(&self) -> impl Iterator<Item = Answer> {
        let newest = self.roster.listed.iter().map(|listed| self.newest(listed));
        newest.filter(|it| it.report.state != ReceiverState::Stopped)
    }

    /// The answer of the process that has this `listed` report, or else that report.
    fn newest(&self, listed: &ReceiverReport) -> Answer {
        let answer = self.answers.get(&listed.process).copied().flatten();
        let answer = answer.filter(|_| listed.state != ReceiverState::Stopped);
        answer.unwrap_or(Answer { report: *listed, is_end_exact: false })
    }
}
