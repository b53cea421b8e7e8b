//! The conditions of the OpenTelemetry Transformation Language that tail samplers use.
//!
//! ```text
//! condition  = term { "or" term }
//! term       = factor { "and" factor }
//! factor     = "not" factor | operand [ comparison operand ]
//! operand    = path [ "-" path ] | literal | enum | function | "(" operand ")" | "(" condition ")"
//! ```
//!
//! A comparison has a path on one side and a constant on the other.

use std::cmp::Ordering::{self, Equal, Greater, Less};
use std::sync::LazyLock;

use etg_conventions::Value;
use etg_span::attribute::ValueTest;
use regex::Regex;

use crate::condition::{Condition, Conditions, Field};
use crate::dialect::{Argument, Check};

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
const COMPARISONS: [&str; 6] = ["==", "!=", ">=", "<=", ">", "<"];
/// Each ordering operator, with the outcomes that it accepts as written, and with its sides swapped.
const ORDERINGS: [(&str, &[Ordering], &[Ordering]); 4] = [
    (">", &[Greater], &[Less]),
    (">=", &[Greater, Equal], &[Less, Equal]),
    ("<", &[Less], &[Greater]),
    ("<=", &[Less, Equal], &[Greater, Equal]),
];
const WORKAROUND: &str =
    "have a `transform` processor set an attribute where the condition holds, and test that";
const UNLIKE_TYPES: &str = "as in the Collector, values of different types are never equal, less or greater; compare \
    `end_time - start_time` with a `Duration(\"1s\")`, a name with a string, and a kind or a code with a number";

type Result<T> = std::result::Result<T, String>;

/// Where a value comes from.
#[derive(Clone)]
enum Path {
    Span(String),
    Event(String),
    Resource(String),
    Field(Field, Type),
}

/// The type of a field or a constant. In OTTL, values of different types are never equal, and have no order.
#[derive(Clone, Copy, PartialEq)]
enum Type {
    Text,
    Number,
    Duration,
    Bool,
}

enum Operand {
    Path(Path),
    /// A function's result, or a condition in parentheses.
    Truth(Condition),
    Nil,
    Bool(bool),
    Text(String),
    /// A duration is in nanoseconds.
    Number(Value<'static>, Type),
}

impl Operand {
    fn constant_type(&self) -> Option<Type> {
        match self {
            Self::Bool(_) => Some(Type::Bool),
            Self::Text(_) => Some(Type::Text),
            Self::Number(_, of) => Some(*of),
            Self::Path(_) | Self::Truth(_) | Self::Nil => None,
        }
    }

    /// Whether this is a path whose value cannot have the type of `constant`. An attribute may be anything but a duration.
    fn is_unlike(&self, constant: &Self) -> bool {
        match (self, constant.constant_type()) {
            (Self::Path(Path::Field(_, own)), Some(other)) => *own != other,
            (Self::Path(_), other) => other == Some(Type::Duration),
            _ => false,
        }
    }
}

/// Parses a condition on a span, or on one of its events. Adds to `notes` what its user may not expect.
pub fn parse(
    text: &str,
    is_of_event: bool,
    conditions: &mut Conditions,
    notes: &mut Vec<&'static str>,
) -> Result<Condition> {
    static TOKEN: LazyLock<Regex> = LazyLock::new(|| {
        let token = r#"(?s)"(\\.|[^\\"])*"|[-+]?[0-9]*\.?[0-9][0-9A-Za-z]*|[A-Za-z][0-9A-Za-z_.]*|[=!<>]=|\S"#;
        Regex::new(token).expect("the pattern is valid")
    });
    let tokens = Vec::from_iter(TOKEN.find_iter(text).map(|it| it.as_str()));
    let mut parser = Parser { tokens: &tokens, is_of_event, conditions, notes, depth: 0 };
    let condition = parser.condition()?;
    match parser.tokens.first() {
        Some(token) => Err(format!("`{token}` is not supported here; {WORKAROUND}")),
        None => Ok(condition),
    }
}

struct Parser<'a> {
    tokens: &'a [&'a str],
    is_of_event: bool,
    conditions: &'a mut Conditions,
    notes: &'a mut Vec<&'static str>,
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
        // OTTL settles literals before it runs, so `f() or true` holds even where `f` fails.
        let decisive = joint == "or";
        let is_literal =
            |it: &Condition, wanted| matches!(*it, Condition::Literal(truth) if truth == wanted);
        if parts.iter().any(|it| is_literal(it, decisive)) && self.conditions.follow_collector() {
            return Ok(Condition::Literal(decisive));
        }
        parts.retain(|it| !is_literal(it, !decisive));
        Ok(if parts.len() > 1 {
            join(parts)
        } else {
            parts.pop().unwrap_or(Condition::Literal(!decisive))
        })
    }

    fn nested<T>(&mut self, inner: fn(&mut Self) -> Result<T>) -> Result<T> {
        self.depth += 1;
        if self.depth >= DEPTH_MAX {
            return Err(format!("it is nested over {DEPTH_MAX} deep"));
        }
        inner(self).inspect(|_| self.depth -= 1)
    }

    fn factor(&mut self) -> Result<Condition> {
        match self.take("not") {
            true => Ok(self.nested(Self::factor)?.negated_if(true)),
            false => self.comparison(),
        }
    }

    /// What follows an opening parenthesis. It is a condition if it has an operator of one.
    fn parenthesized(&mut self) -> Result<Operand> {
        let mut open = 1;
        let mut inside = self.tokens.iter().take_while(|&&it| {
            open += i32::from(it == "(") - i32::from(it == ")");
            open > 0
        });
        let inner =
            match inside.any(|it| COMPARISONS.contains(it) || ["and", "or", "not"].contains(it)) {
                true => Operand::Truth(self.condition()?),
                false => self.operand()?,
            };
        self.expect(")").map(|()| inner)
    }

    fn comparison(&mut self) -> Result<Condition> {
        let left = self.operand()?;
        let Some(operator) = COMPARISONS.into_iter().find(|it| self.take(it)) else {
            return match left {
                Operand::Truth(condition) => Ok(condition),
                Operand::Bool(truth) => Ok(Condition::Literal(truth)),
                _ => Err("compare the value with one of == != > >= < <=".into()),
            };
        };
        let (is_swapped, right) =
            (!matches!(left, Operand::Path(_) | Operand::Truth(_)), self.operand()?);
        let ordering = ORDERINGS
            .iter()
            .find(|it| it.0 == operator)
            .map(|it| if is_swapped { it.2 } else { it.1 });
        let sides = if is_swapped { (right, left) } else { (left, right) };
        if sides.0.is_unlike(&sides.1) && self.conditions.follow_collector() {
            self.notes.push(UNLIKE_TYPES);
            return Ok(Condition::Any(Vec::new()).negated_if(operator == "!="));
        }
        let holds = match (sides, ordering) {
            ((Operand::Path(path), Operand::Number(bound, _)), ways) => {
                let mut test = ValueTest::Compares(ways.unwrap_or(&[Equal]), bound);
                if let Some(ways) = ways
                    && !matches!(path, Path::Field(..))
                    && self.conditions.follow_collector()
                {
                    test = ValueTest::Any(vec![test, Check::IsInfinite(ways).into()]);
                }
                self.test(path, test)
            }
            ((Operand::Path(path), Operand::Text(text)), None) => {
                let test = self.conditions.equal_to(&text);
                self.test(path, test)
            }
            ((Operand::Path(path), Operand::Bool(truth)), None) => {
                self.test(path, ValueTest::Is(truth.to_string()))
            }
            ((Operand::Path(path), Operand::Nil), None) => {
                let exists = if self.conditions.follow_collector() {
                    Check::IsNotNil.into()
                } else {
                    ValueTest::Exists
                };
                self.test(path, exists).negated_if(true)
            }
            ((Operand::Truth(condition), Operand::Bool(truth)), None) => {
                condition.negated_if(!truth)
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
        Ok(holds.negated_if(operator == "!="))
    }

    fn test(&mut self, path: Path, test: ValueTest) -> Condition {
        match path {
            Path::Span(key) => Condition::OfSpan(self.conditions.keyed(&key, test)),
            Path::Event(key) => Condition::OfEvent(self.conditions.keyed(&key, test)),
            Path::Resource(key) => self.conditions.of_resource(&key, test),
            Path::Field(field, _) => Condition::Field(field, test),
        }
    }

    fn operand(&mut self) -> Result<Operand> {
        if self.tokens.first().is_some_and(|it| it.starts_with('"')) {
            return self.string().map(Operand::Text);
        } else if self.take("(") {
            return self.nested(Self::parenthesized);
        }
        let token = self.next()?;
        let constant = ENUMS
            .iter()
            .find(|it| it.0 == token)
            .map(|it| it.1)
            .or(token.parse().ok())
            .map(Value::from);
        match (token, constant.or_else(|| Value::from(token).number().map(Value::from))) {
            (_, Some(number)) => Ok(Operand::Number(number, Type::Number)),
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
                Ok(Operand::Number(
                    i64::try_from(duration.as_nanos()).unwrap_or(i64::MAX).into(),
                    Type::Duration,
                ))
            }
            "IsMatch" | "HasPrefix" | "HasSuffix" => {
                let path = self.next().and_then(|token| self.path(token))?;
                let text = self.expect(",").and_then(|()| self.string())?;
                self.search(name, path, text).map(Operand::Truth)
            }
            _ => Err(format!(
                "the function `{name}` is not supported, only IsMatch, HasPrefix, HasSuffix, IsRootSpan and Duration are; {WORKAROUND}"
            )),
        }
    }

    /// A call of the function `name`, which looks for `text` in the value at `path`.
    fn search(&mut self, name: &str, path: Path, text: String) -> Result<Condition> {
        let (pattern, argument) = match name {
            "HasPrefix" => (format!("^{}", regex::escape(&text)), Argument::IsScalar),
            "HasSuffix" => (format!("{}$", regex::escape(&text)), Argument::IsScalar),
            _ => (text, Argument::HasNoText),
        };
        let needs_scalar = argument == Argument::IsScalar;
        let check = if needs_scalar { Check::ScalarMatches } else { Check::TextMatches };
        let test = self.conditions.pattern(&pattern, check)?;
        let mut holds = self.test(path.clone(), test);
        if !self.conditions.follow_collector() {
            return Ok(holds);
        }
        let is_such = match path {
            Path::Resource(key) => self.conditions.argument_of_resource(&key, argument),
            // Only an attribute's number stands for its text.
            Path::Field(_, of) if needs_scalar && of != Type::Text => {
                holds = Condition::Literal(false);
                Condition::Literal(false)
            }
            _ => self.test(path, Check::Argument(argument).into()),
        };
        Ok(Condition::Call { holds: holds.into(), fails: is_such.negated_if(needs_scalar).into() })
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
            ("span", "name") => Path::Field(Field::Name, Type::Text),
            ("span", "kind") => Path::Field(Field::Kind, Type::Number),
            ("span", "status.code") => Path::Field(Field::StatusCode, Type::Number),
            ("span", "status.message") => Path::Field(Field::StatusMessage, Type::Text),
            ("spanevent", "name") => Path::Field(Field::EventName, Type::Text),
            ("scope" | "instrumentation_scope", "name") => {
                Path::Field(Field::ScopeName, Type::Text)
            }
            ("span", "end_time" | "end_time_unix_nano") if self.take("-") => {
                self.expect(&token.replace("end_", "start_"))?;
                Path::Field(
                    Field::DurationNanos,
                    if rest == "end_time" { Type::Duration } else { Type::Number },
                )
            }
            _ => return Err(format!("`{token}` is not supported; {WORKAROUND}")),
        })
    }

    fn key(&mut self) -> Result<String> {
        let key = self.expect("[").and_then(|()| self.string())?;
        self.expect("]").map(|()| key)
    }
}
