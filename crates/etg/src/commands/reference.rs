//! `etg reference`: the help of every command as one Markdown document.

use clap::{Arg, Command};

/// The reference for `cli` and all its commands.
pub fn markdown(mut cli: Command) -> String {
    cli = cli.disable_help_subcommand(true);
    cli.build();
    let mut text = String::from(
        "# Reference\n\nEach flag is also a key of the configuration file, without its dashes.\n",
    );
    describe(&cli, true, &mut text);
    text
}

fn describe(command: &Command, is_top: bool, text: &mut String) {
    let name = command.get_bin_name().unwrap_or(command.get_name());
    let about = command.get_about().map(ToString::to_string).unwrap_or_default();
    let usage = command.clone().render_usage().to_string();
    let usage = usage.trim_start_matches("Usage: ");
    *text += &format!("\n## {name}\n\n{}\n\n```\n{usage}\n```\n", escaped(&about));
    let is_shown =
        |it: &&Arg| !it.is_hide_set() && (is_top || !it.is_global_set() && it.get_id() != "help");
    let rows = String::from_iter(command.get_arguments().filter(is_shown).map(row));
    if !rows.is_empty() {
        *text += &format!("\n| Argument | Meaning | Default |\n|---|---|---|\n{rows}");
    }
    for inner in command.get_subcommands().filter(|it| !it.is_hide_set()) {
        describe(inner, false, text);
    }
}

fn row(argument: &Arg) -> String {
    let help = argument.get_long_help().or(argument.get_help()).map(ToString::to_string);
    let help = help.unwrap_or_default();
    // A default that depends on other flags is written into the help by hand.
    let (meaning, default) = help.split_once(" [default: ").unwrap_or((&help, ""));
    let (mut meaning, mut default) = (escaped(meaning), escaped(default.trim_end_matches(']')));
    if argument.get_action().takes_values() {
        let values = argument.get_possible_values();
        let values =
            Vec::from_iter(values.iter().filter(|it| !it.is_hide_set()).map(|it| it.get_name()));
        if !values.is_empty() {
            meaning += &format!(". One of `{}`", values.join("`, `"));
        }
        let values = argument.get_default_values().iter();
        default += &Vec::from_iter(values.map(|it| format!("`{}`", it.display()))).join(", ");
    }
    format!("| `{}` | {meaning} | {default} |\n", argument.to_string().replace('|', r"\|"))
}

/// Help text for a cell of a table. What it has between backticks is code already.
fn escaped(help: &str) -> String {
    let pieces = help.split('`').enumerate().map(|(number, piece)| match number % 2 {
        0 => piece.replace('*', r"\*").replace('<', r"\<"),
        _ => piece.into(),
    });
    Vec::from_iter(pieces).join("`").replace('|', r"\|").replace('\n', " ")
}
