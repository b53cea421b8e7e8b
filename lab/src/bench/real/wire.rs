//! The protocols in which a request is sent: OTLP over HTTP or gRPC, and Kafka's `Produce`.
//!
//! They are written out here because a client library would compress while it sends. This way a
//! body is compressed in advance, and sending it costs little more than the write to the socket.

use std::task::{self, Poll, Waker};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::{Buf, BufMut, Bytes};
use h2::client::SendRequest;
use libdeflater::{CompressionLvl, Compressor, Decompressor};
use prost::encoding::{decode_varint, encode_varint};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tonic::{Code, Status};
use tonic_types::StatusExt;

use crate::bench::broker::TOPIC;

/// A gRPC message begins with whether it is compressed, and its length in four bytes.
pub const GRPC_PREFIX_BYTES: usize = 5;

/// An SDK's export or a Collector's batch, ready to be sent.
pub struct Request {
    pub due: Duration,
    pub stream: usize,
    /// Its number in the crowd. Without one, the senders take turns.
    pub sender: Option<usize>,
    pub spans: u64,
    pub body: Bytes,
}

/// How an OTLP request becomes the body of what is sent. That also decides the protocol.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Packing {
    Plain,
    Gzip,
    /// The records of a Kafka batch, of which there is one, in gzip.
    KafkaRecord,
}

type Socket = BufReader<TcpStream>;

pub enum Connection {
    /// For HTTP/1.1 or Kafka, with one request at a time.
    Plain(Socket),
    Grpc(SendRequest<Bytes>),
}

/// Why a server did not take a request.
pub struct Refusal {
    pub reason: String,
    pub retry_after: Option<Duration>,
}

impl Packing {
    /// At level 6, which is the default of zlib and so of most SDKs.
    pub fn compressor() -> Compressor {
        Compressor::new(CompressionLvl::default())
    }

    pub fn pack(self, request: &[u8], compressor: &mut Compressor) -> Vec<u8> {
        let mut gzip = |plain: &[u8]| {
            let mut body = vec![0; compressor.gzip_compress_bound(plain.len())];
            let length = compressor.gzip_compress(plain, &mut body).expect("the bound leaves room");
            body[..length].to_vec()
        };
        match self {
            Self::Plain => request.to_vec(),
            Self::Gzip => gzip(request),
            Self::KafkaRecord => gzip(&kafka_record(request)),
        }
    }

    /// The OTLP request in `body`. The `buffer` only ever grows, so that it is not cleared each time.
    pub fn unpack<'a>(
        self,
        body: &'a [u8],
        decompressor: &mut Decompressor,
        buffer: &'a mut Vec<u8>,
    ) -> Result<&'a [u8]> {
        if self == Self::Plain {
            return Ok(body);
        }
        let length = u32::from_le_bytes(*body.last_chunk().context("no gzip trailer")?) as usize;
        buffer.resize(length.max(buffer.len()), 0);
        decompressor.gzip_decompress(body, buffer)?;
        let mut plain = &buffer[..length];
        if self == Self::KafkaRecord {
            decode_varint(&mut plain)?;
            plain.advance(KAFKA_RECORD_HEAD.len());
            let value_bytes = decode_varint(&mut plain)? / 2;
            plain = &plain[..value_bytes as usize];
        }
        Ok(plain)
    }
}

impl Connection {
    pub async fn open(address: &str, uses_grpc: bool) -> Result<Self> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        if !uses_grpc {
            return Ok(Self::Plain(Socket::new(socket)));
        }
        let (calls, driver) = h2::client::handshake(socket).await?;
        tokio::spawn(driver);
        Ok(Self::Grpc(calls))
    }

    /// Whether it can take a request, as far as is known without trying.
    pub fn is_open(&mut self) -> bool {
        let Self::Grpc(calls) = self else { return true };
        !matches!(
            calls.poll_ready(&mut task::Context::from_waker(Waker::noop())),
            Poll::Ready(Err(_))
        )
    }

    /// Sends `request` and reads the answer. `unix_time` is when it was due.
    pub async fn exchange(
        &mut self,
        packing: Packing,
        request: &Request,
        unix_time: Duration,
    ) -> Result<Option<Refusal>> {
        let connection = match self {
            Self::Plain(socket) => socket,
            Self::Grpc(calls) => return call_export(calls.clone(), packing, &request.body).await,
        };
        if packing == Packing::KafkaRecord {
            connection.write_all(&produce_request(request, unix_time)).await?;
            return read_produce_response(connection).await;
        }
        let encoding = if packing == Packing::Gzip { "content-encoding: gzip\r\n" } else { "" };
        let head = format!(
            "POST /v1/traces HTTP/1.1\r\nhost: 127.0.0.1\r\ncontent-type: application/x-protobuf\r\n\
             {encoding}content-length: {}\r\n\r\n",
            request.body.len()
        );
        connection.write_all_buf(&mut Buf::chain(head.as_bytes(), &request.body[..])).await?;
        read_http_response(connection).await
    }
}

async fn call_export(
    calls: SendRequest<Bytes>,
    packing: Packing,
    body: &Bytes,
) -> Result<Option<Refusal>> {
    let head = http::Request::post(
        "http://127.0.0.1/opentelemetry.proto.collector.trace.v1.TraceService/Export",
    )
    .header("content-type", "application/grpc")
    .header("te", "trailers")
    .header("grpc-encoding", "gzip");
    let (response, mut message) = calls.ready().await?.send_request(head.body(())?, false)?;
    let mut prefix = vec![u8::from(packing == Packing::Gzip)];
    prefix.put_u32(body.len() as u32);
    // A refusal can end the call before this, and the response then says why.
    _ = message
        .send_data(prefix.into(), false)
        .and_then(|()| message.send_data(body.clone(), true));
    let (head, mut reply) = response.await?.into_parts();
    let status = match Status::from_header_map(&head.headers) {
        Some(status) => status,
        None => {
            while let Some(data) = reply.data().await {
                reply.flow_control().release_capacity(data?.len())?;
            }
            let trailers = reply.trailers().await?.unwrap_or_default();
            Status::from_header_map(&trailers).context("the reply has no status")?
        }
    };
    Ok((status.code() != Code::Ok).then(|| Refusal {
        reason: format!("{:?} {}", status.code(), status.message()),
        retry_after: status.get_details_retry_info().and_then(|info| info.retry_delay),
    }))
}

async fn read_http_response(connection: &mut Socket) -> Result<Option<Refusal>> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        if connection.read_line(&mut head).await? == 0 {
            bail!("the connection was closed");
        }
    }
    let number = |wanted: &str| {
        let mut headers = head.lines().filter_map(|line| line.split_once(':'));
        headers.find(|(name, _)| name.eq_ignore_ascii_case(wanted))?.1.trim().parse::<u64>().ok()
    };
    let mut body = vec![0; number("content-length").unwrap_or(0) as usize];
    connection.read_exact(&mut body).await?;
    let status = head.split(' ').nth(1).unwrap_or_default();
    Ok((status != "200").then(|| {
        // The body is a protobuf message, most of which is a sentence.
        let text =
            body.iter().filter(|byte| matches!(byte, b' '..=b'~')).map(|&byte| char::from(byte));
        let reason = format!("{status} {}", String::from_iter(text));
        Refusal { reason, retry_after: number("retry-after").map(Duration::from_secs) }
    }))
}

/// No attributes, the batch's own timestamp and offset, and no key. Kafka's varints are in zigzag
/// encoding, in which 1 stands for -1 and a length is doubled.
const KAFKA_RECORD_HEAD: [u8; 4] = [0, 0, 0, 1];

fn kafka_record(value: &[u8]) -> Vec<u8> {
    let mut head = KAFKA_RECORD_HEAD.to_vec();
    encode_varint(2 * value.len() as u64, &mut head);
    let no_headers = [0];
    let mut length = Vec::new();
    encode_varint(2 * (head.len() + value.len() + no_headers.len()) as u64, &mut length);
    [&length, &head, value, &no_headers].concat()
}

/// Version 3 of `Produce`, with one batch in version 2 of the message format.
fn produce_request(request: &Request, unix_time: Duration) -> Vec<u8> {
    let mut checked = Vec::with_capacity(40 + request.body.len());
    checked.put_i16(1); // Attributes: gzip.
    checked.put_i32(0); // The last record's offset within the batch.
    checked.put_u64(unix_time.as_millis() as u64); // The first timestamp.
    checked.put_u64(unix_time.as_millis() as u64); // The highest.
    checked.put_bytes(0xff, 8 + 2 + 4); // No producer ID, epoch or sequence number.
    checked.put_i32(1); // Records.
    checked.put_slice(&request.body);

    let mut head = Vec::new();
    head.put_i16(0); // The API.
    head.put_i16(3); // Its version.
    head.put_i32(0); // The correlation ID.
    head.put_i16(0); // An empty client ID.
    head.put_i16(-1); // No transaction.
    head.put_i16(-1); // acks=all.
    head.put_i32(30_000); // The timeout in milliseconds.
    head.put_i32(1); // Topics.
    head.put_i16(TOPIC.len() as i16);
    head.put_slice(TOPIC.as_bytes());
    head.put_i32(1); // Partitions.
    head.put_i32(request.stream as i32);
    head.put_i32(21 + checked.len() as i32); // The size of the batch, which begins here.
    head.put_i64(0); // Its offset.
    head.put_i32(9 + checked.len() as i32); // The size of its rest.
    head.put_i32(-1); // No leader epoch.
    head.put_i8(2); // The message format.
    head.put_u32(crc32c::crc32c(&checked));
    [&((head.len() + checked.len()) as u32).to_be_bytes()[..], &head, &checked].concat()
}

async fn read_produce_response(connection: &mut Socket) -> Result<Option<Refusal>> {
    let mut response = vec![0; connection.read_u32().await? as usize];
    connection.read_exact(&mut response).await?;
    // It follows the correlation ID, one topic with its name, and one partition with its number.
    let mut error = response.get(4 + 4 + 2 + TOPIC.len() + 4 + 4..).context("a short response")?;
    let code = error.try_get_i16()?;
    Ok((code != 0).then(|| Refusal { reason: format!("Kafka's error {code}"), retry_after: None }))
}
