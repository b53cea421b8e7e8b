//! Ages a store, for measuring restarts: `many_windows FOLDER WINDOWS [LOW_WATERMARK]`.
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
    let [folder, windows, low_watermark @ ..] = &arguments[..] else {
        return Err("give FOLDER WINDOWS [LOW_WATERMARK]".into());
    };
    // Unlike a real store, it syncs nothing.
    let store = Store::new(Arc::new(LocalFileSystem::new_with_prefix(folder)?));
    let latest = store.latest_plan().await?.ok_or("the store has no plan")?;
    let creations = (latest.window.next().0..windows.parse()?).map(WindowId).map(|window| {
        let (finished_below, part_summaries) = (window, Vec::new());
        let plan = Plan {
            window,
            finished_below,
            part_summaries,
            shards: 0,
            first_plan_needed: window,
            ..(*latest).clone()
        };
        store.create_plan(Arc::new(plan), &[])
    });
    stream::iter(creations).buffer_unordered(32).try_for_each(async |_| Ok(())).await?;
    if let [low_watermark] = low_watermark {
        store
            .raise_low_watermark(
                &store.existing_plan(WindowId(low_watermark.parse()?)).await?,
                false,
            )
            .await?;
        println!("{} objects deleted", store.sweep().await?);
    }
    Ok(())
}
