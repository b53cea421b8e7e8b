//! Bounds the memory that all threads take for decoded spans.

use etg_otlp::weighted_span_bytes;

use super::common::Common;
use super::gathered::{DENSITY_MAX, Gathered};
use crate::index::allowance::weight;
use crate::index::turn::Turn;

/// The weight of what is decoded of one trace. Once that is large, it holds the [turn](Common::turn_for).
///
/// Most spans are only skimmed, and weigh little whatever their size. So it counts the others as they come.
pub struct Workload<'a> {
    common: &'a Common,
    /// It is `None` for a trace that is too short ever to need the turn.
    weight: Option<usize>,
    turn: Option<Turn<'a>>,
}

impl<'a> Workload<'a> {
    pub fn new(common: &'a Common, trace: &Gathered) -> Self {
        // The terms of a span take less room than its bytes.
        let skimmed = weight(trace.span_bytes() / 2, trace.spans().len());
        let may_be_large = common.is_large(skimmed + DENSITY_MAX * trace.span_bytes());
        Self { common, weight: may_be_large.then_some(skimmed), turn: common.turn_for(skimmed) }
    }

    pub fn is_light(&self) -> bool {
        self.turn.is_none()
    }

    /// Call this before all of a `span` is decoded.
    pub fn add_span(&mut self, span: &[u8]) {
        if let Some(weight) = self.weight.as_mut().filter(|_| self.turn.is_none()) {
            *weight += weighted_span_bytes(self.common.format, span);
            self.turn = self.common.turn_for(*weight);
        }
    }
}
