//! Turns a value that an error rule cannot have, such as `429,5xx`, into a regular expression that means the same.

use std::ops::Range;
use std::sync::LazyLock;

use etg_conventions::GrpcStatus;
use regex::Regex;
use regex_syntax::ast::Ast;
use regex_syntax::ast::parse::Parser;

use crate::attribute::escape_braces;

/// Longer ones come before those that they contain.
const LIST_SEPARATORS: [&str; 6] = [", or ", " or ", "||", "|", ",", ";"];
/// These are common in text, so they separate only statuses.
const STATUS_SEPARATORS: [&str; 3] = [" and ", "/", " "];
const RANGE_SEPARATORS: [&str; 6] = ["..=", "...", "..", "-", "–", " to "];
const BRACKETS: [(char, char); 3] = [('(', ')'), ('[', ']'), ('{', '}')];

/// What stands between the quotes, if `text` is one quoted string.
pub fn unquoted(text: &str) -> Option<&str> {
    ['"', '\''].into_iter().find_map(|quote| {
        text.strip_prefix(quote)?.strip_suffix(quote).filter(|inner| !inner.contains(quote))
    })
}

/// The first and the last number of a class such as `5xx` or `50x`.
pub fn status_class(text: &str) -> Option<(u32, u32)> {
    let digits = text.trim_end_matches(['x', 'X']);
    let first = digits.parse::<u32>().ok().filter(|_| text.len() == 3 && digits.len() < 3)?;
    let size = if digits.len() == 1 { 100 } else { 10 };
    Some((first * size, (first + 1) * size - 1))
}

/// The regular expression for a `value` that looks like a wildcard, a pattern, a range, or a list of those, of classes and of text.
pub fn pattern_for(value: &str, is_rpc_status: bool) -> Option<String> {
    let items = items_of(value, is_rpc_status)?;
    let mut patterns = Vec::from_iter(items.iter().map(|it| item_pattern(it, is_rpc_status)));
    // A list of phrases cannot be told from one phrase, such as `no such file or directory`. So the advice matches both.
    if items.len() > 1 && items.iter().any(|it| is_phrase(it)) {
        patterns.push(regex::escape(value));
    }
    let pattern = patterns.join("|");
    // A wildcard also stands for line breaks.
    Some(if pattern.contains(".*") { format!("(?s){pattern}") } else { pattern })
}

/// Whether `value` is or lists a range without an end, such as `500+`.
pub fn has_open_range(value: &str) -> bool {
    let items = split(within_brackets(value), &LIST_SEPARATORS);
    items.iter().any(|it| it.strip_suffix('+').and_then(number_or_class).is_some())
}

/// The regular expression for a `pattern` of which some alternative is written as for a plain value: with a class, a range, a
/// comma or a final wildcard, or with spaces around it. `^(429|5xx)$` is one.
pub fn corrected_pattern(pattern: &str) -> Option<String> {
    let (pattern, alternatives) = alternatives(pattern);
    let mut corrected = pattern.clone();
    for alternative in alternatives.into_iter().rev() {
        let text = pattern[alternative.clone()].trim_ascii();
        let items = split_at_commas(text);
        let is_item = |it: &&str| it.contains(char::is_alphanumeric) && !is_phrase(it);
        let items = if items.iter().all(is_item) { items } else { vec![text] };
        // Such a list cannot be told from one text with a comma. So the advice matches both.
        let is_status = |it: &&str| numbers(it).is_some() || GrpcStatus::of((*it).into()).is_some();
        let may_be_text =
            items.len() > 1 && !items.iter().any(is_status) && text.contains(char::is_alphabetic);
        let whole = may_be_text.then(|| items.join(r"[,]\s*"));
        let patterns =
            items.into_iter().map(|item| match is_wildcard(item) || numbers(item).is_some() {
                true => item_pattern(item, false),
                false => item.into(),
            });
        if !text.ends_with('\\') {
            corrected.replace_range(alternative, &Vec::from_iter(patterns.chain(whole)).join("|"));
        }
    }
    (corrected != pattern).then_some(corrected)
}

/// For each alternative of `pattern`, its text, and a regular expression that matches by it alone, under the same flags.
pub fn each_alternative(pattern: &str) -> Vec<(String, String)> {
    const NOTHING: &str = r"[^\s\S]";
    let (pattern, alternatives) = alternatives(pattern);
    Vec::from_iter(alternatives.iter().map(|kept| {
        let mut alone = pattern.clone();
        let others = alternatives.iter().rev().filter(|&it| it != kept);
        others.for_each(|it| alone.replace_range(it.clone(), NOTHING));
        (pattern[kept.clone()].into(), alone)
    }))
}

/// `pattern` as it is compiled, and where it has the alternatives that each match a whole value: `a` and `b(c|d)` in `^(a|b(c|d))$`.
/// An invalid one has none.
fn alternatives(pattern: &str) -> (String, Vec<Range<usize>>) {
    fn within(ast: &Ast) -> Vec<Range<usize>> {
        let matches_text = |it: &&Ast| !matches!(it, Ast::Assertion(_) | Ast::Flags(_));
        let parts = match ast {
            Ast::Alternation(it) => return it.asts.iter().flat_map(within).collect(),
            Ast::Group(group) => return within(&group.ast),
            Ast::Concat(concat) => Vec::from_iter(concat.asts.iter().filter(matches_text)),
            _ => vec![ast],
        };
        if let [group @ Ast::Group(_)] = parts[..] {
            return within(group);
        }
        let ends = parts.first().zip(parts.last());
        Vec::from_iter(ends.map(|(first, last)| first.span().start.offset..last.span().end.offset))
    }
    let pattern = escape_braces(pattern);
    let found = Parser::new().parse(&pattern).as_ref().map(within).unwrap_or_default();
    (pattern, found)
}

/// The trimmed parts of `pattern` between its commas. Those in a class, a group or a repetition separate nothing.
fn split_at_commas(pattern: &str) -> Vec<&str> {
    let Ok(Ast::Concat(concat)) = &Parser::new().parse(pattern) else { return vec![pattern] };
    let spans = concat.asts.iter().map(|it| it.span().start.offset..it.span().end.offset);
    let ends = spans.filter(|it| &pattern[it.clone()] == ",").map(|it| it.start);
    let mut start = 0;
    let part = |end| pattern[std::mem::replace(&mut start, end + 1)..end].trim();
    ends.chain([pattern.len()]).map(part).collect()
}

/// The items of `value`, unless it is plain text.
fn items_of(value: &str, is_rpc_status: bool) -> Option<Vec<&str>> {
    let inner = within_brackets(value);
    let (list, statuses) = (split(inner, &LIST_SEPARATORS), split(inner, &STATUS_SEPARATORS));
    let is_status = |it: &&str| match numbers(it) {
        Some((first, last)) => is_rpc_status || (100..600).contains(&first) && last < 1000,
        None => is_rpc_status && GrpcStatus::of((*it).into()).is_some(),
    };
    if list.len() > 1 && !list.contains(&"") || range(inner).is_some() {
        Some(list)
    } else if statuses.len() > 1 && statuses.iter().all(is_status) {
        Some(statuses)
    } else {
        (value.contains('*') || is_pattern(value) || has_wild_digits(value)).then(|| vec![value])
    }
}

fn item_pattern(item: &str, is_rpc_status: bool) -> String {
    let text = unquoted(item).unwrap_or(item);
    if let Some(status) = GrpcStatus::of(text.into()).filter(|_| is_rpc_status) {
        status.name().into()
    } else if text != item {
        regex::escape(text)
    } else if status_class(item).is_some() {
        // Some senders write the class itself.
        item.replace('x', "[0-9x]").replace('X', "[0-9X]")
    } else if let Some((first, last)) = range(item) {
        let negative = range_blocks(-last.min(-1), -first).into_iter().map(|it| format!("-{it}"));
        Vec::from_iter(negative.chain(range_blocks(first.max(0), last))).join("|")
    } else if has_wild_digits(item) {
        item.replace('?', "[0-9]")
    } else if is_pattern(item) || number_or_class(item).is_some() {
        item.into()
    } else {
        Vec::from_iter(item.replace(".*", "*").split('*').map(regex::escape)).join(".*")
    }
}

fn is_phrase(item: &str) -> bool {
    item.contains(' ') && unquoted(item).is_none() && range(item).is_none()
}

/// Whether `item` has what hardly any text but a regular expression has, as `5..`, `50[234]` and `\w+Error` do.
fn is_pattern(item: &str) -> bool {
    static SIGNS: LazyLock<Regex> = LazyLock::new(|| {
        let of_digits = r"^[1-9](\.\.|[0-9]\.)$|^[0-9]*\[[0-9-]{2,}\][0-9.\[\]{}-]*$";
        Regex::new(&format!(r"\\[dws]\b|\.\+|^\^.*\$$|{of_digits}")).expect("it is valid")
    });
    SIGNS.is_match(item) && Parser::new().parse(&escape_braces(item)).is_ok()
}

/// Whether `item` is a number with `?` for its last digits, as `50?` is.
fn has_wild_digits(item: &str) -> bool {
    item.ends_with('?') && number_or_class(item.trim_end_matches('?')).is_some()
}

/// Whether a pattern is a number or a word with a final `*`, which there only repeats the last character.
fn is_wildcard(pattern: &str) -> bool {
    let stem = pattern.trim_end_matches('*');
    let is_word = stem.len() > 3
        && !stem.ends_with('.')
        && stem.chars().all(|it| it.is_alphanumeric() || "._-/".contains(it));
    stem != pattern && (is_word || number_or_class(stem).is_some())
}

/// Covers the range with the largest blocks of 1, 10, 100 and so on that fit: 499 to 610 is `499`, `5[0-9]{2}`, `60[0-9]` and `610`.
fn range_blocks(mut first: i64, last: i64) -> Vec<String> {
    let mut blocks = Vec::new();
    while first <= last {
        let fits = |size: i64| first > 0 && first % size == 0 && first + size - 1 <= last;
        let digits = (1..).take_while(|&it| fits(10i64.pow(it))).last().unwrap_or(0);
        let size = 10i64.pow(digits);
        blocks.push(match digits {
            0 => first.to_string(),
            1 => format!("{}[0-9]", first / size),
            _ => format!("{}[0-9]{{{digits}}}", first / size),
        });
        first += size;
    }
    blocks
}

/// The first and the last number that a number, a class or a range names.
fn numbers(text: &str) -> Option<(i64, i64)> {
    number_or_class(text).or_else(|| range(text))
}

fn number_or_class(text: &str) -> Option<(i64, i64)> {
    let is_plain = |it: &i64| it.to_string() == text && u32::try_from(it.unsigned_abs()).is_ok();
    let number = text.parse().ok().filter(is_plain);
    number.zip(number).or_else(|| status_class(text).map(|it| (it.0.into(), it.1.into())))
}

fn range(text: &str) -> Option<(i64, i64)> {
    RANGE_SEPARATORS.iter().find_map(|separator| {
        // A hyphen at the very start is a sign.
        let at = 1 + text.get(1..)?.to_ascii_lowercase().find(separator)?;
        let (low, high) = (text[..at].trim(), text[at + separator.len()..].trim());
        let (first, last) = (number_or_class(low)?.0, number_or_class(high)?.1);
        // Negative codes are often written by their size, as in `-32000 to -32099`.
        let ends = if last < first && first < 0 { (last, first) } else { (first, last) };
        (ends.0 < ends.1).then_some(ends)
    })
}

/// `text` without a pair of brackets around it.
fn within_brackets(text: &str) -> &str {
    let inner = BRACKETS.iter().find_map(|&(open, close)| {
        text.strip_prefix(open)?.strip_suffix(close).filter(|it| it.find(open) <= it.find(close))
    });
    inner.unwrap_or(text)
}

/// The trimmed items between `separators`, whose case does not matter. A quoted item may contain separators.
fn split<'a>(mut text: &'a str, separators: &[&str]) -> Vec<&'a str> {
    let mut items = Vec::new();
    loop {
        text = text.trim();
        let quoted = ['"', '\''].iter().find_map(|&it| text.strip_prefix(it)?.find(it));
        let next = (quoted.map_or(0, |it| it + 1)..text.len()).find_map(|at| {
            let rest = &text.as_bytes()[at..];
            let is_next = |it: &str| {
                rest.get(..it.len()).is_some_and(|next| next.eq_ignore_ascii_case(it.as_bytes()))
            };
            separators.iter().find(|it| is_next(it)).map(|it| (at, at + it.len()))
        });
        let Some((end, next_start)) = next else {
            items.push(text);
            return items;
        };
        items.push(text[..end].trim());
        text = &text[next_start..];
    }
}
