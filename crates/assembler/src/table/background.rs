//! Fetches that go on while a table does something else, and between its steps.
//!
//! They are polled by the task that runs the table, and not spawned, so they may borrow the assembler, and a simulation
//! stays deterministic. A fetch never touches the table. It only brings something that a later phase takes in.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::Poll;

use futures::future::{BoxFuture, RemoteHandle};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

/// The fetches of one shard.
#[derive(Clone, Default)]
pub struct Background<'a>(Arc<Mutex<FuturesUnordered<BoxFuture<'a, ()>>>>);

impl<'a> Background<'a> {
    /// Starts `fetch`. Dropping the handle abandons it.
    pub fn start<T: Send + 'static>(
        &self,
        fetch: impl Future<Output = T> + Send + 'a,
    ) -> RemoteHandle<T> {
        let (fetch, handle) = fetch.remote_handle();
        self.0.lock().unwrap().push(fetch.boxed());
        handle
    }

    /// Runs `work`, and the fetches whenever that waits. All use of a table must be within this.
    pub async fn beside<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|context| {
            let polled = work.as_mut().poll(context);
            let mut fetches = self.0.lock().unwrap();
            while fetches.poll_next_unpin(context) == Poll::Ready(Some(())) {}
            polled
        })
        .await
    }
}
