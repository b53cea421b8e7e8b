//! From error traces to their causes. Nothing here does I/O or reads a clock.
//!
//! Two small summaries are taken of a trace, and all else works on those:
//!
//! - Its [`Group`] says where and how it failed. A group's counts over time give its [`Incident`]s, and a [`Standing`]
//!   ranks it among the others. [`KnownIncidents`] keeps the [`Course`] of each, and a [`Ledger`] turns those into [`Notice`]s,
//!   each once. A trace that lacks spans may be [`Provisional`]. [`Traffic`] knows of how many calls its failures are a share.
//! - Its [`Features`] are the attributes at its origin. [`differences`] finds those that set a group apart.
//!
//! Within one trace, [`time_spent`] finds the critical path, and [`UsualTimes`] the span that has made it slow. A [`Pairing`]
//! lays it beside a healthy one.
//!
//! ```
//! use etg_diagnosis::{Bin, incidents};
//!
//! // After ten calm minutes, 4 traces a second for 5 seconds.
//! let bins = Vec::from_iter((600..605).map(|start| Bin { start, seconds: 1, traces: 4 }));
//! let [incident] = incidents(&bins, 0..605)[..] else { panic!() };
//! assert_eq!((incident.start_second, incident.traces, incident.is_ongoing), (600, 20, true));
//! ```
//!
//! All text that comes from a span is untrusted input. Code that displays it must escape it.

mod blame;
mod cause;
mod course;
mod difference;
mod features;
mod group;
mod group_limit;
mod hearing;
mod incident;
mod known;
mod ledger;
mod pairing;
mod passage;
mod provisional;
mod reason;
mod slowness;
mod standing;
mod text;
mod timing;
mod traffic;
mod usual;

pub use blame::{Blame, Blames};
pub use cause::{is_about_errors, may_be_about_errors};
pub use course::{Course, History};
pub use difference::{Difference, differences};
pub use features::{Features, Site};
pub use group::{Class, Group};
pub use group_limit::GroupLimit;
pub use hearing::{FaultTimes, Hearing};
pub use incident::{Bin, Incident, incidents};
pub use known::KnownIncidents;
pub use ledger::{Dwell, Ledger, Notice};
pub use pairing::Pairing;
pub use passage::Passage;
pub use provisional::{Credence, Provisional, further_failures};
pub use reason::{common_reasons, reason};
pub use slowness::{Delay, UsualTimes, profile_of};
pub use standing::Standing;
pub use text::truncated;
pub use timing::{TimeSpent, time_spent};
pub use traffic::{Base, Calls, Traffic};
