//! Refuses error rules that would miss the spans which they seem to ask for.

use anyhow::{Result, anyhow};
use etg_span::{Format, Rule};
use tracing::warn;

/// Fails for the first of the `rules` that cannot do what it says. One that the store has `already` only gets a
/// warning, so that the command which has made the store still starts it.
pub fn check(rules: &[Rule], already: &[Rule], input: Format) -> Result<()> {
    for rule in rules {
        match rule.check(input) {
            Ok(()) => {}
            Err(error) if already.contains(rule) => {
                warn!("replace the store's error rule '{rule}' with `etg reconfigure`: {error}");
            }
            Err(error) => return Err(anyhow!("--error-rule '{rule}' is refused: {error}")),
        }
    }
    Ok(())
}
