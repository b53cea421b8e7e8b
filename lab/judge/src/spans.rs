//! The two ways to describe some spans of a trace.

use std::hash::Hash;

use bytemuck::{Pod, Zeroable};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

/// Some spans, in no order. One that is there twice counts twice.
pub trait Spans: Default {
    /// Adds the spans of `other`.
    fn merge(&mut self, other: Self);

    /// How these differ from those that were `sent`.
    fn difference(&self, sent: &Self) -> Difference;
}

/// How some spans differ from those that were sent.
pub struct Difference {
    /// How many are not there.
    pub lost: u64,
    /// Whether any is there more often than it was sent.
    pub has_surplus: bool,
}

/// A set of spans in brief. A missing, repeated or altered span changes it, and their order does not.
///
/// Digests from several machines add up. They cannot show that a trace has both a lost and a surplus
/// span, so such a trace gets only one of the two flaws.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize, Pod, Zeroable)]
#[repr(C)]
pub struct Digest {
    /// How many there are.
    pub spans: u64,
    /// The wrapping sum of the hashes of their contents.
    pub sum_of_hashes: u64,
    sum_of_ids: u64,
}

impl Digest {
    /// For one span. Give 0 for what is not known.
    pub fn of_span(span_id: u64, hash: u64) -> Self {
        Self { spans: 1, sum_of_hashes: hash, sum_of_ids: span_id }
    }

    /// What the same spans would add up to if only their IDs were known.
    pub fn of_ids_alone(self) -> Self {
        Self { sum_of_hashes: 0, ..self }
    }

    /// Adds the spans of `other`.
    #[inline]
    pub fn add(&mut self, other: Self) {
        self.spans += other.spans;
        self.sum_of_hashes = self.sum_of_hashes.wrapping_add(other.sum_of_hashes);
        self.sum_of_ids = self.sum_of_ids.wrapping_add(other.sum_of_ids);
    }
}

impl Spans for Digest {
    fn merge(&mut self, other: Self) {
        self.add(other);
    }

    fn difference(&self, sent: &Self) -> Difference {
        let lost = sent.spans.saturating_sub(self.spans);
        Difference { lost, has_surplus: lost == 0 && self != sent }
    }
}

/// Each element stands for one span, as its ID or its bytes do.
impl<T: Eq + Hash> Spans for Vec<T> {
    fn merge(&mut self, other: Self) {
        self.extend(other);
    }

    fn difference(&self, sent: &Self) -> Difference {
        let mut owed = HashMap::<&T, i64>::default();
        sent.iter().for_each(|span| *owed.entry(span).or_default() += 1);
        self.iter().for_each(|span| *owed.entry(span).or_default() -= 1);
        Difference {
            lost: owed.values().map(|&count| count.max(0) as u64).sum(),
            has_surplus: owed.values().any(|&count| count < 0),
        }
    }
}
