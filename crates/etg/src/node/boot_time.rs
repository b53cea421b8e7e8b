//! Reads the clock that counts from this machine's boot.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use etg_stream::BootTime;

/// The present time. If the system does not name its boot, each process counts as a boot of its own.
pub fn now() -> BootTime {
    static PROCESS: LazyLock<(u64, Instant)> =
        LazyLock::new(|| (RandomState::new().hash_one(()), Instant::now()));
    let (boot, started) = *PROCESS;
    of_the_system().unwrap_or(BootTime { boot, millis: started.elapsed().as_millis() as u64 })
}

/// The time since the boot, with any for which the machine was suspended.
#[allow(unsafe_code, reason = "only through the C library can a test stand in for this clock")]
pub fn since_boot() -> Option<Duration> {
    #[cfg(target_os = "linux")]
    const CLOCK: libc::clockid_t = libc::CLOCK_BOOTTIME;
    // `Instant` reads the same clock without suspensions. Neither is adjusted, so the two do not drift apart.
    #[cfg(target_os = "macos")]
    const CLOCK: libc::clockid_t = libc::CLOCK_MONOTONIC_RAW;
    #[cfg(not(any(target_os = "linux", target_os = "macos")))]
    const CLOCK: libc::clockid_t = libc::CLOCK_MONOTONIC;

    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call only writes to `time`.
    let status = unsafe { libc::clock_gettime(CLOCK, &raw mut time) };
    (status == 0).then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

#[cfg(target_os = "linux")]
fn of_the_system() -> Option<BootTime> {
    let id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let id = u128::from_str_radix(&id.trim().replace('-', ""), 16).ok()?;
    // A container can have a time namespace, in which the clock is shifted.
    let offsets = std::fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
    let offset = offsets.lines().find_map(|it| it.strip_prefix("boottime"));
    let offset: i64 = offset.map_or(Some(0), |it| it.split_whitespace().next()?.parse().ok())?;
    let millis = since_boot()?.as_millis() as i64 - offset * 1_000;
    Some(BootTime { boot: (id >> 64) as u64 ^ id as u64, millis: millis.try_into().ok()? })
}

#[cfg(not(target_os = "linux"))]
fn of_the_system() -> Option<BootTime> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn linux_names_its_boot() {
        let earlier = of_the_system().expect("the boot has an ID");
        std::thread::sleep(Duration::from_millis(20));
        assert!(now().since(earlier) >= Some(20));
    }
}
