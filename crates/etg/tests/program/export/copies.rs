//! Exporters that have the same name, and so the same checkpoints.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use etg_harness::Signal;

use super::failing::{broken_backend, export_one_more, picky_backend};
use super::receiver::{Answer, Receiver};
use super::shares::{IN_TIME, Producer};
use super::*;
use crate::harness::{Process, wait_for};

const DISPLACED: &str = "an exporter with another target has taken over";

fn await_log(exporter: &Process, words: &str) {
    wait_for(words, || exporter.stderr().contains(words).then_some(()));
}

#[test]
fn of_two_tenants_that_start_before_any_trace_the_first_stops_and_the_second_gets_all() {
    for (shares, is_in_query) in [(1, false), (4, false), (4, true)] {
        let (world, receiver) = (World::new(1), Receiver::start(|_, _| Answer::Accept));
        let mut up = world.up_live(IN_TIME);
        let export = |tenant| {
            let (query, header) = if is_in_query { (tenant, "") } else { ("", tenant) };
            let to = format!("--protocol http --to http://127.0.0.1:{}?{query}", receiver.port);
            let command = format!("export otlp --store store {to} --shares {shares}");
            world.etg_with(&command, &[("OTEL_EXPORTER_OTLP_HEADERS", header)])
        };
        let mut first = export("tenant=a");
        await_log(&first, "exporting as");
        let mut second = export("tenant=b");
        assert!(first.fails().contains(DISPLACED));
        Producer { world: &world, traces: 0 }.add(100);
        world.end_streams();
        up.succeeds();
        second.succeeds();
        assert_same(&receiver.taken(), &stored_span_ids(&world));
        assert!(export("tenant=a").fails().contains("belongs to an export with another URL"));
    }
}

#[test]
fn a_displaced_exporter_leaves_what_is_set_aside_to_its_successor() {
    let world = World::new(1);
    let [(old, is_old_picky), (new, is_new_picky)] = [Answer::Fail; 2].map(picky_backend);
    let export = |receiver: &Receiver| {
        let command = format!(
            "export otlp --store store --name same --to http://127.0.0.1:{}",
            receiver.port
        );
        world.etg_with(
            &command,
            &[("OTEL_EXPORTER_OTLP_HEADERS", &format!("key={}", receiver.port))],
        )
    };
    append_trace(&world, "bad", 1, 100);
    let mut up = world.up_live("--collectors 1 --reach-time 200ms");
    world.await_all_traces(&mut up);
    let mut first = export(&old);
    export_one_more(&world, &old, "1");
    first.runs_until("a copy", || world.path("store/exports/same/set-aside").exists());
    let mut second = export(&new);
    await_log(&second, "exporting as");
    is_old_picky.store(false, SeqCst);
    assert!(first.fails().contains(DISPLACED));
    is_new_picky.store(false, SeqCst);
    world.end_streams();
    second.succeeds();
    assert!(new.taken().contains_key(&format!("{:0>32}", "bad")));
}

#[test]
fn a_kafka_exporter_stops_when_its_name_is_taken_for_another_topic() {
    let (world, kafka) = (World::new(1), kafka::kafka_with(&["a", "b"], &[]));
    let mut up = world.up_live(IN_TIME);
    let flags = "--format lines --name same --shares 2";
    let export = |topic| kafka::export(&world, &kafka.bootstrap(), topic, flags);
    let (mut first, mut producer) = (export("a"), Producer { world: &world, traces: 0 });
    producer.until_logged(&mut first, "exporting to", 2);
    let mut second = export("b");
    producer.until_logged(&mut second, "exporting to", 1);
    assert!(first.fails().contains(DISPLACED));
    world.end_streams();
    up.succeeds();
    second.succeeds();
    kafka::assert_lines_once(&world, &kafka, "b");
}

#[test]
fn an_undivided_exporter_that_wakes_does_not_put_the_checkpoint_back() {
    let (world, (broken, is_broken)) = (World::new(1), broken_backend(Answer::Fail));
    let healthy = Receiver::start(|_, _| Answer::Accept);
    let mut up = world.up_live(&format!("{IN_TIME} --retain 1s"));
    let mut producer = Producer { world: &world, traces: 0 };
    let mut sleeper = otlp::export(&world, &broken, "grpc", "");
    producer.until_logged(&mut sleeper, "will be sent again later", 4);
    sleeper.signal(Signal::STOP);
    let mut other = otlp::export(&world, &healthy, "grpc", "--same-backend");
    // The second round deletes windows that the sleeper has not read ahead.
    (0..2).for_each(|_| producer.outlive_all_parts(&mut up));
    world.end_streams();
    up.succeeds();
    other.succeeds();
    is_broken.store(false, SeqCst);
    sleeper.signal(Signal::CONT);
    let log = sleeper.succeeds().stderr();
    assert!(!log.contains("lost to this export"), "{log}");
}

#[test]
fn an_exporter_that_wakes_sends_what_another_has_set_aside_in_place_of_its_own() {
    let (world, refused) = (World::new(1), Arc::new(AtomicUsize::new(2)));
    let (bad, count) = (["bad1", "bad2"].map(|id| format!("{id:0>32}")), refused.clone());
    let receiver = Receiver::start(move |_, spans| {
        let has_bad = bad[..count.load(SeqCst)].iter().any(|id| spans.contains_key(id));
        if has_bad { Answer::Invalid } else { Answer::Accept }
    });
    let await_set_aside = |spans: &str| {
        wait_for("one object that is set aside", || {
            let files = fs::read_dir(world.path("store/exports/http/set-aside")).ok()?.flatten();
            let names = Vec::from_iter(files.map(|it| it.file_name().into_string().unwrap()));
            matches!(&names[..], [name] if name.starts_with(spans)).then_some(())
        })
    };
    let line = |id| format!("{id}|1|1|0|9|svc|op|h|error=1\n");
    world.append(0, ["bad1", "bad2", "600d"].map(line).concat());
    let mut up = world.up_live("--collectors 1 --assemblers 1 --reach-time 200ms");
    world.await_all_traces(&mut up);
    let mut sleeper = otlp::export(&world, &receiver, "http", "");
    await_set_aside("2-");
    let checkpoint = world.path("store/exports/http/000000000000.checkpoint");
    let mut producer = Producer { world: &world, traces: 0 };
    sleeper.runs_until("later checkpoints", || {
        producer.add(1);
        !checkpoint.exists()
    });
    sleeper.signal(Signal::STOP);

    refused.store(1, SeqCst);
    let other = otlp::export(&world, &receiver, "http", "");
    await_set_aside("1-");
    drop(other);
    refused.store(0, SeqCst);
    sleeper.signal(Signal::CONT);
    sleeper.runs_until("all traces", || receiver.taken().len() as u64 == 3 + producer.traces);
}

pub fn export_with_token(world: &World, receiver: &Receiver, token: &str, flags: &str) -> Process {
    let command =
        format!("export otlp --store store --to http://127.0.0.1:{} {flags}", receiver.port);
    world.etg_with(&command, &[("OTEL_EXPORTER_OTLP_HEADERS", &format!("token={token}"))])
}

#[test]
fn a_copy_whose_token_is_refused_displaces_nobody() {
    let world = World::new(1);
    let [accepting, refusing] =
        [Answer::Accept, Answer::Unauthenticated].map(|it| Receiver::start(move |_, _| it));
    let mut up = world.up_live(IN_TIME);
    let mut healthy = export_with_token(&world, &accepting, "good", "--name same");
    await_log(&healthy, "exporting as");
    healthy.signal(Signal::STOP);
    Producer { world: &world, traces: 0 }.add(10);
    world.end_streams();
    up.succeeds();
    assert!(
        export_with_token(&world, &refusing, "god", "--name same").fails().contains("a bad token")
    );
    healthy.signal(Signal::CONT);
    healthy.succeeds();
    assert_same(&accepting.taken(), &stored_span_ids(&world));
}

#[test]
fn a_token_that_an_earlier_release_has_replaced_needs_no_name() {
    let (world, receiver) = (finished_world(), Receiver::start(|_, _| Answer::Accept));
    let name = format!("127.0.0.1-{}", receiver.port);
    export_with_token(&world, &receiver, "1", "").succeeds();
    // An earlier release leaves this object as it is.
    let path = world.path(format!("store/exports/{name}/target"));
    let holder = fs::read(&path).unwrap();
    export_with_token(&world, &receiver, "2", &format!("--name {name}")).succeeds();
    fs::write(path, holder).unwrap();
    export_with_token(&world, &receiver, "2", "").succeeds();
    assert!(export_with_token(&world, &receiver, "1", "").fails().contains("another URL"));
}

#[test]
fn kafka_exporters_without_names_both_go_on_when_their_targets_differ() {
    let (world, kafka) = (World::new(1), kafka::kafka_with(&["traces"], &[]));
    let (mut up, brokers) = (world.up_live(IN_TIME), kafka.bootstrap());
    let export = |checkpoints| {
        let flags = format!("--format lines --shares 2 --checkpoints-topic {checkpoints}");
        kafka::export(&world, &brokers, "traces", &flags)
    };
    let (mut first, mut producer) = (export("a"), Producer { world: &world, traces: 0 });
    producer.until_logged(&mut first, "exporting to", 2);
    let mut second = export("b");
    producer.until_logged(&mut first, "going on as", 1);
    world.end_streams();
    up.succeeds();
    first.succeeds();
    second.succeeds();
    assert_eq!(topic::read_committed(&brokers, "traces").len() as u64, 2 * producer.traces);

    let holder = || fs::read(world.path("store/exports/kafka_traces/target")).unwrap();
    let before = holder();
    export("a").succeeds();
    assert_eq!(holder(), before);
}

#[test]
fn hosts_do_not_share_a_name_or_take_it_in_turns_unless_they_are_said_to_be_one_backend() {
    let (world, receiver) = (World::new(1), Receiver::start(|_, _| Answer::Accept));
    let mut up = world.up_live(IN_TIME);
    let export = |host, flags| {
        let to = format!("--to http://{host}:{} {flags}", receiver.port);
        world.etg(&format!("export otlp --store store --name same {to}"))
    };
    let has_sent = |count| {
        let objects =
            fs::read_dir(world.path("store/exports/same")).into_iter().flatten().flatten();
        objects.filter(|it| it.file_name().to_string_lossy().starts_with("has-sent")).count()
            == count
    };
    let mut first = export("127.0.0.1", "");
    export_one_more(&world, &receiver, "1");
    first.runs_until("its checkpoint", || has_sent(1));
    let mut second = export("localhost", "");
    assert!(first.fails().contains(DISPLACED));
    export_one_more(&world, &receiver, "2");
    second.runs_until("its checkpoint", || has_sent(2));
    world.end_streams();
    up.succeeds();
    second.succeeds();
    assert!(export("127.0.0.1", "").fails().contains("traces were sent to another"));
    export("127.0.0.1", "--same-backend").succeeds();
    export("localhost", "").succeeds();
}

#[test]
fn a_renewed_client_certificate_keeps_the_checkpoint_and_one_for_another_subject_is_refused() {
    let (world, receiver) = (finished_world(), Receiver::start(|_, _| Answer::Accept));
    let export = |subject| {
        let (key, mut params) =
            (rcgen::KeyPair::generate().unwrap(), rcgen::CertificateParams::default());
        params.distinguished_name.push(rcgen::DnType::CommonName, subject);
        fs::write(world.path("client.crt"), params.self_signed(&key).unwrap().pem()).unwrap();
        fs::write(world.path("client.key"), key.serialize_pem()).unwrap();
        export_with_token(&world, &receiver, "1", "--certificate client.crt --key client.key")
    };
    export("team-a").succeeds();
    export("team-a").succeeds();
    assert!(export("team-b").fails().contains("another client certificate"));
}

#[test]
fn a_kafka_exporter_leaves_its_default_name_to_a_stopped_one_for_another_cluster() {
    let (world, kafka) = (finished_world(), kafka::kafka_with(&["traces"], &[]));
    let export = || kafka::export(&world, &kafka.bootstrap(), "traces", "--format lines");
    let names = || fs::read_dir(world.path("store/exports")).unwrap().count();
    export().succeeds();
    export().succeeds();
    assert_eq!(names(), 1);
    // All brokers of the tests have one cluster ID, so the name is given to another cluster by hand.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let store = etg_store::Store::in_folder(&world.path("store")).unwrap();
        let name = etg_store::ExporterName::Kafka("traces".into());
        store.set_exporter_tag(&name, etg_store::ExporterTag::Peer, 1).await.unwrap();
    });
    assert!(export().succeeds().stderr().contains("going on as kafka-traces.at-"));
    assert_eq!(names(), 2);
    kafka::assert_lines_once(&world, &kafka, "traces");
}
