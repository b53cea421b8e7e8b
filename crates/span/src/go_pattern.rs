//! Regular expressions with the meaning that they have in Go, and so in the OpenTelemetry Collector.
//!
//! The crate `regex` searches as Go does, but reads some patterns differently. [`GoPattern`] rewrites these:
//!
//! | In a pattern | Go | `regex` |
//! |---|---|---|
//! | `\d`, `\s`, `\w`, `\b` | ASCII | Unicode |
//! | `\<`, `\>` | That character | The edge of a word |
//! | `[`, `&&`, `--`, `~~` or a stray `-` in a class | Those characters | Operations on sets, or an error |
//! | `\Q…\E`, `\141`, a `{` that begins no repetition | Literal text | An error |
//!
//! Other syntax is passed on unchanged, so `regex` reports the mistakes, and accepts a little more than Go.
//!
//! Go also reads each byte that is not UTF-8 as U+FFFD, which `.` and `\S` match. Here a [`Haystack`] has `0xFF` in the
//! place of each such byte, and whatever matches U+FFFD is made to match `0xFF` too. So offsets are those of the original text.

use std::borrow::Cow;
use std::ops::Range;

use regex::bytes::{Regex, RegexBuilder};
use regex_syntax::hir::{Class, HirKind};

/// No UTF-8 has this byte.
const INVALID_BYTE: u8 = 0xff;

/// A compiled regular expression in Go's syntax.
#[derive(Clone, Debug)]
pub struct GoPattern(Regex);

/// A text that is ready to be searched by [`GoPattern`]s.
pub struct Haystack<'a>(Cow<'a, [u8]>);

impl<'a> Haystack<'a> {
    /// It copies `text` only if that is not UTF-8.
    pub fn new(text: &'a [u8]) -> Self {
        if str::from_utf8(text).is_ok() {
            return Self(text.into());
        }
        let mut copy = Vec::with_capacity(text.len());
        for chunk in text.utf8_chunks() {
            copy.extend(chunk.valid().as_bytes());
            copy.extend(chunk.invalid().iter().map(|_| INVALID_BYTE));
        }
        Self(copy.into())
    }
}

impl GoPattern {
    /// Compiles `pattern`, unless it is invalid or would take over `bytes_max` of memory.
    pub fn new(pattern: &str, bytes_max: usize) -> Result<Self, regex::Error> {
        RegexBuilder::new(&translate(pattern)).size_limit(bytes_max).build().map(Self)
    }

    /// One pattern that [is found](Self::is_match) wherever one of these valid `patterns` is, if there is such a one. It takes a
    /// fraction of their memory.
    pub fn any<'a>(patterns: impl Iterator<Item = &'a str>, bytes_max: usize) -> Option<Self> {
        let groups = Vec::from_iter(patterns.map(|it| format!("(?:{})", translate(it))));
        // A comment would run on into the next pattern, and a match within a character could hide another.
        let are_apart = !groups.iter().any(|it| it.contains('#') || it.contains(r"\B"));
        let joined = (are_apart && !groups.is_empty()).then(|| groups.join("|"))?;
        RegexBuilder::new(&joined).size_limit(bytes_max).build().ok().map(Self)
    }

    /// The pattern in the syntax of the crate `regex`, for text that is UTF-8.
    pub fn translated(&self) -> &str {
        self.0.as_str()
    }

    /// Whether the pattern is found in `text`.
    pub fn is_match(&self, text: &[u8]) -> bool {
        self.matches(&Haystack::new(text)).next().is_some()
    }

    /// The offsets of its matches from left to right. They do not overlap.
    pub fn matches(&self, text: &Haystack<'_>) -> impl Iterator<Item = Range<usize>> {
        // `\B` also holds between the bytes of one character, where Go does not look.
        let begins_character = |at| !matches!(text.0.get(at), Some(0x80..0xc0));
        self.0.find_iter(&text.0).map(|it| it.range()).filter(move |it| begins_character(it.start))
    }
}

fn translate(pattern: &str) -> String {
    let mut rest = Unread(pattern);
    std::iter::from_fn(|| rest.item()).collect()
}

/// The rest of a pattern. Each method takes one piece of Go's syntax off its front, and returns the translation.
struct Unread<'a>(&'a str);

impl<'a> Unread<'a> {
    fn take(&mut self, prefix: &str) -> bool {
        self.0.strip_prefix(prefix).map(|rest| self.0 = rest).is_some()
    }

    fn take_char(&mut self) -> Option<char> {
        self.0.chars().next().inspect(|it| self.0 = &self.0[it.len_utf8()..])
    }

    /// Takes the text up to and with `end`, and returns it without.
    fn take_until(&mut self, end: &str) -> Option<&'a str> {
        let before;
        (before, self.0) = self.0.split_once(end)?;
        Some(before)
    }

    /// Anything outside a class.
    fn item(&mut self) -> Option<String> {
        if self.take(r"\Q") {
            let quoted = self.take_until(r"\E").unwrap_or_else(|| std::mem::take(&mut self.0));
            return Some(quoted.chars().map(|it| or_invalid_byte(literal(it))).collect());
        }
        if let Some(boundary) = [r"\b", r"\B"].into_iter().find(|it| self.take(it)) {
            return Some(format!("(?-u:{boundary})"));
        }
        // Go allows more names of groups, and nothing reads them.
        let name = self.0.strip_prefix("(?P<").or(self.0.strip_prefix("(?<")).unwrap_or_default();
        let is_of_name = |it: char| it.is_ascii_alphanumeric() || it == '_';
        if let Some(rest) = name.trim_start_matches(is_of_name).strip_prefix('>') {
            self.0 = rest;
            return Some("(?:".into());
        }
        if self.0.starts_with('\\') {
            return self.named_class().or_else(|| self.character()).map(or_invalid_byte);
        }
        Some(match self.take_char()? {
            '[' => or_invalid_byte(self.class()),
            '{' if !self.has_repetition() => literal('{'),
            any @ ('.' | char::REPLACEMENT_CHARACTER) => or_invalid_byte(any.into()),
            other => other.into(),
        })
    }

    /// Whether the text after a `{` goes on as in `{2}`, `{2,}` or `{2,5}`.
    fn has_repetition(&self) -> bool {
        let is_count = |text: &str| text.parse::<u64>().is_ok_and(|it| it.to_string() == text);
        self.0.split_once('}').is_some_and(|(counts, _)| {
            let (min, max) = counts.split_once(',').unwrap_or((counts, ""));
            is_count(min) && (max.is_empty() || is_count(max))
        })
    }

    /// The text after a `[`. A `]` in the first place is a member.
    fn class(&mut self) -> String {
        let mut class = String::from(if self.take("^") { "[^" } else { "[" });
        while let Some(member) = self.member() {
            class += &member;
            if self.take("]") {
                return class + "]";
            }
        }
        class
    }

    fn member(&mut self) -> Option<String> {
        if let Some((name, rest)) = self.0.strip_prefix("[:").and_then(|it| it.split_once(":]")) {
            self.0 = rest;
            return Some(format!("[:{name}:]"));
        }
        self.named_class().or_else(|| {
            let first = self.character()?;
            let is_range = !self.0.starts_with("-]") && self.take("-");
            Some(if is_range { format!("{first}-{}", self.character()?) } else { first })
        })
    }

    /// A class such as `\d` or `\p{Greek}`, if one comes next.
    fn named_class(&mut self) -> Option<String> {
        let mut rest = Self(self.0.strip_prefix('\\')?);
        let letter = rest.take_char()?;
        let members = match letter.to_ascii_lowercase() {
            'd' => "0-9".into(),
            's' => r"\t\n\f\r\x20".into(),
            'w' => "0-9A-Za-z_".into(),
            'p' if rest.take("{^") => format!(r"\P{{{}}}", rest.take_until("}")?),
            'p' if rest.take("{") => format!(r"\p{{{}}}", rest.take_until("}")?),
            'p' => format!(r"\p{}", rest.take_char()?),
            _ => return None,
        };
        *self = rest;
        Some(format!("[{}{members}]", if letter.is_uppercase() { "^" } else { "" }))
    }

    /// One character, or an escape that stands for one.
    fn character(&mut self) -> Option<String> {
        let first = self.take_char()?;
        if first != '\\' {
            return Some(literal(first));
        }
        let octal_digits = self.0.chars().take(3).take_while(|it| it.is_digit(8)).count();
        if octal_digits > 1 || self.0.starts_with('0') {
            let digits;
            (digits, self.0) = self.0.split_at(octal_digits);
            return Some(format!(r"\x{{{:x}}}", u32::from_str_radix(digits, 8).ok()?));
        }
        Some(match self.take_char() {
            Some(letter @ ('x' | 'u')) if self.0.starts_with('{') && self.0.contains('}') => {
                format!(r"\{letter}{}}}", self.take_until("}")?)
            }
            Some('x') => format!(r"\x{}", String::from_iter((0..2).flat_map(|_| self.take_char()))),
            Some(other) if other.is_ascii() && !other.is_alphanumeric() => literal(other),
            other => format!(r"\{}", String::from_iter(other)),
        })
    }
}

fn literal(character: char) -> String {
    regex::escape(character.encode_utf8(&mut [0; 4]))
}

/// An `atom` that matches one character, extended to [`INVALID_BYTE`] if it matches U+FFFD.
fn or_invalid_byte(atom: String) -> String {
    let matches = regex_syntax::parse(&atom).is_ok_and(|it| match it.kind() {
        HirKind::Class(Class::Unicode(class)) => {
            class.iter().any(|it| (it.start()..=it.end()).contains(&char::REPLACEMENT_CHARACTER))
        }
        HirKind::Literal(literal) => *literal.0 == *"\u{fffd}".as_bytes(),
        _ => false,
    });
    if matches { format!(r"(?:{atom}|(?-u:\x{INVALID_BYTE:x}))") } else { atom }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joined_patterns_are_found_wherever_one_of_them_is() {
        let patterns = ["^a$", "(?i)b.", "c|d$", r"\Qe)", r"\bf", "(?s)g.", "h.", "^$"];
        let (each, all) =
            (patterns.map(|it| GoPattern::new(it, 1 << 20).unwrap()), patterns.iter());
        let joined = GoPattern::any(all.copied(), 1 << 20).unwrap();
        for text in ["a", "aa", "Bx", "B", "C", "xd", "dx", "e)", "e", "éf", "xf", "g\n", "h\n", ""]
        {
            let is_found = each.iter().any(|it| it.is_match(text.as_bytes()));
            assert_eq!(joined.is_match(text.as_bytes()), is_found, "{text:?}");
        }
        for apart in [["(?x)a#", "\nb"], [r"\B", "a"]] {
            assert!(GoPattern::any(apart.into_iter(), 1 << 20).is_none(), "{apart:?}");
        }
    }

    #[test]
    fn a_pattern_finds_what_it_finds_in_go() {
        for (pattern, text, found) in [
            (r"\b\d{2}\b", "語12は".as_bytes(), Some(3..5)),
            (r"\w+", "Müller".as_bytes(), Some(0..1)),
            (r"\B", "aéa".as_bytes(), None),
            (r"\s", b"\x0b", None),
            (r"^/\<id\>/{id}$", b"/<id>/{id}", Some(0..10)),
            (r"[\w-.]{3,36}", b" a-. ", Some(1..4)),
            (r"[a&&b][^[][]]", b"&x]", Some(0..3)),
            (r"(?P<1>\Q.*\E\141\p{^Greek})", b"a.*ab", Some(1..5)),
            (r"=.{3}$", b"=\xe8\xaa\xc3\xa9", Some(0..5)),
        ] {
            let compiled = GoPattern::new(pattern, 1 << 20).unwrap();
            assert_eq!(compiled.matches(&Haystack::new(text)).next(), found, "{pattern}");
        }
        for pattern in ["(", "[a", "[a-", r"a\", r"\1", r"[a-\w]", r"\p{", r"\x{", "(?<!a)>"] {
            assert!(GoPattern::new(pattern, 1 << 20).is_err(), "{pattern}");
        }
    }
}
