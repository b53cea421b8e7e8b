//! Which names are those of streams, and which are what rotation makes of them.

use std::cmp::{Ordering, Reverse};

use etg_core::FileMap;
use glob::{MatchOptions, Pattern};

/// Rotation tools compress old files under these endings. No such file is read, whatever a pattern says.
const COMPRESSED_ENDINGS: [&str; 6] = [".gz", ".zst", ".xz", ".bz2", ".lz4", ".zip"];
/// The Collector's `file` exporter puts the reason for a rotation after its time.
const REASONS: [&str; 2] = ["-size", "-time"];
/// A number in a rotated file's name counts generations if it is below this. Otherwise it is a date.
const GENERATIONS_MAX: u32 = 100_000;

/// The names of the files that are read: those that match a pattern, or else `*.log`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Naming(Option<Pattern>);

/// Orders the files of one stream, oldest first, as most rotation tools name them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank<'a> {
    /// As `a.log.2`, which is older than `a.log.1`.
    Numbered(Reverse<u32>),
    /// As `a.log-20250131` or `a-2025-01-31T10-00-00.000.log`.
    Dated(Stamp<'a>),
    /// The file that has the stream's own name.
    Live,
}

/// A time, which may end with a count. Its numbers are compared as numbers, so `2025-01-31.10` comes after `2025-01-31.9`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp<'a>(&'a str);

impl Stamp<'_> {
    fn numbers(&self) -> impl Iterator<Item = Option<u128>> {
        self.0.split(|it: char| !it.is_ascii_digit()).map(|it| it.parse().ok())
    }
}

impl Ord for Stamp<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.numbers().cmp(other.numbers()).then(self.0.cmp(other.0))
    }
}

impl PartialOrd for Stamp<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Naming {
    /// The files whose names match `pattern`, with `*`, `?` and `[..]` as in a shell.
    pub fn of_pattern(pattern: &str) -> Result<Self, String> {
        let parsed = Pattern::new(pattern);
        let parsed =
            parsed.map_err(|error| format!("the pattern {pattern} is wrong: {}", error.msg))?;
        Ok(Self(Some(parsed)))
    }

    /// The pattern, if one was given.
    pub fn pattern(&self) -> Option<&str> {
        self.0.as_ref().map(Pattern::as_str)
    }

    /// Whether a file of this `name` is read.
    pub fn matches(&self, name: &str) -> bool {
        let options = MatchOptions { require_literal_leading_dot: true, ..MatchOptions::new() };
        let Some(pattern) = &self.0 else { return name.ends_with(".log") };
        pattern.matches_with(name, options) && !name.ends_with(".done") && !is_compressed(name)
    }

    /// Whether `name` is that of a file which is read, of its `.done` file, or of a rotation of it, which may be compressed.
    pub(super) fn is_related(&self, name: &str) -> bool {
        self.matches(name.strip_suffix(".done").or(in_transit(name)).unwrap_or(name))
            || rotated_from(uncompressed(name).unwrap_or(name), |it| self.matches(it)).is_some()
    }

    /// The name of which `name` is a rotation, if files of that name are read. If `name` is read too, it counts as rotated only
    /// beside its original, which `is_there`.
    pub(super) fn rotation<'n>(
        &self,
        name: &'n str,
        is_there: impl Fn(&str) -> bool,
    ) -> Option<(String, Rank<'n>)> {
        let is_read = self.matches(name);
        rotated_from(name, |it| self.matches(it) && (!is_read || is_there(it)))
    }

    /// What the files of one stream have in common, whether they are rotated, compressed or neither.
    pub(super) fn family(&self, name: &str) -> String {
        let name = uncompressed(name).or(in_transit(name)).unwrap_or(name);
        self.rotation(name, |_| true).map_or(name.into(), |it| it.0)
    }
}

/// What the file `name` was called, if logrotate's `renamecopy` has set it aside to copy it to its rotated name.
pub fn in_transit(name: &str) -> Option<&str> {
    name.strip_suffix(".tmp")
}

pub fn is_compressed(name: &str) -> bool {
    uncompressed(name).is_some()
}

/// What the file `name` was called before it was compressed, if it is compressed.
pub fn uncompressed(name: &str) -> Option<&str> {
    COMPRESSED_ENDINGS.iter().find_map(|ending| name.strip_suffix(ending))
}

/// The name of which `name` is a rotation, if there is one that `is_wanted`. Rotation adds a number or a time, at the end or
/// before the extension.
pub fn rotated_from(name: &str, is_wanted: impl Fn(&str) -> bool) -> Option<(String, Rank<'_>)> {
    let before_extension = name.rfind('.').map(|dot| name.split_at(dot));
    [Some((name, "")), before_extension].into_iter().flatten().find_map(|(stem, extension)| {
        let stem = REASONS.iter().find_map(|it| stem.strip_suffix(it)).unwrap_or(stem);
        stem.rmatch_indices(['.', '-', '_']).find_map(|(at, _)| {
            let (original, stamp) = (format!("{}{extension}", &stem[..at]), &stem[at + 1..]);
            let is_stamp = stamp.starts_with(|it: char| it.is_ascii_digit())
                && stamp.bytes().all(|it| it.is_ascii_digit() || b".-_:TZ".contains(&it));
            let number = stamp.parse().ok().filter(|&it| it < GENERATIONS_MAX);
            let rank = number.map_or(Rank::Dated(Stamp(stamp)), |it| Rank::Numbered(Reverse(it)));
            (is_stamp && is_wanted(&original)).then_some((original, rank))
        })
    })
}

/// The place of the file `name` among those of `stream`, if it is one of them.
pub fn rank_in<'a>(stream: &str, name: &'a str) -> Option<Rank<'a>> {
    if name == stream { Some(Rank::Live) } else { Some(rotated_from(name, |it| it == stream)?.1) }
}

/// Whether `name` is that of a stream in `map`. A pattern may have made a stream of `a.log.1` too, but that name stays a rotation of `a.log`.
pub fn is_stream(map: &FileMap, name: &str) -> bool {
    let has = |name: &str| map.streams.iter().any(|it| it.name == name);
    has(name) && rotated_from(name, |it| name.starts_with(it) && has(it)).is_none()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_names_that_rotation_tools_give_are_ranked_oldest_first() {
        for names in [
            ["s-1.log.10", "s-1.log.9", "s-1.log.0"],
            ["s-1.3.log", "s-1.2.log", "s-1.1.log"],
            ["s-1.log-20241231", "s-1.log-20250101", "s-1.log-2025010201"],
            ["s-1.log.2025-01-31.9", "s-1.log.2025-01-31.10", "s-1.log.2025-02-01.1"],
            ["s-1-2025-01-31T10-00-00.000.log", "s-1-2025-01-31T10-00-00.001-size.log", "s-1.log"],
        ] {
            let ranks = names.map(|it| rank_in("s-1.log", it).expect(it));
            assert!(ranks.is_sorted_by(|a, b| a < b), "{names:?}");
        }
        for name in ["s-1.log.1.gz", "s-1.log.bak", "s-1.log.done", "s-11.log", "s-1.log."] {
            assert_eq!(rank_in("s-1.log", name), None, "{name}");
        }
    }

    #[test]
    fn a_pattern_leaves_out_hidden_and_compressed_files() {
        let naming = Naming::of_pattern("*.json*").unwrap();
        let names = ["a.json", "a.json.1", "a.json.2.gz", ".a.json.x3F", "a.json.done", "a.log"];
        assert_eq!(Vec::from_iter(names.into_iter().filter(|it| naming.matches(it))), names[..2]);
    }
}
