//! The fields of an OTLP span that the reference decodes.

/// The children of a message, and the runs of other bytes between them.
pub type Pieces<'a> = (Vec<&'a [u8]>, Vec<Vec<u8>>);

/// An OTLP span, as both encodings decode it.
pub struct Decoded<'a> {
    pub bytes: &'a [u8],
    /// In hex.
    pub trace_id: String,
    pub start_ns: u64,
    pub status_code: i32,
    pub attributes: Vec<(Vec<u8>, Value)>,
}

#[derive(Clone)]
pub(crate) enum Value {
    Text(Vec<u8>),
    Bool(bool),
    Integer(i64),
    Double(f64),
}
