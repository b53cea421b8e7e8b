//! Looks up what the records say about many traces, in bounded memory.
//!
//! Few of a block's traces have a record as a rule, so it pays to look for very many keys at once. But all of them may
//! have one, as when the callees of a burst of held traces come, and a [`Past`] takes some 25 times the memory of its key.
//! Its lacks can take a thousand times as much again, so a batch is bounded by their size too.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use etg_core::{Plan, WindowId};
use etg_rpc::protocol::CallError;
use etg_span::{TraceId, TraceKey};
use etg_table::{Class, IndexKind, Past, Record};

use super::indexes::Indexes;
use crate::Assembler;

pub type Pasts = BTreeMap<(TraceKey, TraceId), Past>;

/// A lookup in the records of some windows. It tries all keys at once, and goes by batches if that finds too much.
pub struct PastLookup {
    /// Sorted and distinct.
    keys: Vec<TraceKey>,
    windows: Range<WindowId>,
    batch_length: usize,
    /// How many keys are done.
    done: usize,
    /// How many keys it tries at once.
    tried_length: usize,
    /// The records of the first of these count, unless those have not released the trace and those of a later one exist.
    classes: &'static [Class],
    /// The records of sampled traces count only from this window on.
    sampled_from: WindowId,
}

impl PastLookup {
    pub fn new(mut keys: Vec<TraceKey>, windows: Range<WindowId>, batch_length: usize) -> Self {
        keys.sort();
        keys.dedup();
        Self {
            keys,
            windows,
            batch_length,
            done: 0,
            tried_length: usize::MAX,
            classes: &[Class::Error],
            sampled_from: WindowId(0),
        }
    }

    /// Also finds the pasts of sampled traces, unless they have been released as error traces since.
    pub fn of_both_classes(self, plan: &Plan) -> Self {
        Self {
            classes: &[Class::Error, Class::Sampled],
            sampled_from: plan.sampled_records_from(),
            ..self
        }
    }

    /// Finds only those.
    pub fn of_sampled(self) -> Self {
        Self { classes: &[Class::Sampled], ..self }
    }

    /// As [`Self::next`], with those of the `items` whose `key` is in the batch. They are taken out, and keep their order.
    pub async fn next_with<T>(
        &mut self,
        (assembler, indexes): (&Assembler, &Indexes),
        items: &mut Vec<T>,
        key: fn(&T) -> TraceKey,
    ) -> Result<Option<(Pasts, Vec<T>)>, CallError> {
        let Some(pasts) = self.next(assembler, indexes).await? else { return Ok(None) };
        let items = match self.keys.get(self.done) {
            Some(&next) => items.extract_if(.., |it| key(it) < next).collect(),
            None => std::mem::take(items),
        };
        Ok(Some((pasts, items)))
    }

    /// The whole pasts of up to a batch of the traces, until there are no more keys. A batch whose lacks take more than the
    /// memory of a set is halved, down to one key.
    pub async fn next(
        &mut self,
        assembler: &Assembler,
        indexes: &Indexes,
    ) -> Result<Option<Pasts>, CallError> {
        'batches: while self.done < self.keys.len() {
            let (rest, mut pasts) = (&self.keys[self.done..], Pasts::new());
            let (keys, mut bytes) = (&rest[..rest.len().min(self.tried_length)], 0);
            for &class in self.classes {
                let take = |key, value: &[u8], windows: &Range<WindowId>| {
                    for record in IndexKind::decode::<Record>(value) {
                        let record = record?;
                        let past = pasts.entry((key, record.id())).or_default();
                        bytes -= past.heap_bytes();
                        if past.class != class && past.active_in.is_none() {
                            *past = Past { class, ..Past::default() };
                        }
                        if past.class == class {
                            past.add(record, windows);
                        }
                        bytes += past.heap_bytes();
                    }
                    let is_too_large = keys.len() > 1 && bytes > assembler.limits.set_bytes;
                    match is_too_large || pasts.len().min(keys.len()) > self.batch_length {
                        true => Ok(ControlFlow::Break(())),
                        false => Ok(ControlFlow::Continue(())),
                    }
                };
                let from = if class == Class::Sampled { self.sampled_from } else { WindowId(0) };
                let index = (class.records(), self.windows.start.max(from)..self.windows.end);
                if indexes.find(assembler, index, keys, take).await?.is_break() {
                    self.tried_length = match keys.len() > self.batch_length {
                        true => self.batch_length,
                        false => keys.len() / 2,
                    };
                    continue 'batches;
                }
            }
            self.done += keys.len();
            return Ok(Some(pasts));
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use etg_core::{
        Awaited, Bounds, Distance, Lack, MEMORY_BYTES_MIN, Settings, Sharding, Signature,
    };
    use etg_rpc::protocol::{Answer, Call, Node};
    use etg_store::{Manifest, Store, TableCheckpoint};

    use super::super::indexes::Additions;
    use super::*;
    use crate::limits::AssemblerLimits;

    struct Unused;

    #[async_trait::async_trait]
    impl Node for Unused {
        async fn call(&self, _: Call) -> Result<Answer, CallError> {
            unreachable!("a lookup needs no collector")
        }
    }

    #[tokio::test]
    async fn the_pasts_of_very_many_traces_come_whole_and_a_batch_at_a_time() {
        look_up_in_batches(10_000, &[]).await;
    }

    #[tokio::test]
    async fn pasts_with_many_consumer_groups_come_in_batches_that_fit_the_memory() {
        let lack = Lack {
            signature: Signature::new(Awaited::Consumer, [b"queue", b""]),
            span_id: [1; 8],
            groups: (0..1_000).map(Some).collect(),
            was_linked: false,
        };
        look_up_in_batches(400, &vec![lack; 8]).await;
    }

    /// Looks up so many `traces` that were released with these `lacks`, and checks each batch.
    async fn look_up_in_batches(traces: u64, lacks: &[Lack]) {
        const BATCH_LENGTH: usize = 300;
        let folder = tempfile::tempdir().unwrap();
        let store = Store::in_folder(folder.path()).unwrap();
        let (table, checkpoint) = (store.table(Sharding::default(), 0), TableCheckpoint::default());
        let indexes = Indexes::new(table, checkpoint, WindowId(0), 1 << 20);
        let bounds = Bounds { reach: Distance::millis(1_000), lookback: None };
        let manifest = Manifest::new(1, Vec::new(), Settings::new(bounds, Vec::new()));
        let limits = AssemblerLimits::within(MEMORY_BYTES_MIN);
        let assembler = Assembler::new(store, manifest, vec![(Arc::new(Unused), None)], limits);
        let key = |number: u64| TraceKey(number << 32);
        let (shown_in, released_in) = (WindowId(1), WindowId(2));
        for window in [shown_in, released_in] {
            let mut additions = Additions::default();
            for number in 0..traces {
                let id = TraceId::new(number.into(), 32);
                let record = match window == shown_in {
                    true => Record::shown(id, window, 1),
                    false => Record::released(id, window, &[]).with_lacks(lacks),
                };
                additions.push(key(number), |value| IndexKind::encode(&record, value));
            }
            indexes.add(IndexKind::Records, window, &mut additions).unwrap();
        }

        let keys = (0..2 * traces).map(key).collect();
        let mut lookup = PastLookup::new(keys, WindowId(0)..WindowId(3), BATCH_LENGTH);
        let mut found = Vec::new();
        while let Some(pasts) = lookup.next(&assembler, &indexes).await.unwrap() {
            assert!(pasts.len() <= BATCH_LENGTH, "{} pasts are in memory at once", pasts.len());
            assert!(pasts.values().all(|it| it.shown.is_some() && it.released_in.is_some()));
            let bytes: usize = pasts.values().map(Past::heap_bytes).sum();
            assert!(bytes <= limits.set_bytes, "their lacks take {bytes} bytes");
            found.extend(pasts.keys().map(|it| it.0));
        }
        assert_eq!(found, Vec::from_iter((0..traces).map(key)));
    }
}
