//! Keeps the [`FileMap`] up to date, if the streams are files that may rotate.
//!
//! Each query for the ends says what the planner knows of the streams. A collector answers with the ends, and with the next revision
//! if they depend on one. That is stored before the ends are used, and before any further query. So no extent is closed below an end
//! that a cut has, however long a collector was paused. The time that this takes is the store's, and no outage of the streams.

use std::time::Duration;

use etg_core::FileMap;
use etg_planner::{Cause, Failure, Task};
use etg_rpc::Route;
use etg_rpc::protocol::{Answer, Call, CopyId};
use etg_source::{Change, Ends, Followed, PackedMap, Query};
use etg_stream::StreamId;
use tokio::time::sleep;
use tracing::{info, warn};

use super::driver::Driver;
use super::file_keeper::Keeper;
use super::halt::Halt;

/// While a file may be truncated next, its collector is asked again this often.
const UNDECIDED_INTERVAL: Duration = Duration::from_millis(50);
/// A larger map is not sent with a query, and collectors fetch it.
const SENT_BYTES_MAX: usize = 512 << 10;

impl Driver<'_> {
    pub async fn keeps_file_map(&self) -> bool {
        self.files.lock().await.is_some()
    }

    /// Where the files of `streams` end, under a map that is stored.
    pub async fn follow_files(&self, streams: &[StreamId], query: u64) -> Result<Ends, Halt> {
        let mut keeper = self.files.lock().await;
        let keeper = match &mut *keeper {
            Some(keeper) => keeper,
            unset => unset.insert(self.take_over_file_map().await?),
        };
        let accept = |answer| {
            let Answer::Followed(followed, copy) = answer else { return None };
            let next = match &followed {
                Followed::Ends(ends) | Followed::Revised(ends, ..)
                    if !self.is_sound(streams, ends) =>
                {
                    return None;
                }
                Followed::Revised(_, map, _) => Some(map.unpack()?),
                _ => None,
            };
            Some((followed, next, copy))
        };
        loop {
            let call = Call::Follow(streams.to_vec(), self.query_of(keeper, query));
            let (followed, next, copy) =
                self.ask_for_ends(Route::Ends(streams[0], query), &call, accept).await?;
            if self.record_copies(keeper, copy, next.as_ref()).await? {
                continue;
            }
            let ends = match (followed, next) {
                (Followed::Ends(ends), _) => ends,
                (Followed::Revised(ends, _, losses), Some(next))
                    if next.revision == keeper.map.revision + 1 =>
                {
                    if !self.store_file_map(keeper, next).await? {
                        continue;
                    }
                    for loss in losses {
                        warn!(
                            "lines may be lost, so the traces nearby are marked near_gap: {loss}"
                        );
                    }
                    ends
                }
                (followed, _) => {
                    if followed != Followed::Undecided {
                        keeper.set(self.newest_file_map().await?);
                        let reason =
                            "a collector knows of another map of the files than the store".into();
                        self.on_delay(Task::QueryEnds)(Failure { cause: Cause::Store, reason });
                    }
                    sleep(UNDECIDED_INTERVAL).await;
                    continue;
                }
            };
            let found = streams
                .iter()
                .zip(&ends.ends)
                .filter_map(|(&it, end)| Some((it, *end.as_ref().ok()?)));
            keeper.found.1.extend(found);
            return Ok(ends);
        }
    }

    /// A predecessor may yet store a revision that closes an idle file, which has grown by then. Taking its number shuts that out.
    async fn take_over_file_map(&self) -> Result<Keeper, Halt> {
        let map = self.newest_file_map().await?;
        let mut keeper = Keeper {
            packed: PackedMap::of(&map),
            map,
            sent_to: Vec::new(),
            found: Default::default(),
        };
        if self.assembler.manifest.may_gain_streams()
            && keeper.map.revision > 0
            && !keeper.map.has_copies
        {
            let same = FileMap { revision: keeper.map.revision + 1, ..keeper.map.clone() };
            self.store_file_map(&mut keeper, same).await?;
        }
        Ok(keeper)
    }

    fn query_of(&self, keeper: &mut Keeper, query: u64) -> Query {
        if std::mem::replace(&mut keeper.found.0, query) != query {
            keeper.found.1.clear();
        }
        let mut progress = self.with_planner(|planner| planner.stream_states());
        progress.resize(progress.len().max(keeper.map.streams.len()), Default::default());
        for (stream, &end) in &keeper.found.1 {
            progress.get_mut(stream.index()).into_iter().for_each(|it| it.reach(end));
        }
        let turn = query % Route::ENDS_TURNS;
        let is_sent = !keeper.sent_to.contains(&turn) && keeper.packed.bytes() <= SENT_BYTES_MAX;
        keeper.sent_to.extend(is_sent.then_some(turn));
        Query {
            revision: keeper.map.revision,
            map: is_sent.then(|| keeper.packed.clone()),
            progress,
        }
    }

    /// Records it if a collector reads another copy of the files than the `one` that has just answered, and returns whether it has.
    /// A copy that is behind would pass for a truncated file, so no rotation is followed from then on. It halts if the files have
    /// rotated already, and the `next` revision has them do so again.
    async fn record_copies(
        &self,
        keeper: &mut Keeper,
        one: CopyId,
        next: Option<&FileMap>,
    ) -> Result<bool, Halt> {
        let (manifest, map) = (&self.assembler.manifest, &keeper.map);
        let has_rotated = map.has_rotated(manifest.streams.len());
        let rotated = next.and_then(|next| {
            next.chains().find(|(id, it)| map.streams.get(id.index()) != Some(it))
        });
        if map.has_copies
            || has_rotated && rotated.is_none()
            || !self.collectors().has_other_copy(one, rotated.is_some()).await
        {
            return Ok(false);
        }
        if let Some((stream, _)) = rotated.filter(|_| has_rotated) {
            let (name, problem) =
                (manifest.stream_name(stream), Change::RotatedCopy.with_remedy(false));
            return Err(Halt::StreamChanged(format!("stream {name} {problem}")));
        }
        info!("the files have copies on several machines, so no rotation is followed");
        let next = FileMap { revision: map.revision + 1, has_copies: true, ..map.clone() };
        self.store_file_map(keeper, next).await.map(|_| true)
    }

    /// Stores `next` unless its number is taken, and returns whether it is the newest map.
    async fn store_file_map(&self, keeper: &mut Keeper, next: FileMap) -> Result<bool, Halt> {
        let store = &self.assembler.store;
        self.with_store(Task::QueryEnds, || store.propose_file_map(&next)).await?;
        keeper.set(self.newest_file_map().await?);
        Ok(keeper.map == next)
    }

    async fn newest_file_map(&self) -> Result<FileMap, Halt> {
        let newest = self.with_store(Task::QueryEnds, || self.assembler.store.file_map(0)).await?;
        Ok(newest.unwrap_or_default())
    }
}
