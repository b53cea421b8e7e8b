//! The `real-*` and `target-*` scenarios: OTLP as SDKs and Collectors send it, at millions of spans a second.
//!
//! - `scenarios` and `target` are their tables, `demands` is what a row can ask, and `flags` holds their options.
//! - **The cluster** is one `etg up` (`up`), or nodes in three `zones`. A `fault` may strike it.
//! - **Sending.** `tape` generates and compresses the requests ahead of time, and notes a digest of each trace in the
//!   `ledger`. `sender` plays it on schedule to the `client`s of a `crowd`, which reach their receivers through a
//!   `balancer`, in one of the protocols of `wire`.
//! - **Checking.** `outputs` makes the same digests of what arrives at `etg cat` (`reader`), at a `backend` and at the
//!   `page`. All sides find their spans with `walk`. `verdict` has `etg-judge` compare each place with the ledger. It is a pure function,
//!   whose tests plant each kind of fault.
//! - **Measuring.** `usage` samples the nodes' CPU time and memory, `links` their bytes to each other, and `histograms`
//!   their metrics. `dollars` puts prices on those and on the bucket's requests. `effort` says what each machine's cores did.
//! - `trial` runs all of these, and makes a `record`. Several `machines` each run a trial, keep in step by `meetings`, and add
//!   their records up (`run`). `arrivals` and `summary` hold the result against the demands, and `text` prints it.
//!
//! All times are counted from the *opening*, the whole second of the wall clock at which the first
//! request of the traffic begins. The spans' own timestamps count from the same second.

mod arrivals;
mod backend;
mod balancer;
mod client;
mod crowd;
mod demands;
mod dollars;
mod effort;
mod fault;
mod flags;
mod histograms;
mod ledger;
mod links;
mod machines;
mod meetings;
mod outputs;
mod page;
mod reader;
mod record;
mod rereading;
mod run;
mod scenarios;
mod sender;
mod summary;
mod tape;
mod target;
mod text;
mod trial;
mod up;
mod usage;
mod verdict;
mod walk;
mod wire;
mod zones;

pub use demands::Demands;
pub use flags::Flags;
pub use run::run;
pub use scenarios::SCENARIOS;
pub use target::SCENARIOS as TARGET_SCENARIOS;
