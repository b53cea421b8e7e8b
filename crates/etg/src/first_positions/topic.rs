//! The first positions of a topic's partitions.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use etg_source::{Filled, More, Source, open_one};
use etg_span::{Format, otlp};
use etg_store::Manifest;
use etg_stream::{Cursor, Interval, Offset, Position, StreamEnd, StreamId};
use tokio::time::{Instant, timeout_at};

use super::{Past, Readings, SAMPLE_RECORDS, Sample, align, positions_after};

/// No sample is read after this time.
const ALIGNING_TIME_MAX: Duration = Duration::from_secs(30);
const READ_BYTES: usize = 256 << 10;

/// The [first positions](etg_store::TopicOrigin::first_positions) of a new store with this `manifest` and `reach`. The partitions have the
/// offsets in `extents`, and the store begins at their ends if it `skips` those.
pub async fn of_topic(
    (source, extents): (&dyn Source, &[Range<Offset>]),
    skips: bool,
    (manifest, reach): (&Manifest, u64),
) -> Result<Vec<Position>> {
    let deadline = Instant::now() + ALIGNING_TIME_MAX;
    let (past, names) =
        (Topic { source, format: manifest.input, extents, deadline }, &manifest.streams);
    let starts = Vec::from_iter(extents.iter().map(|it| it.start));
    let lengths = Vec::from_iter(extents.iter().map(|it| it.end.saturating_sub(it.start)));
    for (stream, &length) in lengths.iter().enumerate().filter(|it| skips && *it.1 > 0) {
        let newest = past.sample(stream, length.saturating_sub(SAMPLE_RECORDS)..length, None);
        ensure!(
            !newest.await?.is_irregular,
            "{} has transactions or records of several lines, so its offsets do not count the lines that would be skipped",
            names[stream]
        );
    }
    let level = vec![0; starts.len()];
    let shifts = if starts == level {
        vec![0; starts.len()]
    } else {
        let (guess, other) =
            if are_offsets_level(extents) { (starts, level) } else { (level, starts) };
        let (lengths, others) = (lengths.clone(), vec![other]);
        let readings =
            Readings { lengths, guess, others, do_ends_count: true, is_all_read: !skips };
        align(&past, &readings, (names, reach)).await?
    };
    let firsts = positions_after(&shifts, lengths.iter().map(|it| it * u64::from(skips)));
    Ok(if firsts.iter().all(|it| it.0 == 0) { Vec::new() } else { firsts })
}

/// Uneven starts have two readings. Retention may have deleted more lines of one partition. Or the lines are level, and the offsets
/// differ because of markers of transactions or an uneven past. A reach in lines needs the newest lines to be about level, so the guess
/// is that offsets count as positions if that at least halves how far the ends are apart.
fn are_offsets_level(extents: &[Range<Offset>]) -> bool {
    let spread = |of: fn(&Range<Offset>) -> u64| {
        extents.iter().map(of).max().unwrap_or(0) - extents.iter().map(of).min().unwrap_or(0)
    };
    2 * spread(|it| it.end) < spread(|it| it.end.saturating_sub(it.start))
}

struct Topic<'a> {
    source: &'a dyn Source,
    format: Format,
    extents: &'a [Range<Offset>],
    deadline: Instant,
}

impl Past for Topic<'_> {
    async fn sample(
        &self,
        stream: usize,
        places: Range<u64>,
        wanted: Option<&Sample>,
    ) -> Result<Sample> {
        if places.is_empty() {
            return Ok(Sample::default());
        }
        let read = timeout_at(self.deadline, self.read(stream, places, wanted));
        read.await.ok().context("the search of their traces takes too long")?
    }
}

impl Topic<'_> {
    async fn read(
        &self,
        stream: usize,
        places: Range<u64>,
        wanted: Option<&Sample>,
    ) -> Result<Sample> {
        let oldest = self.extents[stream].start;
        let interval = [Interval {
            stream: StreamId(stream as u32),
            from: Cursor::at(oldest + places.start),
            until: StreamEnd::at(oldest + places.end),
        }];
        let mut reader = open_one(self.source, &interval, usize::MAX).await?;
        let (mut sample, mut place) = (Sample::default(), places.start);
        let (mut buffer, mut unused) = (vec![0; READ_BYTES], Vec::new());
        loop {
            let Filled { bytes, more } = reader.read(&mut buffer, usize::MAX).await?;
            unused.extend_from_slice(&buffer[..bytes]);
            let mut rest = &unused[..];
            while let Some((record, later)) = self.format.split_first(rest) {
                sample.add((self.format, record), place, wanted)?;
                (rest, place) = (later, place + 1);
            }
            unused.drain(..unused.len() - rest.len());
            ensure!(unused.len() <= otlp::RECORD_BYTES_MAX, "a record is too large for a sample");
            if matches!(more, More::None | More::AfterTransaction) {
                sample.is_irregular = place != places.end;
                return Ok(sample);
            }
        }
    }
}
