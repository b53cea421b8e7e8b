//! Turns a value that an error rule cannot have, such as `429,5xx`, into a regular expression that means the same.

use std::sync::LazyLock;

use etg_conventions::GrpcStatus;
use regex::Regex;
use regex_syntax::ast::parse::Parser;
use regex_syntax::ast::{Ast, LiteralKind, RepetitionKind};

use crate::attribute::escape_braces;

/// Longer ones come before those that they contain.
const LIST_SEPARATORS: [&str; 7] = [", or ", " or ", "||", r"\|", "|", ",", ";"];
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
        patterns.push(escaped(value));
    }
    Some(patterns.join("|"))
}

/// Whether `value` is or lists a range without an end, such as `500+` or `>=500`.
pub fn has_open_range(value: &str) -> bool {
    let items = split(within_brackets(value), &LIST_SEPARATORS);
    items.iter().any(|item| {
        let compared = item.strip_prefix(['<', '>']).map(|it| it.trim_start_matches(['=', ' ']));
        compared.or(item.strip_suffix('+')).and_then(number_or_class).is_some()
    })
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
        let has_wildcard = value.contains('*') || is_like_sql(value) || has_wild_digits(value);
        (has_wildcard || is_pattern(value)).then(|| vec![value])
    }
}

/// The regular expression for one item of a list.
pub fn item_pattern(item: &str, is_rpc_status: bool) -> String {
    let text = unquoted(item).unwrap_or(item);
    if let Some(status) = GrpcStatus::of(text.into()).filter(|_| is_rpc_status) {
        status.name().into()
    } else if text != item {
        escaped(text)
    } else if status_class(item).is_some() {
        // Some senders write the class itself.
        item.replace('x', "[0-9x]").replace('X', "[0-9X]")
    } else if let Some((first, last)) = range(item) {
        let negative = range_blocks(-last.min(-1), -first).into_iter().map(|it| format!("-{it}"));
        Vec::from_iter(negative.chain(range_blocks(first.max(0), last))).join("|")
    } else if has_wild_digits(item) {
        item.replace('?', "[0-9]")
    } else if is_pattern(item) && item.ends_with('$') && !item.contains('^') {
        // The name of a class may end in `$`.
        format!("{item}|{}", escaped(item))
    } else if is_pattern(item) || number_or_class(item).is_some() {
        item.into()
    } else {
        let glob = if is_like_sql(item) { item.replace('%', "*") } else { item.replace(".*", "*") };
        let as_glob = Vec::from_iter(glob.split('*').map(escaped)).join(".*");
        // `Timeouts?` may be a text or a regular expression, so the advice matches both.
        let may_be_pattern = item.contains(['?', '+', '[']) && parsed(item).is_some();
        if may_be_pattern { format!("{as_glob}|{item}") } else { as_glob }
    }
}

/// A regular expression for exactly `text`. What would look like the separator of a list in it is written as a class.
fn escaped(text: &str) -> String {
    static OR: LazyLock<Regex> = LazyLock::new(|| Regex::new("(?i) (or )").expect("it is valid"));
    let pattern = regex::escape(text).replace(r"\|", "[|]").replace(',', "[,]").replace(';', "[;]");
    OR.replace_all(&pattern, "[ ]$1").into()
}

/// The syntax tree of `pattern`, if that is valid. Its offsets are those of the pattern with [escaped braces](escape_braces).
pub fn parsed(pattern: &str) -> Option<Ast> {
    Parser::new().parse(&escape_braces(pattern)).ok()
}

/// `ast` and all the expressions within it, outermost first.
pub fn nodes(ast: &Ast) -> Vec<&Ast> {
    let children = match ast {
        Ast::Alternation(it) => &it.asts[..],
        Ast::Concat(it) => &it.asts[..],
        Ast::Group(it) => std::slice::from_ref(&*it.ast),
        Ast::Repetition(it) => std::slice::from_ref(&*it.ast),
        _ => &[],
    };
    std::iter::once(ast).chain(children.iter().flat_map(nodes)).collect()
}

/// Whether `item` has a wildcard of SQL's `LIKE` beside a word, as `%timeout%` and `Timeout%` do.
fn is_like_sql(item: &str) -> bool {
    let word = item.trim_matches('%');
    word != item
        && word.chars().all(|it| it.is_alphabetic() || " ._%".contains(it))
        && word.len() > 2
}

/// Whether `item` is several words.
pub fn is_phrase(item: &str) -> bool {
    item.contains(' ') && unquoted(item).is_none() && range(item).is_none()
}

/// Whether `item` is a valid regular expression with something that hardly any plain text has, as `5..`, `(a|b)c` and `[Tt]imeout` do.
/// `List[int]`, `f(x)`, `C++` and `C:\data` are plain texts.
fn is_pattern(item: &str) -> bool {
    static SIGNS: LazyLock<Regex> = LazyLock::new(|| {
        let of_digits = r"^[1-9](\.\.|[0-9]\.)$|^[0-9]*\[[0-9-]{2,}\][0-9.\[\]{}-]*$";
        let of_classes = r"\\[dws]\b|\[\^|\[[^\]]*\b(a-z|A-Z|0-9)";
        Regex::new(&format!(r"^\^|\w\$$|{of_digits}|{of_classes}")).expect("it is valid")
    });
    let pattern = escape_braces(item);
    let is_sign = |node: &Ast| match node {
        Ast::Flags(_) => true,
        Ast::Group(group) => group.flags().is_some() || matches!(*group.ast, Ast::Alternation(_)),
        Ast::Literal(literal) => literal.kind == LiteralKind::Meta && ".()[".contains(literal.c),
        Ast::ClassBracketed(class) => {
            let members = &pattern.as_bytes()[class.span.start.offset..class.span.end.offset];
            matches!(members, [_, a, b, _] if a != b && a.eq_ignore_ascii_case(b))
        }
        // A `*` after anything else is a wildcard.
        Ast::Repetition(repetition) => match *repetition.ast {
            Ast::Literal(_) | Ast::Repetition(_) => false,
            Ast::ClassPerl(_) => true,
            _ => repetition.op.kind != RepetitionKind::ZeroOrMore,
        },
        _ => false,
    };
    parsed(item).is_some_and(|ast| SIGNS.is_match(item) || nodes(&ast).into_iter().any(is_sign))
}

/// Whether `item` is a number with `?` for its last digits, as `50?` is.
fn has_wild_digits(item: &str) -> bool {
    item.ends_with('?') && number_or_class(item.trim_end_matches('?')).is_some()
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
pub fn numbers(text: &str) -> Option<(i64, i64)> {
    number_or_class(text).or_else(|| range(text))
}

fn number_or_class(text: &str) -> Option<(i64, i64)> {
    let is_plain = |it: &i64| it.to_string() == text && u32::try_from(it.unsigned_abs()).is_ok();
    let number = text.parse().ok().filter(is_plain);
    number.zip(number).or_else(|| status_class(text).map(|it| (it.0.into(), it.1.into())))
}

/// The ends of a range of numbers, such as `500-599`.
pub fn range(text: &str) -> Option<(i64, i64)> {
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

/// The trimmed items between `separators`, whose case does not matter. An item may contain separators within quotes or brackets.
fn split<'a>(mut text: &'a str, separators: &[&str]) -> Vec<&'a str> {
    let mut items = Vec::new();
    loop {
        text = text.trim();
        let quoted = ['"', '\''].iter().find_map(|&it| text.strip_prefix(it)?.find(it));
        let mut bracketed_until = 0;
        let next = (quoted.map_or(0, |it| it + 1)..text.len()).find_map(|at| {
            let rest = &text.as_bytes()[at..];
            bracketed_until = bracketed_until.max(at + bracketed_bytes(rest));
            (at >= bracketed_until).then_some(())?;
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

/// The length of the text in matching brackets with which `text` begins, or else 0.
fn bracketed_bytes(text: &[u8]) -> usize {
    let brackets = BRACKETS.iter().find(|it| text.first() == Some(&(it.0 as u8)));
    let Some(&(open, close)) = brackets else { return 0 };
    let mut depth = 0;
    let closing = text.iter().position(|&byte| {
        depth += i32::from(byte == open as u8) - i32::from(byte == close as u8);
        depth == 0
    });
    closing.map_or(0, |at| at + 1)
}
