//! What travels between machines: arrays of plain records, as a burst has millions of traces.

use std::fs;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use bytemuck::{Pod, Zeroable};
use etg_judge::Digest;

/// The text of a trace's ID, padded with zero bytes.
pub type TraceId = [u8; 32];

/// One trace of the output.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct OutputTrace {
    pub id: TraceId,
    pub sum: Digest,
    /// When its last byte was read.
    pub unix_us: u64,
    pub errors: u32,
    /// Spans that are malformed, of another trace or out of order, and a missing end.
    pub malformed: u32,
}

/// What one stream holds of one trace.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct TraceInStream {
    pub id: TraceId,
    pub sum: Digest,
    pub last_position: u64,
}

/// What one stream holds.
#[derive(Default)]
pub struct StreamChecksums {
    pub stream: u64,
    /// In lines or records.
    pub length: u64,
    pub spans: u64,
    pub traces: Vec<TraceInStream>,
}

pub fn save_checksums(path: &Path, checksums: &[StreamChecksums]) -> Result<()> {
    let mut words = Vec::new();
    for StreamChecksums { stream, length, spans, traces } in checksums {
        let traces: &[u64] = bytemuck::cast_slice(traces);
        words.extend([*stream, *length, *spans, traces.len() as u64]);
        words.extend(traces);
    }
    save::<u64>(path, &words)
}

pub fn load_checksums(path: &Path) -> Result<Vec<StreamChecksums>> {
    let words = load::<u64>(path)?;
    let (mut rest, mut checksums) = (&words[..], Vec::new());
    while let Some((&[stream, length, spans, count], after)) = rest.split_first_chunk() {
        let Some((traces, after)) = after.split_at_checked(count as usize) else { break };
        checksums.push(StreamChecksums {
            stream,
            length,
            spans,
            traces: bytemuck::pod_collect_to_vec(traces),
        });
        rest = after;
    }
    ensure!(rest.is_empty(), "{path:?} is cut off");
    Ok(checksums)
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
