//! Scenarios that are kept as files, in `tests/frozen`.
//!
//! What a seed stands for changes with the generators, and a failure would then vanish without having
//! been fixed. So a seed that fails is frozen: its whole scenario is saved as compressed JSON, which
//! `zstdcat` shows. A frozen scenario stays when it has been fixed.

use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::scenario::Scenario;

const SUFFIX: &str = ".json.zst";
const COMPRESSION_LEVEL: i32 = 19;

fn folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/frozen")
}

fn to_json(scenario: &Scenario) -> Vec<u8> {
    serde_json::to_vec(scenario).expect("a scenario is plain data")
}

/// Saves `scenario` under `name`, and returns the file. It never replaces one.
pub fn freeze(name: &str, scenario: &Scenario) -> io::Result<PathBuf> {
    let path = folder().join(format!("{name}{SUFFIX}"));
    let file = fs::File::create_new(&path)?;
    zstd::stream::copy_encode(&to_json(scenario)[..], file, COMPRESSION_LEVEL)?;
    Ok(path)
}

/// The scenario that was frozen under `name`.
pub fn load(name: &str) -> io::Result<Scenario> {
    let json = zstd::decode_all(fs::File::open(folder().join(format!("{name}{SUFFIX}")))?)?;
    Ok(serde_json::from_slice(&json)?)
}

/// The names of all frozen scenarios, in order.
pub fn names() -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(folder())? {
        names.extend(entry?.file_name().to_string_lossy().strip_suffix(SUFFIX).map(String::from));
    }
    names.sort();
    Ok(names)
}

/// Whether exactly this scenario is frozen, and so has a test of its own.
pub fn contains(scenario: &Scenario) -> io::Result<bool> {
    let json = to_json(scenario);
    for name in names()? {
        if to_json(&load(&name)?) == json {
            return Ok(true);
        }
    }
    Ok(false)
}
