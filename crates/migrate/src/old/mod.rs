//! Reads stores of versions 1, 2 and 5. Their objects have today's [`Envelope`], and their windows today's names.
//!
//! | | Version 1 | Version 2 | Version 5 |
//! |---|---|---|---|
//! | A plan's blocks | In its JSON | After its JSON, in postcard | The same, with more fields |
//! | OTLP spans in a page | Whole | Whole | With each resource once |
//! | Marks | One, for a whole part | Five | Today's first nine |
//! | Log of requests | None | Segments that begin `ETGL` | `ETG2` |

mod blocks;
mod exports;
mod gaps;
mod handover;
mod log;
mod manifest;
mod open_traces;
mod part;
mod plan;
mod settings;
mod table;

use std::ops::Range;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use etg_core::Version;
use etg_store::{Envelope, Location, Store};
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use serde::Deserialize;
use serde::de::DeserializeOwned;

pub use self::handover::{Handover, Standing};
pub use self::log::OldLog;
use self::manifest::OldManifest;
pub use self::open_traces::OpenTraces;
pub use self::part::{OldPage, OldPart, Piece};
pub use self::plan::OldPlan;

/// So many plans or parts are fetched at once.
const READS_AT_ONCE: usize = 8;

pub struct OldStore {
    objects: Objects,
    pub version: u32,
    manifest: OldManifest,
    /// The windows that have a plan, and that retention has kept.
    windows: Range<u64>,
}

impl OldStore {
    pub async fn open(location: &Location) -> Result<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            format: u32,
        }
        let absent = || format!("there is no store in {location}");
        let objects = Objects(location.open()?.with_context(absent)?);
        let Versioned { format: version } = objects.json("manifest").await?.with_context(absent)?;
        match version {
            1 | 2 | 5 => {}
            _ if Version(version) > Version::NEWEST => {
                bail!("{location} was written by a newer etg")
            }
            _ if Version(version) >= Version::OLDEST => {
                bail!(
                    "{location} has version {version}, which opens in place and needs no migration"
                )
            }
            _ => {
                bail!("{location} has version {version}; only versions 1, 2 and 5 can be migrated")
            }
        }
        let manifest = objects.json("manifest").await?.with_context(absent)?;
        Ok(Self { windows: retained_windows(&objects, version).await?, objects, version, manifest })
    }

    pub async fn has_ended(&self) -> Result<bool> {
        Ok(self.objects.bytes("end").await?.is_some())
    }

    /// False if a node has stored a plan or has deleted windows since the store was opened.
    pub async fn is_unchanged(&self) -> Result<bool> {
        Ok(retained_windows(&self.objects, self.version).await? == self.windows)
    }
}

async fn retained_windows(objects: &Objects, version: u32) -> Result<Range<u64>> {
    #[derive(Deserialize)]
    struct LowWatermark {
        window: u64,
    }
    let folder = if version == 1 { "floors" } else { "low-watermarks" };
    let low_watermark: Option<LowWatermark> = match objects.names(folder).await?.pop() {
        Some(newest) => objects.json(&format!("{folder}/{newest}")).await?,
        None => None,
    };
    // A part counts too, so that the loss of the newest plan is noticed.
    let names = objects.names("windows").await?;
    let last = names.iter().rev().find_map(|name| name.get(..10)?.parse::<u64>().ok());
    Ok(low_watermark.map_or(0, |it| it.window)..last.map_or(0, |it| it + 1))
}

fn window_object(window: u64, suffix: &str) -> String {
    format!("windows/{:06}/{window:010}{suffix}", window / 10_000)
}

/// The message for an `object` of the old store that has this `defect`.
pub fn damage(object: &str, defect: &str) -> String {
    format!(
        "{object} of the old store is {defect}; restore it, or run `etg repair` of the release that wrote it"
    )
}

/// The objects of an old store or log. It has no method that writes.
struct Objects(Store);

impl Objects {
    async fn bytes(&self, name: &str) -> Result<Option<Bytes>> {
        match self.0.objects().get(&name.into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => Ok(Some(found?.bytes().await?)),
        }
    }

    async fn envelope(&self, name: &str) -> Result<Option<Envelope>> {
        let open = |bytes| Envelope::open(bytes).with_context(|| damage(name, "damaged"));
        self.bytes(name).await?.map(open).transpose()
    }

    async fn existing(&self, name: &str) -> Result<Envelope> {
        self.envelope(name).await?.with_context(|| damage(name, "missing"))
    }

    async fn json<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let decode = |object: Envelope| object.json().with_context(|| damage(name, "damaged"));
        self.envelope(name).await?.map(decode).transpose()
    }

    /// The sorted file names of all objects in `folder` and below it.
    async fn names(&self, folder: &str) -> Result<Vec<String>> {
        let listing = self.0.objects().list(Some(&folder.into()));
        let names = listing.map_ok(|it| it.location.filename().unwrap_or_default().to_owned());
        let mut names: Vec<_> = names.try_collect().await?;
        names.sort();
        Ok(names)
    }
}
