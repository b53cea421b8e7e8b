//! Sorts any amount of spans in bounded memory: in place if they fit, else by merging runs from
//! temporary files. A merge holds only the runs' keys, as each of their items may be a megabyte.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::ops::Range;

/// At this many runs they are merged into one, which bounds the open files.
const RUNS_MAX: usize = 64;
const RUN_BUFFER_BYTES: usize = 32 << 10;
/// A larger span is a run of its own, so that a batch never grows by it.
const BATCHED_BYTES_MAX: usize = 1 << 20;
/// How many items are fetched into the processor's cache at once.
const FETCHED_SPANS: usize = 32;

/// The order of the output. Spans of one record may have equal keys, and keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SortKey {
    pub trace: u32,
    pub start_time: u64,
    pub stream: u32,
    pub sequence: u64,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot sort a large part in the temporary folder (TMPDIR): {0}")]
pub struct SpillError(#[from] io::Error);

pub struct Sorter {
    bytes_max: usize,
    batch: Batch,
    runs: Vec<File>,
}

/// Spans in memory.
#[derive(Default)]
pub struct Batch {
    items: Vec<u8>,
    spans: Vec<(SortKey, Range<u32>)>,
}

impl Batch {
    /// Touches the next few items. In sorted order each is a cache miss, and this overlaps them.
    fn fetch(&self, first: usize) {
        let mut sum = 0;
        for (_, at) in self.spans[first..].iter().take(FETCHED_SPANS) {
            // The same count for every item, so that no branch waits for a miss.
            for offset in [0, 64, 128, 192, 256, 320] {
                let place = (at.start + offset).min(at.end.saturating_sub(1));
                sum ^= self.items.get(place as usize).unwrap_or(&0);
            }
        }
        std::hint::black_box(sum);
    }
}

impl Sorter {
    pub fn new(bytes_max: usize) -> Self {
        assert!(bytes_max < 1 << 31, "offsets into a batch have 32 bits");
        Self { bytes_max, batch: Batch::default(), runs: Vec::new() }
    }

    pub fn push(&mut self, key: SortKey, item: &[u8]) -> Result<(), SpillError> {
        if item.len() > BATCHED_BYTES_MAX {
            self.spill()?;
            return self.add_run(Sorted::One(Some((key, item))).into_run()?);
        }
        let Batch { items, spans } = &mut self.batch;
        let start = items.len() as u32;
        items.extend_from_slice(item);
        spans.push((key, start..items.len() as u32));
        // Each list has its own limit, as neither gives its memory back.
        if items.len() > self.bytes_max / 4 * 3 || size_of_val(&spans[..]) > self.bytes_max / 4 {
            self.spill()?;
        }
        Ok(())
    }

    /// All that was pushed. Call [`Self::clear`] before pushing more.
    pub fn sorted(&mut self) -> Result<Sorted<'_>, SpillError> {
        if self.runs.is_empty() {
            return Ok(Sorted::of_batch(&mut self.batch));
        }
        self.spill()?;
        Sorted::of_runs(std::mem::take(&mut self.runs))
    }

    /// Forgets the spans in memory, and keeps the memory.
    pub fn clear(&mut self) {
        self.batch.items.clear();
        self.batch.spans.clear();
    }

    fn spill(&mut self) -> Result<(), SpillError> {
        let run = Sorted::of_batch(&mut self.batch).into_run()?;
        self.clear();
        self.add_run(run)
    }

    fn add_run(&mut self, run: File) -> Result<(), SpillError> {
        self.runs.push(run);
        if self.runs.len() == RUNS_MAX {
            self.runs = vec![Sorted::of_runs(std::mem::take(&mut self.runs))?.into_run()?];
        }
        Ok(())
    }
}

/// Spans on their way out, in order.
pub enum Sorted<'a> {
    One(Option<(SortKey, &'a [u8])>),
    Batch { batch: &'a Batch, next: usize },
    Runs { runs: Vec<BufReader<File>>, heads: BinaryHeap<Reverse<Head>>, item: Vec<u8> },
}

/// The key of a run's next item, the run's number, and the item's length.
type Head = (SortKey, usize, usize);

impl<'a> Sorted<'a> {
    fn of_batch(batch: &'a mut Batch) -> Self {
        batch.spans.sort_unstable_by_key(|(key, at)| (*key, at.start, at.end));
        Self::Batch { batch, next: 0 }
    }

    fn of_runs(files: Vec<File>) -> Result<Self, SpillError> {
        let open = |file| BufReader::with_capacity(RUN_BUFFER_BYTES, file);
        let mut runs: Vec<_> = files.into_iter().map(open).collect();
        let mut heads = BinaryHeap::new();
        for (number, run) in runs.iter_mut().enumerate() {
            heads.extend(read_head(run, number)?);
        }
        Ok(Self::Runs { runs, heads, item: Vec::new() })
    }

    pub fn next(&mut self) -> Result<Option<(SortKey, &[u8])>, SpillError> {
        match self {
            Self::One(span) => Ok(span.take()),
            Self::Batch { batch, next } => {
                let Some((key, at)) = batch.spans.get(*next) else { return Ok(None) };
                if *next % FETCHED_SPANS == 0 {
                    batch.fetch(*next);
                }
                *next += 1;
                Ok(Some((*key, &batch.items[at.start as usize..at.end as usize])))
            }
            Self::Runs { runs, heads, item } => {
                let Some(Reverse((key, number, length))) = heads.pop() else { return Ok(None) };
                item.resize(length, 0);
                runs[number].read_exact(item)?;
                heads.extend(read_head(&mut runs[number], number)?);
                Ok(Some((key, item)))
            }
        }
    }

    fn into_run(mut self) -> Result<File, SpillError> {
        let mut run = BufWriter::with_capacity(RUN_BUFFER_BYTES, tempfile::tempfile()?);
        while let Some((SortKey { trace, start_time, stream, sequence }, item)) = self.next()? {
            let head = [trace.into(), start_time, stream.into(), sequence, item.len() as u64];
            run.write_all(head.map(u64::to_le_bytes).as_flattened())?;
            run.write_all(item)?;
        }
        let mut file = run.into_inner().map_err(io::IntoInnerError::into_error)?;
        file.rewind()?;
        Ok(file)
    }
}

fn read_head(run: &mut BufReader<File>, number: usize) -> io::Result<Option<Reverse<Head>>> {
    if io::BufRead::fill_buf(run)?.is_empty() {
        return Ok(None);
    }
    let mut head = [[0; 8]; 5];
    run.read_exact(head.as_flattened_mut())?;
    let [trace, start_time, stream, sequence, length] = head.map(u64::from_le_bytes);
    let key = SortKey { trace: trace as u32, start_time, stream: stream as u32, sequence };
    Ok(Some(Reverse((key, number, length as usize))))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn sorts_whatever_the_room(
            spans in vec((0..4u32, 0..4u64, vec(any::<u8>(), 0..40)), 0..300),
            bytes_max in prop_oneof![0..300usize, Just(1 << 20)],
        ) {
            let mut sorter = Sorter::new(bytes_max);
            let mut expected = Vec::new();
            for (sequence, (trace, start_time, item)) in (0..).zip(spans) {
                let key = SortKey { trace, start_time, stream: 1, sequence: sequence / 50 };
                sorter.push(key, &item).unwrap();
                expected.push((key, item));
            }
            expected.sort_by_key(|(key, _)| *key);
            let mut sorted = sorter.sorted().unwrap();
            for (key, item) in expected {
                prop_assert_eq!(sorted.next().unwrap(), Some((key, &item[..])));
            }
            prop_assert_eq!(sorted.next().unwrap(), None);
        }
    }
}
