//! Reads the last minutes of a store's streams, for a dry run on real traffic.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, ensure};
use etg_core::{BlockEntry, Shedding};
use etg_lookback::{Lookback, ReadSpan, RecentTraffic};
use etg_policy::Policies;
use etg_span::otlp::Facts;
use etg_span::{Format, Rules};
use etg_status::StoredProgress;
use etg_synopsis::SpanScanner;
use futures::future::try_join_all;

use super::traffic::{Recent, Traffic};
use crate::flags::{StoreFlag, StreamsFlags};

/// No more spans than this are read, unless it takes more to see whole traces.
const READ_SPANS_MAX: u64 = 50_000_000;
/// Beyond so many spans, only a share of the traces is judged. That bounds the memory.
const JUDGED_SPANS_MAX: f64 = 2e6;

/// What the threads that read blocks share.
struct Reading {
    lookback: Lookback,
    format: Format,
    policies: Policies,
    rules: Rules,
    shedding: Shedding,
    unread: Mutex<std::vec::IntoIter<BlockEntry>>,
    /// The traces so far, and the hashes of their spans.
    found: Mutex<(Traffic, HashSet<u64>)>,
}

/// The traces that have begun in the `last` stretch of the `streams` of a `store`.
pub async fn read(
    store: &StoreFlag,
    streams: &StreamsFlags,
    last: Duration,
    policies: &Policies,
) -> Result<Traffic> {
    let (location, (store, manifest)) = (&store.location, store.open().await?);
    ensure!(manifest.input != Format::Lines, "sampling policies need OTLP, and the input is lines");
    let lookback = streams.open_lookback(location, &store, &manifest).await?;
    let RecentTraffic { blocks, whole_within } =
        lookback.traffic(last.as_millis() as u64, READ_SPANS_MAX).await?;
    let spans = blocks.iter().map(|it| it.indexed.block.counts.spans).sum::<u64>();
    let reading = Arc::new(Reading {
        lookback,
        format: manifest.input,
        policies: policies.clone(),
        rules: Rules::new(&StoredProgress::read(&store, &manifest).await?.settings.error_rules),
        shedding: Shedding::keeping(JUDGED_SPANS_MAX / spans as f64),
        unread: blocks.into_iter().into(),
        found: Mutex::default(),
    });
    let threads = (0..Lookback::BLOCKS_AT_ONCE).map(|_| {
        let (reading, runtime) = (reading.clone(), tokio::runtime::Handle::current());
        tokio::task::spawn_blocking(move || runtime.block_on(reading.run()))
    });
    try_join_all(threads).await?.into_iter().collect::<Result<()>>()?;
    let (mut traffic, _) = std::mem::take(&mut *reading.found.lock().unwrap());
    traffic.traces.retain(|_, trace| trace.entered.is_some_and(|it| whole_within.contains(&it)));
    let entered = traffic.traces.values().filter_map(|it| it.entered);
    let Some((first, last)) = entered.clone().min().zip(entered.max()) else {
        anyhow::bail!(
            "the streams have no recent trace that is a reach old; send some traffic and try again, or give files of it"
        );
    };
    traffic.recent = Some(Recent {
        seconds: last.since(first) as f64 / 1e3,
        judged_share: reading.shedding.kept_share(),
    });
    Ok(traffic)
}

impl Reading {
    async fn run(&self) -> Result<()> {
        let (mut scanner, mut spans) = (SpanScanner::new(&self.policies, self.format), Vec::new());
        for block in std::iter::from_fn(|| self.unread.lock().unwrap().next()) {
            let scan = |span: ReadSpan| {
                if span.has_new_context && self.policies.reads_context() {
                    scanner.enter(span.context);
                }
                let fails = Facts::of(self.format, span.bytes, Some(&self.rules))
                    .is_some_and(|it| it.is_error);
                spans.extend(scanner.span(span.bytes).map(|it| (span.entry.hash, it, fails)));
            };
            let is_there =
                self.lookback.visit(&block, |key| self.shedding.keeps(key), scan).await?;
            ensure!(is_there, "the streams no longer have all of that time; give a shorter --last");
            let (traffic, hashes) = &mut *self.found.lock().unwrap();
            for (_, (id, evidence), fails) in spans.drain(..).filter(|it| hashes.insert(it.0.0)) {
                let entered = &mut traffic.add_span(&self.policies, id, evidence, fails).entered;
                *entered = Some(block.entered.end.min(entered.unwrap_or(block.entered.end)));
            }
        }
        Ok(())
    }
}
