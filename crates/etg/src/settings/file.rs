//! The settings that a configuration file names.

use std::path::Path;

use anyhow::{Context, Result};
use etg_store::{Location, Manifest};

use crate::config::{self, Config};
use crate::flags::Values;
use crate::flags::bounds::{self, BoundsFlags};

/// The commands that take a store's settings. A key in the section of any of them is a setting of that store.
const SECTIONS: [&str; 3] = ["up", "init", "reconfigure"];

/// The keys that say which cluster a file is about.
#[derive(clap::Args)]
struct Subject {
    #[arg(long)]
    store: Option<Location>,
    #[arg(long)]
    streams: Option<String>,
    #[arg(long)]
    request_log: bool,
}

pub struct SettingsFile {
    pub named: Values,
    /// Set if the file is enough to make a store. It then replaces the file before it, so that a setting which was taken
    /// out of it goes. Any other file is just a list of flags.
    pub described_store: Option<Location>,
}

impl SettingsFile {
    /// The file of `--config` or `ETG_CONFIG`, if there is one.
    pub fn configured(store: &Location) -> Result<Option<Self>> {
        config::path().map(|path| Self::read(&path, store)).transpose()
    }

    /// Reads the file, but for any section that has a store of its own other than `store`.
    pub fn read(path: &Path, store: &Location) -> Result<Self> {
        let config = Config::read(path)?;
        let store_in = |sections: &[&str]| config.args_in::<Subject>(sections).ok()?.store;
        let own_store =
            |section| store_in(&[section]).filter(|it| Some(it) != store_in(&[]).as_ref());
        let mut sections = SECTIONS.to_vec();
        sections.retain(|&section| own_store(section).is_none_or(|it| it == *store));
        let named = config.args_in::<BoundsFlags>(&sections).and_then(|flags| flags.given());
        let subject = config.args_in::<Subject>(&["init"]).ok();
        Ok(Self {
            named: named.with_context(|| format!("in {}", path.display()))?,
            described_store: subject
                .filter(|it| it.streams.is_some() || it.request_log)
                .and_then(|it| it.store),
        })
    }
}

/// What a file or a command line asks of a store.
pub struct Wanted {
    pub named: Values,
    /// Those, and the defaults for the rest.
    pub all: Values,
}

impl Wanted {
    pub fn new(named: &Values, manifest: &Manifest) -> Result<Self> {
        let settings = bounds::resolve_for(named, manifest)?;
        Ok(Self { named: named.clone(), all: bounds::values_of(&settings)? })
    }
}
