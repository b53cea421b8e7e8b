//! Finds where a file can be read from, if its owner has freed its start and no plan is left to say so.
//!
//! The freed bytes read as zeros, and end anywhere within a line or record. What is left of that one is given up with them.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use etg_core::{Format, Gap, Offset, RecordIndex, Rules, Secret, StreamId};
use etg_source::Files;

use super::Search;

/// A file that begins with so many zeros counts as freed.
const ZEROS_MIN: u64 = 8;
/// So many bytes of the length before a protobuf record can be zeros.
const LENGTH_ZEROS_MAX: u64 = 3;
/// A request with spans begins with this byte.
const RESOURCE_SPANS_TAG: u8 = 0x0a;

impl Search {
    /// The gap that lets a cluster which starts over pass the freed starts of the files, unless it can do so already.
    pub(super) async fn gap_for_freed_starts(&self) -> Result<Option<Gap>> {
        let (Some(folder), manifest) = (self.folder(), &self.manifest) else { return Ok(None) };
        let (accepted, mut gap) = (self.store.gaps(manifest).await?, Gap::default());
        for (stream, name) in (0..).map(StreamId).zip(&manifest.streams) {
            let path = folder.join(name);
            let Some(freed) = freed_bytes(&path) else { continue };
            ensure!(
                manifest.settings.bounds.reach.millis.is_some(),
                "the start of stream {name} was freed, so the numbers of its lines are lost, which a \
                 reach in lines needs"
            );
            let offset = first_boundary(&path, manifest.input, freed)?.with_context(|| {
                format!("the start of stream {name} was freed, and nothing whole follows it yet")
            })?;
            let cursor = Files::new(folder, &manifest.streams, false).cursor_at(stream, offset)?;
            if accepted.cursor_at(stream, accepted.resume_at(stream)) != cursor {
                gap.lost.push((stream, 0..offset));
                gap.resumes_at.push((stream, cursor));
            }
        }
        Ok(Some(gap).filter(|it| !it.lost.is_empty()))
    }
}

/// How many zeros the file begins with, if it can be read and its start was freed.
pub(super) fn freed_bytes(path: &Path) -> Option<u64> {
    let file = File::open(path).ok()?;
    // A hole of terabytes need not be read. Not every file system knows where one ends.
    let mut zeros = rustix::fs::seek(&file, rustix::fs::SeekFrom::Data(0)).unwrap_or(0);
    for byte in BufReader::new(file).bytes() {
        match byte.ok()? {
            0 => zeros += 1,
            _ => break,
        }
    }
    (zeros >= ZEROS_MIN).then_some(zeros)
}

/// The first offset after the `freed` bytes at which a line or a record is sure to start.
fn first_boundary(path: &Path, format: Format, freed: u64) -> io::Result<Option<Offset>> {
    let start = freed - if format == Format::OtlpProto { LENGTH_ZEROS_MAX } else { 1 };
    let mut file = BufReader::new(File::open(path)?);
    file.seek(SeekFrom::Start(start))?;
    if format != Format::OtlpProto {
        let end = start + file.skip_until(b'\n')? as u64;
        let mut last = [0];
        file.seek(SeekFrom::Start(end - 1))?;
        file.read_exact(&mut last)?;
        return Ok((last == *b"\n").then_some(end));
    }
    // Nothing marks the start of a record. But no other place has a length that is followed by just such a request.
    let mut bytes = Vec::new();
    file.take(2 * format.record_bytes_max() as u64 + 16).read_to_end(&mut bytes)?;
    let rules = Rules::new(&[]);
    let is_request = |record: &[u8]| {
        record.first() == Some(&RESOURCE_SPANS_TAG)
            && RecordIndex::of(format, record, &rules, Secret::NONE).is_ok_and(|it| it.spans() > 0)
    };
    let is_start =
        |&at: &usize| format.split_first(&bytes[at..]).is_some_and(|it| is_request(it.0));
    Ok((0..bytes.len()).find(is_start).map(|at| start + at as u64))
}
