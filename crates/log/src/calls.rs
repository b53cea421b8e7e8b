//! The call by which a collector asks a receiver for its report, in place of reading that from a bucket.
//!
//! A call may be lost, repeated or late. Nothing depends on it: a reader that gets no answer goes to the bucket (`roster`), and
//! a receiver whose answers do not arrive writes its reports there (`reporter`).

use std::fmt::Debug;
use std::net::SocketAddr;
use std::sync::Mutex;

use async_trait::async_trait;
use etg_core::ReceiverReport;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};

/// A collector's way to the receivers.
#[async_trait]
pub trait Caller: Debug + Send + Sync {
    /// Puts `question` to the receiver at `address`. Any answer must have been made during this call.
    async fn ask(&self, address: SocketAddr, question: Question) -> Option<Answer>;
}

/// Asks a receiver for a new report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Question {
    /// The [process](ReceiverReport::process) that is meant. No other answers.
    pub process: u64,
    /// The [uptime](ReceiverReport::uptime_millis) in the last answer that the caller has had from it.
    pub heard_uptime_millis: u64,
}
etg_core::growable!(Question);

/// What a receiver says to a [`Question`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Answer {
    /// It was made for this answer.
    pub report: ReceiverReport,
    /// Whether its last write has succeeded, under the claim in the report. Only a write that is under way can then lie beyond
    /// the reported end.
    pub is_end_exact: bool,
}
etg_core::growable!(Answer);

/// The questions that wait for a receiver's reporter.
#[derive(Debug, Default)]
pub struct Inbox {
    waiting: Mutex<Vec<(Question, oneshot::Sender<Answer>)>>,
    arrived: Notify,
}

impl Inbox {
    /// Waits for the reporter's answer to `question`.
    pub async fn ask(&self, question: Question) -> Option<Answer> {
        let (sender, answer) = oneshot::channel();
        {
            let mut waiting = self.waiting.lock().unwrap();
            waiting.retain(|(_, sender)| !sender.is_closed());
            waiting.push((question, sender));
        }
        self.arrived.notify_one();
        answer.await.ok()
    }

    /// Waits for some questions. Dropping the future loses none.
    pub async fn take(&self) -> Vec<(Question, oneshot::Sender<Answer>)> {
        self.arrived.notified().await;
        std::mem::take(&mut self.waiting.lock().unwrap())
    }
}
