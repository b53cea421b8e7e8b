//! The resources and scopes of a table's spans, each of them once.
//!
//! A resource is about three times as large as a span, and every shard meets those of all pods. With 20,000 pods they take
//! 30 MB, which a table cannot spare. So the pool keeps the bytes of contexts only up to a quarter of the memory for spans.
//! Of a further resource it keeps a [reference](Reference) to a copy in the arena, and what it has [worked out](Resource) of
//! it. Those may take another quarter. Beyond that, each span has its own copy.
//!
//! # Invariants
//!
//! - A context stays for as long as the arena keeps any window that has used it.
//! - A reference leads to a copy from the last window that has used it. So the arena has that for as long as any of its spans.

use std::io;
use std::sync::OnceLock;

use etg_core::{ResourceId, Settings, Tenant, WindowId};
use etg_hold::Service;
use etg_lsm::Arena;
use etg_span::Format;
use etg_span::otlp::Level;
use twox_hash::XxHash3_64;

use super::rows::KeyMap;
use crate::large_contexts::Reference;

/// What a context takes besides its bytes.
const OVERHEAD_BYTES: usize = 168;
/// The pool is searched for unused contexts once in so many windows.
const SWEEP_WINDOWS: u64 = 8;

/// A context in the pool.
#[derive(Clone)]
pub struct Pooled {
    /// Its bytes, or a reference to them.
    pub fields: Box<[u8]>,
    pub hash: u64,
    pub place: u32,
    /// The last window that has used it.
    used_in: WindowId,
    pub known: Resource,
}

/// What was worked out of a resource. That takes longer than all else that is done with one of its spans.
#[derive(Clone, Default)]
pub struct Resource {
    pub id: OnceLock<ResourceId>,
    pub service: OnceLock<Service>,
    pub tenant: OnceLock<Tenant>,
}

pub struct Pool {
    format: Format,
    contexts: Vec<Option<Pooled>>,
    /// By their hashes.
    places: KeyMap<u32>,
    free_places: Vec<u32>,
    bytes: usize,
    /// The memory for spans, of which it takes a share.
    memory_bytes: usize,
    /// Those under which the [resources](Resource) were read.
    settings: Option<Settings>,
    swept_in: WindowId,
}

impl Pool {
    pub fn new(format: Format, memory_bytes: usize) -> Self {
        let (contexts, places, free_places, settings, swept_in) = Default::default();
        Self { format, contexts, places, free_places, bytes: 0, memory_bytes, settings, swept_in }
    }

    /// Sets the memory for spans, and returns what it leaves of that.
    pub fn set_memory(&mut self, bytes: usize) -> usize {
        self.memory_bytes = bytes;
        bytes.saturating_sub(self.bytes)
    }

    /// Forgets what it knows of [resources](Resource) if these are other settings than before.
    pub fn set_settings(&mut self, settings: &Settings) {
        if self.settings.as_ref() != Some(settings) {
            self.settings = Some(settings.clone());
            self.contexts.iter_mut().flatten().for_each(|it| it.known = Resource::default());
        }
    }

    /// The context at `place`.
    #[inline]
    pub fn get(&self, place: u32) -> Option<&Pooled> {
        self.contexts.get(place as usize)?.as_ref()
    }

    /// The place of these `fields` of one `level`, unless there is no room for them. They are used by `window`, which has
    /// begun at `window_start` in the arena. A rebuilt table begins its first window twice, so only the second tells a copy's age.
    pub fn add(
        &mut self,
        (level, fields): (Level, &[u8]),
        (window, window_start): (WindowId, u64),
        arena: &mut Arena,
    ) -> io::Result<Option<u32>> {
        if fields.is_empty() {
            return Ok(None);
        }
        debug_assert!(
            Reference::parse(fields).is_none_or(|it| it.is_large()),
            "it must be resolved first"
        );
        let hash = XxHash3_64::oneshot(fields);
        if let Some(&place) = self.places.get(&hash) {
            let pooled = self.contexts[place as usize].as_mut().expect("each place is in use");
            let is_same = *pooled.fields == *fields;
            let reference = Reference::parse(&pooled.fields).filter(|it| {
                !is_same && it.hash == hash && it.extent.bytes as usize == fields.len()
            });
            if !is_same && reference.is_none() {
                return Ok(None);
            } else if let Some(old) = reference.filter(|it| it.extent.start < window_start) {
                pooled.fields = Reference { extent: arena.append(fields)?, ..old }.encode().into();
            }
            pooled.used_in = window;
            return Ok(Some(place));
        }
        let (bytes, quarter) = (self.bytes + OVERHEAD_BYTES, self.memory_bytes / 4);
        // Scopes are few and small, and must not be crowded out by resources.
        let may_refer = level == Level::Resource && fields.len() > OVERHEAD_BYTES;
        let kept = if bytes + fields.len() <= if may_refer { quarter } else { 2 * quarter } {
            Some(fields.into())
        } else if may_refer && bytes <= 2 * quarter {
            Reference::to_small_resource(self.format, (fields, hash), arena)?
        } else {
            None
        };
        Ok(kept.map(|fields| self.insert(fields.into(), hash, window)))
    }

    fn insert(&mut self, fields: Box<[u8]>, hash: u64, used_in: WindowId) -> u32 {
        self.bytes += fields.len() + OVERHEAD_BYTES;
        let place = self.free_places.pop().unwrap_or(self.contexts.len() as u32);
        self.contexts.resize(self.contexts.len().max(place as usize + 1), None);
        let known = Resource::default();
        self.contexts[place as usize] = Some(Pooled { fields, hash, place, used_in, known });
        self.places.insert(hash, place);
        place
    }

    /// In the window `now`, lets go of the contexts that were last used before `window`.
    pub fn forget_before(&mut self, window: WindowId, now: WindowId) {
        if now.0 >= self.swept_in.0 + SWEEP_WINDOWS {
            self.swept_in = now;
            for pooled in &mut self.contexts {
                if let Some(unused) = pooled.take_if(|it| it.used_in < window) {
                    self.places.remove(&unused.hash);
                    self.free_places.push(unused.place);
                    self.bytes -= unused.fields.len() + OVERHEAD_BYTES;
                }
            }
        }
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.bytes == 0 && self.places.is_empty()
    }
}
