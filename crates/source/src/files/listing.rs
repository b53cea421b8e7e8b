//! A look at the folder, while its writers may be renaming, copying and truncating files.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use etg_core::Inode;

use super::naming::{Naming, Rank, rank_in, uncompressed};

/// A file that has not been written to for this long may give its stream to another.
pub const IDLE_MIN: Duration = Duration::from_secs(5);

/// The files of a folder, each of which was looked at twice.
///
/// A collector reports the lengths of the first look, and only if the second shows no reason to close an extent. Whoever
/// closes an extent has seen such a reason before it measures the file. So no extent is closed below an end that was reported.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    pub folder_inode: u64,
    /// Changes whenever a file is made, renamed or deleted.
    pub folder_modified: Option<SystemTime>,
    pub entries: BTreeMap<String, Entry>,
}

/// Which files a [`Listing`] has. Those whose names are [related](Naming::is_related) to the streams are always among them.
pub struct Scope<'a> {
    pub naming: &'a Naming,
    /// Further names, which may lie in folders beneath.
    pub named: &'a [String],
    /// The inodes of further files. Without this, it has all files.
    pub inodes: Option<BTreeSet<u64>>,
}

/// One file of a [`Listing`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub name: String,
    pub path: PathBuf,
    pub inode: Inode,
    /// Its length at the first look, and at the second.
    pub length: u64,
    pub later_length: u64,
    pub modified: SystemTime,
    /// When its inode was last changed, as by a write or by renaming it.
    pub changed: SystemTime,
}

/// The error for a folder that has changed while it was looked at. A further look may succeed.
pub fn changing() -> io::Error {
    io::Error::new(io::ErrorKind::Interrupted, "its files are being rotated")
}

pub fn inode_of(metadata: &Metadata) -> Inode {
    let born =
        metadata.created().ok().and_then(|it| it.duration_since(SystemTime::UNIX_EPOCH).ok());
    Inode { number: metadata.ino(), born_nanos: born.map(|it| it.as_nanos() as u64) }
}

impl Listing {
    /// Looks at the files in `folder` that `scope` includes. A listing can miss a file that is being renamed, so this fails with
    /// [`changing`] unless both looks find the same related files.
    pub fn of(folder: &Path, scope: &Scope) -> io::Result<Self> {
        let (first, mut second) = (Self::once(folder, scope)?, Self::once(folder, scope)?);
        if !first.related(scope).eq(second.related(scope)) {
            return Err(changing());
        }
        let lengths = BTreeMap::from_iter(first.entries.values().map(|it| (it.inode, it.length)));
        for entry in second.entries.values_mut() {
            entry.length = lengths.get(&entry.inode).map_or(0, |it| entry.later_length.min(*it));
        }
        Ok(second)
    }

    fn related(&self, scope: &Scope) -> impl Iterator<Item = (&str, Inode)> {
        let related = self.entries.values().filter(|it| scope.naming.is_related(&it.name));
        related.map(|it| (it.name.as_str(), it.inode))
    }

    fn once(folder: &Path, scope: &Scope) -> io::Result<Self> {
        // All names come before any length, as a length that was taken before a `.done` file was seen could miss the last write.
        let mut names = Vec::from_iter(scope.named.iter().map(PathBuf::from));
        for entry in fs::read_dir(folder)? {
            let (entry, is_wanted) =
                (entry?, |name: &Path| scope.naming.is_related(&name.to_string_lossy()));
            let name = PathBuf::from(entry.file_name());
            if scope.inodes.as_ref().is_none_or(|it| it.contains(&entry.ino())) || is_wanted(&name)
            {
                names.push(name);
            }
        }
        let mut entries = BTreeMap::new();
        for name in names {
            let (path, name) = (folder.join(&name), name.to_string_lossy().into_owned());
            // A link may lead nowhere, or to something that cannot be read.
            let Some(metadata) = fs::metadata(&path).ok().filter(Metadata::is_file) else {
                continue;
            };
            let (inode, length, modified) =
                (inode_of(&metadata), metadata.len(), metadata.modified()?);
            let changed = SystemTime::UNIX_EPOCH
                + Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32);
            entries.insert(
                name.clone(),
                Entry { name, path, inode, length, later_length: length, modified, changed },
            );
        }
        let metadata = fs::metadata(folder)?;
        Ok(Self {
            folder_inode: metadata.ino(),
            folder_modified: metadata.modified().ok(),
            entries,
        })
    }

    /// Whether no file was made, renamed or deleted between the two listings.
    pub fn has_same_files(&self, other: &Self) -> bool {
        let inodes = |listing: &Self| Vec::from_iter(listing.entries.values().map(|it| it.inode));
        self.folder_modified == other.folder_modified && inodes(self) == inodes(other)
    }

    /// The rotated files of the stream `name` that exist only in compressed form.
    pub fn compressed_rotations(&self, name: &str) -> impl Iterator<Item = (Rank<'_>, &Entry)> {
        self.entries.values().filter_map(move |entry| {
            let plain = uncompressed(&entry.name).filter(|&it| !self.entries.contains_key(it))?;
            Some((rank_in(name, plain)?, entry))
        })
    }

    /// Whether the file `NAME.done` says that no more is written under this `name`.
    pub fn is_done(&self, name: &str) -> bool {
        self.entries.contains_key(&format!("{name}.done"))
    }
}

impl Entry {
    /// The file and its present length. It fails with [`changing`] if the file no longer has this name.
    pub fn open(&self) -> io::Result<(File, u64)> {
        let file = match File::open(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Err(changing()),
            file => file?,
        };
        let metadata = file.metadata()?;
        if inode_of(&metadata) == self.inode { Ok((file, metadata.len())) } else { Err(changing()) }
    }

    /// For how long the file has not been written to.
    pub fn idle_time(&self) -> Duration {
        self.modified.elapsed().unwrap_or_default()
    }
}
