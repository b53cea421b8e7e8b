//! Secrets that are given in the wrong place, and settings that would protect less than they seem to.

use std::fs;
use std::io::Write;
use std::net::TcpListener;
use std::time::UNIX_EPOCH;

use openssl::ssl::{SslAcceptor, SslFiletype, SslMethod};

use crate::harness::World;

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
