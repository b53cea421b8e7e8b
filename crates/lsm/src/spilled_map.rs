//! A map in temporary files, for values that are taken out and put back many times.
//!
//! It never writes at a random place, which is what makes a B-tree slow: each change there writes a whole page. Values are
//! appended to an [`Arena`], and an LSM tree says where each is. That tree has its newest entries in memory, and the others in a
//! few sorted [runs](Run). So putting a value costs no system call of its own, and taking one costs a small read of the arena and
//! of each run. A million keys need up to three runs.
//!
//! The arena frees only its start. Once most of it is stale, a *pass* goes through the keys, a few for each insertion, and copies the
//! old values to the end. So the files take at most about four times as much as the values.

use std::collections::BTreeMap;
use std::io;

use crate::runs::{Entry, Label, Merged, Run};
use crate::{Arena, Extent};

/// About the memory of an entry in the tree of the newest, whose nodes are not full.
const NEWEST_ENTRY_BYTES: usize = 80;
/// Each run is a new file, so no lack of memory makes one shorter than this.
const NEWEST_ENTRIES_MIN: usize = 128;
/// A run is merged with the newer entries unless it is more than so many times as long as they are.
const RUN_RATIO: u64 = 8;
/// A pass begins when the arena has so many times the size of the values.
const SPACE_AMPLIFICATION_MAX: u64 = 3;
/// After so many insertions, a pass looks at twice as many keys.
const PASS_INTERVAL: usize = 128;

/// See the [module](self). After an error it must be dropped.
pub struct SpilledMap {
    values: Arena,
    /// No value begins before this offset.
    values_from: u64,
    value_bytes: u64,
    count: u64,
    newest: BTreeMap<u64, Entry>,
    newest_max: usize,
    /// Oldest first.
    runs: Vec<Run>,
    /// What `values_from` will be once the pass under way has ended, and the key with which that goes on.
    pass: Option<(u64, u64)>,
    /// Since the last step of a pass was due.
    insertions: usize,
    /// Kept for its memory.
    page: Vec<Entry>,
}

impl SpilledMap {
    /// An empty map that takes about `memory_bytes`.
    pub fn new(memory_bytes: usize) -> Self {
        Self {
            values: Arena::new(memory_bytes / 4),
            values_from: 0,
            value_bytes: 0,
            count: 0,
            newest: BTreeMap::new(),
            newest_max: (memory_bytes / 2 / NEWEST_ENTRY_BYTES).max(NEWEST_ENTRIES_MIN),
            runs: Vec::new(),
            pass: None,
            insertions: 0,
            page: Vec::new(),
        }
    }

    /// How many keys it has.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// Adds a `key` that it does not have. The `value` must not be empty.
    pub fn insert(&mut self, key: u64, label: Label, value: &[u8]) -> io::Result<()> {
        let entry = Entry::new(key, self.values.append(value)?, label);
        (self.count, self.value_bytes) = (self.count + 1, self.value_bytes + value.len() as u64);
        self.note(entry)?;
        self.insertions += 1;
        if self.insertions == PASS_INTERVAL {
            self.insertions = 0;
            self.advance_pass()?;
        }
        Ok(())
    }

    /// Returns whether it has `key`. If so, `value` is replaced with that key's.
    pub fn get(&mut self, key: u64, value: &mut Vec<u8>) -> io::Result<bool> {
        let Some(extent) = self.find(key)? else { return Ok(false) };
        value.clear();
        self.values.read(extent, value).map(|()| true)
    }

    /// As [`Self::get`], but it also removes the key.
    pub fn take(&mut self, key: u64, value: &mut Vec<u8>) -> io::Result<bool> {
        if !self.get(key, value)? {
            return Ok(false);
        }
        (self.count, self.value_bytes) = (self.count - 1, self.value_bytes - value.len() as u64);
        self.note(Entry::removal(key)).map(|()| true)
    }

    /// Shows `visit` its keys `from` this one on, in order and with their labels, for as long as that returns true.
    pub fn scan(&self, from: u64, mut visit: impl FnMut(u64, &Label) -> bool) -> io::Result<()> {
        self.scan_entries(from, |entry| visit(entry.key, &entry.label))
    }

    fn scan_entries(&self, from: u64, mut visit: impl FnMut(&Entry) -> bool) -> io::Result<()> {
        let mut merged = Merged::new(from, &self.newest, &self.runs);
        while let Some(entries) = merged.next_stretch()?
            && entries.iter().filter(|it| it.value().is_some()).all(&mut visit)
        {}
        Ok(())
    }

    fn find(&mut self, key: u64) -> io::Result<Option<Extent>> {
        if let Some(entry) = self.newest.get(&key) {
            return Ok(entry.value());
        }
        for run in self.runs.iter().rev() {
            if let Some(entry) = run.find(key, &mut self.page)? {
                return Ok(entry.value());
            }
        }
        Ok(None)
    }

    /// Makes `entry` the newest of its key. If that fills the memory, all entries there go into a run.
    fn note(&mut self, entry: Entry) -> io::Result<()> {
        self.newest.insert(entry.key, entry);
        if self.newest.len() < self.newest_max {
            return Ok(());
        }
        let (mut kept, mut length) = (self.runs.len(), self.newest.len() as u64);
        while kept > 0 && self.runs[kept - 1].length() <= RUN_RATIO * length {
            kept -= 1;
            length += self.runs[kept].length();
        }
        // A removal must hide its key for as long as an older run may have that.
        let merged = Merged::new(0, &self.newest, &self.runs[kept..]);
        let run = Run::write(merged, |entry| kept > 0 || entry.value().is_some(), length)?;
        self.newest.clear();
        self.runs.truncate(kept);
        self.runs.extend((run.length() > 0).then_some(run));
        Ok(())
    }

    fn advance_pass(&mut self) -> io::Result<()> {
        let end = self.values.end();
        if end - self.values_from > SPACE_AMPLIFICATION_MAX * self.value_bytes {
            self.pass.get_or_insert((end - self.value_bytes, 0));
        }
        let Some((below, key)) = self.pass else { return Ok(()) };
        let mut entries = Vec::new();
        self.scan_entries(key, |entry| {
            entries.push(*entry);
            entries.len() <= 2 * PASS_INTERVAL
        })?;
        self.pass = entries.get(2 * PASS_INTERVAL).map(|next| (below, next.key));
        let mut value = Vec::new();
        for entry in entries {
            if let Some(old) = entry.value().filter(|it| it.start < below) {
                value.clear();
                self.values.read(old, &mut value)?;
                let moved = Entry::new(entry.key, self.values.append(&value)?, entry.label);
                self.note(moved)?;
            }
        }
        if self.pass.is_none() {
            self.values_from = below;
            self.values.forget_before(below);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Spreads the numbers over all keys, and makes the highest key of 1.
    fn key(number: u64) -> u64 {
        number.wrapping_sub(1).wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_sub(1)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(12))]

        /// Each stretch of steps puts back a share of the keys that it takes, so the map both grows and shrinks.
        #[test]
        fn it_agrees_with_a_map_in_memory(
            stretches in prop::collection::vec((0..20u8, prop::collection::vec((0..6_000u64, 1..40usize, 0..20u8), 0..6_000)), 1..8),
        ) {
            let (mut map, mut model, mut value) = (SpilledMap::new(0), BTreeMap::new(), Vec::new());
            for (dropped_share, steps) in stretches {
                for (step, (number, length, draw)) in steps.into_iter().enumerate() {
                    let expected = model.remove(&key(number)).map(|it: (Label, Vec<u8>)| it.1);
                    let is_there = map.get(key(number), &mut value).unwrap();
                    prop_assert_eq!(is_there.then_some(&value), expected.as_ref());
                    let is_there = map.take(key(number), &mut value).unwrap();
                    prop_assert_eq!(is_there.then_some(&value), expected.as_ref());
                    if draw >= dropped_share {
                        let (label, value) = ([draw; _], vec![step as u8; length]);
                        map.insert(key(number), label, &value).unwrap();
                        model.insert(key(number), (label, value));
                    }
                }
                prop_assert_eq!(map.count(), model.len() as u64);
                for from in [0, key(2), u64::MAX] {
                    let mut labels = Vec::new();
                    map.scan(from, |key, label| {
                        labels.push((key, *label));
                        true
                    }).unwrap();
                    prop_assert!(labels.into_iter().eq(model.range(from..).map(|(&key, it)| (key, it.0))));
                }
            }
        }
    }

    #[test]
    fn its_files_stay_few_and_small_while_some_values_change_and_others_never_do() {
        const KEYS: u64 = 10_000;
        let (mut map, mut value) = (SpilledMap::new(0), vec![7; 50]);
        (0..KEYS).for_each(|number| map.insert(key(number), [0; _], &value).unwrap());
        let mut runs_max = 0;
        for number in (0..KEYS / 2).cycle().take(10 * KEYS as usize) {
            assert!(map.take(key(number), &mut value).unwrap());
            map.insert(key(number), [0; _], &value).unwrap();
            assert!(map.values.end() - map.values_from <= 5 * map.value_bytes);
            assert!(map.runs.iter().map(Run::length).sum::<u64>() <= 2 * KEYS);
            runs_max = runs_max.max(map.runs.len());
        }
        assert!((2..=3).contains(&runs_max));
        assert!((0..KEYS).all(|it| map.get(key(it), &mut value).unwrap() && value == [7; 50]));
    }
}
