//! What `etg up` runs besides collectors and assemblers: OTLP receivers, the page, and exporters.

use std::io;
use std::iter::repeat_n;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use etg_store::{Location, Manifest, Store};

use super::private_flags::PrivateFlags;
use super::process::{Port, Process, Role, path_text};
use crate::commands::export::{self, Forwarder};
use crate::commands::receiver::{AccessFlags, RequestFlags, log_bytes};
use crate::flags::AlertFlags;
use crate::flags::listening::listen_address;
use crate::terminal::{BOLD, DIM};

/// The ports on which OpenTelemetry's SDKs expect gRPC and HTTP. A receiver takes both on either.
const OTLP_PORTS: [u16; 2] = [4317, 4318];
/// Jaeger's port, which Grafana and others expect.
const PAGE_PORT: u16 = 16686;
/// Each heartbeat is a write to the bucket. With this many, the share of a lost machine is taken over within about 20 s.
const EXPORTERS_HEARTBEAT: &str = "5s";

#[derive(clap::Args)]
pub struct ServiceFlags {
    /// Start a receiver that takes OTLP here, over both gRPC and HTTP. May be repeated. --streams then
    /// says where to keep the log of requests, if not with the store [default without --streams:
    /// ports 4317 and 4318 of 127.0.0.1, or of --advertise with --otlp-cert or --no-tls]
    #[arg(long, value_name = "HOST:PORT", value_parser = listen_address)]
    pub listen_otlp: Vec<SocketAddr>,
    /// Where the receiver serves /readyz and /metrics, for a load balancer that checks a fixed port [default: a free port]
    #[arg(long, value_name = "HOST:PORT", value_parser = listen_address)]
    receiver_metrics: Option<SocketAddr>,
    /// Tell senders to retry while the log of requests is this large [default: what its disk allows,
    /// and no limit in a bucket]
    #[arg(long, value_name = "SIZE", value_parser = log_bytes)]
    pub log_size: Option<u64>,
    /// Serve the page and Jaeger's API at this loopback address [default without --store: 127.0.0.1:16686]
    #[arg(long, value_name = "HOST:PORT", value_parser = listen_address)]
    page: Option<SocketAddr>,
    /// Also send the kept traces to this OTLP endpoint, such as http://localhost:14317. May be repeated. Each takes the
    /// OTEL_EXPORTER_OTLP_* variables of `etg export otlp`, and uses gRPC unless those say otherwise
    #[arg(long, value_name = "URL", value_parser = export::url)]
    forward_to: Vec<String>,
    /// With --advertise, divide each export among up to so many machines. It is a power of two, and each share costs requests to
    /// the bucket for good
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = export::share_count)]
    forward_shares: u32,
    #[command(flatten)]
    pub requests: RequestFlags,
    #[command(flatten)]
    redaction: crate::flags::RedactionFlags,
    #[command(flatten)]
    pub access: AccessFlags,
    #[command(flatten)]
    alerts: AlertFlags,
}

/// The services of one run, with their ports reserved.
pub struct Services<'a> {
    flags: &'a ServiceFlags,
    /// The ports of each receiver.
    receivers: Vec<Vec<Port>>,
    receiver_metrics: Option<Port>,
    page: Option<Port>,
}

/// The flags that `etg up` passes on to the services.
pub struct Inherited<'a> {
    pub store: &'a str,
    pub run_dir: &'a Path,
    pub for_receivers: &'a [String],
    pub for_page: &'a [String],
    /// The address on which nodes listen, and whether it is advertised to other machines.
    pub host: IpAddr,
    pub is_joined: bool,
    /// The `--memory` of a process of each role, unless it has the default.
    pub memory: &'a dyn Fn(Role) -> Option<u64>,
}

impl ServiceFlags {
    /// Reserves the ports, so that a taken one is reported before anything is created or started.
    /// The arguments say whether a receiver and a page are wanted even if no flag asks for them.
    pub fn reserve(
        &self,
        wants_receiver: bool,
        wants_page: bool,
        advertised: Option<IpAddr>,
    ) -> Result<Services<'_>> {
        let on_loopback = |port| SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        let open = advertised.filter(|_| self.access.no_tls || self.access.uses_tls());
        let otlp_host = open.unwrap_or(Ipv4Addr::LOCALHOST.into());
        let receivers = match &self.listen_otlp[..] {
            [] if wants_receiver => vec![OTLP_PORTS.map(|port| (otlp_host, port).into()).to_vec()],
            addresses => addresses.iter().map(|&address| vec![address]).collect(),
        };
        let page =
            self.page.or((wants_page || !self.alerts.destinations().is_empty())
                .then(|| on_loopback(PAGE_PORT)));
        (Forwarder::all(&self.forward_to).iter().try_for_each(Forwarder::check))
            .context("--forward-to cannot work with these OTEL_EXPORTER_OTLP_* variables")?;
        self.access.check(&receivers.concat())?;
        ensure!(
            self.redaction.load()?.is_none() || !receivers.is_empty(),
            "only receivers redact, so redact the spans before they enter the streams"
        );
        ensure!(
            page.is_none_or(|address| address.ip().is_loopback()),
            "--page must be on loopback; to share the page, run `etg query` with TLS and a token"
        );
        ensure!(
            self.receiver_metrics.is_none() || receivers.len() == 1,
            "--receiver-metrics is for a run with one receiver"
        );
        // Reservations do not exclude each other, so this would otherwise show only as a dying node.
        let all: Vec<_> =
            receivers.iter().flatten().chain(&page).chain(&self.receiver_metrics).collect();
        for (index, address) in all.iter().enumerate().filter(|(_, it)| it.port() != 0) {
            ensure!(!all[..index].contains(address), "{address} is given twice");
        }
        let reserve_all = |addresses: Vec<_>| {
            addresses.into_iter().map(|it| reserve(it, "--listen-otlp")).collect::<Result<_>>()
        };
        let services = Services {
            flags: self,
            receivers: receivers.into_iter().map(reserve_all).collect::<Result<_>>()?,
            receiver_metrics: self
                .receiver_metrics
                .map(|it| reserve(it, "--receiver-metrics"))
                .transpose()?,
            page: page.map(|address| reserve(address, "--page")).transpose()?,
        };
        ensure!(
            !services.forwards_to_itself(),
            "--forward-to names this run's own receiver; give the backend another port"
        );
        Ok(services)
    }
}

fn reserve(address: SocketAddr, flag: &str) -> Result<Port> {
    Port::reserve_at(address).map_err(|error| match error.kind() {
        io::ErrorKind::AddrInUse => anyhow!(
            "{address} is taken by another program; stop that, or choose another port with {flag} {}:PORT",
            address.ip()
        ),
        _ => anyhow!("cannot listen on {address}: {error}; give {flag} another address"),
    })
}

impl Services<'_> {
    pub fn receiver_count(&self) -> usize {
        self.receivers.len()
    }

    /// The role of each process.
    pub fn roles(&self) -> impl Iterator<Item = Role> {
        repeat_n(Role::Receiver, self.receivers.len())
            .chain(self.page.as_ref().map(|_| Role::Query))
            .chain(repeat_n(Role::Export, Forwarder::all(&self.flags.forward_to).len()))
    }

    /// Registers the exporters. That must precede the start of the assemblers, which run retention.
    pub async fn register_exporter(&self, store: &Store, manifest: &Manifest) -> Result<()> {
        for forwarder in Forwarder::all(&self.flags.forward_to) {
            forwarder.register(store, manifest).await?;
        }
        Ok(())
    }

    /// A backend on the same machine has the same default ports, so this mistake is easy to make.
    fn forwards_to_itself(&self) -> bool {
        let hosts_and_ports = self.flags.forward_to.iter().filter_map(|url| url.split('/').nth(2));
        let mut targets = hosts_and_ports.filter_map(|text| listen_address(text).ok());
        targets.any(|target| self.receivers.iter().flatten().any(|port| port.address == target))
    }

    /// The URL to give an SDK. Of the two default ports it has the second, which is that for HTTP.
    fn endpoint(&self) -> Option<String> {
        let scheme = if self.flags.access.uses_tls() { "https" } else { "http" };
        Some(format!("{scheme}://{}", self.receivers.first()?.last()?))
    }

    /// Says where to send spans and where to look. It is empty if this run has no such place.
    pub fn directions(&self, store: &Location) -> String {
        let mut text = String::new();
        let mut say = |label: &str, value: &str, remark: &str| {
            text += &format!("  {label:<14}{BOLD}{value}{BOLD:#}\n");
            if !remark.is_empty() {
                text += &format!("  {:<14}{DIM}{remark}{DIM:#}\n", "");
            }
        };
        if let Some(endpoint) = self.endpoint() {
            let addresses: Vec<_> = self.receivers.iter().flatten().map(Port::to_string).collect();
            let remark =
                format!("or OTLP over gRPC, without the path, on {}", addresses.join(" or "));
            say(
                "Send spans",
                &format!("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT={endpoint}/v1/traces"),
                &remark,
            );
        }
        let cat = format!("etg cat --follow --store {}", as_typed(store));
        match &self.page {
            Some(page) => say("See failures", &format!("http://{page}"), &format!("or: {cat}")),
            None if self.receivers.is_empty() => return String::new(),
            None => say("See failures", &cat, ""),
        }
        for url in &self.flags.forward_to {
            say("Forwarding to", without_path(url), "");
        }
        format!("\n{text}\n")
    }

    pub fn into_processes(mut self, inherited: &Inherited) -> Result<Vec<Process>> {
        let (mut processes, endpoint) = (Vec::new(), self.endpoint());
        let memory = |role| (inherited.memory)(role).map(|bytes| format!("--memory={bytes}"));
        let mut own = self.flags.access.words()?;
        own.extend(memory(Role::Receiver));
        own.extend(self.flags.requests.words());
        own.extend(self.flags.redaction.words()?);
        own.extend(self.flags.log_size.map(|bytes| format!("--log-size={bytes}")));
        for (id, ports) in self.receivers.into_iter().enumerate() {
            let slot = id.to_string();
            let mut words = vec!["--store", inherited.store, "--id", &slot];
            words.extend(inherited.for_receivers.iter().chain(&own).map(String::as_str));
            let patterns = Some(self.flags.redaction.patterns()).filter(|it| !it.is_empty());
            let patterns = patterns
                .map(|it| PrivateFlags::new(inherited.run_dir, "redact-matches", it.to_vec()));
            let metrics =
                self.receiver_metrics.take().map_or_else(|| Port::reserve(inherited.host), Ok)?;
            let receiver = Process::new(Role::Receiver, id, ports, &words)?;
            processes.push(receiver.with_metrics(metrics).with_private(patterns)?);
        }
        if let Some(port) = self.page {
            let index = path_text(&inherited.run_dir.join("index"))?;
            let mut words = vec!["--store", inherited.store, "--index", &index];
            words.extend(endpoint.iter().flat_map(|url| ["--otlp-endpoint", url]));
            let mut alerts = self.flags.alerts.words();
            alerts.extend(memory(Role::Query));
            words.extend(inherited.for_page.iter().chain(&alerts).map(String::as_str));
            let mut page = Process::new(Role::Query, 0, vec![port], &words)?;
            page.variables = self.flags.alerts.variables();
            processes.push(page);
        }
        let mut sharing = Vec::from_iter(memory(Role::Export));
        if inherited.is_joined {
            sharing.push(format!("--shares-max={}", self.flags.forward_shares));
            sharing.push(format!("--heartbeat={EXPORTERS_HEARTBEAT}"));
        }
        for (id, Forwarder { url, name }) in
            Forwarder::all(&self.flags.forward_to).into_iter().enumerate()
        {
            let mut words =
                vec!["otlp", "--store", inherited.store, "--name", &name, "--same-backend"];
            words.extend(sharing.iter().map(String::as_str));
            let to = PrivateFlags::new(inherited.run_dir, "to", url).numbered(id);
            processes
                .push(Process::new(Role::Export, id, Vec::new(), &words)?.with_private(Some(to))?);
        }
        Ok(processes)
    }
}

/// The scheme, host and port of `url`. Its path and query may hold a token.
fn without_path(url: &str) -> &str {
    url.match_indices(['/', '?', '#']).nth(2).map_or(url, |(end, _)| &url[..end])
}

/// A folder relative to the current one if it lies within that, and otherwise the whole location.
fn as_typed(store: &Location) -> String {
    match (store, std::env::current_dir()) {
        (Location::Folder(path), Ok(current)) if let Ok(near) = path.strip_prefix(&current) => {
            Path::new(".").join(near).display().to_string()
        }
        _ => store.to_string(),
    }
}
