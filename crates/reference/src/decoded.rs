//! The fields of an OTLP span that the reference decodes.

/// An OTLP span, as both encodings decode it.
pub struct Decoded<'a> {
    pub bytes: &'a [u8],
    /// In hex.
    pub trace_id: String,
    pub start_ns: u64,
    pub status_code: i32,
    pub attributes: Vec<(Vec<u8>, Value)>,
}

pub(crate) enum Value {
    Text(Vec<u8>),
    Bool(bool),
    Integer(i64),
}
