//! What a migration needs of old plans. A field that a version lacks is empty.

use std::ops::Range;

use anyhow::{Context, Result};
use etg_core::{Counts, RestartPoint, Sharding};
use etg_span::Rule;
use etg_store::Section;
use etg_stream::{Cursor, Framing, Position, Positions};
use futures::{Stream, StreamExt, stream};
use serde::Deserialize;

use super::manifest::OldSettings;
use super::{OldStore, READS_AT_ONCE, damage, window_object};

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct OldPlan {
    pub window: u64,
    pub shards: u32,
    pub finished_below: u64,
    pub first_plan_needed: u64,
    /// The logical time, in milliseconds.
    pub time: u64,
    reads_from: u64,
    pub(super) table: Option<V5TablePlan>,
    /// Its form differs between the versions.
    outages: serde_json::Value,
    pub(super) settings: Option<OldSettings>,
    pub revision: OldRevision,
    pub(super) streams: Vec<OldStreamPlan>,
    pub(super) early: Range<Position>,
    pub(super) early_read_end: Position,
    /// In version 1, the earlier plans that list some of its blocks.
    pub(super) inherits: Vec<u64>,
    /// That of its object, which each of its parts repeats.
    #[serde(skip)]
    pub(super) checksum: u64,
    /// What follows the JSON.
    #[serde(skip)]
    pub(super) encoded_blocks: Vec<u8>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct V5TablePlan {
    pub sharding: Sharding,
    pub earlier_sharding: Option<Sharding>,
    /// No earlier plan lists the first error of a trace that is not output.
    pub pending_from: u64,
    /// No such trace has a lookback that starts before this time.
    pub remembers_from: u64,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct OldRevision {
    pub number: u64,
    removed_rules: Vec<Rule>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct OldStreamPlan {
    #[serde(alias = "own")]
    pub owned: Positions,
    #[serde(alias = "gather")]
    pub read: Positions,
    /// Set before version 5, when a window output the late spans of all that it read, and not only of what it owned.
    #[serde(alias = "fresh_from")]
    new_from: Option<Position>,
    pub needed_from: RestartPoint,
    pub indexed: Cursor,
    pub totals: Counts,
    pub blocks: Vec<V1Block>,
}

#[derive(Deserialize)]
pub(super) struct V1Block {
    pub start: V1Cursor,
    pub end: V1Cursor,
}

#[derive(Deserialize)]
pub(super) struct V1Cursor {
    position: Position,
    offset: u64,
    framing: Framing,
    seal: u64,
    /// Where it is in a Kafka partition.
    #[serde(default)]
    anchor: V1Anchor,
}

#[derive(Default, Deserialize)]
struct V1Anchor {
    record: u64,
    skip_bytes: u32,
    epochs: u64,
}

impl V1Cursor {
    pub fn current(&self, is_in_topic: bool) -> (Position, Cursor) {
        let V1Anchor { record, skip_bytes, epochs } = self.anchor;
        let (offset, skip_bytes, check) =
            if is_in_topic { (record, skip_bytes, epochs) } else { (self.offset, 0, self.seal) };
        (self.position, Cursor { offset, skip_bytes, framing: self.framing, check })
    }
}

impl OldPlan {
    /// The rules that may have made one of its spans an error, unless the store could never change them.
    pub fn error_rules(&self) -> Option<Vec<Rule>> {
        Some([&self.settings.as_ref()?.error_rules[..], &self.revision.removed_rules].concat())
    }

    /// The time at which the lookback of its oldest trace starts. A short log lets it read less than that.
    pub fn looks_back_from(&self) -> u64 {
        self.table.as_ref().map_or(self.reads_from, |it| it.remembers_from)
    }

    /// In version 5, the end of the last time during which senders may have given up on spans.
    pub(super) fn losses_until(&self) -> Option<u64> {
        self.outages["losses"].as_array()?.last()?["end"].as_u64()
    }

    /// Up to where the window has dealt with the traces in one `section` of its parts. What holds for those with late
    /// records holds for all traces, once it is finished.
    pub fn output_until(&self, is_reach_in_time: bool, section: Section) -> Vec<Position> {
        let until = |it: &OldStreamPlan| match it.new_from {
            Some(_) if is_reach_in_time => it.read.end,
            None if is_reach_in_time && section == Section::Traces => Position(it.totals.positions),
            _ if section == Section::Traces => it.read.end,
            _ => it.owned.end,
        };
        self.streams.iter().map(until).collect()
    }
}

impl OldStore {
    pub(super) async fn plan(&self, window: u64) -> Result<OldPlan> {
        let name = window_object(window, ".plan");
        let (object, damaged) = (self.objects.existing(&name).await?, || damage(&name, "damaged"));
        let content = object.content().with_context(damaged)?;
        let mut pieces = content.splitn(2, |&byte| byte == b'\n');
        let [json, blocks] = [(); 2].map(|()| pieces.next().unwrap_or_default());
        let plan = serde_json::from_slice(json).with_context(damaged)?;
        Ok(OldPlan { checksum: object.checksum(), encoded_blocks: blocks.into(), ..plan })
    }

    pub(super) fn plans(
        &self,
        windows: impl IntoIterator<Item = u64>,
    ) -> impl Stream<Item = Result<OldPlan>> {
        stream::iter(windows).map(|window| self.plan(window)).buffered(READS_AT_ONCE)
    }

    pub fn retained_plans(&self) -> impl Stream<Item = Result<OldPlan>> {
        self.plans(self.windows.clone())
    }

    pub async fn newest_plan(&self) -> Result<Option<OldPlan>> {
        match self.windows.clone().next_back() {
            Some(window) => self.plan(window).await.map(Some),
            None => Ok(None),
        }
    }
}
