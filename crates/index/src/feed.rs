//! Feeding a block's bytes to its index, whatever their format.

use etg_span::{Format, Rules};
use etg_stream::Framing;

use super::block_index::BlockIndex;

impl BlockIndex {
    /// Indexes the whole lines or records in `bytes`, which follow those fed before, and returns
    /// how many bytes that took. The rest is the beginning of a line or record, and must be fed
    /// again once there is more of it.
    pub fn feed(&mut self, bytes: &[u8], rules: &Rules) -> usize {
        match self.format {
            _ if bytes.is_empty() => 0,
            Format::Lines => self.feed_lines(bytes, rules),
            _ => self.feed_records(bytes, rules),
        }
    }

    /// Ends the stream. `rest` is what [`Self::feed`] left: a last line without a newline.
    pub fn end_stream(&mut self, rest: &[u8], rules: &Rules) {
        if !rest.is_empty() || !matches!(self.framing, Framing::LineStart | Framing::Ended) {
            self.reopens_as = Some(match self.framing {
                Framing::LineStart => Framing::AfterFragment { bytes: rest.len() as u32 },
                skipping => skipping,
            });
            self.lacks_last_newline = self.format == Format::Lines;
            match self.format {
                Format::Lines => self.push_line(rest, rest.len(), rules),
                _ => self.push_last_record(rest, rules),
            }
        }
        self.framing = Framing::Ended;
    }
}
