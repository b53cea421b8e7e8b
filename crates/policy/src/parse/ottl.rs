//! The conditions of the OpenTelemetry Transformation Language that tail samplers use.
//!
//! ```text
//! condition  = term { "or" term }
//! term       = factor { "and" factor }
//! factor     = "not" factor | "(" condition ")" | operand [ comparison operand ]
//! operand    = path [ "-" path ] | literal | enum | function
//! ```
//!
//! A comparison has a path on one side and a constant on the other.

use std::cmp::Ordering::{self, Equal, Greater, Less};
use std::sync::LazyLock;

use etg_conventions::Value;
use etg_span::attribute::ValueTest;
use regex::Regex;

use crate::condition::{Condition, Conditions, Field};

const DEPTH_MAX: usize = 32;
const ENUMS: [(&str, i64); 9] = [
    ("STATUS_CODE_UNSET", 0),
    ("STATUS_CODE_OK", 1),
    ("STATUS_CODE_ERROR", 2),
    ("SPAN_KIND_UNSPECIFIED", 0),
    ("SPAN_KIND_INTERNAL", 1),
    ("SPAN_KIND_SERVER", 2),
    ("SPAN_KIND_CLIENT", 3),
    ("SPAN_KIND_PRODUCER", 4),
    ("SPAN_KIND_CONSUMER", 5),
];
/// Each ordering operator, with the outcomes that it accepts as written, and with its sides swapped.
const ORDERINGS: [(&str, &[Ordering], &[Ordering]); 4] = [
    (">", &[Greater], &[Less]),
    (">=", &[Greater, Equal], &[Less, Equal]),
    ("<", &[Less], &[Greater]),
    ("<=", &[Less, Equal], &[Greater, Equal]),
];
const WORKAROUND: &str =
    "have a `transform` processor set an attribute where the condition holds, and test that";

type Result<T> = std::result::Result<T, String>;

/// Where a value comes from.
enum Path {
    Span(String),
    Event(String),
    Resource(String),
    Field(Field),
}

enum Operand {
    Path(Path),
    /// A function's result.
    Truth(Condition),
    Nil,
    Bool(bool),
    Text(String),
    Number(Value<'static>),
}

/// Parses a condition on a span, or on one of its events.
pub fn parse(text: &str, is_of_event: bool, conditions: &mut Conditions) -> Result<Condition> {
    static TOKEN: LazyLock<Regex> = LazyLock::new(|| {
        let token = r#"(?s)"(\\.|[^\\"])*"|[-+]?[0-9]*\.?[0-9][0-9A-Za-z]*|[A-Za-z][0-9A-Za-z_.]*|[=!<>]=|\S"#;
        Regex::new(token).expect("the pattern is valid")
    });
    let tokens = Vec::from_iter(TOKEN.find_iter(text).map(|it| it.as_str()));
    let mut parser = Parser { tokens: &tokens, is_of_event, conditions, depth: 0 };
    let condition = parser.condition()?;
    match parser.tokens.first() {
        Some(token) => Err(format!("`{token}` is not supported here; {WORKAROUND}")),
        None if is_of_event => Ok(Condition::SomeEvent(condition.into())),
        None => Ok(condition),
    }
}

struct Parser<'a> {
    tokens: &'a [&'a str],
    is_of_event: bool,
    conditions: &'a mut Conditions,
    depth: usize,
}

impl<'a> Parser<'a> {
    fn take(&mut self, token: &str) -> bool {
        self.tokens.first() == Some(&token) && self.next().is_ok()
    }

    fn next(&mut self) -> Result<&'a str> {
        self.tokens.split_off_first().copied().ok_or_else(|| "it ends too early".into())
    }

    fn expect(&mut self, token: &str) -> Result<()> {
        let found = self.next()?;
        if found == token { Ok(()) } else { Err(format!("write `{token}` in place of `{found}`")) }
    }

    fn condition(&mut self) -> Result<Condition> {
        self.series("or", Condition::Any, |it| it.series("and", Condition::All, Self::factor))
    }

    fn series(
        &mut self,
        joint: &str,
        join: fn(Vec<Condition>) -> Condition,
        part: fn(&mut Self) -> Result<Condition>,
    ) -> Result<Condition> {
        let mut parts = vec![part(self)?];
        while self.take(joint) {
            parts.push(part(self)?);
        }
        Ok(if parts.len() == 1 { parts.remove(0) } else { join(parts) })
    }

    fn factor(&mut self) -> Result<Condition> {
        self.depth += 1;
        let condition = if self.depth > DEPTH_MAX {
            return Err(format!("it is nested over {DEPTH_MAX} deep"));
        } else if self.take("not") {
            Condition::Not(self.factor()?.into())
        } else if self.take("(") {
            self.condition().and_then(|inner| self.expect(")").map(|()| inner))?
        } else {
            self.comparison()?
        };
        self.depth -= 1;
        Ok(condition)
    }

    fn comparison(&mut self) -> Result<Condition> {
        let left = self.operand()?;
        let Some(operator) =
            ["==", "!=", ">=", "<=", ">", "<"].into_iter().find(|it| self.take(it))
        else {
            return match left {
                Operand::Truth(condition) => Ok(condition),
                Operand::Bool(truth) => {
                    Ok(if truth { Condition::All(Vec::new()) } else { Condition::Any(Vec::new()) })
                }
                _ => Err("compare the value with one of == != > >= < <=".into()),
            };
        };
        let (is_swapped, right) =
            (!matches!(left, Operand::Path(_) | Operand::Truth(_)), self.operand()?);
        let ordering = ORDERINGS
            .iter()
            .find(|it| it.0 == operator)
            .map(|it| if is_swapped { it.2 } else { it.1 });
        let negated_if =
            |is_negated, it: Condition| if is_negated { Condition::Not(it.into()) } else { it };
        let holds = match (if is_swapped { (right, left) } else { (left, right) }, ordering) {
            ((Operand::Path(path), Operand::Number(bound)), ways) => {
                self.test(path, ValueTest::Compares(ways.unwrap_or(&[Equal]), bound))
            }
            ((Operand::Path(path), Operand::Text(text)), None) => {
                self.test(path, ValueTest::Is(text))
            }
            ((Operand::Path(path), Operand::Bool(truth)), None) => {
                self.test(path, ValueTest::Is(truth.to_string()))
            }
            ((Operand::Path(path), Operand::Nil), None) => {
                negated_if(true, self.test(path, ValueTest::Exists))
            }
            ((Operand::Truth(condition), Operand::Bool(truth)), None) => {
                negated_if(!truth, condition)
            }
            (_, Some(_)) => {
                return Err(format!(
                    "`{operator}` is supported only between a path and a number; {WORKAROUND}"
                ));
            }
            _ => {
                return Err(format!(
                    "`{operator}` is supported only between a path and a constant; {WORKAROUND}"
                ));
            }
        };
        Ok(negated_if(operator == "!=", holds))
    }

    fn test(&mut self, path: Path, test: ValueTest) -> Condition {
        match path {
            Path::Span(key) => Condition::OfSpan(self.conditions.keyed(&key, test)),
            Path::Event(key) => Condition::OfEvent(self.conditions.keyed(&key, test)),
            Path::Resource(key) => self.conditions.of_resource(&key, test),
            Path::Field(field) => Condition::Field(field, test),
        }
    }

    fn operand(&mut self) -> Result<Operand> {
        if self.tokens.first().is_some_and(|it| it.starts_with('"')) {
            return self.string().map(Operand::Text);
        }
        let token = self.next()?;
        let constant = ENUMS
            .iter()
            .find(|it| it.0 == token)
            .map(|it| it.1)
            .or(token.parse().ok())
            .map(Value::from);
        match (token, constant.or_else(|| Value::from(token).number().map(Value::from))) {
            (_, Some(number)) => Ok(Operand::Number(number)),
            ("nil", _) => Ok(Operand::Nil),
            ("true" | "false", _) => Ok(Operand::Bool(token == "true")),
            ("'", _) => Err("OTTL's strings need double quotes".into()),
            _ if self.take("(") => {
                self.function(token).and_then(|it| self.expect(")").map(|()| it))
            }
            _ => self.path(token).map(Operand::Path),
        }
    }

    fn string(&mut self) -> Result<String> {
        let token = self.next()?;
        // Go's escapes, as far as configurations use them, are those of JSON.
        serde_json::from_str(token).map_err(|_| {
            format!("`{token}` is no valid string; use double quotes, and double each backslash")
        })
    }

    fn function(&mut self, name: &str) -> Result<Operand> {
        match name {
            "IsRootSpan" => {
                Ok(Operand::Truth(Condition::Field(Field::IsRoot, ValueTest::equal_to(1.into()))))
            }
            "Duration" => {
                let duration = humantime::parse_duration(&self.string()?)
                    .map_err(|error| error.to_string())?;
                Ok(Operand::Number(i64::try_from(duration.as_nanos()).unwrap_or(i64::MAX).into()))
            }
            "IsMatch" | "HasPrefix" | "HasSuffix" => {
                let path = self.next().and_then(|token| self.path(token))?;
                let text = self.expect(",").and_then(|()| self.string())?;
                let pattern = match name {
                    "HasPrefix" => format!("^{}", regex::escape(&text)),
                    "HasSuffix" => format!("{}$", regex::escape(&text)),
                    _ => text,
                };
                let test = self.conditions.pattern(&pattern)?;
                Ok(Operand::Truth(self.test(path, test)))
            }
            _ => Err(format!(
                "the function `{name}` is not supported, only IsMatch, HasPrefix, HasSuffix, IsRootSpan and Duration are; {WORKAROUND}"
            )),
        }
    }

    fn path(&mut self, token: &str) -> Result<Path> {
        let own_context = if self.is_of_event { "spanevent" } else { "span" };
        let contexts = ["span", "resource", "scope", "instrumentation_scope", own_context];
        let named = token.split_once('.').filter(|(context, _)| contexts.contains(context));
        let (context, rest) = named.unwrap_or((own_context, token));
        Ok(match (context, rest) {
            ("span", "attributes") => Path::Span(self.key()?),
            ("spanevent", "attributes") => Path::Event(self.key()?),
            ("resource", "attributes") => Path::Resource(self.key()?),
            ("span", "name") => Path::Field(Field::Name),
            ("span", "kind") => Path::Field(Field::Kind),
            ("span", "status.code") => Path::Field(Field::StatusCode),
            ("span", "status.message") => Path::Field(Field::StatusMessage),
            ("spanevent", "name") => Path::Field(Field::EventName),
            ("scope" | "instrumentation_scope", "name") => Path::Field(Field::ScopeName),
            ("span", "end_time" | "end_time_unix_nano") if self.take("-") => self
                .expect(&token.replace("end_", "start_"))
                .map(|()| Path::Field(Field::DurationNanos))?,
            _ => return Err(format!("`{token}` is not supported; {WORKAROUND}")),
        })
    }

    fn key(&mut self) -> Result<String> {
        let key = self.expect("[").and_then(|()| self.string())?;
        self.expect("]").map(|()| key)
    }
}
