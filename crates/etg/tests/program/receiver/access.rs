//! TLS, tokens and client certificates, and replacing them while the receiver runs.

use std::fs;

use reqwest::blocking::Client;
use reqwest::{Certificate, Identity};

use super::{PROTOBUF, Receiver, TLS_FLAGS, failure, protobuf};
use crate::harness::{World, wait_for};

const TOKENS: [&str; 2] = ["the-first-token-0123", "the-second-token-012"];
const EXPIRY: &str = r#"etg_certificate_expiry_timestamp_seconds{file="tls/tls.crt"}"#;

/// A client that trusts the authority in the folder `authority`, and may have a certificate.
fn client(world: &World, authority: &str, identity: Option<&str>) -> Client {
    let read = |folder, file| fs::read(world.path(folder).join(file)).unwrap();
    let authority = Certificate::from_pem(&read(authority, "ca.crt")).unwrap();
    let mut client = Client::builder().no_proxy().tls_certs_only([authority]);
    if let Some(folder) = identity {
        let pem = [read(folder, "tls.key"), read(folder, "tls.crt")].concat();
        client = client.identity(Identity::from_pem(&pem).unwrap());
    }
    client.resolve("etg-node", ([127, 0, 0, 1], 0).into()).build().unwrap()
}

/// The status of the reply, or `None` if there is none.
fn send(client: &Client, receiver: &Receiver, token: &str) -> Option<u16> {
    let url = format!("https://{}/v1/traces", receiver.address.replace("127.0.0.1", "etg-node"));
    let post = client.post(url).header("content-type", PROTOBUF).bearer_auth(token);
    Some(post.body(protobuf(failure(1))).send().ok()?.status().as_u16())
}

#[test]
fn off_loopback_it_needs_tls_and_authentication_or_the_word_to_do_without() {
    let world = World::new(0);
    for flags in ["", TLS_FLAGS, "--otlp-token-file token"] {
        let log =
            world.etg(&format!("receiver --store store --listen-otlp 0.0.0.0:0 {flags}")).fails();
        assert!(log.contains("is not loopback") && log.contains("--no-tls"), "{log}");
    }
}

#[test]
fn a_client_needs_a_certificate_of_the_given_authority() {
    let world = World::new(0);
    for folder in ["tls", "clients"] {
        world.etg(&format!("certs {folder}")).succeeds();
    }
    let receiver = Receiver::start(&world, &format!("{TLS_FLAGS} --otlp-client-ca clients/ca.crt"));
    let status = |identity| send(&client(&world, "tls", identity), &receiver, "");
    assert_eq!([None, Some("tls"), Some("clients")].map(status), [None, None, Some(200)]);
}

#[test]
fn the_certificate_and_the_tokens_are_replaced_without_a_restart() {
    let world = World::new(0);
    world.etg("certs tls --days 1").succeeds();
    world.etg("certs new --days 11").succeeds();
    fs::write(world.path("token"), TOKENS[0]).unwrap();
    let receiver = Receiver::start(&world, &format!("{TLS_FLAGS} --otlp-token-file token"));
    let statuses = |client: &Client| TOKENS.map(|token| send(client, &receiver, token));
    assert_eq!(statuses(&client(&world, "tls", None)), [Some(200), Some(401)]);
    let first_expiry = receiver.metric(EXPIRY);

    fs::rename(world.path("new/tls.crt"), world.path("tls/tls.crt")).unwrap();
    wait_for("the complaint", || receiver.process.stderr().contains("keeping").then_some(()));
    assert_eq!(statuses(&client(&world, "tls", None)), [Some(200), Some(401)]);
    assert_eq!(receiver.metric(EXPIRY), first_expiry, "the former certificate is still in force");

    fs::write(world.path("token"), format!("{}\n", TOKENS[1])).unwrap();
    fs::rename(world.path("new/tls.key"), world.path("tls/tls.key")).unwrap();
    wait_for("the new expiry", || (receiver.metric(EXPIRY) > first_expiry).then_some(()));
    assert_eq!(((receiver.metric(EXPIRY) - first_expiry) / 86_400.0).round(), 10.0);
    assert_eq!(statuses(&client(&world, "new", None)), [Some(401), Some(200)]);
}

#[test]
fn a_token_that_is_removed_stops_working_whatever_else_is_wrong() {
    let world = World::new(0);
    for folder in ["tls", "new"] {
        world.etg(&format!("certs {folder}")).succeeds();
    }
    fs::write(world.path("token"), TOKENS[0]).unwrap();
    let receiver = Receiver::start(&world, &format!("{TLS_FLAGS} --otlp-token-file token"));
    let client = client(&world, "tls", None);
    let after = |tokens: &str, statuses: [u16; 2]| {
        let log_bytes = receiver.process.stderr().len();
        fs::write(world.path("token"), tokens).unwrap();
        let has_reloaded = || receiver.process.stderr()[log_bytes..].contains("credentials");
        wait_for("the reload", || has_reloaded().then_some(()));
        assert_eq!(TOKENS.map(|token| send(&client, &receiver, token)), statuses.map(Some));
    };
    after("", [401, 401]);
    after(&format!("short\n{}", TOKENS[0]), [200, 401]);
    fs::rename(world.path("new/tls.key"), world.path("tls/tls.key")).unwrap();
    wait_for("the complaint", || receiver.process.stderr().contains("keeping").then_some(()));
    after(TOKENS[1], [401, 200]);
    fs::write(world.path("token"), b"# r\xe9voqu\xe9").unwrap();
    wait_for("the token to fail", || (send(&client, &receiver, TOKENS[1])? == 401).then_some(()));
}
