//! An error rule, compiled.

use crate::attribute::{Attribute, AttributeTest, ValueTest, parse_i64};

/// The test of an error rule. Producers format one value in several ways, so a text also stands for its *plain form*, which has no
/// spaces or tabs at its end and no fraction of zeros: `503 ` and `503.0` both stand for `503`.
#[derive(Clone, Debug)]
pub struct RuleTest {
    test: AttributeTest,
    is_negated: bool,
}

impl RuleTest {
    pub fn new(key: &str, test: ValueTest) -> Self {
        Self { is_negated: matches!(test, ValueTest::Not(_)), test: AttributeTest::new(key, test) }
    }

    /// The keys of the attributes that it tests.
    pub fn keys(&self) -> impl Iterator<Item = &str> {
        self.test.keys()
    }

    /// Whether an attribute with one of its keys and this `value` makes a span an error.
    pub fn passes(&self, value: Attribute<'_>) -> bool {
        let passes = self.test.passes(value);
        match value {
            // Either form can match, and so a negated test needs both to differ.
            Attribute::Text(text @ [.., b' ' | b'\t' | b'0']) if passes == self.is_negated => {
                let plain = plain_form(text);
                if plain == text { passes } else { self.test.passes(Attribute::Text(plain)) }
            }
            _ => passes,
        }
    }
}

fn plain_form(text: &[u8]) -> &[u8] {
    let blanks = text.iter().rev().take_while(|it| b" \t".contains(it)).count();
    let text = &text[..text.len() - blanks];
    let zeros = text.iter().rev().take_while(|&&it| it == b'0').count();
    match &text[..text.len() - zeros] {
        [whole @ .., b'.'] if zeros > 0 && parse_i64(whole).is_some() => whole,
        _ => text,
    }
}

#[cfg(test)]
mod tests {
    use crate::Rules;

    #[test]
    fn a_fraction_of_zeros_and_blanks_at_the_end_change_no_value() {
        for (test, negation) in
            [("=~5..", "!~5.."), ("=503", "!=503"), ("=5xx", "!=5xx"), (">=500", "<500")]
        {
            for value in ["503", "503.0", "503.000", "503 ", "503.0 \t"] {
                let is_error = |test| {
                    let rules = Rules::new(&[format!("code{test}").parse().unwrap()]);
                    rules.is_error(format!("a=b&code={value}").as_bytes())
                };
                assert!(is_error(test) && !is_error(negation), "{test} on '{value}'");
            }
        }
        let rules = Rules::new(&["a=~5..|x|1\\.0".parse().unwrap()]);
        assert!(rules.is_error(b"a=1.0"));
        for tags in ["a=503.10", "a=5030", "a=x.0", "a=503.", "error=1 "] {
            assert!(!rules.is_error(tags.as_bytes()), "{tags}");
        }
    }
}
