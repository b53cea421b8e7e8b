//! What the kernel knows about a socket. Only Linux tells.

use std::os::fd::RawFd;
use std::time::Duration;

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "TCP_INFO has no safe interface")]
pub fn info(socket: RawFd) -> Option<libc::tcp_info> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` consists of integers, and the kernel writes at most `length` bytes of it. A
    // descriptor that has just been closed or reused gives an error or another socket's counters.
    let (result, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (level, name) = (libc::IPPROTO_TCP, libc::TCP_INFO);
        (libc::getsockopt(socket, level, name, (&raw mut info).cast(), &raw mut length), info)
    };
    (result == 0).then_some(info)
}

/// For how long a `socket` on which nothing has been sent has been open, its time in the backlog included.
#[cfg(target_os = "linux")]
pub fn age(socket: RawFd) -> Duration {
    Duration::from_millis(info(socket).map_or(0, |it| it.tcpi_last_data_sent.into()))
}

/// How long ago data last came on `socket`.
#[cfg(target_os = "linux")]
pub fn silence(socket: RawFd) -> Duration {
    Duration::from_millis(info(socket).map_or(0, |it| it.tcpi_last_data_recv.into()))
}

/// Whether no byte has come on `socket`.
#[cfg(target_os = "linux")]
pub fn is_silent(socket: RawFd) -> bool {
    info(socket).is_some_and(|it| it.tcpi_bytes_received == 0)
}

/// Whether no data has been sent on `socket`.
#[cfg(target_os = "linux")]
pub fn has_sent_nothing(socket: RawFd) -> bool {
    info(socket).is_none_or(|it| it.tcpi_data_segs_out == 0)
}

/// Whether the backlog of `listener` was full before the connection that has just been accepted left it.
#[cfg(target_os = "linux")]
pub fn was_backlog_full(listener: RawFd) -> bool {
    // For a listener, these are the backlog's length and its limit, which the length may exceed by one.
    info(listener).is_some_and(|it| it.tcpi_sacked > 0 && it.tcpi_unacked >= it.tcpi_sacked)
}

#[cfg(not(target_os = "linux"))]
pub fn age(_: RawFd) -> Duration {
    Duration::ZERO
}

#[cfg(not(target_os = "linux"))]
pub fn silence(_: RawFd) -> Duration {
    Duration::ZERO
}

#[cfg(not(target_os = "linux"))]
pub fn is_silent(_: RawFd) -> bool {
    false
}

#[cfg(not(target_os = "linux"))]
pub fn has_sent_nothing(_: RawFd) -> bool {
    true
}

#[cfg(not(target_os = "linux"))]
pub fn was_backlog_full(_: RawFd) -> bool {
    false
}
