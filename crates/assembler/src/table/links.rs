//! Asks for the traces to be [kept](etg_core::Keeping) to which an error trace links.
//!
//! Those are in other shards as a rule, so the request goes through the store and the leader like that of a person. Only error
//! traces ask, so one hop is followed.
//!
//! A request finds only what the lookback has by then. So a row that is held asks as soon as it has a link's span, and once more
//! when it is released. A table that is rebuilt just asks again, as that changes no output.

use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::time::Duration;

use etg_core::KeepRequest;
use etg_rpc::Throttle;
use etg_span::TraceId;
use etg_span::otlp::for_each_link;
use etg_table::Class;
use tracing::warn;

use super::Table;
use super::examining::Examiner;
use super::reader::{SpanReader, Stored};
use super::rows::Kept;
use super::spans::Spans;
use crate::sorter::SpillError;
use crate::yield_now_and_then;

static WARNINGS: LazyLock<Throttle> = LazyLock::new(|| Throttle::new(1, Duration::from_secs(60)));

impl<'a> Table<'a> {
    /// Follows the new links of the row of `id`, if that is still pending.
    pub(super) async fn follow_links_of_held(
        &mut self,
        id: TraceId,
        examiner: &mut Examiner<'_, 'a>,
    ) -> Result<(), SpillError> {
        let key = id.key(self.secret);
        if examiner.window.plan.settings.follows_links
            && let Some(mut kept) = self.rows.remove(key, id)?
        {
            if kept.row.as_pending().is_some() {
                examiner.follow_links(&self.spans, &mut kept, false).await?;
            }
            self.rows.insert(key, kept)?;
        }
        Ok(())
    }
}

impl Examiner<'_, '_> {
    /// Follows the links of the pending trace of `kept`: all if it `is_released` now, and otherwise the new ones. Of too many new ones,
    /// the lowest IDs count, as those do not depend on the order of the spans.
    pub async fn follow_links(
        &mut self,
        spans: &Spans,
        kept: &mut Kept,
        is_released: bool,
    ) -> Result<(), SpillError> {
        if !self.window.plan.settings.follows_links || kept.row.class() != Class::Error {
            return Ok(());
        }
        let mut followed = kept.links.take().unwrap_or_default();
        let room = KeepRequest::LINKS_MAX - followed.ids.len();
        let (mut reader, mut new, mut steps) =
            (SpanReader::new(spans, kept).since(followed.read_below), BTreeSet::new(), 0);
        while let Some(Stored { span, .. }) = reader.next()? {
            for_each_link(self.format, span.bytes, |id, _| {
                let is_new = id != kept.row.id && !followed.ids.contains(&id) && new.insert(id);
                if is_new && new.len() > room {
                    new.pop_last();
                }
            });
            yield_now_and_then(&mut steps).await;
        }
        let again = followed.ids.iter().filter(|_| is_released);
        let has_room = self.part.add_links(new.iter().chain(again).copied().collect());
        if has_room {
            followed.ids.extend(new);
            followed.read_below = spans.arena.end();
        }
        kept.links = Some(followed);
        if !has_room && is_released && WARNINGS.allows() {
            warn!(
                "some linked traces are not kept, as the error traces of one part link to too many"
            );
        }
        Ok(())
    }
}
