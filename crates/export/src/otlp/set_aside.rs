//! The spans that the backend refuses while it accepts others.
//!
//! A backend may refuse them for ever. In the backlog they would then hold up retention for ever, and fill the disk.
//! So they are copied into objects of their own before the checkpoint passes them, and are sent again from there.
//!
//! The exporter goes through an object in *laps*, each of which may take several attempts. When spans are accepted,
//! the object is replaced by one without them. A crash in between only repeats some spans.
//!
//! Another process may run the same share, or the one that it was cut from, while this one is paused or beside it. That one
//! adds and replaces objects too. So the store says what is set aside, and the [`Queue`] is only a copy of its listing.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use etg_store::{CopiedTrace, ExporterName, SetAside, Share, Store, StoreError};
use tracing::warn;

use super::backlog::{RETRY_BACKOFF_MAX, backoff};
use super::delivery::{Delivery, Origin, Tally};
use super::request::{Request, Spans};
use crate::ExportError;
use crate::health::ShareHealth;
use crate::unavailable::retry_while_unavailable;

/// An object takes no more spans once it has so many bytes.
const OBJECT_BYTES: usize = 4 << 20;
/// What another process sets aside is found within this time.
const LISTING_INTERVAL: Duration = Duration::from_secs(30);

impl Spans for CopiedTrace {
    fn trace_id(&self) -> String {
        self.0.clone()
    }

    fn count(&self) -> usize {
        self.1.len()
    }

    fn append_to(&self, spans: Range<usize>, request: &mut Vec<u8>) {
        self.1[spans].iter().for_each(|span| request.extend_from_slice(span));
    }
}

struct Entry {
    object: SetAside,
    /// How often its spans have failed, as far as this process knows.
    failures: u32,
    /// So many of its first spans have failed in the present lap.
    tried: u64,
    /// When to send it again. `None` is at once.
    due: Option<Instant>,
}

/// All that one share of an export has set aside.
pub struct Queue {
    store: Store,
    exporter: ExporterName,
    share: Share,
    entries: Vec<Entry>,
    listing_due: Instant,
    /// The backend is spared these spans until then.
    pub rests_until: Instant,
}

impl Queue {
    pub async fn open(
        store: &Store,
        exporter: &ExporterName,
        share: Share,
    ) -> Result<Self, StoreError> {
        let (store, exporter) = (store.clone(), exporter.clone());
        let (entries, now) = (Vec::new(), Instant::now());
        let mut queue =
            Self { store, exporter, share, entries, listing_due: now, rests_until: now };
        queue.list().await.map(|()| queue)
    }

    /// Brings the entries in line with the objects in the store.
    pub async fn list(&mut self) -> Result<(), StoreError> {
        let list = async || self.store.list_set_aside(&self.exporter, self.share).await;
        let mut unknown = BTreeSet::from_iter(retry_while_unavailable(list).await?);
        self.entries.retain(|entry| unknown.remove(&entry.object));
        let entry = |object| Entry { object, failures: 1, tried: 0, due: None };
        self.entries.extend(unknown.into_iter().map(entry));
        self.listing_due = Instant::now() + LISTING_INTERVAL;
        Ok(())
    }

    pub fn spans(&self) -> u64 {
        self.entries.iter().map(|entry| entry.object.spans).sum()
    }

    pub fn make_all_due(&mut self) {
        self.entries.iter_mut().for_each(|entry| (entry.tried, entry.due) = (0, None));
    }

    /// Stores the spans of `requests`. It does not wait for a store that has no room, because only further sending
    /// can make some. After a failure it has taken none of them.
    pub async fn add(&mut self, requests: &[Request<'_>]) -> Result<(), StoreError> {
        let mut objects = Vec::new();
        let written = self.write(requests, &mut objects).await;
        for object in objects {
            let due = Some(Instant::now() + backoff(0, RETRY_BACKOFF_MAX));
            match written {
                Ok(()) => self.entries.push(Entry { object, failures: 1, tried: 0, due }),
                // A copy that stays is sent twice at worst.
                Err(_) => _ = self.store.delete_set_aside(&object).await,
            }
        }
        written
    }

    async fn write(
        &self,
        requests: &[Request<'_, impl Spans>],
        objects: &mut Vec<SetAside>,
    ) -> Result<(), StoreError> {
        let (mut traces, mut bytes) = (Vec::<CopiedTrace>::new(), 0);
        for (trace, spans) in requests.iter().flat_map(|request| &request.parts) {
            for number in spans.clone() {
                if bytes >= OBJECT_BYTES {
                    objects.push(
                        self.store.write_set_aside(&self.exporter, self.share, &traces).await?,
                    );
                    (traces, bytes) = (Vec::new(), 0);
                }
                let mut span = Vec::new();
                trace.append_to(number..number + 1, &mut span);
                bytes += span.len();
                match traces.last_mut().filter(|last| last.0 == trace.trace_id()) {
                    Some(last) => last.1.push(span),
                    None => traces.push((trace.trace_id(), vec![span])),
                }
            }
        }
        if !traces.is_empty() {
            objects.push(self.store.write_set_aside(&self.exporter, self.share, &traces).await?);
        }
        Ok(())
    }

    /// Makes one attempt with an object that is due at `now`, if there is one. Those that have failed least go first,
    /// and of those the newest.
    pub async fn retry(
        &mut self,
        now: Instant,
        delivery: &mut Delivery,
        health: &ShareHealth,
    ) -> Result<Option<Tally>, ExportError> {
        if self.listing_due <= Instant::now() {
            self.list().await?;
        }
        let due = self.entries.iter().enumerate().filter(|(_, entry)| entry.due <= Some(now));
        let first = due.min_by_key(|&(place, entry)| (entry.failures, Reverse(place)));
        let Some((place, _)) = first else { return Ok(None) };
        let Entry { object, failures, tried, .. } = self.entries.remove(place);
        let traces = match retry_while_unavailable(async || {
            self.store.read_set_aside(&object).await
        })
        .await
        {
            Ok(Some(traces)) => traces,
            Ok(None) => {
                warn!(
                    "{object} is gone: an operator has given it up, or another exporter has sent it"
                );
                // It may have been replaced.
                self.list().await?;
                return Ok(Some(Tally::default()));
            }
            Err(StoreError::Damaged { .. }) => {
                health.count_expired(object.spans);
                self.delete(&object).await?;
                return Ok(Some(Tally::default()));
            }
            Err(error) => return Err(error.into()),
        };
        let [mut kept, untried] = split(&traces, tried).map(Vec::from_iter);
        let (mut tally, mut unsent) = (Tally::default(), Vec::new());
        for request in untried {
            let leftover;
            (tally, leftover) = delivery.deliver(request, Origin::SetAside(failures), None).await?;
            kept.extend(leftover.failed);
            unsent = leftover.untried;
        }
        let (tried, is_lap_over) = (kept.iter().map(Request::span_count).sum(), unsent.is_empty());
        let mut objects = Vec::new();
        kept.extend(unsent);
        // Without room for the replacement, the accepted spans are sent again with the others.
        if tally.accepted > 0 && self.write(&kept, &mut objects).await.is_ok() {
            self.delete(&object).await?;
        } else {
            objects.push(object);
        }
        let due = is_lap_over.then(|| Instant::now() + backoff(failures, RETRY_BACKOFF_MAX));
        let (failures, tried) = if is_lap_over { (failures + 1, 0) } else { (failures, tried) };
        self.entries.extend(objects.into_iter().map(|object| Entry {
            object,
            failures,
            tried,
            due,
        }));
        Ok(Some(tally))
    }

    async fn delete(&self, object: &SetAside) -> Result<(), StoreError> {
        retry_while_unavailable(async || self.store.delete_set_aside(object).await).await
    }
}

/// The first so many spans of `traces` and the others, each as a request if there are any.
fn split(traces: &[CopiedTrace], mut spans: u64) -> [Option<Request<'_, CopiedTrace>>; 2] {
    let mut sides = [Vec::new(), Vec::new()];
    for trace in traces {
        let middle = trace.count().min(spans as usize);
        spans -= middle as u64;
        for (side, range) in sides.iter_mut().zip([0..middle, middle..trace.count()]) {
            side.extend((!range.is_empty()).then_some((trace, range)));
        }
    }
    sides.map(|parts| (!parts.is_empty()).then_some(Request { parts, spans_before: 0 }))
}
