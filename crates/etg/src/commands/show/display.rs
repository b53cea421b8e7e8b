//! What the steps of `etg show` share for drawing.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// Of a giant trace, about this much is held.
pub const HELD_BYTES_MAX: usize = 32 << 20;
/// Stream names are truncated to this length.
pub const NAME_CHARS_MAX: usize = 80;

/// Shown only on a terminal, and wiped when it is dropped.
pub fn progress_bar(what: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {bar:20.cyan/dim} {percent}%");
    let style = style.expect("the template is right").progress_chars("━╸─");
    let bar = ProgressBar::new(length).with_style(style).with_message(what);
    bar.with_finish(ProgressFinish::AndClear)
}
