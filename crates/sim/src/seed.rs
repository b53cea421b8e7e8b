//! Draws, runs and checks one seed.

use crate::checkers::check;
use crate::generate::draw;
use crate::record::Record;
use crate::runtime::run;
use crate::scenario::Scenario;

/// Draws, runs and checks a seed. A failure says how to repeat it.
pub fn check_seed(seed: u64) -> Result<(Scenario, Record), String> {
    let scenario = draw(seed);
    let record = run(&scenario);
    check(&scenario, &record).map(|()| (scenario, record)).map_err(|violation| {
        format!("seed {seed} breaks {violation}\n  repeat: cargo run -p etg-sim -- --seed {seed}")
    })
}
