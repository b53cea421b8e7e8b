//! A bucket's credentials, from services that fail or change their mind. One mock on loopback plays the bucket and those services.

use std::fs;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::{Call, Flavour, MockBucket, World};

const INIT: &str = "init --store store --request-log";

type Answer = Option<(u16, String)>;

fn ok(body: Value) -> Answer {
    Some((200, body.to_string()))
}

/// Points every address at which credentials may be sought, and those of the buckets, at `bucket`.
fn loopback_variables(bucket: &MockBucket) -> Vec<(&'static str, String)> {
    let host = format!("127.0.0.1:{}", bucket.port());
    let urls = ["AWS_ENDPOINT", "AWS_METADATA_ENDPOINT", "GOOGLE_BASE_URL"];
    let switches = [
        "AWS_ALLOW_HTTP",
        "GOOGLE_ALLOW_HTTP",
        "AWS_DISABLE_BULK_DELETE",
        "GOOGLE_DISABLE_BULK_DELETE",
    ];
    let mut variables = Vec::from(urls.map(|it| (it, format!("http://{host}"))));
    variables.extend(["GCE_METADATA_HOST", "GCE_METADATA_IP"].map(|it| (it, host.clone())));
    variables.extend(switches.map(|it| (it, "true".into())));
    variables
}

/// A world whose store is in `bucket`, which also is the agent of EKS Pod Identity at `/agent`.
fn world_of_a_pod(bucket: &MockBucket) -> World {
    let (mut world, mut variables) = (World::new(0), loopback_variables(bucket));
    fs::write(world.path("token"), "pod").unwrap();
    variables.extend([
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", format!("http://127.0.0.1:{}/agent", bucket.port())),
        ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", world.path("token").display().to_string()),
    ]);
    world.use_store("s3://traces/prefix", variables);
    world
}

fn session(token: &str, lifetime: Duration) -> Answer {
    let expiry = humantime::format_rfc3339_seconds(std::time::SystemTime::now() + lifetime);
    ok(
        json!({"AccessKeyId": "a", "SecretAccessKey": "b", "Token": token, "Expiration": expiry.to_string()}),
    )
}

#[test]
fn valid_credentials_stay_in_use_while_their_renewal_fails() {
    let (fetches, writes) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let bucket = MockBucket::intercepted(Flavour::Versioned, move |call| match call.url {
        // The library renews credentials from five minutes before their end.
        "/agent" if fetches.fetch_add(1, SeqCst) == 0 => session("first", Duration::from_secs(280)),
        "/agent" => Some((404, String::new())),
        _ => {
            // Renewals are due after this.
            if writes.fetch_add(1, SeqCst) == 0 {
                std::thread::sleep(Duration::from_millis(2_500));
            }
            None
        }
    });
    let log = world_of_a_pod(&bucket).etg(INIT).succeeds().stderr();
    assert!(log.contains("cannot renew the bucket's credentials"), "{log}");
}

#[test]
fn a_session_that_the_bucket_rejects_is_replaced_without_a_failed_request() {
    for (status, code) in [(403, "AccessDenied"), (400, "ExpiredToken")] {
        let calls = AtomicUsize::new(0);
        let bucket = MockBucket::intercepted(Flavour::Versioned, move |call| {
            let token = if calls.fetch_add(1, SeqCst) < 5 { "old" } else { "new" };
            match call.url {
                "/agent" => session(token, Duration::from_secs(3_600)),
                _ if call.header("x-amz-security-token") == Some(token) => None,
                _ => Some((status, format!("<Error><Code>{code}</Code></Error>"))),
            }
        });
        world_of_a_pod(&bucket).etg(INIT).succeeds();
    }
}

/// A world whose store is in Google's `bucket`, with an external account that has these further `members`.
fn world_of_an_external_account(bucket: &MockBucket, members: Value) -> World {
    let (mut world, mut variables) = (World::new(0), loopback_variables(bucket));
    let mut account = json!({
        "type": "external_account", "audience": "//iam/pool", "subject_token_type": "jwt",
        "token_url": format!("http://127.0.0.1:{}/exchange", bucket.port()),
        "credential_source": {"file": world.path("token")},
    });
    account.as_object_mut().unwrap().extend(members.as_object().unwrap().clone());
    fs::write(world.path("account.json"), account.to_string()).unwrap();
    fs::write(world.path("token"), "a+b&c\n").unwrap();
    variables
        .push(("GOOGLE_APPLICATION_CREDENTIALS", world.path("account.json").display().to_string()));
    world.use_store("gs://traces/prefix", variables);
    world
}

/// Google's services for tokens, and a bucket that takes only this `bearer`.
fn google(call: &Call<'_>, bearer: &str) -> Answer {
    let has = |pair: &str| call.body.split(|&it| it == b'&').any(|it| it == pair.as_bytes());
    match (call.url, call.header("Authorization").and_then(|it| it.strip_prefix("Bearer "))) {
        ("/issuer", _) if call.header("Metadata") == Some("True") => ok(json!({"id": "a+b&c"})),
        ("/exchange", _) if has("subject_token=a%2Bb%26c") && has("audience=%2F%2Fiam%2Fpool") => {
            ok(json!({"access_token": "exchanged", "expires_in": 3600}))
        }
        ("/exchange", _) => {
            Some((400, json!({"error": "invalid_grant", "error_description": "hush"}).to_string()))
        }
        ("/impersonate", Some("exchanged")) => ok(json!({"accessToken": "impersonated"})),
        (_, token) if token == Some(bearer) => None,
        _ => Some((401, String::new())),
    }
}

#[test]
fn the_token_of_an_external_account_is_exchanged_for_one_of_googles() {
    let bucket = MockBucket::intercepted(Flavour::Google, |call| google(call, "exchanged"));
    world_of_an_external_account(&bucket, json!({})).etg(INIT).succeeds();
    let empty = json!({"service_account_impersonation_url": ""});
    world_of_an_external_account(&bucket, empty).etg(INIT).succeeds();
    let refusal =
        world_of_an_external_account(&bucket, json!({"audience": "other"})).etg(INIT).fails();
    assert!(refusal.contains("invalid_grant") && !refusal.contains("hush"), "{refusal}");
    let by_program = json!({"credential_source": {"executable": {"command": "true"}}});
    let refusal = world_of_an_external_account(&bucket, by_program).etg(INIT).fails();
    assert!(refusal.contains("must be a `file` or a `url`"), "{refusal}");

    let bucket = MockBucket::intercepted(Flavour::Google, |call| google(call, "impersonated"));
    let url = |path| format!("http://127.0.0.1:{}/{path}", bucket.port());
    let format = json!({"type": "json", "subject_token_field_name": "id"});
    let members = json!({
        "credential_source": {"url": url("issuer"), "headers": {"Metadata": "True"}, "format": format},
        "service_account_impersonation_url": url("impersonate"),
    });
    world_of_an_external_account(&bucket, members).etg(INIT).succeeds();
}

#[test]
fn googles_soft_deletion_gets_a_warning() {
    let policy = |seconds| ok(json!({"softDeletePolicy": {"retentionDurationSeconds": seconds}}));
    let [forbidden, bad_request] = [403, 400].map(|status| Some((status, String::new())));
    for (settings, listing, warning) in [
        (policy("604800"), None, Some("has soft deletion on")),
        (policy("0"), None, None),
        (ok(json!({"versioning": {"enabled": true}})), None, Some("turn versioning off")),
        (forbidden.clone(), ok(json!({})), Some("has soft deletion on")),
        (forbidden.clone(), bad_request, None),
        (forbidden.clone(), forbidden, Some("does not say whether soft deletion is on")),
    ] {
        let bucket = MockBucket::intercepted(Flavour::Google, move |call| {
            google(call, "exchanged").or_else(|| match call.url.split_once('?')? {
                ("/storage/v1/b/traces", _) => settings.clone(),
                ("/storage/v1/b/traces/o", query) if query.contains("softDeleted=true") => {
                    listing.clone()
                }
                _ => None,
            })
        });
        let log = world_of_an_external_account(&bucket, json!({})).etg(INIT).succeeds().stderr();
        let has_any = log.contains("soft deletion") || log.contains("versioning");
        assert!(warning.map_or(!has_any, |it| log.contains(it)), "{warning:?}: {log}");
    }
}
