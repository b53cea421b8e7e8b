//! Google's workload identity federation, which the library lacks. A token of another issuer, such as that of a pod outside Google's
//! cloud, is exchanged for one of Google's. A credentials file of the type `external_account` says how (AIP-4117).

use std::collections::BTreeMap;
use std::fmt::{self, Debug};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use http::Request;
use http::header::CONTENT_TYPE;
use object_store::client::HttpClient;
use object_store::gcp::GcpCredential;
use object_store::{CredentialProvider, Error};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::json_call::{Failure, call, call_for_json};

const SCOPE: &str = "https://www.googleapis.com/auth/cloud-platform";
/// The longest that Google allows unless an organisation has raised it.
const LIFETIME_SECONDS_DEFAULT: u64 = 3600;

/// The content of a credentials file.
#[derive(Deserialize)]
pub(super) struct ExternalAccount {
    audience: String,
    subject_token_type: String,
    token_url: String,
    credential_source: TokenSource,
    #[serde(default, deserialize_with = "unless_empty")]
    service_account_impersonation_url: Option<String>,
    #[serde(default)]
    service_account_impersonation: Impersonation,
    #[serde(default, deserialize_with = "unless_empty")]
    workforce_pool_user_project: Option<String>,
}

/// Where the other issuer's token is.
#[derive(Deserialize)]
struct TokenSource {
    #[serde(default, deserialize_with = "unless_empty")]
    file: Option<PathBuf>,
    #[serde(default, deserialize_with = "unless_empty")]
    url: Option<String>,
    #[serde(default)]
    headers: BTreeMap<String, String>,
    #[serde(default)]
    format: TokenFormat,
    /// Set for AWS, whose `url` gives keys and no token.
    #[serde(default, deserialize_with = "unless_empty")]
    environment_id: Option<String>,
}

#[derive(Default, Deserialize)]
struct TokenFormat {
    /// Set if the token is a member of a JSON object.
    #[serde(default, deserialize_with = "unless_empty")]
    subject_token_field_name: Option<String>,
}

#[derive(Default, Deserialize)]
struct Impersonation {
    token_lifetime_seconds: Option<u64>,
}

/// Some generators write an empty text for a member that is absent.
fn unless_empty<'de, D: Deserializer<'de>, T: From<String>>(
    text: D,
) -> Result<Option<T>, D::Error> {
    Ok(Option::<String>::deserialize(text)?.filter(|it| !it.is_empty()).map(T::from))
}

/// Provides Google's tokens for an [`ExternalAccount`]. Each is kept for half of its lifetime.
pub(super) struct Federation {
    account: ExternalAccount,
    client: HttpClient,
    cached: Mutex<Option<(Arc<GcpCredential>, Instant)>>,
}

impl Federation {
    /// Fails if the `account` gets its token in a way that is not supported.
    pub fn new(account: ExternalAccount, client: HttpClient) -> Result<Self, Failure> {
        let TokenSource { file, url, environment_id, .. } = &account.credential_source;
        if environment_id.is_some() || file.is_none() && url.is_none() {
            return Err(
                "its `credential_source` must be a `file` or a `url` with an OIDC or SAML token; \
                        on AWS, use a pod's projected token"
                    .into(),
            );
        }
        Ok(Self { account, client, cached: Mutex::default() })
    }

    /// The other issuer's token. It is read each time, as that issuer renews it.
    async fn subject_token(&self) -> Result<String, Failure> {
        let TokenSource { file, url, headers, format, .. } = &self.account.credential_source;
        let content = match file {
            Some(file) => std::fs::read(file)
                .map_err(|error| format!("cannot read {}: {error}", file.display()))?,
            None => {
                let request = Request::get(url.as_deref().unwrap_or_default());
                let request =
                    headers.iter().fold(request, |it, (name, value)| it.header(name, value));
                call(&self.client, request, String::new()).await?.into()
            }
        };
        match &format.subject_token_field_name {
            Some(name) => member(&serde_json::from_slice(&content)?, name),
            None => Ok(String::from_utf8(content)?.trim().into()),
        }
    }

    /// A token of Google's, and its lifetime in seconds.
    async fn exchange(&self) -> Result<(String, u64), Failure> {
        let account = &self.account;
        let options =
            account.workforce_pool_user_project.as_ref().map(|it| json!({"userProject": it}));
        let subject_token = self.subject_token().await?;
        let form = form_urlencoded::Serializer::new(String::new())
            .append_pair("grant_type", "urn:ietf:params:oauth:grant-type:token-exchange")
            .append_pair("requested_token_type", "urn:ietf:params:oauth:token-type:access_token")
            .append_pair("scope", SCOPE)
            .append_pair("audience", &account.audience)
            .append_pair("subject_token_type", &account.subject_token_type)
            .append_pair("subject_token", &subject_token)
            .extend_pairs(options.map(|it| ("options", it.to_string())))
            .finish();
        let request = Request::post(&account.token_url)
            .header(CONTENT_TYPE, "application/x-www-form-urlencoded");
        let reply = call_for_json(&self.client, request, form).await?;
        let token = member(&reply, "access_token")?;
        let Some(url) = &account.service_account_impersonation_url else {
            return Ok((token, reply["expires_in"].as_u64().unwrap_or(LIFETIME_SECONDS_DEFAULT)));
        };
        let seconds = account.service_account_impersonation.token_lifetime_seconds;
        let seconds = seconds.unwrap_or(LIFETIME_SECONDS_DEFAULT);
        let request = Request::post(url)
            .header(CONTENT_TYPE, "application/json")
            .header(http::header::AUTHORIZATION, format!("Bearer {token}"));
        let body = json!({"scope": [SCOPE], "lifetime": format!("{seconds}s")}).to_string();
        Ok((member(&call_for_json(&self.client, request, body).await?, "accessToken")?, seconds))
    }
}

fn member(object: &Value, name: &str) -> Result<String, Failure> {
    Ok(object[name].as_str().ok_or_else(|| format!("the JSON has no text `{name}`"))?.into())
}

#[async_trait]
impl CredentialProvider for Federation {
    type Credential = GcpCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<GcpCredential>> {
        let mut cached = self.cached.lock().await;
        if let Some((credential, _)) = cached.as_ref().filter(|it| Instant::now() < it.1) {
            return Ok(credential.clone());
        }
        let (bearer, seconds) = self.exchange().await.map_err(|failure| Error::Generic {
            store: "GCS",
            source: format!("cannot exchange the external account's token: {failure}").into(),
        })?;
        let due_at =
            Instant::now() + Duration::from_secs(seconds.min(LIFETIME_SECONDS_DEFAULT) / 2);
        Ok(cached.insert((Arc::new(GcpCredential { bearer }), due_at)).0.clone())
    }
}

/// It shows no secret.
impl Debug for Federation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Federation")
    }
}
