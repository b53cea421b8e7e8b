//! How far the work has got according to the store alone, for when no leader can be asked.

use etg_core::{OutputCounts, Settings, StreamPlan, TableSummary, WindowId};
use etg_store::{Manifest, PartStatus, Store, StoreError};
use etg_stream::{Position, StreamId};

use crate::snapshot::{StreamState, StreamStatus, set_leads};

/// The progress that the plans and parts in the store record.
#[derive(Clone, Debug)]
pub struct StoredProgress {
    /// The settings of the newest plan, or those that the store was created with.
    pub settings: Settings,
    /// For each stream, the position before which every error span is output with its trace.
    pub output_until: Vec<Position>,
    /// Each stream as the newest plan records it.
    pub streams: Vec<StreamPlan>,
    /// How many windows have a plan.
    pub windows: u64,
    /// How many of those are not yet output.
    pub windows_open: u64,
    /// What the finished windows have output.
    pub output: OutputCounts,
    /// How many traces the last of those windows has left held.
    pub held: u64,
    /// Whether the streams have ended and everything is output.
    pub has_ended: bool,
    /// Whether the output lacks what an operator has given up.
    pub has_given_up: bool,
}

impl StoredProgress {
    /// Reads the newest plan, and looks for parts that were written after that plan was made.
    pub async fn read(store: &Store, manifest: &Manifest) -> Result<Self, StoreError> {
        let mut progress = Self {
            settings: manifest.settings.clone(),
            output_until: vec![Position(0); manifest.streams.len()],
            streams: vec![StreamPlan::default(); manifest.streams.len()],
            windows: 0,
            windows_open: 0,
            output: OutputCounts::default(),
            held: 0,
            has_ended: store.has_ended().await?,
            has_given_up: store.has_given_up(manifest).await?,
        };
        let latest = store.latest_plan().await?;
        // No leader can start if the newest revision is damaged.
        if !progress.has_ended {
            store.newest_settings(latest.as_ref().map_or(0, |it| it.revision.number)).await?;
        }
        let Some(latest) = latest else { return Ok(progress) };
        (progress.settings, progress.streams) = (latest.settings.clone(), latest.streams.clone());
        (progress.windows, progress.output) = (latest.window.next().0, latest.output);
        progress.held = latest.table.as_ref().map_or(0, |table| table.finished.held);
        progress.output_until = latest.streams.iter().map(|stream| stream.owned.end).collect();
        for window in (latest.finished_below.0..progress.windows).map(WindowId) {
            let plan = store.existing_plan(window).await?;
            let mut parts = Vec::new();
            for shard in plan.shards() {
                match store.part_status(window, shard).await? {
                    PartStatus::Written(part) => parts.push(part),
                    PartStatus::Damaged => {}
                    PartStatus::Absent => {
                        progress.output_until =
                            plan.streams.iter().map(|stream| stream.owned.start).collect();
                        progress.output_until.resize(progress.streams.len(), Position(0));
                        progress.windows_open = progress.windows - window.0;
                        return Ok(progress);
                    }
                }
            }
            progress.output = progress.output.plus(&parts);
            if let Some(table) =
                parts.iter().filter_map(|part| part.table).reduce(TableSummary::and)
            {
                progress.held = table.held;
            }
        }
        Ok(progress)
    }

    pub(crate) fn stream_statuses(&self, manifest: &Manifest) -> Vec<StreamStatus> {
        let streams = (0..).map(StreamId).zip(&self.streams).zip(&self.output_until);
        set_leads(streams.map(|((id, StreamPlan { indexed, totals, .. }), &output)| StreamStatus {
            state: if indexed.has_ended() { StreamState::Ended } else { StreamState::Unknown },
            unread: indexed.has_ended().then_some(0),
            ..StreamStatus::new(manifest.stream_name(id), *totals, indexed.offset, output)
        }))
    }
}
