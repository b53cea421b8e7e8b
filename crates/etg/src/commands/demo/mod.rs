//! `etg demo`: a small ticket sale with an incident in it, on a real cluster.
//!
//! The demonstration runs the commands that a user would run (`etg up`, `etg query` and `etg cat`)
//! as child processes, and writes generated traffic into their streams. At the end it checks the
//! output against the naive reference, and prints a summary.

mod children;
mod summary;

use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use console::{Term, style, truncate_str};
use etg_traffic::{Burst, Feed, Settings, Streams};
use indicatif::{DecimalBytes, HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

use self::children::{Children, Traces};
use self::summary::Summary;

const SPANS_PER_SECOND: u64 = 100_000;
const COLLECTORS: u32 = 8;
/// Traces come by the hundred. One is shown this often, and the rest are only counted.
const READING_TIME: Duration = Duration::from_millis(2_500);
/// A trace that is shown has enough lines to be a tree, and few enough to take in.
const SHOWN_LINES: std::ops::RangeInclusive<usize> = 6..=13;

#[derive(clap::Args, Debug)]
pub struct Args {
    /// Length of the traffic. Each second takes 27 MB of scratch space
    #[arg(long, default_value_t = 25, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// Where to keep files meanwhile [default: the temp folder]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
}

/// Runs the demonstration. However it ends, its processes are stopped and its files deleted.
pub async fn run(args: Args) -> Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = signal(SignalKind::hangup())?;
    let traffic = traffic(args.seconds)?;
    let folder = scratch_folder(&args.dir.unwrap_or_else(env::temp_dir), &traffic)?;
    let mut children = Children::new(folder.path())?;

    let mut is_over = false;
    let demonstration = async {
        let url = demonstrate(&traffic, &mut children).await?;
        is_over = true;
        if io::stdout().is_terminal() && io::stdin().is_terminal() {
            fs::remove_dir_all(children.streams())?;
            writeln!(io::stdout(), "\nThe page stays at {url} until you press Ctrl-C.")?;
            std::future::pending::<()>().await;
        }
        Ok(())
    };
    // Signals come first, as Ctrl-C reaches the children too and their deaths are no news then.
    let result = tokio::select! {
        biased;
        _ = interrupt.recv() => None,
        _ = terminate.recv() => None,
        _ = hangup.recv() => None,
        result = demonstration => Some(result),
    };
    children.stop().await;
    match result {
        Some(result) => result,
        None if is_over => Ok(()),
        None => bail!("interrupted; all that was started is stopped and deleted"),
    }
}

fn traffic(seconds: u64) -> Result<Settings> {
    let length = Duration::from_secs(seconds);
    Ok(Settings {
        seed: fastrand::u64(..1_000_000_000),
        streams: 4,
        rate: SPANS_PER_SECOND,
        spans: SPANS_PER_SECOND * seconds,
        reach: 5_000,
        opening: UNIX_EPOCH.elapsed()?.as_secs().try_into()?,
        burst: Some(Burst { start: length * 2 / 5, length: length * 3 / 10, share: 0.2 }),
        ..Settings::default()
    })
}

fn scratch_folder(parent: &Path, traffic: &Settings) -> Result<TempDir> {
    let context = || format!("cannot make a folder in {}", parent.display());
    fs::create_dir_all(parent).with_context(context)?;
    let volume = rustix::fs::statvfs(parent).with_context(context)?;
    // The store takes less than a quarter of what the streams do.
    let (needed, free) = (traffic.bytes_estimate() * 5 / 4, volume.f_bavail * volume.f_frsize);
    ensure!(
        free >= needed,
        "this run needs {} and {} has {} free: choose another --dir, or fewer --seconds",
        DecimalBytes(needed),
        parent.display(),
        DecimalBytes(free),
    );
    TempDir::with_prefix_in("etg-demo-", parent).with_context(context)
}

/// Plays the sale from its first span to the summary, and returns the address of the page.
async fn demonstrate(traffic: &Settings, children: &mut Children) -> Result<String> {
    let streams = Streams::create(&children.streams(), traffic)?;
    let url = style(children.serve_page().await?).cyan().bold().underlined().to_string();
    writeln!(
        io::stdout(),
        "{}\n400 services write {} spans a second to {} streams. 1 trace in 200 fails.\n\
         {COLLECTORS} collector processes find those traces, and the cluster outputs them whole.\n\
         A few are shown as they come. This takes {} s; Ctrl-C stops it and cleans up.\n\n\
         Open {url} now, to see the incident begin.\n",
        style("A ticket sale opens.").bold(),
        HumanCount(traffic.rate),
        traffic.streams,
        traffic.spans / traffic.rate,
    )?;
    children.start_cluster(COLLECTORS, traffic.reach).await?;
    let (trees, lines) = (children.follow_trees()?, children.follow_lines()?);

    let began = Instant::now();
    let feed = Feed::start(streams, began)?;
    show_traces(traffic, &feed, &trees, children).await?;
    let timeline = feed.finish()?;
    let cpu = children.await_cluster().await?;
    let cores = cpu.map(|cpu| cpu.div_duration_f64(began.elapsed()));

    let output: Vec<_> = lines.iter().collect();
    let summary = Summary::check(&children.streams(), &output, &timeline)
        .with_context(|| format!("with seed {}", traffic.seed))?;
    write!(io::stdout(), "{}", summary.text(cores))?;
    Ok(url)
}

/// Shows a trace now and then, and announces the incident, until the traffic ends.
async fn show_traces(
    traffic: &Settings,
    feed: &Feed,
    trees: &Traces,
    children: &mut Children,
) -> Result<()> {
    let template = "{spinner} demo: {bar:20} {human_pos:>11} spans, {wide_msg}";
    let progress = ProgressBar::new(traffic.spans)
        .with_style(ProgressStyle::with_template(template)?)
        .with_finish(ProgressFinish::AndClear);
    let say = |text: String| progress.suspend(|| writeln!(io::stdout(), "{text}"));

    let burst = traffic.burst.expect("the demonstration has an incident");
    let incident = "Incident: payments-db is out of connections. 1 trace in 5 fails.";
    let mut news = vec![
        (burst.start + burst.length, style("The database is back.").green()),
        (burst.start, style(incident).red()),
    ];
    let (began, mut found, mut next_showing) = (Instant::now(), 0, Instant::now());
    while !feed.is_finished() {
        sleep(Duration::from_millis(50)).await;
        children.check_cluster()?;
        if let Some((_, text)) = news.pop_if(|(time, _)| began.elapsed() >= *time) {
            say(format!("{}\n", text.bold()))?;
            // Traces from before the news are still on their way.
            next_showing = Instant::now() + READING_TIME / 2;
        }
        for trace in trees.try_iter() {
            found += 1;
            let tree = String::from_utf8_lossy(trace.text.trim_ascii_end());
            if Instant::now() >= next_showing && SHOWN_LINES.contains(&tree.lines().count()) {
                say(fit_to_terminal(&tree))?;
                next_showing = Instant::now() + READING_TIME;
            }
        }
        progress.set_position(feed.spans_written());
        progress.set_message(format!("{} error traces", HumanCount(found)));
    }
    Ok(())
}

fn fit_to_terminal(tree: &str) -> String {
    let columns = Term::stdout().size_checked().map_or(usize::MAX, |(_, columns)| columns.into());
    tree.lines().map(|line| format!("{}\n", truncate_str(line, columns, "…"))).collect()
}
