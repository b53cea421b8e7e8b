//! Reports mistakes in flags, in one line and without secrets.

use std::process::ExitCode;

use clap::error::ErrorKind;

use crate::log;

/// Reports a usage error in one line, and returns the exit code for it.
pub fn report(error: &clap::Error) -> ExitCode {
    if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand {
        error.exit();
    }
    log::fatal(&format!("error: {}; see --help", in_one_line(error)));
    ExitCode::from(2)
}

/// Condenses clap's error to one line, without its usage text.
pub fn in_one_line(error: &clap::Error) -> String {
    let text = without_credentials(&error.to_string());
    let paragraphs = text.trim_start_matches("error: ").split("\n\n");
    let paragraphs = paragraphs.filter(|p| !p.starts_with("Usage") && !p.starts_with("For"));
    let sentences: Vec<_> =
        paragraphs.map(|p| p.split_whitespace().collect::<Vec<_>>().join(" ")).collect();
    sentences.join("; ")
}

/// Hides the credentials in URLs. clap quotes an invalid value, and a URL may be invalid precisely
/// because it has a secret before its `@`.
fn without_credentials(text: &str) -> String {
    let word = |word: &str| match (word.split_once("://"), word.rsplit_once('@')) {
        (Some((scheme, _)), Some((_, rest))) => format!("{scheme}://...@{rest}"),
        (None, Some((_, rest))) => {
            format!("{}...@{rest}", if word.starts_with('\'') { "'" } else { "" })
        }
        _ => word.to_owned(),
    };
    text.split(' ').map(word).collect::<Vec<_>>().join(" ")
}
