//! Sends a download to its client, and shares the memory for downloads among clients of any speed.
//!
//! A large download holds a page of a part in memory, so it needs one of a few turns. A client may be as slow as it likes
//! while no other download waits. Otherwise a slow one makes way, and sees its response break off.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::SinkExt;
use futures::channel::mpsc;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

static TURNS: Semaphore = Semaphore::const_new(2);
/// Each download that waits for a turn holds a clone.
static WAITING: LazyLock<Arc<()>> = LazyLock::new(Arc::default);

/// A download makes way if its client has taken nothing for the first time, or has kept its turn idle for the second in all.
const STALL_MAX: Duration = Duration::from_secs(5);
const STALLS_MAX: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A connection keeps a few chunks of this size for as long as its client does not read.
const CHUNK_BYTES: usize = 64 << 10;

pub struct Outlet {
    sender: mpsc::Sender<Result<Vec<u8>>>,
    turn: Option<SemaphorePermit<'static>>,
    /// For how long it has waited for its client during that turn.
    stalled: Duration,
}

impl Outlet {
    /// An outlet, and the body of its response.
    pub fn new() -> (Self, mpsc::Receiver<Result<Vec<u8>>>) {
        let (sender, body) = mpsc::channel(0);
        (Self { sender, turn: None, stalled: Duration::ZERO }, body)
    }

    /// Waits for a turn, unless it has one. The turn lasts to the end of the download.
    pub async fn take_turn(&mut self) -> Result<()> {
        if self.turn.is_none() {
            let _waiting = Arc::clone(&WAITING);
            (self.turn, self.stalled) = (Some(TURNS.acquire().await?), Duration::ZERO);
        }
        Ok(())
    }

    pub async fn send(&mut self, bytes: Vec<u8>) -> Result<()> {
        for chunk in bytes.chunks(CHUNK_BYTES) {
            let mut sending = self.sender.send(Ok(chunk.into()));
            let (began, mut is_sent) = (Instant::now(), false);
            while !is_sent {
                let is_in_the_way = self.turn.is_some() && Arc::strong_count(&WAITING) > 1;
                let is_slow = began.elapsed() > STALL_MAX || self.stalled > STALLS_MAX;
                ensure!(!(is_in_the_way && is_slow), "the client is too slow, and others wait");
                is_sent = timeout(POLL_INTERVAL, &mut sending).await.ok().transpose()?.is_some();
            }
            self.stalled += began.elapsed();
        }
        Ok(())
    }

    /// Aborts the response, so that the client cannot mistake a partial trace for a whole one.
    pub async fn abort(mut self, error: anyhow::Error) {
        drop(self.turn);
        _ = self.sender.send(Err(error)).await;
    }
}
