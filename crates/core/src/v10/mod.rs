//! What stores of [version 10](crate::Version::V10) hold, and how today's types are made from it.
//!
//! That version wrote its structs in the postcard format without their lengths, so only the very same structs can read
//! them. **Nothing here may ever change.** The same goes for the types that they contain, such as [`Cursor`](etg_stream::Cursor),
//! apart from further variants of enums. Its JSON needs no such copies.

mod blocks;
mod rules;

pub use blocks::take_blocks;
