//! The flags that say which traces without an error are kept.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use etg_core::{Settings, Version};
use etg_policy::{Dialect, Note, Parsed, Policies, without_dialect};
use etg_span::Format;
use etg_status::words::sanitize;
use serde_json::{Value, json};

use super::senders::{MillisOrOff, millis_or_off};
use super::time::format_millis;
use super::values::{Setting, Values};

/// The names of the policies that the two simple flags stand for.
const SLOW: &str = "keep-slower-than";
const PERCENT: &str = "keep-percent";
/// The settings that share the one stored list of policies, in the order of that list.
pub const SETTINGS: [Setting; 3] =
    [Setting::Policies, Setting::KeepSlowerThan, Setting::KeepPercent];
/// Every plan has the policies, and so do several calls for each window.
const STORED_BYTES_MAX: usize = 64 << 10;
/// A name or a meaning is cut off after this many characters.
const SHOWN_CHARS_MAX: usize = 2_000;

#[derive(clap::Args)]
pub struct PolicyFlags {
    /// Also keep the traces that the `tail_sampling` processor in this OpenTelemetry Collector's configuration would
    /// keep. They are the class `sampled`. `none` removes all policies, also those of the two --keep flags
    #[arg(long, value_name = "FILE")]
    policies: Option<PathBuf>,
    /// The processor of --policies, if there are several, as in tail_sampling/prod
    #[arg(long, value_name = "NAME", requires = "policies")]
    processor: Option<String>,
    /// Also keep the traces that last longer than this [default: off]
    #[arg(long, value_name = "TIME", value_parser = millis_or_off)]
    keep_slower_than: Option<MillisOrOff>,
    /// Also keep this share of all traces [default: 0]
    #[arg(long, value_name = "PERCENT", value_parser = percent)]
    keep_percent: Option<f64>,
}

fn percent(text: &str) -> Result<f64, &'static str> {
    let number = text.trim_end_matches('%').parse().ok();
    number.filter(|it| (0.0..=100.0).contains(it)).ok_or("write a number from 0 to 100")
}

/// Reads the policies in a Collector's configuration.
pub fn read(path: &Path, processor: Option<&str>) -> Result<Parsed> {
    let file = path.display();
    let bytes = fs::read(path).with_context(|| format!("cannot read {file}"))?;
    let text = decoded(&bytes).filter(|it| !it.contains('\0')).with_context(|| {
        format!("{file} is neither UTF-8, nor UTF-16 with a byte-order mark; save it as UTF-8")
    })?;
    let parsed = etg_policy::parse(&text, processor, &|name| std::env::var(name).ok())
        .map_err(|refusal| anyhow!("{file}, {}", shown(&refusal.to_string())))?;
    for Note { line, text } in &parsed.warnings {
        eprintln!("warning: {file}, line {line}: {}", shown(text));
    }
    Ok(parsed)
}

/// The text of a YAML file. As in the Collector, it is UTF-8 unless a byte-order mark says UTF-16.
fn decoded(bytes: &[u8]) -> Option<String> {
    let unit = match bytes {
        [0xff, 0xfe, ..] => u16::from_le_bytes,
        [0xfe, 0xff, ..] => u16::from_be_bytes,
        _ => return String::from_utf8(bytes.into()).ok(),
    };
    let (pairs, []) = bytes.as_chunks() else { return None };
    String::from_utf16(&Vec::from_iter(pairs.iter().copied().map(unit))).ok()
}

/// Some `text` of such a file, fit for a terminal.
pub fn shown(text: &str) -> String {
    sanitize(text, SHOWN_CHARS_MAX)
}

impl PolicyFlags {
    /// Adds the settings that are given, in the form of [`split`].
    pub fn add_to(&self, values: &mut Values) -> Result<()> {
        match &self.policies {
            Some(path) if path == Path::new("none") => split(None, values)?,
            Some(path) => {
                let (file, mut parts) = (read(path, self.processor.as_deref())?, Values::default());
                split(Some(file.policies.stored()), &mut parts)?;
                let is_named = |it| it == Setting::Policies || !parts.items(it).is_empty();
                values.0.extend(parts.only(is_named).0);
            }
            None => {}
        }
        // The stored form has every number as text.
        if let Some(millis) = self.keep_slower_than {
            let policy = millis.map(
                |it| json!({"name": SLOW, "type": "latency", "latency": {"threshold_ms": it.to_string()}}),
            );
            values.set(Setting::KeepSlowerThan, policy.as_slice());
        }
        if let Some(percent) = self.keep_percent {
            let policy = json!({"name": PERCENT, "type": "probabilistic", "probabilistic": {"sampling_percentage": percent.to_string()}});
            values.set(Setting::KeepPercent, (percent > 0.0).then_some(policy).as_slice());
        }
        Ok(())
    }
}

/// Adds the three settings in the `stored` policies. The value of a simple flag is the list of the policies that have
/// its name, and that of `--policies` is all the rest. The dialect is no setting, as it follows from the store's version.
pub fn split(stored: Option<&str>, values: &mut Values) -> Result<()> {
    let stored = stored.map(without_dialect);
    let mut rest = stored.as_deref().map_or(Ok(json!({"policies": []})), serde_json::from_str)?;
    let list = list_in(&mut rest)?;
    for (setting, name) in [(Setting::KeepSlowerThan, SLOW), (Setting::KeepPercent, PERCENT)] {
        values.set(setting, Vec::from_iter(list.extract_if(.., |it| it["name"] == name)));
    }
    values.set(Setting::Policies, rest);
    Ok(())
}

fn list_in(stored: &mut Value) -> Result<&mut Vec<Value>> {
    stored["policies"].as_array_mut().context("the stored policies are no list")
}

/// The inverse of [`split`], in the dialect of a new store. Fails for policies that cannot work.
pub fn join(values: &Values, input: Format, has_table: bool) -> Result<Option<String>> {
    let mut settings: Value = values.read(Setting::Policies)?;
    let list = list_in(&mut settings)?;
    list.extend_from_slice(values.items(Setting::KeepSlowerThan));
    list.extend_from_slice(values.items(Setting::KeepPercent));
    if list.is_empty() {
        return Ok(None);
    }
    ensure!(input != Format::Lines, "sampling policies need OTLP, and the input is lines");
    let policies = Policies::from_stored_in(&settings.to_string(), Dialect::Collector)
        .map_err(|why| anyhow!(shown(&why)))?;
    if let Some(limited) = policies.list().iter().find(|it| it.has_limit() && !has_table) {
        anyhow::bail!(
            "the policy `{}` limits a rate, which needs a reach in time; give --reach-time",
            shown(&limited.name)
        );
    }
    ensure!(
        policies.stored().len() <= STORED_BYTES_MAX,
        "the policies take over {STORED_BYTES_MAX} bytes; replace long lists of values by patterns"
    );
    Ok(Some(policies.stored().into()))
}

/// These `settings`, with their policies in the dialect that `store` has now. Its manifest may have been raised since it was opened,
/// or restored from before that, so its newest plan counts too.
pub async fn for_store(settings: Settings, store: &etg_store::Store) -> Result<Settings> {
    let planned = store.latest_plan().await?.map(|plan| plan.version);
    let stated = store.manifest().await?.map(|manifest| manifest.version);
    for_version(settings, planned.max(stated).context("the store has lost its manifest")?)
}

/// These `settings`, with their policies in the dialect of a store that has this `version`.
pub fn for_version(mut settings: Settings, version: Version) -> Result<Settings> {
    if let Some(stored) = &mut settings.analysis.policies {
        let (dialect, advice) = match version >= Version::V14 {
            true => (Dialect::Collector, "give other --policies to `etg reconfigure`"),
            false => (Dialect::First, "run `etg upgrade` first"),
        };
        let policies = Policies::from_stored_in(stored, dialect).map_err(|why| {
            anyhow!(
                "a store of version {version} cannot take these policies ({}); {advice}",
                shown(&why)
            )
        })?;
        *stored = policies.stored().into();
    }
    Ok(settings)
}

/// The flags that would produce the `stored` policies. A file is shown as the names of its policies, and a hash.
pub fn flags(stored: &str) -> Vec<String> {
    let mut settings = serde_json::from_str::<Value>(&without_dialect(stored)).unwrap_or_default();
    let number = |value: &Value| value.as_str()?.parse::<f64>().ok();
    let (mut flags, mut names) = (Vec::new(), Vec::new());
    if let Some(list) = settings["policies"].as_array_mut() {
        list.retain(|policy| {
            let name = policy["name"].as_str().unwrap_or_default();
            let value =
                match name {
                    SLOW => number(&policy["latency"]["threshold_ms"])
                        .map(|it| format_millis(it as u64)),
                    PERCENT => number(&policy["probabilistic"]["sampling_percentage"])
                        .map(|it| it.to_string()),
                    _ => None,
                };
            flags.extend(value.iter().map(|value| format!("--{name} {value}")));
            names.extend(value.is_none().then(|| shown(name)));
            value.is_none()
        });
    }
    let hash = xxhash_rust::xxh3::xxh3_64(settings.to_string().as_bytes()) as u32;
    flags.splice(
        ..0,
        (!names.is_empty()).then(|| format!("--policies <{}; {hash:08x}>", names.join(", "))),
    );
    flags
}
