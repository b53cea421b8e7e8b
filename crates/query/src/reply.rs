//! Keeps the replies that clients have yet to read within a share of the memory budget.
//!
//! A reply is written in full before it is sent, and a slow client keeps it in memory for as long as it likes. So a
//! reply for which there is no room is thrown away, and its request waits for room without a worker, and is then
//! answered anew. A client that is too slow makes way, and sees its response break off.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use axum::body::{Body, Bytes};
use axum::http::header;
use axum::response::{IntoResponse, Response};

/// A reply is copied to its connection in chunks of this size. One that is no larger is not counted.
const CHUNK_BYTES: usize = 64 << 10;
/// A reply makes way for another if its client has read nothing of it for the first time, or after the second.
const IDLE_MAX: Duration = Duration::from_secs(1);
const AGE_MAX: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

struct Unsent {
    /// `None` once it was dropped.
    json: Option<Vec<u8>>,
    made_at: Instant,
    read_at: Instant,
}

/// The large replies that are under way, oldest first.
pub struct Replies {
    bytes_max: usize,
    unsent: Mutex<VecDeque<Weak<Mutex<Unsent>>>>,
    /// The requests that wait for room take turns.
    pub queue: tokio::sync::Mutex<()>,
}

/// A reply in JSON that has room.
pub struct Reply(Arc<Mutex<Unsent>>);

impl Replies {
    pub fn new(bytes_max: usize) -> Self {
        Self { bytes_max, unsent: Mutex::default(), queue: Default::default() }
    }

    /// Returns once there is room for a reply of `bytes`.
    pub async fn await_room(&self, bytes: usize) {
        while !self.make_room(&mut self.unsent.lock().unwrap(), bytes) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Fails with the size of `json` if there is no room for it. A single reply may be of any size.
    pub fn admit(&self, mut json: Vec<u8>) -> Result<Reply, usize> {
        let mut unsent = (json.len() > CHUNK_BYTES).then(|| self.unsent.lock().unwrap());
        if unsent.as_mut().is_some_and(|unsent| !self.make_room(unsent, json.len())) {
            return Err(json.len());
        }
        json.shrink_to_fit();
        let now = Instant::now();
        let reply = Arc::new(Mutex::new(Unsent { json: Some(json), made_at: now, read_at: now }));
        unsent.iter_mut().for_each(|unsent| unsent.push_back(Arc::downgrade(&reply)));
        Ok(Reply(reply))
    }

    /// Drops the replies that are in the way and have had their time. Returns whether there is room now.
    fn make_room(&self, unsent: &mut VecDeque<Weak<Mutex<Unsent>>>, wanted_bytes: usize) -> bool {
        let bytes = |reply: &Weak<Mutex<Unsent>>| {
            reply
                .upgrade()
                .and_then(|it| it.lock().unwrap().json.as_ref().map(Vec::len))
                .unwrap_or(0)
        };
        unsent.retain(|reply| bytes(reply) > 0);
        let mut used_bytes: usize = unsent.iter().map(bytes).sum();
        let has_room = |used_bytes| used_bytes == 0 || used_bytes + wanted_bytes <= self.bytes_max;
        for reply in unsent.iter().filter_map(Weak::upgrade) {
            let reply = &mut *reply.lock().unwrap();
            let is_overdue =
                reply.read_at.elapsed() > IDLE_MAX || reply.made_at.elapsed() > AGE_MAX;
            if !has_room(used_bytes) && is_overdue {
                used_bytes = used_bytes.saturating_sub(reply.json.take().map_or(0, |it| it.len()));
            }
        }
        has_room(used_bytes)
    }
}

impl Reply {
    /// The response, with a short `end` after the reply.
    pub fn followed_by(self, end: String) -> Response {
        let bytes = self.0.lock().unwrap().json.as_ref().map_or(1, Vec::len);
        let headers = [
            (header::CONTENT_TYPE, "application/json".into()),
            (header::CONTENT_LENGTH, (bytes + end.len()).to_string()),
        ];
        let chunks = (0..bytes).step_by(CHUNK_BYTES).map(move |start| {
            let unsent = &mut *self.0.lock().unwrap();
            unsent.read_at = Instant::now();
            let json = unsent.json.as_ref().ok_or(io::ErrorKind::TimedOut)?;
            io::Result::Ok(Bytes::copy_from_slice(&json[start..bytes.min(start + CHUNK_BYTES)]))
        });
        let body = Body::from_stream(futures::stream::iter(chunks.chain([Ok(end.into())])));
        (headers, body).into_response()
    }
}

impl IntoResponse for Reply {
    fn into_response(self) -> Response {
        self.followed_by(String::new())
    }
}
