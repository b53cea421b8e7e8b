//! The [requests to keep traces](etg_core::Keeping) that no plan lists yet.
//!
//! | Object | Holds |
//! |---|---|
//! | `keep/asked-NONCE-COUNT` | The COUNT traces that a person has asked for |
//! | `keep/links-WINDOW-SHARD` | The traces to which the error traces of that part link. It is stored before the part |
//! | `keep/bell` | A [bell](crate::bell) for the first kind. The leader learns of the second from the part's counts |
//! | `keep/closing-WINDOW` | Nothing. A leader is about to store that window's plan as the last, and may have listed the requests already |

use std::collections::BTreeSet;
use std::time::Duration;

use etg_core::{KeepRequest, WindowId};
use etg_span::TraceId;
use object_store::path::Path;

use crate::envelope::Envelope;
use crate::names::KEEP;
use crate::{Manifest, Store, StoreError};

const ASKED: &str = "asked-";
const LINKS: &str = "links-";
/// So many traces may wait to be listed, as they do while no cluster runs. A leader keeps them all in memory.
const WAITING_TRACES_MAX: usize = 50_000;
/// So many requests may wait. A new leader reads them all before it plans.
const WAITING_REQUESTS_MAX: usize = 500;
/// A request waits a minute for a plan that may be the last.
const CLOSING_POLLS_MAX: u32 = 240;
const CLOSING_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Why a request to keep traces was not confirmed.
#[derive(Debug, thiserror::Error)]
pub enum KeepError {
    /// The store cannot keep traces on request.
    #[error("keeping by ID needs a store with OTLP, a reach in time and a lookback")]
    Unsupported,
    /// No window is left.
    #[error("the streams have ended, so no window is left to output a trace")]
    Ended,
    /// It is unknown whether a window is left.
    #[error(
        "the streams are ending, and no cluster has said whether it still takes the request; try again"
    )]
    Ending,
    /// It names this many traces.
    #[error("these are {0} traces, and one request keeps at most {max}", max = KeepRequest::TRACES_MAX)]
    TooMany(usize),
    /// Too much is waiting.
    #[error(
        "{requests} requests for {traces} traces are waiting, and the limits are {WAITING_REQUESTS_MAX} and \
         {WAITING_TRACES_MAX}; try again once the cluster has taken them"
    )]
    Busy {
        /// How many requests are.
        requests: usize,
        /// How many traces they name.
        traces: usize,
    },
    /// The request may or may not be stored, and can be made again.
    #[error(transparent)]
    Store(#[from] StoreError),
}

fn path(name: &str) -> Path {
    Path::from(KEEP).join(name)
}

fn closing(window: WindowId) -> Path {
    path(&format!("closing-{:010}", window.0))
}

fn object(ids: impl IntoIterator<Item = TraceId>) -> Envelope {
    Envelope::of_json(&Vec::from_iter(ids.into_iter().map(|it| it.to_string())))
}

impl Store {
    /// Fails unless the store can still keep traces on request.
    pub async fn check_can_keep(&self, manifest: &Manifest) -> Result<(), KeepError> {
        let requested = self.newest_settings(1).await?;
        if !requested.as_ref().map_or(&manifest.settings, |it| &it.1).can_keep() {
            return Err(KeepError::Unsupported);
        }
        match self.latest_plan().await?.is_some_and(|it| it.is_last()) {
            true => Err(KeepError::Ended),
            false => Ok(()),
        }
    }

    /// Fails unless a request for so many `further` traces may wait beside those that do.
    pub async fn check_room_to_keep(&self, further: usize) -> Result<(), KeepError> {
        let names = self.keep_request_names().await?;
        let count = |name: &String| name.strip_prefix(ASKED)?.split_once('-')?.1.parse().ok();
        let counts = Vec::<usize>::from_iter(names.iter().filter_map(count));
        let (requests, traces) = (counts.len(), counts.into_iter().fold(0, usize::saturating_add));
        if requests >= WAITING_REQUESTS_MAX || traces > WAITING_TRACES_MAX - further {
            return Err(KeepError::Busy { requests, traces });
        }
        Ok(())
    }

    /// Stores a person's request to keep the traces with these `ids`, which are listed in that order. It is durable once this
    /// returns. The `nonce` must be random.
    pub async fn request_keeping(
        &self,
        manifest: &Manifest,
        ids: &[TraceId],
        nonce: u64,
    ) -> Result<(), KeepError> {
        if ids.len() > KeepRequest::TRACES_MAX {
            return Err(KeepError::TooMany(ids.len()));
        }
        self.check_can_keep(manifest).await?;
        self.check_room_to_keep(ids.len()).await?;
        let name = path(&format!("{ASKED}{nonce:016x}-{}", ids.len()));
        self.create(&name, &object(ids.iter().copied())).await?;
        self.ring(KEEP.into(), nonce).await?;
        // The last plan may have been made meanwhile, or may be on its way, and then the request has not been taken.
        for _ in 0..CLOSING_POLLS_MAX {
            let latest = self.latest_plan().await?;
            if latest.as_ref().is_some_and(|it| it.is_last()) {
                return self.size(&name).await?.map_or(Ok(()), |_| Err(KeepError::Ended));
            }
            let next = latest.map_or(WindowId(0), |it| it.window.next());
            if self.size(&closing(next)).await?.is_none() {
                return Ok(());
            }
            tokio::time::sleep(CLOSING_POLL_INTERVAL).await;
        }
        Err(KeepError::Ending)
    }

    /// Stores requests for traces that windows had listed which are to be planned anew. To repeat this changes nothing.
    pub(crate) async fn request_again(&self, ids: &BTreeSet<TraceId>) -> Result<(), StoreError> {
        for ids in Vec::from_iter(ids.iter().copied()).chunks(KeepRequest::TRACES_MAX) {
            let request = object(ids.iter().copied());
            let name = path(&format!("{ASKED}{:016x}-{}", request.checksum(), ids.len()));
            self.create(&name, &request).await?;
        }
        Ok(())
    }

    /// A leader calls this before it lists the requests for the last time, as it makes the plan of `window` the last. So either
    /// it finds a request, or [whoever makes that](Self::request_keeping) finds this mark and awaits the plan.
    pub async fn announce_last_plan(&self, window: WindowId) -> Result<(), StoreError> {
        self.create(&closing(window), &object([])).await.map(drop)
    }

    /// How often the leader reads [`Self::last_ring_for_keeping`]. That is all that the requests cost while nobody makes any.
    pub fn keep_poll_interval(&self) -> Duration {
        Duration::from_millis(if self.is_billed() { 2_000 } else { 500 })
    }

    /// A number that differs after each request of a person.
    pub async fn last_ring_for_keeping(&self) -> Result<u64, StoreError> {
        self.last_ring(KEEP.into()).await
    }

    /// The names of all requests, sorted.
    pub async fn keep_request_names(&self) -> Result<BTreeSet<String>, StoreError> {
        let listed = self.list(Some(&KEEP.into())).await?;
        let names = listed.iter().filter_map(Path::filename);
        Ok(names
            .filter(|it| it.starts_with(ASKED) || it.starts_with(LINKS))
            .map(Into::into)
            .collect())
    }

    /// The name of the request that the part of this `window` and `shard` has made for its links.
    pub fn name_of_links(window: WindowId, shard: u32) -> String {
        format!("{LINKS}{:010}-{shard}", window.0)
    }

    pub(crate) async fn request_links(
        &self,
        (window, shard): (WindowId, u32),
        ids: BTreeSet<TraceId>,
    ) -> Result<(), StoreError> {
        self.create(&path(&Self::name_of_links(window, shard)), &object(ids)).await.map(drop)
    }

    /// The request of this `name`, unless it is deleted.
    pub async fn keep_request(&self, name: &str) -> Result<Option<KeepRequest>, StoreError> {
        let decode = |object: Envelope| {
            let id = |text: &String| TraceId::of_otlp(text.parse::<TraceId>().ok()?.to_otlp());
            let ids = object.json::<Vec<String>>()?.iter().map(id).collect::<Option<_>>()?;
            Some(KeepRequest { name: name.into(), is_for_links: name.starts_with(LINKS), ids })
        };
        self.get_as(&path(name), decode).await
    }

    /// Deletes the request of this `name`, if it is there.
    pub async fn delete_keep_request(&self, name: &str) -> Result<(), StoreError> {
        self.delete(&path(name)).await
    }
}
