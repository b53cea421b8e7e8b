//! What was sent of each trace. The tape writes it, and the judge and the prober of the page read it.

use std::sync::Mutex;
use std::time::Duration;

use etg_judge::Digest;
use foldhash::HashMap;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::walk::TraceId;

/// No trace of any scenario pauses for this long, so a healthy one can then be forgotten.
pub const PAUSE_MAX: Duration = Duration::from_secs(45);
/// The first trace that fails in each such interval is looked up on the page.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const SHARDS: usize = 16;

/// One span that was sent.
#[derive(Clone, Copy)]
pub struct Entry {
    pub trace_id: TraceId,
    pub digest: Digest,
    pub is_error: bool,
}

/// What was sent of one trace.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Sent {
    pub digest: Digest,
    /// When the request with its last span was due.
    pub last_due: Duration,
    pub has_error: bool,
}

/// The traces that must be output.
pub type Expected = HashMap<TraceId, Sent>;

#[derive(Default)]
pub struct Ledger {
    shards: [Mutex<Shard>; SHARDS],
    /// Some of the failing traces, each with the time at which an error span of it was due.
    samples: Mutex<Vec<(Duration, TraceId)>>,
}

#[derive(Default)]
struct Shard {
    traces: HashMap<TraceId, Sent>,
    forgotten_at: Duration,
}

impl Ledger {
    /// Takes the spans of requests, each with the time at which it is due, in order of time.
    pub fn note(&self, requests: &[(Duration, &[Entry])]) {
        let Some(&(now, _)) = requests.first() else { return };
        let spans =
            || requests.iter().flat_map(|&(due, spans)| spans.iter().map(move |it| (due, it)));
        self.shards.par_iter().enumerate().for_each(|(number, shard)| {
            let mut shard = shard.lock().unwrap();
            for (due, span) in spans().filter(|(_, span)| shard_of(span.trace_id) == number) {
                let trace = shard.traces.entry(span.trace_id).or_default();
                trace.digest.add(span.digest);
                trace.has_error |= span.is_error;
                trace.last_due = due;
            }
            if now > shard.forgotten_at + PAUSE_MAX / 4 {
                shard.traces.retain(|_, trace| trace.has_error || trace.last_due + PAUSE_MAX > now);
                shard.forgotten_at = now;
            }
        });
        let mut samples = self.samples.lock().unwrap();
        for (due, span) in spans().filter(|(_, span)| span.is_error) {
            if samples.last().is_none_or(|&(last_due, _)| due >= last_due + SAMPLE_INTERVAL) {
                samples.push((due, span.trace_id));
            }
        }
    }

    /// As far as the tape has been recorded.
    pub fn sent(&self, id: TraceId) -> Sent {
        self.shards[shard_of(id)].lock().unwrap().traces.get(&id).copied().unwrap_or_default()
    }

    /// The sampled traces, without the first `skipped`. One with several errors may be there twice.
    pub fn samples(&self, skipped: usize) -> Vec<TraceId> {
        self.samples.lock().unwrap()[skipped..].iter().map(|&(_, id)| id).collect()
    }

    pub fn expected(&self) -> Expected {
        let mut expected = Expected::default();
        for shard in &self.shards {
            expected.extend(shard.lock().unwrap().traces.iter().filter(|(_, it)| it.has_error));
        }
        expected
    }
}

fn shard_of(id: TraceId) -> usize {
    id as usize % SHARDS
}
