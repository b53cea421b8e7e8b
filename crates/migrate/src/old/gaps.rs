//! The gaps in the streams that an operator had accepted.

use std::ops::Range;

use anyhow::Result;
use etg_core::Gap;
use etg_stream::{LogicalTime, Position, StreamId};
use serde::Deserialize;

use super::OldStore;

#[derive(Default, Deserialize)]
#[serde(default)]
struct OldGap {
    lost: Vec<(StreamId, Range<u64>)>,
    /// Before version 5, a gap was all before one offset of each stream.
    #[serde(alias = "floors")]
    resume_at: Vec<u64>,
    time: LogicalTime,
    position: Position,
}

impl OldStore {
    /// Its gaps, with their old times.
    pub async fn gaps(&self) -> Result<Vec<Gap>> {
        let mut gaps = Vec::new();
        for name in self.objects.names("gaps").await? {
            let OldGap { mut lost, resume_at, time, position } =
                self.objects.json(&format!("gaps/{name}")).await?.unwrap_or_default();
            let skipped = (0..).map(StreamId).zip(resume_at).filter(|it| it.1 > 0);
            lost.extend(skipped.map(|(stream, offset)| (stream, 0..offset)));
            gaps.push(Gap { lost, time, position, ..Gap::default() });
        }
        Ok(gaps)
    }
}
