//! Has a second assembler keep each shard's table ready.
//!
//! A shard's *standby* is the assembler that would be asked next if its owner failed. It gets the owner's call once that is answered,
//! with the part's digest. So it is never ahead of what is published, and can make whichever part the owner leaves unfinished.
//! No window waits for a standby. One that has missed some calls reads their plans from the store.

use std::collections::BTreeMap;
use std::time::Duration;

use etg_core::PartSummary;
use etg_rpc::protocol::Call;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use super::driver::{Driver, Performed};

/// An assembler that is slow as a standby must still have room for the calls of its own shards.
const CALLS_PER_NODE_MAX: usize = 32;
const CALL_TIMEOUT: Duration = Duration::from_secs(60);

impl Driver<'_> {
    /// Passes on a `call` that the `owner` has answered with this `summary`. Assemblers are asked for that shard in this `order`.
    pub fn tell_standby(
        &self,
        mut call: Call,
        summary: PartSummary,
        (owner, order): (usize, &[usize]),
    ) {
        if self.with_planner(|it| it.pace().has_standbys)
            && let Call::Assemble { enclosure: Some(enclosure), .. } = &mut call
            && let Some(&standby) =
                order.iter().find(|&&it| it != owner && !self.assemblers.is_suspect(it))
        {
            enclosure.published = Some(Box::new(summary));
            self.for_standbys.0.lock().unwrap().push((standby, call));
            self.for_standbys.1.notify_one();
        }
    }

    /// Makes those calls. Never returns.
    pub async fn call_standbys(&self) -> Performed {
        let (mut calls, mut under_way) = (FuturesUnordered::new(), BTreeMap::<usize, usize>::new());
        loop {
            for (node, call) in std::mem::take(&mut *self.for_standbys.0.lock().unwrap()) {
                let count = under_way.entry(node).or_default();
                if *count < CALLS_PER_NODE_MAX {
                    *count += 1;
                    calls.push(async move {
                        _ = timeout(
                            CALL_TIMEOUT,
                            self.assemblers.ask([node].into_iter(), &call, |_| ()),
                        )
                        .await;
                        node
                    });
                }
            }
            tokio::select! {
                biased;
                Some(node) = calls.next() => *under_way.entry(node).or_default() -= 1,
                () = self.for_standbys.1.notified() => {}
            }
        }
    }
}
