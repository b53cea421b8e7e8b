//! `etg status` and `etg top`: how the cluster of a store is doing, once or live.

mod tables;
pub mod top;

use std::fmt::Write;

use anyhow::{Result, ensure};
use etg_status::words::{seconds, several};
use etg_status::{ClusterStatus, Condition, Observer, STORE_TIMEOUT, Sample};
use etg_store::{Manifest, Store, StoreError};
use tokio::time::timeout;
use unicode_width::UnicodeWidthStr;

use self::tables::Table;
use crate::flags::{StoreFlag, TlsFlags, open_log};
use crate::terminal::{self, BOLD, DIM, fit, wrap};

/// More rows than this would push the verdict off a screen.
const ROWS_MAX: usize = 16;
const BARS: [char; 8] = ['▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];

/// How to find a cluster.
#[derive(clap::Args)]
pub struct ClusterFlags {
    #[command(flatten)]
    pub store: StoreFlag,
    /// The cluster's folder of certificates, if its nodes use TLS
    #[arg(long, value_name = "DIR")]
    tls: Option<std::path::PathBuf>,
}

impl ClusterFlags {
    pub fn observer(&self, store: Store, manifest: Manifest) -> Result<Observer> {
        Ok(Observer::new(store, manifest, self.tls()?))
    }

    pub fn tls(&self) -> Result<Option<etg_rpc::grpc::Tls>> {
        self.tls.as_deref().map(TlsFlags::read).transpose()
    }

    /// Fails as a node would if the log of requests is kept with the store, and is gone or has a damaged ID.
    async fn check_own_log(&self) -> Result<()> {
        let (_, manifest) = self.store.open().await?;
        if manifest.log.is_some_and(|it| it.is_with_store) {
            open_log(None, &self.store.location, &manifest).await?;
        }
        Ok(())
    }

    /// An observer of the store, or else the status of a store that does not answer. The store alone
    /// knows the nodes' addresses, so nothing more can be found out then.
    async fn find_cluster(&self) -> Result<Result<Observer, ClusterStatus>> {
        let reason = match timeout(STORE_TIMEOUT, self.store.open()).await {
            Ok(Ok((store, manifest))) => return self.observer(store, manifest).map(Ok),
            Ok(Err(error)) => match error.downcast()? {
                StoreError::Unavailable(reason) => reason,
                error => return Err(error.into()),
            },
            Err(_) => format!("nothing has come within {STORE_TIMEOUT:?}"),
        };
        Ok(Err(ClusterStatus::without_store(&reason)))
    }
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFlags,
    /// List every stream and every collector
    #[arg(long)]
    all: bool,
    /// Print all of it as JSON
    #[arg(long)]
    json: bool,
    /// Stop missing an exporter or an index that is no longer in use. Retention stops waiting for it too
    #[arg(long, value_name = "NAME", conflicts_with_all = ["all", "json"])]
    forget: Option<String>,
}

pub async fn run(args: Args) -> Result<()> {
    if let Some(name) = args.forget {
        let (store, manifest) = args.cluster.store.open().await?;
        let exporter = store.exporters().await?.into_iter().find(|it| it.to_string() == name);
        if let Some(exporter) = &exporter {
            store.retire(exporter).await?;
            etg_export::early::align(&store, &manifest).await?;
        }
        let had_report = store.forget_reader(&name).await?;
        ensure!(had_report || exporter.is_some(), "no exporter or index is called {name}");
        return terminal::print(&format!("{name} is forgotten, unless it reports again.\n"));
    }
    let mut status = match args.cluster.find_cluster().await? {
        Ok(observer) => observer.status().await,
        Err(status) => status,
    };
    if let Condition::Stopped | Condition::NoPlanner | Condition::NoReceiver =
        status.verdict.condition
        && let Ok(Err(error)) = timeout(STORE_TIMEOUT, args.cluster.check_own_log()).await
    {
        status.verdict.sentence += &format!(" No node can start as it is: {error:#}.");
    }
    if args.json {
        return terminal::print_json(&status);
    }
    terminal::print(&describe(&status, args.all, terminal::columns())?)
}

fn describe(status: &ClusterStatus, all: bool, width: usize) -> Result<String, std::fmt::Error> {
    let mut text = String::new();
    let (mark, tone) = tables::mark(status.verdict.condition);
    let (style, verdict) = (tone.style().bold(), format!("{mark} {}", status.verdict.sentence));
    writeln!(text, "{style}{}{style:#}\n", wrap(&verdict, width, "  "))?;
    for warning in &status.warnings {
        writeln!(text, "{BOLD}{}{BOLD:#}\n", wrap(&format!("! {warning}"), width, "  "))?;
    }
    let mut figures = tables::figures(status);
    figures.extend(wait_plot(status, width).map(|plot| ("Wait", plot)));
    for (name, value) in figures {
        let indent = " ".repeat(tables::FIGURE_NAME_COLUMNS);
        let value = wrap(&format!("{indent}{value}"), width, &indent);
        writeln!(text, "{DIM}{}{DIM:#}{}", fit(name, indent.len()), &value[indent.len()..])?;
    }
    let rows_max = if all { usize::MAX } else { ROWS_MAX };
    for table in [
        tables::receivers(status),
        tables::streams(status),
        tables::nodes(status, !all),
        tables::readers(status),
    ] {
        draw_table(&mut text, &table, rows_max, width)?;
    }
    Ok(text)
}

/// The longest wait in each interval of the history, as a row of bars. A held trace waits too.
fn wait_plot(status: &ClusterStatus, width: usize) -> Option<String> {
    let waits = Vec::from_iter(status.history.iter().map(Sample::longest_wait_seconds));
    let peak = waits.iter().copied().reduce(f64::max)?;
    let stretches = waits.chunks(waits.len().div_ceil(width.saturating_sub(52).clamp(1, 60)));
    let height = |waits: &[f64]| waits.iter().copied().fold(0.0, f64::max) / peak.max(2.0);
    let bars: String =
        stretches.map(|waits| BARS[(height(waits) * 7.0).round() as usize]).collect();
    let span = seconds(waits.len() as f64).replace(".0 ", " ").replace(" 0 s", "");
    Some(format!("{bars} at most {} in the last {span}", seconds(peak)))
}

fn draw_table(text: &mut String, table: &Table, rows_max: usize, width: usize) -> std::fmt::Result {
    if table.rows.is_empty() {
        return Ok(());
    }
    let mut lines = table.lines(width);
    let (heading, _) = lines.next().expect("a table has a heading");
    debug_assert!(heading.width() <= width);
    writeln!(text, "\n{BOLD}{heading}{BOLD:#}")?;
    for (line, tone) in lines.take(rows_max) {
        writeln!(text, "{0}{line}{0:#}", tone.style())?;
    }
    if let Some(rest @ 1..) = table.rows.len().checked_sub(rows_max) {
        writeln!(text, "{DIM}… and {}; --all lists them{DIM:#}", several(rest as u64, "more row"))?;
    }
    Ok(())
}
