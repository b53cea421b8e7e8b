//! What is owed for a trace, given when and where its spans entered. It knows nothing of windows.

use std::time::Duration;

use etg_core::Distance;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Span {
    /// No two are alike. Without its newline.
    pub line: String,
    pub is_error: bool,
    pub position: u64,
    /// When its producer first tried to write it.
    pub due: Duration,
    pub entered: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FailingTrace {
    pub id: String,
    /// In the order of the output.
    pub spans: Vec<Span>,
}

/// Which of a span's two times counts.
pub type Time = fn(&Span) -> Duration;

/// Whether `limit` holds between two spans, in each of its measures.
fn are_within(a: &Span, b: &Span, limit: Distance, time: Time) -> bool {
    limit.lines.is_none_or(|lines| a.position.abs_diff(b.position) <= lines)
        && limit
            .millis
            .is_none_or(|millis| time(a).abs_diff(time(b)) <= Duration::from_millis(millis))
}

impl FailingTrace {
    pub fn keeps(&self, limit: Distance, time: Time) -> bool {
        self.spans.iter().all(|a| self.spans.iter().all(|b| are_within(a, b, limit, time)))
    }

    /// Whether its errors form one chain with links no longer than `lookback`, and each other span is
    /// as near to one of them.
    pub fn is_within_lookback(&self, lookback: Distance, time: Time) -> bool {
        let mut rest: Vec<&Span> = self.spans.iter().collect();
        let mut links: Vec<_> = self.errors().take(1).collect();
        while let Some(link) = links.pop() {
            let near = rest.extract_if(.., |span| are_within(link, span, lookback, time));
            links.extend(near.filter(|span| span.is_error));
        }
        rest.is_empty()
    }

    pub fn errors(&self) -> impl Iterator<Item = &Span> {
        self.spans.iter().filter(|span| span.is_error)
    }

    /// The most that its positions differ.
    pub fn lines(&self) -> u64 {
        let positions = || self.spans.iter().map(|span| span.position);
        positions().max().unwrap_or(0) - positions().min().unwrap_or(0)
    }
}
