//! Finds out which of the user's error rules match a trace, while its spans are written.

use etg_core::OutputCounts;
use etg_span::otlp::{Facts, Item};
use etg_span::{Format, Rule, Rules};

/// The rules that have matched a span of the current trace.
pub(crate) struct RuleMatches {
    format: Format,
    rules: Vec<(Rules, bool)>,
}

impl RuleMatches {
    pub fn new(format: Format, rules: &[Rule]) -> Self {
        let counted = rules.iter().take(OutputCounts::default().by_rule.0.len());
        Self { format, rules: counted.map(|rule| (Rules::only(rule), false)).collect() }
    }

    /// Takes in a line, or an OTLP span with its resource and scope.
    #[inline]
    pub fn add_item(&mut self, item: &[u8]) {
        match self.format {
            _ if self.rules.iter().all(|it| it.1) => {}
            Format::Lines => self.add_span(item),
            format => _ = Item::parse(format, item, None).inspect(|it| self.add_span(it.span)),
        }
    }

    /// Takes in a line, or an OTLP span alone.
    #[inline]
    pub fn add_span(&mut self, span: &[u8]) {
        for (rule, has_matched) in self.rules.iter_mut().filter(|it| !it.1) {
            *has_matched = match self.format {
                Format::Lines => rule.span_of(span).is_ok_and(|it| rule.is_error(it.tags)),
                format => Facts::of(format, span, Some(rule)).is_some_and(|it| it.is_error),
            };
        }
    }

    /// Ends the trace, and adds it to `counts`.
    pub fn end_trace(&mut self, counts: &mut OutputCounts) {
        for (place, (_, has_matched)) in self.rules.iter_mut().enumerate() {
            if std::mem::take(has_matched) {
                counts.by_rule.count(place);
            }
        }
    }
}
