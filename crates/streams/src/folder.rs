//! Streams as the `*.log` files of a folder.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Component, Path, PathBuf};

use etg_core::StreamId;

use crate::{ByteStream, Extent, Opened, Streams};

/// A folder with a file for each stream.
#[derive(Debug)]
pub struct Folder {
    files: Vec<Option<PathBuf>>,
    follow: bool,
}

impl Folder {
    /// The names of the streams in `folder`, in their order.
    pub fn list(folder: &Path) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            let name = entry.file_name();
            if name.as_encoded_bytes().ends_with(b".log") && entry.path().is_file() {
                let not_text = |name| io::Error::other(format!("rename {name:?}: it is not UTF-8"));
                names.push(name.into_string().map_err(not_text)?);
            }
        }
        names.sort();
        Ok(names)
    }

    /// The streams `names` in `folder`. When followed, a stream ends once `NAME.done` exists;
    /// otherwise where its file ends.
    pub fn new(folder: &Path, names: &[String], follow: bool) -> Self {
        // The names come from the store, whose writers must not choose what else is read.
        let is_within = |name: &&String| {
            Path::new(name).components().all(|part| matches!(part, Component::Normal(_)))
        };
        let file = |name| Some(name).filter(is_within).map(|name| folder.join(name));
        Self { files: names.iter().map(file).collect(), follow }
    }

    /// Whether none of the streams will grow again.
    pub fn have_ended(&self) -> io::Result<bool> {
        self.files
            .iter()
            .flatten()
            .try_fold(true, |all, path| Ok(all && has_ended(path, self.follow)?))
    }
}

impl Streams for Folder {
    fn count(&self) -> io::Result<usize> {
        Ok(self.files.len())
    }

    fn open(&self, stream: StreamId) -> io::Result<Opened<'_>> {
        let path = self.files.get(stream.index()).ok_or(io::ErrorKind::NotFound)?;
        let path = path.as_ref().ok_or_else(|| io::Error::other("its name leaves the folder"))?;
        Ok(Opened::bytes(OpenFile { file: File::open(path)?, path, follow: self.follow }))
    }
}

fn has_ended(path: &Path, follow: bool) -> io::Result<bool> {
    Ok(!follow || path.with_added_extension("done").try_exists()?)
}

struct OpenFile<'a> {
    file: File,
    path: &'a Path,
    follow: bool,
}

impl ByteStream for OpenFile<'_> {
    fn extent(&self) -> io::Result<Extent> {
        // The marker first: a size taken before it could miss the last write.
        let has_ended = has_ended(self.path, self.follow)?;
        Ok(Extent { bytes: self.file.metadata()?.len(), has_ended })
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }
}
