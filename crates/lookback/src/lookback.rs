//! The store and the streams that are read.

use etg_core::{BlockEntry, WindowId};
use etg_source::{BlockReader, ReaderLimits, Source};
use etg_store::{Manifest, Store, StoreError};
use futures::stream::BoxStream;
use futures::{StreamExt, stream};

const PLANS_AT_ONCE: usize = 16;

/// A reader of the recent spans of one store.
pub struct Lookback {
    pub(crate) store: Store,
    pub(crate) reader: BlockReader,
}

impl Lookback {
    /// About the most memory that it takes, besides what it returns.
    pub const MEMORY_BYTES: u64 = 64 << 20;
    /// It reads up to so many blocks at once.
    pub const BLOCKS_AT_ONCE: usize = 8;

    /// A reader for `store`, whose streams are in `source`.
    pub fn new(store: Store, manifest: &Manifest, source: Box<dyn Source>) -> Self {
        let limits = ReaderLimits {
            readers: Self::BLOCKS_AT_ONCE,
            cached_bytes: 16 << 20,
            open_bytes: 4 << 20,
        };
        Self { store, reader: BlockReader::new(source, manifest.input, manifest.secret(), limits) }
    }

    /// The blocks that the plan of each of `windows` lists, in that order. A plan that retention has deleted lists none.
    pub(crate) fn listed<'a>(
        &'a self,
        windows: impl Iterator<Item = WindowId> + Send + 'a,
    ) -> BoxStream<'a, Result<(WindowId, Vec<BlockEntry>), StoreError>> {
        let read = move |window| async move {
            let outline =
                self.store.plan_outline(window).await?.map(|it| it.into_outline()).transpose()?;
            let mut blocks = outline.map(|it| it.0).unwrap_or_default();
            blocks.iter_mut().for_each(|it| it.indexed.errors = Default::default());
            Ok((window, blocks))
        };
        stream::iter(windows).map(read).buffered(PLANS_AT_ONCE).boxed()
    }
}
