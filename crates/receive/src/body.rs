//! Reads the body of a request into the pool, and removes gRPC's framing.

use std::time::Duration;

use bytes::{Buf, Bytes};
use http_body_util::BodyExt;
use hyper::body::Body;
use tokio::time::timeout;

use crate::pool::Pool;
use crate::refusal::Refusal;
use crate::route::{Encoding, Protocol};
use crate::uploading::Uploading;

/// How long a client has to send a body. SDKs give up on a whole export after 10 s.
const UPLOAD_TIME_MAX: Duration = Duration::from_secs(30);
/// How long the rest of an unwanted body is read before the reply is sent all the same.
const DISCARD_TIME_MAX: Duration = Duration::from_secs(2);
/// A gRPC message follows one byte that says whether it is compressed, and four with its length.
const GRPC_PREFIX_BYTES: usize = 5;
const WRONG_LENGTH: Refusal =
    Refusal::Malformed("the body must be exactly one message of the announced length");

/// A request's message as it was sent, and how it is compressed.
#[derive(Clone)]
pub struct Payload {
    pub bytes: Bytes,
    pub encoding: Encoding,
}

/// Where a body is read to.
pub struct Destination<'a, 'b> {
    pub pool: &'a Pool,
    /// The size of the largest body that is taken.
    pub bytes_max: usize,
    /// It is told of the upload's progress.
    pub uploading: &'a mut Uploading<'b>,
}

/// Reads the message in `body`. The headers named `encoding`.
pub async fn read(
    body: &mut (impl Body<Data = Bytes> + Unpin),
    protocol: Protocol,
    encoding: Encoding,
    mut destination: Destination<'_, '_>,
) -> Result<Payload, Refusal> {
    let read = async {
        if protocol == Protocol::Grpc {
            return read_grpc_message(body, encoding, &mut destination).await;
        }
        let announced_bytes = body.size_hint().exact();
        let bytes = read_rest(body, Bytes::new(), announced_bytes, &mut destination).await?;
        Ok(Payload { bytes, encoding })
    };
    let payload = timeout(UPLOAD_TIME_MAX, read).await.unwrap_or(Err(Refusal::Incomplete));
    destination.uploading.is_settled = !matches!(payload, Err(Refusal::Incomplete));
    payload
}

/// Reads and drops what is left of `body`, and returns whether it has got to the end.
///
/// Many clients read the reply only after they have written the whole request. If the connection
/// were closed before that, they would see a broken pipe instead of the reason for the refusal.
pub async fn discard(body: &mut (impl Body<Data = Bytes> + Unpin)) -> bool {
    let discard = async {
        while next_data(body).await?.is_some() {}
        Ok::<_, Refusal>(())
    };
    timeout(DISCARD_TIME_MAX, discard).await == Ok(Ok(()))
}

async fn read_grpc_message(
    body: &mut (impl Body<Data = Bytes> + Unpin),
    encoding: Encoding,
    destination: &mut Destination<'_, '_>,
) -> Result<Payload, Refusal> {
    let (mut prefix, mut data) = ([0; GRPC_PREFIX_BYTES], Bytes::new());
    for byte in &mut prefix {
        while data.is_empty() {
            data = next_data(body).await?.ok_or(WRONG_LENGTH)?;
        }
        *byte = data.get_u8();
    }
    let [is_compressed, length @ ..] = prefix;
    let encoding = match is_compressed {
        0 => Encoding::Identity,
        1 if encoding != Encoding::Identity => encoding,
        _ => return Err(Refusal::Malformed("the message is compressed, without grpc-encoding")),
    };
    let length = u32::from_be_bytes(length);
    let bytes = read_rest(body, data, Some(length.into()), destination).await?;
    Ok(Payload { bytes, encoding })
}

/// Returns `first`, followed by the rest of `body`.
async fn read_rest(
    body: &mut (impl Body<Data = Bytes> + Unpin),
    first: Bytes,
    announced_bytes: Option<u64>,
    destination: &mut Destination<'_, '_>,
) -> Result<Bytes, Refusal> {
    let Destination { pool, bytes_max, ref mut uploading } = *destination;
    uploading.announced_bytes = announced_bytes;
    if announced_bytes.is_some_and(|bytes| bytes > bytes_max as u64) {
        return Err(Refusal::TooLarge { bytes_max });
    }
    let mut upload = pool.upload(announced_bytes.map(|bytes| bytes as usize));
    upload.extend(&first, bytes_max)?;
    let mut received_bytes = first.len();
    if received_bytes > 0 {
        uploading.record_received(received_bytes);
    }
    // It shares the connection's read buffer, which could not be reused or freed otherwise.
    drop(first);
    loop {
        let data = match next_data(body).await {
            Ok(Some(data)) => data,
            Ok(None) => break,
            // The sender has given up, but only after the last byte. Storing its request spares traces the wait for a retry.
            Err(_) if announced_bytes == Some(received_bytes as u64) => break,
            Err(refusal) => return Err(refusal),
        };
        upload.extend(&data, bytes_max).inspect_err(|_| uploading.is_evicted = true)?;
        uploading.record_received(data.len());
        received_bytes += data.len();
    }
    let bytes = upload.finish().inspect_err(|_| uploading.is_evicted = true)?;
    if announced_bytes.is_some_and(|announced| announced != bytes.len() as u64) {
        return Err(WRONG_LENGTH);
    }
    Ok(bytes)
}

async fn next_data(body: &mut (impl Body<Data = Bytes> + Unpin)) -> Result<Option<Bytes>, Refusal> {
    match body.frame().await {
        None => Ok(None),
        // The only other kind of frame holds trailers, which mean nothing in a request.
        Some(Ok(frame)) => Ok(Some(frame.into_data().unwrap_or_default())),
        Some(Err(_)) => Err(Refusal::Incomplete),
    }
}
