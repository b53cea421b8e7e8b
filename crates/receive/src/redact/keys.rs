//! Chooses attributes by their keys, under every name that the semantic conventions have had for them.

use etg_conventions::{is_header, names_of_the_same_data, synonyms, with_other_prefixes};
use regex::bytes::RegexSet;

/// Why an attribute is chosen. A later reason is the stronger.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Choice {
    /// It may hold the same data as one that is named.
    Implied,
    /// The user has named it, by a wildcard or by any name with the same meaning.
    Named,
}

#[derive(Clone)]
pub struct Keys {
    named: RegexSet,
    in_clients: WithOtherNames,
    elsewhere: WithOtherNames,
}

/// Some keys, and the names that they imply.
#[derive(Clone)]
struct WithOtherNames {
    exact: RegexSet,
    /// The same keys, with `-` and `_` standing for each other.
    of_headers: RegexSet,
}

impl Keys {
    /// In `keys`, `*` stands for anything. Returns `None` if there are no keys.
    pub fn new(keys: &[String]) -> Result<Option<Self>, regex::Error> {
        let chosen = Self {
            named: any_of(keys.iter().flat_map(|it| synonyms(it)), false)?,
            in_clients: WithOtherNames::new(keys, false)?,
            elsewhere: WithOtherNames::new(keys, true)?,
        };
        Ok((!keys.is_empty()).then_some(chosen))
    }

    /// Why the attribute with this `key` is chosen, if it is. It may be in the span of a client.
    pub fn choice(&self, key: &[u8], is_in_client: bool) -> Option<Choice> {
        let keys = if is_in_client { &self.in_clients } else { &self.elsewhere };
        keys.has(key)
            .then(|| if self.named.is_match(key) { Choice::Named } else { Choice::Implied })
    }
}

impl WithOtherNames {
    fn new(keys: &[String], may_be_server: bool) -> Result<Self, regex::Error> {
        let given = any_of(keys.iter().map(String::as_str), false)?;
        let renamed = names_of_the_same_data(may_be_server)
            .filter(|names| names.iter().any(|name| given.is_match(name.as_bytes())));
        let mut all = Vec::from_iter(renamed.flatten().copied());
        all.extend(keys.iter().map(String::as_str));
        let [exact, of_headers] = [false, true].map(|it| any_of(all.iter().copied(), it));
        Ok(Self { exact: exact?, of_headers: of_headers? })
    }

    fn has(&self, key: &[u8]) -> bool {
        let keys = if is_header(key) { &self.of_headers } else { &self.exact };
        keys.is_match(key) || with_other_prefixes(key).any(|it| keys.is_match(&it))
    }
}

fn any_of<'a>(
    keys: impl Iterator<Item = &'a str>,
    are_headers: bool,
) -> Result<RegexSet, regex::Error> {
    let pattern = |character| match character {
        '*' => "(?s-u:.*)".into(),
        '-' | '_' if are_headers => "[-_]".into(),
        other => regex::escape(&String::from(other)),
    };
    RegexSet::new(keys.map(|key| format!("^{}$", String::from_iter(key.chars().map(pattern)))))
}
