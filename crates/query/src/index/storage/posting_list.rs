//! The rows of one term, as a value of [`Tab::Terms`](super::segment::Tab::Terms).
//!
//! It is a list of varints. The first is the first row, and most terms have no other. Then comes the distance to the last row,
//! so that a merge can join lists without reading them, and then the increase of each further row.

use std::io::{self, Write};

use super::table::{TableWriter, put_varint, take_varint};

/// The rows in a `list`.
pub fn rows_in(mut list: &[u8]) -> impl Iterator<Item = u64> {
    let first = take_varint(&mut list);
    take_varint(&mut list);
    std::iter::successors(first, move |row| Some(row + take_varint(&mut list)?))
}

/// Writes one list after another. Rows must come in order.
#[derive(Default)]
pub struct ListWriter {
    /// The first and the last row so far.
    ends: Option<(u64, u64)>,
    increases: Vec<u8>,
}

impl ListWriter {
    /// A row may come several times.
    #[inline(always)]
    pub fn add_row(&mut self, row: u64) {
        match &mut self.ends {
            None => self.ends = Some((row, row)),
            Some((_, last)) if *last == row => {}
            Some((_, last)) => put_varint(row - std::mem::replace(last, row), &mut self.increases),
        }
    }

    /// Adds the rows of a `list`, each increased by `shift`.
    #[inline(always)]
    pub fn add_list(&mut self, mut list: &[u8], shift: u64) {
        self.add_row(shift + take_varint(&mut list).expect("a term has a row"));
        if let Some((distance, (_, last))) = take_varint(&mut list).zip(self.ends.as_mut()) {
            *last += distance;
            self.increases.extend_from_slice(list);
        }
    }

    /// Writes the rows so far as those of `term`, and is then empty.
    #[inline(always)]
    pub fn finish(&mut self, term: u64, writer: &mut TableWriter<impl Write>) -> io::Result<()> {
        let (first, last) = self.ends.take().expect("a term has a row");
        match first == last {
            true => writer.add_numbers((term, 0), [first], &[]),
            false => writer.add_numbers((term, 0), [first, last - first], &self.increases),
        }?;
        self.increases.clear();
        Ok(())
    }
}
