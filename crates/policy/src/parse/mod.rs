//! From a Collector's configuration to [`Policies`].

mod locate;
mod node;
mod ottl;
mod policy;
mod variables;
mod yaml;

use std::collections::BTreeMap;
use std::time::Duration;

use etg_span::attribute::KeyFilter;
use unicode_normalization::{UnicodeNormalization, is_nfc};

pub use self::node::Refusal;
use self::node::{Node, Result};
use self::policy::Builder;
pub use self::policy::Note;
use crate::condition::Condition;
use crate::{Dialect, Policies};

/// The processor's settings that bear on which traces are kept.
const SETTINGS: [&str; 3] = ["policies", "decision_wait", "sample_on_first_match"];
/// Those that only tune the Collector's buffers and timers.
const TUNING: [&str; 10] = [
    "num_traces",
    "expected_new_traces_per_sec",
    "decision_cache",
    "block_on_overflow",
    "decision_wait_after_root_received",
    "drop_pending_traces_on_shutdown",
    "maximum_trace_size_bytes",
    "num_shards",
    "tail_storage",
    "sampling_strategy",
];
/// The entry by which a stored form says that it is in [`Dialect::Collector`].
const DIALECT: (&str, &str) = ("dialect", "collector");
const DECISION_WAIT_DEFAULT: Duration = Duration::from_secs(30);

/// What a configuration says.
#[derive(Clone, Debug)]
pub struct Parsed {
    /// The name of the processor, such as `tail_sampling/prod`.
    pub processor: String,
    /// Its policies.
    pub policies: Policies,
    /// What its user may not expect, in the order of the lines.
    pub notes: Vec<Note>,
    /// Those of the notes that name a probable mistake which cannot be seen in the file.
    pub warnings: Vec<Note>,
}

/// Reads the policies of a `tail_sampling` processor from `text`, which is YAML.
///
/// The `processor` must be named only if pipelines use several. `environment` is asked only for the variables that
/// bear on the policies, so the secrets in the rest of the file need not be set.
pub fn parse(
    text: &str,
    processor: Option<&str>,
    environment: &dyn Fn(&str) -> Option<String>,
) -> Result<Parsed> {
    let locate::Processor { name, settings, after, .. } = locate::processor(text, processor)?;
    settings.check_keys(&[&SETTINGS[..], &TUNING].concat())?;
    let kept = SETTINGS.iter().filter_map(|&key| {
        let name = Node { line: settings.line, content: node::Content::Text(key.into()) };
        Some((name, settings.get(key)?.clone()))
    });
    let kept = Node { line: settings.line, content: node::Content::Map(kept.collect()) };
    let kept = variables::resolved(&kept, environment)?;
    let (policies, mut notes) = build(&kept, Dialect::Collector)?;
    let mut warnings = Vec::new();
    note_decomposed_texts(&kept, &mut warnings);
    notes.extend(warnings.clone());
    let mut note = |text| notes.push(Note { line: settings.line, text });
    let unused = Vec::from_iter(TUNING.into_iter().filter(|key| settings.get(key).is_some()));
    if !unused.is_empty() {
        note(format!(
            "etg has no use for {}, as it judges every trace, and judges it whole",
            unused.join(", ")
        ));
    }
    if !after.is_empty() {
        note(format!(
            "the policies see spans after {}; keep those processors in a Collector in front of etg",
            after.join(", ")
        ));
    }
    notes.sort();
    notes.dedup();
    Ok(Parsed { processor: name, policies, notes, warnings })
}

/// Notes each value in `node` that is not in Unicode's composed form (NFC). Programs nearly always send that form, and
/// values are compared byte by byte, as in the Collector.
fn note_decomposed_texts(node: &Node, notes: &mut Vec<Note>) {
    match &node.content {
        node::Content::Text(text) if !is_nfc(text) => {
            let text = format!(
                "{text:?} is not in Unicode's usual form (NFC), so it misses spans that have the same letters in that \
                 form; write \"{}\" unless your spans have it so",
                String::from_iter(text.nfc())
            );
            notes.push(Note { line: node.line, text });
        }
        node::Content::List(items) => items.iter().for_each(|it| note_decomposed_texts(it, notes)),
        _ => {
            let compared = node.entries().filter(|it| it.0 != "name");
            compared.for_each(|it| note_decomposed_texts(it.1, notes));
        }
    }
}

/// `settings` has no variables left.
fn build(settings: &Node, dialect: Dialect) -> Result<(Policies, Vec<Note>)> {
    let mut builder = Builder::new(dialect);
    let list = builder.policies(settings)?;
    let Builder { conditions, limits, notes, .. } = builder;
    let mut source = BTreeMap::from_iter(settings.entries().map(|(key, it)| (key, it.to_json())));
    source.remove(DIALECT.0);
    source.extend(conditions.needs_dialect.then(|| (DIALECT.0, DIALECT.1.into())));
    let policies = Policies {
        list,
        filter: KeyFilter::new(conditions.keys.iter().map(|(key, _)| key.as_bytes())),
        reads_context: conditions.of_spans.iter().any(Condition::reads_context),
        conditions,
        limits,
        stops_at_first_match: settings.flag("sample_on_first_match")?,
        decision_wait: settings.duration("decision_wait")?.unwrap_or(DECISION_WAIT_DEFAULT),
        source: serde_json::Value::from_iter(source).to_string(),
    };
    Ok((policies, notes))
}

/// A `stored` form without the entry that names its dialect. A file of policies gives the same in every version of a store.
pub fn without_dialect(stored: &str) -> String {
    stored.replacen(&format!("{:?}:{:?},", DIALECT.0, DIALECT.1), "", 1)
}

impl Policies {
    /// The policies that have this [stored form](Self::stored), or why there are none.
    pub fn from_stored(stored: &str) -> std::result::Result<Self, String> {
        Self::read(stored, None)
    }

    /// The same, but in this `dialect`, whichever they were stored in.
    pub fn from_stored_in(stored: &str, dialect: Dialect) -> std::result::Result<Self, String> {
        Self::read(stored, Some(dialect))
    }

    fn read(stored: &str, dialect: Option<Dialect>) -> std::result::Result<Self, String> {
        let json: serde_json::Value =
            serde_json::from_str(stored).map_err(|error| error.to_string())?;
        let own = if json[DIALECT.0] == DIALECT.1 { Dialect::Collector } else { Dialect::First };
        Self::of_json(&json, dialect.unwrap_or(own)).map_err(|refusal| refusal.to_string())
    }

    pub(crate) fn of_json(settings: &serde_json::Value, dialect: Dialect) -> Result<Self> {
        Ok(build(&Node::from_json(settings), dialect)?.0)
    }
}
