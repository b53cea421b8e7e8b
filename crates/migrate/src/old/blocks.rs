//! The blocks that old plans list.

use std::ops::Range;

use anyhow::{Context, Result};
use etg_core::ErrorSpans;
use etg_stream::{Cursor, Position};
use futures::{Stream, StreamExt};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::{OldPlan, OldStore, damage};

/// The window whose plan lists a block, and its place there.
pub type OldBlockId = (u64, u32);

pub struct OldBlock {
    pub stream: usize,
    pub first: Position,
    pub start: Cursor,
    /// Version 1 has recorded neither these nor the times.
    pub errors: ErrorSpans,
    pub entered: Range<u64>,
}

/// A block in a plan of version 2 or 5. The latter has one more count, and two times.
#[derive(Deserialize)]
struct ListedBlock<Counts, Times> {
    stream: u32,
    start: Cursor,
    _end: Cursor,
    _counts_and_digest: (Counts, u64),
    errors: Vec<u8>,
    _malformed: Vec<(u32, u32)>,
    _indexed_by: (u32, u64),
    _times: Times,
    first: Position,
    entered: Range<u64>,
}

fn decode<Counts: DeserializeOwned, Times: DeserializeOwned>(
    plan: &OldPlan,
) -> Result<Vec<OldBlock>> {
    let blocks: Vec<ListedBlock<Counts, Times>> = postcard::from_bytes(&plan.encoded_blocks)
        .with_context(|| damage(&format!("the plan of window {}", plan.window), "damaged"))?;
    let current = |ListedBlock { stream, start, errors, first, entered, .. }| {
        let (stream, errors) = (stream as usize, ErrorSpans::from_packed(errors));
        OldBlock { stream, first, start, errors, entered }
    };
    Ok(blocks.into_iter().map(current).collect())
}

impl OldStore {
    /// Whether its plans name the traces that have an error.
    pub fn lists_errors(&self) -> bool {
        self.version > 1
    }

    /// Each plan before the window `end` that lists what the window of `plan` or a later one needs, with its blocks.
    pub(super) fn listings(
        &self,
        plan: &OldPlan,
        end: u64,
    ) -> impl Stream<Item = Result<(OldPlan, Vec<OldBlock>)>> {
        let earlier = match self.version {
            1 => plan.inherits.clone(),
            _ => (plan.first_plan_needed..plan.window).collect(),
        };
        self.plans(earlier.into_iter().chain(plan.window..end)).map(|listing| {
            let listing = listing?;
            self.blocks(&listing).map(|blocks| (listing, blocks))
        })
    }

    fn blocks(&self, plan: &OldPlan) -> Result<Vec<OldBlock>> {
        match self.version {
            1 => {
                let blocks = plan.streams.iter().enumerate().flat_map(|(stream, it)| {
                    it.blocks.iter().map(move |block| {
                        let (first, start) = block.start.current(self.manifest.topic.is_some());
                        OldBlock {
                            stream,
                            first,
                            start,
                            errors: ErrorSpans::default(),
                            entered: 0..0,
                        }
                    })
                });
                Ok(blocks.collect())
            }
            2 => decode::<[u64; 5], ()>(plan),
            _ => decode::<[u64; 6], [u64; 2]>(plan),
        }
    }
}
