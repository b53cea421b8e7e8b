//! Notices a request that is sent on a connection which the receiver has closed to make room.
//!
//! HTTP/1 has no safe way to close an idle connection. A request may cross the closing, and some clients do not look before they
//! send. Such a request fails through our doing, so it is a refusal. The same holds for a new connection whose first request is slow to come.
//! So the socket of any client that may be a sender is closed only for writing at first. That takes a file descriptor,
//! but next to no memory, and so no place in the table.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::receiver::Receiver;

/// Twelve times an SDK's usual pause between exports.
const TIME_MAX: Duration = Duration::from_secs(60);
/// A client that merely closes its end sends less, even with TLS or HTTP/2.
const REQUEST_BYTES_MIN: usize = 100;

/// Closes `socket` in that way. If too many are lingering, traces wait for a retry in case a request fails.
pub fn close(mut socket: TcpStream, receiver: &Arc<Receiver>) {
    let Ok(vacancy) = receiver.lingering.clone().try_acquire_owned() else {
        return receiver.appender.await_retry();
    };
    // A receiver that is stopping does not wait for this.
    let receiver = Arc::downgrade(receiver);
    tokio::spawn(async move {
        let (_vacancy, mut request) = (vacancy, [0; REQUEST_BYTES_MIN]);
        _ = socket.shutdown().await;
        let read = timeout(TIME_MAX, socket.read_exact(&mut request)).await;
        if let (Ok(Ok(_)), Some(receiver)) = (read, Weak::upgrade(&receiver)) {
            receiver.appender.count_refusal();
        }
    });
}
