//! Search terms. Each searchable fact about a trace is hashed to a short word for SQLite's
//! full-text index. So text from a span is never parsed as a query, and a stack trace takes no more
//! space than a status code.

use std::ops::RangeInclusive;

use etg_otlp::{KEPT_TEXT_BYTES, abbreviate};
use etg_span::TraceId;
use etg_trace::Trace;
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

use super::rows::ContextHash;

/// A term has 55 bits. Among a billion terms, one search in 36 million hits a hash collision.
const TERM_LETTERS: u32 = 11;
/// Durations are clamped to this range before they are bucketed. A search looks up every bucket
/// that it allows, so there must be few buckets.
const DURATION_MICROS: RangeInclusive<u64> = 1 << 7..=1 << 26;

/// Something that can be searched for.
#[derive(Clone, Copy, Debug)]
pub enum Fact<'a> {
    Id(TraceId),
    /// The only term of a late record.
    LateOf(TraceId),
    Group(i64),
    Origin(&'a str),
    Service(&'a str),
    /// A span of this service is an error. Jaeger's clients ask that more than anything else.
    FailingService(&'a str),
    Operation(&'a str),
    ServiceOperation(&'a str, &'a str),
    Tag(&'a str, &'a str),
    /// A span has all the tags in the set with this ID.
    TagSet(u64),
    DurationClass(u64),
    /// A span of this service has a duration of this class.
    ServiceDurationClass(&'a str, u64),
}

/// The hash function of one index. Its seed is secret, so producers cannot craft collisions.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    seed: u64,
}

impl Terms {
    pub fn new(seed: u64) -> Self {
        Self { seed }
    }

    /// A long name or value has the same hash as its abbreviation, which is what an abridged span has of it.
    pub fn hash(self, fact: Fact) -> u64 {
        let one = |kind: u64, text: &[u8]| xxh3_64_with_seed(text, self.seed.wrapping_add(kind));
        let text =
            |text, seed| xxh3_64_with_seed(abbreviate(text, KEPT_TEXT_BYTES).as_bytes(), seed);
        let name = |kind: u64, name| text(name, self.seed.wrapping_add(kind));
        let two = |kind, a, b| text(b, name(kind, a));
        match fact {
            Fact::Id(id) => one(0, &id.to_otlp()),
            Fact::LateOf(id) => one(u64::MAX, &id.to_otlp()),
            Fact::Group(group) => one(1, &group.to_le_bytes()),
            Fact::Origin(service) => name(2, service),
            Fact::Service(service) => name(3, service),
            Fact::FailingService(service) => name(4, service),
            Fact::Operation(operation) => name(5, operation),
            Fact::ServiceOperation(service, operation) => two(6, service, operation),
            Fact::Tag(key, value) => two(7, key, value),
            Fact::TagSet(id) => one(u64::MAX - 1, &id.to_le_bytes()),
            Fact::DurationClass(class) => one(8, &class.to_le_bytes()),
            Fact::ServiceDurationClass(service, class) => name(9 + class, service),
        }
    }

    pub fn hash_of_context(self, fields: &[u8]) -> ContextHash {
        xxh3_128_with_seed(fields, self.seed).to_le_bytes()
    }

    /// The terms of some facts, each once, with a space after each.
    pub fn text<'a>(self, facts: impl IntoIterator<Item = Fact<'a>>) -> String {
        to_words(facts.into_iter().map(|fact| self.hash(fact)).collect())
    }

    /// The ID and the terms of the set of tags that have these `hashes`. SQLite's integers have room for the ID.
    pub fn of_tag_set(self, hashes: Vec<u64>) -> (u64, String) {
        let text = to_words(hashes);
        (xxh3_64_with_seed(text.as_bytes(), self.seed) >> 1, text)
    }

    /// All the terms of a trace. `hashes` are those of the facts that are abridged in its spans.
    pub fn of_trace(self, trace: &Trace, group: i64, mut hashes: Vec<u64>) -> String {
        hashes.reserve(16 * trace.spans().len());
        let mut add = |fact: Fact<'_>| hashes.push(self.hash(fact));
        add(Fact::Id(trace.id));
        add(Fact::Group(group));
        add(Fact::Origin(&trace.origin().service));
        add(Fact::DurationClass(duration_class(trace.duration_nanos())));
        for span in trace.spans() {
            add(Fact::Service(&span.service));
            add(Fact::Operation(&span.operation));
            add(Fact::ServiceOperation(&span.service, &span.operation));
            add(Fact::ServiceDurationClass(&span.service, duration_class(span.duration_nanos)));
            if span.is_error {
                add(Fact::FailingService(&span.service));
            }
            span.searched_tags().for_each(|(key, value)| add(Fact::Tag(key, &value)));
        }
        to_words(hashes)
    }
}

fn to_words(mut hashes: Vec<u64>) -> String {
    hashes.sort_unstable();
    hashes.dedup();
    let mut text = Vec::with_capacity(hashes.len() * (TERM_LETTERS as usize + 1));
    for hash in hashes {
        let letter = |at| b"abcdefghijklmnopqrstuvwxyz012345"[(hash >> (5 * at)) as usize % 32];
        text.extend((0..TERM_LETTERS).map(letter));
        text.push(b' ');
    }
    String::from_utf8(text).expect("the letters are ASCII")
}

/// The logarithmic bucket of a duration. There are two buckets per doubling.
pub fn duration_class(nanos: u64) -> u64 {
    let micros = (nanos / 1000).clamp(*DURATION_MICROS.start(), *DURATION_MICROS.end());
    let shift = micros.ilog2() - 1;
    2 * u64::from(shift) + (micros >> shift)
}

#[cfg(test)]
mod tests {
    use super::duration_class;

    #[test]
    fn duration_classes_have_no_gaps_and_never_fall() {
        for micros in 0..100_000 {
            let step = duration_class((micros + 1) * 1000) - duration_class(micros * 1000);
            assert!(step <= 1, "{micros}");
        }
        assert!(duration_class(u64::MAX) - duration_class(0) < 40);
    }
}
