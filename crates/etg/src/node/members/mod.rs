//! Finds the other nodes, from their announcements in the store, or from lists of addresses and DNS names.

mod announced;
mod directory;
mod membership;
mod renewals;

pub use self::announced::{Board, Presence};
pub use self::directory::{Directory, Member, MemberFlags, expand};
pub use self::membership::{Membership, Own, REFRESH_INTERVAL};
