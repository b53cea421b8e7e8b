//! A fleet of SDKs, each with a connection of its own that is mostly idle.

use std::io::{Read, Write};
use std::sync::Mutex;
use std::time::Duration;

use futures::{StreamExt, stream};
use opentelemetry_proto::tonic::collector::trace::v1::trace_service_client::TraceServiceClient;
use prost::Message;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};

use super::{PROTOBUF, Receiver, TLS_FLAGS, failure, large_failure, protobuf, request};
use crate::harness::{World, wait_for};

const CONNECTIONS: usize = 15_000;
const BUDGET_BYTES: u64 = 512_000_000;
const SENDING_AT_ONCE: usize = 200;

fn head(body_bytes: usize) -> String {
    format!(
        "POST /v1/traces HTTP/1.1\r\nhost: etg\r\ncontent-type: {PROTOBUF}\r\n\
         content-length: {body_bytes}\r\n\r\n"
    )
}

enum Sender {
    Http(TcpStream),
    Grpc(TraceServiceClient<Channel>),
}

impl Sender {
    async fn http(address: &str) -> Self {
        Self::Http(TcpStream::connect(address).await.unwrap())
    }

    async fn grpc(endpoint: &Endpoint) -> Self {
        Self::Grpc(TraceServiceClient::new(endpoint.connect().await.unwrap()))
    }

    async fn export(&mut self, bytes: usize) {
        let request = request(vec![large_failure(1, bytes)]);
        let socket = match self {
            Self::Grpc(client) => return drop(client.export(request).await.unwrap()),
            Self::Http(socket) => socket,
        };
        let head = head(request.encoded_len());
        socket.write_all(&[head.into_bytes(), request.encode_to_vec()].concat()).await.unwrap();
        let mut reply = Vec::new();
        while !reply.ends_with(b"\r\n\r\n") {
            assert!(socket.read_buf(&mut reply).await.unwrap() > 0, "the connection was closed");
        }
        assert!(reply.starts_with(b"HTTP/1.1 200"), "{}", String::from_utf8_lossy(&reply));
    }
}

/// The senders of two fleets may be more than this process can open.
pub(super) static ONE_FLEET: Mutex<()> = Mutex::new(());

pub(super) fn can_open(connections: usize) -> bool {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let can_open = maximum.is_none_or(|files| files >= connections as u64 + 4_000);
    if !can_open {
        eprintln!("SKIPPED: a process may not open enough files");
    }
    can_open
}

/// Every other sender speaks gRPC.
#[test]
fn a_receiver_of_the_default_size_keeps_15_000_connections() {
    let world = World::new(0);
    let receiver = Receiver::start(&world, "");
    let endpoint = Endpoint::from_shared(format!("http://{}", receiver.address)).unwrap();
    assert_keeps_all(&receiver, 500, async |number| match number % 2 {
        0 => Sender::grpc(&endpoint).await,
        _ => Sender::http(&receiver.address).await,
    });
}

#[test]
fn it_keeps_15_000_connections_that_are_all_grpc() {
    let world = World::new(0);
    let receiver = Receiver::start(&world, "");
    let endpoint = Endpoint::from_shared(format!("http://{}", receiver.address)).unwrap();
    assert_keeps_all(&receiver, 50_000, async |_| Sender::grpc(&endpoint).await);
}

#[test]
fn it_keeps_15_000_connections_that_are_all_grpc_over_tls() {
    let world = World::new(0);
    world.etg("certs tls").succeeds();
    let receiver = Receiver::start(&world, TLS_FLAGS);
    let authority = Certificate::from_pem(std::fs::read(world.path("tls/ca.crt")).unwrap());
    let tls = ClientTlsConfig::new().ca_certificate(authority).domain_name("etg-node");
    let endpoint = Endpoint::from_shared(format!("https://{}", receiver.address)).unwrap();
    let endpoint = endpoint.tls_config(tls).unwrap();
    assert_keeps_all(&receiver, 50_000, async |_| Sender::grpc(&endpoint).await);
}

/// The larger requests fill the buffers of their connections. If the first ones are large, later connections
/// are given memory that has been used before, as in a receiver that has been running for a while.
fn assert_keeps_all(
    receiver: &Receiver,
    first_bytes: usize,
    connect: impl AsyncFn(usize) -> Sender,
) {
    let _only = ONE_FLEET.lock();
    if !can_open(CONNECTIONS) {
        return;
    }
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let connect = async |number: usize| {
            let mut sender = connect(number).await;
            sender.export(first_bytes).await;
            sender
        };
        let senders = stream::iter(0..CONNECTIONS).map(connect).buffer_unordered(SENDING_AT_ONCE);
        let mut senders: Vec<_> = senders.collect().await;
        for bytes in [8_000, 100_000, 3_000, 20_000] {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let exports = stream::iter(&mut senders).map(|sender| sender.export(bytes));
            exports.buffer_unordered(SENDING_AT_ONCE).count().await;
        }
        let counts = ["connections ", "evicted_connections_total"].map(|name| {
            tokio::task::block_in_place(|| receiver.metric(&format!("etg_receiver_{name}")))
        });
        assert_eq!(counts, [CONNECTIONS as f64, 0.0]);
    });
    let peak_bytes = receiver.process.peak_memory_bytes();
    eprintln!("the receiver took {peak_bytes} bytes");
    assert!(peak_bytes < BUDGET_BYTES, "it took {peak_bytes} bytes");
}

/// None falls behind, so none can be displaced for the others. New connections can be, but hold nothing.
#[test]
fn clients_that_swell_in_step_do_not_break_the_budget() {
    const CLIENTS: usize = 6_500;
    let _only = ONE_FLEET.lock();
    if !can_open(CLIENTS) {
        return;
    }
    let endless_head = "POST /v1/traces HTTP/1.1\r\npadding: ".to_owned();
    for (start, step_bytes, steps) in [(endless_head, 20_000, 3), (head(9_000_000), 60_000, 4)] {
        let world = World::new(0);
        let receiver = Receiver::start(&world, "--memory 256MB");
        let connect = || std::net::TcpStream::connect(&receiver.address).unwrap();
        let mut sockets = Vec::from_iter((0..CLIENTS).map(|_| {
            let mut socket = connect();
            // The receiver may hang up at any time.
            _ = socket.write_all(head(0).as_bytes()).and_then(|()| socket.read(&mut [0; 999]));
            socket.set_nonblocking(true).unwrap();
            socket
        }));
        let (step, mut newcomers) = ("x".repeat(step_bytes), Vec::new());
        for data in std::iter::once(&start).chain(std::iter::repeat_n(&step, steps)) {
            sockets.iter_mut().for_each(|socket| _ = socket.write(data.as_bytes()));
        }
        for _ in 0..1_000 {
            newcomers.push(connect());
            std::thread::sleep(Duration::from_millis(10));
        }
        let peak_bytes = receiver.process.peak_memory_bytes();
        assert!(peak_bytes < 256_000_000, "it took {peak_bytes} bytes in steps of {step_bytes}");
    }
}

/// Each is admitted while it is cheap, and then sends as much of a request's head as is buffered.
#[test]
fn idle_connections_that_all_swell_at_once_do_not_break_the_budget() {
    let _only = ONE_FLEET.lock();
    if !can_open(0) {
        return;
    }
    let world = World::new(0);
    let receiver = Receiver::start(&world, "--memory 128MiB");
    let connect = |_| std::net::TcpStream::connect(&receiver.address).unwrap();
    let mut sockets = Vec::from_iter((0..2_400).map(connect));
    wait_for("all connections", || {
        (receiver.metric("etg_receiver_connections ") == 2_400.0).then_some(())
    });
    let head = format!("POST /v1/traces HTTP/1.1\r\npadding: {}", "x".repeat(60_000));
    // The receiver may hang up at any time.
    sockets.iter_mut().for_each(|socket| _ = socket.write_all(head.as_bytes()));
    wait_for("an acknowledgement", || {
        let reply = receiver.request("/v1/traces", PROTOBUF).body(protobuf(failure(1))).send();
        reply.ok().filter(|reply| reply.status() == 200)
    });
    let peak_bytes = receiver.process.peak_memory_bytes();
    assert!(peak_bytes < 128 << 20, "it took {peak_bytes} bytes");
}

#[test]
fn a_request_that_has_begun_when_the_one_before_is_answered_is_not_lost() {
    let world = World::new(0);
    let (receiver, body) = (Receiver::start(&world, ""), protobuf(failure(1)));
    let request = [head(body.len()).into_bytes(), body].concat();
    let mut socket = std::net::TcpStream::connect(&receiver.address).unwrap();
    let (start, rest) = request.split_at(20);
    for bytes in [&[&request, start].concat(), rest] {
        socket.write_all(bytes).unwrap();
        let mut reply = [0; 1000];
        assert!(socket.read(&mut reply).unwrap() > 0 && reply.starts_with(b"HTTP/1.1 200"));
    }
}
