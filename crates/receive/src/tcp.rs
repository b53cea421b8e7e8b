//! What the kernel knows about a socket. Only Linux tells.

use std::os::fd::RawFd;
use std::time::Duration;

/// What a connection has shown of the way to its client.
#[derive(Clone, Copy, Default)]
pub struct PathQuality {
    /// How many packets have come out of order, or were sent again.
    pub lost_packets: u32,
    /// Data of this size needs a packet of the full size.
    pub packet_bytes: u64,
    /// By how much a round trip takes longer than its shortest did.
    pub queueing: Duration,
    /// The same with the variation of the round trips added, which shows a new queue sooner. It is zero on an idle connection.
    pub peak_queueing: Duration,
}

impl PathQuality {
    /// Whether packets wait for longer than any client delays its acknowledgements.
    pub fn is_congested(&self) -> bool {
        self.peak_queueing >= Duration::from_millis(300)
    }
}

/// Reads an option of `socket`.
///
/// # Safety
///
/// `T` must consist of integers.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "these options have no safe interface")]
unsafe fn option<T>(socket: RawFd, level: i32, name: i32) -> Option<T> {
    let mut length = size_of::<T>() as libc::socklen_t;
    // SAFETY: any bytes are a valid `T`, and the kernel writes at most `length` of them. A
    // descriptor that has just been closed or reused gives an error or another socket's counters.
    let (result, value) = unsafe {
        let mut value: T = std::mem::zeroed();
        (libc::getsockopt(socket, level, name, (&raw mut value).cast(), &raw mut length), value)
    };
    (result == 0).then_some(value)
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "TCP_INFO has no safe interface")]
pub fn info(socket: RawFd) -> Option<libc::tcp_info> {
    // SAFETY: `tcp_info` consists of integers.
    unsafe { option(socket, libc::IPPROTO_TCP, libc::TCP_INFO) }
}

/// Whether the kernel holds data for `socket` of which none can be read, as an earlier packet is missing.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "SO_MEMINFO has no safe interface")]
pub fn has_gap(socket: RawFd) -> bool {
    // SAFETY: the option's first integer is the memory of the data that has come.
    let bytes = unsafe { option::<u32>(socket, libc::SOL_SOCKET, libc::SO_MEMINFO) };
    bytes > Some(0) && is_all_read(socket)
}

/// Whether nothing waits to be read from `socket`.
#[allow(unsafe_code, reason = "the socket belongs to its connection's task")]
pub fn is_all_read(socket: RawFd) -> bool {
    let mut readable: libc::c_int = 0;
    // SAFETY: FIONREAD writes one `c_int`.
    unsafe { libc::ioctl(socket, libc::FIONREAD, &raw mut readable) == 0 && readable == 0 }
}

#[cfg(target_os = "linux")]
pub fn path_quality(socket: RawFd) -> Option<PathQuality> {
    info(socket).as_ref().map(quality_of)
}

#[cfg(target_os = "linux")]
pub fn quality_of(info: &libc::tcp_info) -> PathQuality {
    const JUMBO_FRAME_BYTES: u32 = 9_000;
    const IDLE_MILLIS_MIN: u32 = 3_000;
    let queueing = Duration::from_micros(info.tcpi_rtt.saturating_sub(info.tcpi_min_rtt).into());
    let peak = queueing + Duration::from_micros(info.tcpi_rttvar.into());
    PathQuality {
        lost_packets: info.tcpi_rcv_ooopack.wrapping_add(info.tcpi_total_retrans),
        packet_bytes: info.tcpi_advmss.min(JUMBO_FRAME_BYTES).into(),
        queueing,
        peak_queueing: if info.tcpi_last_data_recv < IDLE_MILLIS_MIN {
            peak
        } else {
            Duration::ZERO
        },
    }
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
pub fn has_gap(_: RawFd) -> bool {
    false
}

#[cfg(not(target_os = "linux"))]
pub fn path_quality(_: RawFd) -> Option<PathQuality> {
    None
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsRawFd;

    use socket2::{SockFilter, SockRef};

    use super::*;

    #[test]
    fn a_large_packet_that_is_dropped_leaves_a_gap_until_it_gets_through() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (server, _) = listener.accept().unwrap();
        let step = |code: u32, skipped_if_true, value| {
            SockFilter::new(code as u16, skipped_if_true, 0, value)
        };
        let drop_large_packets = [
            step(libc::BPF_LD | libc::BPF_LEN, 0, 0),
            step(libc::BPF_JMP | libc::BPF_JGT, 1, 1_400),
            step(libc::BPF_RET, 0, u32::MAX),
            step(libc::BPF_RET, 0, 0),
        ];
        SockRef::from(&server).attach_filter(&drop_large_packets).unwrap();
        assert!(!has_gap(server.as_raw_fd()));

        client.set_nodelay(true).unwrap();
        [2_000, 10].into_iter().for_each(|bytes| client.write_all(&vec![0; bytes]).unwrap());
        let shows_gap = |_| {
            std::thread::sleep(Duration::from_millis(10));
            has_gap(server.as_raw_fd())
        };
        assert!((0..3_000).any(shows_gap));

        SockRef::from(&server).detach_filter().unwrap();
        server.peek(&mut [0]).unwrap();
        assert!(!has_gap(server.as_raw_fd()), "data that is merely unread counts as a gap");
    }
}
