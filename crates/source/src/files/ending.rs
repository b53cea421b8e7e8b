//! Tells which streams have ended.
//!
//! A stream ends by the `.done` file of its name, which can be made without the file. With a reach in time, files may come and go. A
//! stream whose name is gone for good then needs none, and ends with the last of the others.

use etg_core::{FileChain, StreamState};

use super::listing::Listing;
use super::naming::Naming;

/// The names in a folder, and what a store expects of them.
#[derive(Clone, Copy)]
pub struct Names<'a> {
    pub naming: &'a Naming,
    /// The streams with which the store was made.
    pub first: &'a [String],
    pub listing: &'a Listing,
}

impl Names<'_> {
    /// Whether a file says that no more is written under this `name`. The files of a pattern have no end.
    pub fn is_done(&self, name: &str) -> bool {
        self.naming.pattern().is_none() && self.listing.is_done(name)
    }

    /// Whether `name` stands for a producer that is expected to stay. It is one with which a store without a pattern was made, and
    /// no rotation of another such name.
    pub fn is_lasting(&self, name: &str) -> bool {
        let is_first = |name: &str| self.first.iter().any(|it| it == name);
        self.naming.pattern().is_none()
            && is_first(name)
            && self.naming.rotation(name, is_first).is_none()
    }

    /// Whether the store is not finished before `name` has a `.done` file. Its writer may make the next file only with its next line.
    pub fn is_owed(&self, name: &str) -> bool {
        self.naming.pattern().is_none()
            && (self.is_lasting(name)
                || self.naming.matches(name) && self.listing.family(name).next().is_some())
    }

    /// For each of the `streams`, with the name that its open file has now, whether it has ended. Unless `files_come_and_go`, each
    /// needs its `.done` file.
    pub fn finality<'c>(
        &self,
        streams: impl Iterator<Item = (&'c FileChain, Option<&'c str>)>,
        progress: &[StreamState],
        files_come_and_go: bool,
    ) -> Vec<bool> {
        let has_ended = |(stream, (chain, open)): (usize, (&FileChain, Option<&str>))| {
            let name = &chain.name;
            if self.is_done(name) || files_come_and_go && open.is_some_and(|it| self.is_done(it)) {
                return Some(true);
            } else if !files_come_and_go
                || self.listing.entries.contains_key(name) && self.naming.matches(name)
            {
                return Some(false);
            }
            // Its file was deleted together with its `.done` file.
            let has_ended = progress.get(stream).is_some_and(|it| it.furthest.is_final);
            self.is_owed(name).then_some(has_ended)
        };
        let ended = Vec::from_iter(streams.enumerate().map(has_ended));
        let have_all_ended = ended.contains(&Some(true)) && !ended.contains(&Some(false));
        ended.into_iter().map(|it| it.unwrap_or(have_all_ended)).collect()
    }
}
