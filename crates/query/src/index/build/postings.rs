//! Collects which rows have which terms.
//!
//! Terms are only listed as they come, and sorted in the end. They are hashes, so one pass of a radix sort nearly does that. A
//! map of all terms would cost several times as much, as most lookups miss the processor's cache or fool its branch predictor.

use std::io;

use crate::index::storage::posting_list::ListWriter;
use crate::index::storage::table::{Table, TableWriter};
use crate::index::terms::TERM_BITS;

const RECENT_TERMS: usize = 2_048;
/// Any odd number with bits all over.
const ROW_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;

pub struct Postings {
    /// Those of all rows, one row after another.
    terms: Vec<u64>,
    /// Where each finished row ends in `terms`.
    row_ends: Vec<u32>,
    /// By the last bits of a term: the latest such term, combined with its row. Most repeats within a row are dropped by that.
    recent: Box<[u64; RECENT_TERMS]>,
    /// How many rows there have ever been.
    row_count: u64,
}

impl Default for Postings {
    fn default() -> Self {
        let (terms, row_ends, recent) = (Vec::new(), Vec::new(), Box::new([0; RECENT_TERMS]));
        Self { terms, row_ends, recent, row_count: 0 }
    }
}

impl Postings {
    /// Gives these `terms` to the current row. It may have some of them already.
    #[inline(always)]
    pub fn add(&mut self, terms: &[u64]) {
        let (mut end, of_row) = (self.terms.len(), ROW_FACTOR.wrapping_mul(self.row_count + 1));
        self.terms.extend_from_slice(terms);
        let all = &mut self.terms[..];
        // It has no branch, since no predictor could tell which terms are repeats.
        for &term in terms {
            let recent = &mut self.recent[term as usize % RECENT_TERMS];
            all[end] = term;
            end += usize::from(std::mem::replace(recent, term ^ of_row) != term ^ of_row);
        }
        self.terms.truncate(end);
    }

    pub fn end_row(&mut self) {
        self.row_ends.push(self.terms.len().try_into().expect("a chunk is far smaller"));
        self.row_count += 1;
    }

    /// About what it takes in memory, while it is written.
    pub fn bytes(&self) -> usize {
        2 * size_of_val(&self.terms[..])
    }

    /// Writes the finished rows as a table, and is then empty. No term may have more than so many `bits`.
    pub fn write(&mut self, bits: u32, writer: &mut TableWriter<Vec<u8>>) -> io::Result<Table> {
        assert!(bits <= TERM_BITS);
        let [term_count_bits, row_bits] =
            [self.terms.len() / 4, self.row_ends.len()].map(|it| usize::BITS - it.leading_zeros());
        // A term's first bits choose its bucket. There, an entry has its other bits, and then its row.
        let rest_bits = (bits - term_count_bits).min(u64::BITS - 1 - row_bits);
        let mut bucket_ends = vec![0_u32; 1 << (bits - rest_bits)];
        self.terms.iter().for_each(|term| bucket_ends[(term >> rest_bits) as usize] += 1);
        let mut start = 0;
        bucket_ends.iter_mut().for_each(|it| start += std::mem::replace(it, start));
        let (mut entries, mut start) = (vec![0_u64; self.terms.len()], 0);
        for (row, end) in (0..).zip(self.row_ends.drain(..)) {
            for term in &self.terms[std::mem::replace(&mut start, end) as usize..end as usize] {
                let next = &mut bucket_ends[(term >> rest_bits) as usize];
                entries[*next as usize] = (term & ((1 << rest_bits) - 1)) << row_bits | row;
                *next += 1;
            }
        }
        assert_eq!(start as usize, self.terms.len(), "a row has terms, but was not ended");
        self.terms.clear();
        let (mut list, mut start) = (ListWriter::default(), 0);
        for (number, end) in (0_u64..).zip(bucket_ends) {
            let bucket = &mut entries[std::mem::replace(&mut start, end) as usize..end as usize];
            bucket.sort_unstable();
            for same in bucket.chunk_by(|a, b| (a ^ b) >> row_bits == 0) {
                same.iter().for_each(|entry| list.add_row(entry & ((1 << row_bits) - 1)));
                list.finish(number << rest_bits | same[0] >> row_bits, writer)?;
            }
        }
        writer.end_table()
    }
}
