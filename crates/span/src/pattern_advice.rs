//! Corrects a valid regular expression of an error rule that has parts of another notation in it.
//!
//! `SQL*`, `Timeout or Reset` and `[500-599]` all compile, and miss what their author meant. Each correction here looks at the syntax
//! tree, and replaces only the part that is mistaken. Where that part may also be meant as it stands, the result matches both readings.

use std::ops::Range;
use std::sync::LazyLock;

use etg_conventions::GrpcStatus;
use regex::{Captures, Regex};
use regex_syntax::ast::{AssertionKind, Ast, RepetitionKind};

use crate::attribute::escape_braces;
use crate::rule_advice::{is_phrase, item_pattern, nodes, numbers, parsed, range};

/// A range of a pattern, and the text to put in its place.
type Edit = (Range<usize>, String);

/// Corrects what is written as in a plain value: wildcards, and alternatives that are lists, classes or ranges or have spaces around them.
/// `^(429|5xx)$` and `Timeout*, Reset` are such patterns.
pub fn with_values_corrected(pattern: &str) -> String {
    let pattern = edited(&with_braces_as_groups(pattern), wildcard);
    let (mut pattern, alternatives) = alternatives(&pattern);
    for alternative in alternatives.into_iter().rev() {
        let text = pattern[alternative.clone()].trim_ascii();
        if !text.ends_with('\\') {
            pattern.replace_range(alternative, &list_as_alternatives(text));
        }
    }
    pattern
}

/// Translates a pattern that is written as in another language: JavaScript's `/Timeout/i`, or SQL's `%Timeout%`. If the attribute
/// `is_path`, slashes are part of its value.
pub fn translated(pattern: &str, is_path: bool) -> String {
    static LITERAL: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"^/(\^?)((?:[^/\\]|\\.)+?)(\$?)/([dgimsuvy]{0,3})$").expect("it is valid")
    });
    if let Some(literal) = LITERAL.captures(pattern).filter(|_| !is_path) {
        let (_, [start, body, end, flags]) = literal.extract();
        let flags = if flags.contains('i') { "(?i)" } else { "" };
        // There a pattern is searched for, and here it must match the whole value.
        let [before, after] = [start, end].map(|it| if it.is_empty() { ".*" } else { "" });
        return format!("{flags}{before}({body}){after}");
    }
    let (compiled, alternatives) = alternatives(pattern);
    let is_sql = alternatives.into_iter().any(|it| is_wildcard_of_sql(&compiled[it]));
    if is_sql { pattern.replace('%', ".*") } else { pattern.into() }
}

/// Whether `text` has a `%` at both ends, or at one beside a word. `100%` and `%2F` are rather texts.
fn is_wildcard_of_sql(text: &str) -> bool {
    static WILDCARD: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"^%.+%$|^%[A-Za-z]{3}|[A-Za-z][A-Za-z_: -]%$").expect("it is valid")
    });
    WILDCARD.is_match(text)
}

/// Corrects lists within brackets, and anchors that are written as for a search.
pub fn with_syntax_corrected(pattern: &str) -> String {
    let wholes = alternatives(pattern).1;
    let pattern = edited(pattern, |node, text| list_in_brackets(node, text, &wholes));
    with_open_ends(&edited(&pattern, literal_dollar))
}

/// `pattern` with the edits that `edit` proposes for its nodes, given their text. Of two that overlap, the outer one is made.
fn edited(pattern: &str, edit: impl Fn(&Ast, &str) -> Option<Edit>) -> String {
    let Some(ast) = parsed(pattern) else { return pattern.into() };
    let pattern = escape_braces(pattern);
    let mut edits = Vec::from_iter(nodes(&ast).into_iter().filter_map(|it| edit(it, &pattern)));
    edits.sort_by_key(|(range, _)| range.start);
    let (mut result, mut done) = (String::new(), 0);
    for (range, replacement) in edits {
        if let Some(before) = pattern.get(done..range.start) {
            result.extend([before, &replacement]);
            done = range.end;
        }
    }
    result + &pattern[done..]
}

/// Turns a shell's list, such as `{Read,Write}`, into a group.
fn with_braces_as_groups(pattern: &str) -> String {
    static LIST: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(^|[^\\])\{([A-Za-z]\w*(?:, ?\w+)+)\}").expect("it is valid")
    });
    let as_group =
        |it: &Captures| format!("{}({})", &it[1], it[2].replace(' ', "").replace(',', "|"));
    LIST.replace_all(pattern, as_group).into()
}

fn place(node: &Ast) -> Range<usize> {
    node.span().start.offset..node.span().end.offset
}

/// A `*` after a plain character only repeats that character. People mean that only for a space within a text, and for
/// zeros or a sign before a number.
fn wildcard(node: &Ast, pattern: &str) -> Option<Edit> {
    let Ast::Repetition(repetition) = node else { return None };
    let Ast::Literal(literal) = &*repetition.ast else { return None };
    let star = literal.span.end.offset..repetition.span.end.offset;
    let is_within_text =
        !matches!(pattern.as_bytes().get(star.end), None | Some(b'|' | b')' | b'$'));
    let is_first = matches!(
        pattern[..literal.span.start.offset].bytes().last(),
        None | Some(b'|' | b'(' | b'^')
    );
    let is_meant = is_within_text && (literal.c == ' ' || is_first && "0-".contains(literal.c));
    let is_wildcard = repetition.op.kind == RepetitionKind::ZeroOrMore && !is_meant;
    is_wildcard.then(|| (star, ".*".into()))
}

/// A `$` before more text matches nothing. It is that of a name such as `Outer$Inner`.
fn literal_dollar(node: &Ast, _: &str) -> Option<Edit> {
    let Ast::Concat(concat) = node else { return None };
    let is_literal = |pair: &&[Ast]| is_end(&pair[0]) && matches!(pair[1], Ast::Literal(_));
    concat.asts.windows(2).find(is_literal).map(|pair| (place(&pair[0]), r"\$".into()))
}

fn is_start(node: &Ast) -> bool {
    matches!(node, Ast::Assertion(it) if it.kind == AssertionKind::StartLine)
}

fn is_end(node: &Ast) -> bool {
    matches!(node, Ast::Assertion(it) if it.kind == AssertionKind::EndLine)
}

/// A pattern must match a whole value. Whoever anchors an alternative at one end only expects a search, so its other end gets a `.*`.
fn with_open_ends(pattern: &str) -> String {
    let Some(ast) = parsed(pattern) else { return pattern.into() };
    let outermost = match &ast {
        Ast::Alternation(it) => Vec::from_iter(it.asts.iter().map(place)),
        _ => vec![place(&ast)],
    };
    edited(pattern, |node, pattern| {
        let Ast::Concat(concat) = node else { return None };
        let first = concat.asts.iter().find(|it| !matches!(it, Ast::Flags(_)))?;
        let (last, Range { start, end }) = (concat.asts.last()?, place(node));
        let text = &pattern[place(first).start..end];
        let at = match (is_start(first), is_end(last)) {
            (true, false) if !text.ends_with(['*', '+']) && !text.contains('$') => end,
            (false, true) if !text.starts_with(".*") && !text.contains('^') => place(first).start,
            _ => return None,
        };
        outermost.contains(&(start..end)).then(|| (at..at, ".*".into()))
    })
}

/// Turns `[4,13,14]` or `(Timeout, Reset)` into a group of alternatives. A class such as `[1-16]` is taken for a range
/// of numbers only if it is one of the `wholes`, the alternatives that match a whole value.
fn list_in_brackets(node: &Ast, pattern: &str, wholes: &[Range<usize>]) -> Option<Edit> {
    static LIST: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"(?i) *([,;|]| or ) *").expect("it is valid"));
    match node {
        Ast::ClassBracketed(class) if !class.negated => {}
        Ast::Group(group) if group.is_capturing() => {}
        _ => return None,
    }
    let Range { start, end } = place(node);
    let inner = &pattern[start + 1..end - 1];
    let items = match Vec::from_iter(inner.split(' ')) {
        statuses if statuses.iter().all(|it| numbers(it).is_some()) => statuses,
        _ => LIST.split(inner).collect(),
    };
    let is_word =
        |it: &&str| !it.is_empty() && it.chars().all(|it| it.is_alphanumeric() || it == '_');
    let is_long = |it: &&str| it.len() > 1 && is_word(it) || range(it).is_some() && it.len() > 3;
    let is_mistaken = match node {
        Ast::Group(_) => items.len() > 1 && items.join("|") != inner,
        _ if items.len() == 1 => range(inner).is_some() && wholes.contains(&(start..end)),
        _ => true,
    };
    let is_list =
        items.iter().all(|it| is_word(it) || range(it).is_some()) && items.iter().any(is_long);
    let patterns = Vec::from_iter(items.iter().map(|it| item_pattern(it, false)));
    (is_mistaken && is_list).then(|| (start..end, format!("({})", patterns.join("|"))))
}

/// One alternative of a pattern, or several if it is a list.
fn list_as_alternatives(text: &str) -> String {
    let (mut items, mut separators) = split_list(text);
    // In `no such file or directory`, the last word is no item.
    let ends_sentence = separators.last().is_some_and(|it| it.starts_with(r"\s"))
        && matches!(items[..], [.., before, last] if is_phrase(before) && !is_phrase(last) && !before.ends_with('*'));
    if ends_sentence || !items.iter().all(|it| it.contains(char::is_alphanumeric)) {
        (items, separators) = (vec![text], Vec::new());
    }
    // A list of texts cannot be told from one text with a comma. So the advice matches both.
    let is_status = |it: &&str| numbers(it).is_some() || GrpcStatus::of((*it).into()).is_some();
    let may_be_text =
        items.len() > 1 && !items.iter().any(is_status) && text.contains(char::is_alphabetic);
    separators.push(String::new());
    let whole =
        may_be_text.then(|| items.iter().zip(&separators).flat_map(|it| [*it.0, it.1]).collect());
    let patterns = items.iter().map(|&item| match numbers(item) {
        Some(_) => item_pattern(item, false),
        None => item.into(),
    });
    Vec::from_iter(patterns.chain(whole)).join("|")
}

/// The trimmed items of `pattern` between `,`, `;`, `\|` and ` or `, and for each separator a regular expression that matches it as text.
/// Those in a class, a group or a repetition separate nothing.
fn split_list(pattern: &str) -> (Vec<&str>, Vec<String>) {
    let ast = parsed(pattern);
    let nodes = if let Some(Ast::Concat(concat)) = &ast { &concat.asts[..] } else { &[] };
    let (mut items, mut separators, mut start) = (Vec::new(), Vec::new(), 0);
    for (number, node) in nodes.iter().enumerate() {
        let literal = |it: &Ast| if let Ast::Literal(it) = it { it.c } else { char::MIN };
        let next = String::from_iter(nodes[number..].iter().take(4).map(literal));
        let (separator, last) = match literal(node) {
            character @ (',' | ';' | '|') => (format!(r"[{character}]\s*"), node),
            _ if next.eq_ignore_ascii_case(" or ") => {
                (format!(r"\s+{}\s+", next.trim()), &nodes[number + 3])
            }
            _ => continue,
        };
        if let Some(item) = pattern.get(start..place(node).start) {
            items.push(item.trim());
            separators.push(separator);
            start = place(last).end;
        }
    }
    items.push(pattern[start..].trim());
    (items, separators)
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
    (escape_braces(pattern), parsed(pattern).as_ref().map(within).unwrap_or_default())
}
