//! Answers a pull: the spans of a slice that pass a filter, as many as a reply has room for.

use etg_core::{Filter, Format, Position};

use super::{Asked, Collector};
use crate::protocol::{BRIEF_REPLY_BYTES_MAX, CallError, wire};

/// How much a reply to a pull may hold.
#[derive(Clone, Copy)]
pub struct Room {
    pub bytes: usize,
    is_brief: bool,
}

impl Room {
    fn new(bytes: usize, is_brief: bool) -> Self {
        Self { bytes: if is_brief { bytes.min(BRIEF_REPLY_BYTES_MAX) } else { bytes }, is_brief }
    }

    /// A reply that is not brief takes its first span at any size, so that it gets somewhere.
    pub fn takes(self, held_bytes: usize, more_bytes: usize) -> bool {
        held_bytes + more_bytes <= self.bytes || (held_bytes == 0 && !self.is_brief)
    }
}

impl Collector {
    pub(super) async fn pull(&self, pull: wire::Pull) -> Result<wire::Spans, CallError> {
        let (asked, filter) = (self.admit(pull.slice).await?, Filter::decode(&pull.filter)?);
        let room = Room::new(self.reply_bytes, pull.is_brief);
        match self.format {
            Format::Lines => self.pull_lines(&asked, &filter, room),
            _ => self.pull_records(&asked, &filter, pull.skip_bytes, room),
        }
    }

    fn pull_lines(
        &self,
        asked: &Asked,
        filter: &Filter,
        room: Room,
    ) -> Result<wire::Spans, CallError> {
        let (mut lines, mut steps, mut previous) = (Vec::new(), Vec::new(), Position(0));
        let resume_at = self.walk(asked, Position(0), |stream, loaded, positions| {
            let (mut spans, mut bytes, mut resume_at) = (Vec::new(), lines.len(), None);
            for (position, span) in loaded.index.matches(&positions, filter) {
                if !room.takes(bytes, span.len()) {
                    resume_at = Some(position);
                    break;
                }
                bytes += span.len();
                steps.push(position - std::mem::replace(&mut previous, position));
                spans.push((position, span));
            }
            lines.reserve(bytes + 1 - lines.len());
            loaded.copy_lines(&*stream.bytes_of(loaded), &spans, &mut lines)?;
            Ok(resume_at)
        })?;
        Ok(wire::Spans { items: lines.into(), steps, resume_at, skip_bytes: 0 })
    }
}
