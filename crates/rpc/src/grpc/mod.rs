//! [`Node`](crate::Node)s on sockets: [`serve`] answers for one, and a [`Remote`] calls one.

mod client;
mod dialer;
mod server;
mod tls;
mod unauthenticated;
mod wire;

pub use self::client::Remote;
pub use self::server::{OTHER_PROTOCOL, OTHER_STORE, serve};
pub use self::tls::Tls;
pub use self::wire::{CONTROL_CALLS_PER_CALLER, CallLimits, Credentials, headers};
