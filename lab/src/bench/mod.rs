//! `etg-lab bench` and `etg demo`: a real cluster on generated traffic, seen only from the outside.
//!
//! Nothing here calls the product. It is run as a program, so any build of it can be measured.
//!
//! - `scenario` holds the table of scenarios. One is a `Setup`, and a *script* that acts while the
//!   cluster runs.
//! - `trial` runs one: it starts the `cluster` in a `network` of its own, a `meter` of its nodes and
//!   a `follower` of its output, plays the script, and checks the answer against the reference.
//! - `faults` holds the scenarios in which something fails, and `lan` the network for cuts.
//! - `figures` is what comes out, and `report` prints it.
//! - [`mod@bench`] and [`demo`] are the two commands. The demonstration is a trial with a script that
//!   shows traces.
//!
//! To add a scenario, add a row to the table. To add a fault, give the row a script: it gets a
//! `Running`, through which it can let time pass, find nodes to signal, and stall streams.
//!
//! The meter reads `/proc`. Without it, as on macOS, the figures by role are left out.

mod broker;
mod bucket;
mod cluster;
mod command;
mod faults;
mod figures;
mod follower;
mod interrupt;
mod lan;
mod meter;
mod network;
mod process;
mod report;
mod scenario;
mod scratch;
mod trial;

pub use command::{Args, run};
