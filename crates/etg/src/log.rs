//! The log, on standard error. Each line names its node, because the nodes of a cluster may share
//! one terminal.
//!
//! A message contains everything that a person needs. Its fields repeat the facts for machines, and
//! appear only in JSON. Messages can quote other nodes and file names, so control characters in
//! them are escaped, as they are in spans.
//!
//! Whoever can reach a port can cause messages, in this program and in its libraries. So in a process
//! that serves a port, each statement that logs has a rate limit of its own. A flood of one message then
//! hides no other, and the next line that passes says how many were left out.

use std::collections::HashMap;
use std::fmt;
use std::io::{IsTerminal, Write};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, SystemTime};

use anstyle::{AnsiColor, Style};
use etg_rpc::Throttle;
use etg_status::words::sanitize;
use serde_json::{Map, Value};
use tracing::callsite::Identifier;
use tracing::field::{Field, Visit};
use tracing::{Event, Level, Metadata, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;

const MESSAGE_CHARS_MAX: usize = 2000;
/// Wipes the progress bar that `etg up` may have on this line.
const CLEAR_LINE: &str = "\r\x1b[K";
/// How many lines one statement may write at once, and how often after that. Where a client can cause
/// one of this program's messages, that has a stricter limit besides.
const OWN_RATE: (usize, Duration) = (200, Duration::from_secs(1));
const LIBRARY_RATE: (usize, Duration) = (5, Duration::from_secs(60));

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

    /// Starts the log of the process called `name`, with rate limits.
    pub fn start(self, name: String) {
        self.start_with(name, Some(RateLimits::default()));
    }

    fn start_with(self, name: String, limits: Option<RateLimits>) {
        let log = LOG.get_or_init(|| Log { name, format: self.log_format, limits });
        // Libraries' debug lines would drown ours.
        let others = Targets::new().with_default(self.log_level.min(Level::INFO));
        // The library warns of each answer to a ping that a receiver has sent past it.
        let others = others.with_target("h2::proto::ping_pong", Level::ERROR);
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

/// Starts the log of a command that has no flags for it and serves no port. No line is left out.
pub fn start(name: String) {
    LogFlags::DEFAULT.start_with(name, None);
}

/// Starts the log of a command that has no flags for it, with rate limits.
pub fn start_for_server(name: String) {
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
    limits: Option<RateLimits>,
}

/// For each statement that has logged: its limit, and how many of its lines were left out since the last.
#[derive(Default)]
struct RateLimits(Mutex<HashMap<Identifier, (Throttle, u64)>>);

impl RateLimits {
    /// `None` if this line is to be left out. Otherwise, how many were left out before it.
    fn admit(&self, statement: &Metadata<'_>) -> Option<u64> {
        // Debug lines were asked for, and are of no use unless they are complete.
        if *statement.level() > Level::INFO {
            return Some(0);
        }
        let is_own = statement.target().starts_with("etg");
        let (burst, interval) = if is_own { OWN_RATE } else { LIBRARY_RATE };
        let mut limits = self.0.lock().unwrap();
        let (throttle, left_out) = limits
            .entry(statement.callsite())
            .or_insert_with(|| (Throttle::new(burst, interval), 0));
        if throttle.allows() {
            return Some(std::mem::take(left_out));
        }
        *left_out += 1;
        None
    }
}

impl<S: Subscriber> tracing_subscriber::Layer<S> for &'static Log {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let admitted = self.limits.as_ref().map_or(Some(0), |it| it.admit(event.metadata()));
        let Some(left_out) = admitted else { return };
        let (level, mut fields) = (*event.metadata().level(), Fields::default());
        event.record(&mut fields);
        let Fields(mut fields) = fields;
        if let (1.., Some(Value::String(message))) = (left_out, fields.get_mut("message")) {
            *message += &format!(" (and {left_out} more like this, which were left out)");
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_one_message_hides_no_other_and_is_counted() {
        let _subscriber = tracing::subscriber::set_default(tracing_subscriber::registry());
        let spans =
            [tracing::warn_span!(target: "h2", "a"), tracing::warn_span!(target: "h2", "b")];
        let [flooding, other] = spans.map(|span| span.metadata().unwrap());
        let (limits, (burst, interval)) = (RateLimits::default(), LIBRARY_RATE);
        assert_eq!((0..burst + 1000).filter_map(|_| limits.admit(flooding)).count(), burst);
        assert_eq!(limits.admit(other), Some(0));
        tokio::time::advance(interval).await;
        assert_eq!([(); 2].map(|()| limits.admit(flooding)), [Some(1000), None]);
    }
}
