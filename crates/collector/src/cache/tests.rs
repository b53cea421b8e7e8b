use std::ops::ControlFlow;

use etg_core::IndexRequest;
use etg_source::{BlockReader, Files, NewBlock, ReaderLimits};
use etg_span::{Format, Rules, Secret};
use etg_stream::{Cursor, Interval, StreamId};

use super::*;

/// The only block of each of so many files.
async fn blocks(count: u32) -> Vec<Arc<CachedBlock>> {
    blocks_under(count, Format::Lines, &Rules::new(&[])).await
}

async fn blocks_under(count: u32, format: Format, rules: &Rules) -> Vec<Arc<CachedBlock>> {
    blocks_of("\n", count, format, rules).await
}

async fn blocks_of(text: &str, count: u32, format: Format, rules: &Rules) -> Vec<Arc<CachedBlock>> {
    let folder = tempfile::tempdir().unwrap();
    let names = Vec::from_iter((0..count).map(|number| format!("{number}.log")));
    names.iter().for_each(|name| std::fs::write(folder.path().join(name), text).unwrap());
    let limits = ReaderLimits { readers: 1, cached_bytes: 0, open_bytes: 0 };
    let files = Box::new(Files::new(folder.path(), &names, true));
    let reader = BlockReader::new(files, format, Secret(7), limits);
    let mut blocks = Vec::new();
    for stream in (0..count).map(StreamId) {
        let until = reader.source().ends(&[stream]).await.unwrap().ends.remove(0).unwrap();
        let interval = Interval { stream, from: Cursor::default(), until };
        let request = IndexRequest { interval, bytes_max: 1 << 20, error_bytes_max: 100, turn: 0 };
        let take = |_, block: Result<NewBlock, _>| {
            blocks.push(Arc::new(block.unwrap().cached));
            ControlFlow::Continue(())
        };
        reader.index(&[request], rules, take).await;
    }
    blocks
}

/// A cache with room for `room` blocks, which was given those at `places`, each listed by the plan of that number.
fn filled(blocks: &[Arc<CachedBlock>], room: usize, places: &[u64]) -> Cache {
    let mut cache = Cache::new(room * Cache::bytes_of(&blocks[0]), 0);
    places.iter().for_each(|&it| cache.insert(WindowId(it), blocks[it as usize].clone()));
    cache
}

fn wanted(block: &Block, listed_in: u64) -> Wanted<'_> {
    Wanted { block, listed_in: WindowId(listed_in), rules: None }
}

/// The places of the blocks that `cache` holds.
fn held(cache: &mut Cache, blocks: &[Arc<CachedBlock>]) -> Vec<u64> {
    let is_held = |&it: &u64| cache.get(wanted(&blocks[it as usize].block, it)).is_some();
    let held = Vec::from_iter((0..blocks.len() as u64).filter(is_held));
    assert_eq!(cache.bytes(), held.len() * Cache::bytes_of(&blocks[0]));
    held
}

#[tokio::test]
async fn a_block_keeps_its_index_under_each_set_of_policies() {
    let rules = ["old", "new"].map(|name| {
        let policies = format!(r#"{{"policies":[{{"name":"{name}","type":"always_sample"}}]}}"#);
        let analysis = etg_core::Analysis { policies: Some(policies), ..Default::default() };
        etg_synopsis::rules(&[], &analysis).unwrap()
    });
    let (mut cache, mut all) = (Cache::new(1 << 20, 0), Vec::new());
    for rules in &rules {
        all.extend(blocks_under(1, Format::OtlpJson, rules).await);
    }
    all.iter().for_each(|it| cache.insert(WindowId(0), it.clone()));
    for (rules, cached) in rules.iter().zip(&all) {
        let held = cache.get(Wanted { rules: Some(rules), ..wanted(&all[0].block, 0) });
        assert!(held.is_some_and(|it| Arc::ptr_eq(&it, cached)));
    }
}

#[tokio::test]
async fn blocks_leave_in_the_order_in_which_they_came_however_they_are_used() {
    let blocks = blocks(6).await;
    let mut cache = filled(&blocks, 3, &[4, 5, 0]);
    assert!(cache.get(wanted(&blocks[4].block, 4)).is_some());
    cache.insert(WindowId(1), blocks[1].clone());
    assert_eq!(held(&mut cache, &blocks), [0, 1, 5]);
}

#[tokio::test]
async fn a_block_that_is_inserted_twice_counts_once() {
    let blocks = blocks(4).await;
    assert_eq!(held(&mut filled(&blocks, 3, &[0, 0, 1, 0, 2]), &blocks), [0, 1, 2]);
    assert_eq!(held(&mut filled(&blocks, 3, &[0, 0, 1, 0, 2, 3]), &blocks), [1, 2, 3]);
}

#[tokio::test]
async fn a_block_over_the_limit_stays_only_until_the_next_comes() {
    let blocks = blocks(2).await;
    let mut cache = filled(&blocks, 0, &[0, 1]);
    assert_eq!(held(&mut cache, &blocks), [1]);
    cache.advance(WindowId(0), WindowId(0));
    assert_eq!(held(&mut cache, &blocks), [0; 0]);
}

#[tokio::test]
async fn a_block_is_kept_for_the_plan_that_really_lists_it() {
    let blocks = blocks(4).await;
    let mut cache = filled(&blocks, 9, &[0, 1, 2, 3]);
    cache.get(wanted(&blocks[2].block, 3));
    cache.advance(WindowId(3), WindowId(3));
    assert_eq!(held(&mut cache, &blocks), [2, 3]);
}

#[tokio::test]
async fn another_block_from_the_same_start_is_not_taken_for_it() {
    let blocks = blocks(1).await;
    let longer = Block { end: Cursor::at(9), ..blocks[0].block };
    assert!(filled(&blocks, 9, &[0]).get(wanted(&longer, 0)).is_none());
}

#[tokio::test]
async fn blocks_that_are_read_again_push_out_each_other_before_unowned_ones() {
    let blocks = blocks(40).await;
    let mut cache = filled(&blocks, 8, &Vec::from_iter(32..40));
    cache.advance(WindowId(0), WindowId(35));
    (0..32).for_each(|it| cache.insert_again(WindowId(it), blocks[it as usize].clone()));
    assert_eq!(held(&mut cache, &blocks), [29, 30, 31, 35, 36, 37, 38, 39]);
}

/// A cache whose memory has room for one block, and its file for `room`.
fn with_file(room: u64) -> Cache {
    Cache::new(1, room * (16 << 10))
}

/// The places of the blocks that `cache` has, in memory or in its file.
fn kept(cache: &mut Cache, blocks: &[Arc<CachedBlock>]) -> Vec<u64> {
    (0..blocks.len() as u64)
        .filter(|&it| cache.has(wanted(&blocks[it as usize].block, it)))
        .collect()
}

#[tokio::test]
async fn an_index_comes_back_from_the_file_as_it_was() {
    let span = |it| {
        format!(r#"{{"traceId":"{it:032x}","spanId":"{it:016x}","name":"call {it}","kind":2}}"#)
    };
    let record = |first| {
        let spans = Vec::from_iter((first..first + 50u32).map(span)).join(",");
        format!(r#"{{"resourceSpans":[{{"scopeSpans":[{{"spans":[{spans}]}}]}}]}}"#) + "\n"
    };
    let policies = r#"{"policies":[{"name":"all","type":"always_sample"}]}"#.into();
    let analysis = etg_core::Analysis { policies: Some(policies), ..Default::default() };
    let rules = etg_synopsis::rules(&[], &analysis).unwrap();
    let blocks = blocks_of(&(record(1) + &record(40)), 3, Format::OtlpJson, &rules).await;
    assert_eq!(blocks[0].index.entries_of(etg_index::ShardOf { index: 0, count: 1 }).len(), 100);
    let mut cache = with_file(9);
    blocks.iter().for_each(|it| cache.insert(WindowId(0), it.clone()));
    for original in &blocks {
        let read = cache.get(Wanted { rules: Some(&rules), ..wanted(&original.block, 0) }).unwrap();
        assert!(!Arc::ptr_eq(&read, original));
        assert_eq!((&read.block, &read.index), (&original.block, &original.index));
    }
}

#[tokio::test]
async fn the_file_overwrites_only_blocks_that_are_owned() {
    let (blocks, mut cache) = (blocks(12).await, with_file(3));
    let insert = |cache: &mut Cache, places: std::ops::Range<u64>| {
        places.for_each(|it| cache.insert(WindowId(it), blocks[it as usize].clone()));
    };
    insert(&mut cache, 0..6);
    assert_eq!(kept(&mut cache, &blocks), [0, 1, 2, 5]);
    cache.advance(WindowId(0), WindowId(2));
    insert(&mut cache, 6..12);
    assert_eq!(kept(&mut cache, &blocks), [2, 5, 6, 11]);
    for place in [6, 2, 5] {
        let block = blocks[place].block;
        assert_eq!(cache.get(wanted(&block, place as u64)).map(|it| it.block), Some(block));
    }
    cache.advance(WindowId(12), WindowId(12));
    assert_eq!((kept(&mut cache, &blocks), cache.bytes()), (Vec::new(), 0));
}

#[tokio::test]
async fn a_damaged_index_counts_as_missing() {
    let (blocks, mut cache) = (blocks(2).await, with_file(3));
    blocks.iter().for_each(|it| cache.insert(WindowId(0), it.clone()));
    cache.file.damage(0);
    assert!(cache.get(wanted(&blocks[0].block, 0)).is_none());
}

#[tokio::test]
async fn a_disk_without_ample_room_gets_no_file() {
    let (blocks, mut cache) = (blocks(2).await, Cache::new(1, u64::MAX));
    blocks.iter().for_each(|it| cache.insert(WindowId(0), it.clone()));
    assert_eq!(kept(&mut cache, &blocks), [1]);
}
