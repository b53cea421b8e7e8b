//! Holds the stand-in against the S3 client that `etg` uses.

use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode};
use tokio::runtime::Runtime;

use super::{Bucket, Choice, Kind, Latency, shards};
use crate::bench::server::{LOOPBACK, Server};

fn open(shards: &[Server]) -> (Bucket, AmazonS3) {
    let shards = shards.iter().map(|shard| shard.address).collect();
    let choice = Choice::StandIn { latency: Latency::Constant, shards, own_shard: None };
    let bucket = Bucket::open(&choice, "".as_ref()).unwrap();
    let mut builder = AmazonS3Builder::new().with_url(&bucket.url);
    for (name, value) in &bucket.variables {
        builder = builder.with_config(name.to_lowercase().parse().unwrap(), value);
    }
    (bucket, builder.with_access_key_id("assembler").build().unwrap())
}

#[test]
fn an_object_is_created_once_and_read_in_ranges_and_each_request_is_counted() {
    check_objects(&[]);
}

fn check_objects(shards: &[Server]) {
    let (bucket, client) = open(shards);
    let name = Path::from("windows/01/a&b 2.plan");
    Runtime::new().unwrap().block_on(async {
        let create =
            |text: &'static str| client.put_opts(&name, text.into(), PutMode::Create.into());
        assert!(matches!(client.head(&name).await, Err(Error::NotFound { .. })));
        create("abcdef").await.unwrap();
        assert!(matches!(create("other").await, Err(Error::AlreadyExists { .. })));
        assert_eq!(client.head(&name).await.unwrap().size, 6);
        let ranges = [(1..3).into(), (4..9).into(), GetRange::Offset(5), GetRange::Suffix(9)];
        for (range, text) in ranges.into_iter().zip(["bc", "ef", "f", "abcdef"]) {
            let read = client.get_opts(&name, GetOptions::new().with_range(Some(range))).await;
            assert_eq!(read.unwrap().bytes().await.unwrap(), text);
        }
        client.delete(&name).await.unwrap();
        assert!(matches!(client.get(&name).await, Err(Error::NotFound { .. })));
    });
    let counts = bucket.counts().unwrap().by_class;
    assert!(counts.keys().all(|it| it.role == "assembler" && it.prefix == "windows/*.plan"));
    assert_eq!(
        Vec::from_iter(counts.iter().map(|(class, count)| (class.kind, count.requests))),
        [(Kind::Get, 5), (Kind::Head, 2), (Kind::Put, 2), (Kind::Delete, 1)]
    );
}

#[test]
fn listings_have_pages_offsets_and_folders() {
    check_listings(&[]);
}

#[test]
fn three_shards_answer_as_one_bucket() {
    let shards = [(); 3].map(|()| shards::serve(LOOPBACK, Default::default()).unwrap());
    check_objects(&shards);
    check_listings(&shards);
}

fn check_listings(shards: &[Server]) {
    let (_bucket, client) = open(shards);
    let names = Vec::from_iter((0..2_200).map(|n| Path::from(format!("log/{:04}/{n:04}", n / 2))));
    Runtime::new().unwrap().block_on(async {
        let others = ["lo/1", "logs/1"].map(Path::from);
        let puts = names.iter().chain(&others).map(|name| client.put(name, "x".into()));
        stream::iter(puts).buffer_unordered(100).try_collect::<Vec<_>>().await.unwrap();
        let log = Path::from("log");
        let listed = client.list_with_offset(Some(&log), &names[6]).map_ok(|it| it.location);
        assert_eq!(listed.try_collect::<Vec<_>>().await.unwrap(), names[7..]);
        let top = client.list_with_delimiter(Some(&log)).await.unwrap();
        assert_eq!((top.common_prefixes.len(), top.objects.len()), (1_100, 0));
    });
}
