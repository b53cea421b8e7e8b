//! Buckets of other providers than Amazon, buckets with defects, and requests that hang.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use etg_harness::{Azurite, Fate, S3};

use crate::bucket::serve;
use crate::harness::{Flavour, MockBucket, Sender, World, http_get};
use crate::hold::{cat, exception};

/// Receives traces through a log in the store's bucket, through a restart, and forwards none twice.
fn assert_receives(world: &World) {
    let (sender, mut expected) = (Sender::new(), Vec::new());
    for trace in [1, 2] {
        let mut up = world.up_receiving(&sender, "--run-dir run --reach-time 1s");
        sender.send(&[exception(trace)]);
        expected.push(format!("{trace}:1"));
        up.runs_until("the trace", || cat(world, "").0 == expected);
        assert!(!up.stderr().contains("old versions"), "{}", up.stderr());
        world.kill_everything();
    }
    world.etg("show --store store 00000000000000000000000000000002").succeeds();
    // The page's index reads the last bytes of plans, which Azure has no request for.
    let address = etg_harness::free_address().unwrap();
    let mut query = world.etg(&format!("query --store store --listen {address}"));
    let path = "/api/traces/00000000000000000000000000000002";
    query.runs_until("the trace on the page", || {
        http_get(&address, path).is_some_and(|it| it.0 == 200)
    });
}

#[test]
fn a_cluster_runs_on_azure_blob_storage() {
    let mut world = World::new(0);
    let azurite = Azurite::start(&world.path(""), "traces").unwrap();
    world.use_store("az://traces/some/prefix", azurite.variables());
    assert_receives(&world);
}

#[test]
fn a_cluster_runs_on_google_cloud_storage() {
    let (mut world, bucket) = (World::new(0), MockBucket::start(Flavour::Google));
    let account = serde_json::json!({
        "gcs_base_url": format!("http://127.0.0.1:{}", bucket.port()), "disable_oauth": true,
        "client_email": "", "private_key": "", "private_key_id": "",
    });
    let variables = vec![
        ("GOOGLE_SERVICE_ACCOUNT_KEY", account.to_string()),
        ("GOOGLE_DISABLE_BULK_DELETE", "true".into()),
    ];
    world.use_store("gs://traces/some/prefix", variables);
    assert_receives(&world);
}

fn world_on(bucket: &MockBucket, more: &[(&'static str, String)]) -> World {
    let mut world = World::new(0);
    world.use_store("s3://traces/prefix", [&S3::variables(bucket.port()), more].concat());
    world
}

const INIT: &str = "init --store store --request-log";

#[test]
fn a_bucket_whose_listings_are_unordered_is_refused() {
    let bucket = MockBucket::start(Flavour::Unordered);
    assert!(world_on(&bucket, &[]).etg(INIT).fails().contains("order of their names"));
}

#[test]
fn a_bucket_without_bulk_deletion_is_refused_until_that_is_turned_off() {
    let bucket = MockBucket::start(Flavour::NoBulkDelete);
    assert!(world_on(&bucket, &[]).etg(INIT).fails().contains("AWS_DISABLE_BULK_DELETE=true"));
    world_on(&bucket, &[("AWS_DISABLE_BULK_DELETE", "true".into())]).etg(INIT).succeeds();
}

/// A proxy that has lost its route answers 404, and a maintenance page 200.
#[test]
fn nothing_is_given_up_and_no_node_exits_for_the_answers_of_a_proxy() {
    for status in [404, 200] {
        // So many of the next calls are answered by the proxy, and one in so many after those.
        let [burst, period, calls] = [0, usize::MAX, 1].map(|it| Arc::new(AtomicUsize::new(it)));
        let (left, every) = (burst.clone(), period.clone());
        let bucket = MockBucket::intercepted(Flavour::NoBulkDelete, move |_| {
            let is_foreign = left.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok()
                || calls.fetch_add(1, Relaxed).is_multiple_of(every.load(Relaxed));
            is_foreign.then(|| (status, "<html><body>Back soon</body></html>".into()))
        });
        let world = world_on(&bucket, &[("AWS_DISABLE_BULK_DELETE", "true".into())]);
        let sender = Sender::new();
        let mut up =
            world.up_receiving(&sender, "--reach-time 300ms --hold 0s --no-restart --run-dir run");
        sender.send(&[exception(1)]);
        up.runs_until("the first trace", || cat(&world, "").0.len() == 1);
        period.store(7, Relaxed);
        for trace in 2..=10 {
            sender.send(&[exception(trace)]);
        }
        let said = world.etg("accept-gap --store store --yes").exits_with_stdout();
        let said = String::from_utf8(said).unwrap();
        assert!(said.contains("nothing that is needed") || said.is_empty(), "{said}");
        burst.store(100, Relaxed);
        up.runs_until("the end of the outage", || burst.load(Relaxed) == 0);
        period.store(usize::MAX, Relaxed);
        up.runs_until("all traces", || cat(&world, "").0.len() == 10);
        assert!(world.nodes().iter().all(|it| it.is_alive()), "{}", up.stderr());
    }
}

#[test]
fn a_bucket_with_versioning_gets_a_warning() {
    let bucket = MockBucket::start(Flavour::Versioned);
    assert!(world_on(&bucket, &[]).etg(INIT).succeeds().stderr().contains("turn versioning off"));
}

#[test]
fn a_write_or_a_read_that_hangs_is_no_fault() {
    let mut world = World::new(0);
    let hung = Mutex::new(BTreeSet::new());
    let _bucket = serve(&mut world, move |method, path| {
        let kind = ["/segments/", ".part"].into_iter().find(|it| path.contains(it));
        if kind.is_some_and(|kind| hung.lock().unwrap().insert((method.to_owned(), kind))) {
            std::thread::sleep(Duration::from_secs(600));
        }
        Fate::Pass
    });
    let sender = Sender::new();
    let mut up = world.up_receiving(&sender, "--run-dir run --reach-time 1s");
    sender.send(&[exception(1)]);
    up.runs_until("the trace", || !cat(&world, "").0.is_empty());
    assert_eq!(cat(&world, ""), (vec!["1:1".into()], String::new()));
}

#[test]
fn the_status_names_a_receiver_whose_port_for_metrics_is_taken() {
    let (mut world, sender) = (World::new(0), Sender::new());
    let _bucket = serve(&mut world, |_, _| Fate::Pass);
    let _up = world.up_receiving(&sender, "--run-dir run --reach-time 1s");
    sender.send(&[exception(1)]);
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (listen, metrics) = (etg_harness::free_address().unwrap(), taken.local_addr().unwrap());
    let _receiver = world
        .etg(&format!("receiver --store store --id 7 --listen-otlp {listen} --metrics {metrics}"));
    world.await_warning("Receiver 7 could not listen on its --metrics address");
    assert!(!world.json("status")["warnings"].to_string().contains("Receiver 0 could not"));
}
