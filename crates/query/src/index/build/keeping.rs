//! Finds the class of a trace, from its section, its notes and the policies of its window.

use etg_core::{Export, Plan, TraceNotes};
use etg_diagnosis::Class;
use etg_policy::Policies;
use etg_store::Section;
use etg_trace::Trace;

use crate::index::storage::rows::Keeping;

#[derive(Default)]
pub struct Classifier {
    /// The policies in their stored form, and parsed.
    stored: Option<String>,
    policies: Option<Policies>,
}

impl Classifier {
    /// Goes by the policies of `plan` from now on.
    pub fn follow(&mut self, plan: &Plan) {
        if self.stored != plan.settings.analysis.policies {
            self.stored.clone_from(&plan.settings.analysis.policies);
            self.policies = self.stored.as_deref().and_then(|it| Policies::from_stored(it).ok());
        }
    }

    pub fn keeping(&self, section: Section, notes: Option<&TraceNotes>, trace: &Trace) -> Keeping {
        let TraceNotes { kept_by, dropped_by, supersedes, export, tenant, .. } =
            notes.cloned().unwrap_or_default();
        let is_sampled = matches!(section, Section::Sampled | Section::SampledLate);
        let policies = self.policies.as_ref().filter(|_| is_sampled);
        let class = match policies {
            Some(it) if it.keeps_as_slow(&kept_by, trace.duration_nanos() / 1_000_000) => {
                Class::Slow
            }
            _ if is_sampled => Class::Sampled,
            _ if dropped_by.is_some() => Class::Dropped,
            _ => Class::Error,
        };
        let is_baseline = policies.is_some_and(|it| it.keeps_at_random(trace.id.to_otlp()));
        Keeping {
            class,
            kept_by,
            dropped_by,
            is_baseline,
            supersedes,
            is_over_limit: export == Export::OverLimit,
            tenant,
        }
    }
}
