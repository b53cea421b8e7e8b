//! The life of the log of requests in a run: it is watched, and in the end its streams are ended.
//!
//! A log has no end of its own, and an end proves every trace whole. So it comes only when nothing is
//! owed any more: the senders are done, the faults are over, every hold has run out, and the log is
//! trimmed or has long been overdue for that.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use etg_log::LogSource;
use etg_source::{Ending, Ends, Purpose, Readers, Source, SourceError, Upcoming};
use etg_stream::{Cursor, Interval, StreamId};
use futures::StreamExt;
use object_store::ObjectStore;
use tokio::time::sleep;

use super::network::ReceiverCalls;
use super::sim::Sim;
use super::{log_bucket, senders};
use crate::fault::{Fault, Host};
use crate::random::millis;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// How long a write can still take effect after its writer has gone.
const LATE_WRITE_MAX: Duration = Duration::from_secs(11);

/// The real source, whose ends become final when the simulation says so.
struct EndingSource {
    sim: Arc<Sim>,
    source: LogSource,
}

/// The log as the collector on `host` reads it.
pub fn source(sim: &Arc<Sim>, host: Host) -> Box<dyn Source> {
    let source = log_bucket::log(sim, host).source(Ending::Never);
    let source = source.asking(Arc::new(ReceiverCalls { sim: sim.clone(), from: host }));
    Box::new(EndingSource { sim: sim.clone(), source })
}

#[async_trait]
impl Source for EndingSource {
    fn is_remote(&self) -> bool {
        self.source.is_remote()
    }

    fn make_own_cache(&mut self, bytes: usize) -> Option<usize> {
        self.source.make_own_cache(bytes)
    }

    fn forget(&self, interval: &Interval) -> bool {
        self.source.forget(interval)
    }

    async fn prefetch_indexes(&self, intervals: &[Interval]) -> usize {
        self.source.prefetch_indexes(intervals).await
    }

    async fn prefetch_records(
        &self,
        next: &[(StreamId, Cursor)],
        later: Upcoming<'_>,
        purpose: Purpose,
    ) {
        self.source.prefetch_records(next, later, purpose).await;
    }

    async fn ends(&self, streams: &[StreamId]) -> Result<Ends, SourceError> {
        let is_final = self.sim.state().has_log_ended;
        let mut ends = self.source.ends(streams).await?;
        ends.ends.iter_mut().flatten().for_each(|end| end.is_final = is_final);
        Ok(ends)
    }

    async fn ping(&self) -> Result<(), SourceError> {
        self.source.ping().await
    }

    fn open<'a>(&'a self, intervals: &'a [Interval], wanted_bytes: usize) -> Readers<'a> {
        self.source.open(intervals, wanted_bytes)
    }
}

/// Watches the receivers and the log, and ends the streams when their time has come.
pub async fn watch_and_end(sim: Arc<Sim>) {
    let scenario = &sim.scenario;
    let mut quiet_since = None;
    for look in 1u64.. {
        sleep(LOOK_INTERVAL).await;
        excuse_standstill(&sim);
        note_readiness(&sim);
        if !look.is_multiple_of(10) {
            continue;
        }
        let is_trimmed = note_trimming(&sim).await;
        if !sim.state().have_senders_finished || sim.now() < sim.state().record.faults_end {
            quiet_since = None;
            continue;
        }
        let quiet_for = sim.now() - *quiet_since.get_or_insert(sim.now());
        let now = sim.now();
        let log = &sim.state().record.log;
        let is_overdue = quiet_for > scenario.trimmed_within(log, now) + LATE_WRITE_MAX;
        if is_overdue || is_trimmed && quiet_for > scenario.output_within(log) {
            break;
        }
    }
    let now = sim.now();
    sim.state().record.log.stopped_at = Some(now);
    let receivers = (0..scenario.layout.receivers.len()).map(Host::Receiver);
    receivers.clone().for_each(|host| sim.inflict(Fault::Shutdown(host), None));
    sleep(LATE_WRITE_MAX).await;
    receivers.for_each(|host| sim.inflict(Fault::Crash(host), None));
    sleep(LATE_WRITE_MAX).await;
    excuse_standstill(&sim);
    sim.state().has_log_ended = true;
}

/// Until the streams end, the checkers of waits and of trimming judge the progress.
fn excuse_standstill(sim: &Sim) {
    let (until, mut state) = (sim.now() + millis(1), sim.state());
    state.excused_until = state.excused_until.max(until);
}

fn note_readiness(sim: &Sim) {
    let has_started = !sim.state().record.log.readiness.values().all(Vec::is_empty);
    if has_started
        && !(0..sim.scenario.layout.receivers.len()).any(|it| senders::takes_requests(sim, it))
    {
        sim.state().record.log.had_outage = true;
    }
    for receiver in 0..sim.scenario.layout.receivers.len() {
        let (now, is_ready) = (sim.now(), senders::is_ready(sim, receiver));
        let takes_requests = senders::takes_requests(sim, receiver);
        let mut state = sim.state();
        state.record.log.took_requests_at.extend(takes_requests.then_some((receiver, now)));
        let changes = state.record.log.readiness.entry(receiver).or_default();
        if changes.last().is_some_and(|&(_, was_ready)| was_ready) != is_ready {
            changes.push((now, is_ready));
        }
    }
}

/// Records which segments are gone, and returns whether all that hold requests are.
async fn note_trimming(sim: &Sim) -> bool {
    let extents = log_bucket::faultless(&sim.log_objects).extents().await;
    let mut is_trimmed = true;
    for (slot, extent) in (0u32..).zip(extents.expect("memory does not fail")) {
        let directory = format!("segments/{slot:03}").into();
        let oldest = sim.log_objects.list(Some(&directory)).next().await;
        let oldest = oldest.and_then(|object| log_bucket::segment_of(&object.ok()?.location));
        // The segment just below the floor is kept.
        let gone_below = oldest.map_or(0, |(_, number)| extent.start.min(number + 1));
        let (now, mut state) = (sim.now(), sim.state());
        for (&(_, number), segment) in state.record.log.segments.range_mut((slot, 0)..(slot + 1, 0))
        {
            if number < gone_below {
                segment.trimmed.get_or_insert(now);
            }
            is_trimmed &= segment.trimmed.is_some();
        }
    }
    is_trimmed
}
