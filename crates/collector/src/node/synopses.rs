//! Answers the calls of span metrics and sampling policies, from the synopses of records.

use etg_core::DecodeError;
use etg_metrics::Tally;
use etg_rpc::protocol::{Answer, CallError, Counted, Place, Synopses};
use etg_synopsis::Synopsis;
use tokio::time::Instant;

use super::Collector;

impl Collector {
    /// Shows `take` each of the `wanted` synopses, for as long as the size that it returns fits a reply. Returns where to
    /// go on, unless that was all.
    async fn visit_synopses(
        &self,
        wanted: &Synopses,
        mut take: impl FnMut(Place, Synopsis) -> Result<usize, DecodeError> + Send,
    ) -> Result<Option<Place>, CallError> {
        let (rules, started) =
            (etg_synopsis::rules(&wanted.error_rules, &wanted.analysis)?, Instant::now());
        let (bytes_max, mut bytes) = (wanted.bytes_max.min(self.limits.reply_bytes), 0);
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
            for (line, synopsis) in cached.index.synopses(&slice.lines) {
                if bytes > bytes_max {
                    return Ok(Some(place(line)));
                }
                bytes = take(place(line), Synopsis::decode(synopsis)?)?;
            }
        }
        Ok(None)
    }

    pub(super) async fn count_spans(&self, wanted: Synopses) -> Result<Answer, CallError> {
        let settings = wanted.analysis.span_metrics.as_ref().ok_or(DecodeError("request"))?;
        let (mut tally, mut requests) = (Tally::new(settings.bounds_nanos.len()), Vec::new());
        let add = |place, synopsis: Synopsis| {
            tally.add_encoded(synopsis.tally)?;
            requests.push((place, synopsis.request));
            Ok(tally.bytes() + size_of_val(&requests[..]))
        };
        let resume = self.visit_synopses(&wanted, add).await?;
        Ok(Answer::Counted(Counted { tally: tally.encode().into(), requests, resume }))
    }
}
