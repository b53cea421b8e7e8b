//! Where the partitions of a topic stand against each other when a store with a reach in lines is made.
//!
//! Kafka does not keep how many lines it has deleted. So any of three things may be level across the partitions: their oldest records,
//! their equal offsets, or their ends. [`positions_of`] guesses from the offsets alone. If that leaves the ends further apart than the
//! reach, [`by_traces`] reads a sample. Producers promise that a trace's spans lie within the reach, so the true reading finds
//! the most traces of one partition again in another. The guess stays unless another reading finds more.
//!
//! If none of the three is level, the traces that were found show a fourth reading: the one that puts most of them at equal positions.
//! If none was found, the whole partition is searched for them.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use etg_source::{Filled, More, Source, SourceError, open_one};
use etg_span::otlp::{self, BadSpan, Facts, Level, Visitor};
use etg_span::{Format, TraceId};
use etg_stream::{Cursor, Interval, Offset, Position, StreamEnd, StreamId};
use tokio::time::{Instant, timeout_at};
use tracing::warn;

/// The traces of so many records are looked for in the other partitions.
const SAMPLE_RECORDS: u64 = 1_000;
/// A sample fails if it has more traces.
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

/// Better first positions than the `guessed` ones, if the traces in the `extents` of the partitions show any. No whole
/// partition is searched after `search_until`.
pub async fn by_traces(
    (topic, format): (&dyn Source, Format),
    extents: &[Range<Offset>],
    guessed: &[Position],
    (reach, search_until): (u64, Instant),
) -> Result<Option<Vec<Position>>, SourceError> {
    let length = |partition: usize| extents[partition].end.saturating_sub(extents[partition].start);
    let first = |partition: usize| guessed.get(partition).map_or(0, |it| it.0);
    let ends = (0..extents.len()).map(|it| first(it) + length(it));
    let spread = ends.clone().max().unwrap_or(0) - ends.min().unwrap_or(0);
    let shortest = (0..extents.len()).filter(|&it| length(it) > 0).min_by_key(|&it| length(it));
    let Some(anchor) = shortest.filter(|_| spread > reach) else { return Ok(None) };

    // A place counts from a partition's oldest record.
    let sample = length(anchor) / 2..length(anchor).min(length(anchor) / 2 + SAMPLE_RECORDS);
    let read = async |partition: usize, places: Range<u64>, wanted: Option<&Sample>| {
        let offsets = extents[partition].start + places.start
            ..extents[partition].start + places.end.min(length(partition));
        Sample::read((topic, format), StreamId(partition as u32), offsets, wanted).await
    };
    let wanted = read(anchor, sample.clone(), None).await?;
    let (mut shifts, mut is_better) = (Vec::new(), false);
    for partition in 0..extents.len() {
        // A shift is how many positions after the anchor the partition begins.
        let guess = first(partition) as i64 - first(anchor) as i64;
        let by_offsets = extents[partition].start as i64 - extents[anchor].start as i64;
        let by_ends = length(anchor) as i64 - length(partition) as i64;
        let (mut best, mut tried) = ((Sample::default(), guess), BTreeSet::new());
        let mut try_shift = async |shift: i64, best: &mut (Sample, i64)| {
            if partition != anchor && tried.insert(shift) {
                let at = |place: u64, slack: i64| place.saturating_add_signed(slack - shift);
                let places = at(sample.start, -(reach as i64))..at(sample.end, reach as i64);
                let found = read(partition, places, Some(&wanted)).await?;
                if found.offsets.len() > best.0.offsets.len() {
                    *best = (found, shift);
                }
            }
            Ok::<_, SourceError>(())
        };
        for shift in [guess, 0, by_offsets, by_ends] {
            try_shift(shift, &mut best).await?;
        }
        let mut distance = best.0.distance_to(&wanted);
        if best.0.offsets.is_empty() && partition != anchor && !wanted.is_irregular {
            match timeout_at(search_until, read(partition, 0..length(partition), Some(&wanted)))
                .await
            {
                Ok(found) => distance = found?.distance_to(&wanted),
                Err(_) => warn!(
                    "nothing shows whether partition {partition} is level with partition {anchor}; if one trace can have spans in \
                     both, start a new store with --reach-time or --start-at-end"
                ),
            }
        }
        if let Some(distance) = distance {
            try_shift(distance + by_offsets, &mut best).await?;
        }
        is_better |= best.1 != guess;
        shifts.push(best.1);
    }
    let lowest = shifts.iter().copied().min().unwrap_or(0);
    Ok(is_better.then(|| shifts.iter().map(|it| Position(it.abs_diff(lowest))).collect()))
}

/// The traces in some records of a partition.
#[derive(Default)]
struct Sample {
    /// Where each trace has its first span among those records.
    offsets: HashMap<TraceId, Offset>,
    /// Whether the records had more or fewer lines than offsets, as with markers of transactions. Offsets are no positions then.
    is_irregular: bool,
}

impl Sample {
    /// The traces at these `offsets` of `stream`, or only those of them that are `wanted`.
    async fn read(
        (topic, format): (&dyn Source, Format),
        stream: StreamId,
        offsets: Range<Offset>,
        wanted: Option<&Self>,
    ) -> Result<Self, SourceError> {
        let (mut sample, mut unused, mut offset) = (Self::default(), Vec::new(), offsets.start);
        if offsets.is_empty() {
            return Ok(sample);
        }
        let interval = [Interval {
            stream,
            from: Cursor::at(offsets.start),
            until: StreamEnd::at(offsets.end),
        }];
        let (mut reader, mut buffer) =
            (open_one(topic, &interval, usize::MAX).await?, vec![0; READ_BYTES]);
        loop {
            let Filled { bytes, more } = reader.read(&mut buffer, usize::MAX).await?;
            unused.extend_from_slice(&buffer[..bytes]);
            let mut rest = &unused[..];
            while let Some((item, later)) = format.split_first(rest) {
                let mut ids = TraceIds::default();
                match format {
                    Format::Lines => ids.0.extend(format.sort_key(item).map(|it| it.0)),
                    _ => _ = otlp::walk(format, item, None, &mut ids),
                }
                for id in ids
                    .0
                    .into_iter()
                    .filter(|id| wanted.is_none_or(|it| it.offsets.contains_key(id)))
                {
                    sample.offsets.entry(id).or_insert(offset);
                }
                (rest, offset) = (later, offset + 1);
            }
            unused.drain(..unused.len() - rest.len());
            if unused.len() > otlp::RECORD_BYTES_MAX || sample.offsets.len() > TRACES_MAX {
                return Err(SourceError::Unavailable("the sample is too large".into()));
            } else if matches!(more, More::None | More::AfterTransaction) {
                return Ok(Self { is_irregular: offset != offsets.end, ..sample });
            }
        }
    }

    /// By how many offsets its traces usually lie further on in `other`, which has them all, if that can be told.
    fn distance_to(&self, other: &Self) -> Option<i64> {
        let distances =
            self.offsets.iter().map(|(id, &offset)| other.offsets[id] as i64 - offset as i64);
        let mut distances = Vec::from_iter(distances);
        distances.sort_unstable();
        distances
            .get(distances.len() / 2)
            .copied()
            .filter(|_| !self.is_irregular && !other.is_irregular)
    }
}

#[derive(Default)]
struct TraceIds(Vec<TraceId>);

impl Visitor for TraceIds {
    fn span(&mut self, _: Range<usize>, facts: Result<Facts, BadSpan>) {
        self.0.extend(facts.map(|it| it.trace_id));
    }

    fn fields(&mut self, _: Level, _: Range<usize>) {}

    fn close(&mut self, _: Level) {}
}
