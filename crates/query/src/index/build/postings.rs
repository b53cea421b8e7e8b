//! Collects which rows have which terms.

use std::collections::hash_map::Entry;
use std::io;

use foldhash::HashMap;

use crate::index::storage::table::{Table, TableWriter, put_varint};

/// Most terms have one row, so a term has no list of its own. Its earlier rows are linked within one list for all.
#[derive(Default)]
pub struct Postings {
    latest: HashMap<u64, Posting>,
    earlier: Vec<Posting>,
}

#[derive(Clone, Copy)]
struct Posting {
    row: u32,
    /// Where the one before is in [`Postings::earlier`], or [`u32::MAX`].
    previous: u32,
}

impl Postings {
    /// Rows must come in order. A term may come several times for one.
    #[inline]
    pub fn add(&mut self, term: u64, row: u32) {
        match self.latest.entry(term) {
            Entry::Vacant(none) => _ = none.insert(Posting { row, previous: u32::MAX }),
            Entry::Occupied(latest) if latest.get().row == row => {}
            Entry::Occupied(mut latest) => {
                let previous = self.earlier.len() as u32;
                self.earlier.push(latest.insert(Posting { row, previous }));
            }
        }
    }

    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        40 * self.latest.len() + size_of_val(&self.earlier[..])
    }

    /// Writes them as a table, and is then empty.
    pub fn write(&mut self, writer: &mut TableWriter<Vec<u8>>) -> io::Result<Table> {
        let mut terms = Vec::from_iter(self.latest.drain());
        terms.sort_unstable_by_key(|it| it.0);
        let (mut rows, mut value) = (Vec::new(), Vec::new());
        for (term, latest) in terms {
            let before = |it: &Posting| self.earlier.get(it.previous as usize).copied();
            rows.extend(std::iter::successors(Some(latest), before).map(|it| it.row));
            let mut last = 0;
            for row in rows.drain(..).rev() {
                put_varint((row - std::mem::replace(&mut last, row)).into(), &mut value);
            }
            writer.add((term, 0), value.drain(..).as_slice())?;
        }
        self.earlier.clear();
        writer.end_table()
    }
}
