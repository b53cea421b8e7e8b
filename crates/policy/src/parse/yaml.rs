//! Builds [`Node`]s from the events of a YAML parser, with aliases and merge keys resolved.

use std::collections::{BTreeMap, BTreeSet};

use granit_parser::{Event, Parser, ScalarStyle};

use super::node::{Content, Node, Refusal, Result};

/// The limits on a file once its aliases are followed. A few lines of aliases could otherwise stand for gigabytes.
const DEPTH_MAX: usize = 64;
const WEIGHT_MAX: usize = 16 << 20;
/// What a value weighs besides its text.
const NODE_WEIGHT: usize = 16;

/// A value, with its size and its depth when all aliases are followed.
#[derive(Clone)]
struct Weighed {
    node: Node,
    weight: usize,
    depth: usize,
}

/// A list or a map that has not ended yet.
struct Open {
    line: usize,
    anchor: usize,
    items: Vec<Weighed>,
}

/// The documents in `text`, which begins after `lines_before` lines of its file.
pub fn documents(text: &str, lines_before: usize) -> Result<Vec<Node>> {
    let (mut anchors, mut open, mut documents) = (BTreeMap::new(), Vec::<Open>::new(), Vec::new());
    let mut total_weight = 0;
    for event in Parser::new_from_str(text.strip_prefix('\u{feff}').unwrap_or(text)) {
        let (event, place) = event.map_err(|error| Refusal {
            line: lines_before + error.marker().line(),
            problem: format!("this is not YAML: {}", error.info()),
        })?;
        let line = lines_before + place.start.line();
        let refusal = |problem: &str| Refusal { line, problem: problem.into() };
        let (value, anchor) = match event {
            Event::SequenceStart { anchor_id: anchor, .. }
            | Event::MappingStart { anchor_id: anchor, .. } => {
                open.push(Open { line, anchor, items: Vec::new() });
                continue;
            }
            Event::SequenceEnd { .. } | Event::MappingEnd { .. } => {
                let ended = open.pop().expect("the parser has opened it");
                (close(&ended, matches!(event, Event::MappingEnd { .. }))?, ended.anchor)
            }
            Event::Scalar { value: text, style, anchor_id: anchor, .. } => {
                let is_null = matches!(style, ScalarStyle::Plain { .. })
                    && ["", "~", "null", "Null", "NULL"].contains(&&*text);
                let content = if is_null { Content::Null } else { Content::Text((*text).into()) };
                // A block of text begins with its `|` or `>`, on the line before its content.
                let is_block =
                    matches!(style, ScalarStyle::Literal { .. } | ScalarStyle::Folded { .. });
                let line = line - usize::from(is_block && !text.trim().is_empty());
                let weight = NODE_WEIGHT + text.len();
                total_weight += weight;
                (Weighed { node: Node { line, content }, weight, depth: 0 }, anchor)
            }
            Event::Alias { anchor_id: anchor, .. } => {
                let value: &Weighed = anchors
                    .get(&anchor)
                    .ok_or_else(|| refusal("this alias lies within its own anchor"))?;
                total_weight += value.weight;
                (value.clone(), 0)
            }
            _ => continue,
        };
        if total_weight > WEIGHT_MAX || value.depth > DEPTH_MAX {
            return Err(refusal(
                "with its aliases followed, the file is over 16 MiB or 64 levels deep; give the `tail_sampling` block alone",
            ));
        }
        if anchor != 0 {
            anchors.insert(anchor, value.clone());
        }
        match open.last_mut() {
            Some(parent) => parent.items.push(value),
            None => documents.push(value.node),
        }
    }
    Ok(documents)
}

fn close(ended: &Open, is_map: bool) -> Result<Weighed> {
    let nodes = Vec::from_iter(ended.items.iter().map(|item| item.node.clone()));
    let content =
        if is_map { Content::Map(merged(&nodes)?.into()) } else { Content::List(nodes.into()) };
    Ok(Weighed {
        node: Node { line: ended.line, content },
        weight: NODE_WEIGHT + ended.items.iter().map(|item| item.weight).sum::<usize>(),
        depth: 1 + ended.items.iter().map(|item| item.depth).max().unwrap_or(0),
    })
}

/// The entries of a map whose keys and values alternate in `nodes`, followed by those that `<<` adds.
fn merged(nodes: &[Node]) -> Result<Vec<(Node, Node)>> {
    let (mut entries, mut sources, mut keys) = (Vec::new(), Vec::new(), BTreeSet::new());
    for [key, value] in nodes.as_chunks().0 {
        match (key.as_text(), &value.content) {
            (Some("<<"), Content::List(maps)) => sources.extend(maps.iter()),
            (Some("<<"), _) => sources.push(value),
            (Some(name), _) if !keys.insert(name) => {
                return Err(key.refusal(format!(
                    "`{name}` is given twice; remove one, or add the `-` that begins a new entry"
                )));
            }
            _ => entries.push((key.clone(), value.clone())),
        }
    }
    for source in sources {
        let Content::Map(more) = &source.content else {
            return Err(source.refusal("`<<` takes a map, or a list of maps"));
        };
        entries.extend(
            more.iter().filter(|(key, _)| key.as_text().is_some_and(|it| keys.insert(it))).cloned(),
        );
    }
    Ok(entries)
}
