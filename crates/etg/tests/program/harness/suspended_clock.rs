//! A library to preload. The clock that counts from the boot gains a second for each byte in the file `$SUSPENDED`, and the
//! monotonic clock does not. That is all that a process sees of a suspension. The test `suspension` builds it; it is no module of the tests.
//!
//! The network comes back later: while the file `$NO_ADDRESS` exists no socket can be bound, and with `$NO_ROUTE` none can be connected.

use std::ffi::{CStr, c_char, c_int, c_long, c_void};

const CLOCK_BOOTTIME: c_int = 7;
const EADDRNOTAVAIL: c_int = 99;
const ENETUNREACH: c_int = 101;
const RTLD_NEXT: *mut c_void = -1isize as *mut c_void;

/// Seconds and nanoseconds.
type Timespec = [c_long; 2];
type GetTime = unsafe extern "C" fn(c_int, *mut Timespec) -> c_int;
type SocketCall = unsafe extern "C" fn(c_int, *const c_void, u32) -> c_int;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
    fn __errno_location() -> *mut c_int;
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: c_int, time: *mut Timespec) -> c_int {
    // SAFETY: the caller gives what the C library's function needs, and that is the next of this name.
    unsafe {
        let real: GetTime = std::mem::transmute(dlsym(RTLD_NEXT, c"clock_gettime".as_ptr()));
        let status = real(clock, time);
        if status == 0 && clock == CLOCK_BOOTTIME {
            let file = std::env::var_os("SUSPENDED").and_then(|it| std::fs::metadata(it).ok());
            (*time)[0] += file.map_or(0, |it| it.len() as c_long);
        }
        status
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn bind(socket: c_int, address: *const c_void, size: u32) -> c_int {
    // SAFETY: as above.
    unsafe { next_unless("NO_ADDRESS", EADDRNOTAVAIL, c"bind").map_or(-1, |it| it(socket, address, size)) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn connect(socket: c_int, address: *const c_void, size: u32) -> c_int {
    // SAFETY: as above.
    unsafe { next_unless("NO_ROUTE", ENETUNREACH, c"connect").map_or(-1, |it| it(socket, address, size)) }
}

/// The C library's function of this `name`, unless the file that `variable` names exists. Then it sets the `error`.
unsafe fn next_unless(variable: &str, error: c_int, name: &CStr) -> Option<SocketCall> {
    let fails = std::env::var_os(variable).is_some_and(|it| std::fs::metadata(it).is_ok());
    // SAFETY: the caller names a function of that type, and each thread has its own `errno`.
    unsafe {
        if fails {
            *__errno_location() = error;
            return None;
        }
        std::mem::transmute(dlsym(RTLD_NEXT, name.as_ptr()))
    }
}
