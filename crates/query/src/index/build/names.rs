//! Collects the services, the operations and the calls of a chunk's traces.

use std::io;
use std::ops::Range;

use etg_core::WindowId;
use etg_trace::{Trace, listed_name};
use foldhash::HashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::index::schema::{CALLS_SLOT_NANOS, signed};
use crate::index::storage::rows::{CallCounts, Names, Usage};
use crate::index::storage::segment::Tab;
use crate::index::storage::table::{Key, Table, TableWriter};
use crate::index::terms::{Fact, Terms};

/// About the memory of an entry without its text, here and when it is written.
const ENTRY_BYTES: usize = 200;

/// The names are ranges of [`NameTables::text`].
type Entry = Names<Range<usize>>;

pub struct NameTables {
    terms: Terms,
    text: String,
    services: HashMap<Key, Entry>,
    operations: HashMap<Key, Entry>,
    /// By the window and the shard of a part, and the key in the table of calls.
    calls: HashMap<(Key, Key), Entry>,
}

impl NameTables {
    pub fn new(terms: Terms) -> Self {
        let (text, services, operations, calls) = Default::default();
        Self { terms, text, services, operations, calls }
    }

    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        self.text.len()
            + ENTRY_BYTES * (self.services.len() + self.operations.len() + self.calls.len())
    }

    pub fn add_operations(&mut self, trace: &Trace, window: WindowId) {
        for span in trace.spans() {
            let of_service = self.terms.hash(Fact::Service(&span.service));
            let of_operation = self.terms.hash(Fact::Operation(&span.operation));
            let key = (of_service, xxh3_64_with_seed(span.kind.as_bytes(), of_operation));
            self.operations.entry(key).or_insert_with(|| {
                let service = self.services.entry((of_service, 0));
                service.or_insert_with(|| entry([&span.service, ""], window, &mut self.text));
                entry([&span.operation, span.kind], window, &mut self.text)
            });
        }
    }

    /// See [`ChunkBuilder::add_calls`](super::chunk::ChunkBuilder::add_calls).
    pub fn add_calls(&mut self, trace: &Trace, (window, shard): (WindowId, u32), times: i64) {
        let slot = (signed(trace.start_nanos()) / CALLS_SLOT_NANOS) as u64;
        let hashes = trace.spans().iter().map(|it| self.terms.hash(Fact::Service(&it.service)));
        let hashes = Vec::from_iter(hashes);
        for place in trace.call_order() {
            let Some(parent) = place.parent else { continue };
            let pair = xxh3_64_with_seed(&hashes[parent].to_le_bytes(), hashes[place.span]);
            let names = || [parent, place.span].map(|it| &*trace.spans()[it].service);
            let calls = self.calls.entry(((window.0, shard.into()), (slot, pair)));
            calls.or_insert_with(|| entry(names(), window, &mut self.text)).usage.calls += times;
        }
    }

    /// Writes its four tables, and is then empty.
    pub fn write(
        &mut self,
        writer: &mut TableWriter<Vec<u8>>,
        tables: &mut [Table],
    ) -> io::Result<()> {
        let with_text = |(key, Entry { usage, names })| {
            (key, Names { usage, names: (&self.text[names.0], &self.text[names.1]) })
        };
        let (mut calls, mut by_part) = (HashMap::<Key, Entry>::default(), HashMap::default());
        calls.reserve(self.calls.len());
        for ((part, key), entry) in self.calls.drain() {
            by_part.entry(part).or_insert_with(CallCounts::new).insert(key, entry.usage.calls);
            calls.entry(key).and_modify(|it| it.usage.add(entry.usage)).or_insert(entry);
        }
        tables[Tab::Services as usize] = writer.table_of(self.services.drain().map(with_text))?;
        tables[Tab::Operations as usize] =
            writer.table_of(self.operations.drain().map(with_text))?;
        tables[Tab::Calls as usize] = writer.table_of(calls.into_iter().map(with_text))?;
        tables[Tab::CallsByWindow as usize] = writer.table_of(by_part)?;
        self.text.clear();
        Ok(())
    }
}

/// An entry without calls, whose `names` are added to `text`.
fn entry(names: [&str; 2], last_window: WindowId, text: &mut String) -> Entry {
    let ranges = names.map(|name| {
        let start = text.len();
        text.push_str(&listed_name(name));
        start..text.len()
    });
    Names { usage: Usage { calls: 0, last_window }, names: ranges.into() }
}
