//! The spans that the traces of a part take from earlier parts, such as those in which an error trace was output as a sampled trace.
//!
//! Retention may delete the earlier parts at any moment, and a part must not depend on when it is made. So the spans are first
//! [copied](crate::span_copier) beside the part that will have them, and the part is made from that copy. Retention counts these
//! objects with the part, and deletes them with its window.
//!
//! One *list* serves a whole batch of traces. The lists of a part are numbered from 0, and each is created only if it is absent.
//! Two assemblers may divide a window into different batches, so **the first list that names a trace counts for it**, and a writer
//! reads all earlier lists before it adds one. Say that A stores list 0 for the traces 1 to 5, while B has a batch of 1 to 9. B
//! fails to create list 0, takes 1 to 5 from A's, and stores list 1 for 6 to 9. A finds those there.
//!
//! | Object | Holds |
//! |---|---|
//! | `N-S.list-K.page` | List `K`: its traces, its pieces, and the spans that have not filled a piece |
//! | `N-S.piece-HASH.page` | Spans of any of those traces, as framed items |
//! | `N-S.taken-ID.page` | The list of a single trace, which version 15 has written |

use std::collections::BTreeMap;

use etg_core::WindowId;
use etg_span::{Shard, TraceId};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::content::Content;
use crate::envelope::{Envelope, in_blocks};
use crate::names::window_object;
use crate::{Store, StoreError};

/// A repair reads so many lists at once.
const LISTS_AT_ONCE: usize = 16;
/// Each request counts as at least this much memory, which bounds how many are under way.
pub(crate) const REQUEST_BYTES: u64 = 128 << 10;

/// How well one trace was served.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Taken {
    /// Some spans that the trace is known to lack could not be had.
    pub has_lost: bool,
    /// The earlier output had every span from its start to the trace's first error, and all of it was read.
    pub is_complete: bool,
}

/// One list.
#[derive(Debug)]
pub struct TakenSpans {
    /// The traces that it serves.
    pub traces: BTreeMap<TraceId, Taken>,
    /// The store that has its pieces, and the part beside which they are.
    store: Store,
    part: (WindowId, Shard),
    pieces: Vec<Piece>,
    /// Its own object, whose content follows that of the pieces.
    object: Envelope,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub checksum: u64,
    /// The size of its object, which version 15 has not recorded.
    pub bytes: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Header {
    traces: Vec<(TraceId, Taken)>,
    pieces: Vec<Piece>,
}

#[derive(Serialize, Deserialize)]
struct ListOfVersion15 {
    pieces: Vec<u64>,
    #[serde(flatten)]
    taken: Taken,
}

const LIST: &str = "list";
const LIST_OF_VERSION_15: &str = "taken";

fn name((window, shard): (WindowId, Shard), kind: &str, id: impl std::fmt::Display) -> Path {
    window_object(window, &format!("-{}.{kind}-{id}.page", shard.index()))
}

pub(crate) fn piece_name(part: (WindowId, Shard), checksum: u64) -> Path {
    name(part, "piece", format_args!("{checksum:016x}"))
}

/// `None` for an object that is damaged, as for one that is gone.
pub(crate) fn unless_damaged<T>(
    read: Result<Option<T>, StoreError>,
) -> Result<Option<T>, StoreError> {
    match read {
        Err(StoreError::Damaged { .. }) => Ok(None),
        read => read,
    }
}

/// Takes as many objects off the front of `unread` as fit `memory_bytes` by their `bytes`, and at least one.
pub(crate) fn next_round<'a, T>(
    unread: &mut &'a [T],
    bytes: impl Fn(&T) -> u64,
    memory_bytes: u64,
) -> Option<&'a [T]> {
    let sums = unread.iter().scan(0u64, |sum, it| {
        *sum = sum.saturating_add(bytes(it).max(REQUEST_BYTES));
        Some(*sum)
    });
    let fitting = sums.take_while(|&sum| sum <= memory_bytes).count();
    unread.split_off(..fitting.max(1))
}

impl TakenSpans {
    /// A list that is not stored yet. Its `pieces` are in `store`, and `rest` follows them.
    pub(crate) fn new(
        (store, part): (Store, (WindowId, Shard)),
        traces: BTreeMap<TraceId, Taken>,
        pieces: Vec<Piece>,
        rest: Content,
    ) -> Self {
        let header = Header { traces: Vec::from_iter(traces.clone()), pieces };
        Self { traces, store, part, object: Envelope::new(&header, rest), pieces: header.pieces }
    }

    /// What it takes on a disk, with its pieces.
    pub fn stored_bytes(&self) -> u64 {
        let pieces = self.pieces.iter().map(|it| it.bytes.unwrap_or(1));
        pieces.chain([self.object.bytes().len() as u64]).map(in_blocks).sum()
    }

    /// Reads its spans, with about `memory_bytes` of requests under way.
    pub fn read(&self, memory_bytes: usize) -> TakenReader<'_> {
        TakenReader {
            list: self,
            memory_bytes: memory_bytes as u64,
            unread: &self.pieces,
            fetched: Vec::new().into_iter(),
            own: Some(&self.object),
            has_all: true,
        }
    }
}

/// Gives the spans of a list, a piece at a time.
pub struct TakenReader<'a> {
    list: &'a TakenSpans,
    memory_bytes: u64,
    unread: &'a [Piece],
    fetched: std::vec::IntoIter<Option<Envelope>>,
    own: Option<&'a Envelope>,
    /// No piece so far was missing or damaged.
    pub has_all: bool,
}

impl TakenReader<'_> {
    /// The framed items of the next piece, which has none if it is lost.
    pub async fn next(&mut self) -> Result<Option<Vec<u8>>, StoreError> {
        let bytes = |it: &Piece| it.bytes.unwrap_or(u64::MAX);
        if self.fetched.len() == 0
            && let Some(round) = next_round(&mut self.unread, bytes, self.memory_bytes)
        {
            let TakenSpans { store, part, .. } = self.list;
            let fetch = async |it: &Piece| {
                unless_damaged(store.get_intact(&piece_name(*part, it.checksum)).await)
            };
            self.fetched = try_join_all(round.iter().map(fetch)).await?.into_iter();
        }
        let piece = self.fetched.next().or_else(|| self.own.take().cloned().map(Some));
        Ok(piece.map(|piece| {
            let framed = piece.and_then(|it| it.content());
            self.has_all &= framed.is_some();
            framed.unwrap_or_default()
        }))
    }
}

impl Store {
    /// The list of a `part` that has this `number`, unless that is not stored yet or is damaged.
    pub async fn taken_spans(
        &self,
        part: (WindowId, Shard),
        number: u32,
    ) -> Result<Option<TakenSpans>, StoreError> {
        let decode = |object: Envelope| {
            let Header { traces, pieces } = object.header()?;
            let (traces, store) = (BTreeMap::from_iter(traces), self.clone());
            Some(TakenSpans { traces, store, part, pieces, object })
        };
        unless_damaged(self.get_as(&name(part, LIST, number), decode).await)
    }

    /// Stores `list` under this `number`. Returns what counts, which is the list of another assembler if that one was first.
    pub async fn settle_taken_spans(
        &self,
        list: TakenSpans,
        number: u32,
    ) -> Result<TakenSpans, StoreError> {
        match self.create(&name(list.part, LIST, number), &list.object).await? {
            true => Ok(list),
            false => Ok(self.taken_spans(list.part, number).await?.unwrap_or(list)),
        }
    }

    /// All intact lists of a `part` in their order, for a repair. This lists the part's folder.
    pub async fn all_taken_spans(
        &self,
        part: (WindowId, Shard),
    ) -> Result<Vec<TakenSpans>, StoreError> {
        let names = self.list_beside(&name(part, LIST, 0)).await?;
        let ids_of = |kind| {
            let nameless = name(part, kind, "");
            names.iter().filter_map(move |it| {
                let prefix = nameless.as_ref().trim_end_matches(".page");
                it.as_ref().strip_prefix(prefix)?.strip_suffix(".page")
            })
        };
        let mut numbers = Vec::from_iter(ids_of(LIST).filter_map(|it| it.parse::<u32>().ok()));
        numbers.sort_unstable();
        let traces = Vec::from_iter(ids_of(LIST_OF_VERSION_15).filter_map(|it| it.parse().ok()));
        let lists = stream::iter(numbers).map(|it| self.taken_spans(part, it));
        let old = stream::iter(traces).map(|it| self.list_of_version_15(part, it));
        let all = lists.buffered(LISTS_AT_ONCE).chain(old.buffered(LISTS_AT_ONCE));
        all.try_filter_map(|it| std::future::ready(Ok(it))).boxed().try_collect().await
    }

    async fn list_of_version_15(
        &self,
        part: (WindowId, Shard),
        id: TraceId,
    ) -> Result<Option<TakenSpans>, StoreError> {
        let list = self.get_if_intact(&name(part, LIST_OF_VERSION_15, id)).await?;
        Ok(list.map(|ListOfVersion15 { pieces, taken }| {
            let pieces = pieces.into_iter().map(|checksum| Piece { checksum, bytes: None });
            let place = (self.clone(), part);
            TakenSpans::new(place, [(id, taken)].into(), pieces.collect(), Content::default())
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn part() -> (WindowId, Shard) {
        (WindowId(7), Shard::new(0, 1).unwrap())
    }

    async fn spans_of(list: &TakenSpans) -> Vec<u8> {
        let (mut reader, mut all) = (list.read(0), Vec::new());
        while let Some(framed) = reader.next().await.unwrap() {
            all.extend(framed);
        }
        assert!(reader.has_all);
        all
    }

    #[tokio::test]
    async fn the_list_of_the_first_writer_counts() {
        let store = Store::in_memory();
        for (trace, spans) in [(1, b"first\n"), (2, b"later\n")] {
            let (traces, mut rest) =
                ([(TraceId::new(trace, 32), Taken::default())], Content::default());
            rest.push(spans);
            let list = TakenSpans::new((store.clone(), part()), traces.into(), Vec::new(), rest);
            let list = store.settle_taken_spans(list, 0).await.unwrap();
            assert!(list.traces.keys().eq([&TraceId::new(1, 32)]));
            assert_eq!(spans_of(&list).await, b"first\n");
        }
    }

    #[tokio::test]
    async fn what_a_trace_has_taken_in_version_15_is_read() {
        let (store, id, piece) =
            (Store::in_memory(), TraceId::new(0xab, 32), Envelope::of_bytes(b"span\n"));
        let checksum = piece.checksum();
        let list = format!(r#"{{"pieces":[{checksum}],"has_lost":false,"is_complete":true}}"#);
        for (name, object) in [
            (format!("piece-{checksum:016x}"), piece),
            (format!("taken-{id}"), Envelope::of_bytes(list.as_bytes())),
        ] {
            let name = format!("windows/000000/0000000007-0.{name}.page");
            store.create(&name.into(), &object).await.unwrap();
        }
        let [list] = &store.all_taken_spans(part()).await.unwrap()[..] else { panic!("one list") };
        assert_eq!(list.traces, [(id, Taken { has_lost: false, is_complete: true })].into());
        assert_eq!(spans_of(list).await, b"span\n");
    }
}
