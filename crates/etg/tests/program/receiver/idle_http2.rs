//! A receiver with many connections forgets most of each idle one in HTTP/2. No client may notice that.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use bytes::Bytes;
use h2::client::SendRequest;
use rustix::process::Signal;

use super::{PROTOBUF, Receiver, large_failure, protobuf};
use crate::harness::{World, wait_for};

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;

/// A receiver, and more connections to it than are assured.
fn crowded(world: &World) -> (Receiver, Vec<TcpStream>) {
    let receiver = Receiver::start(world, "--memory 128MiB");
    let crowd = Vec::from_iter((0..250).map(|_| TcpStream::connect(&receiver.address).unwrap()));
    wait_for("the crowd", || (receiver.metric("etg_receiver_connections ") == 250.0).then_some(()));
    (receiver, crowd)
}

fn head(path: &str) -> http::Request<()> {
    let request = http::Request::post(format!("http://localhost{path}"));
    request.header("content-type", PROTOBUF).body(()).unwrap()
}

/// The status of the reply, whose body is read too.
async fn post(client: &mut SendRequest<Bytes>, path: &str, bytes: usize) -> u16 {
    let (reply, mut upload) = client.send_request(head(path), false).unwrap();
    upload.send_data(protobuf(large_failure(1, bytes)).into(), true).unwrap();
    let (head, mut body) = reply.await.unwrap().into_parts();
    while let Some(data) = body.data().await {
        body.flow_control().release_capacity(data.unwrap().len()).unwrap();
    }
    assert_eq!(head.headers["content-type"], PROTOBUF);
    head.status.as_u16()
}

/// The client fails if its tiny window for a stream is exceeded, and hangs if either side loses credit.
#[test]
fn settings_and_both_windows_outlast_the_pauses_between_requests() {
    let world = World::new(0);
    let (receiver, _crowd) = crowded(&world);
    let exchange = async {
        let socket = tokio::net::TcpStream::connect(&receiver.address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        let mut builder = h2::client::Builder::new();
        builder.initial_window_size(16).initial_connection_window_size(10 << 20);
        let (mut client, connection) = builder.handshake(socket).await.unwrap();
        tokio::spawn(connection);
        for round in 0..100 {
            assert_eq!(post(&mut client, "/v1/traces", round * 997).await, 200);
            assert_eq!(post(&mut client, "/absent", 9_000).await, 404);
        }
        // While a stream is open, the replies add up to more than an initial window.
        let _open = client.send_request(head("/v1/traces"), false).unwrap();
        for _ in 0..2_000 {
            assert_eq!(post(&mut client, "/absent", 1).await, 404);
        }
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async {
        tokio::time::timeout(Duration::from_secs(120), exchange).await.unwrap()
    });
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&[0, 0, payload.len() as u8, kind, flags][..], &stream.to_be_bytes(), payload].concat()
}

/// A connection on which stream 5 has been answered.
fn connect_by_hand(receiver: &Receiver) -> TcpStream {
    let mut socket = TcpStream::connect(&receiver.address).unwrap();
    socket.set_nodelay(true).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let (settings, acknowledgement) = (frame(SETTINGS, 0, 0, &[]), frame(SETTINGS, 1, 0, &[]));
    // `GET http://localhost/`.
    let get = frame(HEADERS, 5, 5, b"\x82\x86\x84\x01\x09localhost");
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    socket.write_all(&[preface, settings, acknowledgement, get].concat()).unwrap();
    while !matches!(read_frame(&mut socket), (DATA, 1, _)) {}
    socket
}

/// The kind, the flags and the payload of the next frame.
fn read_frame(socket: &mut TcpStream) -> (u8, u8, Vec<u8>) {
    let mut header = [0; 9];
    socket.read_exact(&mut header).unwrap();
    let mut payload = vec![0; u16::from_be_bytes([header[1], header[2]]).into()];
    socket.read_exact(&mut payload).unwrap();
    (header[3], header[4], payload)
}

#[test]
fn late_frames_and_pings_are_handled_as_ever_and_a_stop_is_announced() {
    let world = World::new(0);
    let (mut receiver, _crowd) = crowded(&world);
    let mut socket = connect_by_hand(&receiver);
    let (credit, reset) =
        (frame(WINDOW_UPDATE, 0, 5, &[0, 0, 0, 9]), frame(RST_STREAM, 0, 5, &[0, 0, 0, 8]));
    for late in [credit, reset, frame(0xee, 0, 0, &[7; 200])] {
        for byte in [late, frame(PING, 0, 0, b"12345678")].concat() {
            socket.write_all(&[byte]).unwrap();
            std::thread::sleep(Duration::from_millis(1));
        }
        assert_eq!(read_frame(&mut socket), (PING, 1, b"12345678".into()));
    }
    receiver.process.signal(Signal::TERM);
    assert_eq!(read_frame(&mut socket), (GOAWAY, 0, vec![0, 0, 0, 5, 0, 0, 0, 0]));
    receiver.process.succeeds();
}

#[test]
fn pausing_between_malformed_requests_does_not_evade_the_limit_on_them() {
    let world = World::new(0);
    let (receiver, _crowd) = crowded(&world);
    let mut socket = connect_by_hand(&receiver);
    let is_sent_away = (7..4_000).step_by(2).any(|stream| {
        socket.write_all(&frame(HEADERS, 5, stream, &[])).unwrap();
        read_frame(&mut socket).0 == GOAWAY
    });
    assert!(is_sent_away);
}
