//! Fills the reply to a pull with as many spans as it has room for.
//!
//! One record may hold more wanted spans than fit a reply, and one span may be larger than a reply.
//! So the wanted items of each line or record count as one run of bytes, and a pull can resume at any
//! byte of such a run. An item is split only if it is the first in its reply and still does not fit.

use std::cell::OnceCell;

use etg_core::Filter;
use etg_core::line::LINE_BYTES_MAX;
use etg_source::{BlockReader, CachedBlock, SourceError};

use crate::protocol::{Place, Pull, Spans};

/// The reply so far.
pub struct Reply<'a> {
    pull: &'a Pull,
    filter: Filter,
    /// It takes no further item that would bring it over this size.
    bytes_max: usize,
    items: Vec<u8>,
    places: Vec<Place>,
    pub resume: Option<(Place, u64)>,
}

impl<'a> Reply<'a> {
    /// An empty reply to `pull`, from a collector that would rather not send over `bytes_max`.
    pub fn new(pull: &'a Pull, filter: Filter, bytes_max: usize) -> Self {
        let bytes_max = bytes_max.min(pull.bytes_max);
        Self { pull, filter, bytes_max, items: Vec::new(), places: Vec::new(), resume: None }
    }

    /// Adds the wanted spans of slice number `slice`, or sets [`Self::resume`] where it runs out of
    /// room. Returns whether that took a fetch. After an error the reply is as it was.
    pub async fn add(
        &mut self,
        slice: usize,
        cached: &CachedBlock,
        reader: &BlockReader,
    ) -> Result<bool, SourceError> {
        let (lines, index, layout) =
            (&self.pull.slices[slice].lines, &cached.index, OnceCell::new());
        let (mut items, mut places, mut resume) = (Vec::new(), Vec::new(), None);
        let (mut bytes, mut run) = (self.items.len(), (lines.start, 0));
        for (line, span) in index.find(lines, &self.filter) {
            // The layout may have to be decompressed, so it is not touched unless a span is wanted.
            let item = index.item(layout.get_or_init(|| index.layout()), span);
            let (place, item_bytes) = (Place { slice: slice as u32, line }, item.framed_bytes());
            let before = if run.0 == line { run.1 } else { 0 };
            run = (line, before + item_bytes as u64);
            let received = if (slice, line) == (0, lines.start) { self.pull.skip_bytes } else { 0 };
            if received >= run.1 {
                continue;
            }
            if bytes > 0 && bytes + item_bytes > self.bytes_max {
                resume = Some((place, before));
                break;
            }
            let fragment_bytes_max =
                self.bytes_max.max(LINE_BYTES_MAX).min(self.pull.bytes_max.max(1));
            if received > before || item_bytes > fragment_bytes_max {
                let (mut whole, start) = (Vec::new(), received.saturating_sub(before) as usize);
                let end = item_bytes.min(start + fragment_bytes_max);
                reader.copy_items(cached, &[item], &mut whole).await?;
                self.items = whole[start..end].to_vec();
                self.places.extend((end == item_bytes).then_some(place));
                self.resume = Some((place, before + end as u64));
                return Ok(true);
            }
            bytes += item_bytes;
            items.push(item);
            places.push(place);
        }
        let bytes_before = self.items.len();
        let has_fetched = reader.copy_items(cached, &items, &mut self.items).await;
        let has_fetched = has_fetched.inspect_err(|_| self.items.truncate(bytes_before))?;
        self.places.extend(places);
        self.resume = resume;
        Ok(has_fetched)
    }

    pub fn finish(self) -> Spans {
        Spans { items: self.items.into(), places: self.places, resume: self.resume }
    }
}
