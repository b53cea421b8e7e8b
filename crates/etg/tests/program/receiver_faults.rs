//! A receiver's fault delays traces and does not cut them short.
//!
//! In each test a trace's error is acknowledged, a receiver fails, and the trace's other span is delivered
//! many reaches later, as by a sender that had to wait and retry.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use etg_harness::Signal;
use socket2::{SockFilter, SockRef};

use crate::gaps::accept_gap;
use crate::harness::{Node, Process, World, http_get, linger, wait_for};
use crate::up_receiving::{agent, assert_exactly_once, deliver, receivers, request, up};

const ONE_RECEIVER: &str = "--listen-otlp 127.0.0.1:0 --lookback 12s --hold 2s";
const TWO_RECEIVERS: &str = "--listen-otlp 127.0.0.1:0 --listen-otlp 127.0.0.1:0 --no-restart";

fn send_error(receiver: &Node) {
    deliver(&agent(), &receiver.addr, &request(0, 2));
}

fn send_other_span(receiver: &Node) {
    deliver(&agent(), &receiver.addr, &request(0, 1));
}

fn is_ready(receiver: &Node) -> bool {
    http_get(&receiver.metrics, "/readyz").is_some_and(|(status, _)| status == 200)
}

/// Starts `etg up`, and returns its receivers once they are ready.
pub fn start<const COUNT: usize>(world: &World, flags: &str) -> (Process, [Node; COUNT]) {
    let mut up = up(world, flags);
    let receivers = receivers(world);
    up.runs_until("readiness", || receivers.iter().all(is_ready));
    (up, receivers.try_into().unwrap())
}

/// Checks that the trace comes out whole, and returns whether it is marked for the outage.
fn comes_out_whole(world: &World, up: &mut Process) -> bool {
    assert_exactly_once(world, up, 1);
    world.etg("cat --store store").succeeds().stderr().contains("a receiver was unavailable")
}

pub fn post(body: &[u8]) -> Vec<u8> {
    let head =
        "POST /v1/traces HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/x-protobuf";
    [format!("{head}\r\ncontent-length: {}\r\n\r\n", body.len()).as_bytes(), body].concat()
}

/// A connection on which `receiver` has acknowledged a request with a healthy span.
pub fn working_connection(receiver: &Node) -> TcpStream {
    let mut socket = TcpStream::connect(&receiver.addr).unwrap();
    acknowledged(&mut socket, &request(99, 1));
    socket
}

pub fn acknowledged(socket: &mut TcpStream, body: &[u8]) {
    socket.write_all(&post(body)).unwrap();
    let mut reply = [0; 1024];
    assert!(socket.read(&mut reply).unwrap() > 0 && reply.starts_with(b"HTTP/1.1 200"));
}

/// Has the kernel drop every packet that comes for `socket`, TCP's acknowledgements among them.
pub fn drop_incoming(socket: &TcpStream) {
    const BPF_RETURN: u16 = 6;
    SockRef::from(socket).attach_filter(&[SockFilter::new(BPF_RETURN, 0, 0, 0)]).unwrap();
}

/// Whether some receiver has told the leader that it stopped in good order.
fn has_reported_stop(world: &World) -> bool {
    let mut reports = fs::read_dir(world.path("store/log/receivers")).unwrap().flatten();
    reports.any(|report| report.file_name().to_string_lossy().contains("-stopped-"))
}

#[test]
fn a_span_that_is_retried_at_another_receiver_after_a_timeout_is_waited_for() {
    for signal in [Signal::STOP, Signal::KILL] {
        let world = World::new(0);
        let (mut up, [failing, other]) = start(&world, TWO_RECEIVERS);
        failing.signal(signal);
        send_error(&other);
        linger(10);
        send_other_span(&other);
        let status = world.await_condition("receiver_failing");
        assert!(status["verdict"]["sentence"].as_str().unwrap().contains("receiver 0 is dead"));
        assert!(comes_out_whole(&world, &mut up), "an SDK would have dropped that span");
        let status = world.await_condition("flowing");
        assert!(status["warnings"][0].as_str().unwrap().contains("receiver 0"), "{status}");
        assert_eq!(status["receivers"][0]["state"], "absent");
    }
}

/// The other span has gone to the dead receiver, and was dropped. A leader deletes that one's report after ten minutes.
#[test]
fn a_trace_keeps_its_mark_if_its_window_is_planned_anew() {
    let world = World::new(0);
    let (mut up, [absent, other]) = start(&world, TWO_RECEIVERS);
    world.await_status("both", |status| {
        (0..2).all(|number| status["receivers"][number]["state"] == "accepting")
    });
    absent.signal(Signal::KILL);
    send_error(&other);
    assert!(comes_out_marked(&world, &mut up));
    world.kill_everything();
    let reports = fs::read_dir(world.path("store/log/receivers")).unwrap();
    reports.for_each(|report| fs::remove_file(report.unwrap().path()).unwrap());
    world.stored("plan").iter().for_each(|plan| fs::write(plan, "damaged").unwrap());
    assert!(accept_gap(&world, "--yes").contains("go on from window 0;"));
    world.etg("up --store store --reach-time 1s --request-log --stop-at-end").succeeds();
    assert_eq!(world.json("status")["counts"]["traces"], 1);
    let warnings = world.etg("cat --store store").succeeds().stderr();
    assert!(warnings.contains("a receiver was unavailable"), "the trace has lost its mark");
}

#[test]
fn output_that_is_overdue_for_an_absent_receiver_is_put_down_to_it() {
    let world = World::new(0);
    let (_up, [absent, other]) = start(&world, TWO_RECEIVERS);
    world.await_status("both", |status| status["receivers"][1]["state"] == "accepting");
    absent.signal(Signal::KILL);
    let mut trace = 0;
    let status = wait_for("overdue output", || {
        trace += 1;
        deliver(&agent(), &other.addr, &request(trace, 2));
        let status = world.json("status");
        let is_absent = status["receivers"][0]["state"] == "absent";
        (status["verdict"]["condition"] == "overdue" && is_absent).then_some(status)
    });
    let sentence = status["verdict"]["sentence"].as_str().unwrap();
    assert!(
        sentence.contains("receiver 0 is dead") && sentence.contains("`etg receiver`"),
        "{sentence}"
    );
}

/// The receiver gets only the beginning of the request, as it does of any that exceeds TCP's window.
#[test]
fn a_span_that_is_retried_because_a_receivers_replies_are_lost_is_waited_for() {
    let world = World::new(0);
    let (mut up, [unheard, other]) = start(&world, TWO_RECEIVERS);
    let mut socket = working_connection(&unheard);
    drop_incoming(&socket);
    socket.write_all(&post(&request(0, 1))[..1000]).unwrap();
    send_error(&other);
    let status = world.await_status("a fault, or the trace", |status| {
        status["verdict"]["condition"] == "receiver_failing" || status["counts"]["traces"] == 1
    });
    linger(9);
    send_other_span(&other);
    assert!(comes_out_whole(&world, &mut up), "an SDK would have dropped that span");
    assert_eq!(status["receivers"][0]["state"], "replies_lost");
    // The sender has long timed out, but only a reply that arrives shows that the fault is over.
    world.await_status("the fault", |it| it["receivers"][0]["state"] == "replies_lost");
    let _heard = working_connection(&unheard);
    world.await_condition("flowing");
}

#[test]
fn a_receiver_that_is_cut_off_from_its_idle_senders_notices_until_they_are_back() {
    let world = World::new(0);
    let (_up, [receiver]) = start(&world, ONE_RECEIVER);
    let sockets = [(); 2].map(|()| working_connection(&receiver));
    let has_state = |state: &str| {
        world.await_status(state, |it| it["receivers"][0]["state"] == state);
    };
    has_state("accepting");
    sockets.iter().for_each(drop_incoming);
    has_state("replies_lost");
    sockets.iter().for_each(|socket| SockRef::from(socket).detach_filter().unwrap());
    has_state("accepting");
}

#[test]
fn a_receiver_that_is_cut_off_from_its_only_sender_notices() {
    let world = World::new(0);
    let (_up, [receiver]) = start(&world, ONE_RECEIVER);
    let socket = working_connection(&receiver);
    drop_incoming(&socket);
    linger(8);
    let status = world.await_status("the receiver", |it| it["receivers"][0]["state"].is_string());
    assert!(status["receivers"][0]["state"] == "replies_lost", "the cut goes unnoticed");
}

#[test]
fn a_span_that_the_only_sender_of_a_receiver_retries_at_another_is_waited_for() {
    let world = World::new(0);
    let (mut up, [cut_off, other]) = start(&world, TWO_RECEIVERS);
    let socket = working_connection(&cut_off);
    drop_incoming(&socket);
    send_error(&other);
    world.await_status("a fault, or the trace", |status| {
        status["verdict"]["condition"] == "receiver_failing" || status["counts"]["traces"] == 1
    });
    linger(7);
    send_other_span(&other);
    assert!(comes_out_whole(&world, &mut up), "an SDK would have dropped that span");
}

/// The cut shows only with the next probe, by when the trace would be out.
#[test]
fn a_cut_just_before_the_reach_runs_out_is_waited_for() {
    const REACH: Duration = Duration::from_secs(1);
    // An attempt counts only if this machine was prompt enough for the cut to come within the reach.
    let (world, mut up, other, _socket) = wait_for("a cut in time", || {
        let world = World::new(0);
        let (up, [cut_off, other]) = start(&world, TWO_RECEIVERS);
        let mut socket = working_connection(&cut_off);
        linger(1);
        let started = Instant::now();
        send_error(&other);
        std::thread::sleep((REACH * 3 / 4).saturating_sub(started.elapsed()));
        // This puts the next probe off for as long as can be.
        acknowledged(&mut socket, &request(98, 1));
        drop_incoming(&socket);
        (started.elapsed() < REACH * 9 / 10).then_some((world, up, other, socket))
    });
    linger(7);
    send_other_span(&other);
    comes_out_whole(&world, &mut up);
}

/// The sender pauses, as it does when a packet is lost, and meanwhile others need the memory of its upload.
#[test]
fn the_retry_of_an_upload_that_was_evicted_during_a_pause_is_waited_for() {
    let (world, mut up, receiver) = wait_for("an eviction and a retry in time", || {
        let world = World::new(0);
        let (up, [receiver]) = start(&world, "--listen-otlp 127.0.0.1:0 --memory 64MiB");
        let padded =
            post(&[&request(0, 1)[..], b"\x7a\x80\x80\xc0\x05", &vec![0; 11 << 20]].concat());
        let (most, rest) = padded.split_at(padded.len() - 1);
        let mut paused = TcpStream::connect(&receiver.addr).unwrap();
        paused.write_all(most).unwrap();
        let paused_at = Instant::now();
        linger(1);
        let mut rival = TcpStream::connect(&receiver.addr).unwrap();
        rival.write_all(most).unwrap();
        let started = Instant::now();
        send_error(&receiver);
        paused.write_all(rest).unwrap();
        let mut reply = [0; 12];
        paused.read_exact(&mut reply).unwrap();
        let is_in_time = started.elapsed().as_secs() < 1 && paused_at.elapsed().as_secs() < 9;
        (&reply == b"HTTP/1.1 503" && is_in_time).then_some(())?;
        linger(4);
        send_other_span(&receiver);
        (started.elapsed().as_secs() < 7).then_some((world, up, receiver))
    });
    assert!(!comes_out_whole(&world, &mut up), "the trace is marked");
    assert!(is_ready(&receiver));
}

#[test]
fn a_sender_with_a_token_is_waited_for_if_its_retry_is_evicted_too() {
    let (world, mut up) = evict_twice("--otlp-token-file token", 0, 2, true);
    comes_out_whole(&world, &mut up);
}

#[test]
fn so_it_is_if_another_receiver_evicts_that_retry() {
    let (world, mut up) = evict_twice("--otlp-token-file token", 1, 2, true);
    comes_out_whole(&world, &mut up);
}

/// The rest and the pause together are longer than any first backoff.
#[test]
fn two_evictions_that_are_far_apart_mark_the_trace() {
    let (world, mut up) = evict_twice("--otlp-token-file token", 0, 8, false);
    assert!(comes_out_marked(&world, &mut up), "the trace is partial and has no mark");
}

#[test]
fn a_stranger_gets_no_trace_marked_by_stalling_again() {
    let (world, mut up) = evict_twice("", 0, 2, false);
    assert!(!comes_out_marked(&world, &mut up));
}

fn comes_out_marked(world: &World, up: &mut Process) -> bool {
    up.runs_until("the trace", || world.json("status")["counts"]["traces"] == 1);
    world.etg("cat --store store").succeeds().stderr().contains("a receiver was unavailable")
}

/// An upload with a span of the trace is evicted during a pause by the first of two receivers, and its retry by the one at
/// `retried_at`. If there is a third try, it follows a Collector's second backoff, and is accepted.
fn evict_twice(
    flags: &str,
    retried_at: usize,
    rest_seconds: u64,
    has_third_try: bool,
) -> (World, Process) {
    const TOKEN: &str = "correct-horse-battery-staple";
    let post = |body: &[u8]| {
        let (post, header) = (post(body), format!("\r\nauthorization: Bearer {TOKEN}"));
        let (line, rest) = post.split_at(post.iter().position(|&it| it == b'\r').unwrap());
        [line, header.as_bytes(), rest].concat()
    };
    let begin = |receiver: &Node, bytes: &[u8]| {
        let mut socket = TcpStream::connect(&receiver.addr).unwrap();
        socket.write_all(bytes).ok().map(|()| socket)
    };
    let has_status = |mut socket: TcpStream, status: &str| {
        let mut reply = [0; 12];
        socket.read_exact(&mut reply).ok().filter(|()| reply.ends_with(status.as_bytes()))
    };
    let padded = post(&[&request(0, 1)[..], b"\x7a\x80\x80\xc0\x05", &vec![0; 11 << 20]].concat());
    let (most, rest) = padded.split_at(padded.len() - 1);
    let pause = |receiver: &Node| {
        let paused = begin(receiver, most)?;
        linger(1);
        Some((paused, begin(receiver, most)?))
    };
    let is_evicted = |(mut paused, _rival): (TcpStream, TcpStream)| {
        paused.write_all(rest).ok()?;
        has_status(paused, "503")
    };
    wait_for("two evictions in time", || {
        let world = World::new(0);
        fs::write(world.path("token"), TOKEN).unwrap();
        let (up, receivers) =
            start::<2>(&world, &format!("{TWO_RECEIVERS} --memory 64MiB {flags}"));
        let began = Instant::now();
        let first = pause(&receivers[0])?;
        let started = Instant::now();
        has_status(begin(&receivers[0], &post(&request(0, 2)))?, "200")?;
        is_evicted(first)?;
        (started.elapsed().as_secs() < 1 && began.elapsed().as_secs() < 9).then_some(())?;
        linger(rest_seconds);
        is_evicted(pause(&receivers[retried_at])?)?;
        if has_third_try {
            linger(9);
            has_status(begin(&receivers[0], &post(&request(0, 1)))?, "200")?;
        }
        (started.elapsed().as_secs() < 19).then_some((world, up))
    })
}

/// Some clients do not look before they send, and any request may cross the closing.
#[test]
fn the_retry_of_a_request_on_a_connection_that_was_closed_for_room_is_waited_for() {
    assert_retry_is_waited_for_after_closing(working_connection);
}

#[test]
fn so_is_that_of_a_first_request_on_a_connection_that_was_closed_for_room() {
    assert_retry_is_waited_for_after_closing(|it| TcpStream::connect(&it.addr).unwrap());
}

fn assert_retry_is_waited_for_after_closing(connect: impl Fn(&Node) -> TcpStream) {
    let (world, mut up) = wait_for("a request and a retry in time", || {
        let world = World::new(0);
        let (up, [receiver]) = start(&world, "--listen-otlp 127.0.0.1:0 --memory 64MiB");
        let mut closed = connect(&receiver);
        linger(1);
        let _crowd = [(); 70].map(|()| working_connection(&receiver));
        assert_eq!(closed.read(&mut [0]).unwrap(), 0);
        let started = Instant::now();
        send_error(&receiver);
        closed.write_all(&post(&request(0, 1))).unwrap();
        (started.elapsed().as_secs() < 1).then_some(())?;
        linger(4);
        send_other_span(&receiver);
        (started.elapsed().as_secs() < 7).then_some((world, up))
    });
    assert!(!comes_out_whole(&world, &mut up), "the trace is marked");
}

/// If it were the receiver's only client, it could not be told from a sender that is cut off.
#[test]
fn a_client_that_vanishes_or_hears_nothing_beside_an_idle_one_begins_no_outage() {
    let world = World::new(0);
    let (mut up, [receiver]) = start(&world, ONE_RECEIVER);
    let _idle = working_connection(&receiver);
    // The kernel acknowledges this request, and the client is gone by the time of the reply.
    let mut vanishing = working_connection(&receiver);
    receiver.signal(Signal::STOP);
    vanishing.write_all(&post(&request(98, 1))).unwrap();
    std::thread::sleep(Duration::from_millis(300));
    drop_incoming(&vanishing);
    receiver.signal(Signal::CONT);
    // This one has never delivered anything.
    let mut stranger = TcpStream::connect(&receiver.addr).unwrap();
    drop_incoming(&stranger);
    stranger.write_all(b"POST").unwrap();
    linger(5);

    let mut deaf = working_connection(&receiver);
    drop_incoming(&deaf);
    deaf.write_all(b"POST").unwrap();
    let (agent, until) = (agent(), Instant::now() + Duration::from_secs(5));
    while Instant::now() < until {
        deliver(&agent, &receiver.addr, &request(97, 1));
    }
    send_other_span(&receiver);
    send_error(&receiver);
    assert!(!comes_out_whole(&world, &mut up));
    assert_eq!(world.json("status")["receivers"][0]["fault_seconds"], 0.0);
}

#[test]
fn traces_wait_for_as_long_as_no_receiver_is_accepting() {
    let world = World::new(0);
    let (mut up, [receiver]) = start(&world, ONE_RECEIVER);
    send_error(&receiver);
    receiver.signal(Signal::STOP);
    linger(40);
    world.await_condition("no_receiver");
    receiver.signal(Signal::CONT);
    linger(3);
    send_other_span(&receiver);
    assert!(comes_out_whole(&world, &mut up));
}

#[test]
fn a_pause_of_everything_uses_up_neither_the_reach_nor_the_lookback() {
    let world = World::new(0);
    let (mut up, [receiver]) = start(&world, ONE_RECEIVER);
    send_error(&receiver);
    world.nodes().iter().for_each(|node| node.signal(Signal::STOP));
    linger(40);
    world.nodes().iter().for_each(|node| node.signal(Signal::CONT));
    linger(3);
    send_other_span(&receiver);
    assert!(comes_out_whole(&world, &mut up));
}

#[test]
fn a_receiver_without_its_log_refuses_and_is_not_ready_until_the_log_is_back() {
    let states = states_while_the_log_is_away(|world| {
        world.await_status("the receiver", |it| it["receivers"][0]["state"] == "accepting");
    });
    assert_eq!(states, ["unknown"], "its reports cannot be read");
}

/// The leader may not have read any report by then, and so may know of no receiver.
#[test]
fn the_same_holds_if_the_log_is_lost_right_after_the_start() {
    let states = states_while_the_log_is_away(|_| {});
    assert!(states.is_empty() || states == ["unknown"], "{states:?}");
}

/// Takes the log away for a while, checks that this costs no span, and returns what the status says of receivers meanwhile.
fn states_while_the_log_is_away(before: impl FnOnce(&World)) -> Vec<serde_json::Value> {
    let world = World::new(0);
    let (mut up, [receiver]) = start(&world, &format!("{ONE_RECEIVER} --streams requests"));
    before(&world);
    send_error(&receiver);
    fs::rename(world.path("requests"), world.path("elsewhere")).unwrap();
    // It finds out by itself, before any request comes.
    up.runs_until("the receiver not to be ready", || !is_ready(&receiver));
    let mut socket = TcpStream::connect(&receiver.addr).unwrap();
    socket.write_all(&post(&request(0, 1))).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let mut reply = Vec::new();
    socket.read_to_end(&mut reply).expect("it should hang up, so that the sender goes elsewhere");
    assert!(reply.starts_with(b"HTTP/1.1 503"), "{}", String::from_utf8_lossy(&reply));
    linger(8);
    let status = world.await_condition("source_unavailable");

    fs::rename(world.path("elsewhere"), world.path("requests")).unwrap();
    up.runs_until("readiness", || is_ready(&receiver));
    linger(3);
    send_other_span(&receiver);
    assert!(comes_out_whole(&world, &mut up));
    status["receivers"].as_array().unwrap().iter().map(|it| it["state"].clone()).collect()
}

#[test]
fn the_status_and_the_metrics_show_a_receiver_that_refuses() {
    let world = World::new(0);
    let (_up, [receiver]) = start(&world, "--listen-otlp 127.0.0.1:0 --log-size 1MB");
    let post = |batch| {
        let post = agent().post(format!("http://{}/v1/traces", receiver.addr));
        post.content_type("application/x-protobuf").send(&request(batch, 1))
    };
    (0..).find(|&batch| post(batch).is_err());
    assert!(!is_ready(&receiver));
    let status = world.await_status("a refusal", |it| it["receivers"][0]["state"] == "log_full");
    assert_eq!(status["verdict"]["condition"], "receiver_failing");
    assert_eq!(status["receivers"][0]["refused_requests"], 1);
    assert!(world.status_text().contains("log full"));
    let full = |node: &Node| node.metric(r#"etg_receivers{state="log_full"}"#);
    assert!(
        world.nodes().iter().filter(|it| it.role == "assembler").any(|it| full(it) == Some(1.0))
    );
}

#[test]
fn a_refusal_counts_also_on_a_connection_that_has_delivered_nothing() {
    let world = World::new(0);
    let (mut up, [receiver]) = start(&world, "--listen-otlp 127.0.0.1:0 --memory 64MiB");
    // Only one of these fits into memory, and each is refused in the end, so no connection is ever proven.
    let large = post(&vec![0; 15 << 20]);
    let is_overloaded = || {
        let mut socket = TcpStream::connect(&receiver.addr).unwrap();
        let mut reply = [0; 1024];
        _ = socket.write_all(&large).and_then(|()| socket.read(&mut reply));
        String::from_utf8_lossy(&reply).contains("no memory for more requests")
    };
    up.runs_until("an overload", || {
        std::thread::scope(|scope| {
            let senders = [(); 3].map(|()| scope.spawn(is_overloaded));
            senders.map(|sender| sender.join().unwrap()).contains(&true)
        })
    });
    world.await_status("the refusal", |it| {
        it["receivers"][0]["refused_requests"].as_u64() > Some(0)
    });
}

#[test]
fn a_receiver_that_drains_begins_no_outage() {
    let world = World::new(0);
    let (mut up, [draining, other]) = start(&world, &format!("{TWO_RECEIVERS} --balanced"));
    send_other_span(&draining);
    draining.signal(Signal::TERM);
    wait_for("the receiver to stop", || (!draining.is_alive()).then_some(()));
    assert!(has_reported_stop(&world));
    send_error(&other);
    assert!(!comes_out_whole(&world, &mut up));
}

/// It goes on sending healthy spans there until the port is closed, and then rests for longer than the reach.
#[test]
fn a_sender_that_a_drain_has_not_moved_is_waited_for() {
    let world = World::new(0);
    let (mut up, [draining, other]) = start(&world, TWO_RECEIVERS);
    world.await_status("both", |status| {
        (0..2).all(|number| status["receivers"][number]["state"] == "accepting")
    });
    draining.signal(Signal::TERM);
    while draining.is_alive()
        && let Ok(mut socket) = TcpStream::connect(&draining.addr)
    {
        _ = socket.write_all(&post(&request(99, 1))).and_then(|()| socket.read(&mut [0; 1024]));
        std::thread::sleep(Duration::from_millis(200));
    }
    send_error(&other);
    linger(10);
    send_other_span(&other);
    comes_out_whole(&world, &mut up);
    assert!(!has_reported_stop(&world));
}

/// It comes early in the drain, when no balancer can know of that yet.
#[test]
fn one_that_it_has_moved_leaves_the_stop_in_good_order() {
    let world = World::new(0);
    let (_up, [draining, _]) = start(&world, TWO_RECEIVERS);
    let mut socket = working_connection(&draining);
    draining.signal(Signal::TERM);
    wait_for("the drain", || (!is_ready(&draining)).then_some(()));
    _ = socket.write_all(&post(&request(99, 1)));
    wait_for("the receiver to stop", || (!draining.is_alive()).then_some(()));
    assert!(has_reported_stop(&world));
}

#[test]
fn stopping_the_whole_cluster_drains_its_receivers() {
    for signal in [Signal::TERM, Signal::INT] {
        let world = World::new(0);
        let (mut up, [receiver]) = start(&world, ONE_RECEIVER);
        // Ctrl-C reaches all processes at once.
        if signal == Signal::INT {
            receiver.signal(signal);
        }
        up.signal(signal);
        up.exits();
        assert!(has_reported_stop(&world));
    }
}

#[test]
fn a_receiver_that_stops_while_senders_still_come_is_not_called_dead() {
    let world = World::new(0);
    let (_up, [leaving, _]) = start(&world, TWO_RECEIVERS);
    send_error(&leaving);
    leaving.signal(Signal::TERM);
    wait_for("the end of the drain", || {
        if let Ok(mut socket) = TcpStream::connect(&leaving.addr) {
            _ = socket.write_all(&post(&request(99, 1))).and_then(|()| socket.read(&mut [0; 1024]));
        }
        (!leaving.is_alive()).then_some(())
    });
    assert!(!has_reported_stop(&world));
    let status = world.await_status("the receiver's end", |status| {
        status["receivers"][0]["state"] != "accepting" && status["warnings"][0].is_string()
    });
    assert_eq!(status["receivers"][0]["state"], "stopped");
    assert!(!status.to_string().contains("is dead"), "{status}");
    assert!(status["warnings"].to_string().contains("before its senders had left it"), "{status}");
}
