//! Decides, for one OTLP trace after another, whether it is output, held, or has late spans.
//!
//! The examiner is fed the sorted records of a part. All that is known about a trace comes before its
//! spans, and the spans come in the order of the output. They are buffered until the trace ends,
//! because only then is it known which section they belong in. The buffer has a fixed size that does
//! not depend on the node's memory, since a trace that overflows it is output at once, and every
//! assembler must decide alike.
//!
//! Identical spans count once. Copies have the same start time, so only spans with one start time are
//! compared. The copy that comes first in the output's order is kept, and the span counts as having
//! entered when its earliest copy did. A copy therefore neither makes a late record nor prolongs a hold.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use etg_core::{
    Carried, CarriedTrace, DecodeError, Doubt, Doubts, Evidence, LogicalTime, Plan, TraceId,
};
use etg_hold::{SpanFacts, SpanId, open_ends};
use etg_store::{PartWriter, Section};
use xxhash_rust::xxh3::xxh3_128;

use super::arrivals::Arrivals;
use super::pull::Puller;
use super::sorter::{Record, SortKey};
use crate::protocol::CallError;

/// A trace with more bytes of spans than this, about 7,000 usual spans, is not held.
const BUFFER_BYTES_MAX: usize = 4 << 20;
/// What a span costs in the buffer besides its bytes, with what is computed from it.
const SPAN_OVERHEAD_BYTES: usize = 256;
/// Beyond this, a trace that was output is not pulled again to tell its late spans from copies.
const PULLED_AGAIN_BYTES_MAX: usize = 32 << 20;
/// So many spans with one start time are remembered, and so many links to one trace.
const REMEMBERED_MAX: usize = 32 << 10;

/// Whether the window of `plan` must examine a held trace that has this due time.
pub fn is_due(plan: &Plan, due: LogicalTime) -> bool {
    due <= plan.indexed_until || plan.settings.reach_and_hold().is_none() || plan.is_last()
}

pub struct Examiner<'a, 'store> {
    puller: &'a Puller<'a>,
    arrivals: Arrivals,
    part: PartWriter<'store>,
    trace: Option<Trace>,
    /// The spans of `trace` that are not written yet, without copies.
    spans: Vec<BufferedSpan>,
    items: Vec<u8>,
    /// The latest start time so far.
    start_time: u64,
    /// The hashes of the spans with that start time, and their numbers in the trace.
    seen: BTreeMap<u128, usize>,
}

/// What is known about the current trace.
struct Trace {
    id: TraceId,
    evidence: Evidence,
    carried: Option<Carried>,
    /// The times between which the first of its errors that this window owns entered.
    first_owned_error: Option<Range<LogicalTime>>,
    /// When the last of its spans beyond the owned range had entered, copies included.
    last_unowned: Option<LogicalTime>,
    /// Those of its spans that a consumer links to.
    linked: BTreeSet<SpanId>,
    /// Some span of it in the read range cannot be decoded.
    has_undecodable_span: bool,
    /// Some span of it, or a link to one, lies in the new range.
    is_touched: bool,
    /// When its first span began, in nanoseconds on that span's host.
    began: Option<u64>,
    /// The size of its spans so far, without copies.
    bytes: usize,
    /// How many of its spans have left the buffer, because that was full.
    spans_drained: usize,
    /// Some of its spans are in the part, and the trace has not been ended there.
    is_being_written: bool,
}

struct BufferedSpan {
    bytes: Range<usize>,
    /// No earlier window could see it.
    is_new: bool,
    /// By when and after when it entered, unless that is known to be more than a reach ago.
    entered: Option<(LogicalTime, LogicalTime)>,
}

/// What a trace is to this window.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// It has an error, and has not been output.
    Pending,
    /// An earlier window has output it, so its new spans are late.
    Released,
    /// It was pulled only because its fingerprint resembles another's.
    Unwanted,
}

impl Trace {
    fn role(&self, plan: &Plan) -> Role {
        // A held trace is given up if a gap has taken its errors, or it would be output without one.
        let has_error = self.evidence.intersects(Evidence::EARLIER_ERROR | Evidence::OWNED_ERROR);
        match self.carried {
            Some(Carried::Held { .. }) if has_error => Role::Pending,
            Some(Carried::TooLarge) if has_error => Role::Released,
            None if self.evidence.is_output() => Role::Pending,
            None | Some(Carried::Released { .. })
                if self.evidence.is_late() && plan.settings.bounds.lookback.is_some() =>
            {
                Role::Released
            }
            _ => Role::Unwanted,
        }
    }

    /// What is handed on for a trace that is output now. With a lookback that is longer than the hold,
    /// that is hardly ever anything.
    fn state_after_release(&self, plan: &Plan) -> Option<Carried> {
        // The hold may have been turned off since the trace was first held.
        let was_held = self.carried.is_some();
        let (reach, _) = plan
            .settings
            .reach_and_hold()
            .filter(|(reach, hold)| was_held || hold.millis > *reach)?;
        let (first_error, reads_from) = self.origin(plan);
        let lookback = plan.lookback_millis(first_error).unwrap_or(reach);
        let last_entry = self.last_unowned.filter(|&last| last > first_error.plus(lookback))?;
        Some(Carried::Released { last_entry, reads_from })
    }

    /// When its first error had entered, and where the first window to examine it read from.
    fn origin(&self, plan: &Plan) -> (LogicalTime, LogicalTime) {
        match self.carried {
            Some(Carried::Held { first_error, reads_from, .. }) => (first_error, reads_from),
            _ => (
                self.first_owned_error.as_ref().map_or(plan.reads_from, |it| it.end),
                plan.looks_back_from,
            ),
        }
    }
}

impl<'a, 'store> Examiner<'a, 'store> {
    pub fn new(puller: &'a Puller<'a>, arrivals: Arrivals, part: PartWriter<'store>) -> Self {
        let (trace, spans, items, start_time, seen) = Default::default();
        Self { puller, arrivals, part, trace, spans, items, start_time, seen }
    }

    /// Takes the next of the sorted records.
    pub async fn take(&mut self, key: SortKey, item: &[u8]) -> Result<(), CallError> {
        let (id, plan) = (key.trace_id(), self.puller.plan);
        if let Some(ended) = self.trace.take_if(|trace| trace.id != id) {
            self.conclude(ended).await?;
        }
        let trace = self.trace.get_or_insert_with(|| Trace {
            id,
            evidence: Evidence::NONE,
            carried: None,
            first_owned_error: None,
            last_unowned: None,
            linked: BTreeSet::new(),
            has_undecodable_span: false,
            is_touched: false,
            began: None,
            bytes: 0,
            spans_drained: 0,
            is_being_written: false,
        });
        let (stream, position) = key.place();
        let is_new = || position >= plan.streams[stream.index()].new_from;
        match key.record {
            Record::Evidence => {
                trace.evidence |= key.evidence();
                if key.evidence().contains(Evidence::OWNED_ERROR) {
                    let entered = self.arrivals.entered(key.place());
                    let first = trace.first_owned_error.get_or_insert(entered.clone());
                    *first = entered.start.min(first.start)..entered.end.min(first.end);
                }
            }
            Record::Carried => {
                let carried = CarriedTrace::from_bytes(item).ok_or(DecodeError("held trace"))?;
                trace.carried = Some(carried.state);
            }
            Record::Link => {
                // A link to a trace without errors, as a gap can leave one, is pulled only by chance.
                trace.is_touched |= is_new() && trace.role(plan) != Role::Unwanted;
                if trace.linked.len() < REMEMBERED_MAX {
                    trace.linked.insert(key.linked_span());
                }
            }
            // It is pulled again when a held trace is released, so nothing need be handed on.
            Record::UndecodableSpan => trace.has_undecodable_span = true,
            Record::Span => {
                // Whether any earlier spans of a trace that is too large were pulled is chance.
                let is_left_out = trace.carried == Some(Carried::TooLarge) && !is_new();
                if trace.role(plan) != Role::Unwanted && !is_left_out {
                    trace.is_touched |= is_new();
                    self.take_span(key, item).await?;
                }
            }
        }
        Ok(())
    }

    /// The part, once all records were taken.
    pub async fn finish(mut self) -> Result<PartWriter<'store>, CallError> {
        if let Some(last) = self.trace.take() {
            self.conclude(last).await?;
        }
        Ok(self.part)
    }

    async fn take_span(&mut self, key: SortKey, item: &[u8]) -> Result<(), CallError> {
        let ((stream, position), plan) = (key.place(), self.puller.plan);
        let ranges = &plan.streams[stream.index()];
        let is_new = position >= ranges.new_from;
        let entered = (position >= ranges.owned.end).then(|| self.arrivals.entered(key.place()));
        let entered = entered.map(|times| (times.end, times.start));
        let trace = self.trace.as_mut().expect("a span belongs to the current trace");
        trace.began.get_or_insert(key.start_time());
        trace.last_unowned = trace.last_unowned.max(entered.map(|(by, _)| by));

        if std::mem::replace(&mut self.start_time, key.start_time()) != key.start_time()
            || self.seen.len() >= REMEMBERED_MAX
        {
            self.seen.clear();
        }
        let next_number = trace.spans_drained + self.spans.len();
        let number = *self.seen.entry(xxh3_128(item)).or_insert(next_number);
        if number != next_number {
            if let Some(place) = number.checked_sub(trace.spans_drained) {
                let kept = &mut self.spans[place];
                (kept.is_new, kept.entered) = (kept.is_new && is_new, kept.entered.min(entered));
            }
            return Ok(());
        }

        trace.bytes += item.len() + SPAN_OVERHEAD_BYTES;
        let buffered = self.items.len() + (self.spans.len() + 1) * SPAN_OVERHEAD_BYTES;
        if buffered + item.len() <= BUFFER_BYTES_MAX {
            self.items.extend_from_slice(item);
            let bytes = self.items.len() - item.len()..self.items.len();
            self.spans.push(BufferedSpan { bytes, is_new, entered });
            return Ok(());
        }
        let mut trace = self.trace.take().expect("it was just used");
        let is_released = trace.role(plan) == Role::Released;
        let section = if is_released { Section::Late } else { Section::Traces };
        let could_be_held =
            plan.settings.reach_and_hold().is_some_and(|(reach, hold)| hold.millis > reach);
        let doubts =
            self.early_doubts(&trace).with(Doubt::TooLargeToHold, could_be_held && !plan.is_last());
        self.drain(&mut trace, section, doubts).await?;
        if item.len() > BUFFER_BYTES_MAX {
            // It is about to be in memory twice, and the smallest budget has room for little else then.
            self.items = Vec::new();
            self.puller.plans.watchdog.during(self.part.flush_pages()).await?;
        }
        if is_new || !is_released {
            write_span(self.puller, &mut self.part, item).await?;
            trace.is_being_written = true;
        }
        trace.spans_drained += 1;
        self.trace = Some(trace);
        Ok(())
    }

    /// Moves the buffered spans into `section`, or only the new ones if they are late. `doubts` are
    /// recorded with a trace that is output.
    async fn drain(
        &mut self,
        trace: &mut Trace,
        section: Section,
        doubts: Doubts,
    ) -> Result<(), CallError> {
        self.part.select(section);
        if section == Section::Traces && trace.spans_drained == 0 {
            self.part.set_trace_doubts(trace.id, doubts);
        }
        trace.spans_drained += self.spans.len();
        for span in self.spans.drain(..).filter(|span| span.is_new || section != Section::Late) {
            write_span(self.puller, &mut self.part, &self.items[span.bytes]).await?;
            trace.is_being_written = true;
        }
        self.items.clear();
        Ok(())
    }

    /// Writes what is left of a trace whose last record was taken, and hands it on if need be.
    async fn conclude(&mut self, mut trace: Trace) -> Result<(), CallError> {
        let plan = self.puller.plan;
        let is_untouched = |due| !trace.is_touched && !is_due(plan, due);
        let (section, doubts, mut carried) = match (trace.carried, trace.role(plan)) {
            // Neither its errors nor its spans were looked for.
            (Some(held @ Carried::Held { due, .. }), _) if is_untouched(due) => {
                (None, Doubts::default(), Some(held))
            }
            (released @ Some(Carried::Released { .. }), Role::Unwanted) => {
                (None, Doubts::default(), released)
            }
            (_, Role::Unwanted) => (None, Doubts::default(), None),
            (carried, Role::Released) => (Some(Section::Late), Doubts::default(), carried),
            (_, Role::Pending) if trace.is_being_written => {
                (Some(Section::Traces), Doubts::default(), trace.state_after_release(plan))
            }
            (_, Role::Pending) => match self.judge(&trace) {
                Verdict::Release(doubts) => {
                    (Some(Section::Traces), doubts, trace.state_after_release(plan))
                }
                Verdict::Hold { state, is_shown } => {
                    (is_shown.then_some(Section::Arriving), Doubts::default(), Some(state))
                }
            },
        };
        if let Some(section) = section {
            self.drain(&mut trace, section, doubts).await?;
        }
        if trace.is_being_written {
            self.part.end_trace();
        }
        if let Some(Carried::Released { last_entry, .. }) = carried
            && !self.arrivals.has_unowned(plan, last_entry)
        {
            carried = None;
        }
        if trace.bytes > PULLED_AGAIN_BYTES_MAX && trace.is_touched {
            carried = Some(Carried::TooLarge);
        }
        if let Some(state) = carried.filter(|_| plan.may_carry() && !plan.is_last())
            && self.part.push_carried(CarriedTrace { id: trace.id, state })
        {
            self.puller.plans.watchdog.during(self.part.flush_pages()).await?;
        }
        self.spans.clear();
        self.items.clear();
        self.seen.clear();
        Ok(())
    }

    /// Decides on a pending trace, all of whose spans are in the buffer.
    fn judge(&self, trace: &Trace) -> Verdict {
        let Puller { plan, format, .. } = *self.puller;
        let doubts = self.early_doubts(trace);
        let Some((reach, hold)) = plan.settings.reach_and_hold() else {
            return Verdict::Release(doubts);
        };
        let items = self.spans.iter().map(|span| &self.items[span.bytes.clone()]);
        let facts: Vec<_> = items.filter_map(|item| SpanFacts::of_item(format, item)).collect();
        let has_open_ends = !open_ends(&facts, &trace.linked, &hold.silent_peers).is_empty();
        let last_arrival = self.spans.iter().filter_map(|span| span.entered).max();
        let quiet_from = last_arrival.map(|(by, _)| plan.outages.deadline(by, reach));
        let quiet_from = quiet_from.filter(|&time| time > plan.indexed_until && !plan.is_last());

        let (first_error, reads_from) = trace.origin(plan);
        // An awaited span cannot enter while the streams are out of reach. So, like a reach, a hold
        // that would run out during an outage lasts until producers have had time to retry.
        let limit =
            plan.outages.deadline(first_error.plus(hold.millis.saturating_sub(reach)), reach);
        // After a fault, the time of a span is known only roughly. If the last one may have come early
        // enough, then it is the fault that has used up the hold, and the trace gets its reach.
        let may_be_in_time = last_arrival.is_some_and(|(_, after)| after.plus(reach) < limit);
        let due = match quiet_from {
            _ if has_open_ends => Some(limit),
            Some(time) if may_be_in_time && hold.millis > reach => Some(time),
            _ => quiet_from.map(|time| time.min(limit)),
        };
        if let Some(due) = due.filter(|&due| !is_due(plan, due)) {
            // A trace that merely waits out the reach will be output within seconds. Most do, and a
            // snapshot of each would double what is stored.
            let is_shown = match trace.carried {
                None => has_open_ends,
                Some(_) => self.spans.iter().any(|span| span.is_new),
            };
            return Verdict::Hold {
                state: Carried::Held { first_error, due, reads_from },
                is_shown,
            };
        }
        let lookback = plan.lookback_millis(first_error).unwrap_or(reach);
        let longest = facts.iter().map(|span| span.duration).max().unwrap_or_default();
        let began_before = longest > Duration::from_millis(lookback);
        let doubts = doubts.with(Doubt::ReceiverOutage, self.overlaps_loss(trace, longest));
        let is_cut_short = has_open_ends || quiet_from.is_some() && hold.millis > reach;
        let doubts = doubts.with(Doubt::HoldExpired, is_cut_short);
        Verdict::Release(doubts.with(Doubt::BeganBeforeLookback, began_before))
    }

    /// The doubts that do not depend on having all of a trace's spans in the buffer.
    fn early_doubts(&self, trace: &Trace) -> Doubts {
        Doubts::default()
            .with(Doubt::UndecodableSpan, trace.has_undecodable_span)
            .with(Doubt::ReceiverOutage, self.overlaps_loss(trace, Duration::ZERO))
    }

    /// Whether senders may have dropped spans while the trace was under way. It began no earlier than a
    /// reach before its first error entered, less the time over which its spans started and the length of
    /// the `longest`. Clocks that disagree make that estimate longer, and so can only add a mark.
    fn overlaps_loss(&self, trace: &Trace, longest: Duration) -> bool {
        let plan = self.puller.plan;
        let starts = self.start_time.saturating_sub(trace.began.unwrap_or(self.start_time));
        let length = Duration::from_nanos(starts).saturating_add(longest).as_millis() as u64;
        let reach = plan.settings.bounds.reach.millis.unwrap_or(0);
        let owned_error = trace.first_owned_error.as_ref().filter(|_| trace.carried.is_none());
        let first_error = owned_error.map_or(trace.origin(plan).0, |entered| entered.start);
        let began = LogicalTime(first_error.0.saturating_sub(reach.saturating_add(length)));
        plan.outages.may_have_lost(began..plan.indexed_until)
    }
}

enum Verdict {
    Release(Doubts),
    Hold {
        state: Carried,
        /// Whether a snapshot of the trace is to be written.
        is_shown: bool,
    },
}

async fn write_span(
    puller: &Puller<'_>,
    part: &mut PartWriter<'_>,
    item: &[u8],
) -> Result<(), CallError> {
    if part.push_span(item) {
        puller.plans.watchdog.during(part.flush_pages()).await?;
    }
    Ok(())
}
