//! The log, on standard error. Each line names its node, because the nodes of a cluster may share
//! one terminal.
//!
//! A message contains everything that a person needs. Its fields repeat the facts for machines, and
//! appear only in JSON. Messages can quote other nodes and file names, so control characters in
//! them are escaped, as they are in spans.

use std::fmt;
use std::io::{IsTerminal, Write};
use std::sync::OnceLock;
use std::time::SystemTime;

use anstyle::{AnsiColor, Style};
use etg_status::words::sanitize;
use serde_json::{Map, Value};
use tracing::field::{Field, Visit};
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;

const MESSAGE_CHARS_MAX: usize = 2000;
/// Wipes the progress bar that `etg up` may have on this line.
const CLEAR_LINE: &str = "\r\x1b[K";

static LOG: OnceLock<Log> = OnceLock::new();

#[derive(Clone, Copy, clap::Args)]
pub struct LogFlags {
    /// How to write the log
    #[arg(long, value_name = "FORMAT", value_enum, default_value_t = Self::DEFAULT.log_format)]
    log_format: Format,
    /// The lowest level that is logged: error, warn, info, or debug for a line per window
    #[arg(long, value_name = "LEVEL", default_value = "info")]
    log_level: Level,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    /// For people
    Text,
    /// An object a line, with fields such as node, stream, position and window
    Json,
}

impl LogFlags {
    const DEFAULT: Self = Self { log_format: Format::Text, log_level: Level::INFO };

    /// Starts the log of the process called `name`.
    pub fn start(self, name: String) {
        let log = LOG.get_or_init(|| Log { name, format: self.log_format });
        // Libraries' debug lines would drown ours.
        let others = Targets::new().with_default(self.log_level.min(Level::INFO));
        let filter = others.with_target("etg", self.log_level);
        tracing_subscriber::registry().with(filter).with(log).init();
    }

    /// The flags that give a node the same log.
    pub fn words(self) -> Vec<String> {
        let json = self.is_json().then(|| "--log-format=json".into());
        let level = format!("--log-level={}", self.log_level).to_lowercase();
        json.into_iter().chain((self.log_level != Level::INFO).then_some(level)).collect()
    }

    fn is_json(self) -> bool {
        self.log_format == Format::Json
    }
}

/// Starts the log of a command that has no flags for it.
pub fn start(name: String) {
    LogFlags::DEFAULT.start(name);
}

/// Prints the error that ends the process, whether or not the log was started.
pub fn fatal(line: &str) {
    match LOG.get().filter(|log| log.format == Format::Json) {
        Some(_) => tracing::error!("{line}"),
        None => {
            let lines: Vec<_> =
                line.lines().map(|line| sanitize(line, MESSAGE_CHARS_MAX)).collect();
            write_line(lines.join("\n"));
        }
    }
}

/// Writes the line in a single call, so that nodes' lines do not interleave. Errors are ignored.
fn write_line(line: String) {
    let clear = if LOG.get().is_some() && is_interactive() { CLEAR_LINE } else { "" };
    _ = std::io::stderr().write_all(format!("{clear}{line}\n").as_bytes());
}

/// Whether the log goes to a terminal, as text.
pub fn is_interactive() -> bool {
    std::io::stderr().is_terminal() && LOG.get().is_none_or(|log| log.format == Format::Text)
}

struct Log {
    name: String,
    format: Format,
}

impl<S: Subscriber> tracing_subscriber::Layer<S> for &'static Log {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let (level, mut fields) = (*event.metadata().level(), Fields::default());
        event.record(&mut fields);
        let Fields(mut fields) = fields;
        let time = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
        if self.format == Format::Json {
            let level = level.as_str().to_lowercase();
            let own = [("time", time), ("level", level), ("node", self.name.clone())];
            fields.extend(own.map(|(key, value)| (key.into(), value.into())));
            return write_line(Value::Object(fields).to_string());
        }
        let stands_out = level <= Level::WARN && is_interactive();
        let style = if stands_out { AnsiColor::Yellow.on_default() } else { Style::new() };
        let message = fields.get("message").and_then(Value::as_str).unwrap_or_default();
        write_line(format!("{time} {style}{level:<5}{style:#} {}: {message}", self.name));
    }
}

#[derive(Default)]
struct Fields(Map<String, Value>);

impl Visit for Fields {
    fn record_u64(&mut self, field: &Field, value: u64) {
        self.0.insert(field.name().into(), value.into());
    }

    fn record_str(&mut self, field: &Field, value: &str) {
        self.0.insert(field.name().into(), sanitize(value, MESSAGE_CHARS_MAX).into());
    }

    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        self.record_str(field, &format!("{value:?}"));
    }
}
