//! Keeps a large resource or scope once, however many traces have it.
//!
//! An item has its own copy of its [context](Item::context), and one record may have thousands of
//! traces under a resource of megabytes. So each large context is cut out of the spans that go into the table `copies`.
//! The table `contexts` has its bytes, and `cuts` says where in which row's spans they belong.

use std::ops::Range;

use anyhow::{Context as _, Result};
use etg_span::Format;
use etg_span::otlp::Item;
use rusqlite::{Transaction, params};

use super::reader::Reader;
use super::rows::{Batch, ContextHash, DamagedCopy};

/// Copies of a smaller context are left to the compression of the run that they are in.
const SMALL_BYTES_MAX: usize = 4 << 10;

/// The large contexts of `item`, in their order in it.
pub fn large_contexts(format: Format, item: &[u8]) -> impl Iterator<Item = &[u8]> {
    let parsed = (item.len() > SMALL_BYTES_MAX).then(|| Item::parse(format, item, None)).flatten();
    let mut contexts = parsed.map(|it| it.context).unwrap_or_default();
    contexts.sort_by_key(|fields| fields.as_ptr());
    contexts.into_iter().filter(|fields| fields.len() > SMALL_BYTES_MAX)
}

/// Adds the cuts of `batch`, and those of its contexts and tag sets that are new. The others are kept for as long as its rows.
pub fn add_contexts(sql: &Transaction, batch: &Batch) -> Result<()> {
    let mut insert = sql.prepare_cached("INSERT INTO cuts VALUES (?, ?, ?)")?;
    for cut in &batch.cuts {
        insert.execute(*cut)?;
    }
    let mut update = sql.prepare_cached("UPDATE contexts SET last_row = ? WHERE hash = ?")?;
    let mut insert = sql.prepare_cached("INSERT INTO contexts VALUES (?, ?, ?, ?)")?;
    for (hash, (bytes, compressed)) in &batch.contexts {
        if update.execute((batch.progress.rows, hash))? == 0 {
            insert.execute(params![hash, batch.progress.rows, bytes, compressed.as_slice()])?;
        }
    }
    let mut update = sql.prepare_cached("UPDATE tag_sets SET last_row = ? WHERE id = ?")?;
    for (id, terms) in &batch.tag_sets {
        if update.execute((batch.progress.rows, id))? == 0 {
            sql.execute("INSERT INTO tag_sets VALUES (?, ?)", (id, batch.progress.rows))?;
            sql.execute(
                "INSERT INTO tag_set_terms (rowid, text) VALUES (?, ?)",
                (id, terms.as_str()),
            )?;
        }
    }
    Ok(())
}

impl Reader {
    /// The spans of `row`, which take so many `bytes`. What `copies` has of them is at the start of `rest`.
    pub(super) fn with_contexts(&self, row: i64, bytes: usize, mut rest: &[u8]) -> Result<Vec<u8>> {
        let query = "SELECT start, hash FROM cuts WHERE row = ? ORDER BY start";
        let mut framed = Vec::with_capacity(bytes);
        let mut fill_up_to = |end: usize, framed: &mut Vec<u8>| {
            let missing = end.checked_sub(framed.len()).and_then(|it| rest.split_off(..it));
            missing.map(|missing| framed.extend_from_slice(missing)).context(DamagedCopy)
        };
        let mut restored = foldhash::HashMap::<ContextHash, Range<usize>>::default();
        for (start, hash) in self.rows::<(usize, ContextHash)>(query, [row])? {
            fill_up_to(start, &mut framed)?;
            if let Some(earlier) = restored.get(&hash) {
                framed.extend_from_within(earlier.clone());
                continue;
            }
            let query = "SELECT bytes, zstd FROM contexts WHERE hash = ?";
            let (size, compressed): (usize, Vec<u8>) =
                self.rows(query, [hash])?.pop().context(DamagedCopy)?;
            framed.resize(bytes.min(start.saturating_add(size)), 0);
            let written = zstd::bulk::decompress_to_buffer(&compressed, &mut framed[start..]);
            written.ok().filter(|&it| it == size).context(DamagedCopy)?;
            restored.insert(hash, start..framed.len());
        }
        fill_up_to(bytes, &mut framed)?;
        Ok(framed)
    }
}
