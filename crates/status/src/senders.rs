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
    late.or_else(|| silence(progress)).map(|it| Condition::Backlog.because(it))
}

/// Sentences about a steady sender that is silent.
pub fn silence(progress: &Progress) -> Option<String> {
    Some(format!(
        "Nothing has got through for {} on the connection of a sender that was delivering steadily. Any trace may have spans \
         there, so traces wait for up to two minutes, and are marked for up to ten. Check that sender's machine and its link.",
        seconds(progress.senders.silent_for?.as_secs_f64())
    ))
}
