//! The two rounds of calls to collectors that a part takes: error IDs, then spans.

use std::collections::VecDeque;
use std::sync::Mutex;

use bytes::Bytes;
use etg_core::{
    DecodeError, Filter, Format, Plan, Position, Positions, Shard, Slice, StreamPlan, TraceId,
    Wanted,
};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};

use super::fan::Fan;
use super::receiver::Receiver;
use super::sorter::SortKey;
use crate::dispatch::Collectors;
use crate::protocol::{CallError, wire};

/// A collector refuses a much larger request.
const FILTER_BYTES_MAX: usize = 512 << 10;
/// Lists of errors need no room of their own, as all of them are kept anyway.
const ERROR_LISTS_PER_CALL: usize = 8;

/// The work on one shard of one window.
pub struct Gathering<'a> {
    pub collectors: &'a Collectors,
    pub format: Format,
    pub plan: &'a Plan,
    pub shard: Shard,
    /// How many calls may be under way at once.
    pub calls: usize,
}

/// Takes the spans that were pulled, in no particular order.
pub type Sink<'a> = dyn FnMut(SortKey, &[u8]) -> Result<(), CallError> + Send + 'a;

/// What all the pulls of a shard share.
struct Pulling<'a> {
    wanted: &'a Wanted,
    /// The wanted fingerprints, for applying to those that collectors send.
    filter: Filter,
    /// The same, for sending to collectors.
    message: Bytes,
    sink: Mutex<&'a mut Sink<'a>>,
    room_for_giant: tokio::sync::Mutex<()>,
    fan: Fan,
}

impl Gathering<'_> {
    /// The IDs of the error spans that the window owns, and of those behind it.
    pub async fn list_errors(&self) -> Result<(Vec<TraceId>, Vec<TraceId>), CallError> {
        let slices = self.plan.slices(StreamPlan::deciding).flat_map(|mut slice| {
            slice.blocks.retain(|block| block.errors() > 0);
            self.collectors.split(slice)
        });
        let (mut waiting, mut calls) = (VecDeque::from_iter(slices), FuturesUnordered::new());
        let (mut owned, mut earlier) = (Vec::new(), Vec::new());
        loop {
            while calls.len() < self.calls * ERROR_LISTS_PER_CALL
                && let Some(slice) = waiting.pop_front()
            {
                calls.push(self.list_errors_of(slice));
            }
            let Some((ids, rest)) = calls.try_next().await? else { return Ok((owned, earlier)) };
            owned.extend(TraceId::unpack(&ids.owned)?);
            earlier.extend(TraceId::unpack(&ids.earlier)?);
            // If its collector has just been lost, several others share the rest.
            waiting.extend(self.collectors.split(rest));
        }
    }

    /// One call's answer, and what of `slice` it did not get to.
    async fn list_errors_of(&self, mut slice: Slice) -> Result<(wire::ErrorIds, Slice), CallError> {
        let own_from = self.plan.streams[slice.stream.index()].own.start;
        let ids = self.collectors.list_errors(&slice, self.shard, own_from).await?;
        slice.positions.start = answered_up_to(&slice, ids.resume_at)?;
        Ok((ids, slice))
    }

    /// Gives `sink` every span of the wanted traces at the `chosen` positions.
    pub async fn pull_spans<'a>(
        &self,
        wanted: &'a Wanted,
        chosen: fn(&StreamPlan) -> Positions,
        sink: &'a mut Sink<'a>,
    ) -> Result<(), CallError> {
        let slices = self.plan.slices(chosen);
        let slices: Vec<_> = slices.flat_map(|slice| self.collectors.split(slice)).collect();
        if wanted.fingerprints().is_empty() || slices.is_empty() {
            return Ok(());
        }
        // How many bits are worth sending depends on how much the receiving side has.
        let (prints, bytes) = (wanted.fingerprints(), slices.iter().map(Slice::bytes).sum::<u64>());
        let span_bytes = bytes / slices.iter().map(Slice::spans).sum::<u64>().max(1);
        let encode = |against| Filter::encode(Filter::bits_for(against), prints.iter().copied());
        let message = Bytes::from(encode(bytes / slices.len() as u64));
        let filter = Filter::decode(&encode(span_bytes.saturating_mul(prints.len() as u64)))?;
        let pulling = Pulling {
            wanted,
            filter,
            message,
            sink: Mutex::new(sink),
            room_for_giant: Default::default(),
            fan: Fan::new(self.calls, slices.len(), prints.len(), span_bytes),
        };
        let pulls = stream::iter(slices).map(|slice| self.pull_slice(slice, &pulling));
        pulls.buffer_unordered(pulling.fan.width).boxed().try_collect().await
    }

    /// The smaller side's fingerprints travel. In a burst on a large cluster a collector holds far
    /// fewer spans than there are traces wanted, and gets a filter of only those that it has.
    async fn pull_slice(&self, mut slice: Slice, pulling: &Pulling<'_>) -> Result<(), CallError> {
        let held = slice.spans() / u64::from(self.shard.count());
        let is_smaller = pulling.wanted.fingerprints().len() as u64 <= held;
        if is_smaller && pulling.message.len() <= FILTER_BYTES_MAX {
            return self.pull(slice, &pulling.message, pulling).await;
        }
        while !slice.positions.is_empty() {
            let held =
                self.collectors.list_spans(&slice, self.shard, pulling.filter.bits()).await?;
            let listed = slice.positions.start..answered_up_to(&slice, held.resume_at)?;
            slice.positions.start = listed.end;
            if let Some(narrowed) = pulling.filter.narrow_to(&held.fingerprints)? {
                self.pull(Slice { positions: listed, ..slice.clone() }, &narrowed.into(), pulling)
                    .await?;
            }
        }
        Ok(())
    }

    async fn pull(
        &self,
        mut slice: Slice,
        filter: &Bytes,
        pulling: &Pulling<'_>,
    ) -> Result<(), CallError> {
        let mut receiver = Receiver::new(self.format, &pulling.room_for_giant);
        let (mut is_first, mut room) = (true, None);
        while slice.pieces().next().is_some() {
            let is_brief = std::mem::take(&mut is_first) && pulling.fan.starts_brief;
            if !is_brief && room.is_none() {
                room = Some(pulling.fan.room_for_full_replies().await);
            }
            let skip_bytes = receiver.skip_bytes;
            let spans = self.collectors.pull(&slice, filter.clone(), skip_bytes, is_brief).await?;
            if is_brief && had_no_room(&slice, &spans) {
                continue;
            }
            let framed = receiver.receive(&mut slice, &spans).await?;
            let mut sink = pulling.sink.lock().unwrap();
            let mut position = Position(0);
            for (item, &step) in self.format.items(&framed).zip(&spans.steps) {
                position = position + step;
                // The filter passes some spans of other traces. Whole IDs decide.
                let (id, start_time) = self.format.sort_key(item).ok_or(DecodeError("span"))?;
                if let Some(trace) = pulling.wanted.rank(id) {
                    let (stream, sequence) = (slice.stream.0, position.0);
                    sink(SortKey { trace, start_time, stream, sequence }, item)?;
                }
            }
        }
        Ok(())
    }
}

fn had_no_room(slice: &Slice, spans: &wire::Spans) -> bool {
    spans.items.is_empty() && spans.resume_at == Some(slice.positions.start.0)
}

/// Where an answer about `slice` stopped. It must have got somewhere.
fn answered_up_to(slice: &Slice, resume_at: Option<u64>) -> Result<Position, DecodeError> {
    match resume_at.map(Position) {
        None => Ok(slice.positions.end),
        Some(position) if slice.positions.start < position && position < slice.positions.end => {
            Ok(position)
        }
        Some(_) => Err(DecodeError("answer")),
    }
}
