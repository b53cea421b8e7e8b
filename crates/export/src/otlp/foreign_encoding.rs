//! Makes a gRPC reply readable whose encoding the exporter has not offered.
//!
//! A server should compress its reply only in an encoding that the request lists, but some use a fixed one. The gRPC client
//! would take such a reply for a refusal, although the backend has the spans.

use std::io::Read;

use bytes::Bytes;
use http::Response;
use http_body_util::{BodyExt, Full, Limited};
use tonic::Status;
use tonic::body::Body;
use tracing::warn;

use super::http::ANSWER_BYTES_MAX;

const ENCODING: &str = "grpc-encoding";
const OFFERED: [&str; 4] = ["identity", "gzip", "deflate", "zstd"];

/// The `reply` in an encoding that the gRPC client reads. If the message cannot be decompressed, it is replaced by an empty
/// message, so that the reply's status alone decides.
pub async fn readable(reply: Response<Body>) -> Result<Response<Body>, Status> {
    let (mut head, body) = reply.into_parts();
    let encoding = head.headers.get(ENCODING).filter(|it| OFFERED.iter().all(|name| it != name));
    let Some(encoding) = encoding.cloned() else { return Ok(Response::from_parts(head, body)) };
    head.headers.remove(ENCODING);
    let body = Body::new(Limited::new(body, ANSWER_BYTES_MAX));
    let collected = body.collect().await?;
    let (trailers, mut frame) = (collected.trailers().cloned(), collected.to_bytes());
    if let [1, _, _, _, _, compressed @ ..] = &frame[..] {
        let message = (encoding == "snappy").then(|| unsnap(compressed)).flatten();
        let message = message.unwrap_or_else(|| {
            warn!("the receiver's reply in {encoding:?} cannot be read, so only its status counts");
            Vec::new()
        });
        frame = Bytes::from([&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat());
    }
    let body = Full::new(frame).with_trailers(async { trailers.map(Ok) });
    Ok(Response::from_parts(head, Body::new(body)))
}

/// gRPC uses snappy's framed format.
fn unsnap(compressed: &[u8]) -> Option<Vec<u8>> {
    let mut message = Vec::new();
    let mut decoder = snap::read::FrameDecoder::new(compressed).take(ANSWER_BYTES_MAX as u64);
    decoder.read_to_end(&mut message).ok().map(|_| message)
}
