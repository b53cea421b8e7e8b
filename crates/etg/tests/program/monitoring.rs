//! Metrics, probes and logs, and what is shipped in `deploy/monitoring`, with a real Prometheus.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::path::{Path, PathBuf};

use etg_harness::{Prometheus, free_port, promtool, run};
use serde_json::Value;

use crate::harness::{SMALL_BUDGET_BYTES, Traffic, World, http_get, span, wait_for};
use crate::receiver::{Receiver, TLS_FLAGS};

fn shipped(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy/monitoring").join(name)
}

/// The words of `text` that name a metric of ours.
fn metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_' && c != ':');
    words.filter(|word| word.starts_with("etg_") || word.starts_with("process_")).collect()
}

#[test]
fn every_alert_passes_its_test_and_has_a_runbook_entry() {
    run(promtool().unwrap().args(["check", "config"]).arg(shipped("prometheus.yml"))).unwrap();
    run(promtool().unwrap().args(["test", "rules"]).arg(shipped("alerts.test.yml"))).unwrap();
    let [rules, tests, runbook] = ["alerts.yml", "alerts.test.yml", "../../docs/monitoring.md"]
        .map(|name| fs::read_to_string(shipped(name)).unwrap());
    for alert in rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(tests.contains(&format!("- alertname: {alert}\n")), "{alert} never fires");
        assert!(runbook.contains(&format!("### {alert}\n")), "{alert} has no entry");
    }
}

#[test]
fn prometheus_scrapes_a_cluster_fills_the_dashboard_and_alerts_on_a_silent_stream() {
    let world = World::new(2);
    fs::write(world.path("streams/\"odd\\\u{1b}\n.log"), "\n".repeat(9000)).unwrap();
    let _up = world.up_live("--collectors 3 --reach 100");
    Traffic::SMALL.append(&world, 0..5000);
    let [config, rules, dashboard, guide, runbook] =
        ["prometheus.yml", "alerts.yml", "dashboard.json", "README.md", "../../docs/monitoring.md"]
            .map(|name| fs::read_to_string(shipped(name)).unwrap());
    fs::write(world.path("alerts.yml"), &rules).unwrap();
    // The cluster reads files, so the receivers' panels need a job of their own.
    let elsewhere = World::new(0);
    elsewhere.etg("certs tls").succeeds();
    let receiver = Receiver::start(&elsewhere, TLS_FLAGS);
    let targets = format!("[{{targets: ['{}']}}]", receiver.metrics_address);
    let config = format!("{config}  - {{job_name: receiver, static_configs: {targets}}}\n");
    let prometheus = Prometheus::start(&config.replace("15s", "1s"), &world.path("")).unwrap();
    let query = |query: &str| {
        let url = format!("http://127.0.0.1:{}/api/v1/query", prometheus.port);
        let request = ureq::get(url).query("query", query).config().proxy(None).build();
        let mut reply = request.call().unwrap_or_else(|error| panic!("{query}: {error}"));
        reply.body_mut().read_json::<Value>().unwrap()["data"]["result"].as_array().unwrap().len()
    };
    let await_series = |text: &str| wait_for(text, || (query(text) > 0).then_some(()));
    await_series("count(up == 1) == 6 and count(etg_spans_total) == 3");

    let panels: Value = serde_json::from_str(&dashboard).unwrap();
    for panel in panels["panels"].as_array().unwrap() {
        for target in panel["targets"].as_array().unwrap() {
            let text = target["expr"].as_str().unwrap();
            let job = if text.contains("etg_receiver_") { "receiver" } else { "etg" };
            await_series(&text.replace("$job", job).replace("$__rate_interval", "10s"));
        }
    }
    let (_, page) = http_get(&world.assemblers()[0].metrics, "/metrics").unwrap();
    let (_, of_collector) = http_get(&world.collectors()[0].metrics, "/metrics").unwrap();
    let page = page + &of_collector + &receiver.metrics();
    let samples: String =
        page.split_inclusive('\n').filter(|line| !line.starts_with('#')).collect();
    // A topic has the first in place of its twin in bytes, and only a log of requests has the others.
    let of_other_streams = [
        "etg_stream_unread_offsets",
        "etg_collector_fetches_total",
        "etg_collector_fetched_bytes_total",
    ];
    let served = &metric_names(&samples) | &of_other_streams.into();
    assert_eq!(metric_names(&guide), served);
    let used = &(&metric_names(&rules) | &metric_names(&dashboard)) | &metric_names(&runbook);
    assert!(used.is_subset(&served), "{:?} are not served", &used - &served);

    // The last errors are within the reach of where the streams fell silent.
    await_series(r#"ALERTS{alertname="EtgErrorsWaiting"}"#);
    assert_eq!(query(r#"ALERTS{alertname!="EtgErrorsWaiting", severity="page"}"#), 0);
}

#[test]
fn a_node_is_alive_at_once_and_ready_when_it_has_its_store() {
    let world = World::new(1);
    let address = format!("127.0.0.1:{}", free_port().unwrap());
    let flags = format!("--listen 127.0.0.1:0 --metrics {address} --follow");
    let mut collector = world.etg(&format!("collector --streams streams --store store {flags}"));
    let code = |path| http_get(&address, path).map(|(code, _)| code);
    collector.runs_until("health", || code("/healthz") == Some(200));
    assert_eq!(["/readyz", "/metrics", "/"].map(code), [503, 200, 404].map(Some));
    world.etg("init --streams streams --store store").succeeds();
    collector.runs_until("readiness", || code("/readyz") == Some(200));
}

#[test]
fn an_exporter_is_ready_when_it_has_its_store_even_if_its_backend_is_down() {
    for target in ["otlp --to http://127.0.0.1:PORT", "kafka --to kafka://127.0.0.1:PORT/errors"] {
        let world = World::new(1);
        let address = format!("127.0.0.1:{}", free_port().unwrap());
        let target = target.replace("PORT", &free_port().unwrap().to_string());
        let mut exporter = world.etg(&format!("export {target} --store store --probes {address}"));
        let code = |path| http_get(&address, path).map(|(code, _)| code);
        exporter.runs_until("health", || code("/healthz") == Some(200));
        assert_eq!(["/readyz", "/metrics"].map(code), [503, 404].map(Some));
        world.etg("init --streams streams --store store").succeeds();
        exporter.runs_until("readiness", || code("/readyz") == Some(200));
    }
}

fn open_files(pid: u32) -> Vec<String> {
    let links = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten();
    links.map(|link| fs::read_link(link.path()).unwrap_or_default().display().to_string()).collect()
}

#[test]
fn hostile_clients_neither_swell_a_node_nor_keep_others_out() {
    let world = World::new(1);
    let mut up = world.up_live("--collectors 1 --memory 64MiB --reach 100");
    let collector = &world.collectors()[0];
    let long_header = format!("GET /metrics HTTP/1.1\r\nx: {}", "x".repeat(1 << 20));
    let long_body = "GET /metrics HTTP/1.1\r\ncontent-length: 99999999999\r\n\r\nxxxx";
    let requests = ["", "GET /metr", &long_header, long_body, "\0\u{1}\r\n\r\n"];
    let mut sockets = Vec::new();
    for request in requests.iter().cycle().take(400) {
        let mut socket = TcpStream::connect(&collector.metrics).unwrap();
        socket.set_nonblocking(true).unwrap();
        // It may be refused, or fill the socket.
        _ = socket.write(request.as_bytes());
        sockets.push(socket);
    }
    Traffic::SMALL.append(&world, 0..5000);
    world.await_traces(&mut up, 1);
    assert_eq!(http_get(&collector.metrics, "/healthz").unwrap().0, 200);
    assert!(collector.peak_memory_bytes().unwrap() < SMALL_BUDGET_BYTES);
    // The Kafka clients of other tests leave pipes open for all our children, and for theirs.
    let (mut files, inherited) = (open_files(collector.pid), open_files(up.pid()));
    files.retain(|file| !(file.starts_with("pipe:") && inherited.contains(file)));
    assert!(files.len() < 64, "it holds {files:?}");
    world.finish(&mut up);
}

#[test]
fn the_log_can_be_json_with_fields_and_keeps_to_its_level() {
    let world = World::new(2);
    world.append(1, span("a", 1, "pay", "error=1") + "malformed\n");
    let log = |flags: &str| -> Vec<Value> {
        _ = fs::remove_dir_all(world.path("store"));
        let log =
            world.up(&format!("--collectors 2 --log-format json {flags}")).succeeds().stderr();
        log.lines().map(|line| serde_json::from_str(line).expect(line)).collect()
    };
    let lines = log("--log-level debug");
    let malformed = lines.iter().find(|line| line["stream"] == "s01.log").unwrap();
    assert_eq!((&malformed["position"], &malformed["level"]), (&1.into(), &"warn".into()));
    assert!(malformed["node"].as_str().unwrap().starts_with("assembler"));
    assert!(lines.iter().any(|line| line["window"] == 0));
    assert!(log("--log-level warn").iter().all(|line| line["level"] == "warn"));
}

#[test]
fn the_metrics_are_in_the_format_that_the_scraper_accepts() {
    let world = World::new(1);
    let _up = world.up_live("--collectors 1");
    let url = format!("http://{}/metrics", world.nodes()[0].metrics);
    for (accept, kind, family) in [
        ("*/*", "text/plain; version=0.0.4", "etg_calls_total"),
        (
            "application/openmetrics-text;version=1.0.0,*/*;q=0.1",
            "application/openmetrics-text",
            "etg_calls",
        ),
    ] {
        let request = || ureq::get(&url).header("accept", accept).config().proxy(None).build();
        let mut reply = wait_for("the metrics", || request().call().ok());
        assert!(reply.headers()["content-type"].to_str().unwrap().starts_with(kind));
        let page = reply.body_mut().read_to_string().unwrap();
        assert!(page.contains(&format!("# TYPE {family} counter\netg_calls_total{{")), "{page}");
        assert_eq!(page.ends_with("# EOF\n"), accept != "*/*");
    }
}
