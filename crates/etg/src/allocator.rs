//! Tunes how much freed memory the allocator keeps.

/// Makes the allocator return large buffers to the kernel. By default, glibc keeps tens of
/// megabytes for each thread that once handled a very large trace.
pub fn return_freed_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code, reason = "the allocator has no safe interface")]
    // SAFETY: both calls only set a number, and no other thread exists yet.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 1 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 << 20);
    }
}

/// Keeps the allocator from handing each message's buffers back to the kernel, only to fault them in
/// again for the next. glibc keeps up to twice the largest block that was freed: see `mallopt(3)`.
pub fn keep_freed_memory(budget_bytes: u64) {
    let block_bytes = (budget_bytes / 32).min(16 << 20);
    drop(std::hint::black_box(Vec::<u8>::with_capacity(block_bytes as usize)));
}
