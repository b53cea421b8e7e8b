//! Holds the documents against the repository and the command line. The journal describes the past, and is
//! left out, except for its list of today's limits.

use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

use super::definition;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn documents() -> Vec<(PathBuf, String)> {
    let top = walkdir::WalkDir::new(ROOT).max_depth(1);
    let folders = ["docs", "crates", "deploy", "lab"]
        .map(|it| walkdir::WalkDir::new(Path::new(ROOT).join(it)).max_depth(2));
    let paths = folders.into_iter().chain([top]).flatten().map(|it| it.unwrap().into_path());
    let paths = paths.filter(|path| path.extension().is_some_and(|it| it == "md"));
    let paths = paths.chain([Path::new(ROOT).join("journal/limits.md")]);
    paths.map(|path| (path.clone(), fs::read_to_string(path).unwrap())).collect()
}

fn parse(markdown: &str) -> Parser<'_> {
    Parser::new_ext(markdown, Options::ENABLE_TABLES)
}

/// The anchors that GitHub gives to the headings.
fn anchors(markdown: &str) -> Vec<String> {
    let (mut anchors, mut text) = (Vec::new(), String::new());
    for event in parse(markdown) {
        match event {
            Event::Start(Tag::Heading { .. }) => text.clear(),
            Event::Text(more) | Event::Code(more) => text += &more.to_lowercase().replace(' ', "-"),
            Event::End(TagEnd::Heading(_)) => {
                anchors
                    .push(text.replace(|it: char| !it.is_alphanumeric() && !"-_".contains(it), ""));
            }
            _ => {}
        }
    }
    anchors
}

fn broken_links(path: &Path, markdown: &str) -> Vec<String> {
    let links = parse(markdown).filter_map(|event| match event {
        Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
            Some(dest_url.into_string())
        }
        _ => None,
    });
    let is_broken = |link: &String| {
        let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
        let target = if file.is_empty() { path.into() } else { path.with_file_name(file) };
        !target.exists()
            || !anchor.is_empty()
                && !anchors(&fs::read_to_string(target).unwrap()).contains(&anchor.into())
    };
    links.filter(|link| !link.contains(':')).filter(is_broken).collect()
}

/// The command lines in `markdown` that name a command or a flag which does not exist.
fn unknown_commands(markdown: &str) -> Vec<String> {
    let (mut code, mut is_in_block) = (String::new(), false);
    for event in parse(markdown) {
        match event {
            Event::Start(Tag::CodeBlock(_)) | Event::End(TagEnd::CodeBlock) => is_in_block ^= true,
            Event::Text(text) if is_in_block => code += &text,
            Event::Code(text) => code += &format!("{text}\n"),
            _ => {}
        }
    }
    let (code, mut cli) = (code.replace("\\\n", " "), definition());
    cli.build();
    let lines =
        code.lines().filter_map(|line| line.trim_start_matches(['$', ' ']).strip_prefix("etg "));
    lines.filter(|line| !is_known(&cli, line)).map(String::from).collect()
}

fn is_known(mut command: &clap::Command, line: &str) -> bool {
    for word in line.split_whitespace().take_while(|it| !it.starts_with(['#', '|', '&'])) {
        if let Some(flag) = word.strip_prefix("--") {
            if command.get_arguments().all(|it| it.get_long() != flag.split('=').next()) {
                return false;
            }
        } else if command.has_subcommands() {
            let Some(inner) = command.find_subcommand(word) else { return false };
            command = inner;
        }
    }
    true
}

#[track_caller]
fn assert_none(find: impl Fn(&Path, &str) -> Vec<String>) {
    let found = documents().into_iter().map(|(path, text)| (find(&path, &text), path));
    let found = Vec::from_iter(found.filter(|it| !it.0.is_empty()));
    assert!(found.is_empty(), "{found:#?}");
}

#[test]
fn every_link_leads_to_a_file_and_a_heading() {
    let sample = "[a](docs/none.md) [b](ARCHITECTURE.md#none) [c](ARCHITECTURE.md#glossary)";
    assert_eq!(broken_links(&Path::new(ROOT).join("README.md"), sample).len(), 2);
    assert_none(broken_links);
}

#[test]
fn every_command_and_its_flags_exist() {
    let sample = "`etg down` `etg cat --late`\n```\n$ etg export otlp \\\n --none\n```";
    assert_eq!(unknown_commands(sample).len(), 2);
    assert_none(|_, markdown| unknown_commands(markdown));
}

#[test]
fn the_reference_has_inner_commands_and_their_flags_in_tables() {
    let reference = crate::commands::reference::markdown(definition());
    assert!(anchors(&reference).contains(&"etg-export-otlp".into()));
    assert!(reference.contains("| `--memory <SIZE>` | The memory budget | `512MB` |"));
    assert!(parse(&reference).any(|it| it == Event::Code("--streams <DIR|TOPIC>".into())));
    assert_eq!(reference.matches("| `--silent-peer <NAME>` |").count(), 1);
    assert!(reference.contains("As in [etg up](#etg-up): "));
    let rows = parse(&reference).filter(|it| matches!(it, Event::Start(Tag::TableRow))).count();
    assert_eq!(rows, reference.lines().filter(|it| it.starts_with("| `")).count());
    assert!(
        !parse(&reference)
            .any(|it| matches!(it, Event::InlineHtml(_) | Event::Start(Tag::Emphasis)))
    );
}
