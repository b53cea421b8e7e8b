//! Keeps the allocator from holding on to the memory of request bodies that were freed.
//!
//! glibc keeps freed small buffers for reuse, but maps new pages for each large one. A client that
//! first fills the pool with small bodies and then with large ones would make the process hold the
//! pool's size twice. So while the pool is heavily used, freed pages are regularly returned.

/// The share of the pool that counts as heavy use, and that may be allocated between two returns.
const POOL_FRACTION: usize = 8;

/// Decides when to return freed memory to the system.
pub struct Trimmer {
    threshold_bytes: usize,
    /// Since the last return: the most that was in use at once, and the total that was allocated.
    peak_bytes: usize,
    allocated_bytes: usize,
}

impl Trimmer {
    pub fn new(pool_bytes: usize) -> Self {
        Self { threshold_bytes: pool_bytes / POOL_FRACTION, peak_bytes: 0, allocated_bytes: 0 }
    }

    /// Call this before allocating `bytes`, when the pool already has `used_bytes` in use.
    pub fn before_allocating(&mut self, bytes: usize, used_bytes: usize) {
        self.peak_bytes = self.peak_bytes.max(used_bytes);
        self.allocated_bytes = self.allocated_bytes.saturating_add(bytes);
        if self.peak_bytes.min(self.allocated_bytes) > self.threshold_bytes {
            (self.peak_bytes, self.allocated_bytes) = (0, 0);
            return_freed_pages();
        }
    }
}

/// The process's resident memory, if the system tells it.
pub fn resident_bytes() -> Option<usize> {
    let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
    Some(sizes.split(' ').nth(1)?.parse::<usize>().ok()? * rustix::param::page_size())
}

pub fn return_freed_pages() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code, reason = "the allocator has no safe interface")]
    // SAFETY: the call is thread-safe, and touches only memory that has been freed.
    unsafe {
        libc::malloc_trim(0);
    }
}
