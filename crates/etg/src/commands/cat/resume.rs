//! Where `etg cat` resumes: the file of `--checkpoint`, and the trace that a checkpoint points at.

use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::{Result, bail, ensure};
use etg_store::{
    Checkpoint, History, Manifest, NextTrace, Section, Sections, Store, StoreError, Traces,
};
use serde::{Deserialize, Serialize};

use crate::abridging::abridger;

/// The content of the file that `--checkpoint` names.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CheckpointFile {
    #[serde(flatten)]
    pub history: History,
    checkpoint: Checkpoint,
    /// A file without this is of an earlier release. With `--class all`, that left the late spans at the start of a part
    /// out of the checkpoints among its error traces.
    #[serde(default)]
    counts_late_spans: bool,
    /// So many spans after `checkpoint` were printed too.
    #[serde(default)]
    further_spans: u64,
    /// The length of the [file](super::archive) that was appended to.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive_bytes: Option<u64>,
}

impl CheckpointFile {
    pub fn new(history: History, checkpoint: Checkpoint) -> Self {
        Self { history, checkpoint, counts_late_spans: true, further_spans: 0, archive_bytes: None }
    }

    /// The file of a reader of these `sections` that has printed all before `at`. Where an earlier release would count
    /// differently and skip traces, it finds the start of the part instead.
    pub fn after(history: History, at: Checkpoint, sections: Sections) -> Self {
        let is_ambiguous =
            sections == Sections::BothClasses && at.spans < Section::Sampled.first_span();
        let further_spans = if is_ambiguous { at.spans } else { 0 };
        let checkpoint = Checkpoint { spans: at.spans - further_spans, ..at };
        Self { further_spans, ..Self::new(history, checkpoint) }
    }

    pub async fn load(path: &Path, store: &Store, manifest: &Manifest) -> Result<Option<Self>> {
        let file: Self = match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => serde_json::from_slice(&bytes?)?,
        };
        let remedy = "delete it to start from the beginning";
        ensure!(file.history.store == manifest.id, "it belongs to another store; {remedy}");
        match store.check_history(&file.history).await {
            Err(error @ StoreError::Diverged(_)) => bail!("{error}; {remedy}"),
            checked => Ok(checked.map(|()| Some(file))?),
        }
    }

    pub fn save(self, path: &Path) -> Result<()> {
        let temporary = path.with_added_extension("new");
        // It has the store's ID, which admits callers to nodes that use no TLS.
        let mut file = crate::files::create_private(&temporary)?;
        writeln!(file, "{}", serde_json::to_string(&self)?)?;
        file.sync_data()?;
        Ok(std::fs::rename(&temporary, path)?)
    }

    /// Where a reader of these `sections` begins. An exporter's checkpoint can lie within a trace, which is then printed whole.
    pub async fn start(
        &self,
        store: &Store,
        manifest: &Manifest,
        sections: Sections,
    ) -> Result<Checkpoint, StoreError> {
        let mut at = self.checkpoint;
        at.spans = at.spans.saturating_add(self.further_spans);
        let mut lacks_late_spans = !self.counts_late_spans && sections == Sections::BothClasses;
        let mut part =
            Traces::of_part(store.clone(), manifest.input, Checkpoint { spans: 0, ..at })
                .with_sections(sections)
                .with_abridger(abridger(manifest.input, &<_>::default()));
        while at.spans > 0 {
            let piece = match part.next().await {
                Ok(NextTrace::Trace(piece)) => piece,
                // The reader that prints says what retention has deleted.
                Ok(_) | Err(StoreError::Expired { .. }) => break,
                Err(error) => return Err(error),
            };
            // The first error trace begins where the late spans end.
            if std::mem::take(&mut lacks_late_spans)
                && !piece.is_sampled
                && at.spans < Section::Sampled.first_span()
            {
                at.spans += piece.start.spans;
            }
            if piece.end > at {
                let spans = piece.start.spans - piece.spans_before;
                return Ok(at.min(Checkpoint { spans, ..at }));
            }
        }
        Ok(at)
    }
}
