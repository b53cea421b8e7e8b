//! Sees to it that the planner hears of each [request to keep traces](etg_core::Keeping) once.

use std::collections::BTreeSet;
use std::sync::Mutex;

use etg_core::KeepRequest;
use etg_planner::Planner;
use tracing::warn;

/// The names of the requests that the planner has been told of, and that are still in the store.
#[derive(Default)]
pub struct KnownRequests(Mutex<BTreeSet<String>>);

impl KnownRequests {
    pub fn contains(&self, name: &str) -> bool {
        self.0.lock().unwrap().contains(name)
    }

    /// Takes in that the request of this `name` has been deleted.
    pub fn forget(&self, name: &str) {
        self.0.lock().unwrap().remove(name);
    }

    /// Tells `planner` of a `request`, unless it knows that one.
    pub fn announce(&self, planner: &mut Planner, request: KeepRequest) {
        let count = request.ids.len();
        if self.0.lock().unwrap().insert(request.name.clone()) && !planner.keep(request) {
            warn!(
                "{count} linked traces are not kept, as error traces link to more than the cluster can fetch"
            );
        }
    }
}
