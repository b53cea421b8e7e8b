//! The test of a bucket at the start: whether it does all that the store and the log rely on.

use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode};
use tokio::time::timeout;
use tracing::warn;

use super::google;
use crate::{Location, Provider, Store, StoreError};

/// The size of the conditional-write test. A server that implements `If-None-Match` as a check
/// followed by a separate write fails about half of the races of this size, so eight races almost
/// always expose it.
const RACES: usize = 8;
const RACERS: u8 = 8;
const RACER_BYTES: usize = 8 << 10;
/// A start waits no longer for a bucket's settings, which only decide about a warning.
const SETTINGS_TIME_MAX: Duration = Duration::from_secs(5);

impl Store {
    /// Tests that the bucket creates an object at most once, lists names in order and deletes them.
    /// Otherwise it fails with [`StoreError::Unsuitable`].
    ///
    /// Exactly-once output depends on "create if absent" being atomic, and some S3-compatible
    /// servers accept `If-None-Match` without enforcing it. So several writers race to create the
    /// same objects, and one more tries after each race. `nonce` names those objects, and must
    /// differ from the nonce of every other call.
    pub async fn probe(&self, nonce: u64) -> Result<(), StoreError> {
        // A local folder creates objects with `link`, which is atomic on every file system that has
        // it.
        if self.folder.is_some() {
            return Ok(());
        }
        let name = |race| Path::from(format!("probes/{nonce:016x}-{race}"));
        let names: Vec<_> = (0..RACES).map(name).collect();
        let tested = self.probe_with(&names).await;
        let deleted = self.delete_all(names).await;
        tested?;
        match deleted {
            Err(StoreError::Unavailable(reason))
                if reason.contains("NotImplemented") || reason.contains("MethodNotAllowed") =>
            {
                Err(StoreError::Unsuitable(
                    "this bucket cannot delete several objects in one request, so nothing would ever be \
                     deleted; set AWS_DISABLE_BULK_DELETE=true, or GOOGLE_DISABLE_BULK_DELETE=true",
                ))
            }
            // Without the permission to delete, the probes stay. They are harmless.
            _ => Ok(()),
        }
    }

    /// Fails unless the store takes a write just now.
    pub async fn check_writable(&self) -> Result<(), StoreError> {
        let name = Path::from("probes/writable");
        self.replace(&name, &crate::envelope::Envelope::of_json(&())).await?;
        self.delete(&name).await
    }

    async fn probe_with(&self, names: &[Path]) -> Result<(), StoreError> {
        // One race that the bucket has failed settles it, whatever errors the others have met.
        let races = join_all(names.iter().map(|name| self.race_for(name))).await;
        if races.iter().any(|race| matches!(race, Ok(false))) {
            return Err(StoreError::Unsuitable(
                "this bucket lets an object be created twice (it does not honour If-None-Match), \
                 so traces could be repeated or changed; use a server that does, such as Amazon S3",
            ));
        }
        races.into_iter().try_for_each(|race| race.map(drop))?;
        let listing = self.objects.list_with_offset(Some(&"probes".into()), &names[0]);
        let mut listed: Vec<_> = listing.map_ok(|object| object.location).try_collect().await?;
        listed.retain(|name| names.contains(name));
        if listed != names[1..] {
            return Err(StoreError::Unsuitable(
                "this bucket does not list new objects at once and in the order of their names, so \
                 requests could be overlooked; use a general-purpose bucket, not a directory bucket",
            ));
        }
        Ok(())
    }

    /// Warns if the bucket at `location` keeps what is deleted from it.
    pub async fn warn_of_versioning(&self, location: &Location) {
        let has_versioning = match location {
            Location::Folder(_) => false,
            // Google numbers every object, whether or not it keeps old ones.
            Location::Bucket { provider: Provider::Google, bucket, .. } => {
                let keeping = timeout(SETTINGS_TIME_MAX, google::keeping(bucket)).await;
                let keeping = keeping.ok().and_then(Result::ok);
                let finding = match &keeping {
                    Some(it) => it.soft_deletes.then_some("has soft deletion on"),
                    None => Some("does not say whether soft deletion is on, as it is by default"),
                };
                finding.inspect(|finding| {
                    warn!(
                        "{location} {finding}; with it, all that etg deletes is billed for a week or more, so run \
                         `gcloud storage buckets update gs://{bucket} --clear-soft-delete`"
                    );
                });
                keeping.is_some_and(|it| it.has_versioning)
            }
            Location::Bucket { .. } => self.numbers_versions().await,
        };
        if has_versioning {
            warn!(
                "{location} keeps old versions of objects, so retention frees nothing and listings get \
                 slower; turn versioning off, or have old versions and delete markers expire after a day"
            );
        }
    }

    /// Whether a new object gets a version.
    async fn numbers_versions(&self) -> bool {
        let name = Path::from(format!("probes/{:016x}", fastrand::u64(..)));
        let Ok(written) = self.objects.put(&name, "".into()).await else { return false };
        _ = self.delete(&name).await;
        written.version.is_some_and(|version| version != "null")
    }

    /// Runs one race, and returns whether at most one writer succeeded and the object kept that
    /// writer's bytes. No writer may appear to succeed: on a server that keeps no metadata, the retry
    /// of a winner whose response was lost cannot tell that it has won.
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
        let winners = Vec::from_iter(results.iter().flatten().flatten().copied());
        if winners.len() > 1 {
            return Ok(false);
        }
        // A server may turn racers away while the winner's write is under way.
        if winners.is_empty() {
            results.into_iter().try_for_each(|result| result.map(drop))?;
        }
        let read = async || self.objects.get(name).await?.bytes().await;
        let first = read().await?;
        let has_winners_bytes = winners.iter().all(|&winner| first == vec![winner; RACER_BYTES]);
        Ok(has_winners_bytes && write(RACERS).await?.is_none() && read().await? == first)
    }
}
