//! Queries for the ends of files that no cut depends on: those of further copies, and of streams that have ended.
//!
//! Each collector names the [copy](CopyId) that it reads in its answers to probes, and one collector is asked for each copy.
//! So collectors that share a folder get no further call, however many they are. Nor does a suspect.

use std::collections::{BTreeMap, BTreeSet};

use etg_stream::{StreamEnd, StreamId};
use futures::future::join_all;
use tokio::time::timeout;

use super::collectors::Collectors;
use crate::protocol::{Answer, Call, CallError, CopyId};

impl Collectors {
    /// Whether the streams are files, and the reach is in time. With a reach in lines it does not matter when a copy gets a span.
    pub fn must_compare_copies(&self) -> bool {
        !self.peers.share_their_streams && self.manifest.settings.bounds.reach.millis.is_some()
    }

    /// Whether some collector reads another copy of the files than this `one`, and says so now. Those that have never named
    /// their copies are asked too if it `is_thorough`.
    pub async fn has_other_copy(&self, one: CopyId, is_thorough: bool) -> bool {
        let mut asked = BTreeSet::from([one]);
        let nodes = (0..self.peers.count()).filter(|&node| {
            !self.peers.is_suspect(node)
                && self.peers.copy_of(node).map_or(is_thorough, |it| asked.insert(it))
        });
        let probes = Vec::from_iter(nodes.map(|node| async move {
            let health = self.peers.probe(node).await;
            if health.is_none() {
                self.peers.suspect(node, "it is silent or stuck");
            }
            health
        }));
        join_all(probes).await.into_iter().flatten().any(|it| it.copy != one)
    }

    /// Where each copy of `streams` ends, if there are several, and whether none is missing. The streams are of one group.
    pub async fn ends_of_copies(
        &self,
        streams: &[StreamId],
    ) -> (Vec<(CopyId, StreamId, StreamEnd)>, bool) {
        let mut readers = BTreeMap::<_, Vec<usize>>::new();
        for &node in self.placement.readers(streams[0]) {
            readers.entry(self.peers.copy_of(node)).or_default().push(node);
        }
        let are_all_known = readers.remove(&None).is_none();
        if readers.len() < 2 {
            return (Vec::new(), are_all_known);
        }
        let copies = readers.iter().filter_map(|(&copy, nodes)| Some((copy?, nodes)));
        let asked = copies.map(|(copy, nodes)| async move {
            let ends = self.ends_from_one_of(nodes, streams).await;
            Vec::from_iter(ends.into_iter().map(|(stream, end)| (copy, stream, end)))
        });
        let ends = join_all(Vec::from_iter(asked)).await.concat();
        let are_all_seen = are_all_known && ends.len() == readers.len() * streams.len();
        (ends, are_all_seen)
    }

    /// The ends of `streams`, which are of one group, as far as one collector tells them promptly.
    pub async fn ends_if_prompt(&self, streams: &[StreamId]) -> Vec<(StreamId, StreamEnd)> {
        self.ends_from_one_of(self.placement.readers(streams[0]), streams).await
    }

    /// Asks the first of `nodes` that is no suspect. If it does not answer it becomes one, so that it delays no further cut.
    async fn ends_from_one_of(
        &self,
        nodes: &[usize],
        streams: &[StreamId],
    ) -> Vec<(StreamId, StreamEnd)> {
        let Some(&node) = nodes.iter().find(|&&node| !self.peers.is_suspect(node)) else {
            return Vec::new();
        };
        let call = self.peers.call(node, Call::Ends(streams.to_vec()));
        match timeout(self.peers.silence(), call).await {
            Ok(Ok(Answer::Ends(answer))) if answer.ends.len() == streams.len() => {
                let ends = answer.ends.into_iter().map(|it| it.ok().filter(StreamEnd::is_possible));
                return streams
                    .iter()
                    .zip(ends)
                    .filter_map(|(&it, end)| Some((it, end?)))
                    .collect();
            }
            Ok(Err(CallError::Unreachable(reason))) => self.peers.suspect(node, &reason),
            Err(_) => self.peers.suspect(node, "it is silent or stuck"),
            Ok(_) => {}
        }
        Vec::new()
    }
}
