//! Finds the `tail_sampling` processor in a file.
//!
//! The Collector's configuration may be the whole file, or lie within it: under `config` in a chart's values, under `spec`
//! for the operator, or as a string in a ConfigMap.

use super::node::{Content, Node, Refusal, Result};
use super::yaml;

/// Processors that do not change what policies see.
const NEUTRAL: [&str; 3] = ["batch", "memory_limiter", "groupbytrace"];
/// How a string shows that it has policies. Quoted keys count only if nothing else is found, as tools such as `kubectl` keep an
/// earlier copy of an object in an annotation, as JSON.
const SPELLINGS: [&[&str]; 2] = [&["policies:"], &["policies\"", "policies'", "policies :"]];

pub struct Processor {
    pub name: String,
    pub settings: Node,
    /// Whether a pipeline has it.
    is_used: bool,
    /// The processors before it in its pipelines that may change or remove spans.
    pub after: Vec<String>,
}

/// The processor with the `wanted` name, or else the only one that is in use.
pub fn processor(text: &str, wanted: Option<&str>) -> Result<Processor> {
    let (documents, mut found) = (yaml::documents(text, 0)?, Vec::new());
    for spellings in SPELLINGS {
        if found.is_empty() {
            documents.iter().try_for_each(|it| search(it, None, spellings, &mut found))?;
        }
    }
    if let ([], [document]) = (&found[..], &documents[..])
        && document.get("policies").is_some()
    {
        found.push(Processor::new("tail_sampling", document, None));
    }
    let names = Vec::from_iter(found.iter().map(|it| it.name.clone())).join(", ");
    let any_is_used = found.iter().any(|it| it.is_used);
    found.retain(|it| wanted.map_or(it.is_used || !any_is_used, |wanted| it.name == wanted));
    let problem = match (found.len(), wanted) {
        (1, _) => return Ok(found.remove(0)),
        (0, _) if names.is_empty() => "there is no `tail_sampling` processor; give the configuration of the Collector that samples".into(),
        (0, Some(wanted)) => format!("there is no processor `{wanted}`; name one of {names}"),
        _ => format!("there are several tail samplers ({names}); choose one with --processor, or give a file with only one"),
    };
    Err(Refusal { line: found.get(1).map_or(1, |it| it.settings.line), problem })
}

/// `parent` is the map that holds `node`. Strings are searched too, if they have one of the `spellings`.
fn search(
    node: &Node,
    parent: Option<&Node>,
    spellings: &[&str],
    found: &mut Vec<Processor>,
) -> Result<()> {
    match &node.content {
        Content::List(items) => {
            items.iter().try_for_each(|item| search(item, None, spellings, found))
        }
        Content::Map(_) => node.entries().try_for_each(|(key, value)| {
            if kind_of(key) == "tail_sampling" && value.get("policies").is_some() {
                found.push(Processor::new(key, value, parent));
                return Ok(());
            }
            search(value, Some(node), spellings, found)
        }),
        Content::Text(text)
            if text.contains("tail_sampling") && spellings.iter().any(|it| text.contains(it)) =>
        {
            let documents = yaml::documents(text, node.line)?;
            documents.iter().try_for_each(|document| search(document, None, &[], found))
        }
        Content::Text(_) | Content::Null => Ok(()),
    }
}

impl Processor {
    /// `config` is the map that has `processors` and `service`.
    fn new(name: &str, settings: &Node, config: Option<&Node>) -> Self {
        let mut processor = Self {
            name: name.into(),
            settings: settings.clone(),
            is_used: false,
            after: Vec::new(),
        };
        let pipelines = config.and_then(|it| it.get("service")?.get("pipelines"));
        for (_, pipeline) in pipelines.iter().flat_map(|it| it.entries()) {
            let chain = Vec::from_iter(
                pipeline.texts("processors").unwrap_or_default().into_iter().map(|it| it.0),
            );
            if let Some(place) = chain.iter().position(|it| *it == name) {
                processor.is_used = true;
                let earlier = chain[..place].iter().filter(|it| !NEUTRAL.contains(&kind_of(it)));
                processor.after.extend(earlier.map(|it| it.to_string()));
            }
        }
        processor
    }
}

/// The part of a component's name before the slash.
fn kind_of(name: &str) -> &str {
    name.split_once('/').map_or(name, |(kind, _)| kind)
}
