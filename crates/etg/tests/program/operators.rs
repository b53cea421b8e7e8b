//! Commands beside a running cluster, a copy of its store or another user say what is so, and leave the cluster as it was.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::process::Command;

use etg_harness::run;
use rustix::process::Signal;

use crate::harness::{World, count_traces, linger, padding, send, span, wait_for};

fn text(bytes: Vec<u8>) -> String {
    String::from_utf8(bytes).unwrap()
}

fn fail(world: &World, trace_id: &str) {
    world.append(0, span(trace_id, 1, "pay", "error=1") + &padding(300));
}

#[test]
fn a_second_run_leaves_the_first_ones_lists_and_status_alone() {
    let world = World::new(1);
    let mut first = world.up_live("--reach 100 --collectors 1");
    fail(&world, "a");
    world.await_traces(&mut first, 1);
    let lists = || ["run/nodes.json", "run/targets.json"].map(|it| fs::read(world.path(it)).ok());
    let lists_before = lists();
    let mut second = world.up("--follow --reach 100 --collectors 1");
    wait_for("its nodes", || second.stderr().contains("are up").then_some(()));
    second.signal(Signal::INT);
    second.exits();
    assert!(lists() == lists_before);
    let own_address = world.collectors()[0].addr.clone();
    first.runs_until("its own addresses", || {
        text(world.etg("status --json --store store").exits_with_stdout()).contains(&own_address)
    });
}

#[test]
fn the_status_of_a_backup_is_not_that_of_the_live_cluster() {
    let world = World::new(1);
    let mut up = world.up_live("--reach 100 --collectors 1");
    up.runs_until("the addresses", || world.path("store/cluster-info").exists());
    fs::create_dir(world.path("backup")).unwrap();
    for name in ["manifest", "cluster-info"] {
        fs::copy(world.path("store").join(name), world.path("backup").join(name)).unwrap();
    }
    fail(&world, "a");
    world.await_traces(&mut up, 1);
    let status = |store: &str| -> serde_json::Value {
        let said = world.etg(&format!("status --json --store {store}")).exits_with_stdout();
        serde_json::from_slice(&said).unwrap()
    };
    up.runs_until("the count", || status("store")["counts"]["traces"] == 1);
    let of_backup = status("backup");
    assert_eq!(of_backup["verdict"]["condition"], "stopped");
    assert_eq!(of_backup["counts"]["traces"], 0);
}

#[test]
fn follow_at_the_top_of_a_file_does_not_keep_cat_waiting() {
    let world = World::new(1);
    fs::write(world.path("etg.toml"), "follow = true\n").unwrap();
    world.etg("init --streams streams --store store").succeeds();
    world.etg("cat --store store --config etg.toml").succeeds();
}

#[test]
fn at_a_truncated_file_commands_blame_that_file_and_nothing_else() {
    let world = World::new(1);
    let mut up = world.up_live("--reach 100 --collectors 1");
    fail(&world, "a");
    world.await_traces(&mut up, 1);
    let collector = world.collectors().remove(0);
    up.signal(Signal::INT);
    up.exits();
    let _ports = world.reserve_ports();
    world.truncate(0, 10);
    let refusal = world.etg("accept-gap --streams streams --store store --dry-run").fails();
    assert!(refusal.contains("cannot be given up"), "{refusal}");

    let mut node = world.start_by_hand(&collector);
    node.runs_until("its port", || std::net::TcpStream::connect(&collector.addr).is_ok());
    let file = format!(
        "store = 'store'\nstreams = 'streams'\nreach = 100\ncollectors = ['{}']\n\
         assemblers = ['127.0.0.1:1']\nlisten = '127.0.0.1:0'\n",
        collector.addr
    );
    fs::write(world.path("etg.toml"), file).unwrap();
    let findings = text(world.etg("check --config etg.toml").exits_with_stdout());
    assert!(findings.contains("1 of 2 nodes are running"), "{findings}");
}

#[test]
fn verify_reads_the_sampled_traces_too() {
    let world = World::new(0);
    world.etg("generate streams --format otlp-proto --spans 20000 --streams 2 --seed 1").succeeds();
    world.up("--input otlp-proto --reach-time 5s --keep-percent 50 --collectors 1").succeeds();
    world.etg("verify --streams streams --store store").succeeds();
    let mut pages = world.stored("page");
    pages.retain(|it| it.file_name().unwrap().to_string_lossy().contains(".s"));
    fs::remove_file(&pages[0]).unwrap();
    assert!(world.etg("verify --streams streams --store store").fails().contains("missing"));
}

#[test]
fn what_root_writes_into_another_users_store_belongs_to_that_user() {
    const SERVICE: u32 = 65_534;
    let world = World::new(1);
    fs::create_dir(world.path("store")).unwrap();
    if chown(world.path("store"), Some(SERVICE), Some(SERVICE)).is_err() {
        return eprintln!("skipped: only root can give a folder away");
    }
    world.etg("init --streams streams --store store").succeeds();
    world.etg("reconfigure --store store --error-rule a=1").succeeds();
    let mut find = Command::new("find");
    find.arg(world.path("store")).args(["-uid", "0", "-o", "-gid", "0"]);
    assert_eq!(run(&mut find).unwrap(), "");
    let cache = world.path("cache");
    world
        .etg_with("groups --store store", &[("XDG_CACHE_HOME", cache.to_str().unwrap())])
        .succeeds();
    assert_eq!(fs::metadata(cache).unwrap().uid(), 0);
}

#[test]
fn the_stores_id_is_in_no_log_and_no_file_that_others_can_read() {
    let world = World::new(1);
    fail(&world, "a");
    world.run("--reach 100 --collectors 1");
    world.etg("cat --store store --checkpoint last").succeeds();
    assert_eq!(fs::metadata(world.path("last")).unwrap().mode() & 0o077, 0);
    let checkpoint: serde_json::Value =
        serde_json::from_slice(&fs::read(world.path("last")).unwrap()).unwrap();
    let id = format!("{:016x}", checkpoint["store"].as_u64().unwrap());
    let page = world.etg("query --store store --listen 127.0.0.1:0 --index own-index");
    let log = wait_for("its index", || Some(page.stderr()).filter(|it| it.contains("own-index")));
    assert!(!log.contains(&id), "{log}");
}

#[test]
fn a_pause_does_not_count_towards_retention() {
    let world = World::new(1);
    let mut up = world.up_live("--reach 100 --collectors 1 --assemblers 1 --retain 40s");
    for (count, trace_id) in (1..).zip(["a", "b"]) {
        fail(&world, trace_id);
        world.await_traces(&mut up, count);
    }
    linger(5);
    let nodes = world.nodes();
    nodes.iter().for_each(|it| send(it.pid, Signal::STOP));
    linger(45);
    nodes.iter().for_each(|it| send(it.pid, Signal::CONT));
    linger(3);
    assert_eq!(count_traces(&world.cat()), 2);
}

#[test]
fn the_store_can_be_its_own_run_folder_and_a_file_that_is_elsewhere_is_not_called_changed() {
    let world = World::new(2);
    let mut up =
        world.etg("up --streams streams --store store --run-dir store --follow --reach 100");
    up.runs_until("its list", || world.path("store/nodes.json").exists());
    fail(&world, "a");
    world.pad_streams(300);
    world.await_traces(&mut up, 1);
    up.signal(Signal::INT);
    up.exits();
    fs::remove_file(world.stream(1)).unwrap();
    let mut search = world.etg("accept-gap --streams streams --store store --dry-run");
    search.exits();
    assert!(!search.stderr().contains("cannot be given up"), "{}", search.stderr());
}
