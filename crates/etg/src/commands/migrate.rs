//! `etg migrate`: runs a [migration](etg_migrate), and says what to do next.

use anyhow::Result;
use etg_status::words::several;
use etg_store::Location;

use crate::flags::{StoreFlag, bounds};
use crate::terminal::say;

#[derive(clap::Args)]
pub struct Args {
    /// The old store, which is only read. Stop all its nodes first
    #[arg(long, value_name = "STORE")]
    from: Location,
    /// The folder or bucket of its log of requests, unless that is kept with the store
    #[arg(long, value_name = "LOG")]
    from_log: Option<Location>,
    #[command(flatten)]
    store: StoreFlag,
}

pub async fn run(args: Args) -> Result<()> {
    let new = &args.store.location;
    let outcome = etg_migrate::migrate(&args.from, args.from_log.as_ref(), new).await?;
    say!(
        "copied {}, {} and {} from version {} to {new}",
        several(outcome.output.traces, "trace"),
        several(outcome.output.late_records, "late record"),
        several(outcome.requests, "request"),
        outcome.version
    );
    if outcome.given_up_parts > 0 {
        say!(
            "the old store had given up the traces of {}",
            several(outcome.given_up_parts, "part")
        );
    }
    if !outcome.has_ended {
        let flags = bounds::all_flags(&outcome.settings);
        say!("the remaining traces come out once a cluster runs on it, with {flags}");
    }
    Ok(())
}
