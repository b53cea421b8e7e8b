//! Secrets that are given in the wrong place, and settings that would protect less than they seem to.

use std::fs;
use std::io::Write;
use std::net::TcpListener;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use etg_harness::S3;
use openssl::ssl::{SslAcceptor, SslFiletype, SslMethod};

use crate::export::receiver::{Answer, Receiver};
use crate::harness::{Flavour, MockBucket, Sender, World, http_get};
use crate::redaction::with_frames_decompressed;

const SECRET: &str = "hush-hush";

#[test]
fn a_secret_in_the_wrong_place_is_refused_and_not_shown() {
    let world = World::new(1);
    world.run("--collectors 1");
    let url = format!("https://me:{SECRET}@127.0.0.1:1");
    let to_kafka = "export kafka --store store --to kafka://127.0.0.1:1/errors";
    for (command, variable, value, reason) in [
        (to_kafka, "ETG_KAFKA_PASWORD", SECRET, "pasword"),
        (to_kafka, "ETG_KAFKA_SECURITY_PROTOCOL", SECRET, "security.protocol"),
        (to_kafka, "ETG_KAFKA_SSL_KEY_PASSWORD", SECRET, "set security.protocol"),
        ("cat --store s3://traces/errors", "AWS_ENDPOINT_URL_S3", &url, "holds credentials"),
        ("export otlp --store store", "OTEL_EXPORTER_OTLP_ENDPOINT", &url, "not in the URL"),
        ("export otlp --store store", "OTEL_EXPORTER_OTLP_ENDPOINT", &url[8..], "not in the URL"),
        ("query", "ETG_NOTIFY_WEBHOOK", &format!("chat.example/{SECRET}"), "--notify-webhook"),
    ] {
        let refusal = world.etg_with(command, &[(variable, value)]).fails();
        assert!(refusal.contains(reason) && !refusal.contains(SECRET), "{refusal}");
    }
    let mut help = world.etg_with("export otlp --help", &[("OTEL_EXPORTER_OTLP_ENDPOINT", &url)]);
    assert!(!String::from_utf8(help.succeeds().stdout()).unwrap().contains(SECRET));
}

#[test]
fn the_page_of_a_run_gets_every_destination_but_not_on_its_command_line() {
    let (world, inbox) = (World::new(1), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = inbox.local_addr().unwrap();
    let file = format!(
        "notify-webhook = ['http://{address}/a/{SECRET}', 'http://{address}/b,c?key={SECRET}']\n\
         notify-alertmanager = ['http://me:{SECRET}@{address}']"
    );
    fs::write(world.path("etg.toml"), file).unwrap();
    let mut up = world.up_live("--collectors 1 --reach 0 --page 127.0.0.1:0 --config etg.toml");
    let mut places =
        Vec::from_iter(world.processes().iter().map(|it| format!("/proc/{it}/cmdline").into()));
    assert!(places.len() > 1);
    places.push(world.path("run/nodes.json"));
    for text in places.iter().map(|path| fs::read_to_string(path).unwrap()) {
        assert!(!text.contains(SECRET), "{text}");
    }
    // A failure that is new and frequent is an incident, of which each destination's ledger takes note.
    let micros = UNIX_EPOCH.elapsed().unwrap().as_micros();
    let line = |trace: u128, cause| {
        let start = micros + trace.min(600) * 1_000_000;
        format!("{trace:x}|{start}|1|0|5|pay|charge|h|error=1&exception.type={cause}\n")
    };
    world.append(
        0,
        String::from_iter((1..800).map(|it| line(it, if it < 600 { "Usual" } else { "New" }))),
    );
    up.runs_until("a ledger for each destination", || {
        fs::read_dir(world.path("store/notifications")).is_ok_and(|it| it.count() >= 3)
    });
    assert!(!up.stderr().contains(SECRET));
}

#[test]
fn a_broker_needs_its_own_name_from_the_authority_that_was_given() {
    let world = World::new(1);
    for folder in ["ours", "public"] {
        world.etg(&format!("certs {folder}")).succeeds();
    }
    let mut tls = SslAcceptor::mozilla_intermediate_v5(SslMethod::tls()).unwrap();
    tls.set_certificate_chain_file(world.path("public/tls.crt")).unwrap();
    tls.set_private_key_file(world.path("public/tls.key"), SslFiletype::PEM).unwrap();
    let (tls, broker) = (tls.build(), TcpListener::bind("127.0.0.1:0").unwrap());
    let init = format!(
        "init --streams kafka://{}/spans --store store --kafka-config kafka",
        broker.local_addr().unwrap()
    );
    std::thread::spawn(move || {
        let accepted = broker.incoming().flatten().filter_map(|socket| tls.accept(socket).ok());
        accepted.for_each(|mut socket| _ = socket.write_all(b"hello"));
    });
    let any_name = "ssl.endpoint.identification.algorithm=none";
    for (authority, more, is_trusted) in
        [("public", any_name, true), ("public", "", false), ("ours", any_name, false)]
    {
        let settings = format!("security.protocol=ssl\nssl.ca.location={authority}/ca.crt\n{more}");
        fs::write(world.path("kafka"), settings).unwrap();
        let log = world.etg_with(&init, &[("SSL_CERT_FILE", "public/ca.crt")]).fails();
        assert_eq!(!log.contains("certificate verify failed"), is_trusted, "{authority}: {log}");
    }
}

/// Kafka's passwords have such a test in `kafka::security`.
#[test]
fn no_credential_of_a_running_cluster_is_in_a_command_line_a_log_a_status_a_metric_or_a_shared_file()
 {
    let (mut world, sender) = (World::new(0), Sender::new());
    let bucket = MockBucket::start(Flavour::NoBulkDelete);
    // Its refusals give the exporter something to log and to report.
    let backend =
        Receiver::start(|calls, _| if calls < 2 { Answer::Unavailable } else { Answer::Accept });
    let secrets = [
        ("AWS_SECRET_ACCESS_KEY", SECRET.into()),
        ("AWS_SESSION_TOKEN", SECRET.into()),
        ("AWS_DISABLE_BULK_DELETE", "true".into()),
        ("OTEL_EXPORTER_OTLP_HEADERS", format!("api-key={SECRET}")),
        ("OTEL_EXPORTER_OTLP_PROTOCOL", "http".into()),
    ];
    world.use_store("store", [&S3::variables(bucket.port())[..], &secrets].concat());
    let (token, to) = (SECRET.repeat(4), format!("127.0.0.1:{}", backend.port));
    let file = format!(
        "forward-to = 'http://{to}/v1/traces?key={SECRET}'\nredact-matches = ['{SECRET}']\n\
         notify-webhook = ['http://{to}/{SECRET}']\nnotify-alertmanager = ['http://me:{SECRET}@{to}']\n\
         redact-by-hash = ['user.id']\nredact-secret-file = 'given/token'\notlp-token-file = 'given/token'"
    );
    fs::create_dir(world.path("given")).unwrap();
    fs::write(world.path("given/etg.toml"), file).unwrap();
    fs::write(world.path("given/token"), &token).unwrap();
    world.etg("certs tls").succeeds();
    let key = fs::read_to_string(world.path("tls/tls.key")).unwrap();
    let flags =
        "--run-dir run --streams s3://traces/log --reach-time 300ms --page 127.0.0.1:0 --tls tls";
    let mut up = world.up_receiving(&sender, &format!("{flags} --config given/etg.toml"));
    up.runs_until("nodes.json", || world.path("run/nodes.json").exists());
    let page = etg_harness::free_address().unwrap();
    let mut query = world.etg(&format!(
        "query --store store --index index --listen {page} --token-file given/token"
    ));
    query.runs_until("the page", || http_get(&page, "/readyz").is_some());

    let span = serde_json::json!({
        "traceId": "01".repeat(16), "spanId": "01".repeat(8), "name": SECRET, "status": {"code": 2},
    });
    let request = serde_json::json!({"resourceSpans": [{"scopeSpans": [{"spans": [span]}]}]});
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    // The receiver that takes its place must have the patterns too, even if someone has tidied the run folder.
    _ = fs::remove_file(world.path("run/redact-matches.toml"));
    let receiver = world.nodes().into_iter().find(|it| it.role == "receiver").unwrap();
    receiver.kill();
    up.runs_until("a new receiver", || world.nodes().iter().all(|it| it.pid != receiver.pid));
    up.runs_until("an acknowledgement", || {
        let post = agent.post(format!("http://{}/v1/traces", sender.address));
        let post = post.header("authorization", format!("Bearer {token}"));
        post.content_type("application/json").send(request.to_string()).is_ok()
    });
    up.runs_until("the trace at the backend", || !backend.taken().is_empty());

    let mut seen = vec![
        up.stdout(),
        format!("{:?}", backend.calls()[0].request).into(),
        world.etg("status --store store --tls tls").exits_with_stdout(),
        world.etg("status --store store --tls tls --json").exits_with_stdout(),
    ];
    seen.extend(world.processes().iter().flat_map(|it| fs::read(format!("/proc/{it}/cmdline"))));
    for node in world.nodes().iter().filter(|it| !it.metrics.is_empty()) {
        seen.push(
            crate::harness::wait_for("metrics", || http_get(&node.metrics, "/metrics")).1.into(),
        );
    }
    // The logs of all processes are among these. The store counts whatever its mode is, as it is copied and shared.
    for entry in walkdir::WalkDir::new(world.path("")).into_iter().flatten() {
        let is_private = entry.metadata().is_ok_and(|it| it.mode() & 0o077 == 0);
        let is_in = |folder| entry.path().starts_with(world.path(folder));
        if is_in("store") || !is_private && !is_in("given") {
            seen.extend(fs::read(entry.path()));
        }
    }
    for text in seen.iter().map(|it| with_frames_decompressed(it)) {
        assert!(!text.contains(SECRET) && !text.contains(key.lines().nth(1).unwrap()), "{text}");
    }
}
