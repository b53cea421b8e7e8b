//! Lists the services, their operations, and the calls between them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

use anyhow::Result;

use super::schema::{CALLS_SLOT_NANOS, signed};
use super::snapshot::Snapshot;
use super::storage::rows::{CallCounts, Names, Usage};
use super::storage::segment::{Segment, Tab};
use super::storage::table::keys;
use super::terms::Fact;

/// A list of names ends after so many, or after so many bytes. A search still finds the names that come later in the alphabet.
const NAMES_MAX: usize = 20_000;
const NAMES_BYTES_MAX: usize = 8 << 20;

/// The first entries of a list.
pub struct Capped<T> {
    pub entries: Vec<T>,
    /// Whether there are more.
    pub is_cut: bool,
}

impl<T> Default for Capped<T> {
    fn default() -> Self {
        Self { entries: Vec::new(), is_cut: false }
    }
}

impl<T> Capped<T> {
    pub fn filter_map<U>(self, change: impl FnMut(T) -> Option<U>) -> Capped<U> {
        Capped {
            entries: self.entries.into_iter().filter_map(change).collect(),
            is_cut: self.is_cut,
        }
    }
}

impl Snapshot {
    pub fn services(&self) -> Result<Capped<String>> {
        let names = self.names(Tab::Services, 0..=u64::MAX)?;
        Ok(names.filter_map(|(service, ..)| Some(service).filter(|it| !it.is_empty())))
    }

    pub(super) fn has_service(&self, name: &str) -> Result<bool> {
        let hash = self.terms.hash(Fact::Service(name));
        Ok(!self.names(Tab::Services, hash..=hash)?.entries.is_empty())
    }

    /// The operations of `service` with their span kinds, sorted. They are of the `wanted` kind, if one is given.
    pub fn operations(
        &self,
        service: &str,
        wanted: Option<String>,
    ) -> Result<Capped<(String, String)>> {
        let hash = self.terms.hash(Fact::Service(service));
        Ok(self.names(Tab::Operations, hash..=hash)?.filter_map(|(name, kind, _)| {
            wanted.as_ref().is_none_or(|it| *it == kind).then_some((name, kind))
        }))
    }

    /// Caller, callee and the number of calls, in whole slots that cover this time.
    pub fn calls(
        &self,
        since_nanos: u64,
        until_nanos: u64,
    ) -> Result<Capped<(String, String, i64)>> {
        let [first, last] =
            [since_nanos, until_nanos].map(|nanos| (signed(nanos) / CALLS_SLOT_NANOS) as u64);
        Ok(self.names(Tab::Calls, first..=last)?.filter_map(|it| (it.2 > 0).then_some(it)))
    }

    /// The first [`NAMES_MAX`] names under these keys, with their calls.
    fn names(&self, tab: Tab, range: RangeInclusive<u64>) -> Result<Capped<(String, String, i64)>> {
        let all = Mutex::new((BTreeMap::<_, i64>::new(), 0, false));
        let length = |names: &(String, String)| names.0.len() + names.1.len();
        self.read_each(&self.segments, |segment: &Arc<Segment>| {
            let family = self.family_of(segment.head.first_row);
            let low_watermark = family.low_watermark;
            let gone =
                if tab == Tab::Calls { family.calls_gone(segment)? } else { CallCounts::new() };
            for entry in segment.scan(tab, keys(range.clone())).entries() {
                let (key, Names::<String> { names, usage: Usage { calls, last_window } }) = entry?;
                let (all, bytes, is_cut) = &mut *all.lock().unwrap();
                if last_window >= low_watermark {
                    *bytes += if all.contains_key(&names) { 0 } else { length(&names) };
                    *all.entry(names).or_default() += calls - gone.get(&key).unwrap_or(&0);
                }
                while all.len() > NAMES_MAX || *bytes > NAMES_BYTES_MAX {
                    *bytes -= all.pop_last().map_or(0, |it| length(&it.0));
                    *is_cut = true;
                }
            }
            Ok(())
        })?;
        let (all, _, is_cut) = all.into_inner().unwrap();
        let entries = all.into_iter().map(|((first, second), calls)| (first, second, calls));
        Ok(Capped { entries: entries.collect(), is_cut })
    }

    /// The calls that `segment` of this family counts for traces that have expired, or were given up.
    fn calls_gone(&self, segment: &Segment) -> Result<CallCounts> {
        let expired = self.low_watermark.0.checked_sub(1).map(|last| keys(0..=last));
        let given_up = self.given_up.iter().filter(|it| it.0 >= self.low_watermark);
        let given_up = given_up.map(|&(window, shard)| (window.0, shard.into())).map(|it| it..=it);
        let mut sum = CallCounts::new();
        for parts in expired.into_iter().chain(given_up) {
            for entry in segment.scan(Tab::CallsByWindow, parts).entries() {
                let (_, of_part): (_, CallCounts) = entry?;
                of_part.into_iter().for_each(|(key, calls)| *sum.entry(key).or_default() += calls);
            }
        }
        Ok(sum)
    }
}
