//! The policies of the OpenTelemetry Collector's `tail_sampling` processor, as pure functions.
//!
//! 1. [`parse`] reads a Collector's configuration as it stands, and gives [`Policies`] or a [`Refusal`].
//! 2. A [`Scanner`] reads spans in protobuf without copying them, and gives the [`Evidence`] of each. The evidence of
//!    a trace is the sum of that of its spans, in any order.
//! 3. [`Policies::is_triggered`] says from one span's evidence whether its trace is worth assembling.
//! 4. [`Policies::verdict`] says from a trace's evidence which policies keep it, and with which [`Threshold`].
//!    Rate limits need the [`Shares`] that follow from the [`Demand`] of the trace's window.
//!
//! An [`ExportLimit`] then chooses among the kept traces, for a backend that cannot take them all. [`TenantLimits`] has one for each tenant.
//!
//! Nothing here reads a clock, so a window that is made twice has the same verdicts.
//!
//! ```
//! use etg_policy::{Evidence, Scanner, Shares};
//!
//! let file = "tail_sampling: {policies: [{name: all, type: always_sample}]}";
//! let policies = etg_policy::parse(file, None, &|_| None).unwrap().policies;
//! let span = [&[0x0a, 16][..], &[7; 16]].concat();
//! let (id, evidence) = Scanner::new(&policies).span(&span).unwrap();
//! assert!(policies.is_triggered(id, &evidence));
//! assert_eq!(policies.verdict(id, &evidence, &Shares::default()).kept_by, [0]);
//! ```

mod budget;
mod chance;
mod condition;
mod dialect;
mod evidence;
mod export_limit;
mod limit;
mod model;
mod parse;
mod policies;
mod purpose;
mod rate_limits;
mod rendering;
mod scanner;
mod span_condition;
mod tenant_attribute;
mod trigger;
mod verdict;

pub use self::budget::{Arrival, Terms};
pub use self::dialect::Dialect;
pub use self::evidence::Evidence;
pub use self::export_limit::{ExportLimit, Failure, FailureKind, TenantLimits};
pub use self::limit::{Demand, Shares};
pub use self::parse::{Note, Parsed, Refusal, parse, without_dialect};
pub use self::policies::{Policies, Policy};
pub use self::rate_limits::{LimitSet, RateLimits};
pub use self::scanner::{Context, Scanner};
pub use self::span_condition::SpanCondition;
pub use self::tenant_attribute::resource_text;
pub use self::verdict::{Threshold, Trial, Verdict};
