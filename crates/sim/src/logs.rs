//! The nodes' logs, with the simulated time.

use std::fmt;
use std::sync::LazyLock;

use tokio::time::Instant;
use tracing_subscriber::fmt::format::Writer;

/// From now on, prints what any run logs at `level`.
pub fn show_logs(level: tracing::Level) {
    let timer: fn(&mut Writer) -> fmt::Result = simulated_time;
    _ = tracing_subscriber::fmt()
        .with_max_level(level)
        .with_timer(timer)
        .with_ansi(false)
        .try_init();
}

fn simulated_time(log: &mut Writer) -> fmt::Result {
    static STARTED: LazyLock<Instant> = LazyLock::new(Instant::now);
    write!(log, "{:8.3}", STARTED.elapsed().as_secs_f64())
}
