//! Tells the readers of a log in a bucket when they must list it again.
//!
//! A listing costs as much as a dozen reads, and takes longer the more receivers there are. So a reader keeps what it has
//! listed, and whoever makes a change that no known receiver would tell of *rings the bell*: a receiver that starts or claims
//! a slot, and a command that seals or mends the log. The bell is a series of empty objects, numbered from 0 without gaps.
//! They are never deleted, so a write that lands late changes nothing.
//!
//! # Invariant
//!
//! **If a number was missing before a listing began, and is missing still, then that listing shows every change whose ring
//! has returned.** A ringer finds the first missing number *after* its change, and makes sure that it exists. It does not
//! matter who creates it. So 500 receivers that start at once make two requests each, and none has to try again.

use etg_store::StoreError;
use futures::TryStreamExt;
use object_store::path::Path;

use crate::objects::Objects;

const DIRECTORY: &str = "bell";
/// Names count down from this, so that a listing begins with the newest.
const FIRST_NAME: u64 = 999_999_999_999;

/// Rings the bell. A folder has none, as its readers list it every time.
pub async fn ring(objects: &Objects) -> Result<(), StoreError> {
    if objects.folder.is_some() {
        return Ok(());
    }
    objects.ensure(&name(count(objects).await?), Default::default()).await
}

/// The bell's count. If one is `known`, this takes a single read, and returns `None` if the bell has rung since.
pub async fn read(objects: &Objects, known: Option<u64>) -> Result<Option<u64>, StoreError> {
    match known {
        Some(known) => Ok((!objects.exists(&name(known)).await?).then_some(known)),
        None => count(objects).await.map(Some),
    }
}

/// The first missing number.
async fn count(objects: &Objects) -> Result<u64, StoreError> {
    let mut listing = objects.store.list(Some(&DIRECTORY.into()));
    while let Some(object) = listing.try_next().await? {
        let name = object.location.filename().and_then(|it| it.parse().ok());
        if let Some(newest) = name.and_then(|it| FIRST_NAME.checked_sub(it)) {
            return Ok(newest + 1);
        }
    }
    Ok(0)
}

fn name(number: u64) -> Path {
    format!("{DIRECTORY}/{:012}", FIRST_NAME.saturating_sub(number)).into()
}
