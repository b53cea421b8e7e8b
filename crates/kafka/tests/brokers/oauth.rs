//! OAUTHBEARER, with a broker that checks each token's signature and expiry.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use base64::Engine;
use base64::engine::general_purpose::{STANDARD, URL_SAFE_NO_PAD};
use etg_harness::KafkaOptions;
use etg_kafka::{Client, Properties};
use openssl::hash::MessageDigest;
use openssl::pkey::{PKey, Private};
use openssl::rsa::Rsa;
use openssl::sign::Signer;
use serde_json::json;
use tiny_http::{Response, Server};

use crate::{Site, answer, client_of};

const SECRET: &str = "s3cret-of-ours";
const LIFETIME_SECONDS: u64 = 6;

fn new_key() -> PKey<Private> {
    PKey::from_rsa(Rsa::generate(2048).unwrap()).unwrap()
}

fn token(key: &PKey<Private>) -> String {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let claims = json!({"sub": "etg", "iss": "test", "aud": "kafka", "iat": now, "exp": now + 1 + LIFETIME_SECONDS});
    let parts = [json!({"alg": "RS256", "kid": "key"}), claims];
    let signed = parts.map(|part| URL_SAFE_NO_PAD.encode(part.to_string())).join(".");
    let mut signer = Signer::new(MessageDigest::sha256(), key).unwrap();
    let signature = signer.sign_oneshot_to_vec(signed.as_bytes()).unwrap();
    format!("{signed}.{}", URL_SAFE_NO_PAD.encode(signature))
}

/// A broker that trusts `key`, and closes a connection that is used after its token has expired.
fn site_trusting(key: &PKey<Private>, folder: &Path) -> Site {
    let rsa = key.rsa().unwrap();
    let [n, e] = [rsa.n(), rsa.e()].map(|number| URL_SAFE_NO_PAD.encode(number.to_vec()));
    let keys = json!({"keys": [{"kty": "RSA", "kid": "key", "alg": "RS256", "n": n, "e": e}]});
    fs::write(folder.join("jwks.json"), keys.to_string()).unwrap();
    let url = format!("file:{}/jwks.json", folder.display());
    let (prefix, module) =
        ("listener.name.secure.oauthbearer", "org.apache.kafka.common.security.oauthbearer");
    let properties = format!(
        "sasl.enabled.mechanisms=OAUTHBEARER
         connections.max.reauth.ms=3600000
         sasl.oauthbearer.jwks.endpoint.url={url}
         sasl.oauthbearer.expected.audience=kafka
         sasl.oauthbearer.expected.issuer=test
         sasl.oauthbearer.clock.skew.seconds=0
         {prefix}.sasl.jaas.config={module}.OAuthBearerLoginModule required unsecuredLoginStringClaim_sub=\"broker\";
         {prefix}.sasl.server.callback.handler.class={module}.OAuthBearerValidatorCallbackHandler"
    );
    let java_options = vec![format!("-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls={url}")];
    let secure_protocol = Some("SASL_PLAINTEXT");
    Site::with(1, &KafkaOptions { secure_protocol, properties, java_options, ..Default::default() })
}

fn client_with(site: &Site, settings: &str) -> Client {
    let file = site.kafka.folder().join("client.properties");
    let common = "security.protocol=sasl_plaintext\nsasl.mechanism=OAUTHBEARER";
    fs::write(&file, format!("{common}\n{settings}")).unwrap();
    client_of(&site.kafka.secure_bootstrap(), &Properties::load(Some(&file)).unwrap())
}

/// Serves the client credentials flow. Returns its URL, and a count of the tokens that it has issued.
fn start_token_endpoint(key: PKey<Private>) -> (String, Arc<AtomicUsize>) {
    let (server, issued) = (Server::http("127.0.0.1:0").unwrap(), Arc::<AtomicUsize>::default());
    let result = (format!("http://{}/token", server.server_addr()), issued.clone());
    std::thread::spawn(move || {
        let credentials = format!("Basic {}", STANDARD.encode(format!("etg:{SECRET}")));
        for mut request in server.incoming_requests() {
            let form = std::io::read_to_string(request.as_reader()).unwrap();
            let is_known = request.headers().iter().any(|header| header.value == *credentials);
            let response = if is_known && form == "grant_type=client_credentials&scope=read+spans" {
                issued.fetch_add(1, Relaxed);
                let body = json!({"access_token": token(&key), "expires_in": LIFETIME_SECONDS});
                Response::from_string(body.to_string())
            } else {
                Response::from_string("{}").with_status_code(401)
            };
            request.respond(response).unwrap();
        }
    });
    result
}

/// The ports of this machine's connections to the broker's second listener.
fn client_ports(site: &Site) -> Vec<String> {
    let port: u16 = site.kafka.secure_bootstrap().rsplit_once(':').unwrap().1.parse().unwrap();
    let table = fs::read_to_string("/proc/net/tcp").unwrap();
    let rows = table.lines().map(|row| Vec::from_iter(row.split_whitespace()));
    let established =
        rows.filter(|row| row[2].ends_with(&format!(":{port:04X}")) && row[3] == "01");
    established.map(|row| row[1].to_owned()).collect()
}

#[tokio::test]
async fn tokens_of_an_endpoint_are_refreshed_and_sessions_renewed_in_time() {
    let (key, folder) = (new_key(), tempfile::tempdir().unwrap());
    let site = site_trusting(&key, folder.path());
    let (url, issued) = start_token_endpoint(key);
    let settings = format!(
        "sasl.oauthbearer.method=oidc\nsasl.oauthbearer.token.endpoint.url={url}
         sasl.oauthbearer.scope=read spans\nsasl.oauthbearer.extensions=cluster=a,pool=b
         sasl.oauthbearer.client.id=etg\nsasl.oauthbearer.client.secret={SECRET}"
    );
    let refusal =
        client_with(&site, &format!("{settings}x")).describe().await.unwrap_err().to_string();
    assert!(refusal.contains("401") && !refusal.contains(SECRET), "{refusal}");

    let client = client_with(&site, &settings);
    answer(async || Ok(client.describe().await?)).await;
    let ports = client_ports(&site);
    while issued.load(Relaxed) < 4 {
        client.describe().await.unwrap();
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(ports.len(), 1);
    assert_eq!(client_ports(&site), ports, "the broker has closed a connection");
}

#[tokio::test]
async fn a_token_file_is_read_at_each_login() {
    let (key, folder) = (new_key(), tempfile::tempdir().unwrap());
    let (site, file) = (site_trusting(&key, folder.path()), folder.path().join("token"));
    let setting = format!("sasl.oauthbearer.token.endpoint.url=file://{}", file.display());
    let (client, forged) = (client_with(&site, &setting), token(&new_key()));
    fs::write(&file, &forged).unwrap();
    let refusal = client.describe().await.unwrap_err().to_string();
    assert!(refusal.contains("refuses the OAuth token") && !refusal.contains(&forged), "{refusal}");
    for _ in 0..2 {
        fs::write(&file, token(&key) + "\n").unwrap();
        answer(async || Ok(client.describe().await?)).await;
        tokio::time::sleep(Duration::from_secs(LIFETIME_SECONDS + 2)).await;
        assert!(client.describe().await.is_err(), "the token has expired");
    }
}
