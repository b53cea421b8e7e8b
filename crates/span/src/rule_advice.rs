//! Turns a value that an error rule cannot have, such as `429,5xx`, into a regular expression that means the same.

use etg_conventions::GrpcStatus;

/// Longer ones come before those that they contain.
const LIST_SEPARATORS: [&str; 6] = [", or ", " or ", "||", "|", ",", ";"];
/// These are common in text, so they separate only numbers.
const NUMBER_SEPARATORS: [&str; 3] = [" and ", "/", " "];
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

/// The regular expression for a `value` that looks like a wildcard, a range, or a list of those, of classes and of words.
pub fn pattern_for(value: &str, is_rpc_status: bool) -> Option<String> {
    let inner = within(value, &BRACKETS);
    let is_item = |it: &&str| {
        unquoted(it).is_some() || numbers(it).is_some() || !it.is_empty() && !it.contains(' ')
    };
    let (list, statuses) = (split(inner, &LIST_SEPARATORS), split(inner, &NUMBER_SEPARATORS));
    let items = if list.len() > 1 && list.iter().all(is_item) || range(inner).is_some() {
        list
    } else if statuses.len() > 1 && statuses.iter().all(|it| names_statuses(it)) {
        statuses
    } else {
        value.contains('*').then(|| vec![value])?
    };
    let pattern = Vec::from_iter(items.iter().map(|it| item_pattern(it, is_rpc_status))).join("|");
    // A wildcard also stands for line breaks, and the advice is given in a shell's single quotes.
    let flags = if pattern.contains(".*") { "(?s)" } else { "" };
    Some(format!("{flags}{}", pattern.replace('\'', r"\x27")))
}

/// The regular expression for a `pattern` that is a list of HTTP statuses with classes, ranges or commas, as `429|5xx` is.
pub fn corrected_pattern(pattern: &str) -> Option<String> {
    let inner = within(pattern, &BRACKETS[..1]);
    let is_of_statuses = split(inner, &LIST_SEPARATORS).into_iter().all(names_statuses);
    let corrected = pattern_for(inner, false).unwrap_or_else(|| item_pattern(inner, false));
    (is_of_statuses && corrected != inner).then_some(corrected)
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
        range_pattern(first.into(), last.into())
    } else {
        Vec::from_iter(item.replace(".*", "*").split('*').map(regex::escape)).join(".*")
    }
}

/// Covers the range with the largest blocks of 1, 10, 100 and so on that fit: 499 to 610 is `499|5[0-9]{2}|60[0-9]|610`.
fn range_pattern(mut first: u64, last: u64) -> String {
    let mut blocks = Vec::new();
    while first <= last {
        let fits = |size: u64| first > 0 && first.is_multiple_of(size) && first + size - 1 <= last;
        let digits = (1..).take_while(|&it| fits(10u64.pow(it))).last().unwrap_or(0);
        let size = 10u64.pow(digits);
        blocks.push(match digits {
            0 => first.to_string(),
            1 => format!("{}[0-9]", first / size),
            _ => format!("{}[0-9]{{{digits}}}", first / size),
        });
        first += size;
    }
    blocks.join("|")
}

fn names_statuses(text: &str) -> bool {
    numbers(text).is_some_and(|(first, last)| (100..600).contains(&first) && last < 1000)
}

/// The first and the last number that a number, a class or a range names.
fn numbers(text: &str) -> Option<(u32, u32)> {
    number_or_class(text).or_else(|| range(text))
}

fn number_or_class(text: &str) -> Option<(u32, u32)> {
    let number = text.parse::<u32>().ok().filter(|it| it.to_string() == text);
    number.zip(number).or_else(|| status_class(text))
}

fn range(text: &str) -> Option<(u32, u32)> {
    let [low, high] = split(text, &RANGE_SEPARATORS)[..] else { return None };
    Some((number_or_class(low)?.0, number_or_class(high)?.1)).filter(|(first, last)| first < last)
}

/// `text` without a pair of these `brackets` around it.
fn within<'a>(text: &'a str, brackets: &[(char, char)]) -> &'a str {
    let inner = brackets.iter().find_map(|it| text.strip_prefix(it.0)?.strip_suffix(it.1));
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
