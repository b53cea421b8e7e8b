//! One group in detail: what its failures have hit, and why. All of it comes from samples.

use std::ops::ControlFlow;

use anyhow::Result;
use etg_diagnosis::common_reasons;
use etg_trace::{Trace, without_ids};
use foldhash::HashMap;
use serde::Serialize;

use super::load::Loading;
use super::paging::{Cursor, Pager};
use super::reader::Reader;
use super::search::Search;

/// A group's entry points and messages are counted among this many of its newest traces.
const DETAIL_TRACES: usize = 2_000;
const DETAIL_LINES: usize = 5;
/// Attributes are compared between samples of this many traces.
pub(super) const SAMPLE_TRACES: usize = 200;
/// A sample ends early once its traces have this many spans, as each is decoded.
const SAMPLE_SPANS: u64 = 20_000;
/// Earlier failures count for a comparison if they are at most this much older than the incident.
pub(super) const EARLIER_SECONDS: i64 = 86_400;

/// The entry points that a group's failures affected, and their reasons.
#[derive(Debug, Default, Serialize)]
pub struct Detail {
    /// The traces that were looked at.
    traces: usize,
    entry_count: usize,
    entries: Vec<((String, String), usize)>,
    pub messages: Vec<(String, usize)>,
    /// The newest of those traces.
    pub example: Option<String>,
}

impl Reader {
    pub fn detail(&self, search: &Search, loading: Loading) -> Result<Detail> {
        let pager = Pager { reader: self, loading, moved: HashMap::default() };
        let (mut entries, mut reasons, mut example) =
            (HashMap::<_, usize>::default(), Vec::new(), None);
        for trace in pager.page(search, Cursor::begin(), DETAIL_TRACES)?.0 {
            *entries
                .entry((trace.entry_service, without_ids(&trace.entry_operation)))
                .or_default() += 1;
            reasons.push(trace.message);
            example.get_or_insert(trace.id);
        }
        let (traces, entry_count, mut entries) =
            (reasons.len(), entries.len(), Vec::from_iter(entries));
        entries.sort_by(|a, b| b.1.cmp(&a.1).then_with(|| a.0.cmp(&b.0)));
        let mut messages = common_reasons(reasons);
        entries.truncate(DETAIL_LINES);
        messages.truncate(DETAIL_LINES);
        Ok(Detail { traces, entry_count, entries, messages, example })
    }

    /// The `features` of the newest traces that `search` finds, each with the second in which it failed.
    pub(super) fn sample<T>(
        &self,
        search: &Search,
        loading: Loading,
        traces_max: usize,
        mut features: impl FnMut(&Trace) -> Option<T>,
    ) -> Result<Vec<(i64, T)>> {
        let (mut sample, mut spans) = (Vec::new(), 0);
        self.search(&Search { loads_traces: true, ..search.clone() }, |trace| {
            let found = self.look_at(loading, &trace, &mut features)?.flatten();
            sample.extend(found.map(|it| (trace.failed_ms as i64 / 1000, it)));
            spans += trace.spans;
            let is_full = sample.len() >= traces_max || spans >= SAMPLE_SPANS;
            Ok(if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        Ok(sample)
    }
}
