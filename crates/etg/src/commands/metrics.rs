//! `etg metrics`: prints a store's span metrics, or follows them for Prometheus or an OTLP endpoint.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use etg_export::otlp::{MetricsSender, Target, parse_headers};
use etg_metrics::Naming;
use etg_status::{Probed, as_prometheus_text};
use etg_store::{Manifest, Store};
use futures::future::OptionFuture;
use tokio::time::sleep;
use tracing::warn;

use super::export::{Protocol, endpoint};
use crate::flags::StoreFlag;
use crate::{log, probes, terminal};

/// The leader saves the totals about this often.
const POLL_INTERVAL: Duration = Duration::from_secs(3);
/// A scrape fails if the store was last read this long ago. Old totals would look like a time without traffic.
const STALE_AFTER: Duration = Duration::from_secs(30);
const SEND_TIMEOUT: Duration = Duration::from_secs(30);
const NOT_COUNTED: &str = "this store does not count spans; run `etg reconfigure --span-metrics`";

#[derive(clap::Args)]
#[command(
    after_help = "The totals count from when the store got --span-metrics. For --send-to, tokens go in \
    OTEL_EXPORTER_OTLP_HEADERS, and PEM files in OTEL_EXPORTER_OTLP_CERTIFICATE, _CLIENT_CERTIFICATE and _CLIENT_KEY. \
    A variable that begins with OTEL_EXPORTER_OTLP_METRICS_ wins over the general one."
)]
pub struct Args {
    #[command(flatten)]
    store: StoreFlag,
    /// Keep running, and serve /metrics, /healthz and /readyz here in plain HTTP
    #[arg(long, value_name = "ADDR", value_parser = crate::flags::listening::listen_address)]
    serve: Option<SocketAddr>,
    /// Keep running, and send the totals to this OTLP receiver, such as http://collector:4317
    #[arg(long, value_name = "URL", value_parser = endpoint)]
    send_to: Option<String>,
    /// The transport of --send-to
    #[arg(long, value_enum, default_value_t = Protocol::Grpc)]
    protocol: Protocol,
    /// How often to send
    #[arg(long, value_name = "TIME", default_value = "15s", value_parser = humantime::parse_duration)]
    send_interval: Duration,
    /// What the metrics' names begin with, as the connector's `namespace`
    #[arg(long, value_name = "PREFIX", default_value = Naming::NAMESPACE)]
    metric_prefix: String,
    /// The histogram's unit
    #[arg(long, value_name = "UNIT", default_value = "ms", value_parser = ["ms", "s"])]
    duration_unit: String,
}

/// The newest totals as text, and when they were read.
#[derive(Default)]
struct Page(Mutex<Option<(String, Instant)>>);

impl Page {
    fn with_fresh<T>(&self, take: impl FnOnce(&str) -> T) -> Option<T> {
        let newest = self.0.lock().unwrap();
        newest.as_ref().filter(|it| it.1.elapsed() < STALE_AFTER).map(|it| take(&it.0))
    }
}

impl Probed for Page {
    fn reason_not_ready(&self) -> Option<&'static str> {
        self.with_fresh(|_| ()).is_none().then_some("waiting for the store")
    }

    fn metrics(&self) -> Option<String> {
        self.with_fresh(str::to_owned)
    }
}

pub async fn run(args: Args) -> Result<()> {
    log::start("metrics".into());
    let naming = Naming { namespace: args.metric_prefix, is_in_seconds: args.duration_unit == "s" };
    if args.serve.is_none() && args.send_to.is_none() {
        let (store, manifest) = args.store.open().await?;
        ensure!(has_counted(&store, &manifest).await?, NOT_COUNTED);
        let totals = store.span_totals().await?.unwrap_or_default();
        return terminal::print_raw(
            as_prometheus_text(&totals.to_open_metrics(&naming)).as_bytes(),
        );
    }
    let target = args.send_to.as_deref().map(|url| target(url, args.protocol)).transpose()?;
    let (sender, page) = (target.map(MetricsSender::new).transpose()?, Arc::new(Page::default()));
    if let Some(address) = args.serve {
        probes::serve(address, page.clone())
            .with_context(|| format!("cannot listen on {address}"))?;
    }
    let (store, manifest) = args.store.wait().await?;
    if matches!(has_counted(&store, &manifest).await, Ok(false)) {
        warn!("{NOT_COUNTED}");
    }
    let serving = args.serve.map(|_| keep_fresh(&store, &naming, &page));
    let sending = sender.map(|sender| keep_sending(&store, &naming, sender, args.send_interval));
    tokio::join!(OptionFuture::from(serving), OptionFuture::from(sending));
    Ok(())
}

/// Whether the store has ever had span metrics.
async fn has_counted(store: &Store, manifest: &Manifest) -> Result<bool> {
    Ok(store.settings_log(manifest).await?.iter().any(|it| it.analysis.span_metrics.is_some()))
}

async fn keep_fresh(store: &Store, naming: &Naming, page: &Page) {
    loop {
        match store.span_totals().await {
            Ok(totals) => {
                let text = totals.unwrap_or_default().to_open_metrics(naming);
                *page.0.lock().unwrap() = Some((text, Instant::now()));
            }
            Err(error) => warn!("cannot read the span metrics: {error}"),
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Each request has the whole totals, so the next one makes up for any that fails.
async fn keep_sending(
    store: &Store,
    naming: &Naming,
    mut sender: MetricsSender,
    interval: Duration,
) {
    loop {
        let sent = match store.span_totals().await {
            Ok(totals) => sender.send(&totals.unwrap_or_default(), naming, SystemTime::now()).await,
            Err(error) => Err(error.to_string()),
        };
        if let Err(reason) = sent {
            warn!("cannot send the span metrics: {reason}");
        }
        sleep(interval).await;
    }
}

fn target(url: &str, protocol: Protocol) -> Result<Target> {
    let variable = |option: &str| {
        let value = |signal| std::env::var(format!("OTEL_EXPORTER_OTLP_{signal}{option}")).ok();
        ["METRICS_", ""].into_iter().filter_map(value).find(|it| !it.is_empty())
    };
    let read = |path: String| std::fs::read(&path).with_context(|| format!("cannot read {path}"));
    let [authority_pem, certificate, key] = ["CERTIFICATE", "CLIENT_CERTIFICATE", "CLIENT_KEY"]
        .map(|option| variable(option).map(read).transpose());
    let headers = parse_headers(&variable("HEADERS").unwrap_or_default());
    Ok(Target {
        tenant_header: None,
        endpoint: url.into(),
        has_path: false,
        is_gzipped: variable("COMPRESSION").is_some_and(|it| it == "gzip"),
        protocol: protocol.into(),
        headers: headers.context("write the OTLP headers as a=1,b=2")?,
        authority_pem: authority_pem?,
        identity_pem: certificate?.zip(key?),
        timeout: SEND_TIMEOUT,
    })
}
