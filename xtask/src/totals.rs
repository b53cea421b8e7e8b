//! Adds up what the test programs print, and holds it against the list of known failures.

use std::collections::BTreeMap;
use std::fmt;

use crate::known_failures::{FILE, KnownFailure};

/// Which tests a run was meant to include.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Scope {
    /// So a known failure that was not run names no existing test.
    Everything,
    Some,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Passed,
    Failed,
    Ignored,
    /// This machine cannot run it.
    Skipped,
}

/// The results of all test programs so far.
pub struct Totals {
    known: Vec<KnownFailure>,
    scope: Scope,
    outcomes: BTreeMap<String, Outcome>,
    /// What each failed test has printed.
    messages: BTreeMap<String, String>,
    /// The test whose message is being printed.
    printing: Option<String>,
    skip_notices: Vec<String>,
    passed: usize,
    failed: usize,
    ignored: usize,
    /// How many programs have ended with an error, and how many have reported failed tests. A program
    /// that crashes reports nothing.
    programs_failed: usize,
    programs_with_failed_tests: usize,
}

impl Totals {
    pub fn new(known: Vec<KnownFailure>, scope: Scope) -> Self {
        Self {
            known,
            scope,
            outcomes: BTreeMap::new(),
            messages: BTreeMap::new(),
            printing: None,
            skip_notices: Vec::new(),
            passed: 0,
            failed: 0,
            ignored: 0,
            programs_failed: 0,
            programs_with_failed_tests: 0,
        }
    }

    /// Takes the next line that a test program or `cargo test` has printed.
    pub fn record(&mut self, line: &str) {
        if let Some(start) = line.find("SKIPPED ") {
            let test = line[start..].split(' ').nth(1).unwrap_or_default().trim_end_matches(':');
            self.outcomes.insert(test.into(), Outcome::Skipped);
            self.skip_notices.push(line[start..].to_owned());
        }
        let words: Vec<_> = line.split_whitespace().collect();
        match words[..] {
            ["test", "result:", verdict, passed, _, failed, _, ignored, ..] => {
                self.passed += passed.parse().unwrap_or(0);
                self.failed += failed.parse().unwrap_or(0);
                self.ignored += ignored.parse().unwrap_or(0);
                self.programs_with_failed_tests += usize::from(verdict == "FAILED.");
                self.printing = None;
            }
            ["----", test, .., "stdout", "----"] => {
                self.outcomes.insert(test.into(), Outcome::Failed);
                self.printing = Some(test.into());
            }
            _ if let Some(test) = &self.printing => {
                self.messages.entry(test.clone()).or_default().extend([line, "\n"]);
            }
            ["test", test, .., "FAILED"] => _ = self.outcomes.insert(test.into(), Outcome::Failed),
            ["test", test, .., "ok"] => {
                self.outcomes.entry(test.into()).or_insert(Outcome::Passed);
            }
            ["test", test, "...", word, ..] if word.starts_with("ignored") => {
                self.outcomes.insert(test.into(), Outcome::Ignored);
            }
            ["error:", "test" | "doctest", "failed,", ..] => self.record_failed_program(),
            _ => {}
        }
    }

    /// A test program has ended with an error.
    pub fn record_failed_program(&mut self) {
        self.programs_failed += 1;
    }

    /// Whether `cargo test` has named a test program as the reason why it failed.
    pub fn has_failed_program(&self) -> bool {
        self.programs_failed > 0
    }

    /// Whether the known failures, and nothing else, have failed.
    pub fn is_as_expected(&self) -> bool {
        self.failed == self.confirmed().count() && self.surprises().is_empty()
    }

    fn has_failed_as_listed(&self, known: &KnownFailure) -> bool {
        self.messages.get(&known.test).is_some_and(|message| message.contains(&known.message))
    }

    fn confirmed(&self) -> impl Iterator<Item = &KnownFailure> {
        self.known.iter().filter(|known| self.has_failed_as_listed(known))
    }

    /// A line for everything that the list does not predict.
    fn surprises(&self) -> Vec<String> {
        let is_listed = |test: &str| self.known.iter().any(|known| known.test == test);
        let failed = self.outcomes.iter().filter(|it| *it.1 == Outcome::Failed && !is_listed(it.0));
        let mut lines = Vec::from_iter(failed.map(|(test, _)| format!("FAILED {test}")));
        for known @ KnownFailure { test, message, .. } in &self.known {
            lines.extend(match self.outcomes.get(test) {
                Some(Outcome::Failed) if !self.has_failed_as_listed(known) => {
                    Some(format!("FAILED {test}, but not with \"{message}\" as {FILE} says"))
                }
                Some(Outcome::Passed) => Some(format!("FIXED {test}: remove it from {FILE}")),
                Some(Outcome::Ignored) => Some(format!("IGNORED {test}, although it is in {FILE}")),
                None if self.scope == Scope::Everything => {
                    Some(format!("NO SUCH TEST {test}, although it is in {FILE}"))
                }
                _ => None,
            });
        }
        if self.programs_failed > self.programs_with_failed_tests {
            lines.push("CRASHED a test program ended without a result".into());
        }
        lines
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for KnownFailure { test, journal_entry, .. } in self.confirmed() {
            writeln!(f, "known failure {test}: see {journal_entry}")?;
        }
        self.skip_notices.iter().chain(&self.surprises()).try_for_each(|it| writeln!(f, "{it}"))?;
        let (Self { passed, ignored, .. }, known) = (self, self.confirmed().count());
        let failed = self.failed.saturating_sub(known);
        write!(
            f,
            "in all: {passed} passed; {failed} failed; {known} known failures; {ignored} ignored"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::known_failures::parse;

    const KNOWN_FAILURE: &str = "test a ... FAILED
        ---- a stdout ----
        the script breaks reading_is_bounded: 4 times
        test result: FAILED. 3 passed; 1 failed; 0 ignored; 0 measured; 0 filtered out
        error: test failed, to rerun pass `--test scripted`\n";

    fn totals(output: &str, scope: Scope) -> Totals {
        let list =
            parse("a | breaks reading_is_bounded: | It reads again | journal/bugs/01.md").unwrap();
        let mut totals = Totals::new(list, scope);
        output.lines().for_each(|line| totals.record(line));
        totals
    }

    #[track_caller]
    fn assert_surprise(output: &str, line: &str) {
        let totals = totals(output, Scope::Everything);
        assert!(!totals.is_as_expected() && totals.to_string().contains(line), "{totals}");
    }

    #[test]
    fn totals_add_up_all_test_programs() {
        let others = "test a::b ... FAILED
            test result: FAILED. 3 passed; 1 failed; 0 ignored; 0 measured; 0 filtered out
            test c ... SKIPPED c: there is no tmux
            test result: ok. 4 passed; 0 failed; 2 ignored; 0 measured; 0 filtered out";
        let totals = totals(&[KNOWN_FAILURE, others].concat(), Scope::Everything);
        assert!(!totals.is_as_expected());
        assert_eq!(
            totals.to_string(),
            "known failure a: see journal/bugs/01.md\nSKIPPED c: there is no tmux\nFAILED a::b\n\
             in all: 10 passed; 1 failed; 1 known failures; 2 ignored"
        );
    }

    #[test]
    fn a_known_failure_must_fail_with_its_message() {
        assert!(totals(KNOWN_FAILURE, Scope::Everything).is_as_expected());
        assert_surprise(&KNOWN_FAILURE.replace("breaks", "breaks no_panic,"), "but not with");
        assert_surprise("test a ... ok", "FIXED a");
        assert_surprise("test a ... ignored", "IGNORED a");
    }

    #[test]
    fn a_known_failure_must_exist() {
        assert_surprise("test b ... ok", "NO SUCH TEST a");
        assert!(totals("test b ... ok", Scope::Some).is_as_expected());
    }

    #[test]
    fn a_known_failure_does_not_hide_a_crash() {
        assert_surprise(&[KNOWN_FAILURE, "error: test failed, to rerun"].concat(), "CRASHED");
    }
}
