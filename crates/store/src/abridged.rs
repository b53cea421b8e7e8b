//! Gives a reader the [shared](crate::compact) contexts of a part by reference.
//!
//! One record may have thousands of traces under a resource of megabytes. A reader that is given whole items pays for
//! that resource with each span, and later traces wait behind it. Most readers need only a few attributes of it. So a reader
//! may say how to *abridge* a shared context. That is done once, and the items have the abridged form in its place.
//! Each such item comes with its [`Originals`], from which it can be restored byte for byte.
//!
//! Pages and pieces are limited by the size that they would have if restored, so the references that they hold take
//! no more memory than copies would.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use etg_span::Format;
use etg_span::otlp::{Item, Level, RECORD_BYTES_MAX, write_item};

/// The contexts of one record fit, however its spans alternate between them in the output.
const KEPT_BYTES_MAX: usize = RECORD_BYTES_MAX;
/// The memory that a kept context takes beside its bytes.
const ENTRY_BYTES: usize = 256;

/// A large resource or scope of a part.
#[derive(Debug)]
pub struct SharedContext {
    /// Which of an item's contexts it is.
    pub level: Level,
    /// Its fields, as in [`Item::context`].
    pub whole: Vec<u8>,
    pub(crate) abridged: Vec<u8>,
}

/// The contexts that are abridged in one item. Most items have none.
#[derive(Clone, Debug, Default)]
pub struct Originals(pub(crate) [Option<Arc<SharedContext>>; 3]);

impl Originals {
    /// Each of them. Items that are read close together share one allocation for the same context.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<SharedContext>> {
        self.0.iter().flatten()
    }

    /// Whether the item is whole as it is.
    pub fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }

    /// About how much longer the item is when restored.
    pub fn bytes(&self) -> usize {
        self.iter().map(|it| it.whole.len().saturating_sub(it.abridged.len())).sum()
    }

    /// Passes the whole form of their `item` to `write`, in pieces and with its framing. Each
    /// [`SharedContext::whole`] is one of the pieces.
    pub fn restore(&self, format: Format, item: &[u8], write: impl FnMut(&[u8])) {
        if self.is_empty() {
            return format.frame(item, write);
        }
        let Item { mut context, span, .. } =
            Item::parse(format, item, None).expect("only an item that can be parsed is abridged");
        self.iter().for_each(|it| context[it.level as usize] = &it.whole);
        write_framed(format, context, span, write);
    }
}

/// As [`write_item`], with the framing.
pub(crate) fn write_framed(
    format: Format,
    context: [&[u8]; 3],
    span: &[u8],
    mut write: impl FnMut(&[u8]),
) {
    let mut item_bytes = 0;
    write_item(format, context, span, |it| item_bytes += it.len());
    let (header, trailer) = format.framing(item_bytes);
    header.inspect(|it| write(it));
    write_item(format, context, span, &mut write);
    trailer.inspect(|it| write(it));
}

type Abridge = dyn Fn(Level, &[u8]) -> Vec<u8> + Send + Sync;

/// Abridges the shared contexts of the part that is being read, and keeps the recent ones.
pub struct Abridger {
    abridge: Box<Abridge>,
    /// By their starts among the part's shared contexts, and their levels.
    kept: BTreeMap<(u64, usize), Arc<SharedContext>>,
    kept_bytes: usize,
    /// For the page that was read last, by where each item's framing starts in it.
    pub(crate) originals: BTreeMap<usize, Originals>,
}

impl Abridger {
    /// `abridge` is given the fields of a context, and returns valid fields to stand in their place.
    pub fn new(abridge: impl Fn(Level, &[u8]) -> Vec<u8> + Send + Sync + 'static) -> Self {
        let (kept, originals) = Default::default();
        Self { abridge: Box::new(abridge), kept, kept_bytes: 0, originals }
    }

    /// The context that starts at `start` and has so many `bytes`. Unless it is kept, `read` is asked for them.
    pub(crate) fn context(
        &mut self,
        level: Level,
        (start, bytes): (u64, usize),
        read: impl FnOnce(u64, usize) -> Option<Vec<u8>>,
    ) -> Option<Arc<SharedContext>> {
        if let Some(kept) = self.kept.get(&(start, level as usize)) {
            return Some(kept.clone());
        } else if self.kept_bytes.saturating_add(bytes) > KEPT_BYTES_MAX {
            self.forget_contexts();
        }
        let whole = read(start, bytes)?;
        let abridged = (self.abridge)(level, &whole);
        self.kept_bytes += ENTRY_BYTES + whole.len() + abridged.len();
        let context = Arc::new(SharedContext { level, whole, abridged });
        self.kept.insert((start, level as usize), context.clone());
        Some(context)
    }

    /// This must be called between two parts.
    pub(crate) fn forget_contexts(&mut self) {
        self.kept.clear();
        self.kept_bytes = 0;
    }
}

impl fmt::Debug for Abridger {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Abridger").field("kept_bytes", &self.kept_bytes).finish_non_exhaustive()
    }
}
