//! A progress bar while `etg up` works through a backlog, for those who watch it in a terminal.

use std::convert::Infallible;
use std::time::Duration;

use etg_status::words::{amount, count, several};
use etg_status::{ClusterStatus, Condition, Observer};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

const INTERVAL: Duration = Duration::from_millis(550);

/// Shows the bar whenever there is a backlog. Dropping the future wipes it.
pub async fn show(observer: Option<Observer>) -> Infallible {
    let Some(observer) = observer else { return std::future::pending().await };
    let mut bar = None;
    loop {
        tokio::time::sleep(INTERVAL).await;
        let status = observer.status().await;
        let (read, unread) = read_and_unread(&status);
        if unread == 0 || bar.is_none() && status.verdict.condition != Condition::Backlog {
            bar = None;
            continue;
        }
        // Once shown it stays through slow windows and changes of planner, but not through a stall.
        if matches!(status.verdict.condition, Condition::SilentStream | Condition::LaggingStream) {
            bar = None;
            continue;
        }
        let (bar, start) = bar.get_or_insert_with(|| (new_bar(), read));
        bar.set_length(read.saturating_add(unread).saturating_sub(*start));
        bar.set_position(read.saturating_sub(*start));
        let rate = status.history.last().map_or(0, |sample| sample.spans_per_second as u64);
        bar.set_message(format!(
            "{} unread, {} spans/s, {}",
            amount(unread, &status.unread_unit),
            count(rate),
            several(status.counts.traces, "trace"),
        ));
    }
}

fn read_and_unread(status: &ClusterStatus) -> (u64, u64) {
    let sizes = status.streams.iter().map(|stream| (stream.read, stream.unread.unwrap_or(0)));
    sizes.fold((0, 0), |sum, more| (sum.0.saturating_add(more.0), sum.1.saturating_add(more.1)))
}

fn new_bar() -> ProgressBar {
    let style =
        ProgressStyle::with_template("{bar:12.cyan/dim} {percent:>2}% {eta:>3}  {wide_msg}");
    let style = style.expect("the template is right").progress_chars("━╸─");
    ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear)
}
