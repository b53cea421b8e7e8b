//! A set of policies.

use std::time::Duration;

use etg_span::attribute::KeyFilter;

use crate::Evidence;
use crate::condition::Conditions;
use crate::model::{Limit, Test};
use crate::trigger::Trigger;

/// The policies of one `tail_sampling` processor.
#[derive(Clone, Debug)]
pub struct Policies {
    pub(crate) list: Vec<Policy>,
    pub(crate) conditions: Conditions,
    pub(crate) filter: KeyFilter,
    pub(crate) limits: Vec<Limit>,
    pub(crate) reads_context: bool,
    pub(crate) stops_at_first_match: bool,
    pub(crate) decision_wait: Duration,
    pub(crate) source: String,
}

/// One entry of the list `policies`.
#[derive(Clone, Debug)]
pub struct Policy {
    /// Its name, which no other has.
    pub name: String,
    /// Whether the traces that it matches are dropped, and not kept.
    pub drops: bool,
    /// Which traces it matches, as a phrase for people.
    pub meaning: String,
    pub(crate) test: Test,
    /// Empty if it drops.
    pub(crate) triggers: Vec<Trigger>,
}

impl Policy {
    /// Whether it limits the rate of what it keeps.
    pub fn has_limit(&self) -> bool {
        self.test.has_limit()
    }

    /// Whether no single span can rule a trace out, so that every trace must be assembled to be judged.
    pub fn needs_every_trace(&self) -> bool {
        self.triggers.iter().any(Trigger::is_universal)
    }
}

impl Policies {
    /// The policies, in the order of their file.
    pub fn list(&self) -> &[Policy] {
        &self.list
    }

    /// Whether any of them is a `drop` policy.
    pub fn can_drop(&self) -> bool {
        self.list.iter().any(|it| it.drops)
    }

    /// Whether any of them looks at the resource or the scope of a span.
    pub fn reads_context(&self) -> bool {
        self.reads_context
    }

    /// The processor's `decision_wait`: how long after a trace's first span the Collector still counts its spans.
    pub fn decision_wait(&self) -> Duration {
        self.decision_wait
    }

    /// The form in which a store keeps them: the processor's own configuration in JSON, with its variables and aliases
    /// resolved. So the format is the Collector's, and grows as that does. Comments, layout and the rest of the file do
    /// not change it.
    pub fn stored(&self) -> &str {
        &self.source
    }
}

impl PartialEq for Policies {
    fn eq(&self, other: &Self) -> bool {
        self.source == other.source
    }
}

impl Eq for Policies {}

impl Policies {
    /// Whether the trace with this `id` must be assembled and judged, by the `evidence` of one or more of its spans.
    #[inline]
    pub fn is_triggered(&self, id: [u8; 16], evidence: &Evidence) -> bool {
        self.triggers().any(|trigger| trigger.fires(id, evidence))
    }

    /// The shortest duration that is a trigger, if any is. A trace can last that long although none of its spans does. So
    /// the caller must then also ask [`Self::is_triggered`] with the earliest start and the latest end of each trace.
    pub fn slow_from_millis(&self) -> Option<u64> {
        self.triggers().filter_map(Trigger::millis).min()
    }

    /// Whether a span that is no trigger can be the one that makes a policy keep its trace. Only one part of an `and` is its trigger,
    /// and no part of a `drop` is, although a trace can outgrow that.
    pub fn can_be_completed(&self) -> bool {
        self.list.iter().any(Policy::can_turn)
    }

    /// Whether any policy keeps a trace for what its spans are, and not by its ID alone.
    pub fn looks_at_spans(&self) -> bool {
        self.list.iter().any(|it| !it.drops && it.test.questions() > 0)
    }

    fn triggers(&self) -> impl Iterator<Item = &Trigger> {
        self.list().iter().flat_map(|policy| &policy.triggers)
    }
}
