//! The labels of a series, and their encoding as its *key*:
//!
//! ```text
//! kind: u8 | status: u8 | service | FF | span name | for each dimension that has a value: FF | its name | FF | the value
//! ```
//!
//! All texts are valid UTF-8, which has no byte FF. The key of the overflow series is empty.

pub(crate) const SEPARATOR: u8 = 0xff;
pub(crate) const OVERFLOW: &[u8] = &[];
/// A span with a longer key is counted in the overflow series.
pub(crate) const KEY_BYTES_MAX: usize = 16 << 10;

/// The connector gives an empty label to a number that OTLP does not define.
pub(crate) const KINDS: [&str; 7] = [
    "SPAN_KIND_UNSPECIFIED",
    "SPAN_KIND_INTERNAL",
    "SPAN_KIND_SERVER",
    "SPAN_KIND_CLIENT",
    "SPAN_KIND_PRODUCER",
    "SPAN_KIND_CONSUMER",
    "",
];
pub(crate) const STATUSES: [&str; 4] =
    ["STATUS_CODE_UNSET", "STATUS_CODE_OK", "STATUS_CODE_ERROR", ""];

/// Appends `text` to a key.
#[inline]
pub(crate) fn push_text(key: &mut Vec<u8>, text: &[u8]) {
    match text.is_ascii() {
        true => key.extend_from_slice(text),
        false => key.extend_from_slice(String::from_utf8_lossy(text).as_bytes()),
    }
}

/// The spans that have the same labels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Series<'a> {
    pub(crate) key: &'a [u8],
    /// How many lie in each bucket, and in no earlier one. The last bucket has no bound.
    pub buckets: &'a [u64],
    /// The sum of their durations.
    pub sum_nanos: u128,
}

impl<'a> Series<'a> {
    /// The labels that every series has but the overflow series, as OTLP names them.
    pub const LABELS: [&'static str; 4] = ["service.name", "span.name", "span.kind", "status.code"];
    /// The one label of the overflow series.
    pub const OVERFLOW_LABEL: &'static str = "otel.metric.overflow";

    /// How many spans it counts.
    pub fn calls(&self) -> u64 {
        self.buckets.iter().fold(0, |sum, &it| it.saturating_add(sum))
    }

    /// Whether it counts the spans for whose labels there was no room. Its service and its name are then empty.
    pub fn is_overflow(&self) -> bool {
        self.key == OVERFLOW
    }

    /// The `service.name` of its spans.
    pub fn service(&self) -> &'a str {
        self.texts().next().unwrap_or_default()
    }

    /// The name of its spans.
    pub fn name(&self) -> &'a str {
        self.texts().nth(1).unwrap_or_default()
    }

    /// The kind of its spans, as OTLP numbers it.
    pub fn kind(&self) -> u8 {
        self.key.first().copied().unwrap_or(0)
    }

    /// The status code of its spans, as OTLP numbers it. Error rules have no part in it.
    pub fn status(&self) -> u8 {
        self.key.get(1).copied().unwrap_or(0)
    }

    /// All its labels with their values, as OTLP names them.
    pub fn labels(&self) -> Vec<(&'a str, &'a str)> {
        if self.is_overflow() {
            return vec![(Self::OVERFLOW_LABEL, "true")];
        }
        let word = |words: &[&'a str], number: u8| {
            words.get(usize::from(number)).copied().unwrap_or_default()
        };
        let values = [
            self.service(),
            self.name(),
            word(&KINDS, self.kind()),
            word(&STATUSES, self.status()),
        ];
        let dimensions = self.texts().skip(2).step_by(2).zip(self.texts().skip(3).step_by(2));
        Self::LABELS.into_iter().zip(values).chain(dimensions).collect()
    }

    fn texts(&self) -> impl Iterator<Item = &'a str> + use<'a> {
        let texts = self.key.get(2..).unwrap_or_default().split(|&byte| byte == SEPARATOR);
        texts.map(|text| str::from_utf8(text).unwrap_or_default())
    }
}
