//! What the status says about steady senders that are late or silent.

use etg_planner::Progress;

use crate::snapshot::{Condition, Verdict};
use crate::words::seconds;

/// The verdict, if output is overdue and such a sender explains that.
pub fn verdict(progress: &Progress) -> Option<Verdict> {
    let late = progress.senders.late_by.map(|it| {
        format!(
            "Traces wait for a sender whose spans arrive {} later than usual. Check its link, its queue and its clock.",
            seconds(it.as_secs_f64())
        )
    });
    late.or_else(|| silent_forwarder(progress))
        .or_else(|| silence(progress))
        .map(|it| Condition::Backlog.because(it))
}

/// The verdict if output goes on, but may lack the spans of a forwarder.
pub fn forwarder_verdict(progress: &Progress) -> Option<Verdict> {
    let rejected = progress.senders.rejected_ago.map(|it| {
        format!(
            "A request of a Collector or another forwarder was refused as too large {} ago, so its spans are lost. The traces of that \
             time are marked. Limit the size of its batches in bytes, or give the receivers more --memory.",
            seconds(it.as_secs_f64())
        )
    });
    silent_forwarder(progress).or(rejected).map(|it| Condition::Backlog.because(it))
}

fn silent_forwarder(progress: &Progress) -> Option<String> {
    Some(format!(
        "Nothing has got through for {} from a Collector or another forwarder that was delivering steadily. Any trace may have spans \
         there, so traces wait for up to two minutes and are then marked. The log is kept for it until --sender-patience is over. \
         Check its machine and its link.",
        seconds(progress.senders.forwarder_silent_for?.as_secs_f64())
    ))
}

/// Sentences about a steady sender that is silent.
pub fn silence(progress: &Progress) -> Option<String> {
    Some(format!(
        "Nothing has got through for {} on the connection of a sender that was delivering steadily. Any trace may have spans \
         there, so traces wait for up to two minutes, and are marked for up to ten. Check that sender's machine and its link.",
        seconds(progress.senders.silent_for?.as_secs_f64())
    ))
}
