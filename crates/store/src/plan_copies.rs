//! Each plan carries a copy of the plan before it, so that the loss of one plan costs nothing.
//!
//! The copy is an attachment to the object, and so takes no request. It has the earlier plan's checksum, by which parts
//! name that plan, and its compressed content without its own attachment.

use std::collections::BTreeMap;
use std::sync::Mutex;

use etg_core::WindowId;

use crate::envelope::Envelope;

/// A larger plan gets no copy, as whoever reads plans would need memory for that.
pub(crate) const COPY_BYTES_MAX: usize = 256 << 10;
/// A write that is repeated needs the same copy, although its own plan may have been read meanwhile.
const KEPT: usize = 2;

/// The copies of the newest plans that a node has read or written.
#[derive(Debug, Default)]
pub(crate) struct PlanCopies(Mutex<BTreeMap<WindowId, Vec<u8>>>);

impl PlanCopies {
    pub fn note(&self, window: WindowId, checksum: u64, object: &Envelope) {
        let (copies, (_, frames)) = (&mut *self.0.lock().unwrap(), object.frames());
        let is_new = copies.last_key_value().is_none_or(|(&newest, _)| newest < window);
        if is_new && frames.len() <= COPY_BYTES_MAX {
            copies.insert(window, [&checksum.to_le_bytes(), frames].concat());
        }
        if copies.len() > KEPT {
            copies.pop_first();
        }
    }

    /// The copy that the plan of `window` is to carry. It is empty if there is none.
    pub fn carried_by(&self, window: WindowId) -> Vec<u8> {
        let copies = self.0.lock().unwrap();
        let copy = window.0.checked_sub(1).and_then(|before| copies.get(&WindowId(before)));
        copy.cloned().unwrap_or_default()
    }
}

/// The checksum and the compressed content of the plan before the one in `object`, if that has a copy.
pub(crate) fn copy_in(object: &Envelope) -> Option<(u64, &[u8])> {
    let (checksum, frames) = object.frames().0.split_first_chunk()?;
    Some((u64::from_le_bytes(*checksum), frames))
}
