//! What the limit knows of an error trace.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

/// A limit tells so many kinds apart. Further kinds are [folded](FailureKind::folded) onto as many values.
pub(super) const KINDS_MAX: u32 = 4_096;
/// A word with more digits is an ID.
const NAME_DIGITS_MAX: usize = 2;
/// The length of `v1alpha1`.
const SHORT_NAME_BYTES: usize = 8;

/// One error span. Callers fail after their callees, so the greatest stands for its trace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Failure {
    /// Its start, on its host's clock.
    pub start_nanos: u128,
    /// Its kind.
    pub kind: FailureKind,
}

/// What alike failures share: the service and the name of the span in which they began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FailureKind(pub(super) u32);

impl FailureKind {
    /// IDs are left out of the `span_name`, so that those in a URL do not make one failure look like many.
    pub fn new(service: &[u8], span_name: &[u8]) -> Self {
        let (mut hasher, mut follows_version) = (Xxh3Default::new(), false);
        hasher.update(service);
        for ended in span_name.split_inclusive(is_separator) {
            let word = ended.split(is_separator).next().unwrap_or_default();
            let is_minor_version = follows_version && word.len() <= NAME_DIGITS_MAX;
            follows_version = matches!(ended, [b'v' | b'V', b'0'..=b'9', b'.'])
                || is_minor_version && ended.ends_with(b".")
                || ended.eq_ignore_ascii_case(b"api/");
            // A piece of a UUID may happen to have no digit.
            if is_minor_version || !is_hex_id(word) {
                let pieces = word.split(|byte| b"-_".contains(byte));
                let is_token = pieces.clone().any(|it| {
                    is_id(it) && it.iter().any(u8::is_ascii_alphabetic) && !is_hex_id(it)
                });
                pieces
                    .filter(|it| is_minor_version || !is_token && !is_id(it))
                    .for_each(|it| hasher.update(it));
            }
        }
        Self(hasher.digest() as u32)
    }

    /// The kind that this one counts as while a limit with room for so many `kinds` is full.
    pub(super) fn folded(self, kinds: u32) -> Self {
        Self(self.0 % kinds)
    }
}

fn is_separator(byte: &u8) -> bool {
    b" /?&=:.".contains(byte)
}

fn is_hex_id(word: &[u8]) -> bool {
    word.len() >= 4
        && word.iter().any(u8::is_ascii_digit)
        && word.iter().all(|it| it.is_ascii_hexdigit() || *it == b'-')
}

/// A word with digits is an ID, unless it is like `v2`, `k8s` or `ListObjectsV2`: it begins with a letter, has few digits, and
/// is short or ends with one.
fn is_id(word: &[u8]) -> bool {
    let digits = word.iter().filter(|it| it.is_ascii_digit()).count();
    let is_name = word.first().is_some_and(u8::is_ascii_alphabetic)
        && digits <= NAME_DIGITS_MAX
        && (word.len() <= SHORT_NAME_BYTES || word.last().is_some_and(u8::is_ascii_digit));
    digits > 0 && (!is_name || is_hex_id(word))
}
