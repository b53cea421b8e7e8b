//! What the index needs of a large resource or scope that the store gives [by reference](etg_store::Originals).
//!
//! Nothing that is done for each span may touch its bytes, or go through its attributes. So it is weighed, hashed,
//! decoded and compressed once, and the results are kept for as long as the store's reader keeps the context.

use std::sync::{Arc, Weak};

use etg_span::Format;
use etg_span::otlp::write_item;
use etg_store::SharedContext;
use etg_trace::Decoder;
use foldhash::HashMap;

use super::rows::ContextHash;
use super::terms::{Fact, Terms};

/// A context with more tags gets a tag set. SDKs allow 128 by default, so searches seldom meet one.
const REPEATED_TAGS_MAX: usize = 256;

/// The results for one context.
pub struct Digest {
    /// It also keeps the context's address from being used again.
    context: Weak<SharedContext>,
    /// What it adds to the [weighted size](etg_otlp::weighted_bytes) of an item.
    pub weighted_bytes: usize,
    /// How much of that is more than its length.
    pub inflation: usize,
    /// Made once a span is indexed with it, which shows that decoding it fits the budget.
    pub indexed: Option<Indexed>,
}

pub struct Indexed {
    pub hash: ContextHash,
    pub compressed: Arc<Vec<u8>>,
    pub tags: Tags,
}

/// How a trace is found by the tags of its context.
pub enum Tags {
    /// It has these terms, which are given as hashes.
    Repeated(Vec<u64>),
    /// It has the ID of a set, which has these terms.
    Set(u64, Arc<String>),
}

/// The digests, by the addresses of their contexts.
#[derive(Default)]
pub struct Digests(HashMap<usize, Digest>);

impl Digests {
    pub fn of(&mut self, format: Format, context: &Arc<SharedContext>) -> &mut Digest {
        let address = Arc::as_ptr(context).addr();
        if !self.0.contains_key(&address) {
            self.forget_unused();
        }
        self.0.entry(address).or_insert_with(|| {
            let item = item_with(format, context);
            let weighted_bytes = etg_otlp::weighted_bytes(format, &item);
            let (context, inflation) = (Arc::downgrade(context), weighted_bytes - item.len());
            Digest { context, weighted_bytes, inflation, indexed: None }
        })
    }

    pub fn forget_unused(&mut self) {
        self.0.retain(|_, digest| digest.context.strong_count() > 0);
    }
}

impl Tags {
    pub fn of(format: Format, context: &SharedContext, decoder: &Decoder, terms: Terms) -> Self {
        let item = item_with(format, context);
        let tags = decoder.span(&item).map(|span| span.context).unwrap_or_default();
        let hashes = tags.iter().map(|tag| terms.hash(Fact::Tag(&tag.key, &tag.value.text())));
        if tags.len() <= REPEATED_TAGS_MAX {
            return Self::Repeated(hashes.collect());
        }
        let (id, text) = terms.of_tag_set(hashes.collect());
        Self::Set(id, text.into())
    }

    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Repeated(hashes) => size_of_val(&hashes[..]),
            Self::Set(_, text) => text.len(),
        }
    }
}

/// An item that has nothing but `context`, and the trace ID without which it would have no span.
fn item_with(format: Format, context: &SharedContext) -> Vec<u8> {
    let span: &[u8] = match format {
        Format::OtlpJson => br#"{"traceId":"11111111111111111111111111111111"}"#,
        _ => b"\x0a\x101111111111111111",
    };
    let (mut contexts, mut item) = ([&[][..]; 3], Vec::with_capacity(context.whole.len() + 128));
    contexts[context.level as usize] = &context.whole;
    write_item(format, contexts, span, |bytes| item.extend_from_slice(bytes));
    item
}
