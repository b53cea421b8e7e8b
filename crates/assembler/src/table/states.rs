//! State that a shard carries from window to window, apart from its rows, such as the demand on a rate limit.
//!
//! Each window that changes such a state writes it into its part, so a table that is rebuilt finds the newest.

use std::ops::Range;

use etg_core::{Plan, WindowId};
use etg_rpc::protocol::CallError;
use etg_span::TraceKey;
use etg_store::PartWriter;
use etg_table::IndexKind;
use futures::TryStreamExt;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::indexes::Additions;
use super::{Recorded, Table, table_of};

/// The first window whose state of a limit counts in the window of `plan`. New shards begin afresh.
pub fn limits_from(plan: &Plan) -> WindowId {
    let table = table_of(plan);
    plan.first_plan_needed.max(table.records_from).max(table.sharding.since)
}

impl<'a> Table<'a> {
    /// The newest state that one of `windows` has recorded in the index of this `kind`, or else the default.
    pub(super) async fn newest_state<T: Default + DeserializeOwned + Send + 'static>(
        &mut self,
        kind: IndexKind,
        windows: Range<WindowId>,
    ) -> Result<Recorded<T>, CallError> {
        let mut scan = self.indexes.scan::<Recorded<T>>(self.assembler, kind, windows);
        let mut newest = Recorded::default();
        while let Some((recorded, windows)) =
            self.assembler.watchdog.during(scan.try_next()).await?
        {
            let recorded = recorded.into_iter().filter(|it| windows.contains(&it.0));
            newest = recorded.fold(newest, |a, b| std::cmp::max_by_key(a, b, |it| it.0));
        }
        Ok(newest)
    }

    /// The same without a search, if the newest state of all is `known`.
    pub(super) async fn state_from<T: Default + DeserializeOwned + Send + 'static>(
        &mut self,
        known: Option<Recorded<T>>,
        kind: IndexKind,
        windows: Range<WindowId>,
    ) -> Result<Recorded<T>, CallError> {
        match known {
            Some(known) if known.0 >= windows.start => Ok(known),
            Some(_) => Ok(Recorded::default()),
            None => self.newest_state(kind, windows).await,
        }
    }

    /// Records the `state` after the window of `plan`, under the `key` of one of its traces.
    pub(super) async fn record_state<T: Serialize>(
        &mut self,
        plan: &Plan,
        (kind, key): (IndexKind, TraceKey),
        state: T,
        part: &mut PartWriter<'a>,
    ) -> Result<Recorded<T>, CallError> {
        let (recorded, mut additions) = ((plan.window, plan.time, state), Additions::default());
        let encoded = additions.push(key, |value| IndexKind::encode(&recorded, value));
        if part.push_record(kind, key, encoded) {
            self.assembler.watchdog.during(part.flush_pages()).await?;
        }
        self.indexes.add(kind, plan.window, &mut additions)?;
        Ok(recorded)
    }
}
