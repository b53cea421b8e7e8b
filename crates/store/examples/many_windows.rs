//! Ages a store, for measuring restarts: `many_windows FOLDER WINDOWS [FLOOR]`.
//!
//! It repeats the newest plan, without parts, until there are so many. The store must have no `end`.

use std::error::Error;
use std::sync::Arc;

use etg_core::{Plan, WindowId};
use etg_store::Store;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::local::LocalFileSystem;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [folder, windows, floor @ ..] = &arguments[..] else {
        return Err("give FOLDER WINDOWS [FLOOR]".into());
    };
    // Unlike a real store, it syncs nothing.
    let store = Store::new(Arc::new(LocalFileSystem::new_with_prefix(folder)?));
    let latest = store.latest_plan().await?.ok_or("the store has no plan")?;
    let creations = (latest.window.next().0..windows.parse()?).map(WindowId).map(|window| {
        let (finished_below, receipts) = (window, Vec::new());
        store.create_plan(Plan { window, finished_below, receipts, shards: 0, ..latest.clone() })
    });
    stream::iter(creations).buffer_unordered(32).try_for_each(async |_| Ok(())).await?;
    if let [floor] = floor {
        store.raise_floor(&store.existing_plan(WindowId(floor.parse()?)).await?).await?;
        println!("{} objects deleted", store.sweep().await?);
    }
    Ok(())
}
