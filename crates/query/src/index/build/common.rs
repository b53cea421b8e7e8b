//! What the threads that make rows have in common: the resources and scopes that they have decoded, and the groups.

use std::sync::{Arc, Mutex};

use etg_diagnosis::{Group, GroupLimit, is_about_errors, may_be_about_errors};
use etg_otlp::{BinaryText, KEPT_TEXT_BYTES, abbreviate, weighted_bytes};
use etg_span::Format;
use etg_span::otlp::{Level, write_item};
use etg_trace::{Decoder, PlainResource, SERVICE_KEY, Tag, Value};
use foldhash::HashMap;

use crate::index::allowance::Size;
use crate::index::schema::Limits;
use crate::index::storage::cache::Cache;
use crate::index::storage::rows::GroupTally;
use crate::index::terms::{Fact, Terms};
use crate::index::turn::Turn;

/// A context with more tags gets a tag set. SDKs allow 128 by default, so searches seldom meet one.
const REPEATED_TAGS_MAX: usize = 256;
/// Each error span gets a copy of so many of its context's tags about errors.
const ERROR_TAGS_MAX: usize = 32;
/// A page makes its own copy of a context of up to this size. Otherwise all threads would change one count of references.
const COPIED_BYTES_MAX: usize = 4 << 10;
/// What an attribute weighs at least: see [`weighted_bytes`].
const ATTRIBUTE_WEIGHT: usize = 36;

/// What the index needs of a resource or a scope. Nothing that is done for each span goes through all its attributes.
#[derive(Clone, Default)]
pub struct Context {
    pub size: Size,
    pub service: String,
    /// Its fields, cut down to the name of its service.
    pub abridged: Vec<u8>,
    error_tags: Vec<(String, String)>,
    /// The terms of each trace that has it.
    pub terms: Vec<u64>,
    /// If it has very many tags, they are here, and its one term stands for this set.
    pub tag_set: Vec<u64>,
}

impl Context {
    /// Its tags that can bear on a span's message or cause.
    pub fn error_tags(&self) -> impl Iterator<Item = Tag<'_>> {
        self.error_tags
            .iter()
            .map(|(key, text)| Tag { key: key.into(), value: Value::Text(text.into()) })
    }

    fn bytes(&self) -> usize {
        let texts: usize = self.error_tags.iter().map(|it| 80 + it.0.len() + it.1.len()).sum();
        size_of::<Self>()
            + self.service.len()
            + self.abridged.len()
            + texts
            + 8 * (self.terms.len() + self.tag_set.len())
    }
}

/// A context's level, and the hash of its fields.
type ContextKey = (u8, u128);

pub struct Common {
    pub format: Format,
    pub terms: Terms,
    pub limits: Limits,
    contexts: Cache<ContextKey, Arc<Context>>,
    groups: Mutex<GroupLimit>,
}

impl Common {
    pub fn new(format: Format, terms: Terms, limits: Limits) -> Self {
        Self {
            format,
            terms,
            limits,
            contexts: Cache::new(limits.cache_bytes / 2),
            groups: Mutex::default(),
        }
    }

    /// Hold this while something of this `weight` is decoded. Only one thread at a time gets it for a large one.
    pub fn turn_for(&self, weight: usize) -> Option<Turn<'_>> {
        static LARGE_TURN: Mutex<()> = Mutex::new(());
        self.is_large(weight).then(|| Turn::take(&LARGE_TURN))
    }

    pub fn is_large(&self, weight: usize) -> bool {
        weight > self.limits.trace_bytes / 2 / self.limits.threads
    }

    /// The context that has these `fields`, for the spans of one page.
    pub fn context_for_page(&self, decoder: &Decoder, level: Level, fields: &[u8]) -> Arc<Context> {
        let is_small_resource = level == Level::Resource && fields.len() <= COPIED_BYTES_MAX;
        let plain = (self.format == Format::OtlpProto && is_small_resource)
            .then(|| self.plain_resource(fields));
        plain.flatten().map(Arc::new).unwrap_or_else(|| {
            let shared = self.context(decoder, level, fields);
            if shared.bytes() > COPIED_BYTES_MAX { shared } else { Context::clone(&shared).into() }
        })
    }

    /// A usual resource is read anew for each page. That is as quick as to hash it and find it in a cache, and a cache
    /// would have to hold those of all pods.
    fn plain_resource(&self, fields: &[u8]) -> Option<Context> {
        let mut terms = Vec::with_capacity(fields.len() / 24);
        let resource =
            PlainResource::read(fields, |key, value| terms.push(self.terms.of_tag(key, value)))?;
        if terms.len() > REPEATED_TAGS_MAX || may_be_about_errors(fields) {
            return None;
        }
        let bytes = fields.len();
        Some(Context {
            size: Size { bytes, weighted_bytes: bytes.max(ATTRIBUTE_WEIGHT * (terms.len() + 1)) },
            service: resource.service.into(),
            abridged: resource.with_only_service(),
            terms,
            ..Context::default()
        })
    }

    /// The context that has these `fields`, which is decoded only if it is new.
    pub fn context(&self, decoder: &Decoder, level: Level, fields: &[u8]) -> Arc<Context> {
        let key = (level as u8, self.terms.hash_of_context(fields));
        self.contexts.get(&key).unwrap_or_else(|| {
            let context = Arc::new(self.decode(decoder, level, fields));
            self.contexts.put(key, context.clone(), context.bytes());
            context
        })
    }

    fn decode(&self, decoder: &Decoder, level: Level, fields: &[u8]) -> Context {
        let turn = self.turn_for(fields.len());
        let item = item_with(self.format, level, fields);
        let size = Size { bytes: item.len(), weighted_bytes: weighted_bytes(self.format, &item) };
        let _turn = turn.or_else(|| self.turn_for(size.weighted_bytes));
        let item = BinaryText::within(self.limits.trace_bytes).item(self.format, &item);
        let span = (!size.is_too_dense(self.limits.trace_bytes)).then(|| decoder.span(&item));
        let span = span.flatten().unwrap_or_default();
        let short = |text: &str| abbreviate(text, KEPT_TEXT_BYTES).into_owned();
        let tags = span.context.iter().chain(&span.fields);
        let mut terms =
            Vec::from_iter(tags.map(|it| self.terms.hash(Fact::Tag(&it.key, &it.value.text()))));
        terms.sort_unstable();
        terms.dedup();
        let mut tag_set = Vec::new();
        if terms.len() > REPEATED_TAGS_MAX {
            (terms, tag_set) = (vec![self.terms.hash(Fact::TagSet(&terms))], terms);
        }
        let error_tags =
            span.context.iter().filter(|it| is_about_errors(&it.key)).take(ERROR_TAGS_MAX);
        let error_tags = error_tags.map(|it| (short(&it.key), short(&it.value.text()))).collect();
        let abridged = etg_otlp::abridge(self.format, level, fields, &[SERVICE_KEY]);
        Context { size, abridged, service: short(&span.service), error_tags, terms, tag_set }
    }

    /// The `group` itself, or a wider one if there are too many.
    pub fn admit(&self, group: Group) -> Group {
        self.groups.lock().unwrap().admit(group)
    }

    /// Counts these `groups`, which another process has admitted, towards that limit.
    pub fn add_groups(&self, groups: &HashMap<i64, GroupTally>) {
        let mut limit = self.groups.lock().unwrap();
        groups.iter().for_each(|(&id, tally)| limit.add(id, &tally.group));
    }

    /// Replaces the groups that count towards that limit.
    pub fn set_groups(&self, groups: &HashMap<i64, GroupTally>) {
        let mut limit = GroupLimit::default();
        groups.iter().for_each(|(&id, tally)| limit.add(id, &tally.group));
        *self.groups.lock().unwrap() = limit;
    }
}

/// An item that has nothing but one context, and the trace ID without which it would have no span.
fn item_with(format: Format, level: Level, fields: &[u8]) -> Vec<u8> {
    let span: &[u8] = match format {
        Format::OtlpJson => br#"{"traceId":"11111111111111111111111111111111"}"#,
        _ => b"\x0a\x101111111111111111",
    };
    let (mut contexts, mut item) = ([&[][..]; 3], Vec::with_capacity(fields.len() + 128));
    contexts[level as usize] = fields;
    write_item(format, contexts, span, |bytes| item.extend_from_slice(bytes));
    item
}
