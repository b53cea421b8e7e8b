//! The memory for request bodies.
//!
//! A body is charged to the pool as its bytes arrive, not by the length that its headers announce,
//! so a client has to send data to occupy memory. The charge is released when the last reference to
//! the body is dropped. The log may hold such a reference after the client has gone away.
//!
//! Nothing ever waits for memory. Uploads that each held a part of the pool and waited for more
//! could deadlock, and unread data would pile up in their connections. When an upload needs more
//! than is free, other unfinished uploads are evicted to make room: those that have been going on
//! for longer than [`GRACE`], those that are many times larger than it, and those that have made no progress while
//! others took in a quarter of the pool. The one that has gone longest without progress is first. So a flood of stalled
//! uploads, however fast, takes only its own memory. If that is not enough,
//! the upload itself is refused. Either way the loser is told to retry. A slow sender can therefore
//! use memory only while no other sender needs it. Complete bodies are never evicted.
//!
//! A refusal as overloaded is a fault of the receiver. So an evicted upload whose own sender had stalled is refused as
//! incomplete instead, which [can cost other traces less](crate::uploading).

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use crate::allocator::Trimmer;
use crate::refusal::Refusal;

/// How long an upload is safe from others of a similar size. Without this, the large requests of an
/// overloaded receiver could keep evicting each other, and none would finish.
const GRACE: Duration = Duration::from_millis(250);
/// An upload that has had no data for longer has stalled.
pub const STALL_MIN: Duration = Duration::from_millis(500);
/// Less than this is a trickle, and no progress.
const PROGRESS_BYTES: usize = 16 << 10;
/// An upload may evict another at any time if that already holds this many times its own full size.
const SIZE_RATIO: usize = 4;
/// What a complete body is charged besides its bytes, for its place in the log's queue.
const OVERHEAD_BYTES: usize = 512;

#[derive(Clone)]
pub struct Pool(Arc<Mutex<State>>);

struct State {
    size_bytes: usize,
    free_bytes: usize,
    trimmer: Trimmer,
    next_id: u64,
    /// All that uploads have brought. It serves as a clock that runs as fast as they come.
    received_bytes: u64,
    /// The unfinished uploads by their IDs. Each is charged the capacity of
    /// its buffer. The buffers are kept here so that an eviction frees them at once.
    uploads: BTreeMap<u64, Unfinished>,
}

struct Unfinished {
    buffer: Vec<u8>,
    started: Instant,
    /// [`State::received_bytes`] at its last progress.
    progressed_at: u64,
}

/// A body that is still arriving. Dropping it releases its memory.
pub struct Upload {
    pool: Pool,
    id: u64,
    /// The announced length of the body, if there is one.
    announced_bytes: Option<usize>,
    extended_at: Instant,
}

/// A complete body, which is charged to the pool until it is dropped.
struct Complete {
    pool: Pool,
    buffer: Vec<u8>,
}

impl Pool {
    pub fn new(bytes: usize) -> Self {
        Self(Arc::new(Mutex::new(State {
            size_bytes: bytes,
            free_bytes: bytes,
            trimmer: Trimmer::new(bytes),
            next_id: 0,
            received_bytes: 0,
            uploads: BTreeMap::new(),
        })))
    }

    pub fn free_bytes(&self) -> usize {
        self.0.lock().unwrap().free_bytes
    }

    /// Whether over half of it is in use.
    pub fn is_crowded(&self) -> bool {
        let state = self.0.lock().unwrap();
        state.free_bytes < state.size_bytes / 2
    }

    /// Begins an upload. It takes no memory until data is added to it.
    pub fn upload(&self, announced_bytes: Option<usize>) -> Upload {
        let mut state = self.0.lock().unwrap();
        let id = state.next_id;
        state.next_id += 1;
        let (started, progressed_at) = (Instant::now(), state.received_bytes);
        state.uploads.insert(id, Unfinished { buffer: Vec::new(), started, progressed_at });
        Upload { pool: self.clone(), id, announced_bytes, extended_at: Instant::now() }
    }

    /// Charges so many `bytes` while `work` runs.
    pub fn lend<T>(&self, bytes: usize, work: impl FnOnce() -> T) -> Result<T, Refusal> {
        self.0.lock().unwrap().charge(bytes, bytes)?;
        let result = work();
        self.0.lock().unwrap().free_bytes += bytes;
        Ok(result)
    }

    /// Charges a complete body that was allocated elsewhere.
    pub fn adopt(&self, mut buffer: Vec<u8>) -> Result<Bytes, Refusal> {
        buffer.shrink_to_fit();
        self.0.lock().unwrap().charge(buffer.capacity() + OVERHEAD_BYTES, buffer.len())?;
        Ok(Bytes::from_owner(Complete { pool: self.clone(), buffer }))
    }
}

impl State {
    /// Takes `bytes` for a body whose full size is `body_bytes`, and evicts uploads if need be.
    fn charge(&mut self, bytes: usize, body_bytes: usize) -> Result<(), Refusal> {
        if self.free_bytes < bytes {
            let (now, mut victims, mut available) = (Instant::now(), Vec::new(), self.free_bytes);
            let mut uploads = Vec::from_iter(&self.uploads);
            uploads.sort_by_key(|(_, it)| it.progressed_at);
            for (&id, Unfinished { buffer, started, progressed_at }) in uploads {
                let is_evictable = now - *started > GRACE
                    || buffer.len() / SIZE_RATIO > body_bytes
                    || self.received_bytes - progressed_at > self.size_bytes as u64 / 4;
                if available < bytes && is_evictable && !buffer.is_empty() {
                    available += buffer.capacity();
                    victims.push((id, buffer.capacity()));
                }
            }
            if available < bytes {
                return Err(Refusal::Overloaded);
            }
            // Each must be sent again, so those are spared that the last one has made needless.
            for (id, freed_bytes) in victims.into_iter().rev() {
                if available - freed_bytes >= bytes {
                    available -= freed_bytes;
                } else {
                    self.remove(id);
                }
            }
        }
        self.free_bytes -= bytes;
        Ok(())
    }

    /// Removes an upload and releases its charge, unless it has been evicted already.
    fn remove(&mut self, id: u64) -> Option<Unfinished> {
        let upload = self.uploads.remove(&id)?;
        self.free_bytes += upload.buffer.capacity();
        Some(upload)
    }
}

impl Upload {
    /// Adds `data` to the body. After an error, the upload holds nothing and cannot be continued.
    pub fn extend(&mut self, data: &[u8], bytes_max: usize) -> Result<(), Refusal> {
        let mut state = self.pool.0.lock().unwrap();
        // The upload is out of the table while it is charged anew, so that it cannot evict itself.
        let mut upload = state.remove(self.id).ok_or_else(|| self.refusal_if_evicted())?;
        self.extended_at = Instant::now();
        let length = upload.buffer.len() + data.len();
        if length > bytes_max {
            return Err(Refusal::TooLarge { bytes_max });
        }
        let mut capacity = upload.buffer.capacity();
        if length > capacity {
            capacity = (2 * length).min(self.announced_bytes.unwrap_or(bytes_max)).max(length);
        }
        let used_bytes = state.size_bytes - state.free_bytes;
        state.charge(capacity, self.announced_bytes.unwrap_or(capacity))?;
        state.trimmer.before_allocating(capacity - upload.buffer.capacity(), used_bytes);
        upload.buffer.reserve_exact(capacity - upload.buffer.len());
        assert_eq!(upload.buffer.capacity(), capacity, "the charge must be what is released later");
        state.received_bytes += data.len() as u64;
        if upload.buffer.is_empty()
            || upload.buffer.len() / PROGRESS_BYTES < length / PROGRESS_BYTES
        {
            upload.progressed_at = state.received_bytes;
        }
        upload.buffer.extend_from_slice(data);
        state.uploads.insert(self.id, upload);
        Ok(())
    }

    /// Returns the complete body, which can no longer be evicted.
    pub fn finish(self) -> Result<Bytes, Refusal> {
        let upload = self.pool.0.lock().unwrap().remove(self.id);
        self.pool.adopt(upload.ok_or_else(|| self.refusal_if_evicted())?.buffer)
    }

    fn refusal_if_evicted(&self) -> Refusal {
        let has_stalled = self.extended_at.elapsed() > STALL_MIN;
        if has_stalled { Refusal::Incomplete } else { Refusal::Overloaded }
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        self.pool.0.lock().unwrap().remove(self.id);
    }
}

impl AsRef<[u8]> for Complete {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

impl Drop for Complete {
    fn drop(&mut self) {
        self.pool.0.lock().unwrap().free_bytes += self.buffer.capacity() + OVERHEAD_BYTES;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const POOL_BYTES: usize = 100_000;

    fn send(pool: &Pool, sent_bytes: usize, announced_bytes: usize) -> Result<Upload, Refusal> {
        let mut upload = pool.upload(Some(announced_bytes));
        upload.extend(&vec![1; sent_bytes], POOL_BYTES).map(|()| upload)
    }

    #[tokio::test(start_paused = true)]
    async fn a_stalled_upload_gives_way_after_its_grace() {
        let pool = Pool::new(POOL_BYTES);
        let mut stalled = send(&pool, 59_999, 60_000).unwrap();
        assert_eq!(send(&pool, 60_000, 60_000).err(), Some(Refusal::Overloaded));
        tokio::time::advance(2 * GRACE).await;
        let body = send(&pool, 60_000, 60_000).unwrap().finish().unwrap();
        assert_eq!(stalled.extend(&[1], POOL_BYTES), Err(Refusal::Overloaded));
        assert_eq!(stalled.finish(), Err(Refusal::Overloaded), "a part of a body is no body");
        drop(body);
        assert_eq!(pool.free_bytes(), POOL_BYTES);
    }

    #[tokio::test(start_paused = true)]
    async fn an_evicted_upload_whose_sender_had_stalled_is_no_overload() {
        let pool = Pool::new(POOL_BYTES);
        let mut stalled = send(&pool, 59_999, 60_000).unwrap();
        tokio::time::advance(2 * STALL_MIN).await;
        assert!(send(&pool, 60_000, 60_000).is_ok());
        assert_eq!(stalled.extend(&[1], POOL_BYTES), Err(Refusal::Incomplete));
    }

    #[tokio::test(start_paused = true)]
    async fn no_upload_is_evicted_whose_memory_is_not_needed() {
        let pool = Pool::new(POOL_BYTES);
        let [small, large] = [100, 60_000].map(|bytes| send(&pool, bytes, bytes).unwrap());
        tokio::time::advance(2 * GRACE).await;
        assert!(send(&pool, 60_000, 60_000).is_ok());
        assert!(small.finish().is_ok() && large.finish().is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_that_goes_on_outlasts_any_number_that_stall() {
        let pool = Pool::new(1_000_000);
        let (mut sender, mut stalled) = (pool.upload(Some(200_000)), Vec::new());
        for _ in 0..10 {
            stalled.extend([(); 5].map(|()| send(&pool, 40_000, 90_000).unwrap()));
            sender.extend(&[1; 20_000], usize::MAX).unwrap();
        }
        assert!(sender.finish().is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_upload_need_not_wait_for_the_grace_of_a_large_one() {
        let pool = Pool::new(POOL_BYTES);
        let _large = send(&pool, 98_000, 99_000).unwrap();
        assert!(send(&pool, 5_000, 5_000).unwrap().finish().is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_complete_body_is_charged_for_as_long_as_anything_refers_to_it() {
        let pool = Pool::new(POOL_BYTES);
        let part = send(&pool, 60_000, 60_000).unwrap().finish().unwrap().slice(..1);
        tokio::time::advance(2 * GRACE).await;
        assert_eq!(send(&pool, 60_000, 60_000).err(), Some(Refusal::Overloaded));
        drop(part);
        assert!(send(&pool, 60_000, 60_000).is_ok());
    }
}
