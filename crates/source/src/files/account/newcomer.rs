//! What an account has found, and has yet to place.

use etg_core::FileId;

use crate::files::facts::Seen;

/// Some bytes of a file that need a place.
pub struct Newcomer {
    /// The name under which they were written.
    pub family: String,
    pub is_rotated: bool,
    pub seen: Seen,
    /// The file and the byte from which it is new, if it was read before.
    pub known: Option<(FileId, u64)>,
}
