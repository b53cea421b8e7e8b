//! Spans that take a hundred times more room decoded than stored.

use etg_core::otlp::protobuf::put_header;

use super::{Query, get_bytes};
use crate::harness::{World, span};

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
