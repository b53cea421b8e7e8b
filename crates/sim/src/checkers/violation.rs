//! What a checker reports.

use std::fmt;

/// A broken promise.
#[derive(Debug, PartialEq, Eq)]
pub struct Violation {
    /// The checker that noticed.
    pub checker: &'static str,
    /// What it saw.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.checker, self.detail)
    }
}

/// A checker's name, and the function that judges evidence of type `E`.
pub type Checker<E> = (&'static str, fn(&E) -> Result<(), String>);

/// The first objection of any of `checkers`.
pub fn first_violation<E>(checkers: &[Checker<E>], evidence: &E) -> Result<(), Violation> {
    checkers.iter().try_for_each(|&(checker, check)| {
        check(evidence).map_err(|detail| Violation { checker, detail })
    })
}

pub fn ensure(holds: bool, detail: impl FnOnce() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(detail()) }
}
