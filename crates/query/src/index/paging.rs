//! Cuts the matches of a search into pages, so that each is on exactly one.
//!
//! A late error, or a further span of a held trace, can change when a trace failed, and so carry it past a client's
//! cursor. The cursor therefore says when its list was begun, and a trace that has [moved](super::moves) since then is
//! listed at the place that it had at that time. Another server [works that out](super::earlier_places) from the output.
//!
//! Digits that may be a part of an ID are sought in two passes: first in the IDs of all time, which the index answers,
//! and then in the text of the period's traces, which means to read them. So the slow pass never hides a match by ID.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::ControlFlow;
use std::str::FromStr;
use std::time::Instant;

use anyhow::Result;
use etg_span::TraceId;
use etg_store::Checkpoint;
use etg_trace::Criteria;
use foldhash::HashMap;

use super::load::Loading;
use super::moves::now_micros;
use super::reader::Reader;
use super::scan::Place;
use super::search::{SEARCH_TIME_MAX, Search, Summary};
use super::storage::rows::Brief;

const TOP: Place = Place { failed: i64::MAX, rank: 0 };

/// Where a list goes on.
#[derive(Clone, Copy, Debug)]
pub struct Cursor {
    pub begun_micros: u64,
    /// Identifies the index at which it was begun. Any other has learned of the same moves at other times.
    pub index: u64,
    /// How far that index had read the error traces.
    pub seen: Checkpoint,
    is_past_ids: bool,
    before: Place,
}

impl Cursor {
    /// That of a new list. It must be made before the [`Reader`], which then has every earlier move.
    pub fn begin() -> Self {
        Self {
            begun_micros: now_micros(),
            index: 0,
            seen: Checkpoint::default(),
            is_past_ids: false,
            before: TOP,
        }
    }

    /// The same, begun at this `index`.
    pub fn at_index(self, index: u64) -> Self {
        Self { index, ..self }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{}.{}.{}.{}.{}",
            self.before,
            self.begun_micros,
            self.index,
            self.seen,
            u8::from(self.is_past_ids)
        )
    }
}

impl FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let cursor = || {
            let [before, begun, index, seen, pass] = Vec::from_iter(text.split('.'))[..] else {
                return None;
            };
            let (before, begun_micros) = (before.parse().ok()?, begun.parse().ok()?);
            Some(Self {
                begun_micros,
                index: index.parse().ok()?,
                seen: seen.parse().ok()?,
                is_past_ids: pass == "1",
                before,
            })
        };
        cursor().ok_or("give the `next` of an earlier reply")
    }
}

/// Lists pages from one snapshot.
pub struct Pager<'a> {
    pub reader: &'a Reader,
    pub loading: Loading,
    /// The traces that have moved since the list was begun, each with the time of failure that it had then.
    pub moved: HashMap<TraceId, i64>,
}

impl Pager<'_> {
    /// Up to `limit` matches from the `cursor` on, newest first, and the cursor for any more.
    pub fn page(
        &self,
        search: &Search,
        mut cursor: Cursor,
        limit: usize,
    ) -> Result<(Vec<Summary>, Option<Cursor>)> {
        let mut traces = Vec::new();
        if search.criteria.id_part.is_some() && !cursor.is_past_ids {
            let classes = if search.finds_ids_in_all_classes { &[] } else { search.classes };
            let rest;
            (traces, rest) = self.pass(
                &Search { seconds: None, classes, ..search.clone() },
                cursor.before,
                limit,
            )?;
            if let Some(before) = rest {
                return Ok((traces, Some(Cursor { before, ..cursor })));
            }
            cursor.before = TOP;
        }
        // Also if there was no first pass, since a new trace's ID may have the digits by the next page.
        cursor.is_past_ids = true;
        let search = Search { criteria: search.criteria.with_id_part_as_text(), ..search.clone() };
        let (more, rest) = self.pass(&search, cursor.before, limit - traces.len())?;
        traces.extend(more);
        traces.sort_by_key(|it| Reverse(it.place));
        Ok((traces, rest.map(|before| Cursor { before, ..cursor })))
    }

    /// Up to `limit` matches `before` a place. If there are that many, or time runs out, it also returns where to go on.
    fn pass(
        &self,
        search: &Search,
        before: Place,
        limit: usize,
    ) -> Result<(Vec<Summary>, Option<Place>)> {
        let (mut traces, from_here) =
            (Vec::new(), Search { before: Some(before), ..search.clone() });
        let mut stopped_at = self.reader.find(&from_here, self.loading, |trace| {
            if !self.moved.contains_key(&trace.trace_id) {
                traces.push(trace);
            }
            Ok(if traces.len() < limit {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            })
        })?;
        let earlier_places = BTreeMap::from_iter(
            self.moved
                .iter()
                .map(|(&id, &failed)| (Place { failed, rank: Brief::rank_of(id) }, id)),
        );
        let last_of_full = |traces: &[Summary]| traces.get(limit - 1).map(|it| it.place);
        let deadline = Instant::now() + SEARCH_TIME_MAX;
        for (&place, &id) in earlier_places.range(..before).rev() {
            if Some(place) < last_of_full(&traces).max(stopped_at) {
                break;
            }
            if let Some(trace) = self.matching(search, id)? {
                traces.insert(
                    traces.partition_point(|it| it.place > place),
                    Summary { place, ..trace },
                );
            }
            if Instant::now() > deadline {
                stopped_at = Some(place);
            }
        }
        let rest = last_of_full(&traces).max(stopped_at);
        traces.retain(|it| Some(it.place) >= rest);
        Ok((traces, rest))
    }

    /// The trace `id`, if `search` finds it.
    pub fn matching(&self, search: &Search, id: TraceId) -> Result<Option<Summary>> {
        let criteria = Criteria { id: search.criteria.id.or(Some(id)), ..search.criteria.clone() };
        let mut found = None;
        self.reader.find(&Search { criteria, ..search.clone() }, self.loading, |trace| {
            found = Some(trace).filter(|it| it.trace_id == id);
            Ok(if found.is_none() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        })?;
        Ok(found)
    }
}
