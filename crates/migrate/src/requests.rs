//! Fills the new log of requests, which is kept with the new store. The order of its requests does not matter, as all
//! will seem to have entered at once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use etg_core::Gap;
use etg_log::{AppendLimits, Appender, Compression, Log, Request};
use etg_store::{Location, LogOrigin};
use etg_stream::Offset;
use futures::{StreamExt, TryStreamExt, stream};

use crate::old::OldLog;

/// So many segments are read and appended at once, which also joins small ones.
const SEGMENTS_AT_ONCE: usize = 16;

/// A log with one slot, in which each request takes one position.
pub struct NewLog {
    log: Log,
    appender: Appender,
    pub origin: LogOrigin,
}

impl NewLog {
    pub async fn create(store: &Location) -> Result<Self> {
        let location = store.join(LogOrigin::DIRECTORY);
        location.create()?;
        let log = Log::open(&location)?.for_store(store)?;
        let id = log.initialise(getrandom::u64()?).await?;
        let origin =
            LogOrigin { id, is_with_store: true, budget_bytes: log.default_budget_bytes().await? };
        let limits =
            AppendLimits { write_interval: Some(Duration::ZERO), ..AppendLimits::default() };
        Ok(Self { appender: log.appender(0, limits), log, origin })
    }

    /// Appends the requests in these `segments` of each old slot, and returns their number.
    pub async fn copy(
        &self,
        old: &OldLog,
        segments: BTreeMap<u32, Range<Offset>>,
        gaps: &[Gap],
    ) -> Result<u64> {
        let segments =
            segments.into_iter().flat_map(|(slot, range)| range.map(move |it| (slot, it)));
        let copy_segment =
            async |(slot, segment)| self.append(old.requests(slot, segment, gaps).await?).await;
        let counts = stream::iter(segments).map(copy_segment).buffered(SEGMENTS_AT_ONCE);
        counts.try_fold(0, async |sum, count| Ok(sum + count)).await
    }

    /// Appends uncompressed requests, and returns their number.
    pub async fn append_bodies(&self, bodies: Vec<Bytes>) -> Result<u64> {
        let request = |body: Bytes| Request::new(body.clone(), Compression::None, body.len());
        self.append(bodies.into_iter().map(request).collect()).await
    }

    async fn append(&self, requests: Vec<Request>) -> Result<u64> {
        let requests = requests.into_iter().filter(|it| it.decompressed_bytes > 0);
        let appends = requests.map(|request| self.appender.append(request));
        Ok(futures::future::try_join_all(appends).await?.len() as u64)
    }

    /// The number of its next segment.
    pub async fn end(&self) -> Result<Offset> {
        Ok(self.log.extents().await?.first().map_or(0, |it| it.end))
    }
}
