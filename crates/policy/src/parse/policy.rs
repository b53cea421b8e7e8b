//! Reads each type of policy, and puts its meaning into words.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use etg_span::attribute::ValueTest;

use super::node::{Content, Node, Result, advice};
use super::ottl;
use crate::Policy;
use crate::condition::{Condition, Conditions, Field};
use crate::dialect::{Check, Dialect};
use crate::evidence::CONDITIONS_MAX;
use crate::model::{Draw, Limit, Test};
use crate::trigger::Trigger;

/// Reads the block of a policy's settings.
type Read = fn(&mut Builder, &Node) -> Result<Reading>;

/// Each type of policy, with its settings.
const TYPES: [(&str, &[&str], Read); 17] = [
    ("always_sample", &[], |_, _| Ok((Test::ALWAYS, "it has any span".into()))),
    ("status_code", &["status_codes"], Builder::status_code),
    ("latency", &["threshold_ms", "upper_threshold_ms"], Builder::latency),
    ("probabilistic", &["sampling_percentage", "hash_salt"], Builder::probabilistic),
    (
        "string_attribute",
        &["key", "values", "enabled_regex_matching", "cache_max_size", "invert_match"],
        Builder::string_attribute,
    ),
    (
        "numeric_attribute",
        &["key", "min_value", "max_value", "invert_match"],
        Builder::numeric_attribute,
    ),
    ("boolean_attribute", &["key", "value", "invert_match"], Builder::boolean_attribute),
    ("span_count", &["min_spans", "max_spans"], Builder::span_count),
    ("trace_state", &["key", "values"], Builder::trace_state),
    ("trace_flags", &[], Builder::trace_flags),
    ("ottl_condition", &["span", "spanevent", "error_mode"], Builder::ottl_condition),
    ("rate_limiting", &["spans_per_second", "burst_capacity"], |it, block| {
        it.limit(block, "spans")
    }),
    ("bytes_limiting", &["bytes_per_second", "burst_capacity"], |it, block| {
        it.limit(block, "bytes")
    }),
    ("and", &["and_sub_policy"], |it, block| it.all(block, "and_sub_policy")),
    ("drop", &["drop_sub_policy"], |it, block| it.all(block, "drop_sub_policy")),
    ("not", &["not_sub_policy"], Builder::not),
    (
        "composite",
        &["max_total_spans_per_second", "policy_order", "composite_sub_policy", "rate_allocation"],
        Builder::composite,
    ),
];
const STATUS_CODES: [&str; 3] = ["UNSET", "OK", "ERROR"];

/// Something in a configuration that is honoured, but may not be what its user expects.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
pub struct Note {
    /// The line, from 1.
    pub line: usize,
    /// What to know.
    pub text: String,
}

/// A test, and which traces pass it in words.
type Reading = (Test, String);

#[derive(Default)]
pub struct Builder {
    pub conditions: Conditions,
    pub limits: Vec<Limit>,
    pub notes: Vec<Note>,
    /// The conditions that ask for an error alone.
    rare: BTreeSet<usize>,
    /// Whether the policy that is being read lies within a `drop`, and within an odd number of `not`s.
    drops: bool,
    is_negated: bool,
    /// Within a `composite`: the tests by which its sub-policies so far fail with `error_mode: propagate`. That ends the composite.
    failures: Option<Vec<Test>>,
}

impl Builder {
    pub fn new(dialect: Dialect) -> Self {
        Self { conditions: Conditions::new(dialect), ..Self::default() }
    }

    pub fn policies(&mut self, settings: &Node) -> Result<Vec<Policy>> {
        let mut list = Vec::<Policy>::new();
        for node in non_empty(settings.list("policies")?, settings, "policies")? {
            let name = node.required_text("name")?;
            if list.iter().any(|it| it.name == name) {
                return Err(node.refusal(format!("two policies are named `{name}`; rename one")));
            }
            let drops = node.get("type").and_then(Node::as_text) == Some("drop");
            self.drops = drops;
            let (test, meaning) = self.policy(node).map_err(|mut refusal| {
                refusal.problem.insert_str(0, &format!("policy `{name}`: "));
                refusal
            })?;
            if matches!(test, Test::Not(_)) && node.text("type")? != Some("not") {
                self.note(node, "an inverted policy keeps every trace without a match, and vetoes nothing; to leave traces out, use `drop`");
            }
            if drops {
                self.note(node, "an error trace that this drops is not exported, but is still stored and shown on the page");
            } else if test.has_limit() {
                self.note(node, "unlike in the Collector, this limit thins no error traces: all are kept and exported; to thin them, use --export-limit or a `drop` policy");
            }
            let triggers = if drops {
                Vec::new()
            } else {
                Trigger::all_of(&test, &|it| self.rare.contains(&it))
            };
            list.push(Policy { name: name.into(), drops, meaning, test, triggers });
        }
        Ok(list)
    }

    fn policy(&mut self, node: &Node) -> Result<Reading> {
        let (kind, names) = (node.required_text("type")?, TYPES.map(|it| it.0));
        let Some((_, settings, read)) = TYPES.iter().find(|it| it.0 == kind) else {
            let problem = format!("the type `{kind}` is not supported; {}", advice(kind, &names));
            return Err(node.get("type").unwrap_or(node).refusal(problem));
        };
        if node.get(kind).is_none() && !settings.is_empty() {
            return Err(node.refusal(format!(
                "add a block `{kind}:`, with {} indented below it",
                settings[0]
            )));
        }
        for (key, value) in node.entries().filter(|it| !["name", "type", kind].contains(&it.0)) {
            if settings.contains(&key) {
                return Err(
                    value.refusal(format!("indent `{key}` so that it is in the block `{kind}`"))
                );
            }
            self.note(value, format!("`{key}` has no effect in a policy of the type `{kind}`"));
        }
        let empty = Node { line: node.line, content: Content::Null };
        let block = node.get(kind).unwrap_or(&empty);
        block.check_keys(settings)?;
        read(self, block)
    }

    fn sub_policy(&mut self, node: &Node) -> Result<Reading> {
        if node.text("type")? == Some("drop") {
            return Err(node.refusal("`drop` cannot be part of another policy; move it to the list `policies`, or use `not`"));
        }
        self.policy(node)
    }

    fn note(&mut self, node: &Node, text: impl Into<String>) {
        self.notes.push(Note { line: node.line, text: text.into() });
    }

    fn some_span(&mut self, block: &Node, condition: Condition) -> Result<Test> {
        let too_many = || {
            block.refusal(format!("there are over {CONDITIONS_MAX} tests of spans or of resources; join those of one key into one list of values"))
        };
        self.conditions.add(condition).map(Test::SomeSpan).ok_or_else(too_many)
    }

    fn status_code(&mut self, block: &Node) -> Result<Reading> {
        let (codes, mut tests) = (block.texts("status_codes")?, Vec::new());
        for &(code, node) in non_empty(&codes, block, "status_codes")? {
            let unknown =
                || node.refusal(format!("there is no status `{code}`; write OK, ERROR or UNSET"));
            let number = STATUS_CODES.iter().position(|it| *it == code).ok_or_else(unknown)?;
            tests.push(ValueTest::equal_to((number as i64).into()));
            if code == "UNSET" {
                self.note(node, "nearly every trace has a span with the status UNSET");
            }
        }
        if codes.iter().all(|it| it.0 == "ERROR") {
            self.rare.insert(self.conditions.of_spans.len());
        }
        let test = self.some_span(block, Condition::Field(Field::StatusCode, any_of(tests)))?;
        Ok((
            test,
            format!("a span has the status {}", joined(codes.iter().map(|it| it.0.into()), " or ")),
        ))
    }

    fn latency(&mut self, block: &Node) -> Result<Reading> {
        let (above, at_most) = (block.count("threshold_ms")?, block.count("upper_threshold_ms")?);
        let upper = if at_most > 0 { format!(" and at most {at_most} ms") } else { String::new() };
        Ok((
            Test::Lasts(self.range(block, above + 1, at_most)),
            format!("it lasts over {above} ms{upper}"),
        ))
    }

    fn span_count(&mut self, block: &Node) -> Result<Reading> {
        let (min, max) = (block.count("min_spans")?, block.count("max_spans")?);
        let count = if max > 0 { format!("{min} to {max}") } else { format!("at least {min}") };
        Ok((Test::Spans(self.range(block, min, max)), format!("it has {count} spans")))
    }

    /// A `max` of 0 is no bound.
    fn range(&mut self, block: &Node, min: u64, max: u64) -> RangeInclusive<u64> {
        let range = min..=if max == 0 { u64::MAX } else { max };
        if range.is_empty() {
            self.note(block, "no trace lies between these bounds");
        }
        range
    }

    fn probabilistic(&mut self, block: &Node) -> Result<Reading> {
        let percent = block.percent("sampling_percentage")?;
        let draw = Draw::new(block.text("hash_salt")?.unwrap_or_default(), percent);
        Ok((Test::Drawn(draw), format!("it is among {}% of IDs", percent.min(100.0))))
    }

    /// The list `values`. A chart may well render it empty.
    fn values<'n>(&mut self, block: &'n Node) -> Result<Vec<(&'n str, &'n Node)>> {
        let values = block.texts("values")?;
        if values.is_empty() {
            self.note(block, "`values` is empty, so no span matches");
        }
        Ok(values)
    }

    fn string_attribute(&mut self, block: &Node) -> Result<Reading> {
        let (values, are_patterns) = (self.values(block)?, block.flag("enabled_regex_matching")?);
        let mut tests = Vec::new();
        for &(value, node) in &values {
            if are_patterns {
                let test = self.conditions.pattern(value, Check::ScalarMatches);
                tests.push(test.map_err(|problem| node.refusal(problem))?);
                continue;
            } else if value.contains(".*") || value.contains(".+") || value.starts_with('^') {
                self.note(node, format!("{value:?} is compared as it stands; for a pattern, set `enabled_regex_matching`"));
            }
            tests.push(self.conditions.equal_to(value));
        }
        if are_patterns
            && values.len() > 1
            && let Some(joined) = self.conditions.any_pattern(values.iter().map(|it| it.0))
        {
            tests = vec![joined];
        }
        let not_empty = ValueTest::Not(ValueTest::Is(String::new()).into());
        let values = alternatives(values.iter().map(|it| format!("{:?}", it.0)));
        let words =
            format!("{} {values}", if are_patterns { "contains the pattern" } else { "is" });
        let any = any_of(tests);
        let of_span = ValueTest::All(vec![any.clone(), not_empty]);
        // The Collector passes over an empty string in a span, but searches that of a resource.
        let of_resource =
            if are_patterns && self.conditions.follow_collector() { any } else { of_span.clone() };
        self.attribute(block, [of_span, of_resource], &words)
    }

    fn numeric_attribute(&mut self, block: &Node) -> Result<Reading> {
        let (min, max) = (block.integer("min_value")?, block.integer("max_value")?);
        let (at_least, at_most) = (ValueTest::at_least(min.into()), ValueTest::at_most(max.into()));
        // The Collector takes a bound of 0 for none.
        let (test, words) =
            match (min, max) {
                (0, 0) => return Err(block.refusal(
                    "give a `min_value` or a `max_value` other than 0, which stands for no bound",
                )),
                (_, 0) => (at_least, format!("is at least {min}")),
                (0, _) => (at_most, format!("is at most {max}")),
                _ => (ValueTest::All(vec![at_least, at_most]), format!("is from {min} to {max}")),
            };
        self.attribute(block, [test.clone(), test], &words)
    }

    fn boolean_attribute(&mut self, block: &Node) -> Result<Reading> {
        let value = block.flag("value")?;
        let test = ValueTest::Is(value.to_string());
        self.attribute(block, [test.clone(), test], &format!("is {value}"))
    }

    /// The test that the attribute `key` of some span or resource passes its test, or that of none if it is inverted.
    fn attribute(
        &mut self,
        block: &Node,
        [of_span, of_resource]: [ValueTest; 2],
        words: &str,
    ) -> Result<Reading> {
        let key = block.required_text("key")?;
        let of_span = self.conditions.keyed(key, of_span);
        let others = joined(of_span.test.keys().filter(|it| *it != key).map(String::from), ", ");
        let key_words = if others.is_empty() { key.into() } else { format!("{key} (or {others})") };
        let either =
            vec![self.conditions.of_resource(key, of_resource), Condition::OfSpan(of_span)];
        let test = self.some_span(block, Condition::Any(either))?;
        Ok(match block.flag("invert_match")? {
            true => (Test::Not(test.into()), format!("no {key_words} {words}")),
            false => (test, format!("{key_words} {words}")),
        })
    }

    fn trace_state(&mut self, block: &Node) -> Result<Reading> {
        let (key, values) = (block.required_text("key")?, self.values(block)?);
        let values = Vec::from_iter(values.iter().map(|it| it.0.to_owned()));
        let words = format!("a tracestate has {key}={}", alternatives(values.iter().cloned()));
        Ok((self.some_span(block, Condition::TraceState(key.into(), values))?, words))
    }

    fn trace_flags(&mut self, block: &Node) -> Result<Reading> {
        let condition = Condition::Field(Field::IsSampled, ValueTest::equal_to(1.into()));
        Ok((self.some_span(block, condition)?, "a span has the flag `sampled`".into()))
    }

    fn ottl_condition(&mut self, block: &Node) -> Result<Reading> {
        let mode = block.get("error_mode").and_then(Node::as_text).unwrap_or_default();
        let propagates =
            mode.eq_ignore_ascii_case("propagate") && self.conditions.follow_collector();
        let (mut conditions, mut of_events, mut words) = (Vec::new(), Vec::new(), Vec::new());
        for (key, subject, list) in
            [("span", "a span", &mut conditions), ("spanevent", "an event", &mut of_events)]
        {
            for item in block.list(key)? {
                let text =
                    item.as_text().ok_or_else(|| item.refusal("put this condition in quotes"))?;
                let mut notes = Vec::new();
                let condition =
                    ottl::parse(text, key == "spanevent", &mut self.conditions, &mut notes)
                        .map_err(|problem| {
                            item.refusal(format!("in `{}`: {problem}", text.trim()))
                        })?;
                notes.into_iter().for_each(|it| self.note(item, it));
                list.push(if propagates {
                    condition
                } else {
                    Condition::OnFailure(false, condition.into())
                });
                words.push(format!(
                    "{subject} has {}",
                    Vec::from_iter(text.split_whitespace()).join(" ")
                ));
            }
        }
        if !of_events.is_empty() {
            conditions.push(Condition::SomeEvent(Condition::Any(of_events).into()));
        }
        non_empty(&conditions, block, "span")?;
        let any = Condition::Any(conditions);
        let test =
            if propagates { self.propagating(block, any) } else { self.some_span(block, any) };
        Ok((test?, words.join(", or ")))
    }

    /// The test for a `condition` with `error_mode: propagate`.
    ///
    /// The Collector stops at the first span for which the condition holds or fails. If it fails, the whole policy neither keeps nor
    /// drops the trace. So for a trace with spans of both kinds, the verdict depends on their order of arrival. Here a trace is
    /// kept if it would be in some order.
    fn propagating(&mut self, block: &Node, condition: Condition) -> Result<Test> {
        if self.failures.is_some() {
            let fails = self.failing(block, condition.clone())?;
            let holds = self.some_span(block, condition.clone())?;
            self.failures
                .get_or_insert_default()
                .push(Test::All(vec![fails, Test::Not(holds.into())]));
        }
        if self.is_negated {
            return self.some_span(block, Condition::OnFailure(true, condition.into()));
        }
        let holds = self.some_span(block, condition.clone())?;
        if !self.drops {
            return Ok(holds);
        }
        Ok(Test::All(vec![holds, Test::Not(self.failing(block, condition)?.into())]))
    }

    /// The test that `condition` fails for some span.
    fn failing(&mut self, block: &Node, condition: Condition) -> Result<Test> {
        let never_holds = Condition::All(vec![condition, Condition::Literal(false)]);
        self.some_span(block, Condition::OnFailure(true, never_holds.into()))
    }

    /// `unit` is `spans` or `bytes`.
    fn limit(&mut self, block: &Node, unit: &str) -> Result<Reading> {
        let per_second = block.count(&format!("{unit}_per_second"))?;
        if let Some(burst) = block.get("burst_capacity") {
            self.note(
                burst,
                "`burst_capacity` has no effect, as a limit holds on average in each window",
            );
        }
        self.limits.push(Limit { per_second: per_second as f64, counts_bytes: unit == "bytes" });
        Ok((
            Test::Within(self.limits.len() - 1),
            format!("it fits in {per_second} {unit} a second"),
        ))
    }

    fn all(&mut self, block: &Node, key: &str) -> Result<Reading> {
        let mut parts = Vec::<Reading>::new();
        for node in non_empty(block.list(key)?, block, key)? {
            let known = self.failures.as_ref().map_or(0, Vec::len);
            let part = self.sub_policy(node)?;
            // A part can fail only if the trace has passed those before it. A limit is not asked twice, and counts as passed.
            let before = parts.iter().map(|it| &it.0).filter(|it| !it.has_limit());
            for failure in self.failures.iter_mut().flatten().skip(known) {
                *failure = Test::All(before.clone().cloned().chain([failure.clone()]).collect());
            }
            parts.push(part);
        }
        parts.sort_by_key(|(test, _)| test.has_limit());
        let (tests, words): (_, Vec<_>) = parts.into_iter().unzip();
        let words =
            if words.len() == 1 { words.concat() } else { format!("({})", words.join(") and (")) };
        Ok((Test::All(tests), words))
    }

    fn not(&mut self, block: &Node) -> Result<Reading> {
        let inner = block
            .get("not_sub_policy")
            .ok_or_else(|| block.refusal("`not_sub_policy` is missing; add it"))?;
        self.is_negated ^= true;
        let (test, words) = self.sub_policy(inner)?;
        self.is_negated ^= true;
        Ok((Test::Not(test.into()), format!("not ({words})")))
    }

    fn composite(&mut self, block: &Node) -> Result<Reading> {
        let total = block.count("max_total_spans_per_second")? as f64;
        let nodes = non_empty(block.list("composite_sub_policy")?, block, "composite_sub_policy")?;
        let names = Vec::from_iter(
            nodes.iter().map(|node| node.get("name").and_then(Node::as_text).unwrap_or_default()),
        );
        let mut rates = vec![total / nodes.len() as f64; nodes.len()];
        for allocation in block.list("rate_allocation")? {
            allocation.check_keys(&["policy", "percent"])?;
            let (name, percent) =
                (allocation.required_text("policy")?, allocation.percent("percent")?);
            match names.iter().position(|it| *it == name) {
                Some(place) if percent > 0.0 => rates[place] = total * percent.min(100.0) / 100.0,
                Some(_) => self.note(allocation, "a percentage of 0 stands for an equal share"),
                None => self.note(
                    allocation,
                    format!("no sub-policy is named `{name}`, so this has no effect"),
                ),
            }
        }
        let order = block.texts("policy_order")?;
        if !order.iter().filter_map(|it| names.iter().position(|name| *name == it.0)).is_sorted() {
            self.note(order[0].1, "as in the Collector, `policy_order` has no effect, and sub-policies count in the order of their list");
        }
        let (mut parts, mut all_words) = (Vec::new(), Vec::new());
        let outer = self.failures.replace(Vec::new());
        for (node, per_second) in nodes.iter().zip(rates) {
            let unfailed = self.failures.iter().flatten().map(|it| Test::Not(it.clone().into()));
            let unfailed = Vec::from_iter(unfailed);
            let (mut test, words) = self.sub_policy(node)?;
            if !unfailed.is_empty() {
                test = Test::All([unfailed, vec![test]].concat());
            }
            self.limits.push(Limit { per_second, counts_bytes: false });
            parts.push((test, self.limits.len() - 1));
            all_words.push(format!("({words}) up to {per_second:.0} spans a second"));
        }
        self.failures = outer;
        Ok((Test::First(parts), all_words.join(", else ")))
    }
}

fn non_empty<'a, T>(items: &'a [T], block: &Node, key: &str) -> Result<&'a [T]> {
    if items.is_empty() {
        Err(block.refusal(format!("`{key}` is empty; give it at least one entry")))
    } else {
        Ok(items)
    }
}

fn any_of(mut tests: Vec<ValueTest>) -> ValueTest {
    if tests.len() == 1 { tests.remove(0) } else { ValueTest::Any(tests) }
}

fn alternatives(words: impl ExactSizeIterator<Item = String>) -> String {
    if words.len() == 0 { "one of no values".into() } else { joined(words, " or ") }
}

fn joined(words: impl Iterator<Item = String>, joint: &str) -> String {
    Vec::from_iter(words).join(joint)
}
