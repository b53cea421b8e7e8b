//! Keeps long runs of lines that are no spans out of an index.
//!
//! A few kilobytes in a topic can unpack to a billion empty or malformed lines. Each takes a position, but none is ever
//! pulled. So beyond the first few of a run, they are *folded* into the entry before them, which then ends where they do.
//! Usual streams have no folds, and each line's entry has the line's number.

use serde::{Deserialize, Serialize};

/// A run of lines that are no spans gets so many entries.
const UNFOLDED_MAX: u32 = 16;

/// Translates between the lines of a block and its entries.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Folds {
    /// In order.
    folds: Vec<Fold>,
    /// How many of the last entries are of no span.
    run: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Fold {
    /// The entry that its lines are folded into.
    entry: u32,
    /// How many lines it and all earlier folds have.
    lines: u32,
}

impl Folds {
    /// Whether a line that is no span would be folded, if it came next.
    #[inline(always)]
    pub fn is_folding(&self) -> bool {
        self.run >= UNFOLDED_MAX
    }

    #[inline(always)]
    pub fn note_entry(&mut self, is_span: bool) {
        self.run = if is_span { 0 } else { self.run + 1 };
    }

    /// Folds so many `lines` into the last `entry`.
    pub fn fold(&mut self, entry: usize, lines: usize) {
        let fold = Fold { entry: entry as u32, lines: self.lines() + lines as u32 };
        self.folds.pop_if(|last| last.entry == fold.entry);
        self.folds.push(fold);
    }

    /// How many lines are folded.
    pub fn lines(&self) -> u32 {
        self.folds.last().map_or(0, |it| it.lines)
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.folds[..])
    }

    /// The first line of `entry`.
    #[inline]
    pub fn line_of(&self, entry: usize) -> u32 {
        let before = self.folds.partition_point(|it| (it.entry as usize) < entry);
        entry as u32 + self.folds[..before].last().map_or(0, |it| it.lines)
    }

    /// The first entry that begins at `line` or after it.
    #[inline]
    pub fn entry_from(&self, line: u32) -> usize {
        let passed = self.folds.partition_point(|it| it.entry + it.lines < line);
        let entry = line - self.folds[..passed].last().map_or(0, |it| it.lines);
        self.folds.get(passed).map_or(entry, |next| entry.min(next.entry + 1)) as usize
    }
}

#[cfg(test)]
mod tests {
    use etg_span::{Format, Rules, Secret, TraceId};
    use etg_stream::Framing;
    use proptest::prelude::*;

    use crate::{BlockIndex, Filter};

    fn index(bytes: &[u8], step: usize) -> BlockIndex {
        let (mut index, mut fed) =
            (BlockIndex::new(Format::Lines, Secret::NONE, Framing::LineStart), 0);
        for end in (step..bytes.len()).step_by(step).chain([bytes.len()]) {
            fed += index.feed(&bytes[fed..end], &Rules::new(&[]));
        }
        index
    }

    proptest! {
        #[test]
        fn spans_keep_their_lines_however_the_runs_between_them_are_fed(
            runs in prop::collection::vec((0..3usize, 1..60usize), 1..12),
            step in 1..200usize,
            wanted in (0..400u32, 0..400u32),
        ) {
            let kinds = ["\n", "malformed\n", "a1|1|s|0|1|service|name|host|\n"];
            let lines = Vec::from_iter(runs.iter().flat_map(|&(kind, count)| vec![kinds[kind]; count]));
            let text = lines.concat();
            let (whole, index) = (index(text.as_bytes(), text.len()), index(text.as_bytes(), step));
            prop_assert_eq!(&whole, &index);
            prop_assert_eq!(index.counts().positions, lines.len() as u64);

            let fingerprint = TraceId::parse(b"a1").unwrap().fingerprint();
            let filter = Filter::decode(&Filter::encode(32, [fingerprint].into_iter())).unwrap();
            let wanted = wanted.0..wanted.1;
            let found = Vec::from_iter(index.find(&wanted, &filter).map(|it| it.0));
            let expected = wanted.filter(|&line| lines.get(line as usize) == Some(&kinds[2]));
            prop_assert_eq!(&found, &Vec::from_iter(expected));
            for line in found {
                let start = lines[..line as usize].concat().len() as u32;
                prop_assert_eq!(index.bytes_of(line), start..start + kinds[2].len() as u32);
            }
        }
    }
}
