//! A store in a bucket. Every role reaches its bucket through the one client that is made here.
//!
//! | Module | Job |
//! |---|---|
//! | `answers` | Tells the bucket's own answers from a proxy's |
//! | `client` | The object store that hedges reads and creates, and settles a refused create |
//! | `credentials`, `lazy_client` | Renews credentials in the background, and after a rejection |
//! | `fence` | Holds a node's writes back after a time without the bucket |
//! | `google`, `federation`, `json_call` | Google's external accounts, and the settings of its buckets |
//! | `hedging` | When a slow request is sent again |
//! | `meter`, `counts` | Counts the HTTP requests, and notices when the bucket throttles or rejects them |
//! | `prefixes` | Lists a part of a folder |
//! | `probe` | The test of a bucket at the start |

mod answers;
mod client;
mod counts;
mod credentials;
mod federation;
mod fence;
mod google;
mod hedging;
mod json_call;
mod lazy_client;
mod meter;
mod prefixes;
mod probe;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential};
use object_store::azure::{AzureConfigKey, AzureCredential, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::list::PaginatedListStore;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{BackoffConfig, ClientConfigKey, ObjectStore, RetryConfig};

use self::client::Client;
pub use self::counts::{RequestCounts, RequestKind};
use self::credentials::{Credentials, Renewable};
pub use self::fence::Fence;
use self::hedging::Hedging;
use self::lazy_client::LazyConnector;
use self::meter::Meter;
use self::prefixes::Prefixes;
use crate::{PrefixListing, Provider, Store, StoreError};

impl Store {
    /// A store under `prefix` in `bucket`, with server and credentials from the provider's variables.
    pub(crate) fn in_bucket(
        provider: Provider,
        bucket: &str,
        prefix: &Path,
    ) -> Result<Self, StoreError> {
        // Keep the library's own retries short. Callers retry too, and they log what they are
        // waiting for. The first comes soon, as a bucket that throttles one request in ten meets nearly every window.
        let backoff = BackoffConfig {
            init_backoff: Duration::from_millis(25),
            max_backoff: Duration::from_millis(400),
            base: 4.0,
        };
        let retry = RetryConfig { backoff, max_retries: 4, retry_timeout: Duration::from_secs(5) };
        let hedging = Arc::new(Hedging::default());
        let (objects, pages, credentials) = match provider {
            Provider::S3 => {
                static CREDENTIALS: OnceLock<Arc<Credentials<AwsCredential>>> = OnceLock::new();
                let builder = s3_from_env()?.with_bucket_name(bucket).with_retry(retry);
                let signing = builder.clone().with_http_connector(LazyConnector);
                let new_provider = move || Ok(signing.clone().build()?.credentials().clone());
                let credentials = Credentials::shared(&CREDENTIALS, new_provider)?;
                let builder =
                    builder.with_http_connector(Meter::new(hedging.clone(), credentials.clone()));
                shared(builder.with_credentials(credentials.clone()).build()?, credentials)
            }
            Provider::Google => {
                let builder = GoogleCloudStorageBuilder::from_env()
                    .with_bucket_name(bucket)
                    .with_retry(retry);
                let credentials = google::credentials(builder.clone())?;
                let builder =
                    builder.with_http_connector(Meter::new(hedging.clone(), credentials.clone()));
                shared(builder.with_credentials(credentials.clone()).build()?, credentials)
            }
            Provider::Azure => {
                static CREDENTIALS: OnceLock<Arc<Credentials<AzureCredential>>> = OnceLock::new();
                let builder =
                    MicrosoftAzureBuilder::from_env().with_container_name(bucket).with_retry(retry);
                let signing = builder.clone().with_http_connector(LazyConnector);
                let new_provider = move || Ok(signing.clone().build()?.credentials().clone());
                let credentials = Credentials::shared(&CREDENTIALS, new_provider)?;
                let builder =
                    builder.with_http_connector(Meter::new(hedging.clone(), credentials.clone()));
                shared(builder.with_credentials(credentials.clone()).build()?, credentials)
            }
        };
        let prefixes = Prefixes { pages, hedging: hedging.clone(), root: prefix.clone() };
        let client = Client::new(objects, hedging, provider).retrying_by(credentials.generation());
        let objects = PrefixStore::new(client, prefix.clone());
        Ok(Self { prefixes: Some(Arc::new(prefixes)), ..Self::new(Arc::new(objects)).billed() })
    }

    /// How to list a part of one of its folders, if it is in a bucket.
    pub fn prefix_listing(&self) -> Option<Arc<dyn PrefixListing>> {
        self.prefixes.clone()
    }
}

/// What tells apart two buckets of `provider` that have one name: their endpoint or their account, as the variables give it.
pub(crate) fn server_of(provider: Provider) -> String {
    let text = match provider {
        Provider::S3 => Some(s3_endpoint(&AmazonS3Builder::from_env())),
        Provider::Google => {
            GoogleCloudStorageBuilder::from_env().get_config_value(&GoogleConfigKey::BaseUrl)
        }
        Provider::Azure => {
            let builder = MicrosoftAzureBuilder::from_env();
            let keys = [AzureConfigKey::AccountName, AzureConfigKey::Endpoint];
            Some(keys.iter().filter_map(|it| builder.get_config_value(it)).collect())
        }
    };
    text.unwrap_or_default().trim_end_matches('/').to_lowercase()
}

fn s3_endpoint(builder: &AmazonS3Builder) -> String {
    // `AWS_ENDPOINT_URL_S3` wins over `AWS_ENDPOINT`.
    let keys = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
    keys.iter().find_map(|it| builder.get_config_value(it)).unwrap_or_default()
}

fn shared(
    bucket: impl ObjectStore + PaginatedListStore,
    credentials: Arc<dyn Renewable>,
) -> (Arc<dyn ObjectStore>, Arc<dyn PaginatedListStore>, Arc<dyn Renewable>) {
    let bucket = Arc::new(bucket);
    (bucket.clone(), bucket, credentials)
}

fn s3_from_env() -> Result<AmazonS3Builder, StoreError> {
    let builder = AmazonS3Builder::from_env();
    let setting = |key| builder.get_config_value(&key).unwrap_or_default();
    let endpoint = s3_endpoint(&builder);
    // The endpoint is part of every failed request's error, so credentials in it would be logged.
    if endpoint.contains('@') {
        return Err(StoreError::Unsuitable(
            "AWS_ENDPOINT holds credentials; give them as AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
        ));
    }
    if !endpoint.is_empty() && !endpoint.starts_with("https://") {
        let allows_http = setting(AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp));
        if !endpoint.starts_with("http://") || matches!(&*allows_http, "" | "false") {
            return Err(StoreError::Unsuitable(
                "AWS_ENDPOINT must start with https://, or with http:// if AWS_ALLOW_HTTP=true",
            ));
        }
        return Ok(builder);
    }
    // TLS protects a body on its way. Its SHA-256 would take a receiver a tenth of its time, and more on older processors.
    let is_chosen = std::env::var_os("AWS_UNSIGNED_PAYLOAD").is_some();
    Ok(if is_chosen { builder } else { builder.with_unsigned_payload(true) })
}
