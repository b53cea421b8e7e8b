//! What a store's settings have been, and who has set them.

use anyhow::Result;
use etg_core::Settings;
use etg_store::{Manifest, SettingsOrigin, Store};
use serde_json::Value;
use strum::IntoEnumIterator;

use super::file::Wanted;
use crate::flags::{Setting, Values, bounds};

struct Revision {
    values: Values,
    origin: SettingsOrigin,
}

impl Revision {
    /// The settings that its file names, if it is known to come from one.
    fn file(&self) -> Option<Values> {
        match &self.origin {
            SettingsOrigin::File(named) | SettingsOrigin::Rollout(named) => {
                Some(Values(named.clone()))
            }
            SettingsOrigin::Unknown | SettingsOrigin::Flags => None,
        }
    }

    /// The same, but if its origin is unknown, all its settings count as a file's. Otherwise nothing that an earlier release
    /// has taken from a file could be removed by editing that file.
    fn presumed_file(&self) -> Option<Values> {
        self.file().or((self.origin == SettingsOrigin::Unknown).then(|| self.values.clone()))
    }
}

/// A store's log of settings. It is never empty.
pub struct History {
    pub log: Vec<Settings>,
    revisions: Vec<Revision>,
}

impl History {
    pub async fn read(store: &Store, manifest: &Manifest) -> Result<Self> {
        let (mut log, mut revisions) = (Vec::new(), Vec::new());
        for (settings, origin) in store.settings_with_origins(manifest).await? {
            revisions.push(Revision { values: bounds::values_of(&settings)?, origin });
            log.push(settings);
        }
        Ok(Self { log, revisions })
    }

    pub fn next_revision(&self) -> u64 {
        self.log.len() as u64
    }

    pub fn current(&self) -> &Settings {
        &self.log[self.log.len() - 1]
    }

    pub fn current_values(&self) -> &Values {
        &self.revisions[self.revisions.len() - 1].values
    }

    /// Whether the store has had the `wanted` value of `setting`, or has taken it in from a file. The two differ if the
    /// file was merged with what was set by hand.
    pub fn has_had(&self, setting: Setting, wanted: &Wanted) -> bool {
        let mut files = self.revisions[1..].iter().filter_map(Revision::file);
        self.revisions.iter().any(|it| it.values.get(setting) == wanted.all.get(setting))
            || files.any(|file| file.get(setting) == wanted.named.get(setting))
    }

    /// Those of the `named` values that the store has never had. A key of the file that it was made from is none, even if a
    /// flag has overridden it.
    pub fn news_in(&self, named: &Values) -> Values {
        let wanted = Wanted { named: named.clone(), all: named.clone() };
        let first = self.revisions[0].file().unwrap_or_default();
        named.only(|it| !self.has_had(it, &wanted) && first.get(it) != named.get(it))
    }

    /// The file that the store was made from. If flags have made it, they stand in for a file as far as `new` names the same
    /// settings, so that moving a value into a file is no edit. Their sets do not, as a file removes only its own items.
    pub(super) fn first_file(&self, new: &Values) -> Values {
        let first = &self.revisions[0];
        first
            .presumed_file()
            .unwrap_or_else(|| first.values.only(|it| new.names(it) && !it.is_set()))
    }

    /// The file that was applied last, and that `new` replaces.
    pub(super) fn last_file(&self, new: &Values) -> Values {
        let last = self.revisions.iter().rev().find_map(Revision::presumed_file);
        last.unwrap_or_else(|| self.first_file(new))
    }

    /// The file that a deployment tool has rolled out last, whether or not its upgrade then succeeded. The tool's
    /// `previous` file counts whoever has applied it.
    pub(super) fn last_rollout(&self, previous: Option<&Values>) -> Option<Values> {
        self.revisions.iter().rev().find_map(|revision| {
            let is_rollout = matches!(revision.origin, SettingsOrigin::Rollout(_));
            revision.file().filter(|file| is_rollout || Some(file) == previous)
        })
    }

    /// The value of `setting`, unless a file that names it has set it. For a lookback that a file's reach has lengthened, it is
    /// the value from before.
    pub(super) fn apart_from_files(&self, setting: Setting) -> Option<&Value> {
        let is_lengthened = |it: &Revision| {
            setting == Setting::Lookback
                && it.values.get(setting) == it.values.get(Setting::Reach)
                && it.file().is_some_and(|file| file.names(Setting::Reach) && !file.names(setting))
        };
        let runs = self.revisions.chunk_by(|a, b| a.values.get(setting) == b.values.get(setting));
        let setter = runs.map(|run| &run[0]).rfind(|it| !is_lengthened(it))?;
        let is_by_file = setter.presumed_file().is_some_and(|file| file.names(setting));
        setter.values.get(setting).filter(|_| !is_by_file)
    }

    /// What was set by anything but a rollout. Rollouts may have named it too, or have covered it
    /// with a value of their own, but have not removed it. Of a set, it has the items that were added so.
    pub(super) fn set_by_hand(&self) -> Values {
        let first_file = self.revisions[0].presumed_file().unwrap_or_default();
        let mut by_hand = self.revisions[0].values.only(|it| !first_file.names(it));
        for (Revision { values: before, .. }, revision) in
            self.revisions.iter().zip(&self.revisions[1..])
        {
            let after = &revision.values;
            let is_by_hand = !matches!(revision.origin, SettingsOrigin::Rollout(_));
            for setting in Setting::iter().filter(|&it| before.get(it) != after.get(it)) {
                let is_covered = revision.file().is_some_and(|file| file.names(setting));
                if setting.is_set() {
                    let is_added =
                        |item: &Value| is_by_hand && !before.items(setting).contains(item);
                    let mut items = after.items(setting).to_vec();
                    items.retain(|item| is_added(item) || by_hand.items(setting).contains(item));
                    by_hand.set(setting, items);
                } else if is_by_hand {
                    by_hand.set(setting, after.get(setting));
                } else if !is_covered && after.get(setting) != by_hand.get(setting) {
                    by_hand = by_hand.only(|it| it != setting);
                }
            }
        }
        by_hand
    }
}
