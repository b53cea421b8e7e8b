//! `etg init`, and the first step of `etg up`: makes a store, or checks that it fits this run.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use etg_core::{Format, Rule, StreamId};
use etg_store::{Manifest, Store};
use etg_streams::{Folder, ReadError, Streams, check_cursor};

use crate::bounds::{self, BoundsFlags};
use crate::flags::{StoreFlag, check_format};

#[derive(clap::Args)]
#[group(id = "init")]
pub struct Args {
    /// The folder with a *.log file for each stream
    #[arg(long, value_name = "DIR")]
    pub streams: PathBuf,
    #[command(flatten)]
    pub store: StoreFlag,
    /// How the streams are encoded: lines, otlp-proto or otlp-json
    #[arg(long, value_name = "FORMAT", default_value_t)]
    input: Format,
    #[command(flatten)]
    bounds: BoundsFlags,
    /// Also count spans with such a tag as errors, as in 'http.status_code>=500'. May be repeated
    #[arg(long = "error-rule", value_name = "RULE")]
    error_rules: Vec<Rule>,
}

pub async fn run(args: &Args) -> Result<(Store, Manifest)> {
    let (streams, path) = (args.streams.display(), &args.store.path);
    let names = Folder::list(&args.streams).with_context(|| {
        format!("cannot read {streams}; give --streams a folder with a *.log file for each stream")
    })?;
    ensure!(!names.is_empty(), "{streams} has no *.log file; create every stream's file first");
    let wanted = Manifest::new(
        fastrand::u64(..),
        names,
        args.bounds.resolve(false)?,
        args.error_rules.clone(),
    );
    let wanted = Manifest { input: args.input, ..wanted };

    let store = Store::in_new_folder(path).with_context(|| {
        format!("cannot use {}; give --store a folder that can be written", path.display())
    })?;
    let manifest = store.initialise(&wanted).await?;
    check_format(&manifest, path)?;
    check_settings(&manifest, &wanted)?;
    check_streams(&store, &manifest, &Folder::new(&args.streams, &manifest.streams, false)).await?;
    Ok((store, manifest))
}

fn check_settings(stored: &Manifest, wanted: &Manifest) -> Result<()> {
    ensure!(
        stored.input == wanted.input,
        "the store was made with --input {}, not {}; give that input, or start a new store",
        stored.input,
        wanted.input
    );
    ensure!(
        stored.bounds == wanted.bounds,
        "the store was made with {}, not {}; give the same, or start a new store",
        bounds::flags(&stored.bounds),
        bounds::flags(&wanted.bounds),
    );
    if stored.error_rules != wanted.error_rules {
        let flags: Vec<_> =
            stored.error_rules.iter().map(|rule| format!("--error-rule '{rule}'")).collect();
        let flags = if flags.is_empty() { "no --error-rule".into() } else { flags.join(" ") };
        bail!("the store was made with other error rules; give {flags}, or start a new store");
    }
    if let Some(lost) = stored.streams.iter().find(|name| !wanted.streams.contains(name)) {
        bail!("stream {lost} of this store is missing; put it back, or start a new store");
    }
    if let Some(new) = wanted.streams.iter().find(|name| !stored.streams.contains(name)) {
        bail!("the store was made without stream {new}; move it away, or start a new store");
    }
    Ok(())
}

/// Checks each stream against its saved position.
async fn check_streams(store: &Store, manifest: &Manifest, folder: &Folder) -> Result<()> {
    let Some(plan) = store.latest_plan().await? else { return Ok(()) };
    for ((id, name), saved) in (0..).map(StreamId).zip(&manifest.streams).zip(&plan.streams) {
        let stream = folder.open(id).map_err(ReadError::Io);
        match stream.and_then(|stream| check_cursor(&*stream, &saved.scanned())) {
            Ok(()) => {}
            Err(ReadError::Io(error)) => bail!("cannot read stream {name}: {error}"),
            Err(change) => {
                bail!("stream {name} {change}; restore the stream, or start a new store")
            }
        }
    }
    Ok(())
}
