//! The configuration file: one TOML file for all roles, whose keys are the names of flags.
//!
//! A top-level key applies to every command that has such a flag. A key in a section such as
//! `[collector]` applies to that command only. Each key is translated into its flag, so the file
//! and the command line share one parser and one help text. A flag on the command line overrides
//! the file.
//!
//! Functions here take `cli`, the definition of the whole command line, as an argument. That lets
//! the commands use this module without depending on the list of all commands.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail};
use clap::{ArgMatches, Args, Command, FromArgMatches};
use toml::{Table, Value};

use crate::flags::bounds::BoundsFlags;
use crate::usage::in_one_line;

pub const VARIABLE: &str = "ETG_CONFIG";
/// These commands create their own streams and clusters, so top-level keys do not apply to them.
const SELF_CONTAINED: [&str; 2] = ["generate", "demo"];
/// Commands that take a key only from their own sections. At the top of a file, it is meant for other commands.
const NOT_FROM_THE_TOP: [(&str, &str); 6] = [
    // For `etg up` these are counts, whereas for the other commands they are lists of addresses.
    ("up", "collectors"),
    ("up", "assemblers"),
    // This is about the nodes' network. It must not also open the page, which shows every trace.
    ("query", "no-tls"),
    // This says that the streams grow. For `etg cat` it would mean never to return.
    ("cat", "follow"),
    // These choose what `etg cat` prints. An exporter would pass the traces of the other class for good.
    ("export", "class"),
    ("keep", "since"),
];
/// These lists add up, from the top of the file, its section and the command line. If one replaced another, what that names would be stored.
const CUMULATIVE: [&str; 3] = ["redact", "redact-matches", "redact-by-hash"];

pub struct Config {
    table: Table,
}

/// Parses the process's arguments together with the configuration file, which is read anew.
pub fn parse(cli: &Command) -> Result<ArgMatches> {
    parse_words(cli, std::env::args_os().collect())
}

/// The same, for any command line.
pub fn parse_words(cli: &Command, words: Vec<OsString>) -> Result<ArgMatches> {
    Ok(cli.clone().try_get_matches_from(arguments(cli, words)?)?)
}

/// Extracts the flags of the innermost subcommand in `matches`.
pub fn subcommand_args<T: FromArgMatches>(mut matches: &ArgMatches) -> Result<T> {
    while let Some((_, inner)) = matches.subcommand() {
        matches = inner;
    }
    Ok(T::from_arg_matches(matches)?)
}

/// The command line, with the flags that the file adds if there is one.
fn arguments(cli: &Command, mut words: Vec<OsString>) -> Result<Vec<OsString>> {
    let Some(path) = path() else { return Ok(words) };
    let config = Config::load(&path, cli)?;
    let (mut command, mut names, mut end) = (cli, Vec::new(), 0);
    for (place, word) in words.iter().enumerate().skip(1) {
        if let Some(subcommand) =
            command.find_subcommand(word).filter(|_| words[place - 1] != "--config")
        {
            names.push(subcommand.get_name());
            (command, end) = (subcommand, place + 1);
        }
    }
    let given: Vec<_> = words.iter().map(|word| word.to_string_lossy().into_owned()).collect();
    let is_given =
        |flag: &String| given.iter().any(|word| name_of(command, word) == name_of(command, flag));
    // `etg reconfigure` must tell the settings that were typed from those of the file, so it reads the latter itself.
    let settings = definition_of::<BoundsFlags>();
    // These two flags make one setting, so typing either calls for the other.
    let is_of_policies =
        |word: &String| matches!(name_of(command, word), Some("policies" | "processor"));
    let is_read_apart = |flag: &String| {
        names == ["reconfigure"]
            && name_of(&settings, flag).is_some()
            && !(is_of_policies(flag) && given.iter().any(is_of_policies))
    };
    let added = config.flags(cli, &names)?.into_iter();
    let adds_up = |flag: &String| name_of(command, flag).is_some_and(|it| CUMULATIVE.contains(&it));
    let added = added.filter(|flag| adds_up(flag) || !is_given(flag) && !is_read_apart(flag));
    words.splice(end..end, added.map(OsString::from));
    Ok(words)
}

/// A command with just the flags of `T`.
fn definition_of<T: Args>() -> Command {
    T::augment_args(Command::new("etg").no_binary_name(true))
}

/// The current name of the flag of `command` that a word of the command line sets, if any.
fn name_of<'a>(command: &'a Command, word: &str) -> Option<&'a str> {
    let flag = word.strip_prefix("--")?;
    current_name(command, flag.split_once('=').map_or(flag, |(name, _)| name))
}

/// The current name of the flag of `command` that is called `name`, or has `name` as an alias.
fn current_name<'a>(command: &'a Command, name: &str) -> Option<&'a str> {
    command.get_arguments().find(|flag| names_of(flag).any(|known| known == name))?.get_long()
}

/// A flag's long name, and its aliases.
fn names_of(flag: &clap::Arg) -> impl Iterator<Item = &str> {
    flag.get_long().into_iter().chain(flag.get_all_aliases().unwrap_or_default())
}

/// The file that `--config` or the environment names.
pub fn path() -> Option<PathBuf> {
    let words: Vec<_> = std::env::args_os().collect();
    let own = words.iter().take_while(|&word| word != "--");
    let mut flags = own.enumerate().filter_map(|(place, word)| match word.to_str()? {
        "--config" => words.get(place + 1).cloned(),
        word => word.strip_prefix("--config=").map(OsString::from),
    });
    flags.next().or_else(|| std::env::var_os(VARIABLE)).map(PathBuf::from)
}

impl Config {
    /// Reads the file, and checks that every key in it is a flag of some command.
    pub fn load(path: &Path, cli: &Command) -> Result<Self> {
        let config = Self::read(path)?;
        check_keys(&config.table, cli, "").with_context(|| format!("in {}", path.display()))?;
        Ok(config)
    }

    /// Reads the file, whatever keys it has.
    pub fn read(path: &Path) -> Result<Self> {
        let load = || {
            let text = std::fs::read_to_string(path)?;
            let table = text.parse().map_err(|error: toml::de::Error| {
                let start = error.span().map_or(0, |span| span.start);
                // Do not quote the line, which might contain a secret.
                anyhow!("line {}: {}", text[..start].split('\n').count(), error.message())
            })?;
            anyhow::Ok(Self { table })
        };
        load().with_context(|| format!("in {}", path.display()))
    }

    /// The commands that have a section, each as a path such as `["export", "otlp"]`.
    pub fn sections(&self) -> Vec<Vec<&str>> {
        fn within<'a>(table: &'a Table, above: &[&'a str]) -> Vec<Vec<&'a str>> {
            let inner =
                table.iter().filter_map(|(name, value)| Some((&name[..], value.as_table()?)));
            let found: Vec<_> =
                inner.flat_map(|(name, table)| within(table, &[above, &[name]].concat())).collect();
            if found.is_empty() && !above.is_empty() { vec![above.into()] } else { found }
        }
        within(&self.table, &[])
    }

    /// Parses the subcommand `names` as if it were started with this file and no flags.
    pub fn matches(&self, cli: &Command, names: &[&str]) -> Result<ArgMatches> {
        let flags = self.flags(cli, names)?;
        let words = ["etg"].iter().chain(names).copied().chain(flags.iter().map(String::as_str));
        let describe = |error| anyhow!("for {}: {}", names.join(" "), in_one_line(&error));
        cli.clone().try_get_matches_from(words).map_err(describe)
    }

    /// The arguments that this file gives to the command `name`.
    pub fn args<T: FromArgMatches>(&self, cli: &Command, name: &str) -> Result<T> {
        subcommand_args(&self.matches(cli, &[name])?)
    }

    /// The flags of `T` at the top of the file and in these `sections`, of which a later one overrides an earlier.
    pub fn args_in<T: Args>(&self, sections: &[&str]) -> Result<T> {
        let sections = sections.iter().filter_map(|&name| self.table.get(name)?.as_table());
        let command = definition_of::<T>();
        let flags = flags_of(&command, self.table.iter().chain(sections.flatten()))?;
        let matches = command.try_get_matches_from(flags);
        Ok(T::from_arg_matches(&matches.map_err(|error| anyhow!(in_one_line(&error)))?)?)
    }

    /// The flags for the subcommand that `names` lead to.
    fn flags(&self, cli: &Command, names: &[&str]) -> Result<Vec<String>> {
        let Some(command) =
            names.iter().try_fold(cli, |command, name| command.find_subcommand(name))
        else {
            return Ok(Vec::new());
        };
        let mut keys = Vec::new();
        let mut section = Some(&self.table);
        for depth in 0..=names.len() {
            let Some(table) = section else { break };
            let is_meant = |key: &str| match names.first() {
                _ if depth > 0 => true,
                Some(name) => {
                    !SELF_CONTAINED.contains(name) && !NOT_FROM_THE_TOP.contains(&(name, key))
                }
                None => false,
            };
            keys.extend(table.iter().filter(|(key, _)| is_meant(key)));
            section = names.get(depth).and_then(|&name| table.get(name)?.as_table());
        }
        // The receivers of `etg up` read no file, and must not store what their section redacts.
        let of_receivers = self.table.get("receiver").and_then(Value::as_table);
        if let (["up"], Some(section)) = (names, of_receivers) {
            keys.extend(section.iter().filter(|(key, _)| key.starts_with("redact")));
        }
        flags_of(command, keys.into_iter())
    }
}

/// Translates those of the `keys` that are flags of `command`. Of two for one flag, the later counts, unless they add up.
fn flags_of<'a>(
    command: &Command,
    keys: impl Iterator<Item = (&'a String, &'a Value)>,
) -> Result<Vec<String>> {
    let keys = keys.filter(|(_, value)| !value.is_table());
    let keys = keys.filter_map(|(key, value)| Some((current_name(command, key)?, value)));
    let mut flags = Vec::new();
    let (lists, keys): (Vec<_>, Vec<_>) = keys.partition(|(key, _)| CUMULATIVE.contains(key));
    for (key, value) in BTreeMap::from_iter(keys).into_iter().chain(lists) {
        // For a flag that takes `=false`, leaving it out means something else.
        let takes_false =
            |flag: &clap::Arg| flag.get_long() == Some(key) && flag.is_require_equals_set();
        if value.as_bool() == Some(false) && command.get_arguments().any(takes_false) {
            flags.push(format!("--{key}=false"));
        } else {
            push_flags(&mut flags, key, value).with_context(|| format!("key {key}"))?;
        }
    }
    Ok(flags)
}

fn long_flags(command: &Command) -> Vec<&str> {
    command.get_arguments().flat_map(names_of).collect()
}

fn long_flags_within(command: &Command) -> Vec<&str> {
    let below = command.get_subcommands().filter(|sub| !SELF_CONTAINED.contains(&sub.get_name()));
    long_flags(command).into_iter().chain(below.flat_map(long_flags_within)).collect()
}

fn check_keys(table: &Table, command: &Command, section: &str) -> Result<()> {
    for (key, value) in table {
        match (value.as_table(), command.find_subcommand(key)) {
            (Some(inner), Some(subcommand)) => {
                check_keys(inner, subcommand, &format!("{section}{key}."))?
            }
            (Some(_), None) => {
                let names = command.get_subcommands().map(Command::get_name).collect();
                bail!("there is no section [{section}{key}]; {}", suggestion(key, names));
            }
            (None, _) if long_flags_within(command).contains(&&key[..]) => {}
            (None, _) => {
                bail!(
                    "there is no key {section}{key}; {}",
                    suggestion(key, long_flags_within(command))
                )
            }
        }
    }
    Ok(())
}

fn suggestion(wrong: &str, names: Vec<&str>) -> String {
    let likeness = |name: &&str| (strsim::jaro(wrong, name) * 100.0) as u32;
    match names.into_iter().max_by_key(likeness).filter(|best| likeness(best) > 70) {
        Some(name) => format!("did you mean {name}?"),
        None => "sections are named after commands, and keys after their flags".into(),
    }
}

fn push_flags(flags: &mut Vec<String>, key: &str, value: &Value) -> Result<()> {
    match value {
        Value::Boolean(true) => flags.push(format!("--{key}")),
        Value::Boolean(false) => {}
        Value::String(text) => flags.push(format!("--{key}={}", substitute(text)?)),
        Value::Integer(number) => flags.push(format!("--{key}={number}")),
        Value::Float(number) => flags.push(format!("--{key}={number}")),
        Value::Array(values) => {
            values.iter().try_for_each(|value| push_flags(flags, key, value))?
        }
        Value::Datetime(_) | Value::Table(_) => bail!("give text, a number, true or a list"),
    }
    Ok(())
}

/// Fills in `${env:NAME}` and `${env:NAME:-default}`, as the OpenTelemetry Collector does.
fn substitute(mut text: &str) -> Result<String> {
    let mut filled = String::new();
    while let Some((before, rest)) = text.split_once("${env:") {
        let (reference, after) = rest.split_once('}').context("${env: has no closing }")?;
        let (name, default) =
            reference.split_once(":-").map_or((reference, None), |(n, d)| (n, Some(d)));
        let value = std::env::var(name).ok().filter(|value| !value.is_empty());
        let value =
            value.as_deref().or(default).with_context(|| format!("set the variable {name}"))?;
        filled.extend([before, value]);
        text = after;
    }
    Ok(filled + text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_keys_that_a_section_redacts_add_to_those_at_the_top() {
        let file = "redact = ['a']\nid = 1\n[receiver]\nredact = ['b']\nid = 2";
        let config = Config { table: file.parse().unwrap() };
        let flags = config.flags(&crate::cli::definition(), &["receiver"]).unwrap();
        assert_eq!(flags, ["--id=2", "--redact=a", "--redact=b"]);
        let flags = config.flags(&crate::cli::definition(), &["up"]).unwrap();
        assert_eq!(flags, ["--redact=a", "--redact=b"]);
    }

    /// For each release, the keys that it knew, each with the commands that had such a flag.
    const RELEASED_KEYS: [&str; 2] = [
        include_str!("../tests/top-level-keys/14.txt"),
        include_str!("../tests/top-level-keys/15.txt"),
    ];
    /// These mean the same to every command, so a further one may take them.
    const OF_ONE_MEANING: [&str; 5] = ["store", "streams", "kafka-config", "tls", "memory"];

    #[test]
    fn no_key_at_the_top_of_an_earlier_releases_file_reaches_a_further_command() {
        let cli = crate::cli::definition();
        let mut commands = Vec::new();
        for command in cli.get_subcommands() {
            commands.push(vec![command.get_name()]);
            commands.extend(
                command.get_subcommands().map(|it| vec![command.get_name(), it.get_name()]),
            );
        }
        let mut gained = Vec::new();
        for line in RELEASED_KEYS.iter().flat_map(|it| it.lines()) {
            let (key, known) = line.split_once(' ').unwrap();
            let config = Config { table: format!("{key} = 'x'").parse().unwrap() };
            for names in commands.iter().filter(|_| !OF_ONE_MEANING.contains(&key)) {
                let is_known = known.split(' ').any(|it| it == names.join("."));
                if !is_known && !config.flags(&cli, names).unwrap().is_empty() {
                    gained.push(format!("{key} for {}", names.join(" ")));
                }
            }
        }
        assert_eq!(gained, [""; 0], "add these to NOT_FROM_THE_TOP");
    }
}
