//! Answers the calls of span metrics and sampling policies, from the synopses of records.

use etg_core::{DecodeError, Triggered};
use etg_index::BlockIndex;
use etg_metrics::Tally;
use etg_policy::Evidence;
use etg_rpc::protocol::{Answer, CallError, Counted, ListTriggers, Place, Synopses, Triggers};
use etg_synopsis::{Analyser, Synopsis, TimesWriter, short_key};
use tokio::time::Instant;

use super::Collector;

/// A sum that is larger than a reply should be ends within a record, but not before it takes this much memory.
const DIVIDED_SUM_BYTES_MIN: usize = 256 << 10;

impl Collector {
    /// What the sampling policies will have assembled because of the block with this `index`.
    pub(super) fn triggered_in(index: &BlockIndex) -> Triggered {
        let mut sum = Triggered::default();
        let synopses = index.synopses(&(0..u32::MAX)).flat_map(|it| Synopsis::decode(it.1));
        synopses.for_each(|it| sum += it.triggered);
        sum
    }

    fn reply_bytes(&self, wanted: &Synopses) -> usize {
        wanted.bytes_max.min(self.limits.reply_bytes)
    }

    /// Shows `take` each of the `wanted` synopses, for as long as the size that it returns fits a reply. Returns where to
    /// go on, unless that was all.
    async fn visit_synopses(
        &self,
        wanted: &Synopses,
        mut take: impl FnMut(Place, &BlockIndex, Synopsis) -> Result<usize, DecodeError> + Send,
    ) -> Result<Option<Place>, CallError> {
        let (rules, started) =
            (etg_synopsis::rules(&wanted.error_rules, &wanted.analysis)?, Instant::now());
        let (bytes_max, mut bytes) = (self.reply_bytes(wanted), 0);
        for (number, slice) in wanted.slices.iter().enumerate() {
            let place = |line| Place { slice: number as u32, line };
            let cached = match self
                .block_under(Some(&rules), &wanted.slices[number..], number == 0, started)
                .await
            {
                Ok(Some(cached)) => cached,
                Err(error) if number == 0 => return Err(error),
                _ => return Ok(Some(place(slice.lines.start))),
            };
            let mut last_line = None;
            for (line, synopsis) in cached.index.synopses(&slice.lines) {
                // A long record has a synopsis for each of its pieces, and no answer ends between those.
                if last_line.replace(line) != Some(line) && bytes > bytes_max {
                    return Ok(Some(place(line)));
                }
                bytes = take(place(line), &cached.index, Synopsis::decode(synopsis)?)?;
            }
        }
        Ok(None)
    }

    pub(super) async fn count_spans(&self, wanted: Synopses) -> Result<Answer, CallError> {
        let settings = wanted.analysis.span_metrics.as_ref().ok_or(DecodeError("request"))?;
        let (mut tally, mut requests) = (Tally::new(settings.bounds_nanos.len()), Vec::new());
        let bytes_max = match wanted.counted_bytes {
            Some(_) => self.reply_bytes(&wanted).max(DIVIDED_SUM_BYTES_MIN),
            None => usize::MAX,
        };
        let skipped_bytes = wanted.counted_bytes.unwrap_or(0);
        // A long record has several synopses. These are offsets into all their tallies, one after another.
        let (mut to_skip, mut counted_bytes, mut is_unfinished) = (skipped_bytes, 0, false);
        let mut starts = Vec::new();
        let add = |place: Place, index: &BlockIndex, synopsis: Synopsis| {
            if requests.last().is_some_and(|(last, _)| *last != place) {
                counted_bytes = 0;
            }
            let (skipped, encoded) = synopsis.tally.split_at(to_skip.min(synopsis.tally.len()));
            to_skip -= skipped.len();
            let rest = tally.add_encoded_within(encoded, bytes_max)?;
            counted_bytes += synopsis.tally.len() - rest.len();
            is_unfinished |= !rest.is_empty();
            requests.push((place, synopsis.request));
            starts.push(index.bytes_of(place.line).start);
            Ok(tally.bytes() + size_of_val(&requests[..]) + size_of_val(&starts[..]))
        };
        let resume = self.visit_synopses(&wanted, add).await?;
        let (tally, unfinished) = (tally.encode().into(), is_unfinished.then_some(counted_bytes));
        Ok(Answer::Counted(Counted { tally, requests, resume, skipped_bytes, unfinished, starts }))
    }

    pub(super) async fn list_triggers(&self, list: ListTriggers) -> Result<Answer, CallError> {
        let (ListTriggers { synopses, shard, slow, shedding }, secret) =
            (list, self.reader.secret());
        let analyser = Analyser::of(&synopses.analysis)?;
        let policies = analyser.policies().ok_or(DecodeError("request"))?;
        let wants_times = slow.is_empty() && policies.slow_from_millis().is_some();
        let (mut traces, mut keys, mut times) = (Vec::new(), Vec::new(), TimesWriter::default());
        let add = |place: Place, _: &BlockIndex, synopsis: Synopsis| {
            for trace in synopsis.traces(shard, secret) {
                let (id, key) = (trace.id.to_otlp(), short_key(trace.key));
                let is_triggered = match slow.binary_search_by_key(&key, |it| it.0) {
                    Ok(at) => policies.is_triggered(id, &Evidence::lasting(slow[at].1)),
                    Err(_) => trace.is_triggered && slow.is_empty(),
                };
                if is_triggered && shedding.keeps(trace.key) {
                    traces.push((place.slice, id));
                    keys.push(trace.key.fingerprint());
                }
                if let Some(range) = trace.times.filter(|_| wants_times) {
                    times.push(key, range);
                }
            }
            Ok(size_of_val(&traces[..]) + times.encoded.len())
        };
        let resume = self.visit_synopses(&synopses, add).await?;
        traces.sort_unstable();
        traces.dedup();
        self.reader.expect(&keys);
        Ok(Answer::Triggers(Triggers { traces, times: times.encoded.into(), resume }))
    }
}
