//! The names and states that patterns do not search.
//!
//! A pattern is written with values in mind. `\w+\.\w+\.\w+` for a token also matches `http.request.method`, and `[0-9]+` a part of
//! `k8s.pod.name`. With such keys masked, no rule, policy, hold or search would find its attributes.

/// As many as in `sha256`. More are rather an ID.
const NAME_DIGITS_MAX: usize = 3;
/// A threshold and a trace's randomness have 56 bits.
const SAMPLING_DIGITS_MAX: usize = 14;

/// Whether a key or a scope's `name` is just words, as a programmer writes them, and so has no address, number or token in it.
pub fn is_plain_name(name: &[u8]) -> bool {
    // Packages of npm begin so.
    let name = name.strip_prefix(b"@").unwrap_or(name);
    name.iter().all(|it| it.is_ascii_alphanumeric() || b"._-/:".contains(it))
        && name.iter().filter(|it| it.is_ascii_digit()).count() <= NAME_DIGITS_MAX
}

/// The fields of a `member` of a `tracestate`, each with whether OpenTelemetry's samplers have written it. Policies and adjusted counts
/// depend on those. Any member but `ot` is one field.
pub fn fields_of_member(member: &[u8]) -> impl Iterator<Item = (&[u8], bool)> {
    let is_ot = member.trim_ascii().starts_with(b"ot=");
    let is_of_sampler = |field: &[u8]| {
        let field = str::from_utf8(field).unwrap_or_default().trim().trim_start_matches("ot=");
        matches!(field.trim_end_matches(';').split_once(':'), Some(("th" | "rv" | "p" | "r", digits))
            if digits.len() <= SAMPLING_DIGITS_MAX && digits.bytes().all(|it| it.is_ascii_hexdigit()))
    };
    let fields = member.split_inclusive(move |&it| is_ot && it == b';');
    fields.map(move |field| (field, is_ot && is_of_sampler(field)))
}
