//! Which spans are errors.

use std::collections::BTreeMap;
use std::sync::Arc;

use fearless_simd::Simd;
use memchr::memmem::Finder;

use crate::attribute::{Attribute, KeyFilter};
use crate::line::Span;
use crate::rule_test::RuleTest;
use crate::{Malformed, Rule, SynopsisMaker, skim};

/// A longer value makes its line a suspect without being tested. Otherwise a tag with many false matches of a key
/// would take quadratic time.
const SKIMMED_VALUE_BYTES_MAX: usize = 256;

/// `error=1`, `error=true` and the user's rules, ready for searching.
#[derive(Clone, Debug)]
pub struct Rules {
    keys: Vec<KeyRules>,
    added: Vec<Rule>,
    hash: u64,
    filter: KeyFilter,
    /// See [`Self::literal`].
    is_literal: bool,
    /// See [`Self::only`].
    has_built_in: bool,
    synopsis_maker: Option<Arc<dyn SynopsisMaker>>,
}

/// All the rules for one key, so that it is searched for once.
#[derive(Clone, Debug)]
struct KeyRules {
    key_and_equals: Finder<'static>,
    /// The user's tests.
    tests: Vec<RuleTest>,
}

impl Rules {
    /// The built-in rules and `added`.
    pub fn new(added: &[Rule]) -> Self {
        let mut by_key = BTreeMap::from([("error".to_owned(), Vec::new())]);
        for test in added.iter().map(Rule::test) {
            test.keys().for_each(|key| by_key.entry(key.into()).or_default().push(test.clone()));
        }
        let filter = KeyFilter::new(by_key.keys().map(String::as_bytes));
        let keys = by_key.into_iter().map(|(key, tests)| KeyRules {
            key_and_equals: Finder::new(&format!("{key}=")).into_owned(),
            tests,
        });
        // An index that a release with a narrower reading of the user's rules has stored gets another hash.
        let mut lines =
            Vec::from_iter(added.iter().map(|rule| format!("by plain value: {rule}\n")));
        lines.sort();
        let hash = xxhash_rust::xxh3::xxh3_64(
            format!("error=1\nerror=true\n{}", lines.concat()).as_bytes(),
        );
        Self {
            keys: keys.collect(),
            added: added.into(),
            hash,
            filter,
            is_literal: false,
            has_built_in: true,
            synopsis_maker: None,
        }
    }

    /// Rules by which just those spans are errors that `rule` matches, whatever their status is.
    pub fn only(rule: &Rule) -> Self {
        Self { has_built_in: false, ..Self::new(std::slice::from_ref(rule)) }
    }

    /// Whether the status of an OTLP span can make it an error under these `rules`.
    #[inline(always)]
    pub(crate) fn count_status(rules: Option<&Self>) -> bool {
        rules.is_none_or(|it| it.has_built_in)
    }

    /// The same rules, under which each OTLP record that is indexed also gets a synopsis from `maker`.
    pub fn with_synopses(self, maker: Arc<dyn SynopsisMaker>) -> Self {
        Self { hash: self.hash ^ maker.hash(), synopsis_maker: Some(maker), ..self }
    }

    /// What makes the synopses, if records are to get any.
    pub fn synopsis_maker(&self) -> Option<&dyn SynopsisMaker> {
        self.synopsis_maker.as_deref()
    }

    /// The same rules as stores of version 10 applied them: to just that key, to no double, and with only the full
    /// name of a status.
    pub fn literal(self) -> Self {
        let filter =
            KeyFilter::new(self.added.iter().map(Rule::written_key).chain([&b"error"[..]]));
        Self { filter, is_literal: true, ..self }
    }

    /// Whether these are the rules of a window of version 10.
    pub fn is_literal(&self) -> bool {
        self.is_literal
    }

    /// Parses a line as it is under these rules. In version 10, a carriage return at its end was part of its tags.
    pub fn span_of<'a>(&self, line: &'a [u8]) -> Result<Span<'a>, Malformed> {
        let span = Span::parse(line)?;
        let tag_bytes = span.tags.len() + usize::from(line.ends_with(b"\r"));
        Ok(if self.is_literal {
            Span { tags: &line[line.len() - tag_bytes..], ..span }
        } else {
            span
        })
    }

    /// Tells these rules from others. A stored index has that of the rules under which it was made.
    pub fn hash(&self) -> u64 {
        self.hash
    }

    /// The rules that were added to the built-in ones.
    pub fn added(&self) -> &[Rule] {
        &self.added
    }

    /// Rules out most attributes that no rule tests.
    #[inline(always)]
    pub(crate) fn filter(&self) -> &KeyFilter {
        &self.filter
    }

    /// Whether an OTLP span with this attribute is an error.
    pub(crate) fn is_error_attribute(&self, key: &[u8], value: Attribute<'_>) -> bool {
        if self.is_literal {
            return is_built_in(key, value)
                || self.added.iter().any(|rule| rule.matches_literally(key, value));
        }
        self.keys.iter().any(|rules| rules.key() == key && self.passes(rules, value))
    }

    #[inline]
    fn passes(&self, rules: &KeyRules, value: Attribute<'_>) -> bool {
        self.has_built_in && is_built_in(rules.key(), value)
            || rules.tests.iter().any(|test| test.passes(value))
    }

    /// Whether a span with these tags is an error.
    pub fn is_error(&self, tags: &[u8]) -> bool {
        if self.is_literal {
            return tags.split(|&byte| byte == b'&').any(|tag| {
                memchr::memchr(b'=', tag).is_some_and(|at| {
                    self.is_error_attribute(&tag[..at], Attribute::Text(&tag[at + 1..]))
                })
            });
        }
        self.keys.iter().any(|rules| {
            let mut values = rules.values(tags, rules.key_and_equals.find_iter(tags), b"&");
            values.any(|(_, value)| self.passes(rules, Attribute::Text(value)))
        })
    }

    /// The offsets in `lines` that look like an error tag, in order. Every error span has such an
    /// offset, but the caller must parse the line to exclude false positives.
    #[inline(always)]
    pub fn suspects<S: Simd>(&self, simd: S, lines: &[u8]) -> Vec<usize> {
        let mut suspects = Vec::new();
        for rules in &self.keys {
            let keys = skim::occurrences(simd, lines, rules.key_and_equals.needle());
            let passes = |value: &[u8]| self.passes(rules, Attribute::Text(value));
            let values = rules.values(lines, keys.into_iter(), b"&|").filter(|(_, value)| {
                value.len() > SKIMMED_VALUE_BYTES_MAX
                    || value.ends_with(b"\r") && passes(&value[..value.len() - 1])
                    || passes(value)
            });
            suspects.extend(values.map(|(at, _)| at));
        }
        suspects.sort_unstable();
        suspects
    }
}

impl KeyRules {
    fn key(&self) -> &[u8] {
        let key_and_equals = self.key_and_equals.needle();
        &key_and_equals[..key_and_equals.len() - 1]
    }

    /// Takes `keys`, the offsets at which `text` contains the key, and yields those where a tag starts, with its
    /// value. A tag starts at offset 0, or after one of `separators`.
    fn values<'a>(
        &self,
        text: &'a [u8],
        keys: impl Iterator<Item = usize>,
        separators: &[u8],
    ) -> impl Iterator<Item = (usize, &'a [u8])> {
        let tags = keys.filter(|&at| at == 0 || separators.contains(&text[at - 1]));
        // The end of the tag is kept for the further matches within it.
        let mut end = 0;
        tags.map(move |at| {
            let start = at + self.key_and_equals.needle().len();
            if end < start {
                end =
                    memchr::memchr2(b'&', b'\n', &text[start..]).map_or(text.len(), |n| start + n);
            }
            (at, &text[start..end])
        })
    }
}

#[inline]
fn is_built_in(key: &[u8], value: Attribute<'_>) -> bool {
    matches!(value, Attribute::Text(b"1" | b"true") | Attribute::Bool(true)) && key == b"error"
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_tag_matches() {
        let rules = Rules::new(&["code>=500".parse().unwrap(), "ok!=yes".parse().unwrap()]);
        for tags in ["error=1", "a=b&error=true&c", "error=0&error=1", "code=0500", "ok="] {
            assert!(rules.is_error(tags.as_bytes()), "{tags}");
        }
        for tags in ["", "error=10", "db.error=1", "u=?error=1", "error=1\r", "code=5xx", "ok"] {
            assert!(!rules.is_error(tags.as_bytes()), "{tags}");
        }
    }

    #[test]
    fn version_10_read_rules_and_statuses_literally() {
        let rules =
            Rules::new(&["http.status_code>=500".parse().unwrap(), "a==b".parse().unwrap()]);
        let attribute =
            |key, value| format!(r#""attributes":[{{"key":"{key}","value":{{{value}}}}}]"#);
        for (member, then, now) in [
            (attribute("http.status_code", r#""intValue":500"#), true, true),
            (attribute("http.status_code", r#""doubleValue":500"#), false, true),
            (attribute("http.response.status_code", r#""intValue":500"#), false, true),
            (attribute("a", r#""stringValue":"=b""#), true, false),
            (r#""status":{"code":"ERROR"}"#.into(), false, true),
        ] {
            let span = format!(r#"{{"traceId":"{:032}",{member}}}"#, 1);
            let facts = |rules| {
                crate::otlp::Facts::of(crate::Format::OtlpJson, span.as_bytes(), Some(&rules))
            };
            let found =
                [rules.clone().literal(), rules.clone()].map(|it| facts(it).unwrap().is_error);
            assert_eq!(found, [then, now], "{member}");
        }
    }

    #[test]
    fn stored_indexes_stay_valid_without_added_rules() {
        assert_eq!(Rules::new(&[]).hash(), xxhash_rust::xxh3::xxh3_64(b"error=1\nerror=true\n"));
    }
}
