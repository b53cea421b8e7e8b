//! The ways in which a session can fail.

use etg_store::StoreError;
use rdkafka::error::KafkaError;

use crate::ExportError;

/// Why a session ended early. After a failure that is not `Fatal`, the exporter starts another.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Kafka(#[from] KafkaError),
    #[error("{0}")]
    NotReady(String),
    #[error("a commit was sent twice")]
    CommitRepeated,
    #[error(transparent)]
    Fatal(#[from] ExportError),
}

impl From<StoreError> for Failure {
    fn from(error: StoreError) -> Self {
        Self::Fatal(error.into())
    }
}
