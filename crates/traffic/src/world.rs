//! All that is drawn once from the seed.

use fastrand::Rng;

use crate::calls::CallTrees;
use crate::lanes::Lanes;
use crate::random::derive;
use crate::services::Services;
use crate::settings::Settings;
use crate::tags::stack_frames;

/// What all tiles and lines are made from.
pub struct World {
    pub settings: Settings,
    pub services: Services,
    pub trees: CallTrees,
    pub lanes: Lanes,
    /// Text for the bulk of long lines.
    pub frames: String,
}

impl World {
    pub fn new(settings: Settings) -> Self {
        let mut rng = Rng::with_seed(derive(settings.seed, u64::MAX));
        let services = Services::invent(&mut rng);
        let trees = CallTrees::grow(&mut rng, &services, &settings);
        let lanes = Lanes::new(settings.reach, settings.lines_per_stream());
        let frames = stack_frames(&mut rng, 1 << 20);
        Self { settings, services, trees, lanes, frames }
    }
}
