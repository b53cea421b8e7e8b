//! What a bucket of Google's needs beyond the library: more kinds of credentials, and a look at its settings.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use http::header::AUTHORIZATION;
use http::{Request, StatusCode};
use object_store::client::{HttpClient, HttpConnector};
use object_store::gcp::{
    GcpCredential, GcpCredentialProvider, GoogleCloudStorageBuilder, GoogleConfigKey,
};
use object_store::{ClientConfigKey, ClientOptions, CredentialProvider, Error};
use serde_json::Value;

use super::credentials::Credentials;
use super::federation::Federation;
use super::json_call::{Failure, Refusal, call_for_json};
use super::lazy_client::LazyConnector;

const BASE_URL_DEFAULT: &str = "https://storage.googleapis.com";
/// Where `gcloud` puts the credentials for applications, within the home folder.
const CREDENTIALS_DEFAULT: &str = ".config/gcloud/application_default_credentials.json";

/// The credentials that `builder` names.
pub(super) fn credentials(
    builder: GoogleCloudStorageBuilder,
) -> Result<Arc<Credentials<GcpCredential>>, Error> {
    static CREDENTIALS: OnceLock<Arc<Credentials<GcpCredential>>> = OnceLock::new();
    Credentials::shared(&CREDENTIALS, move || provider(builder.clone()))
}

fn provider(builder: GoogleCloudStorageBuilder) -> Result<GcpCredentialProvider, Error> {
    let Some((path, account)) = external_account(&builder) else {
        return Ok(builder.with_http_connector(LazyConnector).build()?.credentials().clone());
    };
    let federation = || Federation::new(serde_json::from_value(account)?, client(&builder)?);
    Ok(Arc::new(federation().map_err(|failure: Failure| Error::Generic {
        store: "GCS",
        source: format!("cannot use the external account in {}: {failure}", path.display()).into(),
    })?))
}

/// The credentials file that the library would read, if that is of an external account.
fn external_account(builder: &GoogleCloudStorageBuilder) -> Option<(PathBuf, Value)> {
    use GoogleConfigKey::{ApplicationCredentials, BearerToken, ServiceAccount, ServiceAccountKey};
    let stronger = [ServiceAccount, ServiceAccountKey, BearerToken];
    stronger.iter().all(|key| builder.get_config_value(key).is_none()).then_some(())?;
    let named = builder.get_config_value(&ApplicationCredentials).map(PathBuf::from);
    let path = named.or_else(|| Some(std::env::home_dir()?.join(CREDENTIALS_DEFAULT)))?;
    let account: Value = serde_json::from_slice(&std::fs::read(&path).ok()?).ok()?;
    (account["type"] == "external_account").then_some((path, account))
}

/// An HTTP client that goes through the same proxy as the bucket's.
fn client(builder: &GoogleCloudStorageBuilder) -> Result<HttpClient, Error> {
    use ClientConfigKey::{AllowHttp, ProxyCaCertificate, ProxyExcludes, ProxyUrl};
    let settings = [AllowHttp, ProxyUrl, ProxyCaCertificate, ProxyExcludes]
        .into_iter()
        .filter_map(|key| Some((key, builder.get_config_value(&GoogleConfigKey::Client(key))?)));
    LazyConnector.connect(
        &settings.fold(ClientOptions::new(), |it, (key, value)| it.with_config(key, value)),
    )
}

/// The address to which the library sends the requests of `builder`.
fn base_url(builder: &GoogleCloudStorageBuilder) -> String {
    let of_service_account = || {
        let in_file = || {
            std::fs::read_to_string(builder.get_config_value(&GoogleConfigKey::ServiceAccount)?)
                .ok()
        };
        let key = builder.get_config_value(&GoogleConfigKey::ServiceAccountKey).or_else(in_file)?;
        Some(serde_json::from_str::<Value>(&key).ok()?["gcs_base_url"].as_str()?.to_owned())
    };
    let named = builder.get_config_value(&GoogleConfigKey::BaseUrl);
    named.or_else(of_service_account).unwrap_or_else(|| BASE_URL_DEFAULT.into())
}

/// What a bucket keeps of the objects that are deleted from it.
pub(super) struct Keeping {
    pub soft_deletes: bool,
    pub has_versioning: bool,
}

/// Asks Google's JSON API what `bucket` keeps.
pub(super) async fn keeping(bucket: &str) -> Result<Keeping, Failure> {
    let builder = GoogleCloudStorageBuilder::from_env().with_bucket_name(bucket);
    let (client, url) =
        (client(&builder)?, format!("{}/storage/v1/b/{bucket}", base_url(&builder)));
    let credential = credentials(builder)?.get_credential().await?;
    let get = |rest: &str| {
        let request = Request::get(format!("{url}{rest}"));
        let bearer = format!("Bearer {}", credential.bearer);
        call_for_json(&client, request.header(AUTHORIZATION, bearer), String::new())
    };
    if let Ok(settings) = get("?fields=softDeletePolicy,versioning").await {
        let seconds = &settings["softDeletePolicy"]["retentionDurationSeconds"];
        let soft_deletes = !seconds.is_null() && seconds != "0" && seconds != 0;
        return Ok(Keeping {
            soft_deletes,
            has_versioning: settings["versioning"]["enabled"] == true,
        });
    }
    // The roles for objects may not read a bucket's settings. They may list soft-deleted objects, which is a bad request without that policy.
    let soft_deletes = match get("/o?softDeleted=true&maxResults=1&fields=kind").await {
        Ok(_) => true,
        Err(failure) => match failure.downcast_ref() {
            Some(Refusal { status: StatusCode::BAD_REQUEST, .. }) => false,
            _ => return Err(failure),
        },
    };
    Ok(Keeping { soft_deletes, has_versioning: false })
}
