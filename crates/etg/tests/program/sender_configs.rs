//! The configurations in `deploy/senders` leave a receiver that hangs, in the real programs for which they are.
//!
//! A paused receiver stands for a lost machine. It is the harder case, as its kernel goes on answering.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc;
use std::time::Duration;

use etg_harness::{
    Daemon, Signal, free_address, free_port, start_haproxy, start_nginx, start_otelcol,
};
use etg_otlp::ExportTraceServiceRequest;
use prost::Message;

use crate::harness::{Node, Process, World, http_get, linger, wait_for};
use crate::receiver::TLS_FLAGS;
use crate::receiver_faults::{acknowledged, start};
use crate::up_receiving::{agent, assert_exactly_once, deliver, request, up};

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

/// After a reload the old process checks no receiver, so a connection that it kept would never leave a lost one.
#[test]
fn haproxy_closes_the_connections_of_the_process_that_a_reload_has_replaced() {
    let world = World::new(0);
    let (_up, receivers) = two_receivers(&world, "--failover 10s");
    let (haproxy, address) = haproxy(&world, HAPROXY, &receivers);
    let mut socket = connection_to(&receivers[0], &address);
    haproxy.signal(Signal::USR1);
    receivers[0].signal(Signal::STOP);
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    assert_eq!(socket.read(&mut [0]).unwrap(), 0, "the connection stays open");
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

/// `request` with each of its spans grown by so many `bytes`.
fn padded(request: &[u8], bytes: usize) -> Vec<u8> {
    let mut request = ExportTraceServiceRequest::decode(request).unwrap();
    for span in &mut request.resource_spans[0].scope_spans[0].spans {
        span.trace_state = "x".repeat(bytes);
    }
    request.encode_to_vec()
}

/// Only a backlog fills a Collector's batches, and it drops a batch that is refused as too large.
#[test]
fn a_collectors_backlog_fits_the_smallest_receiver() {
    const BATCHES: u64 = 24;
    let (world, target) = (World::new(0), free_address().unwrap());
    let collectors = collectors(&world, COLLECTOR, &target);
    let send =
        |(_, address): &(Daemon, String), request: &[u8]| deliver(&agent(), address, request);
    // Each of these is flushed by itself, and takes one of the ten places for requests in flight.
    for _ in 0..12 {
        collectors.iter().for_each(|it| send(it, &request(BATCHES, 1)));
        std::thread::sleep(Duration::from_millis(250));
    }
    for (batch, collector) in (0..BATCHES).zip(collectors.iter().cycle()) {
        send(collector, &[request(batch, 1), padded(&request(batch, 2), 40_000)].concat());
    }
    let mut up = up(&world, &format!("--listen-otlp {target} --memory 64MiB"));
    assert_exactly_once(&world, &mut up, BATCHES);
}

/// An address that leads to `target`, at 1 MB a second for each connection. What is still on its way when a client gives up is lost.
fn slow_link(target: String) -> String {
    const CHUNK_BYTES: usize = 10_000;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let relay = |client: &TcpStream, server: &TcpStream| {
        let (chunks, on_their_way) = mpsc::channel::<Vec<u8>>();
        std::thread::scope(|scope| {
            scope.spawn(|| io::copy(&mut &*server, &mut &*client));
            scope.spawn(move || {
                let pace = |_: &_| std::thread::sleep(Duration::from_millis(10));
                on_their_way.iter().inspect(pace).try_for_each(|it| (&*server).write_all(&it))
            });
            let mut chunk = [0; CHUNK_BYTES];
            while let Ok(bytes @ 1..) = (&*client).read(&mut chunk) {
                _ = chunks.send(chunk[..bytes].to_vec());
            }
            drop(chunks);
            _ = server.shutdown(Shutdown::Both);
        });
    };
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let server = TcpStream::connect(&target);
            std::thread::spawn(move || server.map(|it| relay(&client, &it)));
        }
    });
    address
}

/// The request takes over 5 s on the link, and the Collector gives each attempt 3 s.
#[test]
fn a_collector_delivers_an_agents_large_request_over_a_slow_link() {
    let (world, target) = (World::new(0), free_address().unwrap());
    let mut up = up(&world, &format!("--listen-otlp {target}"));
    let [(_collector, address), _] = collectors(&world, COLLECTOR, &slow_link(target));
    deliver(&agent(), &address, &request(0, 1));
    world.await_status("the first spans", |it| it["counts"]["spans"].as_u64() > Some(0));
    let mut large = ExportTraceServiceRequest::decode(&request(0, 2)[..]).unwrap();
    let spans = &mut large.resource_spans[0].scope_spans[0].spans;
    *spans = spans.drain(..).map(crate::full_disk::padded).collect();
    deliver(&agent(), &address, &large.encode_to_vec());
    linger(20);
    let spans = world.json("status")["counts"]["spans"].as_u64();
    assert!(spans > Some(50), "no attempt gets across the link");
    assert_exactly_once(&world, &mut up, 1);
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

/// Starts a Collector on `config` for each protocol, which sends to `target`. Returns them with the addresses at which they take requests.
fn collectors(world: &World, config: &str, target: &str) -> [(Daemon, String); 2] {
    ["otlp_http", "otlp_grpc"].map(|exporter| {
        let address = free_address().unwrap();
        let config = config
            .replace("127.0.0.1:4317", &free_address().unwrap())
            .replace("127.0.0.1:4318", &address)
            .replace("etg.internal:4317", target)
            .replace("[otlp_http/etg]", &format!("[{exporter}/etg]"))
            .replace("\nservice:", "\nservice:\n  telemetry: {metrics: {level: none}}");
        (start_otelcol(&config, &world.path("logs").join(exporter)).unwrap(), address)
    })
}

/// The balancer closes no connection here, as a Kubernetes Service does not.
fn assert_collectors_leave_a_receiver_that_hangs(world: &World, flags: &str, config: &str) {
    let (mut up, receivers) = two_receivers(world, flags);
    let passive = HAPROXY.replace("on-marked-down shutdown-sessions", "");
    let (_haproxy, balancer) = haproxy(world, &passive, &receivers);
    let collectors = collectors(world, config, &balancer);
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
