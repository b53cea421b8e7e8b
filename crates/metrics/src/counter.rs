//! Counts the spans of one request in protobuf.

use etg_core::SpanMetrics;
use etg_span::attribute::{Attribute, KeyFilter};
use etg_span::otlp::{Level, SpanFields, key_and_value, resource_attributes};

use crate::adjusted_count::adjusted_count;
use crate::labels::{KEY_BYTES_MAX, KINDS, SEPARATOR, STATUSES, push_text};
use crate::tally::Tally;

/// What OpenTelemetry's SDKs call a service that has no name. The connector leaves its spans out.
const UNKNOWN_SERVICE: Attribute = Attribute::Text(b"unknown_service");

/// Counts spans under some settings.
#[derive(Debug)]
pub struct Counter {
    settings: SpanMetrics,
    dimensions: KeyFilter,
}

impl Counter {
    /// A counter with these `settings`.
    pub fn new(settings: &SpanMetrics) -> Self {
        let dimensions = KeyFilter::new(settings.dimensions.iter().map(|it| it.0.as_bytes()));
        Self { settings: settings.clone(), dimensions }
    }

    /// Adds up the valid spans of an `ExportTraceServiceRequest`.
    pub fn count(&self, request: &[u8]) -> Tally {
        let mut tally = Tally::new(self.settings.bounds_nanos.len());
        tally.add_encoded(&self.count_encoded(request)).expect("it has just been encoded");
        tally
    }

    /// The same as an [encoding](Tally::encode), in which a series may come several times.
    ///
    /// Only the totals know which series have room, so the limit on series must not apply here. It only bounds the memory: a
    /// tally that has reached it is encoded, which is far smaller, and another begins. That ends once the encoding is larger than
    /// the request, which takes long labels from a resource on tiny spans. Further series then overflow.
    pub fn count_encoded(&self, request: &[u8]) -> Vec<u8> {
        let mut earlier = Vec::new();
        let SpanMetrics { dimensions, bounds_nanos, .. } = &self.settings;
        let (mut tally, mut key) = (Tally::new(bounds_nanos.len()), Vec::new());
        let (mut of_resource, mut of_span) =
            (vec![None; dimensions.len()], vec![None; dimensions.len()]);
        for resource in Level::Request.children(request) {
            of_resource.fill(None);
            resource_attributes(resource).for_each(|pair| self.note(pair, &mut of_resource));
            let mut attributes = resource_attributes(resource).filter_map(key_and_value);
            let service = attributes.find(|it| it.0 == b"service.name");
            key.resize(2, 0);
            push_value(&mut key, service.map_or(UNKNOWN_SERVICE, |it| it.1));
            key.push(SEPARATOR);
            let prefix_bytes = key.len();
            for encoded in
                Level::Resource.children(resource).flat_map(|it| Level::Scope.children(it))
            {
                of_span.fill(None);
                let Some(span) = SpanFields::read(encoded, |pair| self.note(pair, &mut of_span))
                else {
                    continue;
                };
                key.truncate(prefix_bytes);
                key[0] = (span.kind as usize).min(KINDS.len() - 1) as u8;
                key[1] = (span.status_code as usize).min(STATUSES.len() - 1) as u8;
                push_value(&mut key, Attribute::Text(span.name));
                self.push_dimensions(&mut key, &of_span, &of_resource);
                if tally.is_full_with(0, 0, &self.settings) && earlier.len() < request.len() {
                    earlier.extend(
                        std::mem::replace(&mut tally, Tally::new(bounds_nanos.len())).encode(),
                    );
                }
                let nanos = span.end_nanos.saturating_sub(span.start_nanos);
                let (sum_nanos, buckets) = tally.entry(&key, Some(&self.settings));
                let count = adjusted_count(span.trace_state, encoded);
                *sum_nanos += u128::from(nanos) * u128::from(count);
                buckets[bounds_nanos.partition_point(|&bound| bound < nanos)] += count;
            }
        }
        if earlier.is_empty() {
            return tally.encode();
        }
        earlier.extend(tally.encode());
        earlier
    }

    /// If the attribute `pair` is a dimension, puts it into `values`. Of several with one key, the first counts.
    #[inline(always)]
    fn note<'a>(&self, pair: &'a [u8], values: &mut [Option<Attribute<'a>>]) {
        if !values.is_empty()
            && self.dimensions.may_be(pair)
            && let Some((key, value)) = key_and_value(pair)
            && let Some(place) =
                self.settings.dimensions.iter().position(|it| it.0.as_bytes() == key)
        {
            values[place].get_or_insert(value);
        }
    }

    #[inline(always)]
    fn push_dimensions(
        &self,
        key: &mut Vec<u8>,
        of_span: &[Option<Attribute>],
        of_resource: &[Option<Attribute>],
    ) {
        for (place, (name, default)) in self.settings.dimensions.iter().enumerate() {
            let value = of_span[place]
                .or(of_resource[place])
                .unwrap_or(Attribute::Text(default.as_bytes()));
            // To Prometheus, an empty label is no label, so it must not make a series of its own.
            if !matches!(value, Attribute::Text([]) | Attribute::Other(_)) {
                key.push(SEPARATOR);
                key.extend_from_slice(name.as_bytes());
                key.push(SEPARATOR);
                push_value(key, value);
            }
        }
    }
}

/// Appends `value` to a key, or enough of it to make the key too long.
#[inline(always)]
fn push_value(key: &mut Vec<u8>, value: Attribute) {
    value.as_text(|text| {
        push_text(key, &text[..text.len().min(KEY_BYTES_MAX)]);
        true
    });
}
