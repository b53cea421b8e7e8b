//! The threads on which an assembler runs its shards. Its main thread is left with the leader's work and the calls.

use std::io;
use std::num::NonZero;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::runtime::{Builder, Runtime};

use super::suspension;
use crate::allocator;

/// A pool of threads. Even the smallest assembler has one, since a step can compute for longer than a probe may take.
pub struct ShardThreads {
    /// It is `None` only while it is dropped.
    pool: Option<Runtime>,
    /// How many shards can compute at once.
    pub count: usize,
}

impl ShardThreads {
    /// For an assembler that has the memory for so many `steps` at once.
    pub fn new(steps: usize) -> io::Result<Self> {
        let count = steps.min(std::thread::available_parallelism().map_or(1, NonZero::get));
        // Threads that share a heap wait for its lock. But a budget for one step has no room for a second heap.
        if steps > 1 {
            allocator::use_heaps(1 + count);
        }
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(count).max_blocking_threads(16).thread_name("shard");
        Ok(Self { pool: Some(builder.enable_all().build()?), count })
    }

    /// Runs `work` until it ends or the result is dropped. A panic is passed on to the caller.
    pub fn execute(&self, work: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
        let pool = self.pool.as_ref().expect("it is not dropped yet");
        let (work, handle) = suspension::guarded(work).remote_handle();
        pool.spawn(work);
        handle.boxed()
    }
}

impl Drop for ShardThreads {
    fn drop(&mut self) {
        if let Some(pool) = self.pool.take() {
            pool.shutdown_background();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn not_even_the_smallest_assembler_computes_on_the_thread_that_answers_probes() {
        let (threads, own) = (ShardThreads::new(1).unwrap(), std::thread::current().id());
        threads
            .execute(Box::pin(async move { assert_ne!(std::thread::current().id(), own) }))
            .await;
    }
}
