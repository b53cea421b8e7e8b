//! What the tests share: a [`World`] to run in, the [`Process`]es started there, and [`Traffic`].

mod mock_bucket;
mod process;
mod receiving;
mod status;
mod traffic;
mod world;

use std::thread::sleep;
use std::time::Duration;

pub use etg_harness::{Node, http_get, send_signal as send};
pub use mock_bucket::{Call, Flavour, MockBucket};
pub use process::Process;
pub use receiving::Sender;
pub use traffic::{Traffic, noise};
pub use world::World;

/// Long enough for the largest test on a small, busy machine. Only a hang should reach it.
const DEADLINE: Duration = Duration::from_secs(180);

/// The smallest budget that must work, as `--memory 64MiB` gives it.
pub const SMALL_BUDGET_BYTES: u64 = 64 << 20;

/// Polls until `probe` gives a value. `what` completes "waiting for ...".
#[track_caller]
pub fn wait_for<T>(what: &str, probe: impl FnMut() -> Option<T>) -> T {
    let Some(value) = etg_harness::wait_for(DEADLINE, probe) else {
        panic!("gave up waiting for {what}")
    };
    value
}

/// Gives something that must not happen the time to happen. A slow machine can only make a test
/// that uses this miss a bug, never fail.
pub fn linger(seconds: u64) {
    sleep(Duration::from_secs(seconds));
}

/// A span's line, with its newline. `name` tells spans apart that are otherwise alike.
pub fn span(trace_id: &str, start: impl std::fmt::Display, name: &str, tags: &str) -> String {
    format!("{trace_id}|{start}|1f|0|1259|checkout|{name}|10.0.3.7|{tags}\n")
}

/// A span whose line is `length_bytes` long without its newline, and ends in `last_tag`.
pub fn long_span(trace_id: &str, length_bytes: usize, last_tag: &str) -> String {
    let bare_bytes = span(trace_id, 1, "long", &format!("pad=&{last_tag}")).len() - 1;
    span(trace_id, 1, "long", &format!("pad={}&{last_tag}", "x".repeat(length_bytes - bare_bytes)))
}

/// Lines that only take up positions.
pub fn padding(lines: u64) -> String {
    "\n".repeat(lines as usize)
}

/// How many whole traces there are in the bytes of `etg cat --format lines`.
pub fn count_traces(output: &[u8]) -> u64 {
    memchr::memmem::find_iter(output, b"\n\n").count() as u64
}
