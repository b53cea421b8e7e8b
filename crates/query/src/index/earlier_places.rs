//! Finds out where another server has listed the traces that have moved since.
//!
//! Servers merge late records at moments of their own, and a new one merges all of a trace's at once. So this one's
//! [moves](super::moves) say nothing about another's list. But the store's output is the same for both. A cursor says how far
//! the other had read that, and the records before there give a trace's earlier time of failure.
//!
//! That is not exact if the other had yet to merge a late record, if this one is behind it, or if very many records have come.

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::Result;
use etg_span::TraceId;
use etg_store::Checkpoint;
use foldhash::HashMap;

use super::load::Loading;
use super::reader::Reader;
use super::schema::signed;
use super::search::SEARCH_TIME_MAX;
use super::storage::family::Family;
use super::storage::rows::Kind;
use super::terms::Fact;

const RECORDS_MAX: usize = 1_000;

impl Reader {
    /// The error traces that have late records from this checkpoint on, each with the time of failure that it had without those.
    pub fn times_before(
        &self,
        seen: Checkpoint,
        loading: Loading,
    ) -> Result<HashMap<TraceId, i64>> {
        let (Loading { format, bytes_max }, errors) =
            (loading, self.family_of(Family::Errors.first_row()));
        let deadline = Instant::now() + SEARCH_TIME_MAX / 5;
        let first = errors.segments.iter().find(|it| it.head.progress.checkpoint > seen);
        let first_row = first.map_or(errors.progress.rows, |it| it.head.first_row);
        let mut ids = BTreeSet::new();
        for row in errors.rows_from(first_row, Fact::Kind(Kind::Late)) {
            let (row, whole) = row.and_then(|it| Ok((it, errors.row(it)?)))?;
            if errors.source_of(row, &whole)?.checkpoint_of(&whole) >= seen {
                ids.insert(whole.id);
            }
            if ids.len() == RECORDS_MAX || Instant::now() > deadline {
                break;
            }
        }
        let mut times = HashMap::default();
        for id in ids.into_iter().take_while(|_| Instant::now() < deadline) {
            let failed = self.memory.briefly(|| {
                let Some(mut loaded) = self.load(format, id, bytes_max)? else {
                    return anyhow::Ok(None);
                };
                loaded.records.retain(|it| !it.is_late() || it.checkpoint < seen);
                Ok(loaded.decoder(format).trace(loaded.items(format)).map(|it| it.failed_nanos()))
            })?;
            times.extend(failed.map(|it| (id, signed(it).min(i64::MAX - 1))));
        }
        Ok(times)
    }
}
