//! Call trees, with one span for each call. A few thousand are generated in advance, and every
//! trace follows one of them, with IDs, hosts and a speed of its own.

use fastrand::Rng;

use crate::random::{pick, popular};
use crate::services::{OperationId, Services};
use crate::settings::Settings;
use crate::traces::{GIANT_SPANS, TREE_COUNT, tree_sizes};

/// One span of a call tree.
#[derive(Clone, Copy)]
pub struct Call {
    pub operation: OperationId,
    /// The index of its caller. The root, at index 0, has none and holds 0.
    pub parent: u32,
    /// The index after the last call that was made on its behalf.
    pub subtree_end: u32,
    pub depth: u8,
    pub start_us: u32,
    pub duration_us: u32,
}

/// An index into [`CallTrees`].
#[derive(Clone, Copy)]
pub struct TreeId(u32);

/// The trees, each in depth-first order, so that any prefix of one is a tree too.
pub struct CallTrees(Vec<Vec<Call>>);

impl CallTrees {
    /// The tree of giant traces. [`CallTrees::draw`] never returns it.
    pub const GIANT: TreeId = TreeId(TREE_COUNT);

    pub fn grow(rng: &mut Rng, services: &Services, settings: &Settings) -> Self {
        let trees = tree_sizes(settings).chain([GIANT_SPANS.into()]).map(|spans| {
            let root = Services::entry(rng);
            let mut builder = TreeBuilder { rng, services, calls: Vec::new() };
            builder.call(root, None, 0, spans);
            builder.calls
        });
        Self(trees.collect())
    }

    pub fn draw(rng: &mut Rng) -> TreeId {
        TreeId(rng.u32(..TREE_COUNT))
    }

    pub fn calls(&self, tree: TreeId) -> &[Call] {
        &self.0[tree.0 as usize]
    }
}

struct TreeBuilder<'a> {
    rng: &'a mut Rng,
    services: &'a Services,
    calls: Vec<Call>,
}

impl TreeBuilder<'_> {
    /// Adds a call whose subtree has `spans` spans, its own included, and returns the time of its
    /// end.
    fn call(&mut self, id: OperationId, parent: Option<u32>, start_us: u32, spans: u32) -> u32 {
        let index = self.calls.len() as u32;
        self.calls.push(Call {
            operation: id,
            parent: parent.unwrap_or(0),
            subtree_end: index + spans,
            depth: parent.map_or(0, |parent| self.calls[parent as usize].depth + 1),
            start_us,
            duration_us: 0,
        });

        let (mut next_start_us, mut end_us) = (start_us, start_us);
        let mut spans_left = spans - 1;
        while spans_left > 0 {
            let (callee, callee_spans) = self.next_callee(id, spans_left);
            next_start_us += self.rng.u32(20..300);
            end_us = end_us.max(self.call(callee, Some(index), next_start_us, callee_spans));
            // Otherwise the next call runs concurrently with this one.
            if self.rng.bool() {
                next_start_us = end_us;
            }
            spans_left -= callee_spans;
        }
        end_us += 100 + popular(self.rng, 6_000) as u32;
        self.calls[index as usize].duration_us = end_us - start_us;
        end_us
    }

    fn next_callee(&mut self, caller: OperationId, spans_left: u32) -> (OperationId, u32) {
        let caller = self.services.operation(caller);
        if caller.callees.is_empty() || self.rng.u32(..4) == 0 {
            return (*pick(self.rng, &caller.data), 1);
        }
        (*pick(self.rng, &caller.callees), self.rng.u32(1..=spans_left))
    }
}
