//! How an exporter is doing, for `etg status`.

use std::sync::{Arc, Mutex};
use std::time::Instant;

use etg_core::WindowId;
use etg_store::{ReaderHealth, Store};
use tracing::error;

/// An exporter's health. The exporter updates it, and a clone may be read from any thread.
#[derive(Clone, Debug)]
pub struct Health(Arc<Mutex<State>>);

#[derive(Debug)]
struct State {
    /// Everything that the store held at this time has been dealt with.
    caught_up_at: Instant,
    /// The oldest window that is still to be read, if the exporter has got anywhere yet.
    awaited: Option<WindowId>,
    trouble: Option<String>,
    rejected_spans: u64,
    /// The spans that the backend has not accepted yet, and those of them that the store has lost meanwhile.
    waiting_spans: u64,
    expired_spans: u64,
    has_lost_traces: bool,
    is_standing_by: bool,
}

impl Default for Health {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(State {
            caught_up_at: Instant::now(),
            awaited: None,
            trouble: None,
            rejected_spans: 0,
            waiting_spans: 0,
            expired_spans: 0,
            has_lost_traces: false,
            is_standing_by: false,
        })))
    }
}

impl Health {
    /// What to report, or `None` while another process does this exporter's work.
    ///
    /// It also looks whether retention has overtaken the exporter. One that is waiting for its backend
    /// would otherwise find that out only when the backend is back.
    pub async fn check(&self, store: &Store) -> Option<ReaderHealth> {
        let is_behind = |state: &State| {
            !state.is_standing_by && state.caught_up_at.elapsed() > store.reader_report_interval()
        };
        let awaited = self.with(|state| state.awaited.filter(|_| is_behind(state)));
        if let Some(awaited) = awaited
            && store.low_watermark().await.is_ok_and(|low_watermark| low_watermark.window > awaited)
        {
            self.note_lost_traces();
        }
        self.with(|state| (!state.is_standing_by).then(|| state.report()))
    }

    /// Whether the store has deleted traces before they were accepted, while this process ran.
    pub(crate) fn has_lost_traces(&self) -> bool {
        self.with(|state| state.has_lost_traces)
    }

    fn with<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        change(&mut self.0.lock().unwrap())
    }

    pub(crate) fn set_caught_up(&self, at: Instant) {
        self.with(|state| state.caught_up_at = at);
    }

    pub(crate) fn set_awaited(&self, window: WindowId) {
        self.with(|state| state.awaited = Some(window));
    }

    pub(crate) fn set_trouble(&self, trouble: Option<String>) {
        self.with(|state| state.trouble = trouble);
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

    pub(crate) fn count_expired(&self, spans: u64) {
        self.note_lost_traces();
        self.with(|state| state.expired_spans += spans);
    }

    pub(crate) fn note_lost_traces(&self) {
        self.with(|state| {
            if !std::mem::replace(&mut state.has_lost_traces, true) {
                error!(
                    "retention is deleting traces that were not exported yet; increase the retention"
                );
            }
        });
    }

    /// Another process is at work for this exporter, and reports on it.
    pub(crate) fn stand_by(&self) {
        self.with(|state| {
            (state.is_standing_by, state.trouble, state.awaited) = (true, None, None);
            state.caught_up_at = Instant::now();
        });
    }

    pub(crate) fn take_over(&self) {
        self.with(|state| state.is_standing_by = false);
    }
}

impl State {
    fn report(&self) -> ReaderHealth {
        let lost = self.has_lost_traces.then(|| match self.expired_spans {
            0 => "retention has deleted traces before they were sent".into(),
            spans => format!("retention has deleted {spans} spans that its backend had refused"),
        });
        let waiting = (self.waiting_spans > 0).then(|| {
            format!("{} spans that its backend has refused will be sent again", self.waiting_spans)
        });
        // While everything fails, that is part of the trouble, and no warning of its own.
        let (trouble, waiting) = match (&self.trouble, waiting) {
            (Some(trouble), Some(waiting)) => (Some(format!("{trouble}; {waiting}")), None),
            (trouble, waiting) => (trouble.clone(), waiting),
        };
        let rejected = (self.rejected_spans > 0)
            .then(|| format!("its backend has rejected {} spans", self.rejected_spans));
        let warnings: Vec<String> = lost.into_iter().chain(rejected).chain(waiting).collect();
        ReaderHealth {
            seconds_behind: self.caught_up_at.elapsed().as_secs_f64(),
            trouble,
            warning: (!warnings.is_empty()).then(|| warnings.join(", and ")),
        }
    }
}
