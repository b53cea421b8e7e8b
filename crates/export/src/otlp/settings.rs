//! What the user says about an export.

use super::client::Client;
use super::target::Target;
use crate::{ExportError, Selection};

/// Where and how to export.
pub struct Settings {
    /// The receiver.
    pub target: Target,
    /// Which traces to send.
    pub selection: Selection,
    /// The name under which the checkpoint is kept in the store.
    pub name: String,
    /// Whether the user has chosen the name, and so says that its checkpoint is this export's. Otherwise a
    /// checkpoint that was saved for another target is refused.
    pub is_name_chosen: bool,
    /// The user says that the target is the backend to which the name's checkpoint belongs, however it differs.
    pub is_same_backend: bool,
    /// The export is divided into at least so many shares, which must be a power of two.
    pub shares: crate::Sharing,
    /// The maximum size of a request. It is lowered for a while if the receiver takes only smaller ones.
    pub request_bytes_max: usize,
    /// Whether to stop when the receiver calls spans invalid, instead of recording that and continuing.
    pub stops_on_rejection: bool,
}

impl Settings {
    /// Fails if no export could start with these settings.
    pub fn check(&self) -> Result<(), ExportError> {
        Client::new(&self.target).map(drop)
    }

    /// Fails unless this export may go on from a checkpoint that was saved for another target.
    pub(super) fn allow_takeover(&self) -> Result<(), ExportError> {
        let name = &self.name;
        match self.is_name_chosen || self.is_same_backend {
            true => Ok(()),
            false => Err(ExportError::Refused(format!(
                "the checkpoint {name} belongs to an export with another URL, other headers or another \
                 client certificate; give `--name {name}` to go on from it, or another --name to send every trace"
            ))),
        }
    }
}
