//! Formats numbers and untrusted text for people to read.

use std::fmt::Write;

/// Escapes the control characters in `text`, so that a terminal does not act on them, and truncates
/// it to about `chars_max` characters.
pub fn sanitize(text: &str, chars_max: usize) -> String {
    let mut safe = String::with_capacity(text.len().min(chars_max));
    for (number, character) in text.chars().enumerate() {
        match character {
            _ if number == chars_max => return safe + "…",
            '"' | '\'' | '\\' => safe.push(character),
            _ => _ = write!(safe, "{}", character.escape_debug()),
        }
    }
    safe
}

/// Such as `0.4 s`, `12 s`, `3 min 20 s` or `5 h 2 min`.
pub fn seconds(seconds: f64) -> String {
    let whole = seconds as u64;
    match whole {
        0..10 => format!("{:.1} s", seconds.max(0.0)),
        10..120 => format!("{whole} s"),
        120..3600 => format!("{} min {} s", whole / 60, whole % 60),
        3600..172_800 => format!("{} h {} min", whole / 3600, whole / 60 % 60),
        _ => format!("{} days", whole / 86_400),
    }
}

/// Such as `1,234,567`.
pub fn count(count: u64) -> String {
    match count {
        0..1000 => count.to_string(),
        _ => format!("{},{:03}", self::count(count / 1000), count % 1000),
    }
}

/// Such as `1 span` or `2,000 spans`.
pub fn several(number: u64, thing: &str) -> String {
    format!("{} {thing}{}", count(number), if number == 1 { "" } else { "s" })
}

/// Such as `512.0 MB`.
pub fn bytes(bytes: u64) -> String {
    bytesize::ByteSize(bytes).display().si().to_string()
}

/// An amount of a stream, in a snapshot's `unread_unit`.
pub fn amount(amount: u64, unit: &str) -> String {
    if unit == "bytes" { bytes(amount) } else { several(amount, "offset") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn controls_and_overrides_are_spelt_out() {
        assert_eq!(sanitize("é\x1b[2J\u{9b}\u{202e}\r\"", 99), "é\\u{1b}[2J\\u{9b}\\u{202e}\\r\"");
        assert_eq!(sanitize("abcd", 3), "abc…");
        assert_eq!((count(1_002_030), seconds(200.0)), ("1,002,030".into(), "3 min 20 s".into()));
    }
}
