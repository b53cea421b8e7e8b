//! What the threads that index one family have in common.

use std::sync::mpsc::SyncSender;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Result;
use etg_store::{History, StoredPage};
use tokio::sync::Semaphore;

use super::work::{Job, Stop};
use crate::app::{App, Source};
use crate::freshness::Freshness;
use crate::index::{Family, Index, Writer, Yield};

pub struct Follower<'a> {
    pub app: &'a App,
    pub source: &'a Source,
    /// The family that it follows.
    pub index: &'a Index,
    pub writer: Mutex<Writer<'a>>,
    pub stop: &'a Stop<'a>,
    /// In KiB, for the compressed pages that are being indexed, and then for their rows.
    page_room: Arc<Semaphore>,
}

impl<'a> Follower<'a> {
    pub fn new(app: &'a App, source: &'a Source, index: &'a Index, stop: &'a Stop) -> Result<Self> {
        let page_room = Semaphore::new(index.common.limits.pages_bytes >> 10).into();
        Ok(Self { app, source, index, writer: Writer::new(index)?.into(), stop, page_room })
    }

    pub fn freshness(&self) -> MutexGuard<'a, Freshness> {
        self.app.freshness_of(self.index.family)
    }

    pub fn history(&self) -> MutexGuard<'a, History> {
        self.source.histories[self.index.family as usize].lock().unwrap()
    }

    pub fn has_caught_up(&self) -> bool {
        self.freshness().has_caught_up
    }

    pub fn mark_caught_up(&self) {
        self.freshness().has_caught_up = true;
        if [Family::Errors, Family::Sampled]
            .iter()
            .all(|&it| self.app.freshness_of(it).has_caught_up)
        {
            self.app.mark_caught_up();
        }
    }

    /// Waits until there is memory for a job. One alone may be of any size.
    pub fn job(
        &self,
        page: StoredPage,
        skipped: Option<u64>,
        yields: SyncSender<Result<Option<Yield>>>,
    ) -> Job {
        let bytes: usize = page.frames().map(|it| it.1.len()).sum();
        // The rows of a page that compresses very well are larger than that.
        let bytes = bytes.max(page.content_bytes() as usize / 5);
        let kib = bytes.min(self.index.common.limits.pages_bytes) >> 10;
        let room = self.app.runtime.block_on(self.page_room.clone().acquire_many_owned(kib as u32));
        Job { page, skipped, yields, room: room.expect("it is never closed").into() }
    }
}
