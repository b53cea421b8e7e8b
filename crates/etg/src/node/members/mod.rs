//! Finds the other nodes, from lists of addresses and DNS names that may change over time.

mod directory;
mod membership;

pub use self::directory::{Directory, Member, MemberFlags, expand};
pub use self::membership::Membership;
