//! A library to preload. The clock that counts from the boot gains a second for each byte in the file `$SUSPENDED`, and the
//! monotonic clock does not. That is all that a process sees of a suspension. The test `suspension` builds it; it is no module of the tests.

use std::ffi::{c_char, c_int, c_long, c_void};

const CLOCK_BOOTTIME: c_int = 7;
const RTLD_NEXT: *mut c_void = -1isize as *mut c_void;

/// Seconds and nanoseconds.
type Timespec = [c_long; 2];
type GetTime = unsafe extern "C" fn(c_int, *mut Timespec) -> c_int;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> Option<GetTime>;
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: c_int, time: *mut Timespec) -> c_int {
    // SAFETY: the caller gives what the C library's function needs, and that is the next of this name.
    unsafe {
        let status = dlsym(RTLD_NEXT, c"clock_gettime".as_ptr()).unwrap()(clock, time);
        if status == 0 && clock == CLOCK_BOOTTIME {
            let file = std::env::var_os("SUSPENDED").and_then(|it| std::fs::metadata(it).ok());
            (*time)[0] += file.map_or(0, |it| it.len() as c_long);
        }
        status
    }
}
