//! What the store alone says.

use etg_core::{Cursor, Format, OutputCounts, Position, StreamId, WindowId};
use etg_store::{Manifest, PartStatus, Store, StoreError};

use crate::{Counts, StreamState, StreamStatus};

/// How far the work has got, by the plans and parts in the store.
#[derive(Clone, Debug, Default)]
pub struct Saved {
    /// For each stream: every error span before this is output, with its trace.
    pub output_until: Vec<Position>,
    /// For each stream, the saved position.
    pub scanned: Vec<Cursor>,
    /// The windows that have a plan.
    pub windows: u64,
    /// Those that are not yet output.
    pub windows_open: u64,
    /// What the windows before those hold.
    pub output: OutputCounts,
    /// Whether all the work is done.
    pub has_ended: bool,
}

impl Saved {
    /// Reads the newest plan, and looks for the parts that it did not know to be there.
    pub async fn read(store: &Store, manifest: &Manifest) -> Result<Self, StoreError> {
        let has_ended = store.has_ended().await?;
        let Some(latest) = store.latest_plan().await? else {
            let count = manifest.streams.len();
            let (output_until, scanned) =
                (vec![Position(0); count], vec![Cursor::default(); count]);
            return Ok(Self { output_until, scanned, ..Self::default() });
        };
        let mut saved = Self {
            output_until: latest.streams.iter().map(|stream| stream.own.end).collect(),
            scanned: latest.streams.iter().map(|stream| stream.scanned()).collect(),
            windows: latest.window.0.saturating_add(1),
            windows_open: 0,
            output: latest.output,
            has_ended,
        };
        for window in (latest.finished_below.0..saved.windows).map(WindowId) {
            let plan = store.existing_plan(window).await?;
            let mut part_summaries = Vec::new();
            for shard in plan.shards() {
                match store.part_status(window, shard).await? {
                    PartStatus::Written(part_summary) => part_summaries.push(part_summary),
                    PartStatus::Damaged => {}
                    PartStatus::Absent => {
                        saved.output_until =
                            plan.streams.iter().map(|stream| stream.own.start).collect();
                        saved.output_until.resize(saved.scanned.len(), Position(0));
                        saved.windows_open = saved.windows - window.0;
                        return Ok(saved);
                    }
                }
            }
            saved.output = saved.output.plus(&part_summaries);
        }
        Ok(saved)
    }

    pub(crate) fn streams(&self, manifest: &Manifest) -> Vec<StreamStatus> {
        let streams = (0..).map(StreamId).zip(&self.scanned).zip(&self.output_until);
        let mut streams: Vec<_> =
            streams.map(|((id, at), &output)| stream_at(manifest, id, at, output)).collect();
        compare(&mut streams);
        streams
    }
}

/// Where `cursor` stands, in the unit in which collectors measure a stream.
pub(crate) fn extent_of(manifest: &Manifest, cursor: &Cursor) -> u64 {
    if manifest.topic.is_some() { cursor.anchor.record } else { cursor.offset }
}

pub(crate) fn unread_unit(manifest: &Manifest) -> &'static str {
    if manifest.topic.is_some() { "offsets" } else { "bytes" }
}

/// What a cursor says of its stream.
pub(crate) fn stream_at(
    manifest: &Manifest,
    id: StreamId,
    scanned: &Cursor,
    output: Position,
) -> StreamStatus {
    let lines = scanned.position.0.saturating_sub(scanned.malformed);
    StreamStatus {
        name: manifest.stream_name(id),
        state: if scanned.has_ended() { StreamState::Ended } else { StreamState::Unknown },
        position: scanned.position.0,
        output_position: output.0,
        read: extent_of(manifest, scanned),
        unread: scanned.has_ended().then_some(0),
        spans: if manifest.input == Format::Lines { lines } else { scanned.spans },
        errors: scanned.errors,
        malformed: scanned.malformed,
        ..StreamStatus::default()
    }
}

/// The stream that the others wait for, if the reach is in lines.
pub(crate) fn slowest(streams: &[StreamStatus]) -> Option<&StreamStatus> {
    let growing = streams.iter().filter(|stream| stream.state != StreamState::Ended);
    growing.min_by_key(|stream| stream.position)
}

/// Says of each stream how far it is ahead of the slowest.
pub(crate) fn compare(streams: &mut [StreamStatus]) {
    let slowest = slowest(streams).map_or(u64::MAX, |stream| stream.position);
    for stream in streams {
        stream.ahead_of_slowest = stream.position.saturating_sub(slowest);
    }
}

impl Counts {
    /// These, with what was read taken from `streams`.
    pub(crate) fn having_read(self, streams: &[StreamStatus]) -> Self {
        let sum =
            |of: fn(&StreamStatus) -> u64| streams.iter().map(of).fold(0, u64::saturating_add);
        let (spans, errors) = (sum(|stream| stream.spans), sum(|stream| stream.errors));
        Self { spans, errors, malformed: sum(|stream| stream.malformed), ..self }
    }
}
