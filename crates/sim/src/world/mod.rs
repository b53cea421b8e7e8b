//! The input of a run: what the producers write to which stream, and when.
//!
//! All of it is fixed before the run starts, so the checkers know exactly what is owed. Spans are
//! always described as lines of text. If the store's format is OTLP, `otlp` encodes those lines for
//! the streams and decodes the output back into them, so that one set of checkers serves all formats.

mod otlp;
mod partition;
mod producers;
mod promise;
mod sdk;
mod senders;
mod stream;

pub use self::otlp::{service_of, to_lines};
pub use self::partition::{Batching, Partition, Transaction};
pub use self::producers::{Outage, Timing, World};
pub use self::promise::{FailingTrace, Span, Time};
pub use self::sdk::{
    Arrival, Habit, Lack, Reconfiguration, Role, SdkSpan, SdkTraffic, WALL_CLOCK_MILLIS, lacks,
    settings_of, trace_id,
};
pub use self::senders::{Agent, BACKOFF_MAX, Client, Sender, TRY_TIMEOUT};
pub use self::stream::{Lines, Stream};
