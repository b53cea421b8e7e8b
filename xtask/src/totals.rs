//! Reads each test's result from its output, and holds the results against the list of known failures.

use std::fmt;

use crate::known_failures::{FILE, KnownFailure};

/// A failure's output is cut to so many lines from its beginning, and as many from its end.
const LINES_SHOWN: usize = 40;
const LINE_CHARS_MAX: usize = 2000;

/// Which tests a run was meant to include.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Scope {
    /// So a known failure that was not run names no existing test.
    Everything,
    Some,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    Passed,
    Failed,
    /// Its process ended without a result, or contradicted that result with its exit code.
    Crashed,
    Ignored,
    /// This machine cannot run it, or cannot run a part of it.
    Skipped,
}

pub struct TestResult {
    name: String,
    full_name: String,
    outcome: Outcome,
    output: String,
}

impl TestResult {
    /// Takes the exit code and the `output` of a process that was to run the one test `name`.
    pub fn new(name: &str, full_name: &str, has_succeeded: bool, output: String) -> Self {
        let summary = output.rsplit_once("test result: ").map_or("", |(_, summary)| summary);
        let outcome = match has_succeeded {
            true if summary.starts_with("ok. 1 passed;") => {
                if skip_notices(&output).next().is_some() {
                    Outcome::Skipped
                } else {
                    Outcome::Passed
                }
            }
            true if summary.starts_with("ok. 0 passed; 0 failed; 1 ignored;") => Outcome::Ignored,
            false if summary.starts_with("FAILED. 0 passed; 1 failed;") => Outcome::Failed,
            _ => Outcome::Crashed,
        };
        Self { name: name.into(), full_name: full_name.into(), outcome, output }
    }

    /// What a failed test has printed itself, without the output of the processes that it started.
    fn message(&self) -> &str {
        let heading = format!("---- {} stdout ----\n", self.name);
        let rest = self.output.split_once(&heading).map_or("", |(_, rest)| rest);
        rest.rsplit_once("\nfailures:\n").map_or(rest, |(message, _)| message)
    }
}

fn skip_notices(output: &str) -> impl Iterator<Item = &str> {
    output.lines().filter_map(|line| Some(&line[line.find("SKIPPED ")?..]))
}

/// The results of all tests so far.
pub struct Totals {
    known: Vec<KnownFailure>,
    scope: Scope,
    results: Vec<TestResult>,
}

impl Totals {
    pub fn new(known: Vec<KnownFailure>, scope: Scope) -> Self {
        Self { known, scope, results: Vec::new() }
    }

    /// Adds `result`, and describes it in one line. If the list does not predict it, its whole output follows.
    pub fn record(&mut self, result: TestResult) -> String {
        let test = &result.full_name;
        let description = match (self.surprise(&result), result.outcome) {
            (Some(surprise), _) => format!("{surprise}\n{}", result.output),
            (None, Outcome::Passed) => format!("ok {test}"),
            (None, Outcome::Failed | Outcome::Crashed) => format!("known failure {test}"),
            (None, Outcome::Ignored | Outcome::Skipped) => format!("skipped {test}"),
        };
        self.results.push(result);
        description
    }

    pub fn result_count(&self) -> usize {
        self.results.len()
    }

    /// How many tests have passed, how many results the list does not predict, and how many tests did not run in full.
    /// A known failure is in none of the three.
    pub fn counts(&self) -> (usize, usize, usize) {
        let expected = || self.results.iter().filter(|result| self.surprise(result).is_none());
        let count = |outcome| expected().filter(|result| result.outcome == outcome).count();
        let skipped = count(Outcome::Skipped) + count(Outcome::Ignored);
        (count(Outcome::Passed), self.surprises().count(), skipped)
    }

    fn entry(&self, result: &TestResult) -> Option<&KnownFailure> {
        self.known.iter().find(|known| known.test == result.name)
    }

    /// A line about `result`, unless the list predicts it.
    fn surprise(&self, result: &TestResult) -> Option<String> {
        let test = &result.full_name;
        match (result.outcome, self.entry(result)) {
            (Outcome::Crashed, _) => Some(format!("CRASHED {test}")),
            (Outcome::Failed, None) => Some(format!("FAILED {test}")),
            (Outcome::Failed, Some(KnownFailure { message, .. })) => {
                (!result.message().contains(message))
                    .then(|| format!("FAILED {test}, but not with \"{message}\" as {FILE} says"))
            }
            (Outcome::Passed, Some(_)) => Some(format!("FIXED {test}: remove it from {FILE}")),
            (Outcome::Ignored, Some(_)) => {
                Some(format!("IGNORED {test}, although it is in {FILE}"))
            }
            (Outcome::Passed | Outcome::Ignored, None) | (Outcome::Skipped, _) => None,
        }
    }

    /// A line for everything that the list does not predict.
    fn surprises(&self) -> impl Iterator<Item = String> {
        let is_missing = |known: &&KnownFailure| {
            self.scope == Scope::Everything && self.results.iter().all(|it| it.name != known.test)
        };
        let missing = self.known.iter().filter(is_missing);
        let missing =
            missing.map(|it| format!("NO SUCH TEST {}, although it is in {FILE}", it.test));
        self.results.iter().filter_map(|result| self.surprise(result)).chain(missing)
    }
}

/// The known failures and the skipped tests, then the message of each other failure, then a line for each surprise.
impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let failures = self
            .results
            .iter()
            .filter(|it| matches!(it.outcome, Outcome::Failed | Outcome::Crashed));
        let (known, new): (Vec<_>, Vec<_>) = failures.partition(|it| self.surprise(it).is_none());
        for KnownFailure { test, journal_entry, .. } in known.iter().filter_map(|it| self.entry(it))
        {
            writeln!(f, "known failure {test}: see {journal_entry}")?;
        }
        let mut notices = self.results.iter().flat_map(|result| skip_notices(&result.output));
        notices.try_for_each(|notice| writeln!(f, "{notice}"))?;
        for result in new {
            writeln!(f, "\n---- {} ----", result.full_name)?;
            let message = Some(result.message()).filter(|it| !it.is_empty());
            write_shortened(f, message.unwrap_or(&result.output))?;
        }
        writeln!(f)?;
        self.surprises().try_for_each(|line| writeln!(f, "{line}"))?;
        writeln!(f, "{} known failures, as {FILE} predicts", known.len())
    }
}

/// One long message must not push the other failures out of the end of a log.
fn write_shortened(f: &mut fmt::Formatter<'_>, text: &str) -> fmt::Result {
    let lines = Vec::from_iter(text.trim().lines());
    let left_out = LINES_SHOWN..lines.len().saturating_sub(LINES_SHOWN);
    for (number, line) in lines.iter().enumerate() {
        if !left_out.contains(&number) {
            writeln!(f, "{line:.LINE_CHARS_MAX$}")?;
        } else if number == left_out.start {
            writeln!(f, "[{} lines are left out here, and printed in full above]", left_out.len())?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::known_failures::parse;

    const PASSED: &str =
        "test result: ok. 1 passed; 0 failed; 0 ignored; 0 measured; 9 filtered out";
    const IGNORED: &str =
        "test result: ok. 0 passed; 0 failed; 1 ignored; 0 measured; 9 filtered out";
    const KNOWN_MESSAGE: &str = "the script breaks reading_is_bounded: 4 times";

    fn result(name: &str, has_succeeded: bool, output: &str) -> TestResult {
        TestResult::new(name, &format!("sim/lib::{name}"), has_succeeded, output.into())
    }

    fn failure(name: &str, message: &str) -> TestResult {
        let summary =
            "test result: FAILED. 0 passed; 1 failed; 0 ignored; 0 measured; 9 filtered out";
        result(
            name,
            false,
            &format!("---- {name} stdout ----\n{message}\n\nfailures:\n    {name}\n\n{summary}"),
        )
    }

    fn totals(results: impl IntoIterator<Item = TestResult>, scope: Scope) -> Totals {
        let list =
            parse("a | breaks reading_is_bounded: | It reads again | journal/bugs/01.md").unwrap();
        let mut totals = Totals::new(list, scope);
        results.into_iter().for_each(|result| drop(totals.record(result)));
        totals
    }

    #[track_caller]
    fn assert_surprise(result: TestResult, line: &str) {
        let totals = totals([result], Scope::Everything);
        assert!(totals.counts().1 > 0 && totals.to_string().contains(line), "{totals}");
    }

    #[test]
    fn totals_add_up_all_tests_and_show_the_message_of_a_new_failure() {
        let results = [
            failure("a", KNOWN_MESSAGE),
            failure("a::b", "2 is not 3"),
            result("c", true, &format!("test c ... SKIPPED c: there is no tmux\n{PASSED}")),
            result("d", true, IGNORED),
            result("e", true, PASSED),
        ];
        let totals = totals(results, Scope::Everything);
        assert_eq!(totals.counts(), (1, 1, 2));
        assert_eq!(
            totals.to_string(),
            "known failure a: see journal/bugs/01.md\nSKIPPED c: there is no tmux\n\n\
             ---- sim/lib::a::b ----\n2 is not 3\n\nFAILED sim/lib::a::b\n\
             1 known failures, as known-failures.txt predicts\n"
        );
    }

    #[test]
    fn a_known_failure_must_fail_with_its_message() {
        assert_eq!(totals([failure("a", KNOWN_MESSAGE)], Scope::Everything).counts(), (0, 0, 0));
        assert_surprise(
            failure("a", &KNOWN_MESSAGE.replace("breaks", "breaks no_panic,")),
            "but not with",
        );
        assert_surprise(result("a", true, PASSED), "FIXED sim/lib::a");
        assert_surprise(result("a", true, IGNORED), "IGNORED sim/lib::a");
    }

    #[test]
    fn a_known_failure_must_exist() {
        assert_surprise(result("b", true, PASSED), "NO SUCH TEST a");
        assert_eq!(totals([result("b", true, PASSED)], Scope::Some).counts(), (1, 0, 0));
    }

    #[test]
    fn a_known_failure_does_not_hide_a_crash() {
        assert_surprise(
            result("a", false, &format!("---- a stdout ----\n{KNOWN_MESSAGE}")),
            "CRASHED",
        );
    }

    #[test]
    fn a_process_that_has_run_no_test_or_fails_after_its_test_has_not_passed() {
        assert_eq!(result("b", true, "").outcome, Outcome::Crashed);
        assert_eq!(
            result("b", true, &PASSED.replace("1 passed", "0 passed")).outcome,
            Outcome::Crashed
        );
        assert_eq!(result("b", false, PASSED).outcome, Outcome::Crashed);
    }
}
