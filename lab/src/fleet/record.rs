//! What travels between machines: arrays of plain records, as a burst has millions of traces.

use std::fs;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use bytemuck::{Pod, Zeroable};

/// The text of a trace's ID, padded with zero bytes.
pub type TraceId = [u8; 32];

/// Stands in for a set of spans. Sums of parts add up to the sum of the whole, in any order.
#[derive(Clone, Copy, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Sum {
    pub spans: u64,
    pub hash: u64,
}

impl Sum {
    pub fn of_span(digest: u128) -> Self {
        Self { spans: 1, hash: digest as u64 }
    }

    pub fn add(&mut self, other: Self) {
        self.spans += other.spans;
        self.hash = self.hash.wrapping_add(other.hash);
    }
}

/// One trace of the output.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Shown {
    pub id: TraceId,
    pub sum: Sum,
    /// When its last byte was read.
    pub unix_us: u64,
    pub errors: u32,
    /// Spans that are malformed, of another trace or out of order, and a missing end.
    pub misfits: u32,
}

/// What one stream holds of one trace.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Held {
    pub id: TraceId,
    pub sum: Sum,
    pub last_position: u64,
}

/// What one stream holds.
#[derive(Default)]
pub struct Tally {
    pub stream: u64,
    /// In lines or records.
    pub length: u64,
    pub spans: u64,
    pub held: Vec<Held>,
}

pub fn save_tallies(path: &Path, tallies: &[Tally]) -> Result<()> {
    let mut words = Vec::new();
    for Tally { stream, length, spans, held } in tallies {
        let held: &[u64] = bytemuck::cast_slice(held);
        words.extend([*stream, *length, *spans, held.len() as u64]);
        words.extend(held);
    }
    save::<u64>(path, &words)
}

pub fn load_tallies(path: &Path) -> Result<Vec<Tally>> {
    let words = load::<u64>(path)?;
    let (mut rest, mut tallies) = (&words[..], Vec::new());
    while let Some((&[stream, length, spans, count], after)) = rest.split_first_chunk() {
        let Some((held, after)) = after.split_at_checked(count as usize) else { break };
        tallies.push(Tally { stream, length, spans, held: bytemuck::pod_collect_to_vec(held) });
        rest = after;
    }
    ensure!(rest.is_empty(), "{path:?} is cut off");
    Ok(tallies)
}

pub fn save<T: Pod>(path: &Path, records: &[T]) -> Result<()> {
    fs::write(path, bytemuck::cast_slice(records)).with_context(|| format!("cannot write {path:?}"))
}

pub fn load<T: Pod>(path: &Path) -> Result<Vec<T>> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
    ensure!(bytes.len() % size_of::<T>() == 0, "{path:?} is cut off");
    Ok(bytemuck::pod_collect_to_vec(&bytes))
}

pub fn unix_now_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}
