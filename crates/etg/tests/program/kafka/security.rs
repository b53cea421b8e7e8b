//! TLS and SASL.

use std::fs;
use std::path::Path;

use etg_harness::KafkaOptions;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

use super::{BY_LINES, Site, TOPIC};
use crate::harness::{Process, Traffic, World};

const PASSWORD: &str = "s3cret-of-ours";

/// Writes `ca.pem`, and `key.pem` with a key and its certificate for 127.0.0.1.
fn make_keys(folder: &Path) {
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    authority.distinguished_name.push(DnType::CommonName, "authority");
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
    let (key, host) = (KeyPair::generate().unwrap(), CertificateParams::new(["127.0.0.1".into()]));
    let certificate = host.unwrap().signed_by(&key, &authority).unwrap();
    fs::write(folder.join("ca.pem"), authority.pem()).unwrap();
    fs::write(folder.join("key.pem"), key.serialize_pem() + &certificate.pem()).unwrap();
}

fn secure_site(protocol: &'static str, keys: &Path, more: &str) -> Site {
    make_keys(keys);
    let keys = keys.display();
    let properties = format!(
        "ssl.keystore.type=PEM\nssl.keystore.location={keys}/key.pem
         ssl.truststore.type=PEM\nssl.truststore.location={keys}/ca.pem\n{more}"
    );
    let options =
        KafkaOptions { secure_protocol: Some(protocol), properties, ..Default::default() };
    let mut site = Site::with(2, &options);
    Traffic::SMALL.append(&site.world, 0..5_000);
    site.send();
    site
}

fn up_with(site: &Site, settings: &str) -> Process {
    fs::write(site.world.path("kafka.properties"), settings).unwrap();
    fs::remove_dir_all(site.world.path("store")).ok();
    site.world.etg(&format!(
        "up --streams kafka://{}/{TOPIC} --kafka-config kafka.properties --store store \
         --run-dir run --input lines --stop-at-end {BY_LINES}",
        site.kafka.secure_bootstrap()
    ))
}

#[test]
fn tls_with_certificates_on_both_sides() {
    let keys = tempfile::tempdir().unwrap();
    let site = secure_site("SSL", keys.path(), "ssl.client.auth=required");
    let keys = keys.path().display();
    assert!(up_with(&site, "").fails().contains("set security.protocol"));
    let tls = "security.protocol=ssl\n".to_owned();
    assert!(up_with(&site, &tls).fails().contains("certificate verify failed"));
    let trusting = tls + &format!("ssl.ca.location={keys}/ca.pem\n");
    up_with(&site, &trusting).fails();
    let known = format!("ssl.certificate.location={keys}/key.pem\nssl.key.location={keys}/key.pem");
    site.world.assert_completes(&mut up_with(&site, &(trusting + &known)));
}

#[test]
fn sasl_over_tls_and_no_secret_is_written_anywhere() {
    let keys = tempfile::tempdir().unwrap();
    let module = "org.apache.kafka.common.security";
    let broker = format!(
        "sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-256,SCRAM-SHA-512
         listener.name.secure.plain.sasl.jaas.config={module}.plain.PlainLoginModule required user_etg=\"{PASSWORD}\";
         listener.name.secure.scram-sha-256.sasl.jaas.config={module}.scram.ScramLoginModule required;
         listener.name.secure.scram-sha-512.sasl.jaas.config={module}.scram.ScramLoginModule required;"
    );
    let site = secure_site("SASL_SSL", keys.path(), &broker);
    for mechanism in ["PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"] {
        if mechanism != "PLAIN" {
            site.kafka
                .configure("--user", "etg", &format!("{mechanism}=[password={PASSWORD}]"))
                .unwrap();
        }
        let settings = format!(
            "security.protocol=SASL_SSL\nssl.ca.location={}/ca.pem\nsasl.mechanism={mechanism}
             sasl.username=etg\nsasl.password={PASSWORD}",
            keys.path().display()
        );
        let refusal = up_with(&site, &format!("{settings}x")).fails();
        assert!(refusal.contains("SaslAuthenticationFailed"), "{mechanism}: {refusal}");
        let mut up = up_with(&site, &settings);
        site.world.assert_completes(&mut up);
        let nodes = fs::read_to_string(site.world.path("run/nodes.json")).unwrap();
        assert!(![refusal, up.stderr(), nodes].concat().contains(PASSWORD));
    }
    // The exporter has another client, which must understand the same file.
    site.kafka.create_topic("errors", 1, &[]).unwrap();
    let to = format!("kafka://{}/errors", site.kafka.secure_bootstrap());
    let export = format!("export kafka --store store --to {to} --kafka-config kafka.properties");
    assert!(!site.world.etg(&export).succeeds().stderr().contains(PASSWORD));
}

#[test]
fn commands_that_use_librdkafka_refuse_oauth() {
    let world = World::new(1);
    let settings = "security.protocol=sasl_ssl\nsasl.mechanism=OAUTHBEARER";
    fs::write(world.path("kafka.properties"), settings).unwrap();
    for command in ["generate", "export kafka --store store --to"] {
        let command = format!("{command} kafka://127.0.0.1:1/t --kafka-config kafka.properties");
        assert!(world.etg(&command).fails().contains("cannot log in with OAUTHBEARER"));
    }
}
