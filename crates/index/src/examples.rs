//! One trace for each kind of span that some records have.
//!
//! A random sample of the traces misses a rare span. But a span that is rare often has a rare service or name too, and
//! the index sees every span. So it keeps an example of each, by which an assembler can look at that very trace.

use etg_span::TraceKey;
use etg_span::otlp::Operation;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Names can have IDs in them. So one group gets no more examples than this, and cannot crowd out the others.
const GROUP_EXAMPLES_MAX: usize = 128;
/// Beyond so many in all only new groups get one, up to twice as many.
const EXAMPLES_MAX: usize = 2 << 10;

/// A trace that has a span of some service, kind and name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Example {
    /// A hash of the service and the kind.
    pub group: u32,
    /// A hash of the name.
    pub name: u32,
    key: u64,
}

impl Example {
    /// The size of the encoding.
    pub(super) const BYTES: usize = 16;

    /// The example of a span whose service is yet to be [added](Self::in_service).
    #[inline]
    pub fn new(Operation { kind, name }: Operation, key: TraceKey) -> Self {
        Self { group: kind.into(), name, key: key.0 }
    }

    pub(super) fn in_service(self, service: u64) -> Self {
        Self { group: xxh3_64_with_seed(&self.group.to_le_bytes(), service) as u32, ..self }
    }

    /// The trace.
    pub fn key(self) -> TraceKey {
        TraceKey(self.key)
    }

    pub(super) fn to_bytes(self) -> [u8; Self::BYTES] {
        (u128::from(self.key) << 64 | u128::from(self.stratum())).to_le_bytes()
    }

    pub(super) fn from_bytes(bytes: [u8; Self::BYTES]) -> Self {
        let words = u128::from_le_bytes(bytes);
        Self { group: (words >> 32) as u32, name: words as u32, key: (words >> 64) as u64 }
    }

    /// Its group and its name together.
    #[inline]
    pub fn stratum(self) -> u64 {
        u64::from(self.group) << 32 | u64::from(self.name)
    }
}

/// The first example of each [stratum](Example::stratum), in the order of those. They take no more than 64 KiB.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Examples(pub(super) Vec<Example>);

impl Examples {
    /// Adds `example`, unless its stratum has one or there is no room.
    #[inline]
    pub fn add(&mut self, example: Example) {
        if let Err(place) = self.0.binary_search_by_key(&example.stratum(), |it| it.stratum()) {
            let (before, after) = self.0.split_at(place);
            let in_group = before.len() - before.partition_point(|it| it.group < example.group)
                + after.partition_point(|it| it.group == example.group);
            let room = if in_group == 0 { 2 * EXAMPLES_MAX } else { EXAMPLES_MAX };
            if in_group < GROUP_EXAMPLES_MAX && self.0.len() < room {
                self.0.insert(place, example);
            }
        }
    }

    /// All of them.
    pub fn iter(&self) -> impl Iterator<Item = Example> {
        self.0.iter().copied()
    }
}

impl Extend<Example> for Examples {
    fn extend<T: IntoIterator<Item = Example>>(&mut self, examples: T) {
        examples.into_iter().for_each(|example| self.add(example));
    }
}

#[cfg(test)]
mod tests {
    use etg_span::{Format, Rules, Secret};

    use super::*;
    use crate::RecordIndex;

    #[test]
    fn names_with_ids_leave_room_for_a_rare_service() {
        let mut examples = Examples::default();
        for group in 0..100 {
            examples.extend((0..1_000).map(|name| Example { group, name, key: 1 }));
        }
        assert!(examples.iter().any(|it| it.group == 99));
        assert!(examples.0.len() < EXAMPLES_MAX + 100);
    }

    #[test]
    fn a_record_has_the_same_examples_in_both_encodings() {
        let field =
            |number: u8, bytes: &[u8]| [&[number << 3 | 2, bytes.len() as u8], bytes].concat();
        let examples = |service: &str, kind: u8| {
            let span =
                [field(1, &[1; 16]), field(4, &[2; 8]), field(5, b"pay"), vec![6 << 3, kind]];
            let pair = [field(1, b"service.name"), field(2, &field(1, service.as_bytes()))];
            let resource =
                [field(1, &field(1, &pair.concat())), field(2, &field(2, &span.concat()))];
            let (id, parent) = ("01".repeat(16), "02".repeat(8));
            let json = format!(
                r#"{{"resourceSpans":[{{"scopeSpans":[{{"spans":[{{"kind":{kind},"name":"pay","traceId":"{id}",
                "parentSpanId":"{parent}"}}]}}],"resource" : {{"attributes":[{{"key":"a","value":{{"intValue":1}}}},
                {{"key":"service.name","value":{{"stringValue":"{service}"}}}}]}}}}]}}"#
            );
            let of = |format, record: &[u8]| {
                RecordIndex::of(format, record, &Rules::new(&[]), Secret::NONE).unwrap().examples
            };
            let examples = of(Format::OtlpProto, &field(1, &resource.concat()));
            assert_eq!(examples, of(Format::OtlpJson, json.as_bytes()));
            examples.0
        };
        assert_eq!(examples("bank", 1), []);
        assert_ne!(examples("bank", 2)[0].group, examples("shop", 2)[0].group);
        assert_ne!(examples("bank", 2)[0].group, examples("bank", 3)[0].group);
    }
}
