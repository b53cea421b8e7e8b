//! What the status says while the store keeps more than its limits allow, because an exporter has yet to send it.

use etg_planner::Progress;
use etg_store::Pin;

use crate::receivers;
use crate::snapshot::{Condition, ReceiverState, Verdict};

/// Names the exporter that is furthest behind, and the way to let retention pass it.
fn cause_and_remedy(holders: &[Pin]) -> Option<(String, String)> {
    let (Pin { exporter, window, .. }, others) = holders.split_first()?;
    let more = match others.len() {
        0 => String::new(),
        count => format!(", and {count} more exporters are behind too"),
    };
    Some((
        format!("the exporter {exporter} has yet to send its traces from window {window} on{more}"),
        format!(
            "To let retention delete those traces unsent, run `etg export release {exporter}`."
        ),
    ))
}

/// The warning for a store that is overdrawn for these `holders`, if there are any.
pub fn warning(holders: &[Pin]) -> Option<String> {
    let (cause, remedy) = cause_and_remedy(holders)?;
    Some(format!(
        "The store keeps more than its limit, because {cause}. If the disk fills, requests are refused. {remedy}"
    ))
}

/// The verdict if the overdraft has filled the disk, so that receivers refuse requests.
pub fn verdict(holders: &[Pin], progress: &Progress) -> Option<Verdict> {
    let (cause, remedy) = cause_and_remedy(holders)?;
    // A disk on which not even an empty log would fit makes the log unavailable.
    let is_refusing = |state| match state {
        ReceiverState::LogFull => progress.log.is_limited_by_disk,
        ReceiverState::LogUnavailable => progress.log.is_limited_by_disk && progress.log.is_tight(),
        _ => false,
    };
    receivers::statuses(progress).iter().any(|it| is_refusing(it.state)).then(|| {
        Condition::NoReceiver.because(format!(
            "Receivers refuse requests, because the disk is full and {cause}. All goes on by itself once those are \
             sent or the disk has more room, unless the senders' retries then fill the log. {remedy}"
        ))
    })
}
