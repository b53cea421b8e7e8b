//! A library to preload, with which the standard output cannot be made durable.

#[unsafe(no_mangle)]
pub extern "C" fn fdatasync(descriptor: i32) -> i32 {
    unsafe extern "C" {
        safe fn fsync(descriptor: i32) -> i32;
    }
    // A descriptor that does not exist sets `errno`.
    fsync(if descriptor_is_stdout(descriptor) { -1 } else { descriptor })
}

fn descriptor_is_stdout(descriptor: i32) -> bool {
    let path = |descriptor| std::fs::read_link(format!("/proc/self/fd/{descriptor}")).ok();
    path(descriptor) == path(1)
}
