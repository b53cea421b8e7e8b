//! What each kind of writer changes in a store's settings.

use anyhow::Result;
use etg_core::Distance;
use etg_store::{Manifest, SettingsOrigin};
use serde::Deserialize;
use serde_json::Value;
use strum::IntoEnumIterator;

use super::file::{SettingsFile, Wanted};
use super::history::History;
use crate::flags::{Setting, Values, has_span_metrics_details};

/// A node asks for these even where its file leaves them out: it refuses a default that the store has never had.
const ALWAYS_CHECKED: [Setting; 5] =
    [Setting::Reach, Setting::Lookback, Setting::Hold, Setting::SilentPeer, Setting::ErrorRule];

pub struct Change {
    /// The new values. Every other setting stays as it is.
    pub values: Values,
    pub origin: SettingsOrigin,
    /// Whether it needs a revision even if no value changes, so that the store knows the file.
    pub must_be_recorded: bool,
}

impl Change {
    pub fn by_flags(values: Values) -> Self {
        Self { values, origin: SettingsOrigin::Flags, must_be_recorded: false }
    }

    /// Takes from `file` only the values that the store has never had, without which nodes would refuse that file. It cannot
    /// undo anything, so it suits a command that was given for another purpose.
    pub fn by_news_in(file: &SettingsFile, history: &History) -> Self {
        let news = history.news_in(&file.named);
        let mut merge = Merge::new(history, &news);
        if news.0.is_empty() || file.described_store.is_none() {
            Setting::iter().for_each(|it| merge.impose(it));
            return Self::by_flags(merge.merged.only(|it| news.names(it)));
        }
        let earlier = history.last_file(&news);
        for setting in Setting::iter().filter(|&it| news.names(it)) {
            merge.edit(setting, &earlier, &Values::default());
            merge.impose(setting);
        }
        merge.fit_lookback(&Values::default());
        merge.finish(SettingsOrigin::File(earlier.with(&news).0), false)
    }

    /// An operator applies `file`. The store gets all that it names, and loses what was taken out of it.
    pub fn by_file(file: &SettingsFile, history: &History, manifest: &Manifest) -> Result<Self> {
        if file.described_store.is_none() {
            return Ok(Self::by_flags(file.named.clone()));
        }
        let file = Wanted::new(&file.named, manifest)?;
        let (earlier, mut merge) =
            (history.last_file(&file.named), Merge::new(history, &file.named));
        for setting in Setting::iter() {
            merge.edit(setting, &earlier, &file.all);
            merge.impose(setting);
        }
        merge.fit_lookback(&file.all);
        let is_new = is_new(&file, Some(&earlier), history);
        Ok(merge.finish(SettingsOrigin::File(file.named.0.clone()), is_new))
    }

    /// A deployment tool replaces the file `previous` by `file`. It does so at every upgrade, also for a mere change of scale,
    /// so only the edits count.
    ///
    /// The tool and the store may disagree on which file came before. After an upgrade that timed out, the store has had a
    /// file that the tool has not kept. After one without hooks, it is the other way round. So an edit against either counts.
    pub fn by_rollout(
        file: &Wanted,
        previous: Option<Values>,
        is_rollback: bool,
        history: &History,
    ) -> Self {
        let (first, last) =
            (history.first_file(&file.named), history.last_rollout(previous.as_ref()));
        let is_new = is_new(file, last.as_ref(), history);
        let earlier = Vec::from_iter(last.clone().into_iter().chain(previous));
        // Whoever takes a setting out of a file wants it gone. A rollback only wants the upgrade undone.
        let beneath = match is_rollback {
            true => file.all.clone().with(&history.set_by_hand()),
            false => file.all.clone(),
        };
        let mut merge = Merge::new(history, &file.named);
        for setting in Setting::iter() {
            earlier.iter().for_each(|earlier| merge.edit(setting, earlier, &beneath));
            if earlier.is_empty() || last.is_none() && is_lacking(setting, file, history) {
                merge.edit(setting, &first, &beneath);
            }
        }
        merge.fit_lookback(&file.all);
        merge.finish(SettingsOrigin::Rollout(file.named.0.clone()), is_new)
    }
}

/// What a start takes back of the `current` declarations about the senders, if some of those that it has `declared` are new.
///
/// Its command line has been edited, so what it turns off is meant. A `--sender-retry` that is shorter than its `--failover` goes
/// too: both cannot be true, and the shorter would end waits too soon.
pub fn withdrawals(declared: &Values, current: &Values) -> Result<Values> {
    let is_off = |it| matches!(declared.get(it), Some(Value::Null | Value::Bool(false)));
    let mut withdrawn = declared.only(is_off);
    let retry: Option<u64> = current.read(Setting::SenderRetry)?;
    if !declared.names(Setting::SenderRetry) && retry < declared.read(Setting::Failover)? {
        withdrawn.set(Setting::SenderRetry, Value::Null);
    }
    Ok(withdrawn)
}

/// Whether the store has yet to record `file`, given the `last` one that it has recorded.
fn is_new(file: &Wanted, last: Option<&Values>, history: &History) -> bool {
    last != Some(&file.named) || Setting::iter().any(|it| is_lacking(it, file, history))
}

/// Whether `file` asks for a value of `setting` that the store has never had.
fn is_lacking(setting: Setting, file: &Wanted, history: &History) -> bool {
    (file.named.names(setting) || ALWAYS_CHECKED.contains(&setting))
        && !history.has_had(setting, file)
}

/// Merges the settings that a file names into those of a store.
struct Merge<'a> {
    named: &'a Values,
    history: &'a History,
    current: &'a Values,
    merged: Values,
}

impl<'a> Merge<'a> {
    fn new(history: &'a History, named: &'a Values) -> Self {
        let current = history.current_values();
        Self { named, history, current, merged: current.clone() }
    }

    /// Carries over how the file differs from an `earlier` one in `setting`.
    ///
    /// A set gains and loses single items: with the rules {a} before, {b} now and {a, c} in the store, it becomes {b, c}.
    /// A value that was taken out gives way to the one `beneath` it, unless someone has replaced it since.
    fn edit(&mut self, setting: Setting, earlier: &Values, beneath: &Values) {
        if setting.is_set() {
            let [old, new, kept] = [earlier, self.named, beneath].map(|it| it.items(setting));
            let mut items = self.merged.items(setting).to_vec();
            items.retain(|it| !old.contains(it) || new.contains(it) || kept.contains(it));
            let added = new.iter().filter(|it| !old.contains(it) && !items.contains(it));
            self.merged.set(setting, Vec::from_iter(items.iter().chain(added)));
        } else if self.named.names(setting) {
            if self.named.get(setting) != earlier.get(setting) {
                self.merged.set(setting, self.named.get(setting));
            }
        } else if earlier.get(setting) == self.current.get(setting) {
            // A file that had counting on for the sake of a dimension takes back no more than it has done.
            let was_implied = setting == Setting::SpanMetrics
                && Setting::SPAN_METRICS_DETAILS.iter().any(|&it| earlier.names(it));
            let own = self.history.apart_from_files(setting).filter(|_| was_implied);
            self.merged.set(setting, own.or(beneath.get(setting)));
        }
    }

    /// No lookback may be shorter than the reach. So a file that names none lengthens it as far as its reach needs, and for as long.
    /// With 7m set by hand, a reach of 5m leaves it, one of 10m makes it 10m, and taking that out makes it 7m again.
    fn fit_lookback(&mut self, defaults: &Values) {
        use Setting::{Lookback, Reach};
        let (current, merged) = (self.current, &self.merged);
        let has_followed_reach = current.get(Lookback) == current.get(Reach)
            && merged.get(Lookback) == current.get(Lookback)
            && merged.get(Reach) != current.get(Reach);
        let own = self.history.apart_from_files(Lookback).or(defaults.get(Lookback));
        let lookback = own.filter(|_| has_followed_reach).or(merged.get(Lookback));
        if !self.named.names(Lookback) && lookback.is_some_and(|it| !it.is_null()) {
            let millis = |it: &&Value| Distance::deserialize(*it).ok()?.millis;
            let longer = merged.get(Reach).into_iter().chain(lookback).max_by_key(millis).cloned();
            self.merged.set(Lookback, longer);
        }
    }

    /// Gives the store the file's value of `setting`, or its items, edited or not.
    fn impose(&mut self, setting: Setting) {
        self.edit(setting, &Values::default(), &Values::default());
    }

    fn finish(mut self, origin: SettingsOrigin, must_be_recorded: bool) -> Change {
        // Counting stays on for a dimension or another detail that is left, unless the file itself says otherwise.
        if !self.named.names(Setting::SpanMetrics) && has_span_metrics_details(&self.merged) {
            self.merged.set(Setting::SpanMetrics, true);
        }
        // The store has forgotten the file's details while counting was off.
        if self.merged.get(Setting::SpanMetrics) != self.current.get(Setting::SpanMetrics) {
            Setting::SPAN_METRICS_DETAILS.into_iter().for_each(|it| self.impose(it));
        }
        let values = self.merged.only(|it| self.merged.get(it) != self.current.get(it));
        Change { values, origin, must_be_recorded }
    }
}
