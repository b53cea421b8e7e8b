//! Records that had entered a partition, but that an open transaction kept from being read.
//!
//! A round that reaches every stream's end has not seen those. It counts only once later rounds have.

use std::collections::VecDeque;

use etg_core::{Cursor, Frontier, Moment};

/// Beyond this, the newest round stands for those just before it too.
const ROUNDS_MAX: usize = 64;

/// The rounds that do not count yet, oldest first: when each asked, and the offsets that it needs.
#[derive(Default)]
pub struct Hidden(VecDeque<(Moment, Vec<(usize, u64)>)>);

impl Hidden {
    /// Takes in a round that has caught up with all that could be read at `asked`, when the streams
    /// were `written` so far. Returns the newest time by which nothing is left unread, if that has moved.
    pub fn pass(&mut self, frontier: &Frontier, asked: Moment, written: &[u64]) -> Option<Moment> {
        let scanned: Vec<&Cursor> = frontier.scanned().collect();
        let is_read = |&(stream, offset): &(usize, u64)| {
            scanned[stream].has_ended() || scanned[stream].anchor.record >= offset
        };
        let unread = written.iter().copied().enumerate().filter(|end| !is_read(end));
        self.0.truncate(ROUNDS_MAX - 1);
        self.0.push_back((asked, unread.collect()));
        let newest = self.0.iter().rposition(|(_, ends)| ends.iter().all(is_read))?;
        self.0.drain(..=newest).next_back().map(|(asked, _)| asked)
    }
}

#[cfg(test)]
mod tests {
    use etg_core::Bounds;

    use super::*;

    #[test]
    fn transactions_that_overlap_for_ever_delay_each_round_only_by_their_length() {
        let (mut hidden, mut frontier) = (Hidden::default(), Frontier::new(1, Bounds::lines(1)));
        let counted = [(0, 3), (0, 5), (4, 8), (8, 9), (9, 9)].map(|(stable, written)| {
            frontier.blocks_mut().for_each(|blocks| blocks[0].end.anchor.record = stable);
            hidden.pass(&frontier, Moment(stable + written), &[written]).map(|asked| asked.0)
        });
        assert_eq!(counted, [None, None, Some(3), Some(12), Some(18)]);
    }
}
