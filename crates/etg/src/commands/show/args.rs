//! The flags of `etg show`.

use etg_span::TraceId;

use crate::commands::status::ClusterFlags;
use crate::flags::{KafkaConfigFlag, Source};

#[derive(clap::Args)]
pub struct Args {
    /// The trace's ID
    #[arg(value_name = "ID")]
    pub(super) id: TraceId,
    #[command(flatten)]
    pub(super) cluster: ClusterFlags,
    /// Where to look for a trace that is not in the store [default: the folder that the running
    /// cluster reads, if it is on this machine]
    #[arg(long, value_name = "DIR|TOPIC")]
    pub(super) streams: Option<Source>,
    #[command(flatten)]
    pub(super) kafka: KafkaConfigFlag,
    /// Also print every span's tags, and the positions that were searched in each stream
    #[arg(long, short)]
    pub(super) verbose: bool,
    /// Print it as JSON
    #[arg(long)]
    pub(super) json: bool,
}
