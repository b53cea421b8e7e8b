//! How a page holds OTLP spans: with each resource and scope once.
//!
//! A resource is often three times as large as a span, and a page has hundreds of spans with the same one. Left to
//! zstd, those repeats cost more time than everything else that an assembler does. So a page is a sequence of
//! [`Head`]s, each followed by its bytes. Readers get whole items all the same, a few at a time.
//!
//! A large context could fill a page by itself, and so be repeated for each span. It is *shared* instead: the part has it
//! once, in a section of its own, and pages only say where. A reader may ask for it [by reference](crate::abridged).

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;

use etg_span::Format;
use etg_span::otlp::{Item, Level, write_item};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::abridged::{Abridger, Originals, write_framed};

/// A reader takes no further item at once when it has this much.
const EXPANDED_BYTES: usize = 1 << 20;
const ADDRESSES_MAX: usize = 1 << 10;

/// Says what follows it, and how many bytes that has.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Head {
    /// A whole item, or an empty one that ends a trace.
    Item(usize),
    /// One of the three contexts of an [`Item`](etg_span::otlp::Item). Those of a page are numbered from 0.
    Context(usize),
    /// A span with the contexts of these numbers.
    Span([u32; 3], usize),
    /// A context that is numbered like the others. Its bytes do not follow, but start here among the shared ones.
    Shared(u64, usize),
}

/// One of the three contexts of an [`Item`](etg_span::otlp::Item), as a part is given it.
#[derive(Clone, Copy)]
pub enum Context<'a> {
    /// Its bytes.
    Fields(&'a [u8]),
    /// One that the caller keeps, and so need not be hashed, compared or remembered.
    Pooled {
        /// A small number that stands for just these bytes throughout the part.
        number: usize,
        /// Their XXH3.
        hash: u64,
        /// Its bytes.
        fields: &'a [u8],
    },
    /// What [`PartWriter::share_context`](crate::PartWriter::share_context) has returned.
    #[allow(missing_docs, reason = "only this crate reads or writes the fields")]
    #[non_exhaustive]
    Shared { hash: u64, start: u64, bytes: usize },
}

impl Head {
    pub fn encode(self, write: impl FnOnce(&[u8])) {
        write(postcard::to_slice(&self, &mut [0; 32]).expect("it fits"));
    }

    /// Takes a head and its bytes off `content`, unless that is malformed or ends within them.
    pub fn split_off<'a>(content: &mut &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (head, rest) = postcard::take_from_bytes(content).ok()?;
        let length = match head {
            Self::Item(length) | Self::Context(length) | Self::Span(_, length) => length,
            Self::Shared(..) => 0,
        };
        let bytes;
        (bytes, *content) = rest.split_at_checked(length)?;
        Some((head, bytes))
    }
}

/// The contexts of the page that is being written, by their hashes.
#[derive(Default)]
pub(crate) struct Contexts {
    known: BTreeMap<u64, (u32, Box<[u8]>)>,
    /// The hash of what last lay at each address. Spans mostly share their contexts, and to compare those is much
    /// quicker than to hash them again.
    hashes: BTreeMap<usize, u64>,
    /// The number and the hash of each [`Context::Pooled`].
    pooled: Vec<Option<(u32, u64)>>,
    /// The numbers of the shared ones, by their starts.
    shared: BTreeMap<u64, u32>,
    count: u32,
}

impl Contexts {
    /// The number and the hash of `context`. If the page lacks it, it is passed to `write`.
    #[inline]
    pub fn number(&mut self, context: Context, write: impl FnMut(&[u8])) -> (u32, u64) {
        match context {
            Context::Fields(fields) => self.number_fields(fields, write),
            Context::Pooled { number: place, hash, fields } => {
                self.pooled.resize(self.pooled.len().max(place + 1), None);
                let known = self.pooled[place].unwrap_or_else(|| (self.add(fields, write), hash));
                *self.pooled[place].insert(known)
            }
            Context::Shared { hash, start, bytes } => {
                let number = self.shared.entry(start).or_insert_with(|| {
                    Head::Shared(start, bytes).encode(write);
                    self.count += 1;
                    self.count - 1
                });
                (*number, hash)
            }
        }
    }

    #[inline]
    pub fn lacks_pooled(&self, number: usize) -> bool {
        self.pooled.get(number).is_none_or(Option::is_none)
    }

    fn number_fields(&mut self, context: &[u8], write: impl FnMut(&[u8])) -> (u32, u64) {
        let find = |hash| Some((self.known.get(&hash).filter(|it| *it.1 == *context)?.0, hash));
        if let Some(found) = self.hashes.get(&context.as_ptr().addr()).copied().and_then(find) {
            return found;
        } else if self.hashes.len() >= ADDRESSES_MAX {
            self.hashes.clear();
        }
        let hash = xxh3_64(context);
        self.hashes.insert(context.as_ptr().addr(), hash);
        if let Some(found) = find(hash) {
            return found;
        }
        let number = self.add(context, write);
        self.known.insert(hash, (number, context.into()));
        (number, hash)
    }

    /// Passes `context` to `write`, and returns its number.
    fn add(&mut self, context: &[u8], mut write: impl FnMut(&[u8])) -> u32 {
        Head::Context(context.len()).encode(&mut write);
        write(context);
        self.count += 1;
        self.count - 1
    }
}

/// The content of a page that is being read.
#[derive(Debug, Default)]
pub(crate) struct Unread {
    content: Vec<u8>,
    at: usize,
    contexts: Vec<Place>,
}

/// Where a context of a page is.
#[derive(Clone, Debug)]
enum Place {
    InPage(Range<usize>),
    Shared(u64, usize),
}

impl Unread {
    pub fn new(content: Vec<u8>) -> Self {
        Self { content, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.at == self.content.len()
    }

    /// The next few items with their framing, or `None` if the page is malformed or `read_shared` fails. That is given
    /// the start and the size of a shared context. Lines are stored as they are.
    pub fn take(
        &mut self,
        format: Format,
        mut abridger: Option<&mut Abridger>,
        mut read_shared: impl FnMut(u64, usize) -> Option<Vec<u8>>,
    ) -> Option<Vec<u8>> {
        if format == Format::Lines {
            return Some(std::mem::take(&mut self.content));
        }
        let (mut at, mut framed, mut left_out) = (self.at, Vec::new(), 0);
        abridger.iter_mut().for_each(|it| it.originals.clear());
        framed.reserve(self.content.len().min(EXPANDED_BYTES) / 4 * 5);
        while at < self.content.len() && framed.len() + left_out < EXPANDED_BYTES {
            let mut rest = &self.content[at..];
            let (head, bytes) = Head::split_off(&mut rest)?;
            at = self.content.len() - rest.len();
            match head {
                Head::Item(_) => format.frame(bytes, |it| framed.extend_from_slice(it)),
                Head::Context(length) => self.contexts.push(Place::InPage(at - length..at)),
                Head::Shared(start, bytes) => self.contexts.push(Place::Shared(start, bytes)),
                Head::Span(numbers, _) => {
                    let [a, b, c] = numbers.map(|it| self.contexts.get(it as usize));
                    let (places, start) = ([a?, b?, c?], framed.len());
                    if let Some(abridger) = abridger.as_deref_mut()
                        && let Some((item, originals)) =
                            self.abridged(format, places, bytes, abridger, &mut read_shared)
                    {
                        format.frame(&item, |it| framed.extend_from_slice(it));
                        left_out += originals.bytes();
                        abridger.originals.insert(start, originals);
                        continue;
                    }
                    let [a, b, c] = places.map(|place| match place.clone() {
                        Place::InPage(range) => Some(Cow::from(&self.content[range])),
                        Place::Shared(start, bytes) => read_shared(start, bytes).map(Cow::from),
                    });
                    let context = [a.as_deref()?, b.as_deref()?, c.as_deref()?];
                    write_framed(format, context, bytes, |it| framed.extend_from_slice(it));
                }
            }
        }
        self.at = at;
        if self.is_empty() {
            *self = Self::default();
        }
        Some(framed)
    }

    /// The abridged item of `span`, if it has a shared context and could be restored.
    fn abridged(
        &self,
        format: Format,
        places: [&Place; 3],
        span: &[u8],
        abridger: &mut Abridger,
        mut read_shared: impl FnMut(u64, usize) -> Option<Vec<u8>>,
    ) -> Option<(Vec<u8>, Originals)> {
        let (mut originals, mut context) = (Originals::default(), [&[][..]; 3]);
        for (level, place) in Level::ALL.into_iter().zip(places) {
            match place.clone() {
                Place::InPage(range) => context[level as usize] = &self.content[range],
                Place::Shared(start, bytes) => {
                    originals.0[level as usize] =
                        Some(abridger.context(level, (start, bytes), &mut read_shared)?);
                }
            }
        }
        if originals.is_empty() {
            return None;
        }
        originals.iter().for_each(|it| context[it.level as usize] = &it.abridged);
        let mut item = Vec::new();
        write_item(format, context, span, |it| item.extend_from_slice(it));
        let parsed = Item::parse(format, &item, None)?;
        (parsed.context == context && parsed.span == span).then_some((item, originals))
    }
}
