//! The free space of a local disk, and who may use how much of it.
//!
//! Deleting takes a write: a plan must release segments before the log is trimmed, and a low watermark
//! must be recorded before traces are deleted. A disk that is filled to the last byte would therefore
//! stay full. So the writers give way in turn as space runs out.
//!
//! | Free space below | What happens |
//! |---|---|
//! | Twice the reserve, plus the size of the log | With a limit by size, retention deletes the oldest traces early, as far as `etg` has taken the space itself |
//! | One and a half times the reserve | The page's index stops growing |
//! | The reserve, plus the size of the log | Receivers refuse requests |
//! | [`Disk::LAST_BYTES`] | Windows wait. What is left is for low watermarks, floors and the checkpoints of exporters |
//!
//! The reserve is a twentieth of the disk, within 4 MB and 256 MB. It takes the plans of a whole
//! lookback, and what several writers add between two looks at the disk. Receivers leave the size of the
//! log on top of that, because every span in the log may yet turn out to belong to an error trace. They leave less
//! while exporters [take the traces away](crate::Outflow).

use std::io;
use std::path::Path;

const RESERVE_DIVISOR: u64 = 20;
const RESERVE_BYTES_MIN: u64 = 4_000_000;
const RESERVE_BYTES_MAX: u64 = 256_000_000;
/// These are left for low watermarks, floors and reports, however many bytes an inode stands for.
const LAST_INODES: u64 = 32;

/// A file system at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Disk {
    /// What a user without privileges can still write.
    pub free_bytes: u64,
    /// Its size.
    pub total_bytes: u64,
}

/// The two things of which a file system can run out. Small files use up the inodes long before the blocks.
#[derive(Clone, Copy)]
pub(crate) struct Resources {
    pub blocks: Disk,
    /// The same disk with the share free that is free of its inodes, if it states any.
    pub inodes: Disk,
    /// What each file takes of that.
    pub bytes_per_inode: u64,
}

impl Resources {
    /// See [`Disk::of`].
    pub fn of(path: &Path) -> Option<Self> {
        let found = rustix::fs::statvfs(path).ok().filter(|found| found.f_blocks > 0)?;
        let bytes = |blocks: u64| blocks.saturating_mul(found.f_frsize);
        let blocks = Disk { free_bytes: bytes(found.f_bavail), total_bytes: bytes(found.f_blocks) };
        Some(Self::new(blocks, found.f_favail, found.f_files))
    }

    fn new(blocks: Disk, free_inodes: u64, inodes: u64) -> Self {
        let usable = u128::from(free_inodes.saturating_sub(LAST_INODES));
        let share = (usable * u128::from(blocks.total_bytes)).checked_div(inodes.into());
        let free_bytes = share.map_or(blocks.total_bytes, |it| it as u64);
        let bytes_per_inode = blocks.total_bytes.checked_div(inodes).unwrap_or(0);
        Self { blocks, inodes: Disk { free_bytes, ..blocks }, bytes_per_inode }
    }

    pub fn scarcer(self) -> Disk {
        std::cmp::min_by_key(self.blocks, self.inodes, |it| it.free_bytes)
    }
}

impl Disk {
    /// Plans, parts and merged indexes leave this much free.
    pub const LAST_BYTES: u64 = 256 << 10;

    /// The file system that has `path`, unless it cannot be asked or states no size. This may block.
    pub fn of(path: &Path) -> Option<Self> {
        Resources::of(path).map(Resources::scarcer)
    }

    /// As [`Self::of`], on a thread that may block.
    pub async fn measure(path: &Path) -> io::Result<Option<Self>> {
        let path = path.to_owned();
        Ok(tokio::task::spawn_blocking(move || Self::of(&path)).await?)
    }

    /// The space that is kept free of new requests.
    pub fn reserve_bytes(self) -> u64 {
        (self.total_bytes / RESERVE_DIVISOR).clamp(RESERVE_BYTES_MIN, RESERVE_BYTES_MAX)
    }

    /// The same disk if `bytes` more were taken.
    #[must_use]
    pub fn less(self, bytes: u64) -> Self {
        Self { free_bytes: self.free_bytes.saturating_sub(bytes), ..self }
    }

    /// How much more should be free. See [`Store::own_shortage_bytes`](crate::Store::own_shortage_bytes).
    pub fn shortage_bytes(self) -> u64 {
        (2 * self.reserve_bytes()).saturating_sub(self.free_bytes)
    }

    /// How much more can be taken before there is a [shortage](Self::shortage_bytes).
    pub fn spare_bytes(self) -> u64 {
        self.free_bytes.saturating_sub(2 * self.reserve_bytes())
    }

    /// Whether the page's index may grow by `bytes`.
    pub fn has_room_for_index(self, bytes: u64) -> bool {
        self.free_bytes >= self.reserve_bytes() / 2 * 3 + bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_as_full_as_its_inodes_are() {
        let disk = Disk { free_bytes: 900_000_000, total_bytes: 1_000_000_000 };
        let free_bytes = |free, total| Resources::new(disk, free, total).scarcer().free_bytes;
        assert_eq!([free_bytes(99_000, 100_000), free_bytes(0, 0)], [disk.free_bytes; 2]);
        assert_eq!(free_bytes(LAST_INODES + 1_000, 100_000), 10_000_000);
        assert_eq!(free_bytes(LAST_INODES, 100_000), 0);
    }
}
