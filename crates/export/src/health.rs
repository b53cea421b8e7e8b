//! How an exporter is doing, for `etg status`.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use etg_core::WindowId;
use etg_store::{ExporterName, ReaderHealth, Share, Store};
use tokio::sync::oneshot;

use crate::count::Count;
use crate::position::{Position, count_expired};

/// An exporter's health. The exporter updates it, and a clone may be read from any thread.
#[derive(Clone, Debug, Default)]
pub struct Health(Arc<Mutex<Process>>);

#[derive(Debug, Default)]
struct Process {
    /// Known once a share has begun.
    exporter: Option<ExporterName>,
    /// Every share that this process has run. Their losses are still reported after they are handed over.
    shares: BTreeMap<Share, ShareHealth>,
    /// How the other processes of the export are doing.
    others: Vec<ReaderHealth>,
    is_reported_by_another: bool,
    /// Asks the process to leave its shares to the others. It is set while there may be others.
    departure: Option<oneshot::Sender<oneshot::Sender<()>>>,
}

/// The health of one share.
#[derive(Clone, Debug)]
pub struct ShareHealth(Arc<Mutex<State>>);

impl Health {
    /// What to report, or `None` while another process reports on this exporter.
    pub async fn check(&self, store: &Store) -> Option<ReaderHealth> {
        let exporter = self.0.lock().unwrap().exporter.clone();
        // Only the whole can count what it has missed.
        let whole = self.0.lock().unwrap().shares.get(&Share::WHOLE).cloned();
        if let Some((whole, exporter)) = whole.zip(exporter) {
            whole.check_retention(store, &exporter).await;
        }
        let (own, process) = (self.of_this_process(), self.0.lock().unwrap());
        worst(own.into_iter().chain(process.others.clone()))
            .filter(|_| !process.is_reported_by_another)
    }

    /// Returns once this process, which is about to exit, has left its shares to the others.
    pub async fn hand_over(&self) {
        let (departure, (done, is_done)) =
            (self.0.lock().unwrap().departure.take(), oneshot::channel());
        if departure.is_some_and(|it| it.send(done).is_ok()) {
            _ = is_done.await;
        }
    }

    /// Hears of a call of [`Self::hand_over`], which then waits until the sender that it has passed is dropped.
    pub(crate) fn departure(&self) -> oneshot::Receiver<oneshot::Sender<()>> {
        let (sender, receiver) = oneshot::channel();
        self.0.lock().unwrap().departure = Some(sender);
        receiver
    }

    pub(crate) fn of_this_process(&self) -> Option<ReaderHealth> {
        worst(self.shares().iter().filter_map(|share| share.with(|state| state.report())))
    }

    /// Whether some share has been failing for so long, or has been waiting without any result.
    pub(crate) fn has_been_in_trouble_for(&self, time: Duration) -> bool {
        let is_long = |state: &mut State| {
            state.trouble.is_some() && state.well_at.elapsed() > time
                || state.duty == Duty::Working && state.progressed_at.elapsed() > time
        };
        self.shares().iter().any(|share| share.with(is_long))
    }

    /// How many spans the backend has dropped from requests that it accepted.
    pub(crate) fn rejected_spans(&self) -> u64 {
        self.shares().iter().map(ShareHealth::rejected_spans).sum()
    }

    /// `others` is `None` if one of them reports for all.
    pub(crate) fn set_others(&self, others: Option<Vec<ReaderHealth>>) {
        let process = &mut *self.0.lock().unwrap();
        (process.is_reported_by_another, process.others) =
            (others.is_none(), others.unwrap_or_default());
    }

    pub(crate) fn begin(&self, exporter: &ExporterName, share: Share) -> ShareHealth {
        let process = &mut *self.0.lock().unwrap();
        process.exporter = Some(exporter.clone());
        let health = process.shares.entry(share).or_default().clone();
        health.set_caught_up(Instant::now());
        health.take_over();
        health
    }

    pub(crate) fn end(&self, share: Share) {
        self.0.lock().unwrap().shares[&share].leave_off(Duty::HandedOver);
    }

    fn shares(&self) -> Vec<ShareHealth> {
        self.0.lock().unwrap().shares.values().cloned().collect()
    }
}

/// The greatest lag and the first trouble among `all`, with each of their warnings.
fn worst(all: impl Iterator<Item = ReaderHealth>) -> Option<ReaderHealth> {
    all.reduce(|a, b| ReaderHealth {
        seconds_behind: a.seconds_behind.max(b.seconds_behind),
        trouble: a.trouble.or(b.trouble),
        warning: match (a.warning, b.warning) {
            (Some(a), Some(b)) if !a.contains(&b) => Some(format!("{a}, and {b}")),
            (a, b) => a.or(b),
        },
    })
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Duty {
    Working,
    /// Another process is at work on the share, and reports on it.
    StandingBy,
    HandedOver,
}

#[derive(Debug)]
struct State {
    /// Everything that the store held at this time has been dealt with.
    caught_up_at: Instant,
    /// The oldest window that is still to be read, and the output that was read before, once those are known.
    awaited: Option<(WindowId, Option<Count>)>,
    /// What retention has deleted unread, and the output up to the end of that. A new session may skip the same again.
    skipped: Count,
    skipped_until: Count,
    /// The output that was read, and that which has expired, if retention was found ahead of a waiting exporter.
    overtaken: Option<(Count, Count)>,
    trouble: Option<String>,
    /// When it last had no trouble.
    well_at: Instant,
    /// See [`ShareHealth::note_progress`].
    progressed_at: Instant,
    rejected_spans: u64,
    /// The spans that the backend has not accepted yet, and those of them that the store has lost meanwhile.
    waiting_spans: u64,
    expired_spans: u64,
    /// Which tenants those that are waiting belong to, and what an operator can do.
    failing_tenants: Option<String>,
    has_lost_traces: bool,
    duty: Duty,
}

impl Default for ShareHealth {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(State {
            caught_up_at: Instant::now(),
            awaited: None,
            skipped: Count::default(),
            skipped_until: Count::default(),
            overtaken: None,
            trouble: None,
            well_at: Instant::now(),
            progressed_at: Instant::now(),
            rejected_spans: 0,
            waiting_spans: 0,
            expired_spans: 0,
            failing_tenants: None,
            has_lost_traces: false,
            duty: Duty::Working,
        })))
    }
}

impl ShareHealth {
    /// Looks whether retention has overtaken the exporter. One that is waiting for its backend would otherwise find
    /// that out only when the backend is back. What another process has sent meanwhile is no loss.
    async fn check_retention(&self, store: &Store, exporter: &ExporterName) {
        let is_behind =
            |state: &State| state.caught_up_at.elapsed() > store.reader_report_interval();
        let awaited = self.with(|state| state.awaited.filter(|_| is_behind(state)));
        let mut overtaken = None;
        if let Some((window, Some(passed))) = awaited
            && store.low_watermark().await.is_ok_and(|low_watermark| low_watermark.window > window)
            && let Ok(false) = store.is_exported(exporter, Share::WHOLE, window).await
            && let Ok((_, Some(expired))) = count_expired(store).await
        {
            overtaken = Some((passed, expired));
        }
        self.with(|state| state.overtaken = overtaken);
    }

    /// Whether the store has deleted traces before they were accepted, while this process ran.
    pub(crate) fn has_lost_traces(&self) -> bool {
        self.with(|state| state.has_lost_traces)
    }

    pub(crate) fn is_in_trouble(&self) -> bool {
        self.with(|state| state.trouble.is_some())
    }

    fn with<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        change(&mut self.0.lock().unwrap())
    }

    pub(crate) fn set_caught_up(&self, at: Instant) {
        self.with(|state| state.caught_up_at = at);
    }

    /// The target has taken something, or there was nothing to send. A target that drops packets causes no error for a long
    /// time, so only the absence of these calls shows that the share is stuck.
    pub(crate) fn note_progress(&self) {
        self.with(|state| state.progressed_at = Instant::now());
    }

    pub(crate) fn set_position(&self, position: &Position) {
        self.with(|state| state.awaited = Some((position.checkpoint.window, position.passed)));
    }

    pub(crate) fn set_trouble(&self, trouble: Option<String>) {
        self.with(|state| {
            if std::mem::replace(&mut state.trouble, trouble).is_none() {
                state.well_at = Instant::now();
            }
        });
    }

    pub(crate) fn count_rejected(&self, spans: u64) {
        self.with(|state| state.rejected_spans += spans);
    }

    pub(crate) fn rejected_spans(&self) -> u64 {
        self.with(|state| state.rejected_spans)
    }

    pub(crate) fn set_waiting(&self, spans: u64) {
        self.with(|state| state.waiting_spans = spans);
    }

    pub(crate) fn set_failing_tenants(&self, description: Option<String>) {
        self.with(|state| state.failing_tenants = description);
    }

    /// The store no longer has so many `spans` that the backend had refused.
    pub(crate) fn count_expired(&self, spans: u64) {
        self.with(|state| {
            state.expired_spans += spans;
            state.has_lost_traces = true;
        });
    }

    /// Retention has deleted so many sampled traces unsent, and no error trace.
    pub(crate) fn count_expired_sampled(&self, lost: Count) {
        self.with(|state| {
            state.skipped = state.skipped.with(lost, u64::saturating_add);
            state.has_lost_traces = true;
        });
    }

    /// The exporter has skipped to the low watermark. `counts` has the output before both places, if that is known.
    pub(crate) fn count_skipped(&self, counts: Option<(Count, Count)>) {
        self.with(|state| {
            let lost = counts.map(|(passed, expired)| {
                let lost = state.uncounted(passed, expired);
                state.skipped = state.skipped.with(lost, u64::saturating_add);
                state.skipped_until = expired;
                lost
            });
            state.has_lost_traces |= !lost.is_some_and(Count::is_zero);
        });
    }

    /// Another process is at work for this exporter, and reports on it.
    pub(crate) fn stand_by(&self) {
        self.leave_off(Duty::StandingBy);
    }

    pub(crate) fn take_over(&self) {
        self.with(|state| (state.duty, state.progressed_at) = (Duty::Working, Instant::now()));
    }

    fn leave_off(&self, duty: Duty) {
        self.with(|state| {
            (state.duty, state.trouble, state.awaited, state.waiting_spans) = (duty, None, None, 0);
            state.caught_up_at = Instant::now();
        });
    }
}

impl State {
    /// What lies between the output that was `passed` and that which has `expired`, and is not yet counted as skipped.
    fn uncounted(&self, passed: Count, expired: Count) -> Count {
        expired.with(passed.with(self.skipped_until, u64::max), u64::saturating_sub)
    }

    fn report(&self) -> Option<ReaderHealth> {
        let seconds_behind = match self.duty {
            Duty::Working => self.caught_up_at.elapsed().as_secs_f64(),
            Duty::StandingBy => return None,
            Duty::HandedOver => 0.0,
        };
        let overtaken = self
            .overtaken
            .map(|(passed, expired)| self.uncounted(passed, expired))
            .unwrap_or_default();
        let skipped = self.skipped.with(overtaken, u64::saturating_add);
        let unsent = (!skipped.is_zero()).then(|| format!("{skipped} before they were sent"));
        let refused = (self.expired_spans > 0)
            .then(|| format!("{} spans that its backend had refused", self.expired_spans));
        let deleted = Vec::from_iter(unsent.into_iter().chain(refused)).join(", and ");
        let lost = match deleted.is_empty() {
            true => self.has_lost_traces.then(|| "traces before they were sent".into()),
            false => Some(deleted),
        };
        let lost = lost.map(|what| format!("retention has deleted {what}"));
        let waiting = (self.waiting_spans > 0).then(|| {
            let tenants = self.failing_tenants.as_ref().map(|it| format!("; {it}"));
            let (spans, tenants) = (self.waiting_spans, tenants.unwrap_or_default());
            format!("{spans} spans that its backend has refused will be sent again{tenants}")
        });
        // While everything fails, that is part of the trouble, and no warning of its own.
        let (trouble, waiting) = match (&self.trouble, waiting) {
            (Some(trouble), Some(waiting)) => (Some(format!("{trouble}; {waiting}")), None),
            (trouble, waiting) => (trouble.clone(), waiting),
        };
        let rejected = (self.rejected_spans > 0)
            .then(|| format!("its backend has rejected {} spans", self.rejected_spans));
        let warnings: Vec<String> = lost.into_iter().chain(rejected).chain(waiting).collect();
        let warning = (!warnings.is_empty()).then(|| warnings.join(", and "));
        Some(ReaderHealth { seconds_behind, trouble, warning })
    }
}
