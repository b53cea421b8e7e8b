//! Reads ranges of the output again, a batch at a time.
//!
//! A part can only be decoded from its start, and may have hundreds of batches. So the reader of each batch is *parked* for a
//! moment, and serves the next one if that begins further on in the same part.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use etg_core::WindowId;
use etg_store::{Checkpoint, Next, Output, StoreError};

use super::reader::Reader;
use super::{Sizes, Source};
use crate::contexts::SharedSize;
use crate::position::Position;
use crate::trace::ExportedTrace;
use crate::unavailable::retry_while_unavailable;

/// A batch is closed when it has been filling for this long. That begins with its first trace, as a slow bucket takes longer
/// than this to open a part.
const BATCH_TIME: Duration = Duration::from_millis(500);
/// So many pages are cut at once. Further ones would often be cut in vain, and would take the memory of new traces.
const PAGES_AHEAD: usize = 2;
/// Readings take turns between two places at most.
const PARKED_MAX: usize = 2;
const PARKED_TIME: Duration = Duration::from_secs(3);

/// The first batch of a range of the output that was read before.
pub struct Reread {
    pub traces: Vec<ExportedTrace>,
    /// Where the range goes on, if it does.
    pub goes_on_at: Option<Checkpoint>,
    /// Early pieces may be gone from it, whose spans the export may have left out of later output.
    pub may_lack_pieces: bool,
    /// Something of what it has passed was deleted or given up.
    pub has_gaps: bool,
}

/// For the readings of one share.
#[derive(Default)]
pub struct Rereader {
    /// Oldest first.
    parked: RefCell<VecDeque<Parked>>,
}

/// A reader that has met no gap.
struct Parked {
    reader: Box<Reader>,
    /// It has returned no span from here on.
    at: Checkpoint,
    kind: Kind,
    since: Instant,
}

/// What must be the same, besides the [`Position`], for one reader to stand for another.
#[derive(PartialEq)]
struct Kind {
    selection: u32,
    is_recalling: bool,
    only_pieces_until: Option<WindowId>,
}

impl Rereader {
    /// Reads the first batch of a `range` again, without what retention has deleted since.
    pub async fn read(
        &self,
        source: &Source,
        (range, position): (Range<Checkpoint>, Position),
        sizes: Sizes,
    ) -> Result<Reread, StoreError> {
        let kind = Kind {
            selection: source.router.selection.hash(),
            is_recalling: source.router.is_recalling,
            only_pieces_until: source.only_pieces_until,
        };
        let parked = self.unpark(&range, &kind, &position);
        let mut reader = parked.unwrap_or_else(|| open(source, &range, &position, sizes).into());
        let (reread, at) = read_batch(&mut reader, &range, &position, sizes).await?;
        if let Some(at) = at.filter(|_| !reread.has_gaps) {
            let parked = &mut *self.parked.borrow_mut();
            parked.drain(..(parked.len() + 1).saturating_sub(PARKED_MAX));
            parked.push_back(Parked { reader, at, kind, since: Instant::now() });
        }
        Ok(reread)
    }

    /// Frees the memory of the readers that have not been needed again.
    pub fn drop_idle(&self) {
        self.parked.borrow_mut().retain(|it| it.since.elapsed() < PARKED_TIME);
    }

    fn unpark(
        &self,
        range: &Range<Checkpoint>,
        kind: &Kind,
        position: &Position,
    ) -> Option<Box<Reader>> {
        let serves = |Parked { reader, at, kind: own, .. }: &Parked| {
            *at <= range.start
                && is_in_one_part(&(*at..range.start))
                && (is_in_one_part(range) || !reader.output.is_of_one_part())
                && own == kind
                && (reader.sampled, reader.early) == (position.sampled, position.early)
        };
        let parked = &mut *self.parked.borrow_mut();
        let nearest =
            (0..parked.len()).filter(|&it| serves(&parked[it])).max_by_key(|&it| parked[it].at)?;
        let mut reader = parked.remove(nearest)?.reader;
        reader.skip_to(range.start);
        Some(reader)
    }
}

fn is_in_one_part(Range { start, end }: &Range<Checkpoint>) -> bool {
    (start.window, start.shard) == (end.window, end.shard)
}

fn open(source: &Source, range: &Range<Checkpoint>, position: &Position, sizes: Sizes) -> Reader {
    let open = if is_in_one_part(range) { Output::of_part } else { Output::from_part };
    let output = open(source.store.clone(), range.start.window, range.start.shard);
    let from = (range.start, position.history, position.sampled, position.early);
    let mut reader = Reader::new(source, output, from, sizes.piece_bytes);
    reader.pages_ahead_max = PAGES_AHEAD;
    reader
}

/// Also returns where the `reader` goes on, unless it has met the end of what it can read.
async fn read_batch(
    reader: &mut Reader,
    range: &Range<Checkpoint>,
    &Position { early, .. }: &Position,
    sizes: Sizes,
) -> Result<(Reread, Option<Checkpoint>), StoreError> {
    let (mut traces, mut bytes, mut contexts) = (Vec::new(), 0, SharedSize::default());
    let (mut has_expired, mut started) = (false, None);
    let (goes_on_at, reader_at) = loop {
        let next = retry_while_unavailable(async || match reader.next().await? {
            // What was read before is not there now. Retention has deleted it, or it is lost.
            Next::Pending if reader.awaited() < range.end => {
                reader.output.check_not_lost().await?;
                Err(StoreError::Unavailable("it lacks traces that it had".into()))
            }
            next => Ok(next),
        });
        match next.await {
            Ok(Next::Page(mut trace)) => {
                // Nearly all of a long range may be left out, or it may have very many small parts.
                let has_taken_long = started.get_or_insert_with(Instant::now).elapsed()
                    > BATCH_TIME
                    && trace.start > range.start;
                let (start, end) = (trace.start, trace.end());
                if start >= range.end || bytes >= sizes.batch_bytes || has_taken_long {
                    reader.put_back(trace);
                    break (Some(start).filter(|&it| it < range.end), Some(start));
                }
                bytes += sizes.added_by(&trace, &mut contexts);
                trace.truncate(range.end);
                traces.extend(Some(trace).filter(|it| !it.content.is_empty()));
                if end >= range.end {
                    break (None, Some(end));
                }
            }
            Ok(_) => break (None, None),
            Err(StoreError::Expired { low_watermark: window, .. }) => {
                let kept = Checkpoint { window, ..Checkpoint::default() };
                has_expired = true;
                break (Some(kept).filter(|&kept| kept < range.end), None);
            }
            Err(error) => return Err(error),
        }
    };
    let may_lack_pieces =
        early.sends_pieces_of(range.start.window) && (has_expired || reader.early != early);
    let has_gaps = has_expired || !reader.expired.0.is_zero() || reader.output.parts_given_up() > 0;
    Ok((Reread { traces, goes_on_at, may_lack_pieces, has_gaps }, reader_at))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use etg_core::{Bounds, Plan, Settings};
    use etg_span::Format;
    use etg_store::{ExporterName, Manifest, PartWriter, Share, Store};
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;
    use crate::reading::Budget;
    use crate::routing::Router;

    /// One part of 300 traces with three spans each, in a store whose reads take a second.
    async fn source() -> Source {
        let config = ThrottleConfig { wait_get_per_call: Duration::from_secs(1), ..<_>::default() };
        let store = Store::new(Arc::new(ThrottledStore::new(InMemory::new(), config)));
        let settings = Settings::new(Bounds::lines(0), Vec::new());
        let manifest = Arc::new(Manifest::new(1, vec![String::new()], settings));
        store.initialise(&manifest).await.unwrap();
        let plan = Plan {
            shards: 1,
            errors_max: 1,
            ..Plan::empty(WindowId(0), manifest.settings.clone(), 1)
        };
        let plan = store.create_plan(plan.into(), &[]).await.unwrap().unwrap();
        let mut part =
            PartWriter::new(&store, &plan, plan.shards().next().unwrap(), Format::Lines, 4_000);
        for (trace, span) in (1..=300).flat_map(|trace| (1..=3).map(move |span| (trace, span))) {
            if part.push_span(format!("{trace:x}|{span}|{span}|0|9|svc|op|h|error=1").as_bytes()) {
                part.flush_pages().await.unwrap();
            }
            if span == 3 {
                part.end_trace();
            }
        }
        part.finish().await.unwrap();
        let (exporter, share) = (ExporterName::Otlp("test".into()), Share::WHOLE);
        let router = Router::new((&store, &manifest), (&exporter, share), <_>::default()).into();
        let budget = Budget::within(512 << 20, 1);
        Source {
            store,
            manifest,
            exporter,
            share,
            partitions: None,
            budget,
            router,
            only_pieces_until: None,
        }
    }

    /// The time is simulated, so it counts round trips.
    #[tokio::test(start_paused = true)]
    async fn many_ranges_of_one_part_are_read_in_one_pass() {
        let (source, rereader) = (source().await, Rereader::default());
        let position = Position::oldest(&source.store, &source.manifest).await.unwrap();
        let sizes = Sizes { piece_bytes: 1 << 20, batch_bytes: 300, shares_contexts: true };
        let (at, began) =
            (|spans| Checkpoint { spans, ..<_>::default() }, tokio::time::Instant::now());
        // They begin and end within traces too.
        for spans in (0..850).step_by(50).map(|start| start..start + 40) {
            let (mut read, mut from) = (Vec::new(), Some(at(spans.start)));
            while let Some(start) = from {
                let range = (start..at(spans.end), position);
                let Reread { traces, goes_on_at, .. } =
                    rereader.read(&source, range, sizes).await.unwrap();
                for trace in traces {
                    let lines = trace.content.get(trace.spans());
                    read.extend(lines.map(|it| String::from_utf8_lossy(it.bytes).into_owned()));
                }
                from = goes_on_at;
            }
            let line =
                |it: u64| format!("{0:x}|{1}|{1}|0|9|svc|op|h|error=1", it / 3 + 1, it % 3 + 1);
            assert_eq!(read, Vec::from_iter(spans.map(line)));
        }
        assert!(began.elapsed().as_secs() < 10, "{:?}", began.elapsed());
    }
}
