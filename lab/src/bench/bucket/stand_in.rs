//! A bucket in memory that speaks S3's protocol, takes as long as S3, and counts its requests.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use futures::FutureExt;
use http::request::Parts;
use http::{Response, StatusCode, header};
use http_body_util::StreamBody;
use hyper::body::Frame;
use tokio::time::{sleep, sleep_until};

use super::call::Call;
use super::counts::{Counts, Kind};
use super::latency::{Latency, transfer_time};
use super::objects::{Objects, error};
use super::shards::{self, Shards};
use crate::bench::server::{LOOPBACK, Server};

const SLOW_REQUEST: Duration = Duration::from_secs(1);

/// Dropping it stops the server.
pub struct StandIn {
    pub server: Server,
    pub state: Arc<State>,
    _shard: Option<Server>,
}

pub struct State {
    /// Those on this machine.
    pub objects: Arc<Objects>,
    shards: Option<Shards>,
    pub counts: Mutex<Counts>,
    latency: Latency,
    started_at: Instant,
    /// Until then, each request takes [`SLOW_REQUEST`] more.
    pub slow_until: Mutex<Instant>,
}

impl StandIn {
    /// With `shards`, the objects are there, and `own_shard` is the one that this machine serves.
    pub fn start(
        latency: Latency,
        shards: &[SocketAddr],
        own_shard: Option<SocketAddr>,
    ) -> Result<Self> {
        let (objects, counts) = (Arc::<Objects>::default(), Mutex::default());
        let shard = own_shard.map(|address| shards::serve(address, objects.clone())).transpose()?;
        let shards = (!shards.is_empty()).then(|| Shards::new(shards.to_vec()));
        let (started_at, slow_until) = (Instant::now(), Mutex::new(Instant::now()));
        let state = Arc::new(State { objects, shards, counts, latency, started_at, slow_until });
        let shared = state.clone();
        let server = Server::start("bucket", LOOPBACK, move |head, body| {
            // A write that has arrived takes effect, even if its client gives up meanwhile. A read then ends.
            let (is_read, answer) = (head.method.is_safe(), shared.clone().answer(head, body));
            let answer = match is_read {
                true => answer.map(Ok).left_future(),
                false => tokio::spawn(answer).right_future(),
            };
            async move {
                // The headers leave at once, and the body when a connection would have moved it.
                Ok(answer.await?.map(|body| {
                    StreamBody::new(futures::stream::once(async move {
                        let time = transfer_time(body.len());
                        // A timer would round a shorter time up to a millisecond.
                        if time.as_micros() >= 500 {
                            sleep(time).await;
                        }
                        Ok::<_, Infallible>(Frame::data(body))
                    }))
                }))
            }
        })?;
        Ok(Self { server, state, _shard: shard })
    }
}

impl State {
    async fn answer(self: Arc<Self>, head: Parts, body: Bytes) -> Response<Bytes> {
        let (arrived_at, sent_bytes) = (Instant::now(), body.len());
        let undone = |reason: String| {
            let request = format!("{} {}: {reason}", head.method, head.uri);
            self.counts.lock().unwrap().troubles.undone.get_or_insert(request);
            error(StatusCode::NOT_IMPLEMENTED, "NotImplemented")
        };
        let Some(call) = Call::parse(&head, body.clone()) else {
            return undone("no such operation".into());
        };
        let class = call.class(&head);
        self.counts.lock().unwrap().by_class.entry(class.clone()).or_default().requests += 1;
        let fate =
            self.latency.draw(class.kind, self.started_at.elapsed(), &mut fastrand::Rng::new());
        let is_slow = arrived_at < *self.slow_until.lock().unwrap();
        let before = fate.before + transfer_time(sent_bytes) + SLOW_REQUEST * u32::from(is_slow);
        sleep_until((arrived_at + before).into()).await;
        let mut response = match &self.shards {
            _ if fate.is_throttled => error(StatusCode::SERVICE_UNAVAILABLE, "SlowDown"),
            None => self.objects.apply(call, &head.headers),
            Some(shards) => shards
                .apply(call, &head, &body)
                .await
                .unwrap_or_else(|it| undone(format!("{it:#}"))),
        };
        let length = response.body().len();
        response.headers_mut().entry(header::CONTENT_LENGTH).or_insert(length.into());
        if class.kind == Kind::Head {
            response.body_mut().clear();
        }
        sleep_until((arrived_at + before + fate.after).into()).await;
        let mut counts = self.counts.lock().unwrap();
        counts.troubles.of_requests += 1;
        counts.troubles.stalled += u64::from(fate.is_stalled);
        counts.troubles.throttled += u64::from(fate.is_throttled);
        counts.troubles.overshoot += arrived_at.elapsed().saturating_sub(before + fate.after);
        counts.by_class.entry(class).or_default().bytes +=
            (sent_bytes + response.body().len()) as u64;
        response
    }
}
