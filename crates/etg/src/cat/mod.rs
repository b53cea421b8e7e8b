//! `etg cat`: prints the traces in a store.

mod tree;

use std::io::{self, Write};
use std::time::{Duration, Instant};

use anyhow::Result;
use etg_core::Rules;
use etg_store::{Next, Output, Page, Records, StoreError};
use tracing::warn;

use self::tree::TreePrinter;
use crate::flags::StoreFlag;
use crate::log;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How often a follower that gets nothing checks that what it awaits was not lost.
const LOSS_CHECK_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    store: StoreFlag,
    /// How to print a trace
    #[arg(long, value_enum, default_value_t = Format::Tree)]
    format: Format,
    /// Wait for the store and for new traces, until the streams have ended
    #[arg(long, short)]
    follow: bool,
    /// Print the late records instead: spans that came after their trace was output
    #[arg(long)]
    late: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    /// A call tree with the errors marked, for people
    Tree,
    /// The span lines byte for byte, then an empty line
    Lines,
}

pub async fn run(args: Args) -> Result<()> {
    log::start("cat".into());
    let (store, manifest) =
        if args.follow { args.store.wait().await? } else { args.store.open().await? };
    let records = if args.late { Records::Late } else { Records::Traces };
    let mut output = Output::new(store).with_records(records);
    let printed = match args.format {
        Format::Lines => copy(&mut output, args.follow, &mut io::stdout().lock()).await,
        Format::Tree => {
            let out = anstream::AutoStream::auto(io::stdout().lock());
            let mut trees = TreePrinter::new(Rules::new(&manifest.error_rules), out);
            copy(&mut output, args.follow, &mut trees).await
        }
    };
    if !output.strays().is_empty() {
        warn!("producers broke the reach of {}: {}", manifest.bounds.reach, output.strays());
    }
    // As with `etg cat | head`: the reader has all that it wants.
    let is_closed = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    match printed {
        Err(error) if error.downcast_ref().is_some_and(is_closed) => Ok(()),
        printed => printed.map(drop),
    }
}

/// Writes the output to `out` as lines, a page at a time. Returns whether that was all there will
/// ever be.
pub async fn copy(output: &mut Output, follow: bool, out: &mut impl Write) -> Result<bool> {
    let mut last_news = Instant::now();
    let mut has_warned = false;
    loop {
        let mut next = output.next().await;
        if matches!(next, Ok(Next::Pending))
            && (!follow || last_news.elapsed() > LOSS_CHECK_INTERVAL)
        {
            next = output.check_not_lost().await.map(|()| Next::Pending);
            last_news = Instant::now();
        }
        match next {
            Ok(Next::Page(Page(text))) => {
                out.write_all(&text)?;
                out.flush()?;
                (last_news, has_warned) = (Instant::now(), false);
                continue;
            }
            Ok(Next::End) => return Ok(true),
            Ok(Next::Pending) if !follow => return Ok(false),
            Ok(Next::Pending) => {}
            Err(error @ StoreError::Unavailable(_)) if follow => {
                if !std::mem::replace(&mut has_warned, true) {
                    warn!("waiting: {error}");
                }
            }
            Err(error) => return Err(error.into()),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
