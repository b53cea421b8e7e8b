//! The tutorial's program and the migration guide's files do what those guides say, with a real SDK and a real Collector.

use std::fs;

use etg_harness::{free_address, run, start_otelcol};
use etg_shop::Programs;

use crate::harness::World;
use crate::receiver_faults::start;
use crate::up_receiving::{agent, assert_exactly_once, deliver, request};

const TUTORIAL: &str = include_str!("../../../../docs/quick-start.md");
const MIGRATION: &str = include_str!("../../../../docs/from-the-collector.md");
const BEFORE: &str = include_str!("../../../../deploy/migration/before.yaml");
const AFTER: &str = include_str!("../../../../deploy/migration/after.yaml");
const SMALL: &str = "--listen-otlp 127.0.0.1:0 --collectors 1 --assemblers 1";

/// What `guide` has between the first `start` and the next `end`.
fn excerpt<'a>(guide: &'a str, start: &str, end: &str) -> &'a str {
    guide.split_once(start).unwrap().1.split_once(end).unwrap().0
}

#[test]
fn the_tutorials_program_gives_one_whole_failing_trace() {
    let world = World::new(0);
    let programs = Programs::install(&world.path("programs")).unwrap();
    fs::write(world.path("programs/shop.py"), excerpt(TUTORIAL, "```python\n", "```")).unwrap();
    let (mut up, [receiver]) = start(&world, SMALL);
    run(programs.python("shop.py").envs([
        ("OTEL_EXPORTER_OTLP_ENDPOINT", &*format!("http://{}", receiver.addr)),
        ("OTEL_SERVICE_NAME", "shop"),
        ("OTEL_METRICS_EXPORTER", "none"),
    ]))
    .unwrap();

    let cat = || world.etg("cat --store store --format tree").succeeds().stdout();
    up.runs_until("the trace", || !cat().is_empty());
    let tree = String::from_utf8(cat()).unwrap();
    assert_eq!(tree.matches("shop checkout").count(), 1, "{tree}");
    assert!(tree.contains("shop look up price: KeyError"), "{tree}");
}

#[test]
fn the_migrated_collector_feeds_the_command_of_the_guide() {
    assert!(AFTER.contains(excerpt(MIGRATION, "```yaml\n", "```")));
    let world = World::new(0);
    fs::write(world.path("before.yaml"), BEFORE).unwrap();
    let flags = excerpt(MIGRATION, "etg up --listen-otlp 127.0.0.1:14317 ", "\n");
    let (mut up, [receiver]) = start(&world, &format!("{SMALL} {flags}"));
    let address = free_address().unwrap();
    let config = AFTER
        .replace("127.0.0.1:4317}", &format!("{}}}", free_address().unwrap()))
        .replace("127.0.0.1:4318}", &format!("{address}}}"))
        .replace("127.0.0.1:14317", &receiver.addr)
        .replace("metrics.internal:4317", &receiver.addr)
        .replace("\nservice:", "\nservice:\n  telemetry: {metrics: {level: none}}");
    let _collector = start_otelcol(&config, &world.path("logs/otelcol")).unwrap();

    deliver(&agent(), &address, &request(0, 1));
    world.await_status("the first spans", |it| it["counts"]["spans"].as_u64() >= Some(50));
    deliver(&agent(), &address, &request(0, 2));
    assert_exactly_once(&world, &mut up, 1);
    up.runs_until("the error in the span metrics", || {
        let totals = world.etg("metrics --store store").succeeds().stdout();
        String::from_utf8(totals).unwrap().contains("STATUS_CODE_ERROR")
    });
}
