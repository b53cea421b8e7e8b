//! A fault of one sender's connection holds up that sender's traces, and no others unless the sender was steady.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use etg_otlp::ExportTraceServiceRequest;
use prost::Message;
use socket2::SockRef;

use crate::harness::{Node, Process, World, linger};
use crate::receiver_faults::{acknowledged, drop_incoming, post, working_connection};
use crate::up_receiving::{receivers, request};

/// A silent connection is noticed within 2 s.
const SETTINGS: &str = "--reach-time 5s --collectors 1 --assemblers 1";

/// The request with the span of this `number` of the failing trace of `batch`, from the process that has this `name`. Span 2 is the error.
fn from(name: &str, batch: u64, number: u64) -> Vec<u8> {
    let mut request = ExportTraceServiceRequest::decode(&request(batch, number)[..]).unwrap();
    request.resource_spans[0].schema_url = name.into();
    request.encode_to_vec()
}

/// A connection on which the error of trace 0 has come, and another that goes on answering.
fn two_senders(receiver: &Node) -> [TcpStream; 2] {
    let [mut own, other] = [(); 2].map(|()| working_connection(receiver));
    acknowledged(&mut own, &from("own", 0, 2));
    [own, other]
}

/// Sends the error of trace 1 on `socket`, and waits until that trace is out. It must have overtaken trace 0. Returns whether it is marked.
fn overtake(world: &World, socket: &mut TcpStream, name: &str) -> bool {
    linger(2);
    acknowledged(socket, &from(name, 1, 2));
    world.await_status("a trace", |it| it["counts"]["traces"].as_u64() > Some(0));
    let [(1, 1, is_marked)] = output(world)[..] else {
        panic!("the other sender's trace has not overtaken")
    };
    is_marked
}

/// The batch of each trace that is out, its number of spans, and whether it is marked.
fn output(world: &World) -> Vec<(u8, usize, bool)> {
    let mut cat = world.etg("cat --store store --format otlp-json");
    let (output, warnings) = (cat.succeeds().stdout(), cat.stderr());
    let traces =
        serde_json::Deserializer::from_slice(&output).into_iter::<ExportTraceServiceRequest>();
    let summary = |trace: ExportTraceServiceRequest| {
        let spans = Vec::from_iter(
            trace.resource_spans.iter().flat_map(|it| &it.scope_spans).flat_map(|it| &it.spans),
        );
        let id = u128::from_be_bytes(spans[0].trace_id[..].try_into().unwrap());
        let is_marked = |line: &str| {
            line.contains(&format!("{id:032x}")) && line.contains("senders may have dropped")
        };
        (spans[0].trace_id[7] - 1, spans.len(), warnings.lines().any(is_marked))
    };
    traces.map(Result::unwrap).map(summary).collect()
}

fn second_trace(world: &World) -> (u8, usize, bool) {
    world.await_status("both traces", |it| it["counts"]["traces"] == 2);
    output(world)[1]
}

fn start_one(world: &World, flags: &str) -> (Process, Node) {
    let mut up = world.etg(&format!(
        "up --store store --run-dir run --listen-otlp 127.0.0.1:0 {SETTINGS} {flags}"
    ));
    up.runs_until("nodes.json", || world.path("run/nodes.json").exists());
    world.await_status("the receiver", |it| it["receivers"][0]["state"] == "accepting");
    (up, receivers(world).remove(0))
}

#[test]
fn a_trace_waits_for_its_sender_that_is_cut_off_also_through_a_takeover() {
    let world = World::new(0);
    let (_up, receiver) = start_one(&world, "");
    let [mut own, mut other] = two_senders(&receiver);
    drop_incoming(&own);
    // Even a sender with the same resource says nothing about this one.
    assert!(!overtake(&world, &mut other, "own"), "another sender's trace is marked");
    world
        .nodes()
        .iter()
        .filter(|it| it.role == "assembler")
        .for_each(|it| it.signal(etg_harness::Signal::KILL));
    linger(3);
    SockRef::from(&own).detach_filter().unwrap();
    acknowledged(&mut own, &from("own", 0, 1));
    assert_eq!(
        second_trace(&world),
        (0, 2, true),
        "an SDK may have dropped a span in so long a cut"
    );
}

#[test]
fn the_trace_of_a_client_that_vanishes_is_marked_after_the_hold() {
    let world = World::new(0);
    let (_up, receiver) = start_one(&world, "--hold 20s");
    let [own, mut other] = two_senders(&receiver);
    drop_incoming(&own);
    assert!(!overtake(&world, &mut other, "other"), "another sender's trace is marked");
    assert_eq!(second_trace(&world), (0, 1, true));
}

#[test]
fn a_trace_waits_for_a_request_that_was_cut_off_until_its_sender_is_back() {
    let world = World::new(0);
    let (_up, receiver) = start_one(&world, "--hold 1h --lookback 2h");
    let [mut own, mut other] = two_senders(&receiver);
    own.write_all(&post(&from("own", 0, 1))[..500]).unwrap();
    own.shutdown(Shutdown::Both).unwrap();
    assert!(!overtake(&world, &mut other, "other"), "another sender's trace is marked");
    acknowledged(&mut TcpStream::connect(&receiver.addr).unwrap(), &from("own", 0, 1));
    assert_eq!(second_trace(&world).1, 2);
}

/// The hold is far shorter than the wait, and the other sender's trace has waited for all that a lost receiver costs everyone.
#[test]
fn a_trace_waits_for_its_sender_that_stays_with_a_paused_receiver() {
    let world = World::new(0);
    let flags = "--listen-otlp 127.0.0.1:0 --hold 6s --sender-patience 75s --no-restart";
    let (_up, paused) = start_one(&world, flags);
    world.await_status("both receivers", |it| it["receivers"][1]["state"] == "accepting");
    let [mut own, mut other] = [&paused, &receivers(&world)[1]].map(working_connection);
    acknowledged(&mut own, &from("own", 0, 2));
    paused.signal(etg_harness::Signal::STOP);
    overtake(&world, &mut other, "other");
    paused.signal(etg_harness::Signal::CONT);
    acknowledged(&mut own, &from("own", 0, 1));
    assert_eq!(second_trace(&world).1, 2);
}

/// A Collector on HTTP/1 closes most of its connections after one request.
#[test]
fn a_trace_waits_for_its_sender_although_its_own_connection_has_closed() {
    let world = World::new(0);
    let (_up, receiver) = start_one(&world, "");
    let [mut kept, mut other] = [(); 2].map(|()| working_connection(&receiver));
    acknowledged(&mut kept, &from("own", 2, 1));
    let mut closed = TcpStream::connect(&receiver.addr).unwrap();
    acknowledged(&mut closed, &from("own", 0, 2));
    closed.shutdown(Shutdown::Write).unwrap();
    closed.read_to_end(&mut Vec::new()).unwrap();
    drop_incoming(&kept);
    assert!(!overtake(&world, &mut other, "other"), "another sender's trace is marked");
    SockRef::from(&kept).detach_filter().unwrap();
    acknowledged(&mut kept, &from("own", 0, 1));
    assert_eq!(second_trace(&world).1, 2);
}

/// The request with span 1 of the trace of `batch`, which has just ended.
fn fresh_from(name: &str, batch: u64) -> Vec<u8> {
    let mut request = ExportTraceServiceRequest::decode(&from(name, batch, 1)[..]).unwrap();
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64;
    for span in &mut request.resource_spans[0].scope_spans[0].spans {
        (span.start_time_unix_nano, span.end_time_unix_nano) = (now - 1, now);
    }
    request.encode_to_vec()
}

/// Nothing announces the steady sender's span, and the cut outlasts the reach.
#[test]
fn a_trace_waits_for_a_steady_sender_that_is_cut_off_before_its_first_span() {
    let world = World::new(0);
    let (_up, receiver) = start_one(&world, "");
    let [mut steady, mut other] = [(); 2].map(|()| working_connection(&receiver));
    for batch in 1..=16 {
        acknowledged(&mut steady, &fresh_from("steady", batch));
        linger(1);
    }
    acknowledged(&mut other, &from("other", 0, 2));
    drop_incoming(&steady);
    linger(12);
    SockRef::from(&steady).detach_filter().unwrap();
    acknowledged(&mut steady, &fresh_from("steady", 0));
    world.await_status("the trace", |it| it["counts"]["traces"] == 1);
    assert_eq!(output(&world), [(0, 2, true)]);
}

/// The same from a gateway, which forwards a second resource with it.
fn forwarded(batch: u64) -> Vec<u8> {
    [fresh_from("pod", batch), fresh_from("other pod", 99)].concat()
}

/// The other gateway goes on with the same resources.
#[test]
fn a_trace_waits_for_a_silent_gateway_whatever_else_is_heard() {
    let world = World::new(0);
    let (_up, receiver) = start_one(&world, "");
    let [mut silent, mut other] = [(); 2].map(|()| working_connection(&receiver));
    let mut deliver = |seconds, mut silent: Option<&mut TcpStream>| {
        for _ in 0..seconds {
            silent.iter_mut().for_each(|it| acknowledged(it, &forwarded(1)));
            acknowledged(&mut other, &forwarded(2));
            linger(1);
        }
    };
    deliver(16, Some(&mut silent));
    drop_incoming(&silent);
    acknowledged(&mut working_connection(&receiver), &from("front", 0, 2));
    deliver(50, None);
    assert_eq!(world.await_condition("backlog")["counts"]["traces"], 0);
    SockRef::from(&silent).detach_filter().unwrap();
    acknowledged(&mut silent, &forwarded(0));
    world.await_status("the trace", |it| it["counts"]["traces"] == 1);
    assert_eq!(output(&world), [(0, 2, true)]);
}

/// A proxy of requests keeps its own connection alive, and forwards nothing while the gateway is paused.
#[test]
fn a_trace_is_whole_or_marked_if_its_gateway_is_paused_behind_a_proxy() {
    let world = World::new(0);
    let (_up, receiver) = start_one(&world, "");
    let [mut proxy, mut other] = [(); 2].map(|()| working_connection(&receiver));
    for batch in 1..=12 {
        acknowledged(&mut proxy, &forwarded(batch));
        linger(1);
    }
    acknowledged(&mut other, &from("front", 0, 2));
    linger(20);
    acknowledged(&mut proxy, &forwarded(0));
    world.await_status("the trace", |it| it["counts"]["traces"] == 1);
    assert!(output(&world) != [(0, 1, false)], "the trace is partial and has no mark");
}

#[test]
fn a_gateways_request_that_is_too_large_marks_the_traces_of_its_time() {
    let world = World::new(0);
    let (_up, receiver) = start_one(&world, "");
    let mut gateway = working_connection(&receiver);
    for batch in 1..=12 {
        acknowledged(&mut gateway, &forwarded(batch));
        linger(1);
    }
    let head =
        "POST /v1/traces HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/x-protobuf";
    write!(gateway, "{head}\r\ncontent-length: {}\r\n\r\n", u32::MAX).unwrap();
    gateway.shutdown(Shutdown::Write).unwrap();
    gateway.read_to_end(&mut Vec::new()).unwrap();
    acknowledged(&mut working_connection(&receiver), &from("front", 0, 2));
    let status = world.await_status("the trace", |it| it["counts"]["traces"] == 1);
    assert_eq!(output(&world), [(0, 1, true)]);
    assert!(status.to_string().contains("refused as too large"), "{status}");
}

/// An SDK has only its own process's spans, and pods vanish every day.
#[test]
fn a_steady_sdk_that_vanishes_delays_and_marks_only_its_own_traces() {
    let world = World::new(0);
    let (_up, receiver) = start_one(&world, "--hold 20s");
    let [mut sdk, mut other] = [(); 2].map(|()| TcpStream::connect(&receiver.addr).unwrap());
    let mut export = |body: &[u8]| {
        let request = post(body);
        let (line, headers) = request.split_at(b"POST /v1/traces HTTP/1.1\r\n".len());
        let agent = b"user-agent: OTel-OTLP-Exporter-Python/1.38.0\r\n";
        sdk.write_all(&[line, agent, headers].concat()).unwrap();
        let mut reply = [0; 1024];
        assert!(sdk.read(&mut reply).unwrap() > 0 && reply.starts_with(b"HTTP/1.1 200"));
    };
    for batch in 2..=12 {
        export(&fresh_from("sdk", batch));
        acknowledged(&mut other, &fresh_from("other", batch));
        linger(1);
    }
    export(&from("sdk", 0, 2));
    drop_incoming(&sdk);
    assert!(!overtake(&world, &mut other, "other"), "another sender's trace is marked");
    assert_eq!(second_trace(&world), (0, 1, true));
}
