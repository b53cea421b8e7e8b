//! Spans that take a hundred times more room decoded than stored.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use etg_span::otlp::protobuf::put_header;

use super::{Query, get_bytes, giant};
use crate::harness::{World, linger, span, wait_for};

fn assert_within_budget(world: &World, input: &str, listed: &str) {
    world.up(&format!("--collectors 1 --input {input}")).succeeds();
    let query = Query::of_ended(world, "--memory 256MiB");
    for route in ["etg/traces", "traces", "v3/traces"] {
        assert_eq!(get_bytes(&query.url, &format!("/api/{route}/{listed}")).0, 200);
    }
    let peak_bytes = query.process.peak_memory_bytes();
    assert!(peak_bytes < 256 << 20, "{peak_bytes} bytes");
}

#[test]
fn lines_full_of_empty_tags_stay_within_the_memory_budget() {
    let world = World::new(1);
    world.append(0, span("a", 1, "dense", &("t&".repeat(30_000) + "error=1")).repeat(200));
    assert_within_budget(&world, "lines", "a");
}

#[test]
fn a_span_of_millions_of_empty_links_stays_within_the_memory_budget() {
    let field = |number, bytes: Vec<u8>| {
        let mut field = Vec::new();
        put_header(number, bytes.len(), &mut field);
        [field, bytes].concat()
    };
    let world = World::new(1);
    for links in [4_000_000, 0] {
        let (id, failed) = (field(1, vec![0xaa; 16]), field(15, vec![3 << 3, 2]));
        let span = [id, field(13, Vec::new()).repeat(links), failed].concat();
        let record = field(1, field(2, field(2, span)));
        world.append(0, [&(record.len() as u32).to_be_bytes(), &record[..]].concat());
    }
    assert_within_budget(&world, "otlp-proto", &"a".repeat(32));
}

fn field(number: u32, bytes: &[u8]) -> Vec<u8> {
    let mut field = Vec::new();
    put_header(number, bytes.len(), &mut field);
    [&field, bytes].concat()
}

/// A world with one failing span, which has these fields too.
fn world_with(fields: &[u8]) -> World {
    let span = [&field(1, &[0xaa; 16]), &field(15, &[3 << 3, 2]), fields].concat();
    let (world, record) = (World::new(1), field(1, &field(2, &field(2, &span))));
    world.append(0, [&(record.len() as u32).to_be_bytes(), &record[..]].concat());
    world
}

#[test]
fn a_span_of_very_many_empty_events_stays_within_the_memory_budget() {
    let world = world_with(&field(11, &[]).repeat(440_000));
    assert_within_budget(&world, "otlp-proto", &"a".repeat(32));
}

#[test]
fn a_span_that_repeats_a_field_and_needs_a_repair_stays_within_the_memory_budget() {
    let kinds = [6 << 3, 1].repeat(5_300_000);
    let world = world_with(&[kinds, field(5, &[0xff]), field(3, &vec![1; 5_000_000])].concat());
    assert_within_budget(&world, "otlp-proto", &"a".repeat(32));
}

fn query_of_a_large_trace() -> (World, Query) {
    let world = World::new(1);
    world.append(0, giant("a", 60_000));
    world.up("--collectors 1 --reach 100000").succeeds();
    let query = Query::of_ended(&world, "--memory 256MiB");
    (world, query)
}

fn ask_for_trace(url: &str) -> TcpStream {
    ask_for(url, "/api/traces/a")
}

fn ask_for(url: &str, path: &str) -> TcpStream {
    let mut client =
        TcpStream::connect(url.trim_start_matches("http://").trim_end_matches('/')).unwrap();
    write!(client, "GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").unwrap();
    client
}

#[test]
fn the_list_does_not_wait_for_clients_that_read_a_large_trace_slowly() {
    let (_world, query) = query_of_a_large_trace();
    wait_for("the list to come before any of the replies is over", || {
        let (is_listed, is_over) = (AtomicBool::new(false), AtomicBool::new(false));
        std::thread::scope(|scope| {
            for mut client in [(); 10].map(|()| ask_for_trace(&query.url)) {
                let (is_listed, is_over) = (&is_listed, &is_over);
                scope.spawn(move || {
                    while !is_listed.load(SeqCst) {
                        is_over
                            .fetch_or(client.read_exact(&mut vec![0; 256 << 10]).is_err(), SeqCst);
                        std::thread::sleep(Duration::from_millis(100));
                    }
                });
            }
            linger(1);
            let is_first =
                get_bytes(&query.url, "/api/etg/traces").0 == 200 && !is_over.load(SeqCst);
            is_listed.store(true, SeqCst);
            is_first.then_some(())
        })
    });
}

#[test]
fn clients_that_do_not_read_a_large_trace_keep_neither_memory_nor_others_waiting() {
    let (_world, query) = query_of_a_large_trace();
    let mut clients = [(); 24].map(|()| ask_for_trace(&query.url));
    clients.iter_mut().for_each(|client| _ = client.read(&mut [0; 12]).unwrap());
    linger(1);
    assert_eq!(query.get("/api/traces/a")["data"][0]["traceID"], "000000000000000a");
    let peak_bytes = query.process.peak_memory_bytes();
    assert!(peak_bytes < 256 << 20, "{peak_bytes} bytes");
}

#[test]
fn a_large_value_in_deeply_nested_maps_is_indexed_within_the_memory_budget() {
    for maps in [25, 60] {
        let pair = |value: Vec<u8>| [field(1, b"key"), field(2, &value)].concat();
        let text = field(1, &vec![b'a'; 15 << 20]);
        let value = (0..maps).fold(text, |value, _| field(6, &field(1, &pair(value))));
        assert_within_budget(&world_with(&field(9, &pair(value))), "otlp-proto", &"a".repeat(32));
    }
}

#[test]
fn downloads_that_nobody_reads_make_way_for_another() {
    const PATH: &str = "/api/etg/traces/a/download";
    let (_world, query) = query_of_a_large_trace();
    let mut stalled = [(); 2].map(|()| ask_for(&query.url, PATH));
    stalled.iter_mut().for_each(|client| client.read_exact(&mut [0; 4_096]).unwrap());
    let is_whole = |mut client: TcpStream| {
        let mut response = Vec::new();
        client.set_read_timeout(Some(Duration::from_secs(90))).unwrap();
        client.read_to_end(&mut response).is_ok() && response.ends_with(b"\r\n0\r\n\r\n")
    };
    assert!(is_whole(ask_for(&query.url, PATH)));
    assert_ne!(stalled.map(is_whole), [true; 2]);
}

#[test]
fn binary_data_in_a_list_of_strings_stays_within_the_memory_budget() {
    for strings in [1, 15_000] {
        let list = field(5, &field(1, &field(1, &vec![0; 15_000_000 / strings])).repeat(strings));
        let message = [field(1, b"exception.message"), field(2, &list)].concat();
        assert_within_budget(&world_with(&field(9, &message)), "otlp-proto", &"a".repeat(32));
    }
}
