//! The requests that were counted lately, by which their copies are known.
//!
//! Five minutes can have tens of millions. So all but the newest lie in sorted runs, which go into temporary files when
//! the memory is full. IDs begin with a time, so a lookup of fresh requests reads few pages of any but the newest runs.

use std::collections::{BTreeSet, VecDeque};
use std::io;

use etg_lsm::{Arena, Extent};
use etg_span::RequestId;

const PAGE_LENGTH: usize = 256;

/// An ID in a form that sorts as the ID does.
type Key = [u8; 12];

fn key(id: RequestId) -> Key {
    let number = u128::from(id.ended_seconds) << 64 | u128::from(id.digest);
    *number.to_be_bytes().last_chunk().expect("it has 16 bytes")
}

/// A set of requests in bounded memory.
pub struct Requests {
    /// Those that are in no run yet.
    newest: BTreeSet<RequestId>,
    /// For each run, oldest first, its pages with their last IDs.
    runs: VecDeque<Vec<(Extent, RequestId)>>,
    arena: Arena,
}

impl Requests {
    pub fn new(memory_bytes: usize) -> Self {
        Self { newest: BTreeSet::new(), runs: VecDeque::new(), arena: Arena::new(memory_bytes) }
    }

    /// Adds `ids`, and says for each whether it is new. Of several that are equal, only the first can be.
    pub fn insert(&mut self, ids: &[RequestId]) -> io::Result<Vec<bool>> {
        let (mut sorted, mut known, mut page) = (ids.to_vec(), BTreeSet::new(), Vec::new());
        sorted.sort_unstable();
        for pages in &self.runs {
            let mut rest = &sorted[..];
            while let Some(first) = rest.first()
                && let Some(&(extent, last)) = pages.get(pages.partition_point(|it| it.1 < *first))
            {
                page.clear();
                self.arena.read(extent, &mut page)?;
                let (within, keys): (_, &[Key]) =
                    (rest.partition_point(|&it| it <= last), page.as_chunks().0);
                known.extend(
                    rest[..within]
                        .iter()
                        .copied()
                        .filter(|&it| keys.binary_search(&key(it)).is_ok()),
                );
                rest = &rest[within..];
            }
        }
        Ok(ids.iter().map(|id| !known.contains(id) && self.newest.insert(*id)).collect())
    }

    /// How many are in no run yet.
    pub fn newest(&self) -> usize {
        self.newest.len()
    }

    /// Takes those out, in order. The caller must [push](Self::push_run) them.
    pub fn take_newest(&mut self) -> Vec<RequestId> {
        std::mem::take(&mut self.newest).into_iter().collect()
    }

    pub fn push_run(&mut self, sorted: &[RequestId]) -> io::Result<()> {
        let pages = sorted.chunks(PAGE_LENGTH).map(|ids| {
            let keys = Vec::from_iter(ids.iter().copied().map(key));
            Ok((self.arena.append(keys.as_flattened())?, ids[ids.len() - 1]))
        });
        self.runs.push_back(pages.collect::<io::Result<_>>()?);
        Ok(())
    }

    pub fn forget_oldest_run(&mut self) {
        if let Some((last, _)) = self.runs.pop_front().and_then(|mut pages| pages.pop()) {
            self.arena.forget_before(last.end());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_knows_the_requests_of_its_runs_and_no_others() {
        let (mut requests, mut runs) = (Requests::new(4_000), VecDeque::<BTreeSet<_>>::new());
        for round in 0..40 {
            let id = |n: u64| {
                let digest = xxhash_rust::xxh3::xxh3_64(&(round * 1_000 + n).to_le_bytes()) % 6_000;
                RequestId { ended_seconds: (digest % 7) as u32, digest: digest << 50 }
            };
            let (ids, mut run) = (Vec::from_iter((0..1_000).map(id)), BTreeSet::new());
            let is_new =
                ids.iter().map(|id| runs.iter().all(|it| !it.contains(id)) && run.insert(*id));
            assert_eq!(requests.insert(&ids).unwrap(), Vec::from_iter(is_new));
            let newest = requests.take_newest();
            requests.push_run(&newest).unwrap();
            runs.push_back(run);
            if runs.len() > 5 {
                runs.pop_front();
                requests.forget_oldest_run();
            }
        }
    }
}
