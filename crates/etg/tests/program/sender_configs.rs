//! The configurations in `deploy/senders` leave a receiver that hangs, in the real programs for which they are.
//!
//! A paused receiver stands for a lost machine. It is the harder case, as its kernel goes on answering.

use std::io::Read;
use std::net::TcpStream;
use std::time::Duration;

use etg_harness::{
    Daemon, Signal, free_address, free_port, start_haproxy, start_nginx, start_otelcol,
};

use crate::harness::{Node, Process, World, http_get, wait_for};
use crate::receiver::TLS_FLAGS;
use crate::receiver_faults::{acknowledged, start};
use crate::up_receiving::{agent, assert_exactly_once, deliver, request};

const COLLECTOR: &str = include_str!("../../../../deploy/senders/collector.yaml");
const HAPROXY: &str = include_str!("../../../../deploy/senders/haproxy.cfg");
const NGINX: &str = include_str!("../../../../deploy/senders/nginx.conf");

fn two_receivers(world: &World, flags: &str) -> (Process, [Node; 2]) {
    let receivers = "--listen-otlp 127.0.0.1:0 --listen-otlp 127.0.0.1:0";
    start(world, &format!("{receivers} --collectors 1 --assemblers 1 --no-restart {flags}"))
}

/// `config` with the addresses of these `receivers`.
fn for_receivers(config: &str, receivers: &[Node; 2]) -> String {
    receivers.iter().enumerate().fold(config.into(), |config, (id, receiver)| {
        let (name, port) =
            (format!("receiver-{id}.internal:4317"), receiver.metrics.rsplit(':').next().unwrap());
        let config = config.replace(&format!("{name} port 7480"), &format!("{name} port {port}"));
        config.replace(&name, &receiver.addr)
    })
}

/// Starts HAProxy on `config`, and returns its address. It leads to the first of the `receivers` while that is ready.
fn haproxy(world: &World, config: &str, receivers: &[Node; 2]) -> (Daemon, String) {
    let port = free_port().unwrap();
    let (address, config) = (format!("127.0.0.1:{port}"), for_receivers(config, receivers));
    let config =
        config.replace("bind :4317", &format!("bind {address}")).replace("leastconn", "first");
    (start_haproxy(&config, &world.path("logs"), port).unwrap(), address)
}

/// A connection through the `balancer` on which `receiver` has acknowledged a request. If that receiver misses the balancer's first
/// check, connections go to the other one until it has passed two more.
fn connection_to(receiver: &Node, balancer: &str) -> TcpStream {
    wait_for("a connection to the first receiver", || {
        let mut socket = TcpStream::connect(balancer).unwrap();
        acknowledged(&mut socket, &request(0, 1));
        let (_, metrics) = http_get(&receiver.metrics, "/metrics").unwrap();
        metrics.lines().any(|line| line == "etg_receiver_connections 1").then_some(socket)
    })
}

#[test]
fn haproxy_closes_the_connections_to_a_receiver_that_hangs() {
    let world = World::new(0);
    let (mut up, receivers) = two_receivers(&world, "--failover 10s");
    let (_haproxy, address) = haproxy(&world, HAPROXY, &receivers);
    let mut socket = connection_to(&receivers[0], &address);
    receivers[0].signal(Signal::STOP);
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    assert_eq!(socket.read(&mut [0]).unwrap(), 0, "the connection stays open");
    deliver(&agent(), &address, &request(0, 2));
    assert_exactly_once(&world, &mut up, 1);
}

#[test]
fn haproxy_leaves_it_to_a_receiver_that_drains_to_close_its_connections() {
    let world = World::new(0);
    let (_up, receivers) = two_receivers(&world, "--failover 10s");
    let (haproxy, address) = haproxy(&world, HAPROXY, &receivers);
    let mut socket = connection_to(&receivers[0], &address);
    receivers[0].signal(Signal::TERM);
    wait_for("the balancer to notice", || {
        haproxy.log().contains("receiver-0 is stopping").then_some(())
    });
    acknowledged(&mut socket, &request(0, 2));
}

#[test]
fn nginx_fails_no_request_while_one_receiver_hangs() {
    let world = World::new(0);
    let (mut up, receivers) = two_receivers(&world, "--sender-retry 3s");
    let port = free_port().unwrap();
    let address = format!("127.0.0.1:{port}");
    let config = for_receivers(NGINX, &receivers).replace("127.0.0.1:4318", &address);
    let _nginx = start_nginx(&config, &world.path("logs"), port).unwrap();
    let mut socket = TcpStream::connect(&address).unwrap();
    (0..4).for_each(|batch| acknowledged(&mut socket, &request(batch, 1)));
    receivers[0].signal(Signal::STOP);
    (0..4).for_each(|batch| acknowledged(&mut socket, &request(batch, 2)));
    assert_exactly_once(&world, &mut up, 4);
}

#[test]
fn a_collector_leaves_a_receiver_that_hangs_by_itself_over_either_protocol() {
    assert_collectors_leave_a_receiver_that_hangs(&World::new(0), "", COLLECTOR);
}

/// TLS lets the HTTP exporter choose HTTP/2, in which a timeout would close no connection.
#[test]
fn a_collector_leaves_a_receiver_that_hangs_with_tls_too() {
    let world = World::new(0);
    world.etg("certs tls").succeeds();
    let authority = world.path("tls/ca.crt");
    let tls = format!("tls: {{ca_file: {}, server_name_override: etg-node}}", authority.display());
    let config = COLLECTOR
        .replace("tls: {insecure: true}", &tls)
        .replace("http://etg.internal:4317", &format!("https://etg.internal:4317\n    {tls}"));
    assert_collectors_leave_a_receiver_that_hangs(&world, TLS_FLAGS, &config);
}

/// The balancer closes no connection here, as a Kubernetes Service does not.
fn assert_collectors_leave_a_receiver_that_hangs(world: &World, flags: &str, config: &str) {
    let (mut up, receivers) = two_receivers(world, flags);
    let passive = HAPROXY.replace("on-marked-down shutdown-sessions", "");
    let (_haproxy, balancer) = haproxy(world, &passive, &receivers);
    let collectors = ["otlp_http", "otlp_grpc"].map(|exporter| {
        let address = free_address().unwrap();
        let config = config
            .replace("127.0.0.1:4317", &free_address().unwrap())
            .replace("127.0.0.1:4318", &address)
            .replace("etg.internal:4317", &balancer)
            .replace("[otlp_http/etg]", &format!("[{exporter}/etg]"))
            .replace("\nservice:", "\nservice:\n  telemetry: {metrics: {level: none}}");
        (start_otelcol(&config, &world.path("logs").join(exporter)).unwrap(), address)
    });
    let send = |number| {
        for (batch, (_, address)) in (0..).zip(&collectors) {
            deliver(&agent(), address, &request(batch, number));
        }
    };
    send(1);
    world.await_status("the first spans", |it| it["counts"]["spans"].as_u64() >= Some(100));
    receivers[0].signal(Signal::STOP);
    send(2);
    assert_exactly_once(world, &mut up, 2);
}
