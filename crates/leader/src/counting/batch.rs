//! Has the collectors add up the blocks of some plans.
//!
//! A collector answers with one sum for all its blocks, and with the IDs of the requests in them. If some of those turn
//! out to be copies, the sum is dropped, and the collector is asked again for just the others.
//!
//! One request can have more series than fit a reply. The sum then ends within that request, which is checked for being a copy
//! only once. Its other series are asked for next.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use etg_core::{DecodeError, NodeIncarnation, Plan};
use etg_metrics::Tally;
use etg_rpc::protocol::{Answer, Call, CallError, Counted, Place, Slice, Synopses};
use etg_rpc::{Collectors, Route, Watchdog};
use etg_store::{Manifest, Store};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use tracing::{debug, warn};

use super::ledger::{Ledger, OldRecords, Setback};

const CALLS_AT_ONCE: usize = 4;
const CALL_SLICES_MAX: usize = 1_024;
/// The newest requests are stored once they are so many, which take about 2 MB.
const NEWEST_REQUESTS_MAX: usize = 64 << 10;
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Spans stay uncounted if the collectors have found their records lost for this long. Traces must not halt for them.
const LOST_AFTER: Duration = Duration::from_secs(20);
/// While calls fail, it is looked up this often whether an operator has given their records up.
const GAP_PROBE_INTERVAL: Duration = Duration::from_secs(5);

/// Some records that are yet to be counted.
#[derive(Clone)]
pub struct Piece {
    pub slice: Slice,
    pub indexed_by: NodeIncarnation,
    /// See [`Ledger::old_records`].
    pub old: OldRecords,
    /// They are known to be no copies, and are among the ledger's requests already.
    pub is_checked: bool,
    /// See [`Synopses::counted_bytes`]. It is 0 for all but the first piece of a queue.
    pub counted_bytes: usize,
}

impl Piece {
    fn route(&self) -> Route<'_> {
        Route::Block(&self.slice.block, self.indexed_by)
    }

    /// Those of its records that are at these `lines`, and are known to be no copies.
    fn originals(&self, lines: Range<u32>) -> Self {
        let counted_bytes =
            if lines.start == self.slice.lines.start { self.counted_bytes } else { 0 };
        let slice = Slice { lines, ..self.slice };
        Self { slice, is_checked: true, counted_bytes, ..*self }
    }

    /// About how many spans it has.
    pub fn spans(&self) -> u64 {
        let counts = self.slice.block.counts;
        (counts.spans * self.slice.lines.len() as u64).div_ceil(counts.positions.max(1))
    }
}

/// The counting of some plans that have the same settings.
pub struct Batch<'a> {
    pub store: &'a Store,
    pub manifest: &'a Manifest,
    pub collectors: &'a Collectors,
    /// The last of the plans.
    pub plan: &'a Plan,
    pub ledger: Mutex<&'a mut Ledger>,
    /// Whether blocks must be added in the order of the plans, because the room for series may run out among them.
    pub is_ordered: bool,
    /// The memory for all replies.
    pub replies_bytes: usize,
}

impl Batch<'_> {
    pub async fn count(&self, pieces: Vec<Piece>) -> Result<(), Setback> {
        let mut by_collector = BTreeMap::<_, VecDeque<_>>::new();
        for piece in pieces {
            let collector = (!self.is_ordered).then(|| self.collectors.destination(piece.route()));
            by_collector.entry(collector).or_default().push_back(piece);
        }
        let jobs = stream::iter(by_collector.into_values()).map(|it| self.count_in_turn(it));
        jobs.buffer_unordered(CALLS_AT_ONCE).boxed().try_collect().await
    }

    async fn count_in_turn(&self, mut pieces: VecDeque<Piece>) -> Result<(), Setback> {
        let (mut lost_since, mut probed_at) = (BTreeMap::new(), Instant::now());
        while let Some(stream) = pieces.front().map(|it| it.slice.block.stream) {
            match self.ask(&pieces).await {
                Ok((asked, counted, tally)) => {
                    lost_since.remove(&stream);
                    self.take(&mut pieces, asked, counted, &tally).await?
                }
                Err(CallError::StreamChanged(how))
                    if lost_since.entry(stream).or_insert_with(Instant::now).elapsed()
                        >= LOST_AFTER =>
                {
                    let spans = pieces.pop_front().map_or(0, |it| it.spans());
                    warn!("the span metrics lack {spans} spans: {how}");
                    self.ledger.lock().await.totals.uncounted_spans += spans;
                }
                Err(error) => {
                    debug!("spans cannot be counted yet: {error}");
                    sleep(RETRY_INTERVAL).await;
                    if probed_at.elapsed() >= GAP_PROBE_INTERVAL {
                        self.skip_gaps(&mut pieces).await?;
                        probed_at = Instant::now();
                    }
                }
            }
        }
        Ok(())
    }

    /// Leaves those of `pieces` uncounted that lie in an accepted gap. The leader itself may never have run into that.
    async fn skip_gaps(&self, pieces: &mut VecDeque<Piece>) -> Result<(), Setback> {
        let gaps = self.store.gaps(self.manifest).await?;
        let is_lost = |it: &Piece| gaps.has_lost(&it.slice.block);
        let spans: u64 = pieces.iter().filter(|it| is_lost(it)).map(Piece::spans).sum();
        self.ledger.lock().await.totals.uncounted_spans += spans;
        pieces.retain(|it| !is_lost(it));
        Ok(())
    }

    /// Asks one collector about the first few of `pieces`, and returns about how many.
    async fn ask(&self, pieces: &VecDeque<Piece>) -> Result<(usize, Counted, Tally), CallError> {
        const MALFORMED: DecodeError = DecodeError("answer");
        let (destination, settings) =
            (|it: &Piece| self.collectors.destination(it.route()), &self.plan.settings);
        let first = destination(&pieces[0]);
        let asked = 1 + pieces
            .iter()
            .take(CALL_SLICES_MAX)
            .skip(1)
            .take_while(|it| destination(it) == first)
            .count();
        let call = Call::CountSpans(Synopses {
            slices: pieces.iter().take(asked).map(|it| it.slice.clone()).collect(),
            analysis: settings.analysis.clone(),
            error_rules: settings.error_rules.clone(),
            bytes_max: self.replies_bytes / CALLS_AT_ONCE,
            counted_bytes: Some(pieces[0].counted_bytes),
        });
        // Slow counting is no reason for another assembler to lead.
        let unwatched = Watchdog::default().step();
        let (_, Answer::Counted(counted)) =
            self.collectors.ask(pieces[0].route(), &call, &unwatched, drop).await?
        else {
            return Err(MALFORMED.into());
        };
        let is_asked = |it: &Place| {
            (it.slice as usize) < asked && pieces[it.slice as usize].slice.lines.contains(&it.line)
        };
        let has_progress =
            counted.resume != Some(Place { slice: 0, line: pieces[0].slice.lines.start });
        if !has_progress
            || counted.starts.len() != counted.requests.len()
            || counted.skipped_bytes != pieces[0].counted_bytes
            || !counted.requests.iter().map(|it| &it.0).chain(&counted.resume).all(is_asked)
        {
            return Err(MALFORMED.into());
        }
        let mut tally = Tally::new(
            settings.analysis.span_metrics.as_ref().map_or(0, |it| it.bounds_nanos.len()),
        );
        tally.add_encoded(&counted.tally)?;
        Ok((asked, counted, tally))
    }

    /// Takes in the answer about the first `asked` of `pieces`, and leaves there what is still to be counted.
    async fn take(
        &self,
        pieces: &mut VecDeque<Piece>,
        asked: usize,
        counted: Counted,
        tally: &Tally,
    ) -> Result<(), Setback> {
        let (Counted { requests, resume, unfinished, starts, .. }, mut ledger) =
            (counted, self.ledger.lock().await);
        let is_checked = |place: Place| pieces[place.slice as usize].is_checked;
        let uncounted = requests.iter().zip(starts).filter(|&(&(place, request), start)| {
            let is_old = pieces[place.slice as usize].old.contain(place.line, start);
            is_checked(place) || !(is_old && ledger.was_counted(request))
        });
        let uncounted = Vec::from_iter(uncounted.map(|it| *it.0));
        let unchecked =
            Vec::from_iter(uncounted.iter().filter(|it| !is_checked(it.0)).map(|it| it.1));
        let mut is_new = ledger.add_requests(self.store, self.plan, &unchecked).await?.into_iter();
        let places = uncounted.iter().map(|it| it.0);
        let mut originals =
            Vec::from_iter(places.filter(|&it| is_checked(it) || is_new.next() == Some(true)));
        let mut again = Vec::new();
        if originals.len() < requests.len() {
            // A long record has a request for each of its pieces.
            originals.dedup();
            for run in originals.chunk_by(|a, b| a.slice == b.slice && a.line + 1 == b.line) {
                let Place { slice, line } = run[0];
                again.push(pieces[slice as usize].originals(line..line + run.len() as u32));
            }
        } else if !self.is_ordered && ledger.totals.is_filled_by(tally) {
            return Err(Setback::Filled);
        } else {
            ledger.totals.add(tally);
            if let Some((counted_bytes, &Place { slice, line })) = unfinished.zip(originals.last())
            {
                again.push(Piece {
                    counted_bytes,
                    ..pieces[slice as usize].originals(line..line + 1)
                });
            }
        }
        pieces.drain(..resume.map_or(asked, |it| it.slice as usize));
        if let Some(resume) = resume {
            (pieces[0].slice.lines.start, pieces[0].counted_bytes) = (resume.line, 0);
        }
        again.into_iter().rev().for_each(|piece| pieces.push_front(piece));
        if ledger.requests.newest.len() >= NEWEST_REQUESTS_MAX {
            ledger.finish_list(self.store, self.plan).await?;
        }
        Ok(())
    }
}
