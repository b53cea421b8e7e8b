//! Starting, stopping and restarting a receiver.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use etg_harness::Signal;

use super::{PROTOBUF, Receiver, failure, output_numbers, protobuf};
use crate::harness::{World, http_get, wait_for};

#[test]
fn sigterm_lets_a_request_finish_and_a_successor_takes_the_same_port() {
    let world = World::new(0);
    let mut first = Receiver::start(&world, "");
    let (mut socket, body) = (TcpStream::connect(&first.address).unwrap(), protobuf(failure(1)));
    let head = format!("POST /v1/traces HTTP/1.1\r\nhost: etg\r\ncontent-type: {PROTOBUF}\r\n");
    write!(socket, "{head}content-length: {}\r\n\r\n", body.len()).unwrap();
    socket.write_all(&body[..1]).unwrap();
    wait_for("the upload", || (first.metric("etg_receiver_buffered_bytes ") > 0.0).then_some(()));
    // The rest of the request and the signal are both waiting when the receiver continues.
    first.process.signal(Signal::STOP);
    first.process.signal(Signal::TERM);
    socket.write_all(&body[1..]).unwrap();
    first.process.signal(Signal::CONT);
    let mut reply = String::new();
    socket.read_to_string(&mut reply).unwrap();
    assert!(reply.starts_with("HTTP/1.1 200"), "{reply}");
    first.process.succeeds();

    let second = Receiver::start_at(&world, first.address.clone(), "");
    second.export_by_grpc(vec![failure(2)]).unwrap();
    second.process.signal(Signal::KILL);
    assert_eq!(output_numbers(&world), [1, 2]);
}

/// It waits for balancers far longer than any machine takes to get through this.
#[test]
fn after_sigterm_a_receiver_is_not_ready_but_takes_requests_until_balancers_can_know() {
    let world = World::new(0);
    let receiver = Receiver::start(&world, "--drain 1h");
    receiver.process.signal(Signal::TERM);
    wait_for("the failing probe", || {
        let (status, _) = http_get(&receiver.metrics_address, "/readyz").expect("it is gone");
        (status == 503).then_some(())
    });
    let reply = receiver.post(PROTOBUF, "identity", protobuf(failure(1)));
    assert_eq!(reply.status(), 200);
    assert_eq!(reply.headers()["connection"], "close", "the sender should move on");
    receiver.export_by_grpc(vec![failure(2)]).unwrap();
}

#[test]
fn a_port_that_is_taken_gets_one_clear_line() {
    let (world, other) = (World::new(0), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = other.local_addr().unwrap();
    let log = world.etg(&format!("receiver --store store --listen-otlp {address}")).fails();
    assert!(log.lines().count() == 1 && log.contains(&format!("{address}, as the port is taken")));
}

#[test]
fn a_receiver_lets_no_sender_hang_before_it_has_reached_the_store() {
    let (world, address) = (World::new(0), etg_harness::free_address().unwrap());
    let receiver = world.etg(&format!("receiver --store store --listen-otlp {address}"));
    wait_for("it to wait", || receiver.stderr().contains("waiting for a store").then_some(()));
    assert!(TcpStream::connect(&address).is_err(), "it takes connections");
}
