//! A local copy of the newest output, so that the traces of an incident still open if it takes the store down.
//!
//! The pages' compressed frames are appended to a few temporary files, of which the oldest is closed to make room. The
//! files have no names, and so end with the process. Nothing here can fail a request: what is missing is read from the store.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use etg_store::Disk;
use foldhash::HashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::table::content_of;

const FILES: u64 = 8;
/// A frame counts as at least this large, which bounds the memory of the tables.
const FRAME_BYTES_MIN: u64 = 4 << 10;
/// The copy shrinks unless the disk has room for so many times its size.
const SPARE_FACTOR: u64 = 16;

pub struct RecentFrames {
    folder: PathBuf,
    bytes_max: u64,
    /// Oldest first.
    files: Mutex<VecDeque<FrameFile>>,
}

struct FrameFile {
    file: Arc<File>,
    length: u64,
    counted_bytes: u64,
    /// By the hash of a frame: its offset, its length, and the checksum of this copy.
    frames: HashMap<u64, (u64, usize, u64)>,
}

impl RecentFrames {
    pub fn new(folder: PathBuf, bytes_max: u64) -> Self {
        Self { folder, bytes_max, files: Mutex::default() }
    }

    /// Keeps some compressed `frames`, if there is room.
    pub fn keep(&self, frames: impl Iterator<Item = (u64, impl AsRef<[u8]>)>) {
        for (hash, frame) in frames {
            let (frame, checksum) = (frame.as_ref(), xxh3_64(frame.as_ref()));
            // Threads write outside of the lock. Whoever reads a frame meanwhile finds that its checksum is wrong.
            let place = self.reserve((hash, checksum), frame.len());
            if place.and_then(|(file, offset)| file.write_all_at(frame, offset)).is_err() {
                self.files.lock().unwrap().clear();
            }
        }
        let disk = Disk::of(&self.folder);
        self.shrink(|total| disk.is_some_and(|it| !it.has_room_for_index(SPARE_FACTOR * total)));
    }

    /// Closes the oldest files while they are too large together, or while the disk `is_short` for so many bytes.
    fn shrink(&self, is_short: impl Fn(u64) -> bool) {
        let mut closed = Vec::new();
        let files = &mut *self.files.lock().unwrap();
        while let total @ 1.. = files.iter().map(|it| it.counted_bytes).sum::<u64>()
            && (total > self.bytes_max || is_short(total))
        {
            closed.push(files.pop_front());
        }
    }

    /// The file and the offset at which a frame of so many `bytes` is to be written.
    fn reserve(&self, (hash, checksum): (u64, u64), bytes: usize) -> io::Result<(Arc<File>, u64)> {
        self.shrink(|_| false);
        let files = &mut *self.files.lock().unwrap();
        if files.back().is_none_or(|it| it.counted_bytes >= self.bytes_max / FILES) {
            let file = tempfile::tempfile_in(&self.folder)?.into();
            files.push_back(FrameFile {
                file,
                length: 0,
                counted_bytes: 0,
                frames: HashMap::default(),
            });
        }
        let last = files.back_mut().expect("there is one");
        last.frames.insert(hash, (last.length, bytes, checksum));
        last.length += bytes as u64;
        last.counted_bytes += FRAME_BYTES_MIN.max(bytes as u64);
        Ok((last.file.clone(), last.length - bytes as u64))
    }

    /// The content of a frame, if it is still kept.
    pub fn content(&self, hash: u64) -> Option<Vec<u8>> {
        let files = self.files.lock().unwrap();
        let (file, &(offset, length, checksum)) =
            files.iter().rev().find_map(|it| Some((&it.file, it.frames.get(&hash)?)))?;
        let mut bytes = vec![0; length];
        file.read_exact_at(&mut bytes, offset).ok()?;
        drop(files);
        (xxh3_64(&bytes) == checksum).then(|| content_of(&bytes))?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_the_newest_frames_within_its_size() {
        let folder = tempfile::tempdir().unwrap();
        let recent = RecentFrames::new(folder.path().into(), 80 * FRAME_BYTES_MIN);
        for hash in 0..1_000u64 {
            recent
                .keep([(hash, zstd::bulk::compress(&hash.to_le_bytes(), 1).unwrap())].into_iter());
        }
        let kept = (0..1_000u64).filter(|&it| recent.content(it) == Some(it.to_le_bytes().into()));
        assert!(kept.eq(920..1_000));
    }
}
