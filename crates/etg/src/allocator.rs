//! Keeps the memory that the allocator holds, beyond what is in use, within a node's budget.
//!
//! A budget bounds resident memory, whereas a node's limits bound only what it has allocated. Left to
//! itself, glibc makes the two differ by tens of megabytes. It has a heap for each thread, whose free
//! memory no other thread can use, and it returns none of the free memory that lies below a live block.
//!
//! Keeping freed memory is not all bad, as fresh pages are slow to touch. So a collector or an assembler
//! has one heap for all threads, and keeps what it frees only while it is far below its budget. Nearer to
//! the budget, each large buffer is a mapping of its own, and the heap's free pages are returned whenever
//! the process has grown.
//!
//! The program's own code is resident too, and most of that was needed only to start. It is given back together with the free pages.

use std::convert::Infallible;
use std::time::Duration;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Freed memory is kept only while so much of the budget is unused, and a quarter of it. The largest
/// record can take most of this between two checks.
const HEADROOM_BYTES_MIN: u64 = 40 << 20;

/// Makes the allocator return large buffers to the kernel. By default, glibc keeps tens of
/// megabytes for each thread that once handled a very large trace.
pub fn return_freed_memory() {
    glibc::keep_blocks_up_to(1 << 20);
}

/// Returns the free pages of all heaps to the kernel.
pub fn return_free_pages() {
    glibc::return_free_pages();
}

/// Gives back the program's code that was needed to start.
pub fn return_code_pages() {
    glibc::unmap_code();
}

/// For a process whose threads need several heaps. It allows one for each 32 MB of `budget_bytes`, and returns their
/// free pages whenever the process has grown beyond a third of that.
pub fn keep_heaps_within(budget_bytes: u64) {
    glibc::limit_heaps((budget_bytes / 32_000_000).clamp(1, 64) as i32);
    tokio::spawn(async move {
        let mut least_bytes = 0;
        while let Some(bytes) = resident_bytes() {
            least_bytes = bytes.min(least_bytes);
            if bytes > (budget_bytes / 3).max(least_bytes + budget_bytes / 16) {
                glibc::return_free_pages();
                least_bytes = resident_bytes().unwrap_or(0);
            }
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    });
}

/// Makes all threads that are started from now on share so many heaps.
pub fn use_heaps(count: usize) {
    glibc::limit_heaps(count as i32);
}

/// Lets the allocator keep freed memory only while the process is far below `budget_bytes`.
pub async fn keep_within(budget_bytes: u64) -> Infallible {
    let ample_bytes = budget_bytes.saturating_sub(HEADROOM_BYTES_MIN.max(budget_bytes / 4));
    // The least that was resident since free pages were last returned.
    let mut least_bytes = 0;
    glibc::unmap_code();
    loop {
        let resident_bytes = resident_bytes().unwrap_or(budget_bytes);
        least_bytes = resident_bytes.min(least_bytes);
        if resident_bytes < ample_bytes {
            glibc::keep_blocks_up_to((budget_bytes / 32).min(16 << 20));
        } else {
            glibc::keep_blocks_up_to((budget_bytes / 512).min(16 << 20));
            if resident_bytes > least_bytes + budget_bytes / 64 {
                glibc::return_free_pages();
                glibc::unmap_code();
                least_bytes = self::resident_bytes().unwrap_or(0);
            }
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

fn resident_bytes() -> Option<u64> {
    let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
    let pages: u64 = sizes.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}

/// See `mallopt(3)` and `malloc_trim(3)`.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[allow(unsafe_code, reason = "the allocator has no safe interface")]
mod glibc {
    use std::ops::Range;

    /// A larger block is returned to the kernel when it is freed.
    pub fn keep_blocks_up_to(bytes: u64) {
        // SAFETY: each call sets one number under the heap's lock, and any value of it is valid.
        unsafe {
            libc::mallopt(libc::M_MMAP_THRESHOLD, bytes as i32);
            libc::mallopt(libc::M_TRIM_THRESHOLD, 2 * bytes as i32);
        }
    }

    pub fn limit_heaps(count: i32) {
        // SAFETY: as above.
        unsafe { libc::mallopt(libc::M_ARENA_MAX, count) };
    }

    pub fn return_free_pages() {
        // SAFETY: the call is thread-safe, and touches only memory that has been freed.
        unsafe { libc::malloc_trim(0) };
    }

    /// Takes the program's code and constants out of its resident memory. What is used again comes back from the page cache.
    pub fn unmap_code() {
        static CODE: std::sync::OnceLock<Vec<Range<usize>>> = std::sync::OnceLock::new();
        let code = CODE.get_or_init(|| read_only_segments().into_iter().inspect(divide).collect());
        for pages in code {
            // SAFETY: these pages were never writable, so they read the same afterwards.
            unsafe { libc::madvise(pages.start as *mut _, pages.len(), libc::MADV_DONTNEED) };
        }
    }

    /// Makes many small mappings of `pages`. The page cache can hold a file in pieces of megabytes, and one
    /// access makes all of such a piece resident, as far as it lies in the same mapping.
    fn divide(pages: &Range<usize>) {
        let bytes = rustix::param::page_size().max(64 << 10);
        // The kernel joins neighbours unless their flags differ.
        for start in (pages.start + bytes..pages.end).step_by(2 * bytes) {
            let length = bytes.min(pages.end - start);
            // SAFETY: this flag only keeps pages out of core dumps, which by default have no code anyway.
            unsafe { libc::madvise(start as *mut _, length, libc::MADV_DONTDUMP) };
        }
    }

    /// The addresses of the whole pages in each of the program's segments that is not writable.
    fn read_only_segments() -> Vec<Range<usize>> {
        extern "C" fn gather(
            program: *mut libc::dl_phdr_info,
            _: usize,
            segments: *mut libc::c_void,
        ) -> i32 {
            // SAFETY: glibc passes a valid description, with so many headers, and the caller's list.
            let (program, headers, segments) = unsafe {
                (
                    &*program,
                    std::slice::from_raw_parts((*program).dlpi_phdr, (*program).dlpi_phnum.into()),
                    &mut *segments.cast::<Vec<Range<usize>>>(),
                )
            };
            let page = rustix::param::page_size();
            for it in headers
                .iter()
                .filter(|it| it.p_type == libc::PT_LOAD && it.p_flags & libc::PF_W == 0)
            {
                let start = (program.dlpi_addr + it.p_vaddr) as usize;
                let end = start + it.p_filesz as usize;
                segments.push(start.next_multiple_of(page)..end / page * page);
            }
            // The first object is the program itself, and the libraries after it are small.
            1
        }
        let mut segments = Vec::<Range<usize>>::new();
        // SAFETY: the callback takes its data for just this type, and does not keep it.
        unsafe { libc::dl_iterate_phdr(Some(gather), (&raw mut segments).cast()) };
        segments
    }
}

/// Other allocators have no such settings.
#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
mod glibc {
    pub fn keep_blocks_up_to(_: u64) {}
    pub fn limit_heaps(_: i32) {}
    pub fn return_free_pages() {}
    pub fn unmap_code() {}
}
