//! A sorted file gives back what was written to it, or refuses.

use std::collections::{BTreeMap, BTreeSet};

use etg_lsm::{FileIndex, SortedFileWriter, page_records};
use etg_span::TraceKey;
use proptest::collection::{btree_map, btree_set};
use proptest::prelude::*;

/// Keys that often share their fingerprint, and that include the lowest and the highest.
fn keys() -> impl Strategy<Value = TraceKey> {
    let crowded = (0..40u64, 0..4u64).prop_map(|(high, low)| high << 32 | low);
    prop_oneof![4 => crowded, 4 => any::<u64>(), 1 => Just(u64::MAX)].prop_map(TraceKey)
}

fn values() -> impl Strategy<Value = BTreeMap<TraceKey, Vec<u8>>> {
    let length = prop_oneof![8 => 0..200usize, 1 => 0..20_000usize];
    btree_map(keys(), (length, any::<u8>()).prop_map(|(length, byte)| vec![byte; length]), 0..120)
}

/// A file, and its index as a reader decodes it.
fn file(values: &BTreeMap<TraceKey, Vec<u8>>) -> (Vec<u8>, FileIndex) {
    let mut writer = SortedFileWriter::default();
    for (&key, value) in values {
        value.chunks(150).chain([&[][..]]).for_each(|piece| writer.value_of(key).extend(piece));
    }
    let (bytes, index) = writer.finish();
    let index = FileIndex::decode(&bytes[index.pages_bytes() as usize..]).unwrap();
    (bytes, index)
}

proptest! {
    #[test]
    fn a_sorted_file_finds_just_the_values_of_its_keys(values in values(), wanted in btree_set(keys(), 0..80)) {
        let wanted = BTreeSet::from_iter(wanted.iter().chain(values.keys().step_by(3)).copied());
        let ((bytes, index), mut found) = (file(&values), BTreeMap::new());
        for (page, key) in index.find(&Vec::from_iter(wanted.iter().copied())) {
            prop_assert!(values.keys().any(|it| it.fingerprint() == key.fingerprint()), "a needless read");
            let records = page_records(index.page(page, 0, &bytes).unwrap());
            found.extend(records.filter(|it| it.0 == key).map(|(key, value)| (key, value.to_vec())));
        }
        prop_assert!(found.iter().eq(values.iter().filter(|it| wanted.contains(it.0))));
    }

    #[test]
    fn the_pages_between_two_keys_have_all_values_between_them(values in values(), a in keys(), b in keys()) {
        let ((bytes, index), keys) = (file(&values), a.min(b)..=a.max(b));
        let pages = index.pages_between(a.min(b), a.max(b));
        let read = if pages.is_empty() { 0..0 } else { index.bytes_of(&pages) };
        let read = &bytes[read.start as usize..read.end as usize];
        let records = pages.clone().flat_map(|page| page_records(index.page(page, pages.start, read).unwrap()));
        let expected = values.range(keys.clone()).map(|(&key, value)| (key, &value[..]));
        prop_assert!(records.filter(|it| keys.contains(&it.0)).eq(expected));
    }

    #[test]
    fn a_damaged_or_short_page_is_refused(values in values(), at: prop::sample::Index) {
        prop_assume!(!values.is_empty());
        let (mut bytes, index) = file(&values);
        let (at, pages) = (at.index(index.pages_bytes() as usize), index.pages_between(TraceKey(0), TraceKey(u64::MAX)));
        prop_assert!(index.page(pages.end - 1, 0, &bytes[..at]).is_none());
        bytes[at] ^= 1;
        prop_assert_eq!(pages.filter(|&page| index.page(page, 0, &bytes).is_none()).count(), 1);
    }
}
