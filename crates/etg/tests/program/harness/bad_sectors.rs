//! A library to preload. Reading a file that has the sticky bit fails with EIO, as it does on a bad sector.

use std::ffi::{c_char, c_int, c_void};
use std::fs::File;
use std::mem::ManuallyDrop;
use std::os::fd::FromRawFd;
use std::os::unix::fs::MetadataExt;

const EIO: c_int = 5;
const RTLD_NEXT: *mut c_void = -1_isize as *mut c_void;

type ReadAt = unsafe extern "C" fn(c_int, *mut c_void, usize, i64) -> isize;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> ReadAt;
    fn __errno_location() -> *mut c_int;
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn pread64(
    descriptor: c_int,
    buffer: *mut c_void,
    bytes: usize,
    offset: i64,
) -> isize {
    unsafe {
        let file = ManuallyDrop::new(File::from_raw_fd(descriptor));
        if file.metadata().is_ok_and(|it| it.is_file() && it.mode() & 0o1000 != 0) {
            *__errno_location() = EIO;
            return -1;
        }
        dlsym(RTLD_NEXT, c"pread64".as_ptr())(descriptor, buffer, bytes, offset)
    }
}
