//! A library to preload. Reading a file that has the sticky bit fails with EIO, as it does on a bad sector.

use std::ffi::{c_char, c_int, c_void};
use std::fs::File;
use std::mem::ManuallyDrop;
use std::os::fd::FromRawFd;
use std::os::unix::fs::MetadataExt;

const EIO: c_int = 5;
const RTLD_NEXT: *mut c_void = -1_isize as *mut c_void;

type Read = unsafe extern "C" fn(c_int, *mut c_void, usize) -> isize;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> Read;
    fn __errno_location() -> *mut c_int;
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn read(descriptor: c_int, buffer: *mut c_void, bytes: usize) -> isize {
    unsafe {
        let file = ManuallyDrop::new(File::from_raw_fd(descriptor));
        if file.metadata().is_ok_and(|it| it.is_file() && it.mode() & 0o1000 != 0) {
            *__errno_location() = EIO;
            return -1;
        }
        dlsym(RTLD_NEXT, c"read".as_ptr())(descriptor, buffer, bytes)
    }
}
