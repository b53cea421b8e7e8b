//! The services that have buckets.

/// Who serves a bucket. As text, it is the scheme of the bucket's URL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString)]
pub enum Provider {
    /// Amazon S3, or a server that speaks its protocol.
    #[strum(serialize = "s3")]
    S3,
    /// Google Cloud Storage.
    #[strum(serialize = "gs")]
    Google,
    /// Azure Blob Storage, whose containers are buckets.
    #[strum(serialize = "az")]
    Azure,
}
