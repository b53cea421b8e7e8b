//! What keeps a machine's other users from a cluster on it.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::{MetadataExt, symlink};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use etg_core::{Bounds, Distance, Settings};
use etg_rpc::grpc::{self, CallLimits, Credentials, Remote, Tls};
use etg_rpc::protocol::{Answer, Call};
use etg_rpc::{CallError, Node};
use etg_store::{Location, Manifest};

use crate::harness::{World, span, wait_for};

#[test]
fn a_new_store_is_closed_to_other_users() {
    let world = World::new(1);
    world.etg("init --streams streams --store store").succeeds();
    assert_eq!(world.path("store").metadata().unwrap().mode() & 0o027, 0);
}

#[test]
fn no_draft_is_written_through_a_link() {
    let world = World::new(1);
    world.append(0, span("a", 1, "pay", "error=1"));
    fs::write(world.path("victim"), "mine").unwrap();
    symlink(world.path("victim"), world.path("place.new")).unwrap();
    world.run("--collectors 1");
    world.etg("cat --store store --checkpoint place").succeeds();
    assert_eq!(fs::read_to_string(world.path("victim")).unwrap(), "mine");
}

#[test]
fn a_reader_who_keeps_the_store_locked_does_not_stop_the_work() {
    let world = World::new(1);
    world.etg("init --streams streams --store store --reach 0").succeeds();
    let reader = fs::File::open(world.path("store")).unwrap();
    reader.lock().unwrap();
    world.append(0, span("a", 1, "pay", "error=1"));
    world.finish(&mut world.up_live("--collectors 1 --reach 0"));
}

#[test]
fn up_can_ask_callers_for_a_certificate() {
    let world = World::new(1);
    world.etg("certs tls").succeeds();
    world.append(0, span("a", 1, "pay", "error=1"));
    world.pad_streams(50_000);
    let mut up = world.up_live("--collectors 1 --tls tls");
    world.await_traces(&mut up, 1);
    let status = |flags| {
        let mut status = world.etg(&format!("status --store store {flags}"));
        status.exits();
        String::from_utf8(status.stdout()).unwrap()
    };
    up.runs_until("a refusal", || status("").contains("give --tls"));
    up.runs_until("an answer", || status("--tls tls").contains("planning"));
    world.end_streams();
    world.assert_completes(&mut up);
}

#[test]
fn certificates_that_do_not_work_are_named_by_the_check_and_by_the_status() {
    let world = World::new(1);
    world.etg("certs tls").succeeds();
    world.etg("certs expired --days 0").succeeds();
    let file = "store = 'store'\nstreams = 'streams'\ntls = 'expired'\n\
                collectors = ['127.0.0.1:1']\nassemblers = ['127.0.0.1:1']";
    fs::write(world.path("etg.toml"), file).unwrap();
    let said = |command| String::from_utf8(world.etg(command).exits_with_stdout()).unwrap();
    let mut up = world.up_live("--collectors 1 --tls tls");
    up.runs_until("the status", || {
        said("status --store store --tls expired").contains("certificates")
    });
    up.runs_until("the expiry", || {
        said("check --config etg.toml").contains("cannot call each other")
    });
}

#[test]
fn a_stranger_at_the_port_of_a_dead_collector_gets_no_call_and_the_status_needs_no_certificate() {
    let world = World::new(1);
    let mut up = world.up_live("--collectors 2 --reach 0 --no-restart");
    let dead = world.collectors().remove(0);
    dead.signal(etg_harness::Signal::KILL);
    let stranger = wait_for("the port", || TcpListener::bind(&dead.addr).ok());
    world.append(0, span("a", 1, "pay", "error=1"));
    // The stranger has the certificate of another store.
    let settings = Settings::new(Bounds { reach: Distance::millis(1), lookback: None }, Vec::new());
    let tls = Tls::of_store(&Manifest::new(1, Vec::new(), settings));
    let store = Location::Folder(world.path("store")).open().unwrap().unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let store_id = runtime.block_on(store.manifest()).unwrap().unwrap().id;
    stranger.set_nonblocking(true).unwrap();
    // Even with the store's ID, the stranger is refused by the nodes and not believed by them.
    for tls in [None, Some(tls)] {
        let credentials = Credentials { store_id, tls, zone: None };
        runtime.block_on(async {
            let living =
                Remote::new(&world.collectors()[1].addr, &credentials, CallLimits::COLLECTOR);
            assert!(living.unwrap().call(Call::Probe { is_leaving: false }).await.is_err());
            let listener =
                tokio::net::TcpListener::from_std(stranger.try_clone().unwrap()).unwrap();
            let serving = grpc::serve(
                listener,
                Arc::new(MustNotBeCalled),
                &credentials,
                CallLimits::COLLECTOR,
            );
            assert!(tokio::time::timeout(Duration::from_secs(2), serving).await.is_err());
        });
        assert!(!WAS_CALLED.load(Relaxed));
    }
    world.await_traces(&mut up, 1);
    assert!(world.status_text().contains("planning"));
}

#[test]
fn a_node_that_is_started_by_hand_without_a_flag_takes_only_calls_with_the_stores_certificate() {
    let (world, address) = (World::new(1), etg_harness::free_address().unwrap());
    world.etg("init --store store --streams streams").succeeds();
    let mut collector = world
        .etg(&format!("collector --store store --streams streams --follow --listen {address}"));
    let store = Location::Folder(world.path("store")).open().unwrap().unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let manifest = runtime.block_on(store.manifest()).unwrap().unwrap();
    let is_served = |tls| {
        let credentials = Credentials { store_id: manifest.id, tls, zone: None };
        runtime.block_on(async {
            let node = Remote::new(&address, &credentials, CallLimits::COLLECTOR).unwrap();
            node.call(Call::Probe { is_leaving: false }).await.is_ok()
        })
    };
    collector.runs_until("the port", || std::net::TcpStream::connect(&address).is_ok());
    assert!(!is_served(None));
    assert!(is_served(Some(Tls::of_store(&manifest))));
}

static WAS_CALLED: AtomicBool = AtomicBool::new(false);

struct MustNotBeCalled;

#[async_trait::async_trait]
impl Node for MustNotBeCalled {
    async fn call(&self, _: Call) -> Result<Answer, CallError> {
        WAS_CALLED.store(true, Relaxed);
        Ok(Answer::Pinged)
    }
}
