//! How the commands read spans whose large resources they look at only in part.

use etg_core::Format;
use etg_otlp::KEYS_IN_LINES;
use etg_store::Abridger;
use etg_trace::DECISIVE_KEYS;

/// Keeps all that a line or a call tree shows, and the attributes with `more_keys`.
pub fn abridger(input: Format, more_keys: impl IntoIterator<Item = String>) -> Abridger {
    let keys = KEYS_IN_LINES.into_iter().chain(DECISIVE_KEYS).map(String::from);
    let keys = Vec::from_iter(keys.chain(more_keys));
    Abridger::new(move |level, fields| etg_otlp::abridge(input, level, fields, &keys))
}
