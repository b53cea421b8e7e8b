//! Starting, stopping and restarting a receiver.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use etg_harness::Signal;

use super::{PROTOBUF, Receiver, failure, output_numbers, protobuf};
use crate::harness::{World, wait_for};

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

#[test]
fn a_port_that_is_taken_gets_one_clear_line() {
    let (world, other) = (World::new(0), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = other.local_addr().unwrap();
    let log = world.etg(&format!("receiver --store store --listen-otlp {address}")).fails();
    assert!(log.lines().count() == 1 && log.contains(&format!("{address}, as the port is taken")));
}
