//! A store in an S3 bucket, and the proof that the bucket can be one.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStoreExt, PutMode, RetryConfig};

use crate::{Store, StoreError};

/// A server that checks first and writes later loses about every other race of this size.
const RACES: usize = 8;
const RACERS: u8 = 8;
const RACER_BYTES: usize = 8 << 10;

impl Store {
    /// A store under `prefix` in `bucket`, with server and credentials from the `AWS_*` variables.
    pub(crate) fn in_bucket(bucket: &str, prefix: &Path) -> Result<Self, StoreError> {
        // Callers try again by themselves, and say meanwhile what they are waiting for.
        let retry_timeout = Duration::from_secs(5);
        let builder = AmazonS3Builder::from_env()
            .with_bucket_name(bucket)
            .with_retry(RetryConfig { max_retries: 3, retry_timeout, ..RetryConfig::default() });
        let setting = |key| builder.get_config_value(&key).unwrap_or_default();
        // `AWS_ENDPOINT_URL_S3` wins over `AWS_ENDPOINT`.
        let endpoint = builder.get_config_value(&AmazonS3ConfigKey::S3Endpoint);
        let endpoint = endpoint.unwrap_or_else(|| setting(AmazonS3ConfigKey::Endpoint));
        // Every failed request would put it in the log.
        if endpoint.contains('@') {
            return Err(StoreError::Unfit(
                "AWS_ENDPOINT holds credentials; give them as AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
            ));
        }
        if !endpoint.is_empty() && !endpoint.starts_with("https://") {
            let allows_http = setting(AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp));
            if !endpoint.starts_with("http://") || matches!(&*allows_http, "" | "false") {
                return Err(StoreError::Unfit(
                    "AWS_ENDPOINT must start with https://, or with http:// if AWS_ALLOW_HTTP=true",
                ));
            }
        }
        let objects = Arc::new(PrefixStore::new(builder.build()?, prefix.clone()));
        Ok(Self { is_billed: true, ..Self::new(objects) })
    }

    /// Fails with [`StoreError::Unfit`] if an object can be created twice, in a race or after it.
    /// Every promise rests on that. `nonce` must differ from that of any other call.
    pub async fn prove_conditional_write(&self, nonce: u64) -> Result<(), StoreError> {
        // A folder's is `link`, which is atomic wherever it exists.
        if self.folder.is_some() {
            return Ok(());
        }
        let name = |race| Path::from(format!("probes/{nonce:016x}-{race}"));
        let names: Vec<_> = (0..RACES).map(name).collect();
        let outcomes = try_join_all(names.iter().map(|name| self.race_for(name))).await;
        // Without the right to delete, they stay and do no harm.
        _ = self.delete_all(names).await;
        if outcomes?.contains(&false) {
            return Err(StoreError::Unfit(
                "this bucket lets an object be created twice (it does not honour If-None-Match), \
                 so traces could be repeated or changed; use a server that does, such as Amazon S3",
            ));
        }
        Ok(())
    }

    /// Whether at most one writer was told that it had won, and its bytes stayed. A winner whose
    /// answer was lost tries again and is told that it lost, so there may be none.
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
        let is_winners = winners.iter().all(|&winner| first == vec![winner; RACER_BYTES]);
        Ok(is_winners && write(RACERS).await?.is_none() && read().await? == first)
    }
}

/// One line, without a server's echo of the request, which can hold a session token.
pub(crate) fn describe(error: &object_store::Error) -> String {
    let mut text = error.to_string();
    let mut cause: &dyn std::error::Error = error;
    while let Some(deeper) = cause.source() {
        cause = deeper;
    }
    if !text.contains(&cause.to_string()) {
        text = format!("{text}: {cause}");
    }
    let Some((before, body)) = text.split_once('<') else { return text.replace('\n', " ") };
    let code = body.split_once("<Code>").and_then(|(_, rest)| rest.split_once('<'));
    format!("{}{}", before.replace('\n', " "), code.map_or("", |(code, _)| code))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_code_of_a_servers_error_is_shown() {
        let body = "403 Forbidden: <?xml?>\n<Error><Code>SignatureDoesNotMatch</Code>\
            <CanonicalRequest>x-amz-security-token:hush</CanonicalRequest></Error>";
        let error = object_store::Error::Generic { store: "S3", source: body.into() };
        assert_eq!(describe(&error), "Generic S3 error: 403 Forbidden: SignatureDoesNotMatch");
    }
}
