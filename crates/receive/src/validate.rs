//! Checks that a collector will be able to index a request, before the request is acknowledged.

use etg_core::{Format, Malformed, SpanCounts};
use etg_log::{Compression, Request};

use crate::body::Payload;
use crate::decompress::{Decompressed, Decompressor, recompress};
use crate::pool::Pool;
use crate::refusal::Refusal;

const NOT_PROTOBUF: Refusal =
    Refusal::Malformed("the body is not an ExportTraceServiceRequest in protobuf");
const NOT_JSON: Refusal =
    Refusal::Malformed("the body is not an ExportTraceServiceRequest in OTLP JSON");

/// A request that a collector can index.
pub struct Valid {
    /// What to append to the log. It is always in protobuf.
    pub request: Request,
    pub spans: SpanCounts,
}

/// [`protobuf`] or [`json`].
pub type Validator = fn(Payload, usize, &mut Decompressor, &Pool) -> Result<Valid, Refusal>;

/// Validates a request in protobuf, which may take `bytes_max` after decompression.
pub fn protobuf(
    payload: Payload,
    bytes_max: usize,
    decompressor: &mut Decompressor,
    pool: &Pool,
) -> Result<Valid, Refusal> {
    let Payload { bytes, compression } = payload;
    let record = decompressor.decompress(&bytes, compression, bytes_max)?;
    let (spans, decompressed_bytes) = (count_protobuf(&record)?, record.len());
    let request = match record {
        Decompressed::Unportable(record) => {
            drop(bytes);
            let (body, compression) = recompress(record);
            Request { body: pool.adopt(body)?, compression, decompressed_bytes }
        }
        _ => Request { body: bytes, compression, decompressed_bytes },
    };
    Ok(Valid { request, spans })
}

/// Validates a request in JSON, which may take `bytes_max` after decompression, and converts it.
pub fn json(
    payload: Payload,
    bytes_max: usize,
    decompressor: &mut Decompressor,
    pool: &Pool,
) -> Result<Valid, Refusal> {
    let json = decompressor.decompress(&payload.bytes, payload.compression, bytes_max)?;
    // The conversion leaves out what it cannot read, so the spans that were sent are counted first.
    let sent = SpanCounts::of(Format::OtlpJson, &json).map_err(|it| refusal(it, NOT_JSON))?;
    let record = etg_otlp::request_from_json(&json);
    drop(json);
    drop(payload);
    let valid = count_protobuf(&record)?.valid;
    let invalid = (sent.valid + sent.invalid).saturating_sub(valid);
    let body = pool.adopt(record)?;
    let request = Request { decompressed_bytes: body.len(), body, compression: Compression::None };
    Ok(Valid { request, spans: SpanCounts { valid, invalid } })
}

fn count_protobuf(record: &[u8]) -> Result<SpanCounts, Refusal> {
    SpanCounts::of(Format::OtlpProto, record).map_err(|defect| refusal(defect, NOT_PROTOBUF))
}

fn refusal(defect: Malformed, malformed: Refusal) -> Refusal {
    match defect {
        Malformed::RecordTooLong => {
            Refusal::TooLarge { bytes_max: Format::OtlpProto.record_bytes_max() }
        }
        Malformed::RecordTooDense => Refusal::TooManySpans,
        _ => malformed,
    }
}
