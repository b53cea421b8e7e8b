//! `etg export`: follows a store, and sends its traces on.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use clap::{Args, FromArgMatches};
use etg_export::otlp::Variable;
use etg_export::{Classes, ExportError, Health, Selection, Sharing, kafka, otlp};
use etg_kafka::Address;
use etg_policy::SpanCondition;
use etg_span::Format;
use etg_store::{ExporterName, Manifest, ReaderKind, Share, Store};

use crate::flags::{KafkaConfigFlag, MEMORY_DEFAULT, StoreFlag, memory_bytes};
use crate::node::supervised;
use crate::probes::ProbesFlag;
use crate::reader_reports::Reporting;
use crate::{allocator, log, terminal};

/// While the process is well below this size, it keeps the buffers that it frees. Fresh pages would take much of its time.
const REUSED_MEMORY_BYTES: u64 = 384 << 20;
/// The same for Kafka. Its batches are small, and the pieces of a giant trace would leave holes in the heap.
const REUSED_MEMORY_BYTES_OF_KAFKA: u64 = 256 << 20;
const TIMEOUT_DEFAULT: Duration = Duration::from_secs(30);
/// Stands for a timeout of 0 in the environment, which means none.
const TIMEOUT_MAX: Duration = Duration::from_secs(86_400);

#[derive(clap::Subcommand)]
pub enum Command {
    /// To a Kafka topic, one record per trace, exactly once for a read_committed consumer
    Kafka(KafkaArgs),
    /// To an OTLP endpoint, at least once
    #[command(after_help = "Tokens go in OTEL_EXPORTER_OTLP_HEADERS, as in 'api-key=SECRET,a=b'. \
        A variable that begins with OTEL_EXPORTER_OTLP_TRACES_ wins over the general one.")]
    Otlp(OtlpArgs),
    /// Let retention delete the traces that an exporter has not sent, until it has caught up again
    Release(ReleaseArgs),
}

#[derive(clap::Args)]
pub struct ReleaseArgs {
    #[command(flatten)]
    store: StoreFlag,
    /// The exporter, as `etg status` names it
    name: String,
}

#[derive(clap::Args)]
struct SharesFlag {
    /// Divide the traces into so many shares, which the running copies of this exporter take evenly. It is a
    /// power of two, and can be raised but not lowered
    #[arg(long = "shares", default_value_t = 1, value_name = "N", value_parser = share_count)]
    count: u32,
    /// How often this copy writes to the store that it is alive, if there may be several shares. The others take over after three or four times as long
    #[arg(long, default_value = "1s", value_name = "TIME", value_parser = heartbeat)]
    heartbeat: Duration,
    /// The memory budget. It limits how far the exporter reads ahead. With several shares, give at least 96MiB
    #[arg(long, value_name = "SIZE", default_value = MEMORY_DEFAULT, value_parser = memory_bytes)]
    memory: u64,
}

impl SharesFlag {
    fn sharing(&self) -> Sharing {
        Sharing {
            count: self.count,
            count_max: None,
            heartbeat: self.heartbeat,
            memory_bytes: self.memory,
        }
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Class {
    /// Those with an error
    #[value(alias = "errors")]
    Error,
    /// Those without one that a policy keeps. If one fails later, its new spans follow it
    Sampled,
    /// Both
    All,
}

#[derive(clap::Args)]
struct SelectionFlags {
    /// Which traces to send
    #[arg(long, value_enum, default_value_t = Class::All)]
    class: Class,
    /// Send only the traces that have a span which meets this condition in OTTL, as in 'resource.attributes["team"] == "pay"'.
    /// Each goes whole, and its late records follow it. If this is repeated, any condition will do
    #[arg(long = "where", value_name = "CONDITION")]
    conditions: Vec<String>,
}

impl SelectionFlags {
    fn selection(&self) -> Result<Selection> {
        let classes = match self.class {
            Class::Error => Classes::Error,
            Class::Sampled => Classes::Sampled,
            Class::All => Classes::All,
        };
        let condition =
            (!self.conditions.is_empty()).then(|| SpanCondition::parse(&self.conditions));
        let condition = condition
            .transpose()
            .map_err(|problem| anyhow!("--where cannot be read: {problem}"))?;
        Ok(Selection { classes, condition: condition.map(Into::into), ..Selection::default() })
    }
}

/// What sets the default name of an export to OTLP apart from those that send other traces to the same backend.
fn name_suffix(selection: &Selection) -> String {
    match (selection.classes, &selection.condition) {
        (_, Some(_)) => format!("-where-{:08x}", selection.hash()),
        (Classes::Error, None) => "-error".into(),
        (Classes::Sampled, None) => "-sampled".into(),
        (Classes::All, None) => String::new(),
    }
}

#[derive(clap::Args)]
pub struct KafkaArgs {
    #[command(flatten)]
    store: StoreFlag,
    #[command(flatten)]
    probes: ProbesFlag,
    #[command(flatten)]
    shares: SharesFlag,
    // Each share then reads only its own parts. It is off because consumers may rely on consecutive pieces. Turn it on if they join
    // pieces by key, or need not join them. See journal/parallel-export.md.
    /// Have each share read only its own traces. Other records may then lie between the pieces of a large trace. Give it when --shares is first raised
    #[arg(long)]
    interleave: bool,
    /// The topic, which must exist
    #[arg(long, value_name = "kafka://BROKERS/TOPIC")]
    to: Address,
    #[command(flatten)]
    selection: SelectionFlags,
    #[command(flatten)]
    config: KafkaConfigFlag,
    /// The name under which the store knows this exporter. Exporters to different clusters need different
    /// ones [default: TOPIC]
    #[arg(long, value_parser = name)]
    name: Option<String>,
    /// How to write a trace: otlp-proto, otlp-json, or lines if the input is lines
    #[arg(long, default_value_t = Format::OtlpProto)]
    format: Format,
    /// The largest record. A larger trace goes out in pieces
    #[arg(long, default_value = "1MB", value_name = "SIZE", value_parser = size_bytes)]
    record_size: usize,
    /// The compacted topic in which the exporter keeps its checkpoint [default: TOPIC-bookmarks]
    #[arg(long, value_name = "TOPIC")]
    checkpoints_topic: Option<String>,
    /// A standby exporter takes over when no other has committed for this long
    #[arg(long, default_value = "5s", value_name = "TIME", value_parser = humantime::parse_duration)]
    takeover: Duration,
    /// How long to wait for Kafka before starting a new session
    #[arg(long, default_value = "30s", value_name = "TIME", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

#[derive(clap::Args)]
pub struct OtlpArgs {
    #[command(flatten)]
    store: StoreFlag,
    #[command(flatten)]
    probes: ProbesFlag,
    #[command(flatten)]
    shares: SharesFlag,
    /// Raise --shares up to this number whenever more copies run than there are shares. Further copies stand by
    #[arg(long, value_name = "N", value_parser = share_count)]
    shares_max: Option<u32>,
    /// The receiver, such as http://jaeger:4317. https means TLS
    #[arg(long, value_name = "URL", env = Variable::ENDPOINT.name(), value_parser = endpoint)]
    #[arg(hide_env_values = true)]
    to: String,
    #[command(flatten)]
    selection: SelectionFlags,
    // Users of the backend then never wait for a hold or for another's sender. It is off because they can see a trace before
    // it is whole. Turn it on for a backend that merges spans by trace ID. See journal/sending-early.md.
    /// Send an error trace's spans before it is released, and later only the rest. The backend must merge spans by trace ID
    #[arg(long, conflicts_with = "conditions")]
    early: bool,
    /// Send each request with the traces of one tenant, and name that tenant in this header, such as X-Scope-OrgID
    #[arg(long, value_name = "NAME", value_parser = otlp::tenant_header_name)]
    tenant_header: Option<otlp::HeaderName>,
    /// The transport
    #[arg(long, value_enum, default_value_t = Protocol::Grpc, env = Variable::PROTOCOL.name(), ignore_case = true)]
    protocol: Protocol,
    /// How to compress requests
    #[arg(long, value_enum, default_value_t = Compression::None, env = Variable::COMPRESSION.name(), ignore_case = true)]
    compression: Compression,
    /// The name under which the store keeps this exporter's checkpoint [default: the URL's HOST-PORT, and a suffix
    /// for --class or --where]
    #[arg(long, value_parser = name)]
    name: Option<String>,
    /// Say that the checkpoint's backend is this one, although other copies reach it by another host, port or client certificate,
    /// or an earlier URL or token has come back into use
    #[arg(long)]
    same_backend: bool,
    /// The largest request
    #[arg(long, default_value = "4MB", value_name = "SIZE", value_parser = size_bytes)]
    request_size: usize,
    /// Stop when the receiver rejects spans, instead of recording that in the store and continuing
    #[arg(long)]
    stop_on_rejection: bool,
    /// How long to wait for an answer before sending again [default: OTEL_EXPORTER_OTLP_TIMEOUT, in
    /// milliseconds, or else 30s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
    /// The certificates to trust, in place of the system's
    #[arg(long, value_name = "PEM", env = Variable::CERTIFICATE.name())]
    ca: Option<PathBuf>,
    /// A client certificate, for mutual TLS
    #[arg(
        long,
        value_name = "PEM",
        env = Variable::CLIENT_CERTIFICATE.name(),
        requires = "key"
    )]
    certificate: Option<PathBuf>,
    /// Its private key
    #[arg(
        long,
        value_name = "PEM",
        env = Variable::CLIENT_KEY.name(),
        requires = "certificate"
    )]
    key: Option<PathBuf>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Protocol {
    Grpc,
    #[value(alias = "http/protobuf")]
    Http,
}

impl From<Protocol> for otlp::Protocol {
    fn from(protocol: Protocol) -> Self {
        match protocol {
            Protocol::Grpc => Self::Grpc,
            Protocol::Http => Self::Http,
        }
    }
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Compression {
    None,
    Gzip,
}

pub async fn run(command: Command) -> Result<()> {
    if let Command::Kafka(KafkaArgs { shares, .. }) | Command::Otlp(OtlpArgs { shares, .. }) =
        &command
    {
        let reused_bytes = match command {
            Command::Kafka(_) => REUSED_MEMORY_BYTES_OF_KAFKA,
            _ => REUSED_MEMORY_BYTES,
        };
        tokio::spawn(allocator::keep_within(reused_bytes.min(shares.memory)));
    }
    log::start("export".into());
    supervised::die_with_supervisor()?;
    match command {
        Command::Kafka(args) => to_kafka(args).await,
        Command::Otlp(args) => to_otlp(args).await,
        Command::Release(args) => release(args).await,
    }
}

async fn release(ReleaseArgs { store, name }: ReleaseArgs) -> Result<()> {
    let (store, _) = store.open().await?;
    let exporters = store.exporters().await?;
    let exporter = exporters.iter().find(|it| it.to_string() == name).with_context(|| {
        let names = Vec::from_iter(exporters.iter().map(ToString::to_string));
        format!("no exporter is called {name}; the store has [{}]", names.join(", "))
    })?;
    store.release(exporter).await?;
    terminal::print(&format!(
        "Retention does not wait for {name} until that has caught up. The exporter counts what it misses.\n"
    ))
}

async fn to_kafka(args: KafkaArgs) -> Result<()> {
    let (Address { brokers, topic }, selection) = (args.to, args.selection.selection()?);
    let mut client = kafka::ClientConfig::new();
    let properties = args.config.properties()?.for_librdkafka()?;
    properties.iter().for_each(|(name, value)| _ = client.set(name, value));
    client.set("bootstrap.servers", brokers.join(","));
    let (store, manifest) = args.probes.serve_and_wait(&args.store).await?;
    ensure!(
        args.format != Format::Lines || manifest.input == Format::Lines,
        "this store holds OTLP, which lines cannot carry; choose --format otlp-proto or otlp-json"
    );
    let is_name_chosen = args.name.is_some();
    let mut settings = kafka::Settings {
        client,
        checkpoints_topic: args
            .checkpoints_topic
            .unwrap_or_else(|| kafka::default_checkpoints_topic(&topic)),
        is_fenced_apart: false,
        name: args.name.unwrap_or_else(|| topic.clone()),
        is_name_chosen,
        topic,
        selection,
        shares: args.shares.sharing(),
        may_interleave: args.interleave,
        format: args.format,
        record_bytes_max: args.record_size,
        takeover: args.takeover,
        timeout: args.timeout,
    };
    if !is_name_chosen {
        settings.name = kafka::default_name(&store, &settings).await?;
    }
    loop {
        let (reporting, health) =
            report_on(&args.store, ExporterName::Kafka(settings.name.clone()))?;
        match kafka::run(&store, &manifest, settings.clone(), &health).await {
            Err(ExportError::Displaced { name, target }) if !is_name_chosen => {
                settings.name = kafka::name_apart(&settings.topic, target);
                let own = ExporterName::Kafka(settings.name.clone());
                tracing::warn!(
                    "an exporter with another target has the name {name}; going on as {own}"
                );
                reporting.finish(Ok(()))?;
            }
            exported => return reporting.finish(exported.map_err(Into::into)),
        }
    }
}

/// Starts to tell `etg status` how the exporter called `name` is doing.
fn report_on(store: &StoreFlag, name: ExporterName) -> Result<(Reporting, Health)> {
    let health = Health::default();
    let watched = health.clone();
    let check = async move |store: &Store| watched.check(store).await;
    let leaving = health.clone();
    let hand_over = async move { leaving.hand_over().await };
    Ok((
        Reporting::start(
            &store.location,
            ReaderKind::Exporter,
            name.to_string(),
            check,
            hand_over,
        )?,
        health,
    ))
}

impl OtlpArgs {
    fn settings(&self) -> Result<otlp::Settings> {
        let read = |path: &PathBuf| {
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let [authority_pem, certificate, key] =
            [&self.ca, &self.certificate, &self.key].map(|it| it.as_ref().map(read).transpose());
        // Headers have no flag, because every user of the machine can read a command line.
        let headers = otlp::parse_headers(&Variable::HEADERS.value().unwrap_or_default());
        let write_as = |variable: Variable, form| {
            format!("write {} as {form}", variable.name().unwrap_or_default())
        };
        let timeout = match (self.timeout, Variable::TIMEOUT.value()) {
            (None, Some(millis)) => {
                match millis
                    .trim()
                    .parse()
                    .ok()
                    .with_context(|| write_as(Variable::TIMEOUT, "milliseconds"))?
                {
                    0 => TIMEOUT_MAX,
                    millis => Duration::from_millis(millis).min(TIMEOUT_MAX),
                }
            }
            (given, _) => given.unwrap_or(TIMEOUT_DEFAULT),
        };
        let mut selection = self.selection.selection()?;
        // A sampled trace has no snapshots.
        selection.is_early = self.early && selection.classes != Classes::Sampled;
        selection.names_tenants = self.tenant_header.is_some();
        Ok(otlp::Settings {
            name: self
                .name
                .clone()
                .unwrap_or_else(|| host_and_port(&self.to) + &name_suffix(&selection)),
            selection,
            is_name_chosen: self.name.is_some(),
            is_same_backend: self.same_backend,
            target: otlp::Target {
                endpoint: self.to.clone(),
                has_path: Variable::ENDPOINT.is_for_traces(&self.to),
                is_gzipped: self.compression == Compression::Gzip,
                protocol: self.protocol.into(),
                headers: headers.with_context(|| write_as(Variable::HEADERS, "a=1,b=2"))?,
                tenant_header: self.tenant_header.clone(),
                authority_pem: authority_pem?,
                identity_pem: certificate?.zip(key?),
                timeout,
            },
            shares: Sharing { count_max: self.shares_max, ..self.shares.sharing() },
            request_bytes_max: self.request_size,
            stops_on_rejection: self.stop_on_rejection,
        })
    }
}

/// An exporter that `etg up` runs.
pub struct Forwarder<'a> {
    pub url: &'a str,
    /// It keeps the checkpoint from other exporters, and across a change of token.
    pub name: String,
}

impl<'a> Forwarder<'a> {
    /// One for each distinct URL. Those that share a host and a port are told apart by a hash, so that no name depends on
    /// the order of the `urls`.
    pub fn all(urls: &'a [String]) -> Vec<Self> {
        let distinct = urls.iter().enumerate().filter(|&(at, url)| !urls[..at].contains(url));
        let forwarder = |(_, url): (usize, &'a String)| {
            let mut name = format!("forward-{}", host_and_port(url));
            if urls.iter().any(|it| it != url && host_and_port(it) == host_and_port(url)) {
                name += &format!("-{:08x}", xxhash_rust::xxh3::xxh3_64(url.as_bytes()) as u32);
            }
            Self { url, name }
        };
        distinct.map(forwarder).collect()
    }

    /// Fails if it could not start with the variables of this process.
    pub fn check(&self) -> Result<()> {
        Ok(self.settings()?.check()?)
    }

    /// Makes retention wait for it.
    pub async fn register(&self, store: &Store, manifest: &Manifest) -> Result<()> {
        let registered = otlp::register(store, manifest, &self.settings()?).await;
        registered.context("cannot record that traces are to be forwarded")
    }

    fn settings(&self) -> Result<otlp::Settings> {
        let command = OtlpArgs::augment_args(clap::Command::new("otlp"));
        let words = ["otlp", "--store", ".", "--to", self.url, "--name", &self.name];
        let matches = command.try_get_matches_from(words);
        let args =
            matches.and_then(|matches| OtlpArgs::from_arg_matches(&matches)).map_err(|error| {
                let text = error.to_string();
                let problem =
                    text.split("\n\n").next().unwrap_or_default().trim_start_matches("error: ");
                anyhow!("{}", Vec::from_iter(problem.split_whitespace()).join(" "))
            })?;
        args.settings()
    }
}

async fn to_otlp(args: OtlpArgs) -> Result<()> {
    let settings = args.settings()?;
    let (store, manifest) = args.probes.serve_and_wait(&args.store).await?;
    let reports = format!("exports/{}/rejected", settings.name);
    let (reporting, health) = report_on(&args.store, ExporterName::Otlp(settings.name.clone()))?;
    let exported = otlp::run(&store, &manifest, settings, &health).await;
    let otlp::Losses { rejected_spans, has_rejections, has_any } =
        reporting.finish(exported.map_err(Into::into))?;
    ensure!(
        rejected_spans == 0,
        "{rejected_spans} spans were rejected; see {reports} in the store"
    );
    ensure!(!has_rejections, "spans were rejected in an earlier run; see {reports} in the store");
    // `etg up` promises that a run which succeeds has forwarded every trace.
    ensure!(
        !(has_any && supervised::is_supervised()),
        "retention has deleted traces before they were forwarded, or an earlier run had spans rejected"
    );
    Ok(())
}

fn heartbeat(text: &str) -> Result<Duration, &'static str> {
    let time = humantime::parse_duration(text).ok().filter(|it| (1..=60).contains(&it.as_secs()));
    time.ok_or("write a time from 1s to 60s")
}

pub fn share_count(text: &str) -> Result<u32, &'static str> {
    let count =
        text.parse().ok().filter(|&it: &u32| it.is_power_of_two() && it <= Share::COUNT_MAX);
    count.ok_or("write 1, 2, 4, 8, 16, 32 or 64")
}

fn size_bytes(text: &str) -> Result<usize, &'static str> {
    let allowed = kafka::RECORD_BYTES_MIN as u64..=64 << 20;
    let size = text.parse::<ByteSize>().ok().filter(|size| allowed.contains(&size.0));
    size.map(|size| size.0 as usize).ok_or("write a size from 1KiB to 64MiB")
}

/// As [`url`]. But an endpoint in the environment may be just `HOST:PORT`, which means TLS unless it is declared insecure.
pub fn endpoint(text: &str) -> Result<String, &'static str> {
    if text.contains("://") || Variable::ENDPOINT.value().is_none_or(|it| it != text) {
        return url(text);
    }
    let is_insecure = Variable::INSECURE.value().is_some_and(|it| it.eq_ignore_ascii_case("true"));
    url(&format!("{}://{text}", if is_insecure { "http" } else { "https" }))
}

/// Parses the URL of an OTLP endpoint.
pub fn url(text: &str) -> Result<String, &'static str> {
    if text.contains('@') {
        return Err("give credentials in OTEL_EXPORTER_OTLP_HEADERS, not in the URL");
    }
    let is_url = text.starts_with("http://") || text.starts_with("https://");
    is_url.then(|| text.into()).ok_or("write http://HOST:PORT or https://HOST:PORT")
}

fn name(text: &str) -> Result<String, &'static str> {
    let is_plain =
        text.starts_with(|c: char| c.is_ascii_alphanumeric()) && text.chars().all(is_of_name);
    is_plain.then(|| text.into()).ok_or("use letters, digits, dots and dashes")
}

fn is_of_name(character: char) -> bool {
    character.is_ascii_alphanumeric() || ".-".contains(character)
}

/// The default name of an export to `url`.
fn host_and_port(url: &str) -> String {
    let authority = url.split(['/', '?']).nth(2).unwrap_or_default();
    authority.replace(|character| !is_of_name(character), "-")
}
