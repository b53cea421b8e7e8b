//! `etg up --advertise`: several machines form one cluster through the store. Each has a loopback address of its own here.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use etg_harness::{Fate, RECEIVER, Signal};
use serde_json::Value;

use crate::bucket::serve;
use crate::export::receiver::{Answer, Receiver};
use crate::harness::{Node, Process, World, http_get, linger, wait_for};
use crate::up_receiving::{agent, assert_exactly_once, deliver, request};

struct Machine {
    up: Process,
    host: String,
    run_dir: std::path::PathBuf,
}

impl Machine {
    fn start(world: &World, number: u8, flags: &str) -> Self {
        let (host, run_dir) = (format!("127.0.0.{number}"), world.path(format!("run-{number}")));
        let up = world.etg(&format!(
            "up --store store --run-dir run-{number} --advertise {host} --listen-otlp {host}:0 --reach-time 1s --balanced {flags}"
        ));
        Self { up, host, run_dir }
    }

    /// Its nodes, once its receiver is ready.
    fn nodes(&mut self) -> Vec<Node> {
        let read = || Node::read_all(&self.run_dir).unwrap_or_default();
        let is_ready = |it: &Node| {
            it.role == RECEIVER
                && it.is_alive()
                && http_get(&it.metrics, "/readyz").is_some_and(|it| it.0 == 200)
        };
        self.up.runs_until("the receiver", || read().iter().any(is_ready));
        read()
    }

    fn send(&mut self, batch: u64, span: u64) {
        let receiver = self.nodes().into_iter().find(|it| it.role == RECEIVER).unwrap();
        deliver(&agent(), &receiver.addr, &request(batch, span));
    }
}

/// The hosts of the collectors and the assemblers that `status` lists, sorted, and how many of those answer.
fn hosts(status: &Value) -> (Vec<String>, usize) {
    let nodes = status["nodes"].as_array().unwrap();
    let host =
        |node: &Value| node["address"].as_str().unwrap().split(':').next().unwrap().to_owned();
    let mut hosts = Vec::from_iter(nodes.iter().map(host));
    hosts.sort();
    (hosts, nodes.iter().filter(|it| it["state"] != "unreachable").count())
}

fn await_members(world: &World, machines: &[&Machine]) -> Value {
    let expected =
        Vec::from_iter(machines.iter().flat_map(|it| [it.host.clone(), it.host.clone()]));
    wait_for("the store", || world.path("store/manifest").exists().then_some(()));
    world.await_status("the machines", |status| {
        hosts(status) == (expected.clone(), expected.len()) && leaders(status).len() == 1
    })
}

fn leaders(status: &Value) -> Vec<Value> {
    let nodes = status["nodes"].as_array().unwrap().iter();
    nodes.filter(|it| it["state"] == "planning").map(|it| it["address"].clone()).collect()
}

#[test]
fn machines_that_start_together_form_one_cluster_that_grows_and_shrinks_and_exports_each_span_once()
{
    let (mut world, backend) = (World::new(0), Receiver::start(|_, _| Answer::Accept));
    let _bucket = serve(&mut world, |_, _| Fate::Pass);
    let flags = format!("--no-tls --memory 400MB --forward-to http://127.0.0.1:{}", backend.port);
    let [mut first, mut second] = [2, 3].map(|number| Machine::start(&world, number, &flags));
    let nodes = first.nodes();
    assert!(nodes.iter().all(|it| it.role == "export" || it.addr.starts_with("127.0.0.2:")));
    let budgets = nodes.iter().map(|it| {
        let line = it.argv.join(" ").replace('=', " ");
        line.split_once("--memory ").unwrap().1.split(' ').next().unwrap().parse::<u64>().unwrap()
    });
    assert!(budgets.sum::<u64>() < 400_000_000);
    let leader = leaders(&await_members(&world, &[&first, &second]));
    for batch in 0..10 {
        first.send(batch, 1);
        second.send(batch, 2);
    }
    let mut third = Machine::start(&world, 4, &flags);
    for batch in 10..20 {
        second.send(batch, 1);
        third.send(batch, 2);
    }
    assert_eq!(leaders(&await_members(&world, &[&first, &second, &third])), leader);
    let status =
        world.await_status("three receivers", |it| it["receivers"][2]["state"] == "accepting");
    let ids = status["receivers"].as_array().unwrap().iter().map(|it| it["id"].as_u64());
    assert_eq!(BTreeSet::from_iter(ids).len(), 3);
    assert!(world.status_text().contains("(127.0.0.4)"));

    [&first, &second].iter().for_each(|it| it.up.signal(Signal::TERM));
    for batch in 20..30 {
        [1, 2].into_iter().for_each(|span| third.send(batch, span));
        linger(1);
    }
    assert_eq!([first, second].map(|mut it| it.up.exits().code()), [Some(143); 2]);
    await_members(&world, &[&third]);
    assert_exactly_once(&world, &mut third.up, 30);
    let spans = || {
        backend
            .calls()
            .iter()
            .flat_map(|it| it.request.resource_spans.clone())
            .flat_map(|it| it.scope_spans)
            .map(|it| it.spans.len())
            .sum::<usize>()
    };
    third.up.runs_until("the export", || backend.taken().len() == 30);
    assert_eq!(spans(), 60);
}

#[test]
fn a_machine_is_killed_whole_and_returns_with_its_old_run_folder_and_with_none() {
    let (world, backend) = (World::new(0), Receiver::start(|_, _| Answer::Accept));
    world.etg("certs tls").succeeds();
    let flags = format!("--tls tls --failover 1s --forward-to http://127.0.0.1:{}", backend.port);
    let [mut lasting, mut killed] = [2, 3].map(|number| Machine::start(&world, number, &flags));
    lasting.nodes();
    let status = |what: &str, holds: &dyn Fn(&Value) -> bool| {
        wait_for(what, || holds(&world.json("status --tls tls")).then_some(()))
    };
    for (batch, keeps_run_folder) in [(0, true), (1, false)] {
        status("both machines and no dead node", &|it| hosts(it).0.len() == 4 && hosts(it).1 == 4);
        killed.send(batch, 1);
        let nodes = killed.nodes();
        killed.up.signal(Signal::KILL);
        lasting.up.runs_until("the end of its nodes", || !nodes.iter().any(Node::is_alive));
        if batch == 0 {
            // These are in all shares of the export.
            (2..34).for_each(|batch| [1, 2].into_iter().for_each(|span| lasting.send(batch, span)));
        }
        lasting.send(batch, 2);
        lasting.up.runs_until("the export", || {
            backend.taken().values().flatten().count() as u64 >= 2 * (33 + batch)
                && backend.taken().len() as u64 == 33 + batch
        });
        if !keeps_run_folder {
            fs::remove_dir_all(&killed.run_dir).unwrap();
        }
        killed = Machine::start(&world, 3, &flags);
        killed.nodes();
    }
    status("both machines and no dead node", &|it| hosts(it).0.len() == 4 && hosts(it).1 == 4);
    assert_exactly_once(&world, &mut lasting.up, 34);
}

#[test]
fn a_copy_of_the_store_gives_no_work_to_the_nodes_of_its_original() {
    let world = World::new(0);
    let mut original = Machine::start(&world, 2, "--no-tls");
    await_members(&world, &[&original]);
    let nodes = original.nodes();
    nodes.iter().for_each(Node::pause);
    etg_harness::run(
        std::process::Command::new("cp").arg("-r").args([world.path("store"), world.path("copy")]),
    )
    .unwrap();
    nodes.iter().for_each(|it| it.signal(Signal::CONT));
    let mut up = world.etg("up --store copy --run-dir run --advertise 127.0.0.3 --listen-otlp 127.0.0.3:0 --reach-time 1s --no-tls");
    up.runs_until("its own leader", || {
        let info = world.etg("status --store copy --json").exits_with_stdout();
        serde_json::from_slice(&info).is_ok_and(|it| hosts(&it) == (vec!["127.0.0.3".into(); 2], 2))
    });
    assert!(up.stderr().contains("under another --store"), "{}", up.stderr());
}

#[test]
fn idle_nodes_do_not_write_or_list_their_announcements_again_and_again() {
    let (mut world, dear) = (World::new(0), Arc::new(AtomicU64::new(0)));
    let counted = dear.clone();
    let _bucket = serve(&mut world, move |method, path| {
        let is_dear = path.contains("nodes") && (method != "GET" || path.contains("list-type"));
        counted.fetch_add(is_dear.into(), Relaxed);
        Fate::Pass
    });
    let machines = [2, 3].map(|number| Machine::start(&world, number, "--no-tls"));
    await_members(&world, &machines.each_ref());
    linger(5);
    let before = dear.load(Relaxed);
    assert!(before > 0);
    linger(10);
    // Each of four nodes renews its announcement once a minute, and both assemblers list them as often.
    assert!(dear.load(Relaxed) - before <= 6);
}

#[test]
fn advertising_takes_a_store_a_choice_of_tls_and_an_address_of_this_machine() {
    let world = World::new(0);
    for (flags, reason) in [
        ("--advertise 127.0.0.2 --no-tls", "give --store"),
        ("--store store --advertise 127.0.0.2", "needs --tls DIR"),
        ("--store store --advertise 0.0.0.0 --no-tls", "at which the other machines reach"),
        ("--store store --advertise 127.0.0.2:7400 --no-tls", "without a port"),
        ("--store store --advertise 192.0.2.1 --no-tls", "is no address of this machine"),
    ] {
        let stderr = world.etg(&format!("up {flags} --listen-otlp 127.0.0.1:0")).fails();
        assert!(stderr.contains(reason), "{stderr}");
    }
    assert!(!world.path("store").exists());
}
