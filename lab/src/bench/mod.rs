//! `etg-lab bench`: a real cluster on generated traffic, with every answer checked.
//!
//! - `scenario` holds the table of scenarios, and `faults` those in which something fails. A
//!   scenario is a change to the default `setup`, and a *script* that acts while the cluster runs.
//! - `trial` runs one scenario. It makes a `scratch` folder, with a `broker` or a `bucket` if the
//!   scenario needs one. `running` has `launch` start the cluster, feeds the streams and lets the
//!   script act. At the end, `output` compares the store with the naive reference.
//! - `figures` holds the measurements and judges them against the limits, and `report` prints them.
//! - `real` runs the scenarios that send OTLP over the network, as SDKs do. They have too many spans
//!   for the naive reference, so it keeps a digest of each trace.
//!
//! To add a scenario, add a row to a table. To add a fault, give the row a script: it gets a
//! `Running`, through which it can let time pass, find nodes to signal, and stall streams.
//!
//! The figures for each role come from `/proc`. Without it, as on macOS, they are left out.

mod broker;
mod bucket;
mod command;
mod faults;
mod figures;
mod launch;
mod output;
mod progress;
mod real;
mod report;
mod running;
mod scenario;
mod scratch;
mod server;
mod setup;
mod trial;

pub use command::{Args, run};
