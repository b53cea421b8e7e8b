//! Finds the recent traces that have a span which meets a condition. It reads the streams itself, so that the cluster is spared.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use etg_core::BlockEntry;
use etg_lookback::{Keepable, Lookback, ReadSpan};
use etg_policy::SpanCondition;
use etg_span::{Format, TraceId};
use etg_store::Manifest;
use etg_synopsis::SpanScanner;
use futures::{StreamExt, TryStreamExt, stream};

use crate::flags::time::format_millis;

/// Reading so many takes about a minute, in which the oldest may leave the lookback.
const READ_SPANS_MAX: u64 = 200_000_000;

/// Their IDs take about 100 MB, and a cluster takes minutes to keep them.
const TRACES_MAX: usize = 1_000_000;

/// Distinct IDs in the order in which they were found. It stops growing just beyond [`TRACES_MAX`].
#[derive(Default)]
struct Found {
    ids: Vec<TraceId>,
    seen: HashSet<TraceId>,
}

impl Found {
    fn add(&mut self, id: TraceId) {
        if self.ids.len() <= TRACES_MAX && self.seen.insert(id) {
            self.ids.push(id);
        }
    }

    /// Adds the trace of each span that it is shown and that meets the `condition`.
    fn visitor<'a>(
        &'a mut self,
        condition: &'a SpanCondition,
        format: Format,
    ) -> impl FnMut(ReadSpan) + Send + 'a {
        let mut scanner = SpanScanner::new(condition.policies(), format);
        move |span| {
            if span.has_new_context && condition.policies().reads_context() {
                scanner.enter(span.context);
            }
            let matching = scanner.span(span.bytes).filter(|it| condition.is_met(&it.1));
            matching.and_then(|it| TraceId::of_otlp(it.0)).into_iter().for_each(|id| self.add(id));
        }
    }

    fn check_limit(&self) -> Result<()> {
        ensure!(
            self.ids.len() <= TRACES_MAX,
            "over {TRACES_MAX} traces match, and at most so many are kept; give a narrower --where or a shorter --since"
        );
        Ok(())
    }
}

/// The traces of which a span has entered within the time `since` that meets the `condition`. The oldest come first, as they are the
/// next to leave the lookback. Also returns how long it takes from the start of the search until they may do so.
pub async fn find(
    lookback: Arc<Lookback>,
    manifest: &Manifest,
    condition: SpanCondition,
    since: Duration,
) -> Result<(Vec<TraceId>, Duration)> {
    let keepable = Keepable::now(lookback.clone(), manifest).await?;
    let length = format_millis(keepable.length().as_millis() as u64);
    ensure!(since <= keepable.length(), "--since is longer than the store's lookback of {length}");
    let (now, length) = (SystemTime::now(), keepable.shortened_length());
    ensure!(
        since <= length,
        "the streams have only the last {} s, as the lookback is shortened; give a shorter --since",
        length.as_secs()
    );
    let blocks = keepable
        .blocks(since, now.duration_since(SystemTime::UNIX_EPOCH)?.as_millis() as u64)
        .await?;
    let (blocks, rests) = keepable.without_earlier(blocks, now - since).await?;
    let spans: u64 = blocks.iter().map(|it| it.indexed.block.counts.spans).sum();
    ensure!(
        spans <= READ_SPANS_MAX,
        "that time has {spans} spans, and at most {READ_SPANS_MAX} are searched; give a shorter --since"
    );
    let (format, condition) = (manifest.input, Arc::new(condition));
    let search = |block: BlockEntry| {
        let (lookback, condition) = (lookback.clone(), condition.clone());
        tokio::spawn(async move {
            let mut found = Found::default();
            let is_there =
                lookback.visit(&block, |_| true, found.visitor(&condition, format)).await?;
            ensure!(
                is_there,
                "the streams no longer have all of that time; give a shorter --since"
            );
            Ok(found.ids)
        })
    };
    let (mut found, mut searches) =
        (Found::default(), stream::iter(blocks).map(search).buffered(Lookback::BLOCKS_AT_ONCE));
    while let Some(ids) = searches.try_next().await? {
        ids?.into_iter().for_each(|id| found.add(id));
        found.check_limit()?;
    }
    keepable.visit_unlisted((now - since, rests), found.visitor(&condition, format)).await?;
    found.check_limit()?;
    Ok((found.ids, length - since))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_trace_beyond_the_limit_is_refused() {
        let (mut found, id) = (Found::default(), |number| TraceId::new(number as u128, 32));
        (1..=TRACES_MAX).chain([1]).for_each(|number| found.add(id(number)));
        found.check_limit().unwrap();
        found.add(id(TRACES_MAX + 1));
        assert!(found.check_limit().unwrap_err().to_string().contains("over 1000000 traces match"));
    }
}
