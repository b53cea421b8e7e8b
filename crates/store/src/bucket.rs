//! A store in an S3 bucket, and the check that the bucket supports conditional writes.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStoreExt, PutMode, RetryConfig};

use crate::{Store, StoreError};

/// The size of the conditional-write test. A server that implements `If-None-Match` as a check
/// followed by a separate write fails about half of the races of this size, so eight races almost
/// always expose it.
const RACES: usize = 8;
const RACERS: u8 = 8;
const RACER_BYTES: usize = 8 << 10;

impl Store {
    /// A store under `prefix` in `bucket`, with server and credentials from the `AWS_*` variables.
    pub(crate) fn in_bucket(bucket: &str, prefix: &Path) -> Result<Self, StoreError> {
        // Keep the client's own retries short. Callers retry too, and they log what they are
        // waiting for.
        let retry_timeout = Duration::from_secs(5);
        let builder = AmazonS3Builder::from_env()
            .with_bucket_name(bucket)
            .with_retry(RetryConfig { max_retries: 3, retry_timeout, ..RetryConfig::default() });
        let setting = |key| builder.get_config_value(&key).unwrap_or_default();
        // `AWS_ENDPOINT_URL_S3` wins over `AWS_ENDPOINT`.
        let endpoint = builder.get_config_value(&AmazonS3ConfigKey::S3Endpoint);
        let endpoint = endpoint.unwrap_or_else(|| setting(AmazonS3ConfigKey::Endpoint));
        // The endpoint is part of every failed request's error, so credentials in it would be
        // logged.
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
        }
        let objects = Arc::new(PrefixStore::new(builder.build()?, prefix.clone()));
        Ok(Self::new(objects).billed())
    }

    /// Tests that the bucket creates an object at most once, and fails with [`StoreError::Unsuitable`]
    /// otherwise.
    ///
    /// Exactly-once output depends on "create if absent" being atomic, and some S3-compatible
    /// servers accept `If-None-Match` without enforcing it. So several writers race to create the
    /// same objects, and one more tries after each race. `nonce` names those objects, and must
    /// differ from the nonce of every other call.
    pub async fn prove_conditional_write(&self, nonce: u64) -> Result<(), StoreError> {
        // A local folder creates objects with `link`, which is atomic on every file system that has
        // it.
        if self.folder.is_some() {
            return Ok(());
        }
        let name = |race| Path::from(format!("probes/{nonce:016x}-{race}"));
        let names: Vec<_> = (0..RACES).map(name).collect();
        let outcomes = try_join_all(names.iter().map(|name| self.race_for(name))).await;
        // If we lack the permission to delete, the probe objects stay. They are harmless.
        _ = self.delete_all(names).await;
        if outcomes?.contains(&false) {
            return Err(StoreError::Unsuitable(
                "this bucket lets an object be created twice (it does not honour If-None-Match), \
                 so traces could be repeated or changed; use a server that does, such as Amazon S3",
            ));
        }
        Ok(())
    }

    /// Runs one race, and returns whether at most one writer succeeded and the object kept that
    /// writer's bytes. No writer may appear to succeed: if the winner's response is lost, its retry
    /// is told that the object already exists.
    async fn race_for(&self, name: &Path) -> Result<bool, StoreError> {
        let write = async |racer: u8| {
            let bytes = vec![racer; RACER_BYTES].into();
            match self.objects.put_opts(name, bytes, PutMode::Create.into()).await {
                Ok(_) => Ok(Some(racer)),
                Err(object_store::Error::AlreadyExists { .. }) => Ok(None),
                Err(error) => Err(error),
            }
        };
        let results = join_all((0..RACERS).map(write)).await;
        let winners: Vec<_> = results.into_iter().filter_map(Result::transpose).collect();
        let winners = winners.into_iter().collect::<Result<Vec<_>, _>>()?;
        let read = async || self.objects.get(name).await?.bytes().await;
        let first = read().await?;
        let has_winners_bytes = winners.iter().all(|&winner| first == vec![winner; RACER_BYTES]);
        Ok(has_winners_bytes && write(RACERS).await?.is_none() && read().await? == first)
    }
}
