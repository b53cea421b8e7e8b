//! Nodes started by hand from one configuration file, as on many machines.

use std::fs;

use rustix::process::Signal;

use crate::harness::{Process, Traffic, World, linger, padding, span, wait_for};

/// A loopback address of its own for each cluster, so that ports can be fixed.
struct Site {
    world: World,
    host: String,
}

impl Site {
    fn new(streams: u64) -> Self {
        let host = format!("127.{}.{}.1", fastrand::u8(1..), fastrand::u8(..));
        Self { world: World::new(streams), host }
    }

    /// `{host}` stands for this site's address. The file is replaced in one step.
    fn configure(&self, collectors: &str, more: &str) {
        let reach = if more.contains("reach-time") { "" } else { "reach = 100" };
        let text = format!(
            "streams = 'streams'\nstore = '${{env:NO_SUCH_VARIABLE:-store}}'\n{reach}\n\
             follow = true\ncollectors = [{collectors}]\nassemblers = ['{{host}}:{{7500..7501}}']\n{more}"
        );
        fs::write(self.world.path("draft"), text.replace("{host}", &self.host)).unwrap();
        fs::rename(self.world.path("draft"), self.world.path("etg.toml")).unwrap();
    }

    fn etg(&self, arguments: &str) -> Process {
        self.world.etg(&format!("--config etg.toml {arguments}"))
    }

    fn node(&self, role: &str, port: u16, flags: &str) -> Process {
        let mut node = self.etg(&format!("{role} --listen {}:{port} {flags}", self.host));
        node.runs_until("it to listen", || {
            std::net::TcpStream::connect((&*self.host, port)).is_ok()
        });
        node
    }

    fn assemblers(&self) -> [Process; 2] {
        [7500, 7501].map(|port| self.node("assembler", port, ""))
    }

    fn assert_completes(&self, nodes: impl IntoIterator<Item = Process>) {
        self.world.end_streams();
        nodes.into_iter().for_each(|mut node| _ = node.succeeds());
        assert!(self.world.check(&self.world.cat()).is_right());
    }
}

#[test]
fn one_file_runs_a_cluster_on_mutual_tls_that_refuses_other_certificates() {
    let site = Site::new(2);
    site.world.etg("certs tls").succeeds();
    site.world.etg("certs other").succeeds();
    site.configure("'{host}:{7400..7402}'", "tls = 'tls'\n[collector]\nmemory = '64MiB'");
    site.etg("init").succeeds();
    let stranger = site.node("collector", 7400, "--tls other");
    let collectors = [7401, 7402].map(|port| site.node("collector", port, ""));
    let mut assemblers = site.assemblers();
    Traffic::SMALL.append(&site.world, 0..20_000);
    site.world.await_traces(&mut assemblers[0], 1);
    wait_for("a log to say what is wrong with the stranger", || {
        let logs = String::from_iter(assemblers.iter().map(Process::stderr));
        logs.lines()
            .any(|it| it.contains("collector 0") && it.contains("certificate"))
            .then_some(())
    });

    // A caller with no certificate gets nothing either.
    let (host, peers) = (&site.host, format!("--assemblers {}:7600", site.host));
    let plain =
        format!("assembler --store store --listen {host}:7600 --collectors {host}:7401 {peers}");
    let plain = site.world.etg(&plain);
    wait_for("the refusal", || plain.stderr().contains("no collector can read").then_some(()));
    site.assert_completes(collectors.into_iter().chain(assemblers).chain([stranger, plain]));
}

#[test]
fn nodes_take_up_new_certificates_without_a_restart() {
    let site = Site::new(2);
    for folder in ["of-collector", "of-assemblers", "new"] {
        site.world.etg(&format!("certs {folder}")).succeeds();
    }
    let tls = "[collector]\ntls = 'of-collector'\n[assembler]\ntls = 'of-assemblers'";
    site.configure("'{host}:7400'", tls);
    site.etg("init").succeeds();
    let (collector, assemblers) = (site.node("collector", 7400, ""), site.assemblers());
    Traffic::SMALL.append(&site.world, 0..5_000);
    wait_for("the refusal", || assemblers[0].stderr().contains("certificate").then_some(()));
    // They can work together only once both the server and its clients have reloaded.
    for folder in ["of-collector", "of-assemblers"] {
        for file in ["ca.crt", "tls.crt", "tls.key"] {
            fs::copy(site.world.path("new").join(file), site.world.path(folder).join(file))
                .unwrap();
        }
    }
    site.assert_completes(assemblers.into_iter().chain([collector]));
}

#[test]
fn off_loopback_a_node_needs_tls_or_the_word_to_do_without() {
    let site = Site::new(1);
    site.configure("'{host}:7400'", "");
    site.etg("init").succeeds();
    for role in ["collector", "assembler"] {
        assert!(site.etg(&format!("{role} --listen 0.0.0.0:0")).fails().contains("--tls"));
    }
}

#[test]
fn a_node_of_another_store_is_refused_and_named() {
    let site = Site::new(1);
    site.configure("'{host}:{7400..7401}'", "");
    site.etg("init").succeeds();
    site.etg("init --store elsewhere").succeeds();
    let _foreign = site.node("collector", 7400, "--store elsewhere");
    let (own, assemblers) = (site.node("collector", 7401, ""), site.assemblers());
    wait_for("the refusal", || assemblers[0].stderr().contains("another store").then_some(()));
    site.assert_completes(assemblers.into_iter().chain([own]));
}

#[test]
fn collectors_are_added_and_removed_while_it_runs() {
    let site = Site::new(2);
    site.configure("'{host}:7400'", "");
    site.etg("init").succeeds();
    let (first, mut assemblers) = (site.node("collector", 7400, ""), site.assemblers());
    Traffic::SMALL.append(&site.world, 0..5_000);
    site.world.await_traces(&mut assemblers[0], 1);

    site.configure("'no port'", "");
    wait_for("the complaint", || assemblers[0].stderr().contains("as it was").then_some(()));
    let added = [7401, 7402].map(|port| site.node("collector", port, ""));
    site.configure("'dns:{host}:7401', '{host}:7402'", "");
    wait_for("the change", || assemblers[0].stderr().contains("2 collectors").then_some(()));
    drop(first);
    Traffic::SMALL.append(&site.world, 5_000..10_000);
    site.assert_completes(assemblers.into_iter().chain(added));
}

#[test]
fn collectors_are_asked_only_for_the_streams_that_their_machine_has() {
    let site = Site::new(2);
    site.configure("'{host}:7400=s00.log', '{host}:7401=s01.log'", "");
    site.etg("init --streams nowhere --stream-names s{00..01}.log").succeeds();
    Traffic::SMALL.append(&site.world, 0..5_000);
    site.world.end_streams();
    let machines = [0, 1].map(|stream| {
        fs::create_dir(site.world.path(format!("m{stream}"))).unwrap();
        for (theirs, text) in [(stream, None), (1 - stream, Some("not this machine's to read\n"))] {
            let copy = site.world.path(format!("m{stream}/s0{theirs}.log"));
            let bytes =
                text.map_or_else(|| fs::read(site.world.stream(theirs)).unwrap(), Into::into);
            fs::write(&copy, bytes).unwrap();
            fs::write(copy.with_added_extension("done"), "").unwrap();
        }
        site.node("collector", 7400 + stream as u16, &format!("--streams m{stream}"))
    });
    let assembler = site.etg(&format!("assembler --listen {}:7500", site.host));
    site.assert_completes(machines.into_iter().chain([assembler]));
}

#[test]
fn the_rotation_of_copies_on_several_machines_halts_the_work() {
    let site = Site::new(1);
    site.configure("'{host}:{7400..7401}'", "");
    site.etg("init").succeeds();
    fs::create_dir(site.world.path("copy")).unwrap();
    let files = [site.world.stream(0), site.world.path("copy/s00.log")];
    let write = |trace| {
        files
            .iter()
            .for_each(|it| fs::write(it, span(trace, 1, "op", "error=1") + &padding(200)).unwrap())
    };
    write("a");
    let _collectors =
        [site.node("collector", 7400, ""), site.node("collector", 7401, "--streams copy")];
    let mut assemblers = site.assemblers();
    site.world.await_traces(&mut assemblers[0], 1);
    files.iter().for_each(|it| fs::rename(it, it.with_extension("log.1")).unwrap());
    write("b");
    let halt = assemblers[0].fails();
    assert!(halt.contains("copies on several machines"), "{halt}");
}

#[test]
fn a_machine_that_returns_with_an_empty_copy_doubles_no_span() {
    let site = Site::new(1);
    site.configure("'{host}:{7400..7401}'", "reach-time = '1s'");
    site.etg("init").succeeds();
    fs::create_dir(site.world.path("copy")).unwrap();
    let (own, copy) = (site.world.stream(0), site.world.path("copy/s00.log"));
    let first = span("a", 1, "op", "error=1");
    [&own, &copy].into_iter().for_each(|it| fs::write(it, &first).unwrap());
    let lost = site.node("collector", 7400, "");
    let staying = site.node("collector", 7401, "--streams copy");
    let [mut leader, standby] = site.assemblers();
    site.world.await_traces(&mut leader, 1);
    drop(lost);
    fs::write(&own, "").unwrap();
    let returned = site.node("collector", 7400, "");
    linger(4);
    for file in [&copy, &own] {
        fs::write(file.with_extension("new"), first.clone() + &span("b", 1, "op", "error=1"))
            .unwrap();
        fs::rename(file.with_extension("new"), file).unwrap();
    }
    site.world.await_traces(&mut leader, 2);
    fs::write(site.world.path("copy/s00.log.done"), "").unwrap();
    site.assert_completes([returned, staying, leader, standby]);
    assert_eq!(site.world.json("status")["counts"]["spans"], 2);
}

#[test]
fn at_sigterm_a_node_hands_over_and_exits_without_error() {
    let site = Site::new(1);
    site.configure("'{host}:{7400..7401}'", "");
    site.etg("init").succeeds();
    let [mut leaving, staying] = [7400, 7401].map(|port| site.node("collector", port, ""));
    let [mut planner, mut standby] = site.assemblers();
    Traffic::SMALL.append(&site.world, 0..5_000);
    site.world.await_traces(&mut standby, 1);
    for node in [&mut leaving, &mut planner] {
        node.signal(Signal::TERM);
        node.succeeds();
    }
    Traffic::SMALL.append(&site.world, 5_000..10_000);
    site.assert_completes([staying, standby]);
}

#[test]
fn up_restarts_a_node_that_was_told_to_stop() {
    let world = World::new(1);
    let mut up = world.up_live("--collectors 1 --reach 100");
    let before = world.collectors().remove(0);
    before.signal(Signal::TERM);
    up.runs_until("the restart", || world.collectors()[0].pid != before.pid);
    Traffic::SMALL.append(&world, 0..1_000);
    world.finish(&mut up);
}

#[test]
fn a_wrong_key_is_named_with_the_one_that_was_meant() {
    let site = Site::new(1);
    for (more, remedy) in [
        ("reech-time = '5s'", "did you mean reach-time?"),
        ("[colector]\nmemory = '1GB'", "did you mean collector?"),
        ("[collector]\nmemry = '1GB'", "collector.memry; did you mean memory?"),
        ("error-rule = '${env:NO_SUCH_VARIABLE}'", "set the variable NO_SUCH_VARIABLE"),
        ("what is this", "line 7"),
    ] {
        site.configure("'{host}:7400'", more);
        let complaint = site.etg("init").fails();
        assert!(complaint.contains(remedy), "{complaint}");
    }
}

#[test]
fn a_node_whose_file_disagrees_with_the_store_does_not_start() {
    let site = Site::new(1);
    site.configure("'{host}:7400'", "");
    site.etg("init --error-rule code=500").succeeds();
    for role in ["collector", "assembler"] {
        assert!(site.etg(role).fails().contains("other error rules"));
    }
}

#[test]
fn check_tries_everything_and_names_what_would_not_work() {
    let site = Site::new(2);
    let check = |flags: &str| {
        let mut check = site.etg(&format!("check {flags}"));
        let has_passed = check.exits().success();
        (has_passed, String::from_utf8(check.stdout()).unwrap())
    };
    let assert_fails = |flags, why| {
        let (has_passed, text) = check(flags);
        assert!(
            !has_passed && text.lines().any(|l| l.starts_with("FAIL") && l.contains(why)),
            "{text}"
        );
    };
    site.configure("'{host}:{7400..7401}'", "");
    assert!(check("").0 && !site.world.path("store").exists());
    site.etg("init").succeeds();
    let _collector = site.node("collector", 7400, "");
    assert!(check("").1.contains("1 of 4 nodes are running"));

    site.configure("'{host}:7400=s00.log'", "");
    assert_fails("", "no collector is listed for stream s01.log");
    site.configure("'{host}:7400'", "[collector]\nmemory = '1MB'");
    assert_fails("", "at least 64MiB");
    site.configure("'{host}:7400'", "reach-time = '5m'");
    assert_fails("", "the store was made with --reach 100");
    assert_fails("--offline --rate 2000000", "add collectors or memory");
    site.world.etg("certs tls").succeeds();
    site.configure("'{host}:7400'", "tls = 'tls'");
    assert_fails("", "refuses us");
}

#[test]
fn a_node_in_a_pod_with_an_ipv6_address_listens_there() {
    if std::net::TcpListener::bind("[::1]:0").is_err() {
        return println!("SKIPPED: this machine has no IPv6");
    }
    let world = crate::harness::World::new(0);
    world.etg("init --store store --request-log").succeeds();
    let ports = [(); 2].map(|()| etg_harness::free_address().unwrap().replace("127.0.0.1:", ""));
    let flags = format!("--listen 0.0.0.0:{} --metrics 0.0.0.0:{}", ports[0], ports[1]);
    let command = format!("collector --store store --store-tls --advertise ::1 {flags}");
    world.etg_with(&command, &[("POD_IP", "::1")]).runs_until("both ports", || {
        ports.iter().all(|port| std::net::TcpStream::connect(format!("[::1]:{port}")).is_ok())
    });
}
