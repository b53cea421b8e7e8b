//! A decoder's output, of which only the newest stays in memory. The rest goes to a temporary file, if matches reach that far.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use crate::failure;

/// The most that a decoder adds between two calls of [`Window::make_room`].
const STEP_BYTES_MAX: usize = 128 << 10;
const PAGE_BYTES: usize = 4 << 10;
/// A match at one of the three recent offsets takes next to no input, so it must not cost a read of the file.
const CACHED_PAGES: usize = 8;

/// A frame's output, as far back as matches may reach. The file is a ring of whole pages, with room for a window.
#[derive(Default)]
pub struct Window {
    pub bytes: usize,
    /// How much of [`Self::newest`] stays in memory when the rest is spilled.
    kept_bytes: usize,
    /// How much of the frame's output precedes [`Self::newest`]. It is a number of whole pages.
    spilled_bytes: usize,
    pub newest: Vec<u8>,
    file: Option<File>,
    /// Spilled pages by their number in the frame, the most recently used first.
    cache: Vec<(usize, Vec<u8>)>,
}

impl Window {
    /// It keeps about `memory_bytes` in memory.
    pub fn new(memory_bytes: usize) -> Self {
        Self { kept_bytes: STEP_BYTES_MAX.max(memory_bytes / 2), ..Self::default() }
    }

    #[cfg(test)]
    pub fn has_file(&self) -> bool {
        self.file.is_some()
    }

    /// Begins a frame whose matches reach back for so many `bytes`.
    pub fn reset(&mut self, bytes: usize) {
        (self.bytes, self.spilled_bytes) = (bytes, 0);
        self.newest.clear();
        self.newest.reserve_exact(2 * self.kept_bytes + PAGE_BYTES + STEP_BYTES_MAX);
        self.cache.clear();
    }

    fn ring_pages(&self) -> usize {
        self.bytes / PAGE_BYTES + 1
    }

    /// Makes room in memory for another step.
    pub fn make_room(&mut self) -> io::Result<()> {
        if self.newest.len() < 2 * self.kept_bytes {
            return Ok(());
        }
        let bytes = (self.newest.len() - self.kept_bytes) / PAGE_BYTES * PAGE_BYTES;
        if self.bytes > self.kept_bytes {
            self.spill(bytes).map_err(no_room)?;
        } else {
            self.spilled_bytes += bytes;
        }
        self.newest.drain(..bytes);
        Ok(())
    }

    /// Writes the oldest `bytes` that are in memory to the file.
    fn spill(&mut self, bytes: usize) -> io::Result<()> {
        let file = self.file.take().map_or_else(tempfile::tempfile, Ok)?;
        let mut rest = &self.newest[..bytes];
        while !rest.is_empty() {
            let place = self.spilled_bytes / PAGE_BYTES % self.ring_pages();
            let pages = (self.ring_pages() - place).min(rest.len() / PAGE_BYTES);
            let (piece, later) = rest.split_at(pages * PAGE_BYTES);
            file.write_all_at(piece, (place * PAGE_BYTES) as u64)?;
            (rest, self.spilled_bytes) = (later, self.spilled_bytes + piece.len());
        }
        self.file = Some(file);
        Ok(())
    }

    /// Appends `bytes` bytes, each a copy of the one that lies `offset` before it.
    pub fn repeat(&mut self, offset: usize, bytes: usize) -> io::Result<()> {
        let from = (self.spilled_bytes + self.newest.len()).checked_sub(offset);
        let mut from = from
            .filter(|_| offset <= self.bytes)
            .ok_or_else(|| failure("a batch has a match beyond its window"))?;
        let end = self.newest.len() + bytes;
        while self.newest.len() < end {
            let wanted = end - self.newest.len();
            if let Some(start) = from.checked_sub(self.spilled_bytes) {
                // A match that overlaps itself is periodic, so each round can copy twice as much.
                self.newest.extend_from_within(start..self.newest.len().min(start + wanted));
            } else {
                self.load(from / PAGE_BYTES).map_err(no_room)?;
                let rest = &self.cache[0].1[from % PAGE_BYTES..];
                self.newest.extend(&rest[..rest.len().min(wanted)]);
                from += rest.len();
            }
        }
        Ok(())
    }

    /// Makes page number `page` the first in the cache.
    fn load(&mut self, page: usize) -> io::Result<()> {
        if let Some(place) = self.cache.iter().position(|(number, _)| *number == page) {
            self.cache[..=place].rotate_right(1);
            return Ok(());
        }
        let (mut content, place) = (vec![0; PAGE_BYTES], page % self.ring_pages());
        let file = self.file.as_ref().ok_or(io::ErrorKind::NotFound)?;
        file.read_exact_at(&mut content, (place * PAGE_BYTES) as u64)?;
        self.cache.truncate(CACHED_PAGES - 1);
        self.cache.insert(0, (page, content));
        Ok(())
    }
}

pub fn no_room(error: io::Error) -> io::Error {
    let message = format!(
        "cannot keep a large batch or its window in the temporary folder (TMPDIR): {error}; make room there"
    );
    io::Error::new(io::ErrorKind::StorageFull, message)
}
