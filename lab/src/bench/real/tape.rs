//! Generates and compresses the requests ahead of their time, and notes the right answer.
//!
//! Making a request costs several times what `etg` may spend on it. So the tape is begun well before
//! the opening, and runs up to [`LEAD_MAX`] ahead of the sender, in memory. A run of that length is
//! then sent with the generator at rest, and a longer one needs no more memory.
//!
//! Three stages overlap, a [`STEP`] at a time: generating exports, merging them into requests, and compressing those.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use etg_traffic::{Round, Rounds};
use rayon::prelude::*;

use super::crowd::{BATCH_SPANS, BATCH_TIMEOUT, Crowd};
use super::demands::Layer;
use super::ledger::{Entry, Ledger};
use super::walk;
use super::wire::{Packing, Request};

pub const LEAD_MAX: Duration = Duration::from_secs(100);
/// The requests that SDKs export within one step are spread evenly over it.
const STEP: Duration = Duration::from_millis(50);
/// A step may have only a few large batches, so several are compressed at once.
const STEPS_COMPRESSING: usize = 6;
/// What one core generates and compresses in a second, with a margin for a busy machine.
const SPANS_PER_CORE_SECOND: u64 = 50_000;

/// The requests of each step, in the order in which they are due.
pub type Tape = Receiver<Vec<Request>>;

pub struct Recording {
    pub tape: Tape,
    /// Is disconnected once the tape is as far ahead as it gets.
    pub filling: Receiver<()>,
    /// Ends with the traffic, or when the tape is dropped.
    pub recorder: JoinHandle<Result<()>>,
}

/// A request that is not compressed yet.
#[derive(Default)]
struct Draft {
    due: Duration,
    stream: usize,
    sender: Option<usize>,
    /// Protobuf messages that are put one after the other are thereby merged.
    exports: Vec<Vec<u8>>,
    spans: Vec<Entry>,
}

/// About how long it takes to fill the tape as far as it runs ahead.
pub fn time_to_fill(layers: &[Layer]) -> Duration {
    let spans = layers.iter().map(|it| it.traffic.spans.min(it.traffic.rate * LEAD_MAX.as_secs()));
    let spans_per_second = SPANS_PER_CORE_SECOND * rayon::current_num_threads() as u64;
    // Even a few spans take several seconds on a busy machine.
    Duration::from_secs(10 + spans.sum::<u64>() / spans_per_second)
}

/// Starts to record, and to note all spans in `ledger`. Without a `crowd`, each export is a request that has no sender
/// of its own.
pub fn record(
    layers: Vec<Layer>,
    crowd: Option<Crowd>,
    packing: Packing,
    ledger: Arc<Ledger>,
) -> Result<Recording> {
    let sources = layers.into_iter().map(|mut layer| {
        layer.traffic.opening += layer.start_s;
        Ok((Rounds::new(&layer.traffic)?, layer))
    });
    let sources = sources.collect::<Result<Vec<_>>>()?;
    let (generated, to_merge) = mpsc::sync_channel(2);
    let (merged, compressing) = mpsc::sync_channel::<JoinHandle<_>>(STEPS_COMPRESSING);
    let steps_ahead = LEAD_MAX.div_duration_f64(STEP) as usize;
    let ((compressed, tape), (is_filling, filling)) =
        (mpsc::sync_channel(steps_ahead), mpsc::channel());
    thread::spawn(move || generate(sources, &generated));
    thread::spawn(move || {
        let mut steps =
            compressing.into_iter().map(|it| it.join().expect("packing does not panic"));
        steps.by_ref().take(steps_ahead).try_for_each(|requests| compressed.send(requests))?;
        drop(is_filling);
        steps.try_for_each(|requests| compressed.send(requests))
    });
    let recorder = thread::spawn(move || {
        let mut batches = Batches::new(crowd.as_ref().map_or(0, Crowd::collectors));
        let finish = |drafts: Vec<Draft>| {
            ledger.note(&Vec::from_iter(drafts.iter().map(|it| (it.due, &it.spans[..]))));
            merged.send(thread::spawn(move || compress(drafts, packing))).is_ok()
        };
        for (start, rounds) in to_merge {
            let exports = schedule(start, &rounds).into_par_iter();
            let exports = exports.map(|export| Draft::of(export, crowd.as_ref()));
            if !finish(batches.merge(exports.collect::<Result<_>>()?, start + STEP)) {
                break;
            }
        }
        finish(batches.merge(Vec::new(), Duration::MAX));
        Ok(())
    });
    Ok(Recording { tape, filling, recorder })
}

/// Sends the rounds of each step, with the time at which it begins.
fn generate(mut sources: Vec<(Rounds, Layer)>, out: &SyncSender<(Duration, Vec<Round>)>) {
    let mut start = Duration::ZERO;
    while !sources.is_empty() {
        let mut made = Vec::new();
        sources.retain_mut(|(rounds, layer)| {
            let elapsed = (start + STEP).saturating_sub(Duration::from_secs(layer.start_s.into()));
            let position = layer.traffic.position_at(elapsed);
            while rounds.spans_per_stream() < position {
                let Some(round) = rounds.advance_to(position) else { return false };
                made.push(round);
            }
            true
        });
        if out.send((start, made)).is_err() {
            return;
        }
        start += STEP;
    }
}

/// Each export of a step with the time at which it is due and its stream, in order of time.
fn schedule(start: Duration, rounds: &[Round]) -> Vec<(Duration, usize, &[u8])> {
    let mut exports = Vec::new();
    for round in rounds {
        for stream in 0..round.framed.len() {
            let count = round.of(stream).count() as u32;
            let numbered = (1..).zip(round.of(stream));
            exports.extend(numbered.map(|(nth, it)| (start + STEP * nth / count, stream, it)));
        }
    }
    exports.sort_by_key(|&(due, ..)| due);
    exports
}

impl Draft {
    fn of((due, stream, export): (Duration, usize, &[u8]), crowd: Option<&Crowd>) -> Result<Self> {
        let mut spans = Vec::new();
        walk::spans(export, |it| {
            spans.push(Entry { trace_id: it.trace_id, digest: it.digest(), is_error: it.is_error })
        })?;
        let resource_hash = walk::resource_hash(export)?;
        let sender = crowd.map(|crowd| crowd.sender_of(resource_hash));
        Ok(Self { due, stream, sender, exports: vec![export.to_vec()], spans })
    }
}

/// The batch that each Collector is filling. It is due when its timeout runs out.
struct Batches(Vec<Option<Draft>>);

impl Batches {
    fn new(collectors: usize) -> Self {
        Self((0..collectors).map(|_| None).collect())
    }

    /// Takes exports in order of time, and returns the requests that are due by `end`, in that order too.
    fn merge(&mut self, exports: Vec<Draft>, end: Duration) -> Vec<Draft> {
        let mut requests = Vec::new();
        for export in exports {
            let Some(open) = export.sender.and_then(|sender| self.0.get_mut(sender)) else {
                requests.push(export);
                continue;
            };
            let Draft { due, stream, sender, exports, spans } = export;
            requests.extend(open.take_if(|batch| batch.due < due));
            let empty = Draft { due: due + BATCH_TIMEOUT, stream, sender, ..Draft::default() };
            let batch = open.get_or_insert(empty);
            batch.exports.extend(exports);
            batch.spans.extend(spans);
            let full = open.take_if(|batch| batch.spans.len() >= BATCH_SPANS);
            requests.extend(full.map(|batch| Draft { due, ..batch }));
        }
        requests
            .extend(self.0.iter_mut().filter_map(|open| open.take_if(|batch| batch.due <= end)));
        requests.sort_by_key(|request| request.due);
        requests
    }
}

fn compress(drafts: Vec<Draft>, packing: Packing) -> Vec<Request> {
    let pack = |compressor: &mut _, Draft { due, stream, sender, exports, spans }| {
        let body = packing.pack(&exports.concat(), compressor).into();
        Request { due, stream, sender, spans: spans.len() as u64, body }
    };
    drafts.into_par_iter().map_init(Packing::compressor, pack).collect()
}
