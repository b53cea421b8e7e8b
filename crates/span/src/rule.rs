//! The text of an error rule, and what it means.
//!
//! Stores keep rules as they were written, and earlier releases took nearly any text. So parsing accepts
//! all of that. [`Rule::check`] then refuses a rule that is new to a store and cannot mean what its user meant.

use std::cmp::Ordering;
use std::str::FromStr;

use derive_more::Display;
use etg_conventions::Key;
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::Format;
use crate::attribute::{Attribute, AttributeTest, ValueTest, escape_braces, parse_i64};
use crate::pattern_advice::{
    each_alternative, translated, with_syntax_corrected, with_values_corrected,
};
use crate::rule_advice::{has_open_range, pattern_for, status_class, unquoted};
use crate::rule_statuses::Statuses;
use crate::rule_test::RuleTest;

/// Names for what is no attribute of a span, in any format and in OTLP alone.
const SPAN_FIELDS: [&str; 6] =
    ["duration", "span.duration", "span.name", "spanName", "serviceName", "service.name"];
const OTLP_FIELDS: [&str; 7] = [
    "name",
    "kind",
    "span.kind",
    "status.code",
    "status.message",
    "otel.status_code",
    "otel.scope.name",
];
/// The key of an attribute whose value is a path has one of these.
const PATH_WORDS: [&str; 6] = ["url", "uri", "path", "route", "target", "endpoint"];
/// How the keys of a resource's attributes begin.
const RESOURCE_KEYS: [&str; 11] = [
    "service.namespace",
    "service.version",
    "service.instance.",
    "deployment.environment",
    "telemetry.sdk.",
    "host.name",
    "k8s.",
    "container.",
    "cloud.provider",
    "cloud.region",
    "resource.",
];
/// What other query languages put before a key.
const KEY_PREFIXES: [&str; 8] =
    ["span.attributes", "attributes[", "attributes.", "span.http.", "tags.", "@", ".", "{"];

/// A test of one tag or attribute, such as `http.response.status_code>=500`.
///
/// Stores have their rules sorted by these fields, so their order must not change.
#[derive(
    Clone, Debug, Display, PartialEq, Eq, PartialOrd, Ord, SerializeDisplay, DeserializeFromStr,
)]
#[display("{key}{operator}{value}")]
pub struct Rule {
    key: String,
    operator: Operator,
    /// The value, if that is an integer after an ordering operator.
    bound: Option<i64>,
    value: String,
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord)]
enum Operator {
    #[display("=")]
    Is,
    #[display("!=")]
    IsNot,
    #[display(">=")]
    AtLeast,
    #[display("<=")]
    AtMost,
    #[display(">")]
    Above,
    #[display("<")]
    Below,
    #[display("!~")]
    Unlike,
}

/// Text that is not a [`Rule`], or a rule that would not do what its user meant.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RuleError {
    /// No key, or no operator.
    #[error(
        "write a key, one of = != > >= < <= =~ !~, and a value, as in 'http.response.status_code>=500'"
    )]
    Shape,
    /// An ordering operator with a value that is not a number.
    #[error("compare with one plain number, as in 'http.response.status_code>=500'")]
    Number,
    /// A character that no tag can hold.
    #[error("no tag holds '&' or a newline; give each rule a flag of its own")]
    Separator,
    /// A regular expression that cannot be compiled.
    #[error("its regular expression is invalid: {0}")]
    Pattern(String),
    /// Several tests in one rule.
    #[error(
        "a rule tests one attribute; for 'or', give each test an --error-rule of its own, and for 'and', have \
         your Collector set an attribute where both hold. If the value is meant literally, put it in double quotes"
    )]
    Several,
    /// A key that names a field of the span, or an attribute of its resource.
    #[error(
        "rules see only a span's own attributes, not its duration, name, kind, status or resource; have your \
         Collector set an attribute on such spans, and test that. If spans do have this attribute, write '\"{0}\"{1}'"
    )]
    NoAttribute(String, String),
    /// A key of an exception, which SDKs record as an event.
    #[error(
        "rules see only a span's own attributes, and not its events, in which SDKs record exceptions; have your Collector \
         set the status or an attribute of such spans. If spans do have this attribute, write '\"{0}\"{1}'"
    )]
    OfEvent(String, String),
    /// A value such as `500+`.
    #[error(
        "values have no open ranges; give a test such as '{0}>=500' an --error-rule of its own, or put the value in double \
         quotes if it is meant literally"
    )]
    OpenRange(String),
    /// A key in the syntax of another language.
    #[error(
        "begin with the attribute's key alone, as in 'http.response.status_code>=500'. If the key is meant \
         literally, put it in double quotes"
    )]
    Key,
    /// A wildcard, a list or a range.
    #[error(
        "values have no wildcards, patterns, lists or ranges; write '{0}', or put the value in double quotes if it is meant literally"
    )]
    Value(String),
    /// A regular expression with what only a plain value or a list could mean.
    #[error(
        "a regular expression must match a whole value, has no wildcards, ranges or classes such as 5xx, and only | separates its alternatives; write '{0}', or put it in double quotes if it is meant as it stands"
    )]
    NoPattern(String),
    /// A test of a status code that no status passes, or that every status passes because it is negated. It may be one alternative of a pattern.
    #[error(
        "{0} names no {1}. If spans do have such a value, put the rule's whole value in double quotes"
    )]
    NoStatus(String, &'static str),
}

impl FromStr for Rule {
    type Err = RuleError;

    fn from_str(text: &str) -> Result<Self, RuleError> {
        use Operator::{Above, AtLeast, AtMost, Below, Is, IsNot, Unlike};
        if text.contains(['&', '\n']) {
            return Err(RuleError::Separator);
        }
        let at = text.find(['=', '!', '<', '>']).filter(|&at| at > 0).ok_or(RuleError::Shape)?;
        let (key, rest) = text.split_at(at);
        let (operator, value) = [IsNot, Unlike, AtLeast, AtMost, Above, Below, Is]
            .into_iter()
            .find_map(|it| Some((it, rest.strip_prefix(&it.to_string())?)))
            .ok_or(RuleError::Shape)?;
        let bound =
            parse_i64(value.as_bytes()).filter(|_| ![Is, IsNot, Unlike].contains(&operator));
        let value = bound.map_or(value.into(), |bound| bound.to_string());
        let rule = Self { key: key.into(), operator, bound, value };
        if ![Is, IsNot].contains(&operator) {
            rule.value_test().map_err(|error| rule.check(Format::Lines).err().unwrap_or(error))?;
        }
        Ok(rule)
    }
}

impl Rule {
    /// What the rule tests. A stored rule whose value makes no sense compares that as plain text.
    pub(crate) fn test(&self) -> RuleTest {
        let literal = |_| self.negated_if_asked(ValueTest::Is(self.value.clone()));
        RuleTest::new(self.name(), self.value_test().unwrap_or_else(literal))
    }

    pub(crate) fn written_key(&self) -> &[u8] {
        self.key.as_bytes()
    }

    /// Whether the rule matched this attribute in stores of version 10.
    pub(crate) fn matches_literally(&self, key: &[u8], value: Attribute<'_>) -> bool {
        let passes = |text: &[u8]| {
            let order = parse_i64(text).zip(self.bound).map(|(found, bound)| found.cmp(&bound));
            match self.operator {
                Operator::Is => text == self.value.as_bytes(),
                Operator::IsNot => text != self.value.as_bytes(),
                Operator::AtLeast => order.is_some_and(Ordering::is_ge),
                Operator::AtMost => order.is_some_and(Ordering::is_le),
                Operator::Above => order.is_some_and(Ordering::is_gt),
                Operator::Below => order.is_some_and(Ordering::is_lt),
                Operator::Unlike => false,
            }
        };
        key == self.written_key() && !matches!(value, Attribute::Double(_)) && value.as_text(passes)
    }

    /// Fails, with what to write instead, if the rule would miss the spans of `input` that it seems to ask for.
    pub fn check(&self, input: Format) -> Result<(), RuleError> {
        let key = self.key.trim();
        if unquoted(key).is_none() {
            let is_otlp_field =
                OTLP_FIELDS.contains(&key) || RESOURCE_KEYS.iter().any(|it| key.starts_with(it));
            let test = format!("{}{}", self.operator, self.value);
            if SPAN_FIELDS.contains(&key) || input != Format::Lines && is_otlp_field {
                return Err(RuleError::NoAttribute(key.into(), test));
            }
            if input != Format::Lines && key.starts_with("exception.") {
                return Err(RuleError::OfEvent(key.into(), test));
            }
            if key.is_empty()
                || key.contains([' ', '"', '\'', '(', '*', '~'])
                || key.ends_with(':')
                || KEY_PREFIXES.iter().any(|it| key.starts_with(it))
            {
                return Err(RuleError::Key);
            }
        }
        let (operator, value) = self.operator_and_value();
        if unquoted(value).is_none() {
            let lower_case = value.to_lowercase();
            let is_pattern = ["=~", "!~"].contains(&operator);
            let joints = [" and ", " or ", "||", ",", ";", " "];
            let has_next_test = |joint| {
                lower_case.split_once(joint).is_some_and(|it| it.1.contains(['=', '<', '>']))
            };
            if joints[..if is_pattern { 2 } else { joints.len() }].iter().any(has_next_test) {
                return Err(RuleError::Several);
            }
            // In a pattern, `500+` is a repetition.
            if has_open_range(value) && !(is_pattern && value.contains('+')) {
                return Err(RuleError::OpenRange(key.into()));
            }
            let is_rpc_status = Key::of(self.name().as_bytes()) == Some(Key::RpcStatus);
            let meant = match operator {
                "=" | "!=" => pattern_for(value, is_rpc_status),
                "=~" | "!~" => Some(translated(
                    value,
                    key.split(['.', '_', '-']).any(|it| PATH_WORDS.contains(&it)),
                )),
                _ => None,
            };
            let meant = meant.as_deref().map(with_values_corrected);
            // Advice must not lead to a rule that misses either.
            self.check_statuses(meant.as_deref())?;
            let meant = meant.as_deref().map(with_syntax_corrected);
            let is_as_written =
                |it: &String| is_pattern && escape_braces(it) == escape_braces(value);
            if let Some(pattern) = meant.filter(|it| !is_as_written(it)) {
                // It is given in a shell's single quotes.
                let advice = format!("{key}{}~{}", &operator[..1], pattern.replace('\'', r"\x27"));
                return Err(if is_pattern {
                    RuleError::NoPattern(advice)
                } else {
                    RuleError::Value(advice)
                });
            }
        }
        self.value_test().map(drop)
    }

    /// Fails if the key is that of a status code, whose values are known, and the rule names none of them. If its value is, or is
    /// meant as, a `pattern`, each alternative of that must name one.
    fn check_statuses(&self, pattern: Option<&str>) -> Result<(), RuleError> {
        let Some(statuses) = Statuses::of(self.name()) else { return Ok(()) };
        let check = |written: &str, test| match statuses
            .allow(written, &AttributeTest::new(self.name(), test))
        {
            true => Ok(()),
            false => Err(RuleError::NoStatus(written.into(), statuses.examples())),
        };
        if let Some(pattern) = pattern {
            let mut alternatives = each_alternative(pattern).into_iter();
            return alternatives
                .try_for_each(|(written, alone)| check(&written, whole_match(&alone)?));
        }
        let named = match self.value_test()? {
            ValueTest::Not(test) => *test,
            test => test,
        };
        let value = self.operator_and_value().1;
        let is_number = Attribute::Text(value.as_bytes()).number().is_some();
        if is_number && statuses == Statuses::Http { Ok(()) } else { check(value, named) }
    }

    /// The key without spaces and quotes.
    fn name(&self) -> &str {
        let key = self.key.trim();
        unquoted(key).unwrap_or(key)
    }

    /// The operator in its usual spelling, and the value without the spaces around it.
    fn operator_and_value(&self) -> (&'static str, &str) {
        let value = &*self.value;
        let is_number = |text: &str| Attribute::Text(text.trim().as_bytes()).number().is_some();
        let (operator, value) = match (self.operator, value.split_at_checked(1)) {
            (Operator::Is, Some(("~", rest))) => ("=~", rest),
            (Operator::IsNot, Some(("~", rest))) => ("!~", rest),
            (Operator::Is, Some((">", rest))) if is_number(rest) => (">=", rest),
            (Operator::Is, Some(("<", rest))) if is_number(rest) => ("<=", rest),
            (Operator::Is, _) => ("=", value.trim_start_matches('=')),
            (Operator::IsNot, _) => ("!=", value.trim_start_matches('=')),
            (Operator::AtLeast, _) => (">=", value),
            (Operator::AtMost, _) => ("<=", value),
            (Operator::Above, _) => (">", value),
            (Operator::Below, _) => ("<", value),
            (Operator::Unlike, _) => ("!~", value),
        };
        (operator, value.trim())
    }

    fn value_test(&self) -> Result<ValueTest, RuleError> {
        let (operator, written) = self.operator_and_value();
        let value = unquoted(written).unwrap_or(written);
        let number = || Attribute::Text(value.as_bytes()).number().ok_or(RuleError::Number);
        Ok(self.negated_if_asked(match operator {
            ">=" => ValueTest::at_least(number()?),
            "<=" => ValueTest::at_most(number()?),
            ">" => ValueTest::Compares(&[Ordering::Greater], number()?),
            "<" => ValueTest::Compares(&[Ordering::Less], number()?),
            "=~" | "!~" => whole_match(value)?,
            _ => match status_class(written) {
                Some((first, last)) => {
                    let below = ValueTest::Compares(&[Ordering::Less], i64::from(last + 1).into());
                    let class =
                        ValueTest::All(vec![ValueTest::at_least(i64::from(first).into()), below]);
                    ValueTest::Any(vec![ValueTest::Is(value.into()), class])
                }
                None => ValueTest::Is(value.into()),
            },
        }))
    }

    fn negated_if_asked(&self, test: ValueTest) -> ValueTest {
        let is_negated = matches!(self.operator, Operator::IsNot | Operator::Unlike);
        if is_negated { ValueTest::Not(test.into()) } else { test }
    }
}

/// The test whether `pattern` matches all of a value. Its `.` also stands for a line break, as a message may have several lines.
fn whole_match(pattern: &str) -> Result<ValueTest, RuleError> {
    // By itself first, because the anchors' brackets would balance those of `a)(b`.
    let whole = |_| ValueTest::pattern(&format!("^(?s:{pattern})$"));
    ValueTest::pattern(pattern).and_then(whole).map_err(RuleError::Pattern)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(text: &str) -> Option<String> {
        let checked = text.parse().and_then(|rule: Rule| rule.check(Format::OtlpProto));
        checked.err().map(|error| error.to_string())
    }

    #[test]
    fn zeros_or_a_sign_may_repeat_before_a_number() {
        for text in ["a=~0*5[0-9][0-9]", "a=~-*[0-9]+", "a=~(0*4|0*5).."] {
            assert_eq!(refusal(text), None, "{text}");
        }
    }

    #[test]
    fn a_wildcard_stands_for_line_breaks_and_for_a_character_that_a_limit_has_cut() {
        let matches =
            |pattern, value: &[u8]| whole_match(pattern).unwrap().passes(Attribute::Text(value));
        assert!(matches("Timeout.*", b"Timeout after 3 s\n\tat Db.query"));
        assert!(matches(".+Timeout.*?", b"caf\xe9: Timeout in \xe2\x82"));
        assert!(matches(r".{0,9}Timeout[\s\S]*", b"\xe9 Timeout \xc3"));
        assert!(matches("a.b", b"a\nb") && matches("a.b", "aéb".as_bytes()));
        assert!(!matches("a[.]*b", b"axb") && !matches(r"a\.+b", b"axb"));
    }

    #[test]
    fn a_rule_prints_as_it_was_written() {
        for text in
            ["a=b=c", "a!=", "a>-1", "a>=2", "a<3", "a<=-9223372036854775808", "a = b", "a=~("]
        {
            assert_eq!(text.parse::<Rule>().unwrap().to_string(), text);
        }
        for text in ["a", "=1", "a!1", "a>x", "a>=", "a=1&b=2"] {
            assert!(text.parse::<Rule>().is_err(), "{text}");
        }
    }

    #[test]
    fn rules_are_sorted_as_stores_have_them() {
        let stored = ["a=10", "a=9", "a==1", "a!=0", "a>=9", "a>=10", "a<=0", "a>0", "a<0", "a =1"];
        assert!(stored.map(|text| text.parse::<Rule>().unwrap()).is_sorted());
    }

    /// The rule that the refusal of `text` advises, which must be accepted itself.
    fn advised(text: &str) -> Rule {
        let refusal = refusal(text).unwrap_or_else(|| panic!("{text} is accepted"));
        let advice = refusal.split_once("write '").and_then(|it| it.1.split_once('\''));
        let advice = advice.unwrap_or_else(|| panic!("{text}: {refusal}")).0;
        assert_eq!(self::refusal(advice), None, "{text} became {advice}");
        advice.parse().unwrap()
    }

    #[test]
    fn the_advised_rule_matches_just_the_numbers_that_the_refused_one_names() {
        for (values, meant) in [
            (
                &["4xx,5xx", "4XX | 5XX", "4xx-5xx", "4xx/5xx", "~4xx|5xx", "~(4xx|5xx)"][..],
                &[(400, 599)][..],
            ),
            (
                &[
                    "500-600",
                    "500 - 600",
                    "500..600",
                    "500..=600",
                    "[500 TO 600]",
                    "500–600",
                    "~500-600",
                ],
                &[(500, 600)],
            ),
            (
                &["500 OR 503", "500 503", "500;503", "{500, 503}", "'500' Or '503'", "~500,503"],
                &[(500, 500), (503, 503)],
            ),
            (&["429,50x,520-527", "429, 50x, or 520-527"], &[(429, 429), (500, 509), (520, 527)]),
            (&["0-1234"], &[(0, 1234)]),
        ] {
            for (value, operator) in values.iter().flat_map(|it| [(it, "="), (it, "!=")]) {
                let rule = advised(&format!("code{operator}{value}"));
                let test = rule.test();
                for number in 0..6_000 {
                    let is_named = meant.iter().any(|it| (it.0..=it.1).contains(&number));
                    let passes = test.passes(Attribute::Integer(number));
                    assert_eq!(
                        passes,
                        is_named == (operator == "="),
                        "{value} as {rule}: {number}"
                    );
                }
            }
        }
    }

    #[test]
    fn the_advised_rule_matches_the_texts_that_the_refused_one_names() {
        for (text, meant, other) in [
            ("class=4xx,5xx", "5xx", "2xx"),
            ("a=500-599", "503", "5ms"),
            ("a=*timeout*", "read:\ntimeout\n", "time"),
            ("a=can't*", "can't pay", "cant"),
            (r#"a="no card","b*""#, "no card", "bc"),
            ("a=x OR y", "y", "x OR y"),
            ("a=f(),g()", "g()", "g"),
            ("rpc.grpc.status_code=unavailable,NotFound", "5", "4"),
            ("rpc.grpc.status_code=13-15", "UNAVAILABLE", "OK"),
            ("duration>2000", "2001", "2000"),
        ] {
            let rule = advised(text);
            let passes =
                [meant, other].map(|it| rule.test().passes(Attribute::Text(it.as_bytes())));
            assert_eq!(passes, [true, false], "{text} as {rule}");
        }
    }

    #[test]
    fn each_item_of_a_list_keeps_its_meaning_in_the_advice() {
        let of_statuses = [
            "=429|5..",
            r"=429|5\d\d",
            "=429,50?",
            "=429,50[234]",
            "=~^(429|5xx)$",
            "=~(?i)(?:429|5XX)",
            "=~429 | 503",
            "=~429|5*",
            "=~42.|502-504",
            "=[45][0-9]{2}",
        ];
        let keys = ["http.status_code", "code"];
        let of_statuses = keys
            .iter()
            .flat_map(|key| of_statuses.map(|it| (format!("{key}{it}"), ["429", "503"], "200")));
        let others = [
            ("rpc.response.status_code=13 14", ["13", "UNAVAILABLE"], "OK"),
            ("rpc.response.status_code=INTERNAL/UNAVAILABLE", ["13", "14"], "1"),
            ("rpc.response.status_code=~13,14", ["13", "14"], "1"),
            ("rpc.grpc.status_code=~4|13-15", ["4", "14"], "5"),
            ("rpc.jsonrpc.error_code=-32099..-32000", ["-32099", "-32000"], "-32100"),
            ("rpc.jsonrpc.error_code=-32000 to -32099", ["-32001", "-32099"], "32001"),
            ("a=-2..2", ["-2", "0"], "3"),
            ("error.type=~Timeout,Reset", ["Timeout", "Reset"], "Other"),
            ("error.type=~.*Timeout.*, Re[s,t]{1,2}et", ["ReadTimeout", "Reset"], "Other"),
            ("a=~.*refused, retrying.*", ["refused, retrying in 5s", "refused"], "Other"),
            ("error.type=~Timeout*", ["Timeout", "TimeoutError"], "Other"),
            (r"error.type=\w+Timeout|Reset", ["ReadTimeout", "Reset"], "Other"),
            ("a=card declined, no funds", ["card declined", "no funds"], "card"),
            ("a=no such file or directory", ["no such file or directory", "directory"], "file"),
        ];
        for (text, meant, other) in of_statuses.chain(others.map(|it| (it.0.into(), it.1, it.2))) {
            let rule = advised(&text);
            let passes = |it: &str| rule.test().passes(Attribute::Text(it.as_bytes()));
            assert!(meant.into_iter().all(passes) && !passes(other), "{text} as {rule}");
        }
    }

    /// Each case is a rule, values that it means, and a value that it does not.
    fn assert_advice_matches(cases: &[(&str, &[&str], &str)]) {
        for &(text, meant, other) in cases {
            let rule = advised(text);
            let passes = |it: &str| rule.test().passes(Attribute::Text(it.as_bytes()));
            assert!(meant.iter().all(|it| passes(it)) && !passes(other), "{text} as {rule}");
        }
    }

    #[test]
    fn a_pattern_after_an_equals_sign_keeps_its_meaning_in_the_advice() {
        assert_advice_matches(&[
            ("a=(Timeout|Connection)Error", &["TimeoutError", "ConnectionError"], "Timeout"),
            ("a=^(Timeout|Reset)$", &["Timeout", "Reset"], "Other"),
            ("a=.*(timeout|refused).*", &["a timeout came", "refused"], "reset"),
            ("a=(?i).*timeout.*", &["ReadTimeout"], "time"),
            ("a=(?i)timeout|reset", &["TIMEOUT", "Reset"], "time"),
            ("a=.*[Tt]imeout.*", &["a timeout", "Timeout"], "time"),
            ("a=[Tt]imeout", &["timeout", "Timeout"], "time"),
            (r"a=java\.net\..*", &["java.net.SocketException"], "java.io.File"),
            ("a=50(2|3)", &["502", "503"], "504"),
            ("a=E[0-9]{2,3}", &["E42", "E123"], "E1"),
            ("a=Time(out)?", &["Time", "Timeout"], "out"),
            ("a=Timeouts?|Resets?", &["Timeout", "Resets"], "Time"),
            ("a=^Timeout", &["Timeout", "TimeoutError"], "ReadTimeout"),
            ("a=%timeout%", &["a timeout came"], "time"),
            ("a=f(x,y),g", &["f(x,y)", "g"], "y)"),
        ]);
        for text in ["a=List[int]", "a=f(x)", r"a=C:\data", "a=Outer$Inner", "a=100%", "a=/a?b=1"] {
            assert_eq!(refusal(text), None, "{text}");
        }
    }

    #[test]
    fn another_notation_within_a_pattern_is_refused_with_a_pattern_that_means_it() {
        assert_advice_matches(&[
            ("a=~Timeout|IO*", &["Timeout", "IO", "IOError"], "Other"),
            ("a=~connection refused*", &["connection refused by db"], "connection"),
            ("a=~Connect*Error", &["ConnectionError"], "Connect"),
            ("a=~(SQL*|IO)Error", &["SQLSyntaxError", "IOError"], "Error"),
            ("a=~/api/*", &["/api/users"], "/web"),
            ("a=~Timeout or Reset", &["Timeout", "Reset", "Timeout or Reset"], "or"),
            ("a=~Timeout;Reset", &["Timeout", "Reset"], "Other"),
            (r"a=~Timeout\|Reset", &["Timeout", "Reset", "Timeout|Reset"], "Other"),
            ("a=~card declined, no funds", &["no funds", "card declined, no funds"], "card"),
            ("a=~.*timed out.* OR .*refused.*", &["it timed out", "it was refused"], "it"),
            ("a=~[500-599]", &["500", "503", "599"], "5"),
            ("a=~[Timeout|Reset]", &["Timeout", "Reset"], "T"),
            ("a=~(Read, Write)Timeout", &["ReadTimeout", "WriteTimeout"], "Timeout"),
            ("a=~{Read,Write}Timeout", &["ReadTimeout", "WriteTimeout"], "Timeout"),
            ("a=~(Read | Write)Timeout", &["ReadTimeout", "WriteTimeout"], "Timeout"),
            ("a=~^Timeout|Error$", &["TimeoutKind", "IOError"], "Other"),
            ("a=~Pool$Closed", &["Pool$Closed"], "Pool"),
            ("a=~/Timeout/i", &["Timeout", "a timeout came"], "time"),
            ("a=~/Timeout|Reset/", &["ReadTimeout", "Reset"], "timeout"),
            ("a=~/^Timeout$/gi", &["TIMEOUT"], "ReadTimeout"),
            ("security.error=~/denied/su", &["access denied"], "deny"),
            ("a=~%ORA-00060%", &["got ORA-00060: deadlock"], "ORA-1"),
            ("a=~ORA-%", &["ORA-00060"], "ORB"),
            ("a=~%Timeout%", &["Timeout", "ReadTimeoutError"], "Time"),
            ("a=~Timeout%|%Reset", &["TimeoutError", "PeerReset"], "ReadTimeout"),
            ("rpc.grpc.status_code=~[1-16]", &["1", "14", "UNAVAILABLE"], "0"),
            ("rpc.grpc.status_code=~[4,13,14]", &["4", "13", "14"], "3"),
        ]);
        assert!(refusal("a=~>=500").unwrap_or_default().contains("open ranges"));
        for pattern in [
            "[4-9]",
            "[45]..",
            "4[0-24]9",
            "[a-z,A-Z]+",
            r"a\s*b",
            "a *b",
            "^a.*",
            "^a$|^b$",
            "^(a$|b)",
            "/users/{id}",
            "(ab|cd)e",
            "0+1",
            "x{2,3}",
            "/region/eu",
            "100%",
        ] {
            assert_eq!(refusal(&format!("a=~{pattern}")), None, "{pattern}");
        }
        for text in ["http.route=~/api/.+/", "url.path=~/v./i", r#"a=~"/Timeout/i""#] {
            assert_eq!(refusal(text), None, "{text}");
        }
    }

    #[test]
    fn a_rule_is_refused_without_a_pattern_as_advice_if_one_of_its_items_would_miss() {
        for text in [
            "http.status_code=429,500+",
            "retries=0,3+",
            "http.status_code=429,server_error",
            "http.status_code=~429|^5",
            "http.status_code=~429|[500-599]",
            "http.status_code=~429|50(2,3)",
            "rpc.grpc.status_code=INTERNAL,UNAVAILBLE",
            "rpc.connect_rpc.error_code=unavailble",
            "rpc.response.status_code=DEADLINE",
            "rpc.response.status_code=~INTERNAL|DEADLINE",
        ] {
            let refusal = refusal(text).unwrap_or_else(|| panic!("{text} is accepted"));
            assert!(!refusal.contains("write '"), "{text}: {refusal}");
        }
        assert!(refusal("exception.type=Timeout").unwrap_or_default().contains("events"));
        for text in [
            r#""exception.type"=Timeout"#,
            "http.status_code=~0|000|-1|5..",
            "rpc.connect_rpc.error_code!=",
            r"http.status_code!~^(2\d{2}|3..|404)$",
            "rpc.grpc.status_code=~(?i)internal|unavailable",
            "rpc.connect_rpc.error_code=~canceled|deadline_exceeded",
            "rpc.response.status_code=~SERVER_ERROR|-32603",
            "response_flags=~(.*,)?UT(,.*)?",
            "response_flags=~.*,UT,.*",
            "a=~.*timed out.*|no such file or directory",
            r#"a=~"x,y""#,
            "a=1.2.3",
            "a=C++",
            "a=what?",
        ] {
            assert_eq!(refusal(text), None, "{text}");
        }
    }

    #[test]
    fn a_rule_that_names_no_status_is_refused_but_still_opens() {
        let http = [
            "=50?",
            "=500+",
            "=>=500",
            "=!200",
            "!=OK",
            "=~^5",
            "=~/5../",
            "=~[500-599]",
            "=599-500",
        ];
        let grpc = ["=UNAVAILBLE", "=5xx", ">=500", "=~deadline"];
        let http = http.iter().map(|it| format!("http.status_code{it}"));
        for text in http.chain(grpc.map(|it| format!("rpc.grpc.status_code{it}"))) {
            assert!(text.parse::<Rule>().is_ok() && refusal(&text).is_some(), "{text}");
        }
        for test in
            ["=0", "=-1", "!=200", "=5xx", "<100", "=~5..|429", "=~500|503", r#"="none""#, "!="]
        {
            assert_eq!(refusal(&format!("http.status_code{test}")), None, "{test}");
        }
    }

    #[test]
    fn a_rule_that_would_miss_is_refused_with_what_to_write() {
        for (text, advice) in [
            ("duration>2000", r#"'"duration">2000'"#),
            ("duration > 2s", "not its duration"),
            ("service.name=payments", "own attributes"),
            ("k8s.pod.name=a", "own attributes"),
            ("a=b and c=d", "one attribute"),
            (r#"a="b" OR c="d""#, "one attribute"),
            ("a>=500 and a<600", "one attribute"),
            ("a=b,c=d", "one attribute"),
            ("a=~b.* or c=d", "one attribute"),
            ("a=b.c*", r"'a=~b\.c.*'"),
            ("a!=500,503", "'a!~500|503'"),
            ("a=[x, y]", "'a=~x|y'"),
            ("a=x or y", "'a=~x|y'"),
            ("a=500-599", "'a=~5[0-9]{2}'"),
            ("a=502..504", "'a=~502|503|504'"),
            (r#"attributes["a"]=="b""#, "key alone"),
            ("not a=b", "key alone"),
            ("a~=b", "key alone"),
            ("a=~(b", "unclosed group"),
            ("a>=5xx", "plain number"),
        ] {
            let refusal = refusal(text).unwrap_or_default();
            assert!(refusal.contains(advice), "{text}: {refusal}");
        }
        for text in [
            r#""duration">2000"#,
            r#"a="/api/*""#,
            "a=card declined",
            "a=b=c",
            "a=~5(00|03)",
            "a=-5",
            "a>1.5",
        ] {
            assert_eq!(refusal(text), None, "{text}");
        }
    }
}
