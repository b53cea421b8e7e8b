//! Restarts a node whose machine was suspended.
//!
//! A node measures all times on the monotonic clock, which stands still while a laptop sleeps or a virtual machine
//! hibernates. It would not see that senders were kept out, and would give them no time for their retries. It would also vouch for
//! streams that it has not watched. The clock that counts from the boot does run on. So when the two part, the node
//! replaces its process with a new one, under the same ID, which needs no supervisor. To all others **a suspension is then a kill
//! and a restart**, and they measure that by the [boot time](super::boot_time).
//!
//! The network may come back later than the node. So the new process keeps the old one's [name for the machine](machine), and
//! [waits](await_address) for an address that it is to listen on.
//!
//! # Invariant
//!
//! A node does nothing by its old clock that matters to others. It [checks](restart_if_suspended) whenever its thread wakes. A
//! busy thread does not sleep, so it also checks before each step of its main future, which makes the plans and the reports, before
//! each step of a write to the log of requests, and before it answers a call.

use std::future::poll_fn;
use std::net::{IpAddr, UdpSocket};
use std::os::unix::process::CommandExt;
use std::pin::pin;
use std::process::{Command, exit};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::{Duration, Instant};
use std::{env, io};

use signal_hook::flag;
use tokio::signal::unix::SignalKind;
use tracing::{error, warn};

use super::boot_time;

/// Suspensions count once they add up to this. A shorter time without a node is no outage.
const SUSPENSION_MIN: Duration = Duration::from_millis(100);
/// The variable that a new process gets from the old. It has the result of [`machine`], or nothing.
const RESUMED: &str = "ETG_RESUMED";
const ADDRESS_POLL_INTERVAL: Duration = Duration::from_millis(100);

static MACHINE: OnceLock<String> = OnceLock::new();
/// Set in a node's process only.
static ORIGIN: OnceLock<Origin> = OnceLock::new();
static IS_STOPPING: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);
static IS_RESTARTING: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// A reading of both clocks. They are read in such an order that a pause between the two never passes for a suspension.
struct Origin {
    monotonic: Instant,
    since_boot: Duration,
}

impl Origin {
    /// The closest of a few readings, since a pause within one would hide a suspension of that length.
    fn read() -> Option<Self> {
        let read = |_| {
            let origin = Self { monotonic: Instant::now(), since_boot: boot_time::since_boot()? };
            Some((origin.monotonic.elapsed(), origin))
        };
        (0..3).filter_map(read).min_by_key(|it| it.0).map(|it| it.1)
    }

    fn suspended_for(&self) -> Option<Duration> {
        let passed = boot_time::since_boot()?.checked_sub(self.since_boot)?;
        passed.checked_sub(self.monotonic.elapsed())
    }
}

/// Runs `node`, the main future of this process, and restarts the process after a suspension.
pub async fn watch<T>(node: impl Future<Output = T>) -> T {
    if let Some(origin) = Origin::read() {
        ORIGIN.get_or_init(|| origin);
    }
    guarded(node).await
}

/// Runs `work`, but no step of it after a suspension.
pub async fn guarded<T>(work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    poll_fn(|context| {
        restart_if_suspended();
        work.as_mut().poll(context)
    })
    .await
}

/// Notes that `signal` stops this node. A new process would not know of one that has come, so the node then ends instead.
pub fn stops_at(signal: SignalKind) -> io::Result<()> {
    flag::register(signal.as_raw_value(), IS_STOPPING.clone())?;
    flag::register_conditional_default(signal.as_raw_value(), IS_RESTARTING.clone()).map(drop)
}

/// How this node's machine was `named` when the node first started. A suspension does not change that, any more than a pause does.
pub fn machine(named: impl FnOnce() -> String) -> &'static str {
    MACHINE.get_or_init(|| inherited_machine().unwrap_or_else(named))
}

fn inherited_machine() -> Option<String> {
    env::var(RESUMED).ok().filter(|it| !it.is_empty())
}

/// After a suspension, waits until this machine has the address `ip` again. At a first start, its lack is a mistake in the flags.
pub async fn await_address(ip: IpAddr) {
    let is_missing =
        || UdpSocket::bind((ip, 0)).is_err_and(|it| it.kind() == io::ErrorKind::AddrNotAvailable);
    if env::var_os(RESUMED).is_some() && is_missing() {
        warn!("waiting for this machine to have the address {ip} again");
        while is_missing() {
            tokio::time::sleep(ADDRESS_POLL_INTERVAL).await;
        }
    }
}

/// Does not return if this process is a node, and its machine was suspended since it started.
pub fn restart_if_suspended() {
    let suspended = ORIGIN.get().and_then(Origin::suspended_for);
    let Some(length) = suspended.filter(|&it| it >= SUSPENSION_MIN) else { return };
    IS_RESTARTING.store(true, SeqCst);
    if IS_STOPPING.load(SeqCst) {
        error!(
            "this machine was suspended for {length:.1?}, so the node stops without handing over"
        );
        exit(1);
    }
    warn!("this machine was suspended for {length:.1?}, so the node starts again");
    let mut command = Command::new(super::supervised::own_program());
    command.env(RESUMED, MACHINE.get().cloned().or_else(inherited_machine).unwrap_or_default());
    let mut arguments = env::args_os();
    let failure = command.arg0(arguments.next().unwrap_or_default()).args(arguments).exec();
    error!("cannot start again: {failure}");
    exit(1);
}
