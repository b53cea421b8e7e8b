//! What one request reads the index with. The modules beside this one add its queries.

use std::cell::{Cell, OnceCell};
use std::sync::{Arc, Mutex};

use super::snapshot::Snapshot;
use super::turn::Turn;

/// One snapshot of the index, and an account of the spans that were loaded through it.
#[derive(derive_more::Deref)]
pub struct Reader {
    #[deref(forward)]
    snapshot: Arc<Snapshot>,
    pub(super) memory: MemoryAccount,
}

impl Reader {
    pub(super) fn new(snapshot: Arc<Snapshot>) -> Self {
        Self { snapshot, memory: MemoryAccount::default() }
    }
}

/// Held by the one reader that may load more than an eighth of the limit.
static LARGE_REQUEST: Mutex<()> = Mutex::new(());

/// Accounts for the memory that a reader has loaded. Readers with little loaded run concurrently.
/// One that passes an eighth of the limit takes a global lock until it is dropped, so that only one
/// large request is in memory at a time.
#[derive(Default)]
pub(super) struct MemoryAccount {
    bytes: Cell<usize>,
    large_request_lock: OnceCell<Turn<'static>>,
}

impl MemoryAccount {
    /// Runs `work`, which keeps nothing of what it loads.
    pub fn briefly<T>(&self, work: impl FnOnce() -> T) -> T {
        let before = self.bytes.get();
        let result = work();
        self.bytes.set(before);
        result
    }

    pub fn add(&self, bytes: usize, bytes_max: usize) {
        self.bytes.set(self.bytes.get().saturating_add(bytes));
        if self.bytes.get() > bytes_max / 8 {
            self.large_request_lock.get_or_init(|| Turn::take(&LARGE_REQUEST));
        }
    }
}
