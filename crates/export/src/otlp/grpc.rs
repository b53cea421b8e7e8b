//! OTLP over gRPC. Messages are sent as raw bytes, so that unknown fields are preserved.

use std::error::Error;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::stream;
use http::HeaderMap;
use http::uri::PathAndQuery;
use http_body::Frame;
use http_body_util::StreamBody;
use tonic::body::Body;
use tonic::client::Grpc;
use tonic::codec::{Codec, CompressionEncoding, DecodeBuf, Decoder, EncodeBuf, Encoder};
use tonic::metadata::MetadataMap;
use tonic::transport::{self, Certificate, Channel, ClientTlsConfig, Endpoint, Identity};
use tonic::{Code, Extensions, Request, Status};
use tonic_types::StatusExt;
use tower::ServiceExt;

use super::Target;
use super::foreign_encoding::readable;
use super::http::gzip;
use super::outcome::{Outcome, mentions_size_limit};
use super::target::USER_AGENT;

const METHOD: &str = "/opentelemetry.proto.collector.trace.v1.TraceService/Export";
/// A server may compress its replies, however the request was sent.
const REPLY_ENCODINGS: [CompressionEncoding; 3] =
    [CompressionEncoding::Gzip, CompressionEncoding::Deflate, CompressionEncoding::Zstd];

#[derive(Clone)]
pub struct Client {
    endpoint: Endpoint,
    /// At first it is that for traces.
    pub method: &'static str,
    channel: Option<Channel>,
    headers: HeaderMap,
    timeout: Duration,
    is_gzipped: bool,
}

impl Client {
    pub fn new(target: &Target) -> Result<Self, transport::Error> {
        let mut endpoint = Endpoint::from_shared(target.endpoint.clone())?
            .user_agent(USER_AGENT)?
            .connect_timeout(target.connect_timeout());
        if endpoint.uri().scheme_str() == Some("https") {
            let mut tls = match &target.authority_pem {
                Some(pem) => ClientTlsConfig::new().ca_certificate(Certificate::from_pem(pem)),
                None => ClientTlsConfig::new().with_native_roots(),
            };
            if let Some((certificate, key)) = &target.identity_pem {
                tls = tls.identity(Identity::from_pem(certificate, key));
            }
            endpoint = endpoint.tls_config(tls)?;
        }
        Ok(Self {
            endpoint,
            method: METHOD,
            channel: None,
            headers: target.headers.clone(),
            timeout: target.timeout,
            is_gzipped: target.is_gzipped,
        })
    }

    /// Its connection, which later clones share.
    pub fn channel(&mut self) -> &Channel {
        self.channel.get_or_insert_with(|| self.endpoint.connect_lazy())
    }

    /// Makes the next request open a new connection.
    pub fn disconnect(&mut self) {
        self.channel = None;
    }

    pub async fn send(&mut self, body: Bytes, further: HeaderMap) -> Outcome {
        let channel = self.channel().clone();
        // The client is given an empty message, whose body is then replaced. It would copy a real one, and compress it slowly.
        let message = if self.is_gzipped { gzip(&body).into() } else { body };
        let prefix =
            [&[u8::from(self.is_gzipped)][..], &(message.len() as u32).to_be_bytes()[..]].concat();
        let frames = [prefix.into(), message];
        let service = channel.map_request(move |request: http::Request<Body>| {
            let frames = frames.clone().map(|it| Ok::<_, Status>(Frame::data(it)));
            request.map(|_| Body::new(StreamBody::new(stream::iter(frames))))
        });
        let service = service.map_err(|error: transport::Error| Status::from_error(error.into()));
        let mut grpc = Grpc::new(service.and_then(readable));
        if self.is_gzipped {
            grpc = grpc.send_compressed(CompressionEncoding::Gzip);
        }
        let mut grpc = REPLY_ENCODINGS.into_iter().fold(grpc, Grpc::accept_compressed);
        let mut headers = self.headers.clone();
        headers.extend(further);
        let request =
            Request::from_parts(MetadataMap::from_headers(headers), Extensions::new(), ());
        let call = async {
            grpc.ready().await?;
            grpc.unary(request, PathAndQuery::from_static(self.method), AsBytes).await
        };
        match tokio::time::timeout(self.timeout, call).await {
            Ok(Ok(response)) => Outcome::of_success(response.get_ref(), true),
            Ok(Err(status)) => outcome_of(&status),
            Err(elapsed) => {
                // The connection may have died silently, so the next request opens a new one.
                self.disconnect();
                Outcome::unanswered(&elapsed)
            }
        }
    }
}

fn outcome_of(status: &Status) -> Outcome {
    // A status has a source only if the client made it up, that is, if the server never responded.
    if let Some(cause) = status.source() {
        return match std::iter::successors(Some(cause), |&it| it.source()).any(is_not_http2) {
            true => Outcome::Foreign(
                "with something that is not gRPC; check the port, or give --protocol http".into(),
            ),
            false => Outcome::unanswered(cause),
        };
    }
    let reason = format!("{:?}: {}", status.code(), status.message());
    let hint = status.get_details_retry_info().map(|info| info.retry_delay.unwrap_or_default());
    match (status.code(), hint) {
        (Code::ResourceExhausted | Code::OutOfRange, None) if mentions_size_limit(&reason) => {
            Outcome::TooLarge(reason)
        }
        (Code::ResourceExhausted, Some(_))
        | (Code::Cancelled | Code::DeadlineExceeded | Code::Aborted, _)
        | (Code::OutOfRange | Code::Unavailable | Code::DataLoss, _) => {
            Outcome::Retry { after: hint.unwrap_or_default(), reason }
        }
        (Code::InvalidArgument, _) => Outcome::Invalid(reason),
        (Code::Unknown | Code::Internal | Code::FailedPrecondition, _)
        | (Code::AlreadyExists | Code::ResourceExhausted, _) => Outcome::Failed(reason),
        (Code::PermissionDenied, _) => Outcome::Forbidden(reason),
        _ => Outcome::Refused(reason),
    }
}

/// Whether the server has answered in another protocol. Read as a frame's header, a text such as `HTTP/1.1` has an impossible length.
fn is_not_http2(error: &(dyn Error + 'static)) -> bool {
    let error = error.downcast_ref::<h2::Error>();
    error.is_some_and(|it| it.is_library() && it.reason() == Some(h2::Reason::FRAME_SIZE_ERROR))
}

struct AsBytes;

impl Codec for AsBytes {
    type Encode = ();
    type Decode = Bytes;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for AsBytes {
    type Item = ();
    type Error = Status;

    fn encode(&mut self, (): (), _: &mut EncodeBuf<'_>) -> Result<(), Status> {
        Ok(())
    }
}

impl Decoder for AsBytes {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(buffer.copy_to_bytes(buffer.remaining())))
    }
}
