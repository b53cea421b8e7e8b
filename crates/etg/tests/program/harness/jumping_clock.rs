//! A library to preload. It throws the process's wall clock a day ahead, a day back and right again,
//! five times a second. The test `time` builds it; it is no module of the tests.

use std::ffi::{c_char, c_int, c_long, c_void};

const CLOCK_REALTIME: c_int = 0;
const RTLD_NEXT: *mut c_void = -1isize as *mut c_void;
const DAY_SECONDS: c_long = 86_400;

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
        if status == 0 && clock == CLOCK_REALTIME {
            let [seconds, nanos] = &mut *time;
            *seconds += ((*seconds * 5 + *nanos / 200_000_000) % 3 - 1) * DAY_SECONDS;
        }
        status
    }
}
