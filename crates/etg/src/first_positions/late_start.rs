//! Notices a file that has begun later than the others, although the folder has none of its rotated files any more.
//!
//! Producers write the spans of a trace at about the same time. So files that end with the same traces also begin with the same,
//! unless one has lost its start. That takes two small reads of each file, where [aligning](super::align) them reads all.

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::Result;
use etg_span::Format;

use super::Sample;

/// So much of each end of a file is read.
const SAMPLE_BYTES: u64 = 64 << 10;
/// Fewer traces than this may be strays.
const SHARED_TRACES_MIN: usize = 8;

/// Whether one of the files at `paths` ends with the traces of others, and begins with none of theirs. The end of protobuf
/// cannot be found without reading all, so that never counts.
pub fn is_seen(paths: &[PathBuf], format: Format) -> Result<bool> {
    if format == Format::OtlpProto {
        return Ok(false);
    }
    let (mut heads, mut tails) = (Vec::new(), Vec::new());
    for path in paths {
        let file = File::open(path)?;
        let length = file.metadata()?.len();
        let mut bytes = vec![0; length.min(SAMPLE_BYTES) as usize];
        for (samples, start) in [(&mut heads, 0), (&mut tails, length - bytes.len() as u64)] {
            file.read_exact_at(&mut bytes, start)?;
            let mut sample = Sample::default();
            for line in bytes.split(|&it| it == b'\n').skip(usize::from(start > 0)) {
                sample.add((format, line), 0, None)?;
            }
            samples.push(sample);
        }
    }
    let mut shared = shared_traces(&heads).into_iter().zip(shared_traces(&tails));
    Ok(shared.any(|(at_start, at_end)| at_start == 0 && at_end >= SHARED_TRACES_MIN))
}

/// For each of the `samples`, how many of its traces are in another too.
fn shared_traces(samples: &[Sample]) -> Vec<usize> {
    let mut counts = HashMap::<_, usize>::new();
    samples.iter().flat_map(Sample::traces).for_each(|id| *counts.entry(id).or_default() += 1);
    samples.iter().map(|it| it.traces().filter(|id| counts[id] > 1).count()).collect()
}
