//! Calls to a node at an address.

use std::error::Error;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::Semaphore;
use tonic::Request;
use tonic::transport::{Channel, Endpoint, Error as TransportError};

use super::wire::control_client::ControlClient;
use super::wire::work_client::WorkClient;
use super::wire::{CONTROL_CALLS_PER_CALLER, CallLimits, Credentials, Frame, headers};
use crate::protocol::{Answer, Call, CallError, Node, decode, encode};

/// A reply full of spans, or the error spans of the densest record, with room to spare.
const MESSAGE_BYTES_MAX: usize = 10 << 20;
/// Each frame of a reply is a system call, and those of HTTP/2 have 16 kB by default.
const FRAME_BYTES_MAX: u32 = 256 << 10;
/// These only clear away dead connections. Takeover does not wait for them.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(5);

/// A node at an address. It is connected on first use, and again whenever that is needed.
pub struct Remote {
    work: WorkClient<Channel>,
    control: ControlClient<Channel>,
    store_id: u64,
    work_calls: Semaphore,
    control_calls: Semaphore,
}

impl Remote {
    /// The node at `address`, a host and a port. A name is looked up for each new connection.
    pub fn new(
        address: &str,
        credentials: &Credentials,
        limits: CallLimits,
    ) -> Result<Self, TransportError> {
        let endpoint = match &credentials.tls {
            Some(tls) => {
                Endpoint::from_shared(format!("https://{address}"))?.tls_config(tls.client())?
            }
            None => Endpoint::from_shared(format!("http://{address}"))?,
        };
        let channel = endpoint
            .connect_timeout(CONNECT_TIMEOUT)
            .http2_keep_alive_interval(KEEPALIVE_INTERVAL)
            .keep_alive_timeout(KEEPALIVE_TIMEOUT)
            .max_frame_size(FRAME_BYTES_MAX)
            .connect_lazy();
        Ok(Self {
            work: WorkClient::new(channel.clone()).max_decoding_message_size(MESSAGE_BYTES_MAX),
            control: ControlClient::new(channel).max_decoding_message_size(MESSAGE_BYTES_MAX),
            store_id: credentials.store_id,
            work_calls: Semaphore::new(limits.calls_per_caller),
            control_calls: Semaphore::new(CONTROL_CALLS_PER_CALLER),
        })
    }
}

#[async_trait]
impl Node for Remote {
    async fn call(&self, call: Call) -> Result<Answer, CallError> {
        let calls = if call.is_control() { &self.control_calls } else { &self.work_calls };
        let _permit = calls.acquire().await.expect("the semaphore is never closed");
        let mut request =
            Request::new(Frame { message: encode(&call).into(), items: Bytes::new() });
        for (name, number) in headers(self.store_id) {
            request.metadata_mut().insert(name, number.into());
        }
        let reply = match call.is_control() {
            true => self.control.clone().call(request).await,
            false => self.work.clone().call(request).await,
        };
        let reply = reply.map_err(|status| {
            let cause = std::iter::successors(status.source(), |&error| error.source()).last();
            CallError::Unreachable(
                cause.map_or_else(|| status.message().into(), ToString::to_string),
            )
        });
        let Frame { message, items } = reply?.into_inner();
        let mut result = decode(&message)?;
        if let Ok(Answer::Spans(spans)) = &mut result {
            spans.items = items;
        }
        result
    }
}
