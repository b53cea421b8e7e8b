//! Finds the segments that make up one index, among those in a folder and in the store.
//!
//! A segment makes sense only after the very segments that it followed when it was made: it numbers its rows on from
//! theirs, and may take some of those off the lists. Two servers that read the same output do not make the same
//! segments. So each [`Boundary`] between two segments gets a random token, and a merged segment has the outer boundaries of its
//! inputs. An index is then a path through the segments, and needs no manifest that a crash or a second server could spoil.

use etg_core::WindowId;
use etg_store::IndexPiece;
use serde::{Deserialize, Serialize};

use super::family::Family;

/// Increment this on any change to the format, the search terms or the grouping. Segments of another version are passed over.
pub const VERSION: u64 = 22;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Boundary {
    /// Nothing of this window or a later one lies before it.
    pub window: WindowId,
    /// The work of indexing all that lies before it, counted in spans. It grows with every segment.
    pub effort: u64,
    pub token: u64,
}

/// The place of a segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Link {
    pub from: Boundary,
    pub to: Boundary,
    /// It is never merged, so only retention deletes it.
    pub is_finished: bool,
    pub family: Family,
}

impl Link {
    pub fn name(&self) -> String {
        let numbers = [self.from, self.to].map(|it| [it.window.0, it.effort, it.token]);
        let flags = u64::from(self.is_finished) | (self.family as u64) << 1;
        let all = [&[VERSION, flags], numbers.as_flattened()].concat();
        Vec::from_iter(all.iter().map(|it| format!("{it:x}"))).join("-")
    }

    pub fn of_name(name: &str) -> Option<Self> {
        let numbers = name.split('-').map(|it| u64::from_str_radix(it, 16).ok());
        let [VERSION, flags, a, b, c, x, y, z] = numbers.collect::<Option<Vec<_>>>()?[..] else {
            return None;
        };
        let boundary = |window, effort, token| Boundary { window: WindowId(window), effort, token };
        let (from, to) = (boundary(a, b, c), boundary(x, y, z));
        let family = *[Family::Sampled, Family::Errors].get(flags as usize >> 1)?;
        (from < to).then_some(Self { from, to, is_finished: flags & 1 == 1, family })
    }

    /// What its segment of so many `bytes` is called in the store.
    pub fn piece(&self, bytes: u64) -> IndexPiece {
        IndexPiece {
            window: WindowId(self.to.window.0.saturating_sub(1)),
            bytes,
            name: self.name(),
        }
    }

    pub fn has_expired(&self, low_watermark: WindowId) -> bool {
        self.to.window <= low_watermark
    }
}

/// The path through `links` that ends at `tip`, in order. It goes as far back as it can, in as few steps.
pub fn chain_to(links: &[Link], tip: Boundary, low_watermark: WindowId) -> Vec<Link> {
    let ending_at = |end: Boundary| {
        let found = links.iter().filter(|it| it.to == end && !it.has_expired(low_watermark));
        found.min_by_key(|it| (it.from, !it.is_finished)).copied()
    };
    let mut chain = Vec::from_iter(std::iter::successors(ending_at(tip), |it| ending_at(it.from)));
    chain.reverse();
    chain
}

/// The path that gets furthest, among those that begin at or before the low watermark. It may be empty.
pub fn best_chain(links: &[Link], low_watermark: WindowId) -> Vec<Link> {
    let (mut in_order, mut reached) = (links.to_vec(), std::collections::BTreeSet::new());
    in_order.sort_unstable_by_key(|it| it.from);
    for link in in_order {
        if link.from.window <= low_watermark || reached.contains(&link.from) {
            reached.insert(link.to);
        }
    }
    reached.last().map_or_else(Vec::new, |&tip| chain_to(links, tip, low_watermark))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Boundaries are given by their windows and tokens.
    fn link(from: (u64, u64), to: (u64, u64)) -> Link {
        let [from, to] =
            [from, to].map(|(effort, token)| Boundary { window: WindowId(effort), effort, token });
        Link { from, to, ..Link::default() }
    }

    #[test]
    fn the_chain_takes_merged_segments_and_never_crosses_a_hole_or_to_another_server() {
        let (merged, next) = (link((0, 0), (5, 1)), link((5, 1), (7, 1)));
        let (inputs, after_hole) =
            ([link((0, 0), (2, 1)), link((2, 1), (5, 1))], link((8, 1), (12, 1)));
        let of_another = link((7, 2), (9, 2));
        let all = [inputs[0], inputs[1], of_another, next, after_hole, merged];
        let best = |low_watermark| best_chain(&all, WindowId(low_watermark));
        assert_eq!(
            [0, 5, 7, 8, 12].map(best),
            [&[merged, next][..], &[next], &[of_another], &[after_hole], &[]]
        );
        assert_eq!(Link::of_name(&next.name()), Some(next));
    }
}
