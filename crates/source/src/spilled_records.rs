//! The open records that have left the memory, in a [temporary file](SpillFile).
//!
//! Shards that drift further apart than the memory lasts would each fetch and decompress the same records. The planner prevents that by
//! limiting the open windows to what the collectors can keep. With memory alone that is two seconds of heavy traffic, and
//! any window that takes longer would cap the throughput (`journal/spilled-records.md`).
//!
//! Most records are never wanted again once they have left the memory, and writing those would only wear the disk. So every record
//! that leaves is *noted*, with the spans that it had, but it is written only on *credit*. A pull that a noted record could have served
//! earns the writing of [`CREDIT_FACTOR`] times its size, whether or not that one was written.
//!
//! Records that leave one after another were opened together, and will be wanted together. They are compressed and written as one *batch*.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};

use etg_index::OpenRecord;
use etg_stream::{Offset, StreamId};
use tokio::time::Instant;

use crate::spill_file::{Spawn, Spill, SpillFile, Spilled, UNUSED_FOR};

/// A block's stream, start and digest, and a record's number in it.
pub type Key = (StreamId, Offset, u32, u64, u32);

const CREDIT_FACTOR: u64 = 16;
/// The records on their way to the file take up to this share of the memory.
const QUEUED_DIVISOR: usize = 16;
/// The notes take up to this share. Only tiny records need that much.
const NOTES_DIVISOR: usize = 8;
/// With less for either, the file would take no record.
const SHARE_BYTES_MIN: usize = 8 << 10;
/// A batch is written once it has so many bytes, or this share of what may wait to be written.
const BATCH_BYTES: usize = 512 << 10;
const BATCH_DIVISOR: usize = 8;
/// About what the lists take for each record.
const NOTE_BYTES: usize = 3 * size_of::<Key>() + 2 * size_of::<Note>();

/// The records that were last dropped from the memory.
#[derive(Debug)]
pub struct SpilledRecords {
    file: SpillFile<Records>,
    /// The most memory for the records that wait to be written, and for the notes.
    queued_bytes_max: usize,
    bytes_max: usize,
    notes: BTreeMap<Key, Note>,
    /// The serial number of a note tells whether it has been replaced.
    by_age: VecDeque<(Instant, Key, u64)>,
    next_serial: u64,
    /// The memory of those two lists.
    bytes: usize,
    /// What the records of all notes so far have taken in memory, and those notes.
    noted_bytes: (u64, u64),
    credit_bytes: u64,
    credit_bytes_max: u64,
    filling: Filling,
}

/// The batch that takes the next records.
#[derive(Debug, Default)]
struct Filling {
    batch: Arc<Batch>,
    records: Records,
    bytes: usize,
}

#[derive(Debug)]
struct Note {
    serial: u64,
    /// A bit for each span that the record lacks.
    lacking: Box<[u64]>,
    record_bytes: usize,
    /// Set if there was credit for it.
    batch: Option<Arc<Batch>>,
}

/// Some records that are written and read together.
#[derive(Debug, Default)]
pub struct Batch {
    /// Set once it is full, to `None` if the file has not taken it.
    spilled: OnceLock<Option<Spilled<Records>>>,
    /// Held while it is read, so that the shards wait for one reading.
    pub reading: tokio::sync::Mutex<()>,
}

/// The content of a batch.
#[derive(Clone, Debug, Default)]
pub struct Records(pub Vec<(Key, Arc<OpenRecord>)>);

impl SpilledRecords {
    /// A file of `file_bytes`. It takes its shares of the `memory_bytes` for open records.
    pub fn new(file_bytes: u64, memory_bytes: usize, spawn: Spawn) -> Self {
        let queued_bytes_max = SHARE_BYTES_MIN.max(memory_bytes / QUEUED_DIVISOR);
        let (notes, by_age, next_serial, bytes, credit_bytes, filling) = Default::default();
        Self {
            file: SpillFile::new(file_bytes, queued_bytes_max, spawn),
            queued_bytes_max,
            bytes_max: SHARE_BYTES_MIN.max(memory_bytes / NOTES_DIVISOR),
            notes,
            by_age,
            next_serial,
            bytes,
            noted_bytes: (256 << 10, 1 << 10),
            credit_bytes,
            credit_bytes_max: file_bytes,
            filling,
        }
    }

    /// The memory that it holds, or may need for writing.
    pub fn bytes(&self) -> usize {
        self.bytes + self.queued_bytes_max
    }

    /// How much the records that it can keep would take in memory.
    pub fn capacity_bytes(&self) -> u64 {
        let (record_bytes, note_bytes) = self.noted_bytes;
        self.file.capacity_bytes().min(record_bytes / note_bytes * self.bytes_max as u64)
    }

    /// Notes a `record` that leaves the memory, and has it written if there is credit.
    pub fn put(&mut self, key: Key, record: &Arc<OpenRecord>) {
        let (lacking, record_bytes) = (lacking_in(record), record.heap_bytes());
        let is_kept = |note: &Note| note.lacking == lacking && self.batch_of(note).is_some();
        if record_bytes > self.queued_bytes_max / 2 || self.notes.get(&key).is_some_and(is_kept) {
            return;
        }
        let batch = self.credit_bytes.checked_sub(record_bytes as u64).map(|left| {
            self.credit_bytes = left;
            self.add_to_batch(key, record)
        });
        let (serial, note_bytes) = (self.next_serial, NOTE_BYTES + size_of_val(&*lacking));
        let replaced = self.notes.insert(key, Note { serial, lacking, record_bytes, batch });
        self.by_age.push_back((Instant::now(), key, serial));
        self.next_serial += 1;
        self.bytes = self.bytes + note_bytes - replaced.map_or(0, |it| size_of_val(&*it.lacking));
        self.noted_bytes.0 += record_bytes as u64;
        self.noted_bytes.1 += note_bytes as u64;
        self.forget_oldest();
    }

    fn add_to_batch(&mut self, key: Key, record: &Arc<OpenRecord>) -> Arc<Batch> {
        let batch = self.filling.batch.clone();
        self.filling.records.0.push((key, record.clone()));
        self.filling.bytes += record.heap_bytes() + size_of::<OpenRecord>();
        if self.filling.bytes >= BATCH_BYTES.min(self.queued_bytes_max / BATCH_DIVISOR) {
            let Filling { records, .. } = std::mem::take(&mut self.filling);
            batch.spilled.set(self.file.put(records)).expect("it is full only once");
        }
        batch
    }

    fn forget_oldest(&mut self) {
        let now = Instant::now();
        while let Some((_, key, serial)) =
            self.by_age.pop_front_if(|it| self.bytes > self.bytes_max || now - it.0 > UNUSED_FOR)
        {
            let is_latest = self.notes.get(&key).is_some_and(|it| it.serial == serial);
            let removed = is_latest.then(|| self.notes.remove(&key)).flatten();
            self.bytes -= NOTE_BYTES + removed.map_or(0, |it| size_of_val(&*it.lacking));
        }
    }

    /// The batch that has the record of `note`, unless that is gone.
    fn batch_of<'a>(&self, note: &'a Note) -> Option<&'a Arc<Batch>> {
        let is_there = |it: &Option<_>| it.as_ref().is_some_and(|it| self.file.has(it));
        note.batch.as_ref().filter(|it| it.spilled.get().is_none_or(is_there))
    }

    /// The note of the record `key`, if that had the `wanted` spans.
    fn note(&self, key: &Key, mut wanted: impl Iterator<Item = usize>) -> Option<&Note> {
        let note = self.notes.get(key)?;
        let lacks =
            |span: usize| note.lacking.get(span / 64).is_some_and(|it| it >> (span % 64) & 1 == 1);
        (!wanted.any(lacks)).then_some(note)
    }

    /// The batch that has the `wanted` spans of the record `key`, if there is one.
    pub fn find(&self, key: &Key, wanted: impl Iterator<Item = usize>) -> Option<Arc<Batch>> {
        self.batch_of(self.note(key, wanted)?).cloned()
    }

    /// Notes that the `wanted` spans of the record `key` were not in memory when a pull needed them.
    pub fn on_missed(&mut self, key: &Key, wanted: impl Iterator<Item = usize>) {
        if let Some(note) = self.note(key, wanted) {
            self.earn(note.record_bytes);
        }
    }

    /// Earns the credit for so many `bytes` of records that were wanted again.
    pub fn earn(&mut self, bytes: usize) {
        let earned = CREDIT_FACTOR * bytes as u64;
        self.credit_bytes = self.credit_bytes_max.min(self.credit_bytes + earned);
    }

    /// Reads the records of `batch`. The future borrows nothing, so no lock need be held for it.
    pub fn read(&self, batch: &Batch) -> impl Future<Output = Option<Records>> + use<> {
        let (file, spilled) = (self.file.clone(), batch.spilled.get().cloned());
        let unwritten = spilled.is_none().then(|| self.filling.records.clone());
        async move {
            match spilled {
                Some(spilled) => file.get(&spilled?).await,
                None => unwritten,
            }
        }
    }
}

fn lacking_in(record: &OpenRecord) -> Box<[u64]> {
    let word = |first: usize| (0..64).map(|it| u64::from(record.lacks(first + it)) << it).sum();
    (0..record.span_count()).step_by(64).map(word).collect()
}

impl Spill for Records {
    fn heap_bytes(&self) -> usize {
        self.0.iter().map(|it| it.1.heap_bytes()).sum()
    }

    /// The spans of a trimmed record often each have a resource to themselves, so they compress well.
    fn encode(&self) -> Vec<u8> {
        let records = Vec::from_iter(self.0.iter().map(|(key, record)| (key, &**record)));
        let plain = postcard::to_extend(&records, Vec::with_capacity(self.heap_bytes()));
        lz4_flex::block::compress_prepend_size(&plain.expect("a record is plain data"))
    }

    fn decode(bytes: Vec<u8>) -> Option<Self> {
        let plain = lz4_flex::block::decompress_size_prepended(&bytes).ok()?;
        let records = postcard::from_bytes::<Vec<(Key, OpenRecord)>>(&plain).ok()?.into_iter();
        Some(Self(records.map(|(key, record)| (key, Arc::new(record))).collect()))
    }
}
