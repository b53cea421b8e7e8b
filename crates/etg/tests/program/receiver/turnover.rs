//! A receiver with many connections asks their senders to reconnect, and fails no request by that.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use rustix::process::Signal;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::{PROTOBUF, Receiver, failure, protobuf};
use crate::harness::World;

/// More than the connections that a receiver of 128 MiB keeps whole while they are idle.
const SENDERS: usize = 250;

/// Exports over one HTTP/2 connection until the receiver sends it away, and calls `on_first_reply` on the way.
/// Every request that the connection has taken must succeed.
async fn export_until_sent_away(address: &str, on_first_reply: impl Fn()) {
    let socket = TcpStream::connect(address).await.unwrap();
    let (mut client, connection) = h2::client::handshake(socket).await.unwrap();
    tokio::spawn(connection);
    for number in 0.. {
        let head = http::Request::post("http://localhost/v1/traces");
        let head = head.header("content-type", PROTOBUF).body(()).unwrap();
        let Ok((reply, mut upload)) = client.send_request(head, false) else { return };
        upload.send_data(Bytes::from(protobuf(failure(1))), true).unwrap();
        assert_eq!(reply.await.unwrap().status(), 200);
        if number == 0 {
            on_first_reply();
        }
        sleep(Duration::from_millis(500)).await;
    }
}

/// Returns once so many senders are `wanted` and were sent away. `on_all_served` is called when each has had a reply.
#[tokio::main(flavor = "current_thread")]
async fn await_departures(receiver: &Receiver, wanted: usize, on_all_served: impl Fn()) {
    let (served, departed) = (Cell::new(0), Cell::new(0));
    let on_first_reply = || {
        served.set(served.get() + 1);
        (served.get() == SENDERS).then(&on_all_served);
    };
    let senders = join_all((0..SENDERS).map(|_| async {
        export_until_sent_away(&receiver.address, &on_first_reply).await;
        departed.set(departed.get() + 1);
    }));
    let enough = async {
        while departed.get() < wanted {
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        _ = senders => panic!("all senders were sent away at once"),
        waited = timeout(Duration::from_secs(120), enough) => waited.expect("too few were sent away"),
    }
    assert!(departed.get() < SENDERS / 2, "{} were sent away at once", departed.get());
}

#[test]
fn a_drain_sends_its_senders_away_a_few_at_a_time() {
    let world = World::new(0);
    let receiver = Receiver::start(&world, "--memory 128MiB --drain 100s");
    await_departures(&receiver, 30, || receiver.process.signal(Signal::TERM));
}

#[test]
fn behind_a_balancer_connections_turn_over_without_a_drain() {
    let world = World::new(0);
    world.etg("init --store store --request-log --reach-time 1s --balanced").succeeds();
    let receiver = Receiver::start(&world, "--memory 128MiB");
    await_departures(&receiver, 30, || ());
}
