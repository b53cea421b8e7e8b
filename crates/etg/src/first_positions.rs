//! Where the partitions of a topic stand against each other when a store with a reach in lines is made.
//!
//! Kafka does not keep how many lines it has deleted. So any of three things may be level across the partitions: their oldest records,
//! their equal offsets, or their ends. [`positions_of`] guesses from the offsets alone. If that leaves the ends further apart than the
//! reach, [`by_traces`] reads a sample. Producers promise that a trace's spans lie within the reach, so the true reading finds
//! the most traces of one partition again in another. The guess stays unless another reading finds more.

use std::collections::HashSet;
use std::ops::Range;

use etg_source::{Filled, More, Source, SourceError, open_one};
use etg_span::otlp::{self, BadSpan, Facts, Level, Visitor};
use etg_span::{Format, TraceId};
use etg_stream::{Cursor, Interval, Offset, Position, StreamEnd, StreamId};

/// The traces of so many records are looked for in the other partitions.
const SAMPLE_RECORDS: u64 = 1_000;
/// A sample fails if it has more traces within the reach of one partition.
const TRACES_MAX: usize = 1 << 20;
const READ_BYTES: usize = 256 << 10;

/// The [first positions](etg_store::TopicOrigin::first_positions) of partitions that have the offsets from `starts` to `ends`.
///
/// Uneven starts have two readings. Retention may have deleted more lines of one partition. Or the lines are level, and the offsets
/// differ because of markers of transactions or an uneven past. A reach in lines needs the newest lines to be about level, so the ends
/// decide: offsets count as positions only if that at least halves how far the ends are apart.
pub fn positions_of(starts: &[Offset], ends: &[Offset]) -> Vec<Position> {
    let lowest = |offsets: &[Offset]| offsets.iter().copied().min().unwrap_or(0);
    let spread = |offsets: &[Offset]| offsets.iter().max().map_or(0, |it| it - lowest(offsets));
    let kept =
        Vec::from_iter(starts.iter().zip(ends).map(|(&start, end)| end.saturating_sub(start)));
    match 2 * spread(ends) < spread(&kept) {
        true => starts.iter().map(|start| Position(start - lowest(starts))).collect(),
        false => Vec::new(),
    }
}

/// Better first positions than the `guessed` ones, if the traces in the `extents` of the partitions show any.
pub async fn by_traces(
    (topic, format): (&dyn Source, Format),
    extents: &[Range<Offset>],
    guessed: &[Position],
    reach: u64,
) -> Result<Option<Vec<Position>>, SourceError> {
    let length = |partition: usize| extents[partition].end.saturating_sub(extents[partition].start);
    let first = |partition: usize| guessed.get(partition).map_or(0, |it| it.0);
    let ends = (0..extents.len()).map(|it| first(it) + length(it));
    let spread = ends.clone().max().unwrap_or(0) - ends.min().unwrap_or(0);
    let shortest = (0..extents.len()).filter(|&it| length(it) > 0).min_by_key(|&it| length(it));
    let Some(anchor) = shortest.filter(|_| spread > reach) else { return Ok(None) };

    // Its places count from the anchor's oldest record.
    let sample = length(anchor) / 2..length(anchor).min(length(anchor) / 2 + SAMPLE_RECORDS);
    let read = async |partition: usize, shift: i64, slack: u64| {
        let Range { start, end } = extents[partition];
        let at = |place: u64| (start + place).saturating_add_signed(-shift);
        let offsets = at(sample.start).saturating_sub(slack).max(start)
            ..at(sample.end).saturating_add(slack).min(end);
        trace_ids((topic, format), StreamId(partition as u32), offsets).await
    };
    let (wanted, mut shifts, mut is_better) = (read(anchor, 0, 0).await?, Vec::new(), false);
    for partition in 0..extents.len() {
        // A shift is how many positions after the anchor the partition begins.
        let guess = first(partition) as i64 - first(anchor) as i64;
        let by_offsets = extents[partition].start as i64 - extents[anchor].start as i64;
        let by_ends = length(anchor) as i64 - length(partition) as i64;
        let (mut best, mut tried) = ((0, guess), HashSet::new());
        for shift in [guess, 0, by_offsets, by_ends] {
            if partition != anchor && tried.insert(shift) {
                let found = read(partition, shift, reach).await?.intersection(&wanted).count();
                best = if found > best.0 { (found, shift) } else { best };
            }
        }
        is_better |= best.1 != guess;
        shifts.push(best.1);
    }
    let lowest = shifts.iter().copied().min().unwrap_or(0);
    Ok(is_better.then(|| shifts.iter().map(|it| Position(it.abs_diff(lowest))).collect()))
}

/// The traces that have spans at these `offsets` of `stream`.
async fn trace_ids(
    (topic, format): (&dyn Source, Format),
    stream: StreamId,
    offsets: Range<Offset>,
) -> Result<HashSet<TraceId>, SourceError> {
    let (mut ids, mut unused) = (TraceIds::default(), Vec::new());
    if offsets.is_empty() {
        return Ok(ids.0);
    }
    let interval =
        [Interval { stream, from: Cursor::at(offsets.start), until: StreamEnd::at(offsets.end) }];
    let (mut reader, mut buffer) =
        (open_one(topic, &interval, usize::MAX).await?, vec![0; READ_BYTES]);
    loop {
        let Filled { bytes, more } = reader.read(&mut buffer, usize::MAX).await?;
        unused.extend_from_slice(&buffer[..bytes]);
        let mut rest = &unused[..];
        while let Some((item, later)) = format.split_first(rest) {
            match format {
                Format::Lines => ids.0.extend(format.sort_key(item).map(|it| it.0)),
                _ => _ = otlp::walk(format, item, None, &mut ids),
            }
            rest = later;
        }
        unused.drain(..unused.len() - rest.len());
        if unused.len() > otlp::RECORD_BYTES_MAX || ids.0.len() > TRACES_MAX {
            return Err(SourceError::Unavailable("the sample is too large".into()));
        } else if matches!(more, More::None | More::AfterTransaction) {
            return Ok(ids.0);
        }
    }
}

#[derive(Default)]
struct TraceIds(HashSet<TraceId>);

impl Visitor for TraceIds {
    fn span(&mut self, _: Range<usize>, facts: Result<Facts, BadSpan>) {
        self.0.extend(facts.map(|it| it.trace_id));
    }

    fn fields(&mut self, _: Level, _: Range<usize>) {}

    fn close(&mut self, _: Level) {}
}
