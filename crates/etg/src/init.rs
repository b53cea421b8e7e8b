//! `etg init`, and the first step of `etg up`: makes a store, or checks that it fits this run.

use anyhow::{Context, Result, bail, ensure};
use etg_cluster::MEMORY_BYTES_MIN;
use etg_core::{Format, Rule, StreamId};
use etg_kafka::Edge;
use etg_store::{Location, Manifest, Store};
use etg_streams::{ReadError, Streams};

use crate::bounds::{self, BoundsFlags};
use crate::flags::{StoreFlag, check_format};
use crate::source::{EndFlags, Source, StreamsFlags};

#[derive(clap::Args)]
#[group(id = "init")]
pub struct Args {
    #[command(flatten)]
    pub streams: StreamsFlags,
    #[command(flatten)]
    pub store: StoreFlag,
    /// How the streams are encoded: lines, otlp-proto or otlp-json [default: lines for files,
    /// otlp-proto for Kafka]
    #[arg(long, value_name = "FORMAT")]
    input: Option<Format>,
    /// A new store skips what the topic holds already
    #[arg(long)]
    start_at_end: bool,
    #[command(flatten)]
    bounds: BoundsFlags,
    /// Also count spans with such a tag as errors, as in 'http.status_code>=500'. May be repeated
    #[arg(long = "error-rule", value_name = "RULE")]
    error_rules: Vec<Rule>,
}

pub async fn run(args: &Args) -> Result<(Store, Manifest)> {
    let (location, is_topic) =
        (&args.store.location, matches!(args.streams.source, Source::Topic(_)));
    let (bounds, rules) = (args.bounds.resolve(is_topic)?, args.error_rules.clone());
    let input = args.input.unwrap_or(if is_topic { Format::OtlpProto } else { Format::Lines });
    let settings =
        Manifest { input, ..Manifest::new(fastrand::u64(..), Vec::new(), bounds, rules) };
    let start = if args.start_at_end { Edge::End } else { Edge::Start };
    let wanted = args.streams.describe(settings, start)?;

    let store = create(location).await?;
    let manifest = store.initialise(&wanted).await?;
    check_format(&manifest, location)?;
    args.streams.check(&manifest)?;
    check_settings(&manifest, &wanted)?;
    let opened =
        args.streams.open(&store, &manifest, &EndFlags::default(), MEMORY_BYTES_MIN).await?;
    check_streams(&store, &manifest, &*opened.streams).await?;
    Ok((store, manifest))
}

async fn create(location: &Location) -> Result<Store> {
    let advice = || match location {
        Location::Folder(_) => {
            format!("cannot use {location}; give --store a folder that can be written")
        }
        Location::Bucket { .. } => format!("cannot use {location}"),
    };
    let store = location.create().with_context(advice)?;
    store.prove_conditional_write(fastrand::u64(..)).await.with_context(advice)?;
    Ok(store)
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
    if let (Some(topic), Some(then), Some(now)) = (&stored.topic, &stored.origin, &wanted.origin) {
        ensure!(then.id == now.id, "topic {topic} was replaced by a new one; start a new store");
        return Ok(());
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
async fn check_streams(store: &Store, manifest: &Manifest, streams: &dyn Streams) -> Result<()> {
    let Some(plan) = store.latest_plan().await? else { return Ok(()) };
    for (id, saved) in (0..).map(StreamId).zip(plan.streams.iter().map(|stream| stream.scanned())) {
        if streams.past_gap(id, saved.anchor).is_some() {
            continue;
        }
        let name = manifest.stream_name(id);
        match streams.open(id).map_err(ReadError::Io).and_then(|stream| stream.check(&saved)) {
            Ok(()) => {}
            Err(ReadError::Io(error)) => bail!("cannot read stream {name}: {error}"),
            Err(change) => bail!("stream {name} {}", change.with_remedy()),
        }
    }
    Ok(())
}
