//! The text of an error rule, and what it means.
//!
//! Stores keep rules as they were written, and earlier releases took nearly any text. So parsing accepts
//! all of that. [`Rule::check`] then refuses a rule that is new to a store and cannot mean what its user meant.

use std::cmp::Ordering;
use std::str::FromStr;

use derive_more::Display;
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::Format;
use crate::attribute::{Attribute, AttributeTest, ValueTest, parse_i64};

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
    /// A key in the syntax of another language.
    #[error(
        "begin with the attribute's key alone, as in 'http.response.status_code>=500'. If the key is meant \
         literally, put it in double quotes"
    )]
    Key,
    /// A wildcard, a list or a range.
    #[error(
        "values have no wildcards, lists or ranges; write '{0}', or put the value in double quotes if it is meant literally"
    )]
    Value(String),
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
    pub(crate) fn test(&self) -> AttributeTest {
        let literal = |_| self.negated_if_asked(ValueTest::Is(self.value.clone()));
        let key = self.key.trim();
        AttributeTest::new(unquoted(key).unwrap_or(key), self.value_test().unwrap_or_else(literal))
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
            if SPAN_FIELDS.contains(&key) || input != Format::Lines && is_otlp_field {
                let test = format!("{}{}", self.operator, self.value);
                return Err(RuleError::NoAttribute(key.into(), test));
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
            if let Some(pattern) = pattern_for(value).filter(|_| ["=", "!="].contains(&operator)) {
                return Err(RuleError::Value(format!("{key}{}~{pattern}", &operator[..1])));
            }
        }
        self.value_test().map(drop)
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
            "=~" | "!~" => {
                // By itself first, because the anchors' brackets would balance those of `a)(b`.
                let whole = |_| ValueTest::pattern(&format!("^(?:{value})$"));
                ValueTest::pattern(value).and_then(whole).map_err(RuleError::Pattern)?
            }
            _ => match status_class(written) {
                Some(class) => ValueTest::Any(vec![ValueTest::Is(value.into()), class]),
                None => ValueTest::Is(value.into()),
            },
        }))
    }

    fn negated_if_asked(&self, test: ValueTest) -> ValueTest {
        let is_negated = matches!(self.operator, Operator::IsNot | Operator::Unlike);
        if is_negated { ValueTest::Not(test.into()) } else { test }
    }
}

/// What stands between the quotes, if `text` is one quoted string.
fn unquoted(text: &str) -> Option<&str> {
    ['"', '\''].into_iter().find_map(|quote| {
        text.strip_prefix(quote)?.strip_suffix(quote).filter(|inner| !inner.contains(quote))
    })
}

/// The numbers that `5xx` or `50x` stands for.
fn status_class(text: &str) -> Option<ValueTest> {
    let digits = text.trim_end_matches(['x', 'X']);
    let first = digits.parse::<u8>().ok().filter(|_| text.len() == 3 && digits.len() < 3)?;
    let size = if digits.len() == 1 { 100 } else { 10 };
    let first = i64::from(first) * size;
    Some(ValueTest::All(vec![
        ValueTest::at_least(first.into()),
        ValueTest::Compares(&[Ordering::Less], (first + size).into()),
    ]))
}

/// The regular expression for a `value` that looks like a wildcard, a list or a range of HTTP statuses.
fn pattern_for(value: &str) -> Option<String> {
    let is_status =
        |text: &&str| text.len() == 3 && (100..600).contains(&text.parse().unwrap_or(0));
    if let Some((low, high)) = value.split_once("..").or_else(|| value.split_once('-'))
        && [low, high].iter().all(is_status)
        && low < high
    {
        let is_whole_classes = low.ends_with("00") && high.ends_with("99");
        let each = (low.parse::<u16>().ok()?..=high.parse().ok()?).map(|it| it.to_string());
        let classes = format!("[{}-{}]..", &low[..1], &high[..1]);
        return Some(if is_whole_classes { classes } else { Vec::from_iter(each).join("|") });
    }
    let list = value.trim_matches(['(', ')', '[', ']']).replace(" or ", ",").replace("||", ",");
    let words =
        Vec::from_iter(list.split([',', '|']).map(|it| it.trim().trim_matches(['"', '\''])));
    let is_list =
        words.len() > 1 && words.iter().all(|word| !word.is_empty() && !word.contains(' '));
    let wildcard = |text: &str| {
        Vec::from_iter(text.replace(".*", "*").split('*').map(regex::escape)).join(".*")
    };
    match is_list {
        true => Some(Vec::from_iter(words.into_iter().map(wildcard)).join("|")),
        false => value.contains('*').then(|| wildcard(value)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(text: &str) -> Option<String> {
        let checked = text.parse().and_then(|rule: Rule| rule.check(Format::OtlpProto));
        checked.err().map(|error| error.to_string())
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
            ("a=500-599", "'a=~[5-5]..'"),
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
