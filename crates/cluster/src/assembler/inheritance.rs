//! Completes a stored plan with the blocks and cuts that it inherits.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use etg_core::{Plan, WindowId};
use etg_store::{Manifest, Store, StoreError};
use futures::{StreamExt, TryStreamExt, stream};

use crate::plausible;

const READS_AT_ONCE: usize = 16;

/// The plans that the last one inherited. The next inherits nearly the same.
#[derive(Default)]
pub struct Inheritance(Mutex<BTreeMap<WindowId, Arc<Plan>>>);

impl Inheritance {
    /// `plan` with all its blocks listed and checked, and the plans that it inherits.
    pub async fn complete(
        &self,
        plan: &Plan,
        store: &Store,
        manifest: &Manifest,
    ) -> Result<(Plan, Vec<Arc<Plan>>), StoreError> {
        plausible::check_inherits(plan)?;
        let read = |window| async move {
            let known = self.0.lock().unwrap().get(&window).cloned();
            match known {
                Some(known) => Ok::<_, StoreError>(known),
                None => Ok(store.existing_plan(window).await?.shared()),
            }
        };
        let reads = stream::iter(plan.inherits.clone()).map(read).buffered(READS_AT_ONCE);
        let inherited: Vec<_> = reads.boxed().try_collect().await?;
        *self.0.lock().unwrap() =
            inherited.iter().map(|plan| (plan.window, plan.clone())).collect();
        let whole = plan.with_inherited(&inherited);
        plausible::check_plan(&whole, manifest)?;
        Ok((whole, inherited))
    }
}
