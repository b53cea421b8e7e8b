//! Checks that a collector will be able to index a request, before the request is acknowledged.

use etg_core::{Format, Malformed, SpanCounts};
use etg_log::{Compression, Request};
use etg_otlp::{InvalidValue, JsonError};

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
    /// How many of its spans are valid.
    pub spans: usize,
    pub rejected: Rejected,
}

/// The spans of an accepted request that will never be output.
#[derive(Default)]
pub struct Rejected {
    pub spans: usize,
    /// The first value in JSON for which one of them was rejected.
    invalid_value: Option<InvalidValue>,
}

impl Rejected {
    /// What the sender is told.
    pub fn reason(&self) -> String {
        match self.invalid_value {
            Some(value) => format!("a span is rejected if it is not valid OTLP JSON: {value}"),
            None => {
                "a span is rejected if its trace ID is zero or not 16 bytes long (32 hex digits in \
                     JSON), or if it cannot be decoded"
                    .into()
            }
        }
    }
}

impl Valid {
    fn new(request: Request, counts: SpanCounts, invalid_value: Option<InvalidValue>) -> Self {
        Self {
            request,
            spans: counts.valid,
            rejected: Rejected { spans: counts.invalid, invalid_value },
        }
    }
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
    Ok(Valid::new(request, spans, None))
}

/// Validates a request in JSON, which may take `bytes_max` after decompression, and converts it.
pub fn json(
    payload: Payload,
    bytes_max: usize,
    decompressor: &mut Decompressor,
    pool: &Pool,
) -> Result<Valid, Refusal> {
    let json = decompressor.decompress(&payload.bytes, payload.compression, bytes_max)?;
    let (record, invalid_value) =
        etg_otlp::request_from_json(&json).map_err(|error| match error {
            JsonError::Syntax => NOT_JSON,
            JsonError::OutsideSpans(value) => Refusal::InvalidValue(value),
        })?;
    drop(json);
    drop(payload);
    let spans = count_protobuf(&record)?;
    let body = pool.adopt(record)?;
    let request = Request { decompressed_bytes: body.len(), body, compression: Compression::None };
    Ok(Valid::new(request, spans, invalid_value))
}

fn count_protobuf(record: &[u8]) -> Result<SpanCounts, Refusal> {
    SpanCounts::of(Format::OtlpProto, record).map_err(|defect| match defect {
        Malformed::RecordTooLong => {
            Refusal::TooLarge { bytes_max: Format::OtlpProto.record_bytes_max() }
        }
        Malformed::RecordTooDense => Refusal::TooManySpans,
        Malformed::RecordExpandsTooMuch => Refusal::TooLargeExpanded,
        _ => NOT_PROTOBUF,
    })
}
