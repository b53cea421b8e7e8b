//! The examples at the end of each command's help. A test runs them all through the parser.

use clap::Command;

/// A command, what an example does, and the example without `etg` and the command.
const EXAMPLES: &[(&str, &str, &str)] = &[
    ("up", "Receive OTLP on ports 4317 and 4318, and serve the page", ""),
    ("up", "Also send the error traces on to Jaeger", "--forward-to http://jaeger:4317"),
    ("up", "Work through some files, and exit", "--streams streams --store store --run-dir run"),
    (
        "up",
        "Follow a Kafka topic of OTLP batches",
        "--streams kafka://broker:9092/otlp_spans --input otlp-proto --store store --run-dir run",
    ),
    ("cat", "Watch error traces come out", "--store store --follow"),
    ("cat", "Slow failures of one service", "--store store --origin payments --min-duration 1s"),
    ("cat", "One user's, of the last hour", "--store store --tag user.id=42 --since 1h"),
    (
        "cat",
        "Only what is new since the last run",
        "--store store --format lines --checkpoint last-run",
    ),
    ("cat", "A row for each span, for SQL", "--store store --format parquet --since 1h"),
    ("groups", "What has failed in the last hour", "--store store --last 1h"),
    ("show", "A waterfall, or why there is none", "1d37a8b17db8568b --store store"),
    ("show", "Also search the streams for it", "1d37a8b17db8568b --store store --streams streams"),
    ("keep", "Output and export a healthy trace", "--store store 1d37a8b17db8568b"),
    (
        "keep",
        "One user's recent traces",
        r#"--store store --where 'attributes["user.id"]=="42"' --since 2m"#,
    ),
    ("status", "Is anything holding output up?", "--store store"),
    ("status", "The same for a script, over TLS", "--store s3://bucket/etg --tls tls --json"),
    ("top", "Watch the cluster", "--store store"),
    ("query", "Serve the page at http://127.0.0.1:16686", "--store store"),
    (
        "query",
        "Also tell Alertmanager of incidents",
        "--store store --notify-alertmanager http://alertmanager:9093",
    ),
    ("export kafka", "Send each trace to a topic", "--store store --to kafka://broker:9092/errors"),
    (
        "export otlp",
        "Send traces to Jaeger or a Collector",
        "--store store --to http://jaeger:4317",
    ),
    ("export release", "Let retention pass an exporter", "--store store otlp-jaeger-4317"),
    ("verify", "Compare the store with the reference answer", "--streams streams --store store"),
    ("repair", "Rebuild what is damaged", "--streams streams --store store"),
    (
        "accept-gap",
        "See what would be given up",
        "--streams kafka://broker:9092/otlp_spans --store store --dry-run",
    ),
    ("upgrade", "Confirm an upgrade, or raise a stopped store's version", "--store store"),
    ("migrate", "Bring an old store's traces and requests over", "--from old --store store"),
    ("positions", "See what may be deleted from the streams", "--store store"),
    (
        "init",
        "Make a store",
        "--streams streams --store store --error-rule 'http.response.status_code>=500'",
    ),
    ("reconfigure", "Wait longer for a trace's spans", "--store store --reach-time 8s --hold 2m"),
    (
        "reconfigure",
        "Replace the rules",
        "--store store --error-rule 'http.response.status_code>=500'",
    ),
    ("check", "Try a configuration before it goes live", "--config etg.toml --rate 2000000"),
    ("policies", "Check a file, and say what its policies mean", "otelcol.yaml"),
    ("policies", "Also say what each would keep of some traffic", "otelcol.yaml traces.json"),
    ("metrics", "Print the totals of a store that has --span-metrics", "--store store"),
    ("metrics", "Let Prometheus scrape them", "--store store --serve 127.0.0.1:9464"),
    ("certs", "Make them, then give every node --tls tls", "tls"),
    ("receiver", "Take spans from this machine", "--store store --listen-otlp 127.0.0.1:4317"),
    (
        "receiver",
        "Take spans from the network",
        "--store s3://bucket/etg --listen-otlp 0.0.0.0:4317 --otlp-cert tls.crt --otlp-key tls.key --otlp-token-file token",
    ),
    (
        "collector",
        "Serve the assemblers and Prometheus",
        "--streams streams --store store --follow --listen 0.0.0.0:7400 --tls tls --metrics 0.0.0.0:7481",
    ),
    (
        "assembler",
        "One of two, for 64 collectors",
        "--store store --listen 0.0.0.0:7400 --tls tls --collectors 'c{0..63}:7400' --assemblers a0:7400,a1:7400",
    ),
    ("generate", "A million spans on four streams", "streams --streams 4 --spans 1000000"),
    (
        "generate",
        "A minute of live OTLP for `etg up`",
        "http://127.0.0.1:4318 --live --rate 20000 --seconds 60",
    ),
    ("demo", "Run until Ctrl-C", ""),
    ("demo", "Run for half a minute, and check every answer", "--seconds 30"),
    ("reference", "To read in a Markdown viewer", ""),
    ("completions", "For this bash, with `source <(...)` around it", "bash"),
    ("completions", "For fish, into ~/.config/fish/completions/etg.fish", "fish"),
];
const LINE_COLUMNS: usize = 76;

/// Adds the examples to the help of `cli` and its subcommands. `path` is the name of `cli`, such as
/// `export otlp`, and is empty for the top level.
pub fn with_examples(cli: Command, path: &str) -> Command {
    let examples = EXAMPLES.iter().filter(|(command, ..)| *command == path);
    let examples: Vec<_> = examples
        .map(|(_, what, words)| {
            format!("  # {what}\n{}", continued(format!("  etg {path} {words}").trim_end()))
        })
        .collect();
    let cli = cli.mut_subcommands(|sub| {
        let path = format!("{path} {}", sub.get_name());
        with_examples(sub, path.trim_start())
    });
    if examples.is_empty() {
        return cli;
    }
    let (header, notes) = (*cli.get_styles().get_header(), cli.get_after_help());
    let notes = notes.map_or(String::new(), |notes| format!("{notes}\n\n"));
    cli.after_help(format!("{notes}{header}Examples:{header:#}\n{}", examples.join("\n")))
}

/// Breaks a command line before flags, so that it can still be pasted.
fn continued(line: &str) -> String {
    let mut text = String::new();
    for (number, piece) in line.split(" --").enumerate() {
        let used = text.rsplit('\n').next().map_or(0, str::len);
        let is_full = used + piece.len() + 3 > LINE_COLUMNS;
        text.extend([
            if number == 0 {
                ""
            } else if is_full {
                " \\\n      --"
            } else {
                " --"
            },
            piece,
        ]);
    }
    text
}

#[cfg(test)]
mod tests {
    use clap::{CommandFactory, Parser};

    use super::*;
    use crate::cli::Cli;

    #[test]
    fn every_example_parses() {
        for (command, _, words) in EXAMPLES {
            let line = format!("etg {command} {words}").replace('\'', "");
            if let Err(error) = Cli::try_parse_from(line.split_whitespace()) {
                panic!("{line}: {error}");
            }
        }
    }

    #[test]
    fn every_command_has_an_example() {
        let mut commands = vec![with_examples(Cli::command(), "")];
        while let Some(command) = commands.pop() {
            commands.extend(command.get_subcommands().filter(|sub| !sub.is_hide_set()).cloned());
            let help = command.get_after_help().map(ToString::to_string).unwrap_or_default();
            assert!(command.has_subcommands() || help.contains("Example"), "{command} has none");
        }
    }
}
