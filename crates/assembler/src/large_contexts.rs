//! Keeps a large resource or scope once, however many spans it has.
//!
//! One record may have 300,000 spans under a resource of megabytes, and a record in a stream is never skipped for what it
//! costs. So nothing that is done for each span may touch the bytes of a large [context](etg_span::otlp::Item::context).
//! As spans are pulled, each such context goes into an [`Arena`], and a short *reference* takes its place:
//!
//! ```text
//! 0 | start in the arena: u64 | size: u32 | hash: u64 | for a resource, its service's name
//! ```
//!
//! No real context begins with 0, which is neither a field's tag nor JSON. So a reference is kept and sorted like any
//! small context. It is resolved only when its span is written, and the part then holds the context once too.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use etg_hold::{Service, service_name};
use etg_lsm::{Arena, Extent};
use etg_rpc::Watchdog;
use etg_rpc::protocol::CallError;
use etg_span::Format;
use etg_span::otlp::Level;
use etg_store::{Context, PartWriter};
use xxhash_rust::xxh3::xxh3_64;

use super::sorter::SpillError;

/// A larger context is replaced. Few SDKs write one, and copies of this for all spans of a record take seconds.
const SMALL_BYTES_MAX: usize = 4 << 10;
/// A longer span is written with a copy of its contexts, so that it need not be copied itself. A record has few of those.
pub const GIANT_SPAN_BYTES_MIN: usize = 512 << 10;
/// Services are told apart by so much of their names.
const NAME_BYTES_MAX: usize = 1 << 10;
/// So many references are remembered. Beyond that, a context may be put into the arena again.
const KNOWN_MAX: usize = 512;
/// A context is copied in pieces of this size.
const PIECE_BYTES: u64 = 256 << 10;

/// What stands for a context whose bytes are in an arena.
#[derive(Clone, Copy)]
pub struct Reference<'a> {
    pub extent: Extent,
    pub hash: u64,
    pub service_name: &'a [u8],
}

impl<'a> Reference<'a> {
    /// An encoded reference to the `fields` of a resource that is not [large](is_large), and has this `hash`. Whether such a one is
    /// replaced depends on the memory. So there is none if it would not name the very same service.
    pub fn to_small_resource(
        format: Format,
        (fields, hash): (&[u8], u64),
        arena: &mut Arena,
    ) -> io::Result<Option<Vec<u8>>> {
        let name = service_name(format, fields);
        let is_cut = name.as_ref().is_some_and(|it| !(1..=NAME_BYTES_MAX).contains(&it.len()));
        if is_cut || Reference::parse(fields).is_some() {
            return Ok(None);
        }
        let service_name = name.as_deref().unwrap_or_default();
        Ok(Some(Reference { extent: arena.append(fields)?, hash, service_name }.encode()))
    }

    pub fn is_large(&self) -> bool {
        self.extent.bytes as usize > SMALL_BYTES_MAX
    }

    #[inline]
    pub fn parse(context: &'a [u8]) -> Option<Self> {
        let (start, rest) = context.strip_prefix(&[0])?.split_first_chunk()?;
        let (bytes, rest) = rest.split_first_chunk()?;
        let (hash, service_name) = rest.split_first_chunk()?;
        let (start, bytes) = (u64::from_le_bytes(*start), u32::from_le_bytes(*bytes));
        Some(Self {
            extent: Extent { start, bytes },
            hash: u64::from_le_bytes(*hash),
            service_name,
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        let [start, hash] = [self.extent.start, self.hash].map(u64::to_le_bytes);
        [&[0][..], &start, &self.extent.bytes.to_le_bytes(), &hash, self.service_name].concat()
    }
}

/// Replaces large contexts by references. It must not outlive anything that it has put into the arena.
pub struct Shortener {
    format: Format,
    /// By the hash and the size of the context, and its level.
    known: BTreeMap<(u64, usize, usize), Vec<u8>>,
    /// For each level: where in memory its last large context lay, and the reference for that.
    last: [(Range<usize>, Vec<u8>); 3],
}

impl Shortener {
    pub fn new(format: Format) -> Self {
        Self { format, known: BTreeMap::new(), last: Default::default() }
    }

    /// A context is recognised by its address, so call this whenever the memory of an earlier one may have been reused.
    pub fn begin_buffer(&mut self) {
        self.last.iter_mut().for_each(|(address, _)| *address = 0..0);
    }

    /// The same `context`, with a reference for each level that is large.
    #[inline]
    pub fn shorten<'a>(
        &'a mut self,
        mut context: [&'a [u8]; 3],
        arena: &mut Arena,
    ) -> io::Result<[&'a [u8]; 3]> {
        for (level, fields) in context.into_iter().enumerate().filter(|it| is_large(it.1)) {
            let address = fields.as_ptr().addr()..fields.as_ptr().addr() + fields.len();
            if self.last[level].0 != address {
                self.last[level] = (address, self.reference_to(level, fields, arena)?);
            }
        }
        for (fields, (_, reference)) in context.iter_mut().zip(&self.last) {
            *fields = if is_large(fields) { reference } else { fields };
        }
        Ok(context)
    }

    #[cold]
    fn reference_to(
        &mut self,
        level: usize,
        fields: &[u8],
        arena: &mut Arena,
    ) -> io::Result<Vec<u8>> {
        let key @ (hash, ..) = (xxh3_64(fields), fields.len(), level);
        if let Some(reference) = self.known.get(&key) {
            return Ok(reference.clone());
        } else if self.known.len() >= KNOWN_MAX {
            self.known.clear();
        }
        let is_resource = level == Level::Resource as usize;
        let name = is_resource.then(|| service_name(self.format, fields)).flatten();
        let name = name.as_deref().unwrap_or_default();
        let service_name = &name[..name.len().min(NAME_BYTES_MAX)];
        let reference = Reference { extent: arena.append(fields)?, hash, service_name }.encode();
        Ok(self.known.entry(key).or_insert(reference).clone())
    }
}

/// Copies large contexts to the end of their arena, each once for all its spans.
#[derive(Default)]
pub struct Mover(BTreeMap<u64, Extent>);

impl Mover {
    /// If `fields` are a reference, makes them one to a copy that this mover has made. A small context gets its bytes back.
    pub fn move_to_end(&mut self, fields: &mut Vec<u8>, arena: &mut Arena) -> io::Result<()> {
        let Some(reference @ Reference { extent: old, .. }) = Reference::parse(fields) else {
            return Ok(());
        };
        if !reference.is_large() {
            return read(arena, old).map(|bytes| *fields = bytes);
        }
        let extent = match self.0.get(&old.start) {
            Some(&copy) => copy,
            None => {
                let copy = Extent { start: arena.end(), ..old };
                pieces(old).try_for_each(|piece| arena.append(&read(arena, piece)?).map(drop))?;
                *self.0.entry(old.start).or_insert(copy)
            }
        };
        *fields = Reference { extent, ..reference }.encode();
        Ok(())
    }
}

/// Whether a [`Shortener`] replaces these `fields` of one level.
#[inline]
pub fn is_large(fields: &[u8]) -> bool {
    fields.len() > SMALL_BYTES_MAX
}

// Each of the following takes a context that may be a reference, and answers for the real one.

#[inline]
pub fn size(fields: &[u8]) -> usize {
    Reference::parse(fields).map_or(fields.len(), |it| it.extent.bytes as usize)
}

pub fn hash(fields: &[u8]) -> u64 {
    Reference::parse(fields).map_or_else(|| xxh3_64(fields), |it| it.hash)
}

pub fn service(format: Format, resource: &[u8], silent_peers: &[String]) -> Service {
    match Reference::parse(resource).map(|it| it.service_name) {
        Some(name) => Service::named(Some(name).filter(|it| !it.is_empty()), silent_peers),
        None => Service::of_resource(format, resource, silent_peers),
    }
}

pub fn resolve<'a>(context: [&'a [u8]; 3], arena: &Arena) -> io::Result<[Cow<'a, [u8]>; 3]> {
    let mut resolved = context.map(Cow::Borrowed);
    for (fields, resolved) in context.into_iter().zip(&mut resolved) {
        if let Some(Reference { extent, .. }) = Reference::parse(fields) {
            *resolved = read(arena, extent)?.into();
        }
    }
    Ok(resolved)
}

/// Adds a span to the current trace of `part`, and flushes the pages that it fills.
#[inline]
pub async fn write_span(
    part: &mut PartWriter<'_>,
    watchdog: &Watchdog,
    arena: &Arena,
    (context, span): ([Context<'_>; 3], &[u8]),
) -> Result<(), CallError> {
    let mut written = context;
    for written in &mut written {
        let fields = match *written {
            Context::Fields(fields) => fields,
            // One that the page has is not large. To look at it would be a cache miss for each span.
            Context::Pooled { number, fields, .. } if part.lacks_pooled(number) => fields,
            _ => continue,
        };
        let large = Reference::parse(fields).filter(Reference::is_large);
        let Some(Reference { extent, hash, .. }) = large else { continue };
        let (shared, is_new) = part.share_context(hash, extent.bytes as usize);
        for piece in pieces(if is_new { extent } else { Extent::default() }) {
            if part.push_context_piece(&read(arena, piece).map_err(SpillError::from)?) {
                watchdog.during(part.flush_pages()).await?;
            }
        }
        *written = shared;
    }
    // The pool's reference to a small context is read only once for each page.
    let mut small = <[Vec<u8>; 3]>::default();
    for (written, small) in written.iter_mut().zip(&mut small) {
        if let Context::Pooled { number, fields, .. } = written
            && part.lacks_pooled(*number)
            && let Some(reference) = Reference::parse(fields)
        {
            arena.read(reference.extent, small).map_err(SpillError::from)?;
            *fields = small;
        }
    }
    if part.push_span_with(written, span) {
        watchdog.during(part.flush_pages()).await?;
    }
    Ok(())
}

fn pieces(extent: Extent) -> impl Iterator<Item = Extent> {
    let starts = (extent.start..extent.end()).step_by(PIECE_BYTES as usize);
    starts.map(move |start| Extent { start, bytes: PIECE_BYTES.min(extent.end() - start) as u32 })
}

fn read(arena: &Arena, extent: Extent) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    arena.read(extent, &mut bytes).map(|()| bytes)
}
