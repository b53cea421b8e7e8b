//! Gives up the torn records of files of protobuf, so that the valid records after them are read.

use anyhow::Result;
use etg_core::Gap;
use etg_span::Format;
use etg_store::ProposedGap;
use etg_stream::Cursor;

use super::Search;
use crate::terminal::say;

impl Search {
    /// It reads all that the cluster has yet to index, so that one run finds every tear.
    pub(super) async fn give_up_tears(&self) -> Result<bool> {
        let Self { store, manifest, .. } = self;
        let Some(files) = self.files()?.filter(|_| manifest.input == Format::OtlpProto) else {
            return Ok(false);
        };
        let (latest, gaps) = (store.latest_plan().await?, store.gaps(manifest).await?);
        let (files, mut lost) = (files.inventory().await?, Vec::new());
        for (stream, _) in files.map().chains() {
            let planned = latest.as_ref().and_then(|plan| plan.streams.get(stream.index()));
            let from = planned.map_or(Cursor::at(0), |it| it.indexed);
            if !from.has_ended() {
                lost.extend(
                    files.tears(stream, from, &gaps)?.into_iter().map(|tear| (stream, tear)),
                );
            }
        }
        let proposed = store.propose_gap(manifest, lost.clone()).await?;
        let Some(ProposedGap { gap, .. }) = proposed else { return Ok(false) };
        let mut resumes_at = Vec::new();
        for (stream, tear) in &lost {
            let extent = files.map().streams[stream.index()].extent_at(tear.start);
            let in_file = |offset| extent.map_or(offset, |it| it.byte_at(offset));
            say!(
                "stream {} has a torn record, so this gives up its bytes {} to {}, and goes on with the valid record after them",
                manifest.stream_name(*stream),
                in_file(tear.start),
                in_file(tear.end) - 1
            );
            resumes_at.push((*stream, files.cursor_at(*stream, tear.end)?));
        }
        if self.is_confirmed().await? {
            // The plans will list each tear, and so show which windows would have read it.
            self.accept_gap(&Gap { lost, resumes_at, was_indexed: true, is_of_tears: true, ..gap })
                .await?;
        }
        Ok(true)
    }
}
