//! Several exports of one store, whose processes are started, paused and killed in seeded random orders.

use std::collections::BTreeSet;
use std::time::Duration;

use etg_harness::Signal;

use super::receiver::{Answer, Receiver};
use super::shares::{IN_TIME, Producer};
use super::*;

const TOPICS: [&str; 2] = ["first", "second"];
/// One for each protocol of OTLP, and then one for each topic.
const EXPORTS: usize = 4;
const STEPS: u64 = 40;

#[test]
fn every_target_gets_every_trace_in_one_order() {
    run(1);
}

#[test]
fn and_in_another() {
    run(2);
}

fn run(seed: u64) {
    let (world, kafka) = (World::new(1), kafka::kafka_with(&TOPICS, &[]));
    let receivers = otlp::PROTOCOLS.map(|_| Receiver::start(|_, _| Answer::Accept));
    let start = |export: usize, shares: usize, interleaves: bool| match export.checked_sub(2) {
        None => otlp::export(
            &world,
            &receivers[export],
            otlp::PROTOCOLS[export],
            &format!("--shares {shares}"),
        ),
        Some(topic) => {
            let flag = if interleaves { "--interleave" } else { "" };
            let flags = format!("--format lines --takeover 1s --shares {shares} {flag}");
            kafka::export(&world, &kafka.bootstrap(), TOPICS[topic], &flags)
        }
    };
    let mut up = world.up_live(&format!("{IN_TIME} --retain 1s"));
    let mut processes = Vec::from_iter((0..EXPORTS).map(|export| start(export, 1, false)));
    up.runs_until("the exports to register", || {
        processes.iter().all(|it| it.stderr().contains("exporting "))
    });

    let (mut producer, mut logs) = (Producer { world: &world, traces: 0 }, String::new());
    for step in 0..STEPS {
        let draw = |number, count: usize| noise(seed, 8 * step + number) as usize % count.max(1);
        let (action, chosen) = (draw(0, 6), draw(1, processes.len()));
        match processes.get(chosen).map(|process| (action, process)) {
            Some((0, process)) => process.signal(Signal::STOP),
            Some((1, _)) => processes.iter().for_each(|it| it.signal(Signal::CONT)),
            Some((2 | 3, _)) => logs += &processes.swap_remove(chosen).stderr(),
            _ => processes.push(start(draw(2, EXPORTS), 1 << draw(3, 3), draw(4, 2) == 0)),
        }
        producer.add(20);
        std::thread::sleep(Duration::from_millis(draw(5, 1_500) as u64));
    }
    processes.iter().for_each(|it| it.signal(Signal::CONT));
    world.end_streams();
    up.succeeds();
    for mut process in processes {
        logs += &process.succeeds().stderr();
    }
    for mut last in Vec::from_iter((0..EXPORTS).map(|export| start(export, 1, false))) {
        logs += &last.succeeds().stderr();
    }

    assert!(!logs.contains("lost to this export"), "{logs}");
    let expected = BTreeSet::from_iter(0x1000..0x1000 + producer.traces);
    let number = |id: String| u64::from_str_radix(&id, 16).unwrap();
    for receiver in &receivers {
        assert!(receiver.taken().into_keys().map(number).collect::<BTreeSet<_>>() == expected);
    }
    for topic in TOPICS {
        let each_once = topic::pieces_by_trace(topic::read_committed(&kafka.bootstrap(), topic));
        assert!(each_once.into_keys().map(number).collect::<BTreeSet<_>>() == expected);
    }
}
