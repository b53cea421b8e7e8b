//! The progress bar of a trial.

use indicatif::{ProgressBar, ProgressStyle};

pub fn show_step(progress: &ProgressBar, step: &'static str) {
    show(progress, "{spinner} {prefix}: {wide_msg}", step);
}

pub fn show_spans(progress: &ProgressBar, step: &'static str) {
    show(progress, "{spinner} {prefix}: {bar:20} {human_pos:>11} spans, {wide_msg}", step);
}

fn show(progress: &ProgressBar, template: &str, step: &'static str) {
    progress.set_style(ProgressStyle::with_template(template).expect("the templates are valid"));
    progress.set_message(step);
}
