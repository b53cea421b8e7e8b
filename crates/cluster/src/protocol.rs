//! The messages of `proto/etg.proto`, and the one trait through which nodes exchange them.

use async_trait::async_trait;
use etg_core::{
    Anchor, Block, Cursor, DecodeError, Distance, Framing, Position, Shard, Slice, Strays, StreamId,
};
pub use wire::reply::Answer;
pub use wire::request::Call;

/// The generated messages.
#[allow(missing_docs, clippy::too_many_lines, reason = "generated")]
pub mod wire {
    tonic::include_proto!("etg.v1");
}

/// A reply has no more bytes of spans than this, and that is room for the longest line.
pub(crate) const REPLY_BYTES_MAX: usize = 2 << 20;
/// The same for a brief pull, of which more can be under way in the same memory.
pub(crate) const BRIEF_REPLY_BYTES_MAX: usize = REPLY_BYTES_MAX / 8;

/// A collector or an assembler, here or far away.
#[async_trait]
pub trait Node: Send + Sync {
    /// Makes a call. Dropping the future abandons it, which is always harmless.
    async fn call(&self, call: Call) -> Result<Answer, CallError>;
}

/// Why a call has no answer.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CallError {
    /// Avoid this node for a while.
    #[error("{0}")]
    Unreachable(String),
    /// The node is well, but ask another for this.
    #[error("{0}")]
    Unable(String),
    /// The stream that this node sees is not the one that was read before.
    #[error("{0}")]
    StreamChanged(String),
}

impl From<DecodeError> for CallError {
    fn from(malformed: DecodeError) -> Self {
        Self::Unable(malformed.to_string())
    }
}

impl From<Cursor> for wire::Cursor {
    fn from(cursor: Cursor) -> Self {
        let Cursor { position, offset, framing, spans, errors, malformed, digest, seal, anchor } =
            cursor;
        let Anchor { record, skip_bytes, epochs } = anchor;
        let (framing, bytes_left) = match framing {
            Framing::LineStart => (wire::Framing::LineStart, 0),
            Framing::InsideLongLine => (wire::Framing::InsideLongLine, 0),
            Framing::InsideLongRecord { bytes_left } => {
                (wire::Framing::InsideLongRecord, bytes_left)
            }
            Framing::Ended => (wire::Framing::Ended, 0),
        };
        let (position, framing) = (position.0, framing.into());
        Self {
            position,
            offset,
            framing,
            bytes_left,
            spans,
            errors,
            malformed,
            digest,
            seal,
            record,
            skip_bytes,
            epochs,
        }
    }
}

impl From<&Block> for wire::Block {
    fn from(block: &Block) -> Self {
        Self { start: Some(block.start.into()), end: Some(block.end.into()) }
    }
}

impl From<&Slice> for wire::Slice {
    fn from(slice: &Slice) -> Self {
        Self {
            stream: slice.stream.0,
            blocks: slice.pieces().map(|(block, _)| block.into()).collect(),
            from_position: slice.positions.start.0,
            to_position: slice.positions.end.0,
        }
    }
}

impl From<Shard> for wire::Shard {
    fn from(shard: Shard) -> Self {
        Self { index: shard.index(), count: shard.count() }
    }
}

impl From<Strays> for wire::Strays {
    fn from(Strays { early_traces, late_traces, late_spans, covering }: Strays) -> Self {
        let (covering_lines, covering_millis) = (covering.lines, covering.millis);
        Self { early_traces, late_traces, late_spans, covering_lines, covering_millis }
    }
}

impl From<wire::Strays> for Strays {
    fn from(strays: wire::Strays) -> Self {
        let wire::Strays { early_traces, late_traces, late_spans, .. } = strays;
        let covering = Distance { lines: strays.covering_lines, millis: strays.covering_millis };
        Self { early_traces, late_traces, late_spans, covering }
    }
}

pub(crate) fn decode_cursor(cursor: Option<wire::Cursor>) -> Result<Cursor, DecodeError> {
    let wire::Cursor {
        position,
        offset,
        framing,
        bytes_left,
        spans,
        errors,
        malformed,
        digest,
        seal,
        record,
        skip_bytes,
        epochs,
    } = cursor.ok_or(DecodeError("cursor"))?;
    let framing = match framing.try_into().map_err(|_| DecodeError("cursor"))? {
        wire::Framing::LineStart => Framing::LineStart,
        wire::Framing::InsideLongLine => Framing::InsideLongLine,
        wire::Framing::InsideLongRecord => Framing::InsideLongRecord { bytes_left },
        wire::Framing::Ended => Framing::Ended,
    };
    Ok(Cursor {
        position: Position(position),
        offset,
        framing,
        spans,
        errors,
        malformed,
        digest,
        seal,
        anchor: Anchor { record, skip_bytes, epochs },
    })
}

/// The block's turn is not sent, as it only serves to choose the collector.
pub(crate) fn decode_block(block: Option<wire::Block>) -> Result<Block, DecodeError> {
    let block = block.ok_or(DecodeError("block"))?;
    Ok(Block { turn: 0, start: decode_cursor(block.start)?, end: decode_cursor(block.end)? })
}

pub(crate) fn decode_slice(slice: Option<wire::Slice>) -> Result<Slice, DecodeError> {
    let slice = slice.ok_or(DecodeError("slice"))?;
    let blocks = slice.blocks.into_iter().map(Some).map(decode_block);
    let blocks: Vec<_> = blocks.collect::<Result<_, _>>()?;
    if !blocks.iter().flat_map(|block| [block.start.position, block.end.position]).is_sorted() {
        return Err(DecodeError("slice"));
    }
    let positions = Position(slice.from_position)..Position(slice.to_position);
    Ok(Slice { stream: StreamId(slice.stream), blocks, positions })
}

pub(crate) fn decode_shard(shard: Option<wire::Shard>) -> Result<Shard, DecodeError> {
    shard.and_then(|shard| Shard::new(shard.index, shard.count)).ok_or(DecodeError("shard"))
}
