//! Search terms. Each searchable fact about a trace is hashed to a number. So text from a span is never parsed as a
//! query, and a stack trace takes no more space than a status code.

use std::ops::RangeInclusive;

use etg_diagnosis::Class;
use etg_otlp::{KEPT_TEXT_BYTES, abbreviate};
use etg_span::TraceId;
use etg_trace::{SERVICE_KEY, Span};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

use super::storage::rows::Kind;

/// Among a billion terms, one search in 72 million hits a hash collision.
pub const TERM_BITS: u32 = 56;
/// A row has its ID, which is compared. So a collision only costs a look at that.
const ID_BITS: u32 = 35;
/// The terms of the kinds of rows come after all IDs.
pub const ID_TERM_BITS: u32 = ID_BITS + 3;
/// Durations are clamped to this range before they are bucketed. A search looks up every bucket
/// that it allows, so there must be few buckets.
const DURATION_MICROS: RangeInclusive<u64> = 1 << 7..=1 << 26;

/// Something that can be searched for.
#[derive(Clone, Copy, Debug)]
pub enum Fact<'a> {
    Id(TraceId),
    /// The row is of this kind, whatever that refers to.
    Kind(Kind),
    /// It [supersedes](super::storage::rows::Keeping::supersedes) a sampled trace, or is a snapshot that may.
    Superseding,
    Group(i64),
    Class(Class),
    Tenant(&'a str),
    /// It [is of the baseline](super::storage::rows::Keeping::is_baseline).
    Baseline,
    /// The limit on exports has left it out.
    OverLimit,
    /// It has spans that are not loaded with it, so a search that reads it may miss it.
    Cut,
    Origin(&'a str),
    Service(&'a str),
    /// A span of this service is an error. Jaeger's clients ask that more than anything else.
    FailingService(&'a str),
    Operation(&'a str),
    ServiceOperation(&'a str, &'a str),
    Tag(&'a str, &'a str),
    /// A span has all the tags with these hashes.
    TagSet(&'a [u64]),
    /// The trace, or a span of this service, has a duration of this class. The terms of all classes are adjacent.
    Duration(Option<&'a str>, u64),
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
    #[inline(always)]
    pub fn hash(self, fact: Fact) -> u64 {
        let one = |kind: u64, text: &[u8]| xxh3_64_with_seed(text, self.seed.wrapping_add(kind));
        let name = |kind: u64, name: &str| hash_text(name.as_bytes(), self.seed.wrapping_add(kind));
        let hash = match fact {
            Fact::Id(id) => return one(0, &id.to_otlp()) >> (64 - ID_BITS),
            Fact::Kind(Kind::Trace) => return 1 << ID_BITS,
            Fact::Kind(Kind::Arriving) => return 2 << ID_BITS,
            Fact::Kind(Kind::Late) => return 3 << ID_BITS,
            Fact::Kind(Kind::Merged(_)) => return 4 << ID_BITS,
            Fact::Superseding => return 5 << ID_BITS,
            Fact::Group(group) => one(1, &group.to_le_bytes()),
            Fact::Class(class) => one(11, &[class as u8]),
            Fact::Baseline => one(12, &[]),
            Fact::OverLimit => one(13, &[]),
            Fact::Cut => one(14, &[]),
            Fact::Tenant(tenant) => name(15, tenant),
            Fact::Origin(service) => name(2, service),
            Fact::Service(service) => name(3, service),
            Fact::FailingService(service) => name(4, service),
            Fact::Operation(operation) => name(5, operation),
            Fact::ServiceOperation(service, operation) => {
                hash_text(operation.as_bytes(), name(6, service))
            }
            Fact::Tag(key, value) => return self.of_tag(key.as_bytes(), value.as_bytes()),
            Fact::TagSet(tags) => tags.iter().fold(8, |hash, tag| one(hash, &tag.to_le_bytes())),
            Fact::Duration(service, class) => {
                let hash = service.map_or_else(|| one(9, &[]), |it| name(10, it));
                return hash >> (64 - TERM_BITS) & !63 | class;
            }
        };
        hash >> (64 - TERM_BITS)
    }

    /// The hash of a [`Fact::Tag`].
    #[inline(always)]
    pub fn of_tag(self, key: &[u8], value: &[u8]) -> u64 {
        hash_text(value, hash_text(key, self.seed.wrapping_add(7))) >> (64 - TERM_BITS)
    }

    /// The terms of the attributes and the fields of a `span`.
    pub fn of_tags(self, span: &Span) -> impl Iterator<Item = u64> {
        span.searched_tags_but_service().map(move |(key, value)| self.hash(Fact::Tag(key, &value)))
    }

    /// The terms that a `span` has by its service and its name.
    pub fn of_names(self, span: &Span) -> impl Iterator<Item = u64> + use<> {
        let (service, operation) = (&*span.service, &*span.operation);
        let terms = [
            self.hash(Fact::Service(service)),
            self.hash(Fact::Tag(SERVICE_KEY, service)),
            self.hash(Fact::Operation(operation)),
            self.hash(Fact::ServiceOperation(service, operation)),
        ];
        terms.into_iter().chain(span.is_error.then(|| self.hash(Fact::FailingService(service))))
    }

    pub fn hash_of_context(self, fields: &[u8]) -> u128 {
        xxh3_128_with_seed(fields, self.seed)
    }
}

#[inline(always)]
fn hash_text(text: &[u8], seed: u64) -> u64 {
    #[cold]
    fn of_long(text: &[u8], seed: u64) -> u64 {
        let text = String::from_utf8_lossy(text);
        xxh3_64_with_seed(abbreviate(&text, KEPT_TEXT_BYTES).as_bytes(), seed)
    }
    if text.len() <= KEPT_TEXT_BYTES { xxh3_64_with_seed(text, seed) } else { of_long(text, seed) }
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
        assert!(duration_class(u64::MAX) - duration_class(0) < 40 && duration_class(u64::MAX) < 64);
    }
}
