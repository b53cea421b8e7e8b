//! Everything about the text lines that is drawn once from the seed, and then only read.

use fastrand::Rng;

use super::calls::CallTrees;
use super::lanes::Lanes;
use crate::random::derive;
use crate::services::Services;
use crate::settings::Settings;
use crate::tags::stack_frames;

/// What all tiles and lines are made from.
pub struct Model {
    pub settings: Settings,
    pub services: Services,
    pub trees: CallTrees,
    pub lanes: Lanes,
    /// Text with which lines are padded when the settings ask for long ones.
    pub padding: String,
}

impl Model {
    pub fn new(settings: Settings) -> Self {
        let mut rng = Rng::with_seed(derive(settings.seed, u64::MAX));
        let services = Services::invent(&mut rng);
        let trees = CallTrees::grow(&mut rng, &services, &settings);
        let lanes = Lanes::new(settings.reach, settings.lines_per_stream());
        let padding = stack_frames(&mut rng, 1 << 20);
        Self { settings, services, trees, lanes, padding }
    }
}
