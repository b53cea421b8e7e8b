//! Reading only a plan's outline, and one shard's error spans.

use std::collections::BTreeSet;
use std::sync::Arc;

use etg_core::{
    Block, BlockEntry, Bounds, Counts, IndexedBlock, Plan, Settings, Sharding, TablePlan, WindowId,
};
use etg_span::{Secret, TraceId};
use etg_store::{Store, StoreError, StoredPlan};
use etg_stream::{Cursor, Position, StreamId};
use object_store::ObjectStoreExt;

const WINDOW: WindowId = WindowId(0);
const SHARDS: u32 = 8;
const SECRET: Secret = Secret(7);
const BLOCK_ERRORS: u64 = 10_000;

fn block(number: u64) -> BlockEntry {
    let (first, count) = (number * BLOCK_ERRORS, BLOCK_ERRORS);
    let counts =
        Counts { positions: count, bytes: count, spans: count, errors: count, ..Counts::default() };
    let (start, end) = (Cursor::at(first), Cursor::at(first + count));
    let indexed = IndexedBlock {
        block: Block { stream: StreamId(0), start, end, counts, digest: 1 },
        errors: (0..count)
            .map(|line| (line as u32, TraceId::new((first + line).into(), 32)))
            .collect(),
        malformed: Vec::new(),
        indexed_by: Default::default(),
        indexed_at_millis: 0,
        ended_millis: 0,
        notices: Vec::new(),
        triggered: Default::default(),
        skew: Default::default(),
        reopens_as: None,
        ambiguous: Vec::new(),
    };
    BlockEntry { indexed, first: Position(first), entered: Default::default() }
}

/// A store whose only plan has 40,000 error spans, and takes 1 MB.
async fn store() -> (Store, Vec<BlockEntry>) {
    let mut bounds = Bounds::lines(0);
    (bounds.reach.lines, bounds.reach.millis) = (None, Some(1_000));
    let mut plan = Plan::empty(WINDOW, Settings::new(bounds, Vec::new()), 1);
    let sharding = Sharding { since: WINDOW, count: SHARDS };
    (plan.shards, plan.table) = (SHARDS, Some(TablePlan { sharding, ..Default::default() }));
    plan.streams[0].totals.positions = 4 * BLOCK_ERRORS;
    let (store, blocks) = (Store::in_memory(), Vec::from_iter((0..4).map(block)));
    store.create_grouped_plan(Arc::new(plan), &blocks, Some(SECRET)).await.unwrap().unwrap();
    (store, blocks)
}

fn ids(blocks: &[BlockEntry]) -> BTreeSet<(Position, TraceId)> {
    let of = |entry: &BlockEntry| {
        Vec::from_iter(entry.indexed.errors.iter().map(|it| (entry.first, it.trace_id())))
    };
    blocks.iter().flat_map(of).collect()
}

#[tokio::test]
async fn each_shard_gets_just_its_own_errors_in_small_requests() {
    let (store, written) = store().await;
    assert_eq!(store.existing_plan(WINDOW).await.unwrap().blocks().unwrap(), written);
    let store = store.reading_up_to(150_000);
    let plan = store.existing_outline(WINDOW).await.unwrap();
    for shard in plan.shards() {
        let (mut blocks, Some(groups)) = plan.clone().into_outline().unwrap() else { panic!() };
        store
            .fetch_errors(WINDOW, (&groups, &groups.of(shard, SHARDS)), &mut blocks)
            .await
            .unwrap();
        let mut own = ids(&written);
        own.retain(|it| it.1.key(SECRET).shard(SHARDS) == shard.index());
        assert_eq!(ids(&blocks), own);
    }
}

#[tokio::test]
async fn an_excerpt_has_the_errors_of_its_shard_only_if_they_fit() {
    let whole = store().await.0.existing_plan(WINDOW).await.unwrap();
    let (groups, shard) =
        (whole.clone().into_outline().unwrap().1.unwrap(), whole.shards().nth(3).unwrap());
    let range = groups.bytes_of(&groups.of(shard, SHARDS));
    for (bytes_max, fits) in [(10_000, false), (200_000, true)] {
        let excerpt = whole.excerpts(Some(&groups), bytes_max).remove(shard.index() as usize);
        let plan = StoredPlan::of_excerpt(WINDOW, excerpt).unwrap();
        assert_eq!((plan.shared(), plan.bytes()), (whole.shared(), whole.bytes()));
        assert_eq!(
            plan.fetched_bytes(range.clone()),
            whole.fetched_bytes(range.clone()).filter(|_| fits)
        );
    }
}

#[tokio::test]
async fn a_damaged_group_is_reported() {
    let (store, name) = (store().await.0, "windows/000000/0000000000.plan".into());
    let mut bytes = store.objects().get(&name).await.unwrap().bytes().await.unwrap().to_vec();
    bytes[1_020] ^= 1;
    store.objects().put(&name, bytes.into()).await.unwrap();
    let outline = store.existing_outline(WINDOW).await.unwrap().into_outline().unwrap();
    let (mut blocks, Some(groups)) = outline else { panic!() };
    let fetched = store.fetch_errors(WINDOW, (&groups, &(0..1)), &mut blocks).await;
    assert!(matches!(fetched, Err(StoreError::Damaged { .. })), "{fetched:?}");
}
