//! Error messages, and which of them say the same.

use std::collections::HashMap;

use etg_trace::Span;

use crate::cause::status;
use crate::text::truncated;

/// A number of three digits after one of these words is a status, and is kept.
const BEFORE_STATUS: [&str; 6] = ["", "status", "code", "http", "smtp", "error"];
/// A long message keeps this much of its end, since libraries put the cause after its wrappers.
const END_BYTES: usize = 140;
const BEGINNING_BYTES: usize = 100;

/// Why a span has failed, in at most 256 bytes: its message, or else its status.
pub fn reason(span: &Span) -> String {
    let tagged =
        || Some(span.tags.iter().find(|it| it.key.ends_with(".error_message"))?.value.text());
    let message = Some(span.message.clone()).filter(|it| !it.is_empty()).or_else(tagged);
    match message {
        None => status(span, span.ending()).unwrap_or_default(),
        Some(message) if truncated(&message) == message => message.into_owned(),
        // The further lines are a stack trace.
        Some(message) if message.contains('\n') => truncated(&message).into(),
        Some(message) => {
            let beginning = &message[..message.floor_char_boundary(BEGINNING_BYTES)];
            format!(
                "{beginning} … {}",
                &message[message.ceil_char_boundary(message.len() - END_BYTES)..]
            )
        }
    }
}

/// The distinct `reasons` with their counts, most common first. Those that differ only in IDs and numbers count as one,
/// and have `*` in their place.
pub fn common_reasons(reasons: impl IntoIterator<Item = String>) -> Vec<(String, usize)> {
    let mut counts = HashMap::<String, (String, usize)>::new();
    for reason in reasons {
        let pattern = pattern(&reason);
        let (shown, count) = counts.entry(pattern.clone()).or_insert_with(|| (reason.clone(), 0));
        *count += 1;
        if *shown != reason {
            *shown = pattern;
        }
    }
    let mut counts = Vec::from_iter(counts.into_values());
    counts.sort_by(|a, b| b.1.cmp(&a.1).then_with(|| a.0.cmp(&b.0)));
    counts
}

fn pattern(reason: &str) -> String {
    // A number of another length moves the places at which a long message was cut, so the words there are left out.
    if let Some((beginning, end)) = reason.split_once(" … ") {
        let (beginning, end) = (masked(beginning), masked(end));
        let (beginning, end) =
            (Vec::from_iter(beginning.split(' ')), Vec::from_iter(end.split(' ')));
        let [first, last] = [&beginning, &end].map(|words| words.len().saturating_sub(1).min(5));
        return format!("{} … {}", beginning[..first].join(" "), end[end.len() - last..].join(" "));
    }
    masked(reason)
}

fn masked(text: &str) -> String {
    let is_separator = |it: char| !it.is_alphanumeric() && !"-_.@".contains(it);
    let (mut masked, mut previous) = (String::new(), "");
    for piece in text.split_inclusive(is_separator) {
        let word = piece.trim_end_matches(is_separator).trim_end_matches('.');
        let is_status = word.len() == 3
            && word.parse::<u16>().is_ok_and(|it| (100..600).contains(&it))
            && BEFORE_STATUS.iter().any(|it| it.eq_ignore_ascii_case(previous));
        // Such as `utf8` and `base64`.
        let letters = word.trim_end_matches(|it: char| it.is_ascii_digit());
        let is_name = letters.len() > 2
            && word.len() - letters.len() <= 2
            && letters.chars().all(char::is_alphabetic);
        let varies =
            word.contains(|it: char| it.is_ascii_digit() || it == '@') && !is_status && !is_name;
        masked.extend([if varies { "*" } else { word }, &piece[word.len()..]]);
        previous = if word.is_empty() { previous } else { word };
    }
    masked
}

#[cfg(test)]
mod tests {
    use etg_span::{Format, Rules};
    use etg_trace::Decoder;

    use super::*;

    fn of(tags: &str) -> String {
        let line = format!("a|1|1|0|9|shop|pay|h|error=1&{tags}");
        reason(&Decoder::new(Format::Lines, Rules::new(&[])).span(line.as_bytes()).unwrap())
    }

    #[test]
    fn messages_that_differ_in_ids_are_one_reason_and_statuses_are_not() {
        let reasons = [
            "card declined for order 17.",
            "card declined for order -230.",
            "card declined for order 550e8400-e29b-41d4-a716-446655440000.",
            "no utf8 for a@b.example at 10.0.0.1:80",
            "no utf8 for c@d.example at 10.0.0.2:8080",
            "status code: 502",
            "status code: 503",
            "took 17 ms",
        ];
        let expected = [
            ("card declined for order *.", 3),
            ("no utf8 for * at *:*", 2),
            ("status code: 502", 1),
            ("status code: 503", 1),
            ("took 17 ms", 1),
        ];
        assert_eq!(
            common_reasons(reasons.map(String::from)),
            expected.map(|(it, n)| (it.into(), n))
        );
    }

    #[test]
    fn a_long_message_keeps_its_end_and_a_status_stands_in_for_none() {
        let long = |order: u64| {
            of(&format!(
                "error.message=order {order} {} for {order} was refused",
                "wrapped é ".repeat(40)
            ))
        };
        let [(shown, 2)] = &common_reasons([long(7), long(123_456)])[..] else {
            panic!("{}", long(7))
        };
        assert!(
            shown.starts_with("order * wrapped") && shown.ends_with("for * was refused"),
            "{shown}"
        );
        assert_eq!(of("http.response.status_code=503"), "HTTP 503");
    }
}
