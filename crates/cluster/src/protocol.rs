//! The messages of `proto/etg.proto`, and the one trait through which nodes exchange them.

use async_trait::async_trait;
use etg_core::{Block, Cursor, Framing, Garbled, Position, Positions, StreamId};
pub use wire::reply::Answer;
pub use wire::request::Call;

/// The generated messages.
#[allow(missing_docs, clippy::too_many_lines, reason = "generated")]
pub mod wire {
    tonic::include_proto!("etg.v1");
}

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

impl From<Garbled> for CallError {
    fn from(garbled: Garbled) -> Self {
        Self::Unable(garbled.to_string())
    }
}

impl From<Cursor> for wire::Cursor {
    fn from(cursor: Cursor) -> Self {
        let Cursor { position, offset, framing, errors, malformed, digest, seal } = cursor;
        let framing = match framing {
            Framing::LineStart => wire::Framing::LineStart,
            Framing::InsideLongLine => wire::Framing::InsideLongLine,
            Framing::Ended => wire::Framing::Ended,
        };
        let (position, framing) = (position.0, framing.into());
        Self { position, offset, framing, errors, malformed, digest, seal }
    }
}

pub(crate) fn encode_block(stream: StreamId, block: &Block) -> Option<wire::Block> {
    let (start, end) = (Some(block.start.into()), Some(block.end.into()));
    Some(wire::Block { stream: stream.0, start, end })
}

pub(crate) fn encode_slice(stream: StreamId, block: &Block, at: &Positions) -> Option<wire::Slice> {
    let block = encode_block(stream, block);
    Some(wire::Slice { block, from_position: at.start.0, to_position: at.end.0 })
}

pub(crate) fn decode_cursor(cursor: Option<wire::Cursor>) -> Result<Cursor, Garbled> {
    let wire::Cursor { position, offset, framing, errors, malformed, digest, seal } =
        cursor.ok_or(Garbled("cursor"))?;
    let framing = match framing.try_into().map_err(|_| Garbled("cursor"))? {
        wire::Framing::LineStart => Framing::LineStart,
        wire::Framing::InsideLongLine => Framing::InsideLongLine,
        wire::Framing::Ended => Framing::Ended,
    };
    Ok(Cursor { position: Position(position), offset, framing, errors, malformed, digest, seal })
}

/// The block's turn is not sent, as it only serves to choose the collector.
pub(crate) fn decode_block(block: Option<wire::Block>) -> Result<(StreamId, Block), Garbled> {
    let block = block.ok_or(Garbled("block"))?;
    let (start, end) = (decode_cursor(block.start)?, decode_cursor(block.end)?);
    Ok((StreamId(block.stream), Block { turn: 0, start, end }))
}

pub(crate) fn decode_slice(
    slice: Option<wire::Slice>,
) -> Result<(StreamId, Block, Positions), Garbled> {
    let slice = slice.ok_or(Garbled("slice"))?;
    let (stream, block) = decode_block(slice.block)?;
    Ok((stream, block, Position(slice.from_position)..Position(slice.to_position)))
}
