//! OTLP requests with the times at which they entered the streams.
//!
//! A **timed capture** is a file of one zstd frame. Each request in it is 8 bytes with its arrival in
//! microseconds since 1970, 4 bytes with its length, both big-endian, and then an
//! `ExportTraceServiceRequest` in protobuf. Requests are in order of arrival.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::trace::v1::Span;
use prost::Message;

/// The time since 1970, which is what arrivals are measured in.
pub fn now() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().expect("the clock is set")
}

/// One OTLP request, and when it entered the streams.
#[derive(Clone, Debug, PartialEq)]
pub struct Batch {
    pub arrival: Duration,
    pub request: ExportTraceServiceRequest,
}

/// All spans of a request.
pub fn spans_of(request: &ExportTraceServiceRequest) -> impl Iterator<Item = &Span> {
    let scopes = request.resource_spans.iter().flat_map(|resource| &resource.scope_spans);
    scopes.flat_map(|scope| &scope.spans)
}

/// Reads a timed capture.
pub fn read(path: &Path) -> Result<Vec<Batch>> {
    read_batches(path, |rest| {
        let arrival = Duration::from_micros(u64::from_be_bytes(take(rest)?));
        Ok(Batch { arrival, request: take_request(rest)? })
    })
}

/// Reads a capture that has only lengths and requests, and estimates the arrivals: a request came no
/// earlier than the last of its spans ended, and no earlier than the request before it.
pub fn read_untimed(path: &Path) -> Result<Vec<Batch>> {
    let mut arrival = Duration::ZERO;
    read_batches(path, |rest| {
        let request = take_request(rest)?;
        let ends = spans_of(&request).map(|span| Duration::from_nanos(span.end_time_unix_nano));
        arrival = ends.fold(arrival, Duration::max);
        Ok(Batch { arrival, request })
    })
}

/// Writes a timed capture.
pub fn write(path: &Path, batches: &[Batch]) -> Result<()> {
    let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
    let mut output = zstd::Encoder::new(file, 9)?;
    for batch in batches {
        output.write_all(&u64::try_from(batch.arrival.as_micros())?.to_be_bytes())?;
        output.write_all(&with_length(&batch.request)?)?;
    }
    output.finish()?;
    Ok(())
}

/// A request after its length, which is also how `etg` reads OTLP from files.
pub fn with_length(request: &ExportTraceServiceRequest) -> Result<Vec<u8>> {
    let mut bytes = u32::try_from(request.encoded_len())?.to_be_bytes().to_vec();
    request.encode(&mut bytes)?;
    Ok(bytes)
}

fn read_batches(
    path: &Path,
    mut take_batch: impl FnMut(&mut &[u8]) -> Result<Batch>,
) -> Result<Vec<Batch>> {
    let bytes = File::open(path).and_then(zstd::decode_all);
    let bytes = bytes.with_context(|| format!("cannot read the capture {}", path.display()))?;
    let (mut rest, mut batches) = (&bytes[..], Vec::new());
    while !rest.is_empty() {
        let context = || format!("request {} of {} is malformed", batches.len(), path.display());
        batches.push(take_batch(&mut rest).with_context(context)?);
    }
    ensure!(!batches.is_empty(), "the capture {} is empty", path.display());
    batches.sort_by_key(|batch| batch.arrival);
    Ok(batches)
}

fn take<const BYTES: usize>(rest: &mut &[u8]) -> Result<[u8; BYTES]> {
    Ok(rest.split_off(..BYTES).context("it is cut short")?.try_into()?)
}

/// Takes a request, with the length before it, from the start of `rest`.
pub fn take_request(rest: &mut &[u8]) -> Result<ExportTraceServiceRequest> {
    let length = u32::from_be_bytes(take(rest)?) as usize;
    Ok(Message::decode(rest.split_off(..length).context("it is cut short")?)?)
}

#[cfg(test)]
mod tests {
    use opentelemetry_proto::tonic::trace::v1::ResourceSpans;

    use super::*;

    #[test]
    fn a_capture_is_arrivals_lengths_and_requests_and_reads_back() {
        let request = ExportTraceServiceRequest { resource_spans: vec![ResourceSpans::default()] };
        let batches = [Batch { arrival: Duration::from_micros(258), request }];
        let file = tempfile::NamedTempFile::new().unwrap();
        write(file.path(), &batches).unwrap();
        let bytes = zstd::decode_all(file.reopen().unwrap()).unwrap();
        assert_eq!(bytes, [0, 0, 0, 0, 0, 0, 1, 2, 0, 0, 0, 2, 0x0a, 0]);
        assert_eq!(read(file.path()).unwrap(), batches);
    }
}
