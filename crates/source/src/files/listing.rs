//! A look at the folder, while its writers may be renaming, copying and truncating files.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use etg_core::Inode;

use super::naming::{Naming, Rank, rank_in, uncompressed};

/// A folder that keeps changing is listed so many times in a row.
const PASSES_MAX: u32 = 8;

/// A file that has not been written to for this long may give its stream to another.
pub const IDLE_MIN: Duration = Duration::from_secs(5);

/// The files of a folder.
///
/// Each length was taken after all `.done` files were seen, or it could miss the last write. And the names were found unchanged after
/// that, so a copy that is not listed will have all that lies within the length of its original.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    pub folder_inode: u64,
    pub entries: BTreeMap<String, Entry>,
    /// The names in the folder, each with the inode of its file or link.
    names: Names,
}

type Names = BTreeSet<(PathBuf, u64)>;

/// Which files a [`Listing`] has. Those whose names are [related](Naming::is_related) to the streams are always among them.
pub struct Scope<'a> {
    pub naming: &'a Naming,
    /// Further names, which may lie in folders beneath.
    pub named: &'a [String],
    /// The inodes of further files. Without this, it has all files.
    pub inodes: Option<BTreeSet<u64>>,
}

/// One name in a [`Listing`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub name: String,
    pub path: PathBuf,
    pub inode: Inode,
    /// Files on two volumes may have the same inode. This changes with each mount, and so is never stored.
    pub device: u64,
    pub length: u64,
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
    /// Looks at the files in `folder` that `scope` includes. If it has the same names as in an `earlier` listing, they are read only
    /// once. A file that is being renamed can be missed, so this fails with [`changing`] unless two readings agree.
    pub fn of(folder: &Path, scope: &Scope, earlier: Option<&Self>) -> io::Result<Self> {
        let names = earlier.map_or_else(|| scope.names_in(folder), |it| Ok(it.names.clone()))?;
        let mut listing =
            Self { folder_inode: fs::metadata(folder)?.ino(), names, ..Self::default() };
        let named = || scope.named.iter().map(Path::new);
        listing.entries = measure(folder, named().chain(listing.names.iter().map(|it| &*it.0)))?;
        for _ in 0..PASSES_MAX {
            let before = std::mem::replace(&mut listing.names, scope.names_in(folder)?);
            let is_related =
                |it: &&(PathBuf, u64)| scope.naming.is_related(&it.0.to_string_lossy());
            let new = || listing.names.difference(&before);
            let is_settled = !new().any(|it| is_related(&it));
            if before.difference(&listing.names).any(|it| is_related(&it))
                || new().any(|it| it.0.extension().is_some_and(|it| it == "done"))
            {
                listing.entries =
                    measure(folder, named().chain(listing.names.iter().map(|it| &*it.0)))?;
                continue;
            }
            for (name, _) in before.difference(&listing.names) {
                listing.entries.remove(&*name.to_string_lossy());
            }
            listing.entries.extend(measure(folder, new().map(|it| &*it.0))?);
            if is_settled {
                return Ok(listing);
            }
        }
        Err(changing())
    }

    /// Whether no file was made, renamed or deleted between the two listings.
    pub fn has_same_files(&self, other: &Self) -> bool {
        self.names == other.names
    }

    /// The files that have this `name`, or a rotation of it, which may be compressed.
    pub fn family<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Entry> {
        let stem = name.rsplit_once('.').map_or(name, |it| it.0);
        let alike =
            self.entries.range(stem.to_owned()..).take_while(move |it| it.0.starts_with(stem));
        alike
            .filter(move |it| rank_in(name, uncompressed(it.0).unwrap_or(it.0)).is_some())
            .map(|it| it.1)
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

impl Scope<'_> {
    fn names_in(&self, folder: &Path) -> io::Result<Names> {
        let mut names = Vec::new();
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            if self.inodes.as_ref().is_none_or(|it| it.contains(&entry.ino()))
                || self.naming.is_related(&entry.file_name().to_string_lossy())
            {
                names.push((entry.file_name().into(), entry.ino()));
            }
        }
        Ok(Names::from_iter(names))
    }
}

/// The entries for those of the `names` that are files in `folder`. A link may lead nowhere, or to something that cannot be read.
fn measure<'a>(
    folder: &Path,
    names: impl Iterator<Item = &'a Path>,
) -> io::Result<BTreeMap<String, Entry>> {
    let mut entries = BTreeMap::new();
    for name in names {
        let (path, name) = (folder.join(name), name.to_string_lossy().into_owned());
        let Some(metadata) = fs::metadata(&path).ok().filter(Metadata::is_file) else { continue };
        let (inode, device, length) = (inode_of(&metadata), metadata.dev(), metadata.len());
        let changed = SystemTime::UNIX_EPOCH
            + Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32);
        let modified = metadata.modified()?;
        entries
            .insert(name.clone(), Entry { name, path, inode, device, length, modified, changed });
    }
    Ok(entries)
}

impl Entry {
    /// What all names of its file have in common.
    pub fn key(&self) -> (Inode, u64) {
        (self.inode, self.device)
    }

    /// The file and its present length. It fails with [`changing`] if the file no longer has this name.
    pub fn open(&self) -> io::Result<(File, u64)> {
        let file = match File::open(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Err(changing()),
            file => file?,
        };
        let metadata = file.metadata()?;
        let is_same = (inode_of(&metadata), metadata.dev()) == self.key();
        if is_same { Ok((file, metadata.len())) } else { Err(changing()) }
    }

    /// For how long the file has not been written to.
    pub fn idle_time(&self) -> Duration {
        self.modified.elapsed().unwrap_or_default()
    }
}
