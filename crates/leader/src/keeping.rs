//! Tells the planner of the [requests to keep traces](etg_core::Keeping) in the store, and deletes those that it has listed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use etg_core::{KeepRequest, PartSummary, Plan};
use etg_planner::{Planner, Task};
use etg_store::{Store, StoreError};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::driver::{Driver, Performed};
use super::halt::Halt;

const REQUESTS_AT_ONCE: usize = 16;
/// An old ring that lands late can undo a new one. So once the bell has ever rung, the requests are also listed this often.
const LISTING_INTERVAL: Duration = Duration::from_secs(8);

/// The request of this `name`. One that is damaged names no trace, so that it is deleted like any other.
async fn read(store: &Store, name: String) -> Result<Option<KeepRequest>, StoreError> {
    match store.keep_request(&name).await {
        Err(damage @ StoreError::Damaged { .. }) => {
            warn!("a request to keep traces is lost, and must be made again: {damage}");
            Ok(Some(KeepRequest { name, is_for_links: false, ids: Vec::new() }))
        }
        read => read,
    }
}

impl Driver<'_> {
    fn can_keep(&self) -> bool {
        self.assembler.manifest.settings.reach_and_hold().is_some()
    }

    /// The requests in the store that the planner does not know.
    pub async fn new_requests(&self) -> Result<Vec<KeepRequest>, StoreError> {
        if !self.can_keep() {
            return Ok(Vec::new());
        }
        self.read_requests(self.assembler.store.keep_request_names().await?).await
    }

    async fn read_requests(
        &self,
        mut names: BTreeSet<String>,
    ) -> Result<Vec<KeepRequest>, StoreError> {
        names.retain(|it| !self.known_requests.contains(it));
        let reads = stream::iter(names).map(|name| read(&self.assembler.store, name));
        let requests: Vec<_> = reads.buffered(REQUESTS_AT_ONCE).boxed().try_collect().await?;
        Ok(requests.into_iter().flatten().collect())
    }

    fn announce_requests(&self, requests: Vec<KeepRequest>) {
        for request in requests {
            self.with_planner(|planner| self.known_requests.announce(planner, request));
            self.changed.notify_one();
        }
    }

    /// Never returns. What fails is tried again, and an outage of the store is reported by the tasks that it delays.
    pub async fn watch_requests(&self) -> Performed {
        if !self.can_keep() {
            return std::future::pending().await;
        }
        let (store, mut heard, mut served) = (&self.assembler.store, 0, Vec::new());
        let mut listed_at = Instant::now();
        loop {
            sleep(store.keep_poll_interval()).await;
            let is_listing_due = heard != 0 && listed_at.elapsed() >= LISTING_INTERVAL;
            if let Ok(ring) = store.last_ring_for_keeping().await
                && (ring != heard || is_listing_due)
                && let Ok(requests) = self.new_requests().await
            {
                (heard, listed_at) = (ring, Instant::now());
                self.announce_requests(requests);
            }
            served.extend(self.with_planner(Planner::take_served_requests));
            let delete = async |name: String| match store.delete_keep_request(&name).await {
                Ok(()) => {
                    self.known_requests.forget(&name);
                    None
                }
                Err(_) => Some(name),
            };
            let deletions = stream::iter(served).map(delete).buffer_unordered(REQUESTS_AT_ONCE);
            served = deletions.filter_map(std::future::ready).boxed().collect().await;
        }
    }

    /// Tells the planner to which traces these `parts` of the window of `plan` link.
    pub async fn follow_links(&self, plan: &Plan, parts: &[PartSummary]) -> Result<(), Halt> {
        let linking = parts.iter().filter(|it| it.output.linked_traces > 0);
        let names =
            BTreeSet::from_iter(linking.map(|it| Store::name_of_links(it.window, it.shard)));
        if !names.is_empty() {
            let read = || self.read_requests(names.clone());
            self.announce_requests(self.with_store(Task::Assemble(plan.window), read).await?);
        }
        Ok(())
    }

    /// The `plan` that is about to be stored. If it was to be the last, and a request has come meanwhile, it now announces a further one.
    pub async fn with_sequel_for_requests(&self, plan: Arc<Plan>) -> Result<Arc<Plan>, Halt> {
        if !plan.is_last() || !self.can_keep() {
            return Ok(plan);
        }
        let announce = || self.assembler.store.announce_last_plan(plan.window);
        self.with_store(Task::CreatePlan, announce).await?;
        self.announce_requests(self.with_store(Task::CreatePlan, || self.new_requests()).await?);
        Ok(self.with_planner(Planner::amend_last_plan))
    }
}
