//! The newest stored files of records, which the table that has written them keeps in memory.
//!
//! Every key of every owned block is looked up among the records of the lookback, and a step cannot pull before that has ended. In a
//! burst of timeouts most pages of the last minute are hit, since a held trace has the record of its snapshot. Each step of each
//! shard would wait for a round of requests to the store, and each window for the slowest of hundreds.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use etg_core::WindowId;

/// The pages of some files of the type `F`.
pub struct RecordCopies<F> {
    /// Each with the window at which its file ends, and in that order.
    copies: Vec<(WindowId, Weak<F>, Bytes)>,
    bytes_max: usize,
}

impl<F> Default for RecordCopies<F> {
    fn default() -> Self {
        Self { copies: Vec::new(), bytes_max: 0 }
    }
}

impl<F> RecordCopies<F> {
    /// Keeps the `bytes` of `file`, which has the records of windows before `end`, unless newer ones take all the room.
    pub fn insert(&mut self, file: &Arc<F>, end: WindowId, bytes: Bytes) {
        let place = self.copies.partition_point(|it| it.0 <= end);
        self.copies.insert(place, (end, Arc::downgrade(file), bytes));
        self.set_memory(self.bytes_max);
    }

    pub fn get(&self, file: &F) -> Option<&Bytes> {
        self.copies.iter().find(|it| std::ptr::eq(it.1.as_ptr(), file)).map(|it| &it.2)
    }

    /// Drops the copies of files that are no longer in use, and the oldest beyond `bytes_max`.
    pub fn set_memory(&mut self, bytes_max: usize) {
        self.bytes_max = bytes_max;
        self.copies.retain(|it| it.1.strong_count() > 0);
        while self.bytes() > bytes_max {
            self.copies.remove(0);
        }
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        self.copies.iter().map(|it| it.2.len()).sum()
    }
}
