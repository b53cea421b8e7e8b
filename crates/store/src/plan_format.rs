//! A plan's object.
//!
//! ```text
//! [copy of the plan before] | [error groups] | outline | header
//! outline:  the plan as JSON | newline | a list of version 10 blocks | for each section:  tag | length | bytes
//! ```
//!
//! The *outline* is all that most readers need. It comes last, and the header has its size and its checksum, so one
//! request for the end of the object fetches it. A plan with few error spans has them in its blocks. One with many has
//! them in [groups](crate::error_groups), in a frame that zstd passes over.
//!
//! Version 10 wrote no sections, and later versions leave its list empty. A reader passes over a section whose tag it
//! does not know. Versions 10 and 11 wrote no header and no groups.

use etg_core::{BlockEntry, Plan, growable, v10};
use etg_span::Secret;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::content::Content;
use crate::envelope::{Envelope, attachment_frame};
use crate::error_groups::{self, Group};

/// The tag of the section that lists the plan's new blocks.
const BLOCKS: u32 = 1;
/// The tag of the section that lists its groups of error spans.
const ERROR_GROUPS: u32 = 2;
/// The magic number of the skippable frame that has those groups.
const ERRORS_FRAME: [u8; 4] = 0x184d_2a5c_u32.to_le_bytes();

#[derive(Serialize)]
struct Section<T: Serialize> {
    tag: u32,
    #[serde(with = "growable")]
    value: T,
}

/// The header of a plan, unless it is a stand-in.
#[derive(Serialize, Deserialize)]
pub(crate) struct OutlineHeader {
    /// Where the compressed outline is in the object.
    pub outline: std::ops::Range<u64>,
    pub outline_checksum: u64,
}

fn add_section(content: Content, tag: u32, value: impl Serialize) -> Content {
    postcard::to_io(&Section { tag, value }, content).expect("it is plain data")
}

/// The outline of a plan. The error spans of one record can take megabytes, so they are compressed without a copy.
pub(crate) fn plan_content(plan: &Plan, blocks: &[BlockEntry]) -> Content {
    let mut content = Content::default();
    serde_json::to_writer(&mut content, plan).expect("a plan is plain data");
    content.push(b"\n\0");
    add_section(content, BLOCKS, blocks)
}

/// The object of a plan that carries this `copy` of the one before. Its error spans are grouped if it has shards and the
/// store's `secret` is given.
pub(crate) fn plan_object(
    plan: &Plan,
    blocks: &[BlockEntry],
    secret: Option<Secret>,
    copy: &[u8],
) -> Envelope {
    let mut bytes = attachment_frame(copy);
    let content = match secret.filter(|_| plan.table.is_some() && plan.shards > 0) {
        None => plan_content(plan, blocks),
        Some(secret) => {
            bytes.extend([ERRORS_FRAME, [0; 4]].as_flattened());
            let start = bytes.len();
            let groups = error_groups::encode(blocks, (plan.shards, secret), &mut bytes);
            let length = (bytes.len() - start) as u32;
            bytes[start - 4..start].copy_from_slice(&length.to_le_bytes());
            let mut blocks = blocks.to_vec();
            blocks.iter_mut().for_each(|it| it.indexed.errors = Default::default());
            add_section(plan_content(plan, &blocks), ERROR_GROUPS, groups)
        }
    };
    let mut frames = content.into_frames();
    let outline = bytes.len() as u64..(bytes.len() + frames.len()) as u64;
    let header = OutlineHeader { outline, outline_checksum: xxh3_64(&frames) };
    // Either may take megabytes, so the smaller one is copied.
    if frames.len() > bytes.len() {
        frames.splice(..0, bytes);
        return Envelope::wrap(&header, frames);
    }
    bytes.extend(frames);
    Envelope::wrap(&header, bytes)
}

/// Where the outline starts in a plan's whole `object`.
pub(crate) fn outline_start(object: &Envelope) -> u64 {
    let (_, frames) = object.frames();
    let length = frames.strip_prefix(&ERRORS_FRAME).and_then(<[u8]>::first_chunk);
    let errors_bytes = length.map_or(0, |&it| 8 + u64::from(u32::from_le_bytes(it)));
    (object.content_end() - frames.len()) as u64 + errors_bytes
}

/// The blocks that the outline with this `content` lists, and its groups of error spans, if it has any.
pub(crate) fn blocks_in(content: &[u8]) -> Option<(Vec<BlockEntry>, Vec<Group>)> {
    let (mut blocks, mut sections) =
        v10::take_blocks(content.splitn(2, |&byte| byte == b'\n').nth(1)?)?;
    let mut groups = Vec::new();
    while !sections.is_empty() {
        let (tag, bytes): (u32, &[u8]);
        ((tag, bytes), sections) = postcard::take_from_bytes(sections).ok()?;
        match tag {
            BLOCKS => blocks = postcard::from_bytes(bytes).ok()?,
            ERROR_GROUPS => groups = postcard::from_bytes(bytes).ok()?,
            _ => {}
        }
    }
    Some((blocks, groups))
}
