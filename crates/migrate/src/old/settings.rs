//! What an old manifest and its settings are today.

use anyhow::{Result, ensure};
use etg_core::{Bounds, Distance, Hold, Settings};
use etg_span::{Format, Secret};
use etg_store::{Manifest, TopicOrigin};

use super::manifest::{OldBounds, OldManifest, OldSettings, OldTopic, PlaceOfSettings, V1Origin};
use super::{OldPlan, OldStore, damage};

/// Version 1 held no traces, and had one default lookback for all input. Its OTLP stores get what the same flags
/// have given since version 2.
const V1_LOOKBACK_MILLIS: u64 = 30_000;
const V2_OTLP_LOOKBACK_MILLIS: u64 = 300_000;
const V2_HOLD_MILLIS: u64 = 60_000;

impl OldStore {
    /// The manifest of a store for the same files or topic.
    pub fn current_manifest(&self, id: u64) -> Manifest {
        let OldManifest { input, streams, topic, origin, .. } = &self.manifest;
        let topic = topic.as_ref().map(|topic| match topic {
            OldTopic::Origin(origin) => origin.clone(),
            OldTopic::V1Name(name) => {
                let V1Origin { id, starts } = origin.clone().unwrap_or_default();
                TopicOrigin { name: name.clone(), id, start_offsets: starts, ..Default::default() }
            }
        });
        let settings = self.settings_of(None);
        Manifest { input: *input, topic, ..Manifest::new(id, streams.clone(), settings) }
    }

    /// The settings that were in force for `plan`, or else those with which the store began.
    pub fn settings_of(&self, plan: Option<&OldPlan>) -> Settings {
        let (PlaceOfSettings::Field { settings } | PlaceOfSettings::V1(settings)) =
            &self.manifest.settings;
        self.current_settings(plan.and_then(|it| it.settings.as_ref()).unwrap_or(settings))
    }

    /// All settings that were ever requested, by revision. No plan may have adopted the last ones yet.
    pub async fn settings_log(&self) -> Result<Vec<Settings>> {
        let adopted = self.newest_plan().await?.map_or(0, |it| it.revision.number);
        let mut log = vec![self.settings_of(None)];
        loop {
            let name = format!("settings/{:06}", log.len());
            let Some(settings) = self.objects.json(&name).await? else {
                ensure!(log.len() as u64 > adopted, damage(&name, "missing"));
                return Ok(log);
            };
            log.push(self.current_settings(&settings));
        }
    }

    pub fn is_reach_in_time(&self) -> bool {
        self.settings_of(None).bounds.reach.millis.is_some()
    }

    /// What has keyed the hash of trace IDs in its tables.
    pub fn secret(&self) -> Secret {
        Secret::of_id(self.manifest.log.as_ref().map_or(self.manifest.id, |log| log.id))
    }

    /// Before version 5, a reach or a lookback could be in lines and in time at once. Only the time is kept then.
    fn current_settings(&self, old: &OldSettings) -> Settings {
        let (OldBounds { reach, lookback }, rules) = (&old.bounds, old.error_rules.clone());
        let Some(reach) = reach.millis else {
            return Settings::new(Bounds { reach: *reach, lookback: None }, rules);
        };
        let is_otlp = self.manifest.input != Format::Lines;
        let lookback = lookback.map(|it| match it.millis.unwrap_or(V1_LOOKBACK_MILLIS) {
            V1_LOOKBACK_MILLIS if self.version == 1 && is_otlp => V2_OTLP_LOOKBACK_MILLIS,
            millis => millis,
        });
        let lookback = lookback.map(|millis| Distance::millis(millis.max(reach)));
        let hold = old.hold.clone().unwrap_or(Hold { millis: V2_HOLD_MILLIS, ..Hold::default() });
        let bounds = Bounds { reach: Distance::millis(reach), lookback };
        Settings { hold: is_otlp.then_some(hold), ..Settings::new(bounds, rules) }
    }
}
