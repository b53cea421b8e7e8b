//! Answers a pull from a stream of OTLP records.
//!
//! One position may hold more than a reply has room for, and so may one span. So a position's
//! matching items count as one run of bytes, and a pull resumes at any byte of it.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::ops::Range;

use etg_core::line::LINE_BYTES_MAX;
use etg_core::{BlockIndex, Filter, ItemLayout, Layout, Position, Positions};

use super::pull::Room;
use super::{Asked, Collector};
use crate::protocol::{CallError, wire};

/// An item is cut only if it is larger than this, and than a reply. A line may be as large.
const FRAGMENT_BYTES: usize = LINE_BYTES_MAX;

/// The reply so far.
struct Reply<'a> {
    filter: &'a Filter,
    /// The position that the caller has some bytes of, and how many.
    received: (Position, u64),
    bytes: usize,
    room: Room,
    steps: Vec<u64>,
    previous: Position,
    resume: Option<(Position, u64)>,
}

impl Collector {
    pub(super) fn pull_records(
        &self,
        asked: &Asked,
        filter: &Filter,
        skip_bytes: u64,
        room: Room,
    ) -> Result<wire::Spans, CallError> {
        let mut reply = Reply {
            filter,
            received: (asked.slice.positions.start, skip_bytes),
            bytes: 0,
            room,
            steps: Vec::new(),
            previous: Position(0),
            resume: None,
        };
        let mut framed = Vec::new();
        let resume_at = self.walk(asked, Position(0), |stream, loaded, positions| {
            let layout = OnceCell::new();
            let items = reply.choose(&loaded.index, &layout, &positions);
            framed.reserve(reply.bytes - framed.len());
            loaded.copy_items(&*stream.bytes_of(loaded), &items, &mut framed)?;
            Ok(reply.resume.map(|(position, _)| position))
        })?;
        let skip_bytes = reply.resume.map_or(0, |(_, bytes)| bytes);
        Ok(wire::Spans { items: framed.into(), steps: reply.steps, resume_at, skip_bytes })
    }
}

impl Reply<'_> {
    /// The items at `positions` that there is room for, and which bytes of each to send. The
    /// block's `layout` is unpacked only if there is one.
    fn choose<'a, 'b>(
        &mut self,
        index: &'b BlockIndex,
        layout: &'a OnceCell<Cow<'b, Layout>>,
        positions: &Positions,
    ) -> Vec<(ItemLayout<'a>, Range<usize>)> {
        let (mut chosen, mut current, mut run_bytes) = (Vec::new(), positions.start, 0);
        for (position, span) in index.matching_spans(positions, self.filter) {
            if position != current {
                (current, run_bytes) = (position, 0);
            }
            let item = index.item(layout.get_or_init(|| index.layout()), span);
            let (before, bytes) = (run_bytes, item.framed_bytes());
            run_bytes += bytes as u64;
            let received = if position == self.received.0 { self.received.1 } else { 0 };
            if received >= run_bytes {
                continue;
            }
            let start = received.saturating_sub(before) as usize;
            if !self.room.takes(self.bytes, bytes - start) {
                self.resume = Some((position, before));
                break;
            }
            let end = bytes.min(start + FRAGMENT_BYTES.max(self.room.bytes));
            self.bytes += end - start;
            chosen.push((item, start..end));
            if end < bytes {
                self.resume = Some((position, before + end as u64));
                break;
            }
            self.steps.push(position - std::mem::replace(&mut self.previous, position));
        }
        chosen
    }
}
