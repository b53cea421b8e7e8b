//! `--streams` as a folder of files, perhaps with a pattern for their names.

use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use async_trait::async_trait;
use etg_core::{FileMap, StreamState};
use etg_source::{Catalog, FileSet, Files, Naming, SourceError};
use etg_store::{Manifest, Store, StoreError};

/// A message names no more of the files that a pattern has not matched.
const EXAMPLES_MAX: usize = 3;

/// A folder, and which of its files are meant. A store records that, so only the commands that may make one need the pattern.
#[derive(Clone, Debug)]
pub struct Folder {
    path: PathBuf,
    pub naming: Naming,
}

impl Deref for Folder {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.path
    }
}

impl AsRef<Path> for Folder {
    fn as_ref(&self) -> &Path {
        &self.path
    }
}

impl From<PathBuf> for Folder {
    fn from(path: PathBuf) -> Self {
        Self { path, naming: Naming::default() }
    }
}

impl FromStr for Folder {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_pattern = |text: &str| text.contains(['*', '?', '[']) && !Path::new(text).is_dir();
        let (folder, name) = text
            .rsplit_once('/')
            .map_or((".", text), |(folder, name)| (&text[..=folder.len()], name));
        if !is_pattern(text) {
            Ok(PathBuf::from(text).into())
        } else if is_pattern(folder) {
            Err(format!(
                "a pattern is for the names of the files in one folder, and {folder} is no folder"
            ))
        } else if name.contains("[^") {
            Err(format!(
                "in the pattern {name}, write [!..] for the characters that must not match"
            ))
        } else if name.contains(['*', '?', '[']) {
            Ok(Self {
                path: Path::new(folder).components().collect(),
                naming: Naming::of_pattern(name)?,
            })
        } else {
            Ok(PathBuf::from(text).into())
        }
    }
}

impl Folder {
    /// The names of the files that it has now.
    pub fn streams(&self) -> Result<Vec<String>> {
        let shown = self.display();
        if self.is_file() {
            let (stem, extension) =
                (self.with_extension(""), self.extension().unwrap_or_default().display());
            let dot = if self.extension().is_some() { "." } else { "" };
            bail!(
                "{shown} is a file; give --streams a folder with *.log files, or a pattern in quotes, such as '{}*{dot}{extension}'",
                stem.display()
            );
        }
        Files::list(self, &self.naming).with_context(|| match self.naming.pattern() {
            Some(pattern) => format!("cannot read {shown}, where the files {pattern} are to be"),
            None => format!(
                "cannot read {shown}; give --streams a folder with a *.log file for each stream"
            ),
        })
    }

    /// The streams of a new store, if no file matches. A run that `takes_in_files` can wait for the first, unless other files
    /// suggest that the pattern is wrong.
    pub fn streams_without_files(&self, takes_in_files: bool) -> Result<Vec<String>> {
        let others =
            Files::list(self, &Naming::of_pattern("*").expect("it is valid")).unwrap_or_default();
        let (shown, examples) =
            (self.display(), others[..others.len().min(EXAMPLES_MAX)].join(", "));
        match self.naming.pattern() {
            Some(pattern) if others.is_empty() && takes_in_files => {
                tracing::warn!("no file in {shown} matches {pattern} yet");
                Ok(vec![pattern.into()])
            }
            Some(pattern) if others.is_empty() => {
                bail!(
                    "no file in {shown} matches {pattern}; create the files first, or give --follow and --reach-time"
                )
            }
            Some(pattern) => {
                bail!("no file in {shown} matches {pattern}; it has files such as {examples}")
            }
            None if others.is_empty() => {
                bail!("{shown} has no *.log file; create every stream's file first")
            }
            None => bail!(
                "{shown} has no *.log file, but files such as {examples}; give --streams a pattern for their names, as in '{shown}/*.json'"
            ),
        }
    }
}

/// The files in `folder` of the `store` that has this `manifest`.
pub fn files_of(folder: &Path, store: &Store, manifest: &Manifest, follow: bool) -> Result<Files> {
    let naming = manifest
        .pattern
        .as_deref()
        .map(Naming::of_pattern)
        .transpose()
        .map_err(anyhow::Error::msg)?;
    let set = FileSet {
        names: manifest.streams.clone(),
        naming: naming.unwrap_or_default(),
        format: manifest.input,
        is_timed: manifest.settings.bounds.reach.millis.is_some(),
        catalog: Some(Arc::new(StoredMaps(store.clone()))),
    };
    Ok(Files::of(folder, set, follow))
}

struct StoredMaps(Store);

fn unavailable(error: StoreError) -> SourceError {
    SourceError::Unavailable(format!("the store's record of the files cannot be used: {error}"))
}

#[async_trait]
impl Catalog for StoredMaps {
    async fn newest(&self, known: u64) -> Result<Option<FileMap>, SourceError> {
        self.0.file_map(known).await.map_err(unavailable)
    }

    async fn propose(&self, map: &FileMap) -> Result<(), SourceError> {
        self.0.propose_file_map(map).await.map_err(unavailable)
    }

    async fn planned(&self) -> Result<Vec<StreamState>, SourceError> {
        let plan = self.0.latest_plan().await.map_err(unavailable)?;
        Ok(plan.iter().flat_map(|it| &it.streams).map(StreamState::of_plan).collect())
    }
}
