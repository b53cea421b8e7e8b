//! A temporary file of a fixed size, in which new bytes overwrite the oldest.
//!
//! # Invariants
//!
//! 1. **What is read is what was written.** Each piece has a checksum, which is kept in memory.
//! 2. **It gives way to other users of its disk,** such as a log of requests. A write fails while the disk is short of room.
//! 3. **It leaves nothing behind.** The file has no name, so its room is freed when it is closed or its process dies.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use twox_hash::XxHash3_64;

/// The file is written only while its disk has so many times its full size free.
const FREE_FACTOR: u64 = 4;

/// The ring. Several threads may use it at once. Reading, writing and closing wait for the disk.
#[derive(Debug)]
pub struct RingFile {
    bytes_max: u64,
    /// It is created by the first write.
    file: Mutex<Option<Arc<File>>>,
    /// Where the next piece goes. Offsets count on from one lap of the ring to the next. It changes only under the lock on `file`.
    end: AtomicU64,
    /// Where the first piece of the present file went.
    first: AtomicU64,
}

/// Where some bytes were written.
#[derive(Clone, Copy, Debug)]
pub struct RingPlace {
    start: u64,
    bytes: usize,
    checksum: u64,
}

impl RingFile {
    /// An empty ring of `bytes_max`.
    pub fn new(bytes_max: u64) -> Self {
        let (file, end, first) = Default::default();
        Self { bytes_max, file, end, first }
    }

    /// How large a ring may be in the temporary folder, if `wanted_bytes` would be best. It must go on working when others have
    /// taken half of the free room. In a tmpfs it gets at most half of what is wanted, since that is memory which no budget counts.
    pub fn fitting_bytes(wanted_bytes: u64) -> u64 {
        let Ok(file) = tempfile::tempfile() else { return 0 };
        let bytes_max = if is_in_memory(&file) { wanted_bytes / 2 } else { wanted_bytes };
        bytes_max.min(free_bytes(&file).unwrap_or(0) / (2 * FREE_FACTOR))
    }

    /// The size of the ring.
    pub fn bytes_max(&self) -> u64 {
        self.bytes_max
    }

    /// Whether the bytes at `place` will still be there after a write that takes `taken_bytes`.
    pub fn keeps(&self, place: RingPlace, taken_bytes: u64) -> bool {
        place.start >= self.first.load(SeqCst)
            && self.start_for(taken_bytes) + taken_bytes - place.start <= self.bytes_max
    }

    /// No piece wraps around the end of the file.
    fn start_for(&self, taken_bytes: u64) -> u64 {
        let end = self.end.load(SeqCst);
        let fits_this_lap = end % self.bytes_max + taken_bytes <= self.bytes_max;
        if fits_this_lap { end } else { end.next_multiple_of(self.bytes_max) }
    }

    /// Appends `bytes`, which take `taken_bytes` of the ring. That is at least their length, and at most the ring's.
    pub fn write(&self, bytes: &[u8], taken_bytes: u64) -> io::Result<RingPlace> {
        assert!((bytes.len() as u64..=self.bytes_max).contains(&taken_bytes));
        let (file, start) = {
            let mut file = self.file.lock().unwrap();
            let file = match &*file {
                Some(file) => file,
                None => file.insert(Arc::new(tempfile::tempfile()?)),
            };
            let start = self.start_for(taken_bytes);
            self.end.store(start + taken_bytes, SeqCst);
            (file.clone(), start)
        };
        if free_bytes(&file)? / FREE_FACTOR < self.bytes_max {
            return Err(io::Error::other("its disk is short of room"));
        }
        file.write_all_at(bytes, start % self.bytes_max)?;
        Ok(RingPlace { start, bytes: bytes.len(), checksum: XxHash3_64::oneshot(bytes) })
    }

    /// The bytes at `place`, or `None` if they have been overwritten.
    pub fn read(&self, place: RingPlace) -> io::Result<Option<Vec<u8>>> {
        let Some(file) = self.file().filter(|_| self.keeps(place, 0)) else { return Ok(None) };
        let mut bytes = vec![0; place.bytes];
        file.read_exact_at(&mut bytes, place.start % self.bytes_max)?;
        if XxHash3_64::oneshot(&bytes) == place.checksum {
            Ok(Some(bytes))
        } else if self.keeps(place, 0) {
            Err(io::Error::other("some bytes have come back changed"))
        } else {
            Ok(None)
        }
    }

    /// The file, if anything has been written since it was last closed.
    pub fn file(&self) -> Option<Arc<File>> {
        self.file.lock().unwrap().clone()
    }

    /// Gives the file's room back. All places then count as overwritten, and the next write begins a new file.
    pub fn close(&self) {
        let mut file = self.file.lock().unwrap();
        self.first.store(self.end.load(SeqCst), SeqCst);
        // Freeing a large file takes a while, for which no writer should wait.
        let closed = file.take();
        drop(file);
        drop(closed);
    }
}

fn free_bytes(file: &File) -> io::Result<u64> {
    let disk = rustix::fs::fstatvfs(file)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// Whether `file` is in a tmpfs or a ramfs of Linux.
fn is_in_memory(file: &File) -> bool {
    const TMPFS_MAGIC: u32 = 0x0102_1994;
    const RAMFS_MAGIC: u32 = 0x8584_58f6;
    cfg!(target_os = "linux")
        && rustix::fs::fstatfs(file)
            .is_ok_and(|it| matches!(it.f_type as u32, TMPFS_MAGIC | RAMFS_MAGIC))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_pieces_are_kept_within_the_size_of_the_ring() {
        let ring = RingFile::new(100);
        let places = Vec::from_iter((0..5).map(|it| ring.write(&[it; 30], 30).unwrap()));
        let read = Vec::from_iter(places.iter().map(|&it| ring.read(it).unwrap().map(|it| it[0])));
        assert_eq!(read, [None, None, Some(2), Some(3), Some(4)]);
        assert_eq!(ring.file().unwrap().metadata().unwrap().len(), 90);
    }

    #[test]
    fn nothing_of_a_closed_file_is_looked_for_in_the_next() {
        let ring = RingFile::new(100);
        let old = ring.write(b"old", 3).unwrap();
        ring.close();
        assert!(ring.file().is_none());
        let new = ring.write(b"new", 3).unwrap();
        assert_eq!([old, new].map(|it| ring.read(it).unwrap()), [None, Some(b"new".to_vec())]);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_file_in_memory_is_known_as_one() {
        let file = rustix::fs::memfd_create("ring", rustix::fs::MemfdFlags::CLOEXEC).unwrap();
        assert!(is_in_memory(&file.into()));
        assert!(!is_in_memory(&File::open("/proc/self/status").unwrap()));
    }
}
