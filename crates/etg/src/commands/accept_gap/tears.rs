//! Gives up the torn records of files of protobuf, so that the valid records after them are read.

use std::path::Path;

use anyhow::Result;
use etg_core::Gap;
use etg_source::Files;
use etg_span::Format;
use etg_store::ProposedGap;
use etg_stream::{Cursor, StreamId};

use super::Search;
use crate::terminal::say;

impl Search {
    /// It reads all that the cluster has yet to index, so that one run finds every tear.
    pub(super) async fn give_up_tears(&self, folder: &Path) -> Result<bool> {
        let Self { store, manifest, .. } = self;
        if manifest.input != Format::OtlpProto {
            return Ok(false);
        }
        let (latest, gaps) = (store.latest_plan().await?, store.gaps(manifest).await?);
        let (files, mut lost) = (Files::new(folder, &manifest.streams, false), Vec::new());
        for stream in (0..manifest.streams.len() as u32).map(StreamId) {
            let indexed = latest.as_ref().map(|plan| plan.streams[stream.index()].indexed);
            let from = indexed.unwrap_or(Cursor::at(0));
            // With streams on several machines, this one may lack the file.
            if !from.has_ended() && folder.join(manifest.stream_name(stream)).try_exists()? {
                let tears = files.records(stream)?.tears(from, &gaps, stream)?;
                lost.extend(tears.into_iter().map(|tear| (stream, tear)));
            }
        }
        let proposed = store.propose_gap(manifest, lost.clone()).await?;
        let Some(ProposedGap { gap, .. }) = proposed else { return Ok(false) };
        let mut resumes_at = Vec::new();
        for (stream, tear) in &lost {
            say!(
                "stream {} has a torn record, so this gives up its bytes {} to {}, and goes on with the valid record after them",
                manifest.stream_name(*stream),
                tear.start,
                tear.end - 1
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
