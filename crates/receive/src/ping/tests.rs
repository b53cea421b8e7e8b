use std::future::pending;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use etg_core::{Bounds, Distance, Settings};
use etg_log::{AppendLimits, Log};
use etg_store::Manifest;
use futures::FutureExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{advance, sleep};

use super::*;
use crate::connections::Connection;
use crate::{Access, Limits, Listener, Receiver, serve};

const STEP: Duration = Duration::from_millis(200);

/// After how many steps a Collector is pinged and is overdue, if it has sent a request at every `nth` step for 20 s and then stops.
async fn steps_until(is_http2: bool, nth: u32, answers: bool) -> [Option<u32>; 2] {
    let (ping, mut found) = (Ping::default(), [None; 2]);
    let (mut bytes_received, mut came_at) = (0, Instant::now());
    for step in 0..400 {
        let (pause, round_trip) = (came_at.elapsed(), Duration::ZERO);
        let traffic = Traffic { bytes_received, pause, round_trip, is_reachable: true };
        let is_overdue = ping.look(traffic, false);
        let is_pinged = ping.due().now_or_never().is_some();
        assert!(is_http2 || step > 100 || !is_pinged, "a usual pause costs the connection");
        let has_request = step <= 100 && step % nth == 0;
        if has_request {
            ping.on_request(is_http2);
        }
        if has_request || is_pinged && (answers || step <= 100) {
            (bytes_received, came_at) = (bytes_received + 1, Instant::now());
        }
        for (found, is_so) in found.iter_mut().zip([is_pinged && step > 100, is_overdue]) {
            *found = found.or(is_so.then(|| step - 100));
        }
        advance(STEP).await;
    }
    found
}

#[tokio::test(start_paused = true)]
async fn a_collector_is_silent_only_if_it_leaves_a_ping_unanswered() {
    for is_http2 in [true, false] {
        assert_eq!(steps_until(is_http2, 1, true).await, [Some(5), None]);
        assert_eq!(steps_until(is_http2, 1, false).await, [Some(5), Some(8)]);
    }
}

#[tokio::test(start_paused = true)]
async fn in_http1_only_an_unusual_pause_brings_a_ping() {
    assert_eq!(steps_until(true, 10, false).await, [Some(5), Some(8)]);
    assert_eq!(steps_until(false, 10, false).await, [Some(30), Some(33)]);
}

#[tokio::test(start_paused = true)]
async fn nor_does_the_pause_in_which_it_waits_for_a_slow_reply() {
    let ping = Ping::default();
    for _ in 0..50 {
        ping.on_request(false);
        advance(STEP).await;
    }
    let is_pinged = |awaits_reply| {
        let (pause, round_trip) = (3 * PAUSE_MIN, Duration::ZERO);
        ping.look(
            Traffic { bytes_received: 1, pause, round_trip, is_reachable: true },
            awaits_reply,
        );
        ping.due().now_or_never().is_some()
    };
    assert!(!is_pinged(true));
    ping.on_reply();
    assert!(!is_pinged(false));
    advance(PAUSE_MIN).await;
    assert!(is_pinged(false));
}

#[tokio::test(start_paused = true)]
async fn a_collector_that_keeps_replacing_its_connections_is_pinged_on_the_newest() {
    let mut ping = Ping::default();
    for _ in 0..50 {
        let earlier = std::mem::take(&mut ping);
        ping.on_request(false);
        earlier.rhythm().into_iter().for_each(|it| ping.take_over(it));
        advance(STEP).await;
    }
    let (pause, round_trip) = (PAUSE_MIN, Duration::ZERO);
    ping.look(Traffic { bytes_received: 1, pause, round_trip, is_reachable: true }, false);
    assert!(ping.due().now_or_never().is_some());
}

const AGENT: &str = "otelcol/0.165.0 (linux/amd64)";
const BODY: &str = r#"{"resourceSpans":[{"scopeSpans":[{"spans":[{"traceId":"01010101010101010101010101010101","spanId":"0101010101010101"}]}]}]}"#;

/// Runs `client` against a receiver on a real socket, which keeps idle connections from the library if it `has_spare` ones.
async fn with_receiver(has_spare: bool, client: impl AsyncFnOnce(SocketAddr, &Arc<Receiver>)) {
    let log = Log::new(Arc::new(object_store::memory::InMemory::new()));
    log.initialise(1).await.unwrap();
    let bounds = Bounds { reach: Distance::millis(1000), lookback: None };
    let manifest = Manifest::new(1, Vec::new(), Settings::new(bounds, Vec::new()));
    let mut limits = Limits::within(1 << 30);
    if has_spare {
        limits.spare.assured_connections = 0;
    }
    let appender = log.appender(0, AppendLimits::default());
    let receiver = Receiver::new(appender, &manifest, limits, Access::default());
    let listener = Listener::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.address().unwrap();
    tokio::select! {
        () = serve(receiver.clone(), vec![listener], pending::<()>(), pending::<()>()) => unreachable!(),
        () = client(address, &receiver) => {}
    }
}

async fn until_silent_is(is_silent: bool, connection: &Connection) {
    while connection.trail.is_silent() != is_silent {
        sleep(STEP / 10).await;
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_paused_collector_on_http2_is_silent_until_it_runs_and_keeps_its_connection() {
    let client = async |address, receiver: &Arc<Receiver>| {
        let socket = TcpStream::connect(address).await.unwrap();
        let (mut client, mut process) = h2::client::handshake(socket).await.unwrap();
        let mut send = async || {
            let head = http::Request::post(format!("http://{address}/v1/traces"));
            let head = head.header("content-type", "application/json").header("user-agent", AGENT);
            let (reply, mut stream) = client.send_request(head.body(()).unwrap(), false).unwrap();
            stream.send_data(Bytes::from(BODY), true).unwrap();
            assert_eq!(reply.await.unwrap().status(), 200);
        };
        tokio::select! { () = send() => {}, end = &mut process => panic!("{end:?}") }
        let connection = receiver.connections.sockets().remove(0).2;
        until_silent_is(true, &connection).await;
        let resumed = async {
            until_silent_is(false, &connection).await;
            send().await;
        };
        tokio::select! { () = resumed => {}, end = &mut process => panic!("{end:?}") }
    };
    tokio::join!(with_receiver(false, client), with_receiver(true, client));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn one_on_http1_is_silent_in_an_upload_or_until_it_closes_and_a_request_that_crosses_the_ping_is_stored()
 {
    with_receiver(false, async |address, receiver| {
        let request = format!(
            "POST /v1/traces HTTP/1.1\r\nhost: localhost\r\nuser-agent: {AGENT}\r\ncontent-type: application/json\r\n\
             content-length: {}\r\n\r\n{BODY}",
            BODY.len()
        );
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket.write_all(request.as_bytes()).await.unwrap();
        socket.read_exact(&mut [0; 12]).await.unwrap();
        let connection = receiver.connections.sockets().remove(0).2;
        let (first_part, rest) = request.as_bytes().split_at(request.len() - 10);
        socket.write_all(first_part).await.unwrap();
        while connection.body_bytes() <= BODY.len() as u64 {
            sleep(STEP / 10).await;
        }
        assert!(!connection.is_ended_by_us());
        if let Some(state) = connection.ping.state.lock().unwrap().as_mut() {
            state.rhythm.first_request_at -= STEADY_AFTER;
            state.rhythm.longest_pause = Duration::ZERO;
        }
        until_silent_is(true, &connection).await;
        socket.write_all(rest).await.unwrap();
        socket.read_to_end(&mut Vec::new()).await.unwrap();
        assert!(connection.is_ended_by_us(), "the close that answers a ping is no exit");
        until_silent_is(true, &connection).await;
        socket.write_all(request.as_bytes()).await.unwrap();
        drop(socket);
        until_silent_is(false, &connection).await;
        while receiver.appender.accepted_requests() < 3 {
            sleep(STEP / 10).await;
        }
    })
    .await;
}

#[tokio::test]
async fn a_forwarder_on_http2_is_pinged_whatever_its_name() {
    with_receiver(false, async |_, receiver| {
        let is_pinged = |agent, resources: u32| {
            let connection = Arc::new(Connection::new());
            _ = connection.trail.address.set([127, 0, 0, 1].into());
            let resources = Vec::from_iter((0..resources).map(etg_core::ResourceId));
            receiver.evidence.annotate(&connection.trail, &mut [], &resources);
            let head = http::Request::post("/v1/traces")
                .version(http::Version::HTTP_2)
                .header("user-agent", agent);
            let request = head.body(http_body_util::Empty::<Bytes>::new()).unwrap();
            drop(receiver.clone().handle(request, connection.clone()));
            connection.ping.rhythm().is_some()
        };
        assert!(is_pinged("span-forwarder/1.0", 2) && !is_pinged("span-forwarder/1.0", 1));
        assert!(!is_pinged("OTel-OTLP-Exporter-Java/1.55.0", 2), "SDKs behind a proxy stay SDKs");
    })
    .await;
}

#[tokio::test]
async fn a_proxy_that_forwards_a_collectors_agent_is_pinged_only_in_http2() {
    use http::Version;

    with_receiver(false, async |_, receiver| {
        let is_pinged = |version, header: &str| {
            let head =
                http::Request::post("/v1/traces").version(version).header("user-agent", AGENT);
            let request =
                head.header(header, "a").body(http_body_util::Empty::<Bytes>::new()).unwrap();
            let connection = Arc::new(Connection::new());
            // The headers are judged before the reply is awaited.
            drop(receiver.clone().handle(request, connection.clone()));
            connection.ping.state.lock().unwrap().is_some()
        };
        assert!(is_pinged(Version::HTTP_11, "X-Tenant"));
        for header in ["Via", "Forwarded", "X-Forwarded-For", "X-Forwarded-Proto", "X-Real-IP"] {
            assert!(!is_pinged(Version::HTTP_11, header), "{header}");
            assert!(is_pinged(Version::HTTP_2, header), "{header}");
        }
    })
    .await;
}
