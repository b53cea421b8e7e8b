//! Finds the parts of a text that regular expressions mask: the union of all their matches.
//!
//! Each pattern searches the whole text by itself, so that one's match cannot cut another's short. It does so with two meanings.
//! In Go's, `\b\d{16}\b` finds a number between Japanese letters, and `.*` goes on over bytes that are not UTF-8. In that of the crate
//! `regex`, `\w+@` covers a name with an umlaut. The alternation of all patterns searches too: it resumes after any pattern's match, and
//! so can find a match that begins within one which its pattern alone has found.

use std::iter::Peekable;
use std::ops::Range;

use etg_span::go_pattern::{GoPattern, Haystack};
use regex::bytes::{Regex, RegexSet, RegexSetBuilder};

/// The limit of the crate `regex` on one compiled pattern. A pattern that exceeds it with both meanings is refused.
const PATTERN_BYTES_MAX: usize = 10 << 20;

type Matches<'a> = Peekable<Box<dyn Iterator<Item = Range<usize>> + 'a>>;

#[derive(Clone)]
pub struct Patterns {
    as_in_go: Vec<GoPattern>,
    as_in_rust: Vec<Regex>,
    /// All of both, to rule out most texts in one pass.
    any: RegexSet,
}

impl Patterns {
    /// Returns `None` if there are no `patterns`. Each must be valid with at least one of the two meanings.
    pub fn new(patterns: &[String]) -> Result<Option<Self>, regex::Error> {
        let (mut as_in_go, mut as_in_rust) = (Vec::new(), Vec::new());
        for pattern in patterns {
            let in_go = GoPattern::new(pattern, PATTERN_BYTES_MAX).map(|it| as_in_go.push(it));
            Regex::new(&format!("(?:{pattern})")).map(|it| as_in_rust.push(it)).or(in_go)?;
        }
        if as_in_rust.len() > 1 {
            let alternation = Vec::from_iter(as_in_rust.iter().map(Regex::as_str)).join("|");
            as_in_rust.push(Regex::new(&alternation)?);
        }
        let all =
            as_in_go.iter().map(GoPattern::translated).chain(as_in_rust.iter().map(Regex::as_str));
        let any = RegexSetBuilder::new(all).size_limit(usize::MAX).build()?;
        Ok((!patterns.is_empty()).then_some(Self { as_in_go, as_in_rust, any }))
    }

    /// Calls `mask` for each match in `text` from left to right, until it returns `None`. Matches that overlap count as one.
    pub fn for_each_match(
        &self,
        text: &[u8],
        mut mask: impl FnMut(Range<usize>) -> Option<()>,
    ) -> Option<()> {
        if !self.any.is_match(text) && str::from_utf8(text).is_ok() {
            return Some(());
        }
        let haystack = Haystack::new(text);
        let in_go = self.as_in_go.iter().map(|it| non_empty(it.matches(&haystack)));
        let in_rust =
            self.as_in_rust.iter().map(|it| non_empty(it.find_iter(text).map(|it| it.range())));
        let mut searches = Vec::from_iter(in_go.chain(in_rust));
        let mut matches = std::iter::from_fn(|| leftmost(&mut searches)).peekable();
        while let Some(mut union) = matches.next() {
            while let Some(next) = matches.next_if(|it| it.start < union.end) {
                union.end = union.end.max(next.end);
            }
            mask(union)?;
        }
        Some(())
    }
}

fn non_empty<'a>(matches: impl Iterator<Item = Range<usize>> + 'a) -> Matches<'a> {
    let matches: Box<dyn Iterator<Item = _>> = Box::new(matches.filter(|it| !it.is_empty()));
    matches.peekable()
}

fn leftmost(searches: &mut [Matches<'_>]) -> Option<Range<usize>> {
    let starts = searches.iter_mut().filter_map(|it| Some((it.peek()?.start, it)));
    starts.min_by_key(|it| it.0)?.1.next()
}
