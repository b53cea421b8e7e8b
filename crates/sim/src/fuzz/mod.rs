//! The fuzz targets. Each takes any bytes, and panics only if it has found a bug.
//!
//! `fuzz/` runs them under libFuzzer, and this crate's tests run them briefly on random bytes.
//! Random bytes hardly ever pass a checksum or a cursor's seal, so most targets use theirs to
//! tamper with something genuine.

mod messages;
mod objects;
mod odd_records;
mod records;
mod rig;
mod spans;

use arbitrary::Unstructured;
use etg_core::{BlockIndex, Cursor, Format, Rules};
pub use messages::{replies, requests};
pub use objects::objects;
pub use records::records;
pub use spans::spans;

/// A number below `count`; 0 once the input is used up.
fn choose(input: &mut Unstructured, count: usize) -> usize {
    input.choose_index(count).unwrap_or(0)
}

/// Some number other than `genuine`, most likely one at an edge.
fn forge(input: &mut Unstructured, genuine: u64) -> u64 {
    match choose(input, 8) {
        0 => genuine.wrapping_add(1),
        1 => genuine.wrapping_sub(1),
        2 => 0,
        3 => u64::MAX,
        4 => u32::MAX.into(),
        5 => input.arbitrary::<u8>().unwrap_or(0).into(),
        6 => input.arbitrary::<u16>().unwrap_or(0).into(),
        _ => input.arbitrary().unwrap_or(0),
    }
}

/// Up to 255 bytes of the input.
fn some_bytes(input: &mut Unstructured) -> Vec<u8> {
    let length = choose(input, 256).min(input.len());
    input.bytes(length).unwrap_or_default().to_vec()
}

fn index_in_pieces(format: Format, stream: &[u8], rules: &Rules, piece_bytes: usize) -> BlockIndex {
    let (mut index, mut rest) = (BlockIndex::of_format(format, Cursor::default()), Vec::new());
    for piece in stream.chunks(piece_bytes) {
        rest.extend(piece);
        rest.drain(..index.feed(&rest, rules));
    }
    index.end_stream(&rest, rules);
    index
}
