//! Queries for the ends of files that no cut depends on.

use etg_stream::{StreamEnd, StreamId};
use tokio::time::timeout;

use super::collectors::Collectors;
use crate::protocol::{Answer, Call, CallError};

impl Collectors {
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
        let call = self.peers.node(node).call(Call::Ends(streams.to_vec()));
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
