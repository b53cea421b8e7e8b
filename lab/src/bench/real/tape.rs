//! Generates and compresses the requests ahead of their time, and notes the right answer.
//!
//! Making a request costs several times what `etg` may spend on it. So the tape is begun well before
//! the opening, and runs up to [`LEAD_MAX`] ahead of the sender, in memory. A run of that length is
//! then sent with the generator at rest, and a longer one needs no more memory.

use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use etg_traffic::{Round, Rounds, Settings};
use foldhash::HashMap;
use rayon::prelude::*;

use super::walk::{self, Digest, TraceId};
use super::wire::{Packing, Request};

pub const LEAD_MAX: Duration = Duration::from_secs(100);
/// The requests that SDKs export within one step are spread evenly over it.
const STEP: Duration = Duration::from_millis(50);
/// No trace of any scenario pauses for this long, so a healthy one can then be forgotten.
const PAUSE_MAX: Duration = Duration::from_secs(45);
/// What one core generates and compresses in a second, with a margin for a busy machine.
const SPANS_PER_CORE_SECOND: u64 = 120_000;
const SHARDS: usize = 16;

/// What was sent of one trace.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sent {
    pub digest: Digest,
    /// When the request with its last span was due.
    pub last_due: Duration,
    pub has_error: bool,
}

/// The traces that must be output.
pub type Expected = HashMap<TraceId, Sent>;

/// The requests of each step, in the order in which they are due.
pub type Tape = Receiver<Vec<Request>>;

/// About how long it takes to fill the tape as far as it runs ahead.
pub fn time_to_fill(traffic: &Settings) -> Duration {
    let spans = traffic.spans.min(traffic.rate * LEAD_MAX.as_secs());
    let spans_per_second = SPANS_PER_CORE_SECOND * rayon::current_num_threads() as u64;
    Duration::from_secs(2 + spans / spans_per_second)
}

/// Starts to record. The thread ends with the traffic, or when the tape is dropped.
pub fn record(
    traffic: &Settings,
    packing: Packing,
) -> Result<(Tape, JoinHandle<Result<Expected>>)> {
    let (rounds, traffic) = (Rounds::new(traffic)?, traffic.clone());
    let (generated, to_pack) = mpsc::sync_channel(2);
    let (packed, tape) = mpsc::sync_channel(LEAD_MAX.div_duration_f64(STEP) as usize);
    thread::spawn(move || generate(&traffic, rounds, &generated));
    Ok((tape, thread::spawn(move || pack_all(to_pack, packing, &packed))))
}

/// Sends each round with the time at which it begins.
fn generate(traffic: &Settings, mut rounds: Rounds, out: &SyncSender<(Duration, Round)>) {
    let positions = traffic.position_at(STEP).max(1);
    loop {
        let start = rounds.spans_per_stream();
        let Some(round) = rounds.advance_to(start + positions) else { return };
        if out.send((traffic.time_at(start), round)).is_err() {
            return;
        }
    }
}

fn pack_all(
    rounds: Receiver<(Duration, Round)>,
    packing: Packing,
    tape: &SyncSender<Vec<Request>>,
) -> Result<Expected> {
    let mut shards = vec![HashMap::<TraceId, Sent>::default(); SHARDS];
    let mut forgotten_at = Duration::ZERO;
    for (start, round) in rounds {
        let pack = |packer: &mut _, &(due, stream, record): &(Duration, usize, &[u8])| {
            let mut spans = Vec::new();
            walk::spans(record, |span| {
                spans.push((span.trace_id, Digest::of(&span), span.is_error))
            })?;
            let body = packing.pack(record, packer);
            Ok((Request { due, stream, spans: spans.len() as u64, body }, spans))
        };
        let records = schedule(start, &round);
        let packed = records.par_iter().with_min_len(4).map_init(Packing::compressor, pack);
        let packed: Vec<_> = packed.collect::<Result<_>>()?;

        let forgets = start > forgotten_at + PAUSE_MAX / 4;
        forgotten_at = if forgets { start } else { forgotten_at };
        shards.par_iter_mut().enumerate().for_each(|(shard, traces)| {
            for (request, spans) in &packed {
                for &(id, digest, is_error) in
                    spans.iter().filter(|it| it.0 as usize % SHARDS == shard)
                {
                    let trace = traces.entry(id).or_default();
                    trace.digest.add(digest);
                    trace.has_error |= is_error;
                    trace.last_due = request.due;
                }
            }
            if forgets {
                traces.retain(|_, trace| trace.has_error || trace.last_due + PAUSE_MAX > start);
            }
        });
        if tape.send(packed.into_iter().map(|(request, _)| request).collect()).is_err() {
            break;
        }
    }
    Ok(shards.into_iter().flatten().filter(|(_, trace)| trace.has_error).collect())
}

/// Each record of a round with the time at which it is due and its stream, in order of time.
fn schedule(start: Duration, round: &Round) -> Vec<(Duration, usize, &[u8])> {
    let mut records = Vec::new();
    for stream in 0..round.framed.len() {
        let count = round.of(stream).count() as u32;
        let numbered = (1..).zip(round.of(stream));
        records.extend(numbered.map(|(nth, record)| (start + STEP * nth / count, stream, record)));
    }
    records.sort_by_key(|&(due, ..)| due);
    records
}
