//! What is in a topic, and what it costs to read.

use std::fs;
use std::time::{Duration, Instant};

use rdkafka::producer::Producer;

use super::{BY_LINES, PATIENCE, Site, TOPIC, put};
use crate::harness::{
    SMALL_BUDGET_BYTES, Traffic, count_traces, linger, long_span, span, wait_for,
};

const CODECS: [&str; 5] = ["none", "gzip", "snappy", "lz4", "zstd"];

#[test]
fn every_compression_and_any_number_of_lines_in_a_record() {
    let mut site = Site::new(3);
    for (round, codec) in (0..).zip(CODECS.repeat(2)) {
        Traffic::SMALL.append(&site.world, round * 3_000..(round + 1) * 3_000);
        site.record_lines = if round < 5 { 1 } else { 700 };
        site.send_with(&site.producer(&[("compression.type", codec)]));
    }
    site.finish(&mut site.up(BY_LINES));
    assert!(site.etg("verify").succeeds().stdout().ends_with(b"the store is complete\n"));

    let output = site.world.cat();
    site.world.stored("part").iter().for_each(|part| fs::remove_file(part).unwrap());
    site.etg("repair").succeeds();
    assert!(site.world.cat() == output, "rebuilt parts read the same");
}

/// A broker that compresses anew does it with Java's libraries, which frame snappy and lz4 their way.
#[test]
fn batches_that_java_has_compressed() {
    let mut site = Site::new(1);
    for (round, codec) in (0..).zip(&CODECS[1..]) {
        site.kafka.configure("--topic", TOPIC, &format!("compression.type={codec}")).unwrap();
        Traffic::SMALL.append(&site.world, round * 3_000..(round + 1) * 3_000);
        site.send();
    }
    site.finish(&mut site.up(BY_LINES));
}

#[test]
fn a_record_larger_than_a_block_stays_within_the_smallest_budget() {
    let mut site = Site::new(1);
    for number in 0..150 {
        let length_bytes = if number == 70 { 3 << 20 } else { 600_000 };
        site.world.append(0, long_span(&format!("{number:x}"), length_bytes, "error=1"));
    }
    site.world.pad_streams(200_000);
    site.record_lines = usize::MAX;
    let settings = [("compression.type", "zstd"), ("message.max.bytes", "200000000")];
    site.send_with(&site.producer(&settings));
    let mut up = site.up_live("--reach 100 --collectors 2 --memory 64MiB");
    site.world.await_all_traces(&mut up);
    for collector in site.world.collectors() {
        assert!(collector.peak_memory_bytes().unwrap() <= SMALL_BUDGET_BYTES);
    }
    site.finish(&mut up);
}

/// Java's zstd names a window of 8 MiB at level 19, and of 128 MiB at level 22, whatever the batch.
#[test]
fn a_zstd_window_is_filled_only_as_far_as_the_budget_allows() {
    const FLAGS: &str = "--reach 100 --collectors 1";
    let mut site = Site::new(1);
    site.record_lines = usize::MAX;
    site.kafka.configure("--topic", TOPIC, "compression.type=zstd").unwrap();
    let mut numbers = 0..;
    let mut send = |site: &mut Site, level: u8, megabytes: usize| {
        site.kafka.configure("--topic", TOPIC, &format!("compression.zstd.level={level}")).unwrap();
        for number in numbers.by_ref().take(2 * megabytes) {
            site.world.append(0, long_span(&format!("{number:x}"), 500_000, "error=1"));
        }
        site.world.pad_streams(200);
        // Another codec than the topic's, so that the broker compresses anew.
        let settings = [("compression.type", "gzip"), ("message.max.bytes", "200000000")];
        site.send_with(&site.producer(&settings));
    };
    let assert_within_budget = |site: &Site| {
        let peak_bytes = site.world.collectors()[0].peak_memory_bytes().unwrap();
        assert!(peak_bytes <= SMALL_BUDGET_BYTES, "{peak_bytes} bytes");
    };
    let mut up = site.up_live(&format!("{FLAGS} --memory 64MiB"));
    send(&mut site, 19, 60);
    send(&mut site, 22, 8);
    site.world.await_all_traces(&mut up);
    assert_within_budget(&site);

    send(&mut site, 22, 90);
    site.world.await_all_traces(&mut up);
    assert_within_budget(&site);
    site.finish(&mut up);
}

/// It is 5 MB on the wire.
#[test]
fn a_snappy_batch_that_unpacks_to_more_than_the_budget_is_read_within_it() {
    let mut site = Site::new(1);
    site.kafka.configure("--topic", TOPIC, "max.message.bytes=20000000").unwrap();
    site.world
        .append(0, long_span("f0", 1_000_000, "").repeat(90) + &span("a1", 1, "op", "error=1"));
    site.record_lines = 91;
    let settings = [("message.max.bytes", "100000000"), ("compression.type", "snappy")];
    site.send_with(&site.producer(&settings));
    let mut up = site.up_live("--reach-time 1s --collectors 1 --memory 64MiB --no-restart");
    site.world.await_traces(&mut up, 1);
    let peak = site.world.collectors()[0].peak_memory_bytes().unwrap();
    assert!(peak <= SMALL_BUDGET_BYTES, "the collector is past its budget: {peak} bytes");
    site.finish(&mut up);
}

/// This one is not compressed. The tests of the decoders show that a compressed one takes little more.
#[test]
fn a_topic_of_the_densest_records_fits_the_smallest_budget() {
    const TRACES: u64 = 290_000;
    let site = Site::new(1);
    site.kafka.configure("--topic", TOPIC, "max.message.bytes=20000000").unwrap();
    let producer = site.producer(&[("message.max.bytes", "20000000")]);
    for first in (0..3).map(|number| 1 + number * TRACES) {
        put(&producer, 0, &crate::memory_receiving::request(first, TRACES, 28, 0));
    }
    producer.flush(PATIENCE).unwrap();
    let nodes = "--collectors 1 --assemblers 1 --memory 64MiB --no-restart";
    let mut up = site.etg(&format!("up --run-dir run --reach-time 1s {nodes}"));
    up.runs_until("nodes.json", || site.world.path("run/nodes.json").exists());
    for records in 1..=3 {
        site.world.await_status("the traces of a record", |status| {
            let peak = site.world.collectors()[0].peak_memory_bytes().unwrap();
            assert!(peak <= SMALL_BUDGET_BYTES, "the collector is past its budget: {peak} bytes");
            status["counts"]["traces"].as_u64() >= Some(records * TRACES)
        });
    }
}

#[test]
fn aborted_records_are_left_out_and_take_no_position() {
    let mut site = Site::new(2);
    let producers = ["a", "b"].map(|id| site.producer(&[("transactional.id", id)]));
    producers.iter().for_each(|producer| producer.init_transactions(PATIENCE).unwrap());
    let mut up = site.up_live(BY_LINES);
    for round in 0..12 {
        // They swap roles, and the aborted transaction lies on both sides of the committed one.
        let (good, bad) = (&producers[round as usize % 2], &producers[1 - round as usize % 2]);
        let spoil = || {
            (0..300).for_each(|_| put(bad, 0, span("bad", 1, "aborted", "error=1").as_bytes()));
            bad.flush(PATIENCE).unwrap();
        };
        [good, bad].iter().for_each(|producer| producer.begin_transaction().unwrap());
        spoil();
        Traffic::SMALL.append(&site.world, round * 500..(round + 1) * 500);
        site.send_with(good);
        spoil();
        good.commit_transaction(PATIENCE).unwrap();
        bad.abort_transaction(PATIENCE).unwrap();
    }
    let output = site.finish(&mut up);
    site.world.stored("part").iter().for_each(|part| fs::remove_file(part).unwrap());
    site.etg("repair").succeeds();
    assert!(site.world.cat() == output, "blocks read the same again");
}

/// A commit is confirmed before the partitions hear of it, so it may still look open at the stop.
#[test]
fn a_store_does_not_end_before_a_transaction_that_looks_open() {
    let mut site = Site::new(1);
    let producer = site.producer(&[("transactional.id", "slow")]);
    producer.init_transactions(PATIENCE).unwrap();
    producer.begin_transaction().unwrap();
    site.world.append(0, span("a1", 1, "failing", "error=1"));
    site.send_with(&producer);
    fs::write(site.world.path("stop"), "").unwrap();
    let mut up = site.up_live(BY_LINES);
    linger(3);
    producer.commit_transaction(PATIENCE).unwrap();
    site.finish(&mut up);
}

#[test]
fn an_open_transaction_holds_traces_back_and_is_named() {
    let mut site = Site::new(2);
    let producer = site.producer(&[("transactional.id", "slow")]);
    producer.init_transactions(PATIENCE).unwrap();
    producer.begin_transaction().unwrap();
    site.world.append(1, span("a1", 1, "uncommitted", ""));
    site.send_with(&producer);
    site.world.append(0, span("a1", 2, "failing", "error=1"));
    site.send();
    let mut up = site.up_live("--reach-time 3s --collectors 2");
    wait_for("the warning", || up.stderr().contains("holds back stream spans-1").then_some(()));
    linger(6);
    assert!(site.world.cat().is_empty(), "half a trace was output");
    let status = site.world.await_condition("open_transaction");
    assert!(status["streams"][1]["lag_seconds"].as_f64().unwrap() > 5.0, "{status}");
    producer.commit_transaction(PATIENCE).unwrap();
    site.world.await_all_traces(&mut up);
    site.finish(&mut up);
}

/// The transaction is too young to count as an outage when the reach is over.
#[test]
fn a_span_behind_a_transaction_that_has_just_opened_is_waited_for() {
    let mut site = Site::new(2);
    let (plain, slow) = (site.producer(&[]), site.producer(&[("transactional.id", "slow")]));
    slow.init_transactions(PATIENCE).unwrap();
    site.world.append(0, span("b2", 1, "to connect", ""));
    site.world.append(1, span("b2", 2, "to connect", "error=1"));
    site.send_with(&plain);
    let mut up = site.up_live("--reach-time 4s --lookback 0 --collectors 2");
    site.world.await_all_traces(&mut up);

    let began = Instant::now();
    site.world.append(0, span("a1", 1, "failing", "error=1"));
    site.send_with(&plain);
    std::thread::sleep(Duration::from_millis(3_500).saturating_sub(began.elapsed()));
    slow.begin_transaction().unwrap();
    site.world.append(1, span("c3", 1, "uncommitted", ""));
    site.send_with(&slow);
    site.world.append(1, span("a1", 2, "hidden", ""));
    site.send_with(&plain);
    if began.elapsed() >= Duration::from_secs(4) {
        return etg_harness::skip("this machine is too slow for the producer to keep the reach");
    }
    linger(4);
    slow.commit_transaction(PATIENCE).unwrap();
    site.finish(&mut up);
}

#[test]
fn the_last_error_comes_out_of_idle_partitions_and_the_lag_falls_to_nothing() {
    let mut site = Site::new(4);
    site.world.append(0, span("a1", 1, "first", "") + &span("b2", 1, "healthy", ""));
    site.world.append(2, span("a1", 2, "last", "error=1"));
    site.send();
    let mut up = site.up_live("--collectors 3 --group watchers");
    assert_eq!(count_traces(&site.world.await_all_traces(&mut up)), 1);
    up.runs_until("no lag", || site.group("watchers") == [(2, 0), (0, 0), (1, 0), (0, 0)]);
    assert_eq!(site.group("watchers-needed")[0], (0, 2), "the lookback still needs them");
    site.finish(&mut up);
}

#[test]
fn status_counts_what_is_unread_in_offsets_and_show_searches_the_topic() {
    let mut site = Site::new(2);
    site.world.append(1, span("a1", 1, "fine", ""));
    site.send();
    let _up = site.up_live("--reach 100 --collectors 2");
    let producer = site.producer(&[]);
    // Far more than is read ahead of a silent partition.
    (0..400).for_each(|_| put(&producer, 1, "\n".repeat(10_000).as_bytes()));
    producer.flush(PATIENCE).unwrap();
    let status = site.world.await_status("the lag", |status| {
        let [read, unread] = ["read", "unread"].map(|name| status["streams"][1][name].as_u64());
        read.zip(unread).is_some_and(|(read, unread)| unread > 0 && read + unread == 401)
    });
    assert_eq!(status["unread_unit"], "offsets");
    let mut show = site.etg("show a1 --json");
    show.exits();
    assert!(String::from_utf8(show.stdout()).unwrap().contains("healthy_so_far"));
}

#[test]
fn a_topic_that_outgrows_an_assemblers_memory_halts_it_and_loses_nothing() {
    let (mut site, flags) = (Site::new(1), "--reach-time 1s --collectors 1 --assemblers 1");
    let mut up = site.up_live(&format!("{flags} --assembler-memory 64MiB"));
    site.world.append(0, span("a1", 1, "before", "error=1"));
    site.send();
    site.world.await_all_traces(&mut up);
    site.kafka.tool("TopicCommand", &["--alter", "--topic", TOPIC, "--partitions", "513"]).unwrap();
    let complaint = up.fails();
    assert!(complaint.contains("513 streams") && complaint.contains("1MiB more"), "{complaint}");

    site.world.append(0, span("b2", 1, "after", "error=1"));
    site.send();
    site.finish(&mut site.up(&format!("{flags} --assembler-memory 65MiB")));
}

#[test]
fn partitions_that_are_added_are_taken_in() {
    let mut site = Site::new(2);
    let mut up = site.up_live("--reach-time 2s --collectors 3");
    site.world.append(0, span("a1", 1, "before", "error=1"));
    site.send();
    site.world.await_all_traces(&mut up);

    site.kafka.tool("TopicCommand", &["--alter", "--topic", TOPIC, "--partitions", "4"]).unwrap();
    (site.world.stream_count, site.sent_bytes) = (4, [site.sent_bytes, vec![0, 0]].concat());
    fs::write(site.world.stream(2), span("b2", 2, "new", "")).unwrap();
    fs::write(site.world.stream(3), span("c3", 2, "new", "error=1")).unwrap();
    site.send();
    site.world.append(0, span("b2", 1, "old", "error=1"));
    site.send();
    site.world.await_all_traces(&mut up);
    drop(up);
    site.world.kill_everything();
    site.finish(&mut site.up("--reach-time 2s --collectors 5"));
}

#[test]
fn collectors_share_a_partition_and_fetch_it_about_once() {
    for (batch_bytes, codec) in [("16384", "none"), ("600000", "none"), ("100000", "zstd")] {
        let mut site = Site::new(1);
        Traffic { reach: 100, failing_one_in: 50, span_bytes: 400 }.append(&site.world, 0..400_000);
        site.send_with(&site.producer(&[("batch.size", batch_bytes), ("compression.type", codec)]));
        let before = site.kafka.written_bytes().unwrap();
        site.finish(&mut site.up(BY_LINES));
        let fetched = site.kafka.written_bytes().unwrap() - before;
        let times = fetched as f64 / site.kafka.topic_bytes(TOPIC).unwrap() as f64;
        eprintln!("batches of {batch_bytes} bytes, compression {codec}: fetched {times:.3} times");
        assert!((0.99..=1.3).contains(&times));
    }
}

#[test]
fn spans_that_are_no_longer_held_are_fetched_alone() {
    let mut site = Site::new(1);
    site.world.append(0, span("a1", 1, "early", ""));
    Traffic { reach: 100, failing_one_in: u64::MAX, span_bytes: 400 }
        .append(&site.world, 0..200_000);
    site.world.append(0, span("a1", 2, "late", "error=1"));
    site.send_with(&site.producer(&[("batch.size", "100000")]));
    let before = site.kafka.written_bytes().unwrap();
    let output = site.finish(&mut site.up("--collectors 1 --memory 64MiB"));
    assert_eq!(count_traces(&output), 1);
    let fetched = site.kafka.written_bytes().unwrap() - before;
    assert!(fetched < site.kafka.topic_bytes(TOPIC).unwrap() * 21 / 20);
}

/// The smallest budget holds few of the bytes, so most spans are picked out of records fetched again.
#[test]
fn generated_otlp_is_right_with_and_without_its_bytes_at_hand() {
    for (input, memory) in [("otlp-proto", "64MiB"), ("otlp-json", "512MB")] {
        let site = Site::new(2);
        let traffic = format!("--format {input} --streams 2 --spans 200000 --failing 0.05");
        site.world.etg(&format!("generate {} {traffic}", site.address())).succeeds();
        let flags = format!("--input {input} --memory {memory} --collectors 2 --stop-at-end");
        site.etg(&format!("up --run-dir run {flags}")).succeeds();
        // What comes after the end is no business of the store's.
        site.world.etg(&format!("generate {} {traffic} --seed 2", site.address())).succeeds();
        let verdict = String::from_utf8(site.etg("verify").succeeds().stdout()).unwrap();
        assert!(
            verdict.contains("hold 200000 spans") && verdict.contains("is complete"),
            "{verdict}"
        );
    }
}

#[test]
fn a_compacted_topic_gets_a_warning_in_the_log_and_in_the_status() {
    for (policy, warnings) in [("delete", 0), ("[compact,delete]", 1)] {
        let site = Site::new(1);
        site.kafka.configure("--topic", TOPIC, &format!("cleanup.policy={policy}")).unwrap();
        let mut up = site.up_live(BY_LINES);
        // The leader has long asked for the policy when it first publishes its offsets.
        wait_for("published offsets", || site.group("etg").pop());
        site.world.await_status("the warnings", |status| {
            status["warnings"].as_array().unwrap().len() == warnings
        });
        for text in [up.stderr(), site.world.status_text()] {
            assert_eq!(text.matches("The topic is compacted").count(), warnings, "{text}");
        }
        site.finish(&mut up);
    }
}

#[test]
fn a_record_of_indented_json_is_one_request_and_an_ignored_setting_is_named() {
    let site = Site::new(1);
    let request = |trace| {
        let record = crate::otlp::record(
            etg_span::Format::OtlpJson,
            &[crate::otlp::span(trace, 1, "failing", true)],
        );
        serde_json::from_slice::<serde_json::Value>(&record).unwrap()
    };
    let producer = site.producer(&[]);
    put(&producer, 0, format!("{:#}", request(1)).as_bytes());
    put(&producer, 0, format!("{}\n{}", request(2), request(3)).as_bytes());
    producer.flush(PATIENCE).unwrap();
    fs::write(site.world.path("kafka.properties"), "client.id=a").unwrap();
    let flags = "--input otlp-json --stop-at-end --collectors 1 --kafka-config kafka.properties";
    let log = site.etg(&format!("up --run-dir run {flags}")).succeeds().stderr();
    assert!(
        log.contains("ignores the Kafka settings client.id") && !log.contains("malformed"),
        "{log}"
    );
    let verdict = String::from_utf8(site.etg("verify").succeeds().stdout()).unwrap();
    assert!(verdict.contains("3 traces output, 3 expected"), "{verdict}");
}

#[test]
fn a_store_of_version_13_reads_a_record_of_over_16_mib_by_todays_rules() {
    let (site, format) = (Site::new(1), etg_span::Format::OtlpProto);
    site.etg("init").succeeds();
    let path = site.world.path("store/manifest");
    let json = zstd::decode_all(fs::File::open(&path).unwrap()).unwrap();
    let mut manifest: serde_json::Value = serde_json::from_slice(&json).unwrap();
    manifest["format"] = 13.into();
    fs::write(path, etg_store::Envelope::of_json(&manifest).bytes()).unwrap();
    let producer =
        site.producer(&[("compression.type", "zstd"), ("message.max.bytes", "30000000")]);
    put(&producer, 0, format.split_first(&crate::otlp::long_record(format)).unwrap().0);
    producer.flush(PATIENCE).unwrap();
    let log = site.etg("up --run-dir run --collectors 1 --stop-at-end").succeeds().stderr();
    assert!(!log.contains("longer than 16777216 bytes"), "{log}");
    let verdict = String::from_utf8(site.etg("verify").succeeds().stdout()).unwrap();
    assert!(!verdict.contains(" 0 expected"), "{verdict}");
}

/// It compresses so well that a broker takes it by default.
#[test]
fn a_record_of_over_16_mib_marks_the_traces_near_it_and_shows_in_the_status() {
    let site = Site::new(1);
    let request = |trace, name: &str| {
        let span = crate::otlp::span(trace, name.len() as u64, name, true);
        crate::otlp::record(etg_span::Format::OtlpProto, &[span]).split_off(4)
    };
    let producer =
        site.producer(&[("compression.type", "zstd"), ("message.max.bytes", "20000000")]);
    let garbled = crate::otlp::garbled_giant(etg_span::Format::OtlpProto).split_off(4);
    for record in [request(1, "before"), garbled, request(2, "after")] {
        put(&producer, 0, &record);
        producer.flush(PATIENCE).unwrap();
    }
    let mut up = site.etg("up --run-dir run --collectors 1 --reach-time 300ms");
    up.runs_until("nodes.json", || site.world.path("run/nodes.json").exists());
    site.world.await_warning("could not be used");
    let status = site.world.await_status("both traces", |it| it["counts"]["traces"] == 2);
    assert_eq!(status["counts"]["reasons"]["near_gap"], 2, "{status}");
    assert!(up.stderr().contains("longer than 16777216 bytes"), "{}", up.stderr());
}

#[test]
fn a_record_of_over_a_million_spans_loses_none() {
    let site = Site::new(1);
    let span = |it: u128| crate::otlp::span(1 + it % 550_000, it as u64, "", it % 550_000 < 100);
    let spans = Vec::from_iter((0..1_100_000).map(span));
    let producer =
        site.producer(&[("compression.type", "zstd"), ("message.max.bytes", "50000000")]);
    put(&producer, 0, &crate::otlp::record(etg_span::Format::OtlpProto, &spans)[4..]);
    producer.flush(PATIENCE).unwrap();
    site.etg("up --run-dir run --collectors 2 --reach-time 300ms --hold 0s --stop-at-end")
        .succeeds();
    assert_eq!(site.world.json("status")["counts"]["traces"], 100);
    site.etg("verify").succeeds();
}

#[test]
fn a_record_of_over_16_mib_that_has_many_spans_loses_none() {
    use etg_span::Format;

    use crate::otlp::{long_record, record, span};

    for format in [Format::OtlpProto, Format::OtlpJson] {
        let site = Site::new(1);
        let producer =
            site.producer(&[("compression.type", "zstd"), ("message.max.bytes", "30000000")]);
        let [before, after] = [1, 20_000].map(|it| record(format, &[span(it, 0, "short", true)]));
        for framed in [before, long_record(format), after] {
            put(&producer, 0, format.split_first(&framed).unwrap().0);
        }
        producer.flush(PATIENCE).unwrap();
        let flags = format!("--input {format} --collectors 1 --memory 64MiB --stop-at-end");
        let log = site.etg(&format!("up --run-dir run {flags}")).succeeds().stderr();
        assert!(!log.contains("malformed"), "{log}");
        site.world.stored("part").iter().for_each(|part| fs::remove_file(part).unwrap());
        site.etg("repair").succeeds();
        let verdict = String::from_utf8(site.etg("verify").succeeds().stdout()).unwrap();
        assert!(
            verdict.contains("hold 9002 spans") && verdict.contains("is complete"),
            "{verdict}"
        );
    }
}

#[test]
fn a_torn_line_of_json_costs_no_other_line_of_its_record() {
    use crate::otlp::{record, span};

    let site = Site::new(1);
    let line = |trace| record(etg_span::Format::OtlpJson, &[span(trace, 1, "op", true)]);
    let (producer, torn) = (site.producer(&[]), line(u128::MAX));
    let cuts = 1..torn.trim_ascii_end().len();
    for cut in cuts.clone() {
        put(&producer, 0, &[&torn[..cut], b"\n", &line(cut as u128)].concat());
    }
    producer.flush(PATIENCE).unwrap();
    site.etg("up --run-dir run --input otlp-json --collectors 1 --stop-at-end").succeeds();
    let verdict = String::from_utf8(site.etg("verify").succeeds().stdout()).unwrap();
    assert!(verdict.contains(&format!("{0} traces output, {0} expected", cuts.len())), "{verdict}");
}

#[test]
fn an_unkept_trace_is_read_from_the_topic() {
    let mut site = Site::new(2);
    let _up = site.up_live("--collectors 1 --reach-time 1s --lookback 30m");
    site.world.append(0, "a|1|1|0|9|web|browse|h|\nb|1|1|0|9|web|browse|h|\n");
    site.world.append(1, "a|2|2|1|5|db|select|h|\n");
    site.send();
    let streams = format!("--streams kafka://{}/spans", site.kafka.bootstrap_in_touch());
    crate::query::recent::assert_is_read_from_the_streams(&site.world, &streams);
}

#[test]
fn indented_json_is_read_however_it_begins() {
    use crate::otlp::{record, span};

    let site = Site::new(1);
    let indented = |trace| {
        let line = record(etg_span::Format::OtlpJson, &[span(trace, 1, "op", true)]);
        format!("{:#}\n", serde_json::from_slice::<serde_json::Value>(&line).unwrap())
    };
    let producer = site.producer(&[]);
    for value in [
        format!("\u{feff}{}", indented(1)),
        indented(2).replacen("{\n  ", "{", 1),
        indented(3) + &indented(4),
    ] {
        put(&producer, 0, value.as_bytes());
    }
    producer.flush(PATIENCE).unwrap();
    site.etg("up --run-dir run --input otlp-json --collectors 1 --stop-at-end").succeeds();
    let verdict = String::from_utf8(site.etg("verify").succeeds().stdout()).unwrap();
    assert!(verdict.contains("4 traces output, 4 expected"), "{verdict}");
}

#[test]
fn json_is_read_wherever_its_newlines_are() {
    use crate::otlp::{record, span};

    let line = |traces: std::ops::Range<u128>| {
        let spans = Vec::from_iter(traces.map(|it| span(it, 1, "op", true)));
        String::from_utf8(record(etg_span::Format::OtlpJson, &spans)).unwrap()
    };
    let indented = |it: String| format!("{:#}\n", it.parse::<serde_json::Value>().unwrap());
    let (site, torn) = (Site::new(1), &indented(line(9_000..9_001))[..60]);
    let producer = site.producer(&[("compression.type", "zstd")]);
    for value in [
        line(1..2_001).replace("},{", "},\n{"),
        line(2_001..2_002)
            + &indented(line(2_002..2_003))
            + torn
            + "\n"
            + &indented(line(2_003..2_004)),
    ] {
        put(&producer, 0, value.as_bytes());
    }
    producer.flush(PATIENCE).unwrap();
    site.etg("up --run-dir run --input otlp-json --collectors 1 --stop-at-end").succeeds();
    let verdict = String::from_utf8(site.etg("verify").succeeds().stdout()).unwrap();
    assert!(verdict.contains("2003 traces output, 2003 expected"), "{verdict}");
}

#[test]
fn a_long_line_is_read_between_others_of_its_record() {
    use etg_span::Format::OtlpJson;

    use crate::giant_spans::{assert_has_giants, request_with_giants};
    use crate::otlp::{record, span};

    let site = Site::new(1);
    let producer =
        site.producer(&[("compression.type", "zstd"), ("message.max.bytes", "60000000")]);
    let [before, after, last] = [4, 5, 6].map(|it| record(OtlpJson, &[span(it, 0, "short", true)]));
    put(&producer, 0, &[before, request_with_giants(OtlpJson), b"\n".into(), after].concat());
    put(&producer, 0, &last);
    producer.flush(PATIENCE).unwrap();
    site.etg("up --run-dir run --input otlp-json --collectors 1 --memory 64MiB --stop-at-end")
        .succeeds();
    site.world.stored("part").iter().for_each(|part| fs::remove_file(part).unwrap());
    site.etg("repair").succeeds();
    assert_has_giants(&site.world);
    let verdict = String::from_utf8(site.etg("verify").succeeds().stdout()).unwrap();
    assert!(verdict.contains("6 traces output, 6 expected"), "{verdict}");
}
