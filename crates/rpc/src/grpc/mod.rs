//! [`Node`](crate::Node)s on sockets: [`serve`] answers for one, and a [`Remote`] calls one.

mod client;
mod dialer;
mod places;
mod server;
mod tls;
mod trial;
mod unauthenticated;
mod wire;

pub use self::client::Remote;
pub use self::places::Places;
pub use self::server::{OTHER_PROTOCOL, OTHER_STORE, serve};
pub use self::tls::Tls;
pub use self::trial::call_self;
pub use self::wire::{CallLimits, Credentials, PLANNING_CALLS_MAX, headers};
