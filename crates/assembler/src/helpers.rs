//! The threads that share a step's work on many rows.

use std::io;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// A thread gets at least so many items, as waking it takes as long as the work on a few usual traces.
const ITEMS_MIN: usize = 16;

/// The default has no threads, and works on the caller's. A simulation needs that, or it would not be deterministic.
#[derive(Default)]
pub struct Helpers(Option<ThreadPool>);

impl Helpers {
    /// For an assembler that may use so many `threads`.
    pub fn new(threads: usize) -> io::Result<Self> {
        let builder =
            ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "helper".into());
        (threads > 1).then(|| builder.build()).transpose().map(Self).map_err(io::Error::other)
    }

    pub(crate) fn exist(&self) -> bool {
        self.0.is_some()
    }

    /// The results of `work` on each of the `items`, in their order. The caller's thread waits for them.
    pub(crate) fn map<T: Sync, R: Send>(
        &self,
        items: &[T],
        work: impl Fn(&T) -> R + Sync,
    ) -> Vec<R> {
        match self.0.as_ref().filter(|_| items.len() >= 2 * ITEMS_MIN) {
            Some(pool) => {
                pool.install(|| items.par_iter().with_min_len(ITEMS_MIN).map(&work).collect())
            }
            None => items.iter().map(work).collect(),
        }
    }
}
