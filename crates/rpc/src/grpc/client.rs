//! Calls to a node at an address.

use std::cell::RefCell;
use std::error::Error;
use std::sync::Mutex;
use std::time::Duration;

use async_trait::async_trait;
use etg_core::DecodeError;
use tokio::sync::watch;
use tonic::transport::{Channel, Endpoint, Error as TransportError};
use tonic::{Code, Request, TimeoutExpired};
use zstd::bulk::Decompressor;

use super::dialer::Dialer;
use super::places::Places;
use super::server::OTHER_STORE;
use super::tls::{Certificates, Tls};
use super::wire::control_client::ControlClient;
use super::wire::planning_client::PlanningClient;
use super::wire::work_client::WorkClient;
use super::wire::{CallLimits, Credentials, Frame, ZONE_HEADER, headers};
use crate::protocol::{Answer, Call, CallError, Node, Priority, decode, encode};

/// A reply full of spans, or the error spans of the densest record, with room to spare.
const MESSAGE_BYTES_MAX: usize = 10 << 20;
/// Each frame of a reply is a system call, and those of HTTP/2 have 16 kB by default.
const FRAME_BYTES_MAX: u32 = 256 << 10;
/// These only clear away dead connections. Takeover does not wait for them.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(5);

thread_local! {
    /// Making a decompressor takes as long as decompressing a small reply.
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// A node at an address. It is connected on first use, and again whenever that is needed.
pub struct Remote {
    address: String,
    link: Mutex<Link>,
    store_id: u64,
    has_store_tls: bool,
    zone: Option<u64>,
    places: Places,
}

/// A channel, and what it takes to make it anew.
struct Link {
    endpoint: Endpoint,
    dialer: Dialer,
    certificates: Option<watch::Receiver<Certificates>>,
    channel: Channel,
}

impl Link {
    /// Makes a new channel if the certificates have been replaced since this one was made. That is
    /// done only after a call has failed, so that a replacement breaks no connection that works.
    fn renew_certificates(&mut self) {
        let replaced = self.certificates.as_mut().filter(|it| it.borrow().has_changed());
        if replaced.is_some()
            && let Ok(channel) = open_channel(&self.endpoint, &self.dialer, replaced)
        {
            self.channel = channel;
        }
    }
}

fn open_channel(
    endpoint: &Endpoint,
    dialer: &Dialer,
    certificates: Option<&mut watch::Receiver<Certificates>>,
) -> Result<Channel, TransportError> {
    let (mut endpoint, dialer) = (endpoint.clone(), dialer.clone());
    if let Some(certificates) = certificates {
        endpoint = endpoint.tls_config(certificates.borrow_and_update().client())?;
    }
    Ok(endpoint.connect_with_connector_lazy(tower::service_fn(move |_| dialer.clone().dial())))
}

impl Remote {
    /// The node at `address`, a host and a port. A name is looked up for each new connection.
    pub fn new(
        address: &str,
        credentials: &Credentials,
        limits: CallLimits,
    ) -> Result<Self, TransportError> {
        let scheme = if credentials.tls.is_some() { "https" } else { "http" };
        let endpoint = Endpoint::from_shared(format!("{scheme}://{address}"))?
            .connect_timeout(CONNECT_TIMEOUT)
            .http2_keep_alive_interval(KEEPALIVE_INTERVAL)
            .keep_alive_timeout(KEEPALIVE_TIMEOUT)
            .max_frame_size(FRAME_BYTES_MAX);
        let mut certificates = credentials.tls.as_ref().map(Tls::subscribe);
        let dialer = Dialer::new(address);
        let channel = open_channel(&endpoint, &dialer, certificates.as_mut())?;
        Ok(Self {
            address: address.into(),
            link: Mutex::new(Link { endpoint, dialer, certificates, channel }),
            store_id: credentials.store_id,
            has_store_tls: credentials.tls.as_ref().is_some_and(Tls::is_of_store),
            zone: credentials.zone_hash(),
            places: Places::new(limits),
        })
    }

    fn request(&self, call: &Call) -> Request<Frame> {
        let mut request = Request::new(Frame { message: encode(call).into(), ..Frame::default() });
        let zone = self.zone.map(|it| (ZONE_HEADER, it));
        for (name, number) in headers(self.store_id).into_iter().chain(zone) {
            request.metadata_mut().insert(name, number.into());
        }
        request
    }
}

#[async_trait]
impl Node for Remote {
    fn address(&self) -> Option<&str> {
        Some(&self.address)
    }

    async fn call(&self, call: Call) -> Result<Answer, CallError> {
        let priority = call.priority();
        let _place = self.places.take(priority).await;
        let request = self.request(&call);
        let channel = self.link.lock().unwrap().channel.clone();
        let reply = match priority {
            Priority::Control => {
                let client = ControlClient::new(channel);
                client.max_decoding_message_size(MESSAGE_BYTES_MAX).call(request).await
            }
            Priority::Planning => {
                let client = PlanningClient::new(channel);
                client.max_decoding_message_size(MESSAGE_BYTES_MAX).call(request).await
            }
            Priority::Work | Priority::Learning => {
                let client = WorkClient::new(channel);
                client.max_decoding_message_size(MESSAGE_BYTES_MAX).call(request).await
            }
        };
        let reply = reply.map_err(|status| {
            if status.code() == Code::Cancelled
                && status.message() == TimeoutExpired(()).to_string()
            {
                return CallError::TimedOut;
            }
            self.link.lock().unwrap().renew_certificates();
            let cause = std::iter::successors(status.source(), |&error| error.source()).last();
            let reason = cause.map_or_else(|| status.message().into(), ToString::to_string);
            CallError::Unreachable(match self.has_store_tls && reason.contains("BadSignature") {
                true => format!("{OTHER_STORE} ({reason})"),
                false => reason,
            })
        });
        let Frame { message, items, decompressed_bytes } = reply?.into_inner();
        let mut result = decode(&message)?;
        if let Ok(Answer::Spans(spans)) = &mut result {
            spans.pieces = match MESSAGE_BYTES_MAX.min(decompressed_bytes as usize) {
                0 => items,
                bytes => {
                    let pieces = DECOMPRESSOR.with_borrow_mut(|it| it.decompress(&items, bytes));
                    pieces.map_err(|_| DecodeError("reply"))?.into()
                }
            };
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::Ordering::SeqCst;

    use tokio::net::TcpListener;

    use super::*;
    use crate::grpc::server::serve;
    use crate::protocol::Purpose;

    struct WaitsForItsSource;

    #[async_trait]
    impl Node for WaitsForItsSource {
        async fn call(&self, _: Call) -> Result<Answer, CallError> {
            std::future::pending().await
        }
    }

    #[tokio::test]
    async fn a_node_that_ends_a_call_for_taking_too_long_is_not_unreachable() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let credentials = Credentials { store_id: 1, tls: None, zone: None };
        let limits =
            CallLimits { call_time: Some(Duration::from_millis(50)), ..CallLimits::COLLECTOR };
        let address = listener.local_addr().unwrap().to_string();
        let remote = Remote::new(&address, &credentials, limits).unwrap();
        tokio::select! {
            ended = serve(listener, Arc::new(WaitsForItsSource), &credentials, limits) => panic!("{ended:?}"),
            reply = remote.call(Call::Ends(Vec::new())) => assert_eq!(reply, Err(CallError::TimedOut)),
        }
    }

    /// Never answers a pull, and counts those that have reached it.
    #[derive(Default)]
    struct IsBusyWithPulls(std::sync::atomic::AtomicUsize);

    #[async_trait]
    impl Node for IsBusyWithPulls {
        async fn call(&self, call: Call) -> Result<Answer, CallError> {
            if matches!(call, Call::Pull(_)) {
                self.0.fetch_add(1, SeqCst);
                std::future::pending::<()>().await;
            }
            Ok(Answer::Pinged)
        }
    }

    /// Makes 20 pulls, of which so many reach the node, and then `call`. Returns whether that was answered before any pull ran out of time.
    async fn overtakes_pulls(call: Call, purpose: Purpose, under_way: usize) -> bool {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let credentials = Credentials { store_id: 1, tls: None, zone: None };
        let (address, limits) = (listener.local_addr().unwrap().to_string(), CallLimits::COLLECTOR);
        let (remote, node) = (
            Remote::new(&address, &credentials, limits).unwrap(),
            Arc::new(IsBusyWithPulls::default()),
        );
        let (slices, skip_bytes, filter, bytes_max, shard) = Default::default();
        let pull = crate::protocol::Pull { slices, skip_bytes, filter, bytes_max, shard, purpose };
        let pulls = (0..20).map(|_| remote.call(Call::Pull(pull.clone())));
        let call = async {
            while node.0.load(SeqCst) < under_way {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            remote.call(call).await
        };
        tokio::select! {
            ended = serve(listener, node.clone(), &credentials, limits) => panic!("{ended:?}"),
            _ = futures::future::select_all(pulls) => false,
            answer = call => answer.is_ok(),
        }
    }

    #[tokio::test]
    async fn a_cut_does_not_wait_behind_pulls() {
        let under_way = CallLimits::COLLECTOR.calls_per_caller;
        assert!(overtakes_pulls(Call::Ends(Vec::new()), Purpose::Owned, under_way).await);
    }

    #[tokio::test]
    async fn the_work_on_a_window_does_not_wait_behind_pulls_for_learning() {
        let (blocks, first, bytes_max) = Default::default();
        let shard = etg_index::ShardOf { index: 0, count: 1 };
        let keys = crate::protocol::ListKeys { blocks, first, shard, bytes_max };
        assert!(overtakes_pulls(Call::ListKeys(keys), Purpose::Sample, 1).await);
    }

    /// Blocks its whole thread in a call for the ends, from the first meeting at the barrier until the second.
    struct Stalls(std::sync::Barrier);

    #[async_trait]
    impl Node for Stalls {
        async fn call(&self, call: Call) -> Result<Answer, CallError> {
            if matches!(call, Call::Ends(_)) {
                self.0.wait();
                self.0.wait();
            }
            Ok(Answer::Pinged)
        }
    }

    #[tokio::test]
    async fn the_probes_that_were_given_up_while_a_node_stalled_do_not_cost_its_other_calls() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap().into_std().unwrap();
        let credentials = Credentials { store_id: 1, tls: None, zone: None };
        let (address, limits) = (listener.local_addr().unwrap().to_string(), CallLimits::ASSEMBLER);
        let remote = Remote::new(&address, &credentials, limits).unwrap();
        let node = Arc::new(Stalls(std::sync::Barrier::new(2)));
        let served = node.clone();
        std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.unwrap().block_on(async {
                serve(TcpListener::from_std(listener).unwrap(), served, &credentials, limits).await
            })
        });
        let meet = || {
            let node = node.clone();
            tokio::task::spawn_blocking(move || node.0.wait())
        };
        let probe = || remote.call(Call::Probe { is_leaving: false });
        let give_up_on_probes = async {
            meet().await.unwrap();
            for _ in 0..12 {
                let probes = futures::future::join_all((0..4).map(|_| probe()));
                assert!(tokio::time::timeout(Duration::from_millis(5), probes).await.is_err());
            }
            meet().await.unwrap();
            probe().await
        };
        let answers = tokio::join!(remote.call(Call::Ends(Vec::new())), give_up_on_probes);
        assert_eq!(answers, (Ok(Answer::Pinged), Ok(Answer::Pinged)));
    }

    struct HasSpans;

    #[async_trait]
    impl Node for HasSpans {
        async fn call(&self, _: Call) -> Result<Answer, CallError> {
            let pieces = b"a span ".repeat(1_000).into();
            Ok(Answer::Spans(crate::protocol::Spans { pieces, ..Default::default() }))
        }
    }

    #[tokio::test]
    async fn spans_are_compressed_just_on_their_way_to_another_zone() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, limits) = (listener.local_addr().unwrap().to_string(), CallLimits::COLLECTOR);
        let in_zone = |zone: &str| Credentials { store_id: 1, tls: None, zone: Some(zone.into()) };
        tokio::spawn(
            async move { serve(listener, Arc::new(HasSpans), &in_zone("a"), limits).await },
        );
        // Without a zone, the address decides.
        for (zone, sizes) in [("a", 7_000..7_001), ("b", 1..100), ("", 7_000..7_001)] {
            let (remote, call) =
                (Remote::new(&address, &in_zone(zone), limits).unwrap(), Call::Ends(Vec::new()));
            assert_eq!(remote.call(call.clone()).await, HasSpans.call(call.clone()).await);
            let channel = remote.link.lock().unwrap().channel.clone();
            let sent = WorkClient::new(channel).call(remote.request(&call)).await.unwrap();
            assert!(sizes.contains(&sent.into_inner().items.len()));
        }
    }
}
