//! What the checkers report.

use std::fmt;

/// The promises that a run has broken.
#[derive(Debug, PartialEq, Eq)]
pub struct Violation {
    /// Every checker that objects, so that a known failure cannot hide another.
    pub checkers: Vec<&'static str>,
    /// What the first of them saw.
    pub detail: String,
}

impl Violation {
    pub(crate) fn new(checker: &'static str, detail: String) -> Self {
        Self { checkers: vec![checker], detail }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.checkers.join(", "), self.detail)
    }
}

/// A checker's name, and the function that judges evidence of type `E`.
pub type Checker<E> = (&'static str, fn(&E) -> Result<(), String>);

/// The objections of all `checkers`.
pub fn judge<E>(checkers: &[Checker<E>], evidence: &E) -> Result<(), Violation> {
    combine(
        checkers
            .iter()
            .map(|&(name, check)| check(evidence).map_err(|detail| Violation::new(name, detail))),
    )
}

/// The objections in all `verdicts`, with the detail of the first.
pub fn combine(verdicts: impl IntoIterator<Item = Result<(), Violation>>) -> Result<(), Violation> {
    let violations = verdicts.into_iter().filter_map(Result::err);
    let combined = violations.reduce(|mut first, next| {
        first.checkers.extend(next.checkers);
        first
    });
    combined.map_or(Ok(()), Err)
}

pub fn ensure(holds: bool, detail: impl FnOnce() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(detail()) }
}
