//! `etg query`: serves a store's traces on a web page and through Jaeger's API. It never writes to
//! the store.
//!
//! [`serve`] runs two things concurrently:
//!
//! - `follow` reads the store from a checkpoint, and adds each trace to the `index`. That is one
//!   SQLite file outside the store, with a row, search terms and a copy for each trace, and counts
//!   by group.
//! - `http` answers requests from that index: the files in `page/`, the page's own API, and the API
//!   in `jaeger`.
//!
//! A **group** is the set of traces whose failure began in the same operation of the same service.
//! `surge` finds the groups whose failure rate has risen.

mod api;
mod app;
mod follow;
mod freshness;
mod http;
mod index;
mod jaeger;
mod surge;

use std::sync::Arc;

use anyhow::Result;

use self::app::App;
pub use self::app::Options;
pub use self::http::{Access, Listener};
pub use self::index::create_folder;

/// Follows the store and answers requests, for ever.
pub async fn serve(listener: Listener, options: Options) -> Result<()> {
    index::create_folder(&options.index_folder)?;
    let app = Arc::new(App::new(options));
    let follower = Arc::clone(&app);
    std::thread::Builder::new().name("follow".into()).spawn(move || follow::run(&follower))?;
    http::serve(listener, app).await
}
