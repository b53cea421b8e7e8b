//! Follows the dynamic table in which an HTTP/2 client keeps headers, so that a replay can fill it again.
//!
//! Our settings give that table a size of 0. But a client may send requests before it has seen them, and some
//! ignore them, such as gRPC for Java with OkHttp. So the instructions that have added entries are recorded, up to
//! a limit. Nothing is decoded here, and the library checks every byte. The terms are those of RFC 7541.

/// The instruction that empties the table and sets its size to 0.
const DISABLE: u8 = 0x20;
/// The field `:status: 200`, which makes any request malformed.
const STATUS: u8 = 0x88;
/// The limit on the record, in which each entry counts as larger than it is. That bounds the work of a replay.
const RECORD_BYTES_MAX: usize = 2 << 10;
const ENTRY_OVERHEAD_BYTES: usize = 32;

pub enum HeaderTable {
    /// It has its initial size, and these instructions have filled it.
    Recorded { instructions: Vec<u8>, entries: usize },
    /// The client has set its size to 0.
    Disabled,
    /// Only the library knows it.
    Unknown,
}

impl Default for HeaderTable {
    fn default() -> Self {
        Self::Recorded { instructions: Vec::new(), entries: 0 }
    }
}

impl HeaderTable {
    /// Takes in a block of headers, or the start of one.
    pub fn observe(&mut self, block: &[u8], is_whole: bool) {
        if self.follow(block, is_whole).is_none() {
            *self = Self::Unknown;
        }
    }

    /// The headers of a malformed request that restores the table, unless that is unknown.
    pub fn replay(&self) -> Vec<u8> {
        match self {
            Self::Recorded { instructions, .. } => [&[STATUS], &instructions[..]].concat(),
            Self::Disabled | Self::Unknown => vec![DISABLE],
        }
    }

    fn follow(&mut self, mut block: &[u8], is_whole: bool) -> Option<()> {
        while let Some((&first, rest)) = block.split_first() {
            match (first, &mut *self) {
                (DISABLE, _) => (*self, block) = (Self::Disabled, rest),
                // Any other size.
                (0x21..0x40, _) => return None,
                // The size can change only at the start of a block.
                (_, Self::Disabled | Self::Unknown) => return Some(()),
                // A literal field that is added to the table.
                (0x40..0x80, Self::Recorded { instructions, entries }) => {
                    instructions.extend(take_literal(&mut block, 6)?);
                    *entries += 1;
                    if instructions.len() + *entries * ENTRY_OVERHEAD_BYTES > RECORD_BYTES_MAX {
                        return None;
                    }
                }
                // A literal field that is not added, and an indexed field.
                (..0x20, _) => _ = take_literal(&mut block, 4)?,
                (0x80.., _) => _ = take_integer(&mut block, 7)?,
            }
        }
        is_whole.then_some(())
    }
}

/// Removes a literal field from the start of `block`, and returns it.
fn take_literal<'a>(block: &mut &'a [u8], prefix_bits: u32) -> Option<&'a [u8]> {
    let start = *block;
    let has_name = take_integer(block, prefix_bits)? == 0;
    for _string in 0..1 + usize::from(has_name) {
        let length = take_integer(block, 7)?;
        block.split_off(..length)?;
    }
    Some(&start[..start.len() - block.len()])
}

fn take_integer(block: &mut &[u8], prefix_bits: u32) -> Option<usize> {
    let prefix_max = (1 << prefix_bits) - 1;
    let mut integer = usize::from(*block.split_off_first()?) & prefix_max;
    if integer < prefix_max {
        return Some(integer);
    }
    for shift in [0, 7, 14] {
        let byte = *block.split_off_first()?;
        integer += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(integer);
        }
    }
    None
}
