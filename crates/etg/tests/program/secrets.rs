//! Secrets that are given in the wrong place, and settings that would protect less than they seem to.

use std::fs;
use std::io::Write;
use std::net::TcpListener;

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
    ] {
        let refusal = world.etg_with(command, &[(variable, value)]).fails();
        assert!(refusal.contains(reason) && !refusal.contains(SECRET), "{refusal}");
    }
    let mut help = world.etg_with("export otlp --help", &[("OTEL_EXPORTER_OTLP_ENDPOINT", &url)]);
    assert!(!String::from_utf8(help.succeeds().stdout()).unwrap().contains(SECRET));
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
