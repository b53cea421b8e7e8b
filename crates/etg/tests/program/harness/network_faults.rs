//! A library to preload. Tests in `bad_network` build it; it is no module of the tests.
//!
//! - A lookup of a name that ends in `.silent.test` adds a byte to the file `lookups`, and never returns.
//! - A connection to one of the ports in `UNREACHABLE_PORTS`, which are parted by commas, is refused.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::io::Write;
use std::mem::transmute;

const RTLD_NEXT: *mut c_void = -1isize as *mut c_void;
const AF_INET: u16 = 2;
const ECONNREFUSED: c_int = 111;

type Pointer = *const c_void;
/// The family and the port, with which a socket's address begins.
type Address = [u16; 2];
type LookUp = unsafe extern "C" fn(*const c_char, Pointer, Pointer, Pointer) -> c_int;
type Connect = unsafe extern "C" fn(c_int, *const Address, u32) -> c_int;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> Pointer;
    fn __errno_location() -> *mut c_int;
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getaddrinfo(
    name: *const c_char,
    service: Pointer,
    hints: Pointer,
    result: Pointer,
) -> c_int {
    // SAFETY: the caller gives what the C library's function needs, and that is the next of this name.
    unsafe {
        if !name.is_null() && CStr::from_ptr(name).to_bytes().ends_with(b".silent.test") {
            let lookups = std::fs::File::options().append(true).create(true).open("lookups");
            lookups.unwrap().write_all(b".").unwrap();
            loop {
                std::thread::park();
            }
        }
        let next: LookUp = transmute(dlsym(RTLD_NEXT, c"getaddrinfo".as_ptr()));
        next(name, service, hints, result)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn connect(socket: c_int, address: *const Address, length: u32) -> c_int {
    let ports = std::env::var("UNREACHABLE_PORTS").unwrap_or_default();
    // SAFETY: as above.
    unsafe {
        let [family, port] = *address;
        if family == AF_INET && ports.split(',').any(|it| it.parse() == Ok(u16::from_be(port))) {
            *__errno_location() = ECONNREFUSED;
            return -1;
        }
        let next: Connect = transmute(dlsym(RTLD_NEXT, c"connect".as_ptr()));
        next(socket, address, length)
    }
}
