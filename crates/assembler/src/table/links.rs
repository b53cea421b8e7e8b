//! Asks for the traces to be [kept](etg_core::Keeping) to which an error trace links.
//!
//! Those are in other shards as a rule, so the request goes through the store and the leader like that of a person. Only error
//! traces ask, so one hop is followed.

use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::time::Duration;

use etg_core::KeepRequest;
use etg_rpc::Throttle;
use etg_span::otlp::for_each_link;
use etg_table::Class;
use tracing::warn;

use super::examining::Examiner;
use super::reader::{SpanReader, Stored};
use super::rows::Kept;
use super::spans::Spans;
use crate::sorter::SpillError;
use crate::yield_now_and_then;

static WARNINGS: LazyLock<Throttle> = LazyLock::new(|| Throttle::new(1, Duration::from_secs(60)));

impl Examiner<'_, '_> {
    /// Follows the links of the trace of `kept`, which is being released. Of too many, the lowest IDs count, as those do not depend
    /// on the order of the spans.
    pub async fn follow_links(&mut self, spans: &Spans, kept: &Kept) -> Result<(), SpillError> {
        if !self.window.plan.settings.follows_links || kept.row.class() != Class::Error {
            return Ok(());
        }
        let (mut reader, mut linked, mut steps) =
            (SpanReader::new(spans, kept), BTreeSet::new(), 0);
        while let Some(Stored { span, .. }) = reader.next()? {
            for_each_link(self.format, span.bytes, |id, _| {
                if id != kept.row.id && linked.insert(id) && linked.len() > KeepRequest::LINKS_MAX {
                    linked.pop_last();
                }
            });
            yield_now_and_then(&mut steps).await;
        }
        if !self.part.add_links(linked) && WARNINGS.allows() {
            warn!(
                "some linked traces are not kept, as the error traces of one part link to too many"
            );
        }
        Ok(())
    }
}
