//! Lets one thread at a time work on a large trace.

use std::sync::{Mutex, MutexGuard, OnceLock};

static RETURN_FREE_PAGES: OnceLock<fn()> = OnceLock::new();

/// Sets what makes the allocator give its free pages back to the kernel.
///
/// There are several heaps, as threads that share one spend a fifth of their time waiting for it. So what one
/// thread frees is of no use to the next that gets a large trace, and must be given back before that.
pub fn return_free_pages_with(function: fn()) {
    _ = RETURN_FREE_PAGES.set(function);
}

/// Drop it after all that was decoded in it.
pub struct Turn<'a> {
    _lock: MutexGuard<'a, ()>,
}

impl<'a> Turn<'a> {
    pub fn take(lock: &'a Mutex<()>) -> Self {
        Self { _lock: lock.lock().unwrap() }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        RETURN_FREE_PAGES.get().inspect(|function| function());
    }
}
