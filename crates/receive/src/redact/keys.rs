//! Chooses attributes by their keys, under every name that the semantic conventions have had for them.

use etg_conventions::{is_header, names_of_the_same_data, with_other_prefixes};
use regex::bytes::RegexSet;

#[derive(Clone)]
pub struct Keys {
    exact: RegexSet,
    /// The same keys, with `-` and `_` standing for each other.
    of_headers: RegexSet,
}

impl Keys {
    /// In `keys`, `*` stands for anything. Returns `None` if there are no keys.
    pub fn new(keys: &[String]) -> Result<Option<Self>, regex::Error> {
        let given = any_of(keys.iter().map(String::as_str), false)?;
        let renamed = names_of_the_same_data()
            .filter(|names| names.iter().any(|name| given.is_match(name.as_bytes())));
        let mut all = Vec::from_iter(renamed.flatten().copied());
        all.extend(keys.iter().map(String::as_str));
        let [exact, of_headers] = [false, true].map(|it| any_of(all.iter().copied(), it));
        Ok((!keys.is_empty()).then_some(Self { exact: exact?, of_headers: of_headers? }))
    }

    pub fn has(&self, key: &[u8]) -> bool {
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
