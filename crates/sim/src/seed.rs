//! Runs and checks one seed, or one that was frozen.

use crate::checkers::check;
use crate::frozen;
use crate::generate::{Weather, draw};
use crate::record::Record;
use crate::runtime::run;
use crate::scenario::Scenario;

/// Draws, runs and checks a seed. A failure says how to repeat it.
pub fn check_seed(seed: u64) -> Result<(Scenario, Record), String> {
    let scenario = draw(seed);
    let record = run(&scenario);
    check(&scenario, &record).map_err(|violation| {
        let (weather, latency) = (Weather::of(seed), scenario.layout.store_latency);
        format!(
            "seed {seed} ({weather:?}, {latency:?} to the bucket) breaks {violation}\n  \
             repeat: cargo run -p etg-sim -- --seed {seed}"
        )
    })?;
    Ok((scenario, record))
}

/// Runs and checks the frozen scenario `name`. A failure says how to repeat it.
pub fn check_frozen(name: &str) -> Result<(), String> {
    let scenario = frozen::load(name).map_err(|error| format!("cannot load {name}: {error}"))?;
    check(&scenario, &run(&scenario)).map_err(|violation| {
        format!("it breaks {violation}\n  repeat: cargo run -p etg-sim -- --frozen {name}")
    })
}
