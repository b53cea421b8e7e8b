//! Tells a calm from an outage of `etg` itself.
//!
//! The store has only error traces, so both look like silence. But an incident is over only if its traces would have come. There
//! are two kinds of evidence for that, which make up a [`Hearing`]:
//!
//! - **The plans** that the index has passed say up to which time spans were output, and when senders may have been kept out.
//!   They are the same for every server, also after a restart, and take no call to a node.
//! - **The nodes** can say that output is flowing while no span comes at all. No plans are made then. The leader also keeps
//!   writing that to the store, for a server that cannot ask it, as when it lacks their certificates.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use etg_core::{Exposure, Failed, Plan, Revision, WindowId};
use etg_diagnosis::{FaultTimes, Hearing};
use etg_status::{ClusterInfo, ClusterStatus, Observer, idle_time};
use etg_stream::LogicalTime;

/// A request waits this long for the nodes. If they take longer, it goes by their last answer.
const PATIENCE: Duration = Duration::from_millis(300);
/// Output is called flowing for the first seconds of a stall.
const GRACE_MILLIS: u64 = 3_000;
/// A leader writes the cluster info at least every 10 s. If that takes longer than this, it may not have been at work meanwhile.
const INFO_INTERVAL_MAX: Duration = Duration::from_secs(25);

/// What was heard at some moment. A snapshot of the index that is taken afterwards has all of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Heard {
    /// The time of the newest window from which the index has got traces.
    latest_output: LogicalTime,
    /// With a reach in lines, only some plans show how far the output has got.
    until: Option<LogicalTime>,
    faults: FaultTimes,
    idle_millis: u64,
    has_ended: bool,
    /// Whether a cluster has been seen at work.
    pub has_seen_work: bool,
}

impl Heard {
    /// What holds for a snapshot whose latest trace was output at this logical time. `earlier` are the faults of the last look.
    pub fn hearing(&self, latest_output_millis: i64, earlier: &FaultTimes) -> Hearing {
        let (latest, mut faults) = (LogicalTime(latest_output_millis as u64), earlier.clone());
        faults.include(&self.faults);
        Hearing {
            until: seconds(self.until.unwrap_or(latest).0),
            idle_seconds: if latest <= self.latest_output { seconds(self.idle_millis) } else { 0 },
            faults: faults.into(),
            has_ended: self.has_ended,
        }
    }
}

fn seconds(millis: u64) -> i64 {
    (millis / 1000) as i64
}

#[derive(Default)]
struct State {
    heard: Heard,
    /// The window that is being read, and how far the output is heard once it is passed.
    reading: Option<(WindowId, Option<LogicalTime>)>,
    /// The time and the reach of the last plan that was passed.
    passed: (LogicalTime, u64),
    /// When the nodes last said that output is flowing, and for how long no stream had grown by then.
    flowing: Option<(Instant, Duration)>,
    /// When a trace last came, or output was held up. No earlier time counts as idle.
    stirred_at: Option<Instant>,
    /// While no leader answers: the time of writing of the last cluster info, and when that was first read.
    info: Option<(u64, Instant)>,
}

impl State {
    /// Takes in the [`idle_time`] that a leader has given just now.
    fn note_idle(&mut self, idle: Option<Duration>) {
        match idle {
            Some(idle) => {
                (self.flowing, self.heard.has_seen_work) = (Some((Instant::now(), idle)), true)
            }
            None => self.stirred_at = Some(Instant::now()),
        }
    }

    /// Only an `info` that was seen to replace another is known to be recent, without comparing two machines' clocks.
    fn note_info(&mut self, info: &ClusterInfo) {
        if self.info.is_none_or(|it| it.0 != info.written_millis) {
            let earlier = self.info.replace((info.written_millis, Instant::now()));
            let is_in_time = earlier.is_some_and(|it| it.1.elapsed() <= INFO_INTERVAL_MAX);
            self.note_idle(info.idle_millis.filter(|_| is_in_time).map(Duration::from_millis));
        }
    }
}

pub struct Liveness {
    /// Queries only the assemblers.
    observer: Observer,
    /// Held while they are being asked on behalf of [`Self::ask_nodes`].
    asking: Arc<tokio::sync::Mutex<()>>,
    state: Mutex<State>,
}

/// The output time up to which every trace that was due is out, once the window of `plan` is.
fn heard_until(plan: &Plan) -> Option<LogicalTime> {
    match &plan.table {
        Some(table) => Some(plan.time.min(table.owed_from.plus(reach_millis(plan)))),
        None => plan.streams.iter().any(|it| !it.owned.is_empty()).then_some(plan.time),
    }
}

/// A sender that had fallen silent before its receiver failed has probably exited, and keeps incidents open only for this long.
const CEASED_MILLIS_MAX: u64 = 600_000;

/// When senders may be unable to deliver: in an outage, and from a receiver's failure until those that were stuck there have
/// caught up. A receiver that has gone is no fault once its senders are heard elsewhere.
///
/// A change of the settings counts as a fault too, for one reach. If it has made the reach longer, nothing is output meanwhile.
pub fn faults_of(plan: &Plan) -> impl Iterator<Item = Range<LogicalTime>> {
    let exposures = plan.table.iter().flat_map(|it| it.exposures.iter());
    let stuck = exposures
        .filter(|it| matches!(it.failed, Some(Failed::Receiver(_) | Failed::FormerReceiver)));
    let stuck = stuck.map(|Exposure { during, had_ceased, .. }| match had_ceased {
        true => during.start..during.end.min(during.start.plus(CEASED_MILLIS_MAX)),
        false => during,
    });
    let Revision { number, time, .. } = plan.revision;
    let changed = (number > 0).then(|| time..time.plus(reach_millis(plan)));
    stuck.chain(plan.outages.failures_and_refusals().cloned()).chain(changed)
}

fn reach_millis(plan: &Plan) -> u64 {
    plan.settings.bounds.reach.millis.unwrap_or(0)
}

impl Liveness {
    pub fn new(observer: Observer) -> Self {
        Self { observer, asking: Arc::default(), state: Mutex::default() }
    }

    /// The index has all windows before that of `plan`, and is about to get traces of it.
    pub fn note_reading(&self, plan: &Plan) {
        let State { heard, reading, stirred_at, .. } = &mut *self.state.lock().unwrap();
        if reading.is_some_and(|it| it.0 >= plan.window) {
            return;
        }
        let (_, until) = reading.replace((plan.window, heard_until(plan))).unwrap_or_default();
        heard.until = heard.until.max(until);
        // A fault may end sooner than an earlier plan had to assume.
        heard.faults.truncate(seconds(plan.time.0));
        faults_of(plan).for_each(|it| heard.faults.add(seconds(it.start.0)..seconds(it.end.0)));
        for (time, millis) in plan.outages.stops.iter() {
            heard.faults.add_stop(seconds(time.0), seconds(millis));
        }
        if heard.faults.has_any_after(seconds(plan.time.0) - 1) {
            *stirred_at = Some(Instant::now());
        }
    }

    /// The index has all of the window of `plan`.
    pub fn note_passed(&self, plan: &Plan) {
        self.note_reading(plan);
        let state = &mut *self.state.lock().unwrap();
        state.heard.until = state.heard.until.max(heard_until(plan));
        state.passed = (plan.time, reach_millis(plan));
    }

    /// The streams have ended, and the index has all their error traces.
    pub fn note_end(&self) {
        self.state.lock().unwrap().heard.has_ended = true;
    }

    /// The index has got traces of the window of `plan`. They `are_news` unless it had them as held ones, or is catching up.
    pub fn note_traces(&self, plan: &Plan, are_news: bool) {
        let state = &mut *self.state.lock().unwrap();
        state.heard.latest_output = state.heard.latest_output.max(plan.time);
        if are_news {
            (state.stirred_at, state.heard.has_seen_work) = (Some(Instant::now()), true);
        }
    }

    /// The cluster's status, without its collectors.
    pub async fn status(&self) -> ClusterStatus {
        let status = self.observer.status().await;
        let info = self.observer.info_in_place_of_an_answer().await;
        let state = &mut *self.state.lock().unwrap();
        if let Some(info) = info {
            state.note_info(&info);
        } else {
            // A leader that answers again may have been paused.
            state.stirred_at = state.info.take().map(|_| Instant::now()).or(state.stirred_at);
            state.note_idle(idle_time(status.verdict.condition, &status.streams));
        }
        status
    }

    /// Has the nodes asked, and waits a moment for their answer.
    pub async fn ask_nodes(self: &Arc<Self>) {
        if let Ok(turn) = Arc::clone(&self.asking).try_lock_owned() {
            let this = Arc::clone(self);
            let asking = tokio::spawn(async move { drop((this.status().await, turn)) });
            _ = tokio::time::timeout(PATIENCE, asking).await;
        }
    }

    /// The index had all of the store's output at `complete_at`.
    pub fn heard(&self, complete_at: Option<Instant>) -> Heard {
        let State { heard, passed, flowing, stirred_at, .. } = &mut *self.state.lock().unwrap();
        let Some(((flowing_at, silence), complete_at)) = flowing.zip(complete_at) else {
            return heard.clone();
        };
        // No error is overdue, even if that plan has owned nothing.
        if flowing_at.elapsed() < Duration::from_millis(GRACE_MILLIS) {
            heard.until = heard.until.max(Some(passed.0.minus(GRACE_MILLIS)));
        }
        let until = flowing_at.min(complete_at);
        let idle = silence.saturating_sub(flowing_at - until);
        let idle = stirred_at.map_or(idle, |at| idle.min(until.duration_since(at)));
        let idle_millis = (idle.as_millis() as u64).saturating_sub(passed.1 + GRACE_MILLIS);
        Heard { idle_millis, ..heard.clone() }
    }
}

#[cfg(test)]
mod tests {
    use etg_core::{Bounds, Exposures, ResourceId, Route, Settings, TablePlan};
    use etg_stream::StreamId;

    use super::*;

    #[test]
    fn a_stuck_sender_is_a_fault_for_as_long_as_it_is_awaited_unless_it_has_probably_exited() {
        let resource: ResourceId = serde_json::from_str("1").unwrap();
        let ends = [false, true].map(|had_ceased| {
            let exposure = Exposure {
                route: Route::of_resource(resource, StreamId(0)),
                during: LogicalTime(0)..LogicalTime(3_000_000),
                resource,
                failed: Some(Failed::Receiver(StreamId(0))),
                is_lossy: false,
                had_ceased,
            };
            let exposures = Exposures::new(vec![exposure], Vec::new());
            let mut plan = Plan::empty(WindowId(0), Settings::new(Bounds::lines(0), Vec::new()), 1);
            plan.table = Some(TablePlan { exposures, ..TablePlan::default() });
            faults_of(&plan).map(|it| it.end.0).max()
        });
        assert_eq!(ends, [Some(3_000_000), Some(CEASED_MILLIS_MAX)]);
    }
}
