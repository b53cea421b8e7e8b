//! An export keeps what it has chosen and what it owes, through changes of its name and its condition.

use super::receiver::{Answer, Receiver};
use super::routing::{ERROR, IN_TIME, OK, PAY, accepting, await_stored, send, sizes, spans};
use super::*;
use crate::harness::wait_for;

const WEB: &str = r#"--where resource.attributes["service.name"]=="web""#;
const SERVICES: [[&str; 2]; 2] = [["", "pay"], ["", "web"]];

#[test]
fn what_was_refused_under_one_selection_is_sent_under_the_next() {
    for (before, after) in
        [(PAY, WEB), (PAY, "--class sampled"), ("", WEB), (PAY, &format!("{WEB} --shares 2"))]
    {
        let (world, [pay, web]) = (World::new(1), SERVICES);
        send(&world, &[spans(pay, 1..21, 1..3, ERROR), spans(web, 21..23, 1..3, ERROR)]);
        world.up(IN_TIME).succeeds();
        let (refusing, mended) = (Receiver::start(|_, _| Answer::Invalid), accepting());
        otlp::export(&world, &refusing, "http", before).fails();
        let log = otlp::export(&world, &mended, "http", after).succeeds().stderr();
        let last = if before.is_empty() { 22 } else { 20 };
        assert_eq!(sizes(mended.taken()), Vec::from_iter((1..=last).map(|it| (it, 2))), "{log}");
        assert!(!log.contains("lost"), "{log}");
    }
}

#[test]
fn a_condition_can_be_changed_back() {
    let (world, receiver, [pay, web]) = (World::new(1), accepting(), SERVICES);
    let _up = world.up_live(IN_TIME);
    for (trace, flags, service) in [(1, PAY, pay), (2, WEB, web), (3, PAY, pay)] {
        let mut exporter = otlp::export(&world, &receiver, "http", flags);
        send(&world, &[spans(service, trace..trace + 1, 1..2, ERROR)]);
        exporter.runs_until("its trace", || receiver.taken().len() as u64 == trace);
        linger(3);
    }
}

#[test]
fn two_ports_of_a_host_do_not_divide_the_shares_of_one_name() {
    let (world, [first, second]) = (World::new(1), [accepting(), accepting()]);
    let _up = world.up_live(IN_TIME);
    let mut displaced = otlp::export(&world, &first, "http", "--shares 4");
    wait_for("its start", || displaced.stderr().contains("exporting as").then_some(()));
    let mut newcomer = otlp::export(&world, &second, "http", "--shares 4");
    assert!(displaced.fails().contains("another target has taken over"));
    send(&world, &[spans(SERVICES[0], 1..101, 1..2, ERROR)]);
    newcomer.runs_until("all traces", || second.taken().len() == 100);
}

#[test]
fn late_records_follow_their_traces_to_kafka_under_another_name() {
    let (world, kafka, [pay, web]) = (World::new(1), kafka::kafka_with(&["traces"], &[]), SERVICES);
    let (mut up, brokers) = (world.up_live(IN_TIME), kafka.bootstrap());
    let mut first = kafka::export(&world, &brokers, "traces", PAY);
    send(&world, &[spans(pay, 1..4, 1..2, ERROR), spans(web, 4..7, 1..2, ERROR)]);
    first.runs_until("the traces", || topic::read(&brokers, "traces", "read_committed").len() == 3);
    drop(first);
    await_stored(&world, &mut up, "", 6);
    send(&world, &[spans(web, 1..7, 2..3, OK)]);
    world.end_streams();
    up.succeeds();
    kafka::export(&world, &brokers, "traces", &format!("{PAY} --name other")).succeeds();
    let records = topic::read_committed(&brokers, "traces");
    assert_eq!(
        sizes(span_ids(records.iter().map(|it| from_protobuf(&it.value)))),
        [(1, 2), (2, 2), (3, 2)]
    );
}

#[test]
fn two_selections_to_one_topic_do_not_fence_each_other() {
    let (world, kafka, [pay, web]) = (World::new(1), kafka::kafka_with(&["traces"], &[]), SERVICES);
    let (_up, brokers) = (world.up_live(IN_TIME), kafka.bootstrap());
    let mut exporters = Vec::new();
    for (flags, name) in [(PAY, "pay"), (WEB, "web")] {
        // One that is fenced would stand by for the rest of the test.
        let flags = format!("{flags} --name {name} --checkpoints-topic {name} --takeover 1h");
        let start = || kafka::export(&world, &brokers, "traces", &flags);
        let mut exporter = start();
        wait_for("its session", || {
            // A broker may not know a topic that was just made, and the exporter would rest for that hour too.
            if exporter.stderr().contains("cannot read the configuration") {
                exporter = start();
            }
            exporter.stderr().contains("exporting to").then_some(())
        });
        exporters.push(exporter);
    }
    send(&world, &[spans(pay, 1..2, 1..2, ERROR), spans(web, 2..3, 1..2, ERROR)]);
    wait_for("both traces", || {
        (topic::read(&brokers, "traces", "read_committed").len() == 2).then_some(())
    });
}

/// Copies of its span renew the first trace without any output, until the group of its choice is swept.
#[test]
fn a_late_record_follows_a_trace_that_only_copies_have_kept_in_memory() {
    let (world, receiver, [pay, web]) = (World::new(1), accepting(), SERVICES);
    let flags = "--input otlp-json --collectors 1 --assemblers 1 --reach-time 300ms --hold 0s";
    let _up = world.up_live(&format!("{flags} --lookback 2s --retain 2s --sender-patience 2s"));
    let mut exporter = otlp::export(&world, &receiver, "http", PAY);
    send(&world, &[spans(pay, 1..3, 1..2, ERROR)]);
    exporter.runs_until("the traces", || receiver.taken().len() == 2);
    let (store, name) = (
        etg_store::Store::in_folder(&world.path("store")).unwrap(),
        etg_store::ExporterName::Otlp("http".into()),
    );
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let group =
        wait_for("their routes", || runtime.block_on(store.routed_groups(&name)).unwrap().pop());
    let mut others = 10..;
    let mut go_on = || {
        let other = others.next().unwrap();
        send(&world, &[spans(pay, 1..2, 1..2, ERROR), spans(pay, other..other + 1, 1..2, ERROR)]);
        std::thread::sleep(std::time::Duration::from_millis(200));
    };
    let routes = || runtime.block_on(store.routed(&name, group)).unwrap().len();
    // A process sweeps with its first choice, and then only once a minute.
    while routes() > 1 {
        (0..25).for_each(|_| go_on());
        exporter.signal(etg_harness::Signal::KILL);
        exporter.exits();
        exporter = otlp::export(&world, &receiver, "http", PAY);
        assert!(receiver.taken().len() < 1_000, "nothing is swept");
    }
    send(&world, &[spans(web, 1..2, 2..3, OK)]);
    let late = format!("{:016x}", 2);
    exporter
        .runs_until("the late record", || receiver.taken()[&routing::trace_id(1)].contains(&late));
}

#[test]
fn a_copy_whose_token_is_forbidden_displaces_nobody() {
    let (world, [good, forbidding]) = (
        World::new(1),
        [Answer::Accept, Answer::Forbidden].map(|it| Receiver::start(move |_, _| it)),
    );
    let _up = world.up_live(IN_TIME);
    let mut healthy = copies::export_with_token(&world, &good, "good", "--name same");
    wait_for("its start", || healthy.stderr().contains("exporting as").then_some(()));
    for protocol in otlp::PROTOCOLS {
        let flags = format!("--name same --protocol {protocol}");
        assert!(
            copies::export_with_token(&world, &forbidding, "god", &flags)
                .fails()
                .contains("a bad token")
        );
    }
    send(&world, &[spans(SERVICES[0], 1..2, 1..2, ERROR)]);
    healthy.runs_until("a trace", || !good.taken().is_empty());
}
