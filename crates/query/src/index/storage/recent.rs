//! A local copy of the newest output, so that the traces of an incident still open if it takes the store down.
//!
//! The pages' compressed frames are appended to a few temporary files, of which the oldest is closed to make room. The
//! files have no names, and so end with the process. Nothing here can fail a request: what is missing is read from the store.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Mutex;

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
    file: File,
    length: u64,
    counted_bytes: u64,
    /// By the hash of a frame: its offset, its length, and the checksum of this copy.
    frames: HashMap<u64, (u64, usize, u64)>,
}

impl RecentFrames {
    pub fn new(folder: PathBuf, bytes_max: u64) -> Self {
        Self { folder, bytes_max, files: Mutex::default() }
    }

    /// Keeps a `compressed` frame, if there is room.
    pub fn keep(&self, hash: u64, compressed: &[u8]) {
        let checksum = xxh3_64(compressed);
        let files = &mut *self.files.lock().unwrap();
        if self.append(files, (hash, checksum), compressed).is_err() {
            files.clear();
        }
        let (disk, bytes) = (Disk::of(&self.folder), |it: &FrameFile| it.counted_bytes);
        while let total @ 1.. = files.iter().map(bytes).sum::<u64>()
            && (total > self.bytes_max
                || disk.is_some_and(|it| !it.has_room_for_index(SPARE_FACTOR * total)))
        {
            files.pop_front();
        }
    }

    fn append(
        &self,
        files: &mut VecDeque<FrameFile>,
        (hash, checksum): (u64, u64),
        bytes: &[u8],
    ) -> io::Result<()> {
        if files.back().is_none_or(|it| it.counted_bytes >= self.bytes_max / FILES) {
            let file = tempfile::tempfile_in(&self.folder)?;
            files.push_back(FrameFile {
                file,
                length: 0,
                counted_bytes: 0,
                frames: HashMap::default(),
            });
        }
        let last = files.back_mut().expect("there is one");
        last.file.write_all_at(bytes, last.length)?;
        last.frames.insert(hash, (last.length, bytes.len(), checksum));
        last.length += bytes.len() as u64;
        last.counted_bytes += FRAME_BYTES_MIN.max(bytes.len() as u64);
        Ok(())
    }

    /// The content of a frame, if it is still kept.
    pub fn content(&self, hash: u64) -> Option<Vec<u8>> {
        let files = self.files.lock().unwrap();
        let (file, &(offset, length, checksum)) =
            files.iter().rev().find_map(|it| Some((&it.file, it.frames.get(&hash)?)))?;
        let mut bytes = vec![0; length];
        file.read_exact_at(&mut bytes, offset).ok()?;
        drop(files);
        content_of(&bytes).filter(|_| xxh3_64(&bytes) == checksum)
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
            recent.keep(hash, &zstd::bulk::compress(&hash.to_le_bytes(), 1).unwrap());
        }
        let kept = (0..1_000u64).filter(|&it| recent.content(it) == Some(it.to_le_bytes().into()));
        assert!(kept.eq(920..1_000));
    }
}
