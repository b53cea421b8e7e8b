//! The settings of span metrics and sampling, ready for use.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use etg_core::{Analysis, DecodeError};
use etg_metrics::Counter;
use etg_policy::Policies;
use etg_span::{Format, RequestId, Rule, Rules, Secret, SynopsisMaker};
use xxhash_rust::xxh3::xxh3_64;

use crate::synopsis::Synopsis;
use crate::traces;

/// The number of the [encoding](crate::synopsis) of synopses.
const ENCODING: u8 = 3;
/// Around a change of the settings, calls with the old and the new ones alternate. So the newest few analysers are kept.
const CACHED_MIN: usize = 4;
/// After many changes in a row, a plan has more sets of policies than that. So others are kept too, until so many calls have passed them over.
const IDLE_CALLS_MAX: u32 = 512;

/// The `error_rules`, under which each record also gets the synopsis that `analysis` needs, if any.
pub fn rules(error_rules: &[Rule], analysis: &Analysis) -> Result<Rules, DecodeError> {
    let rules = Rules::new(error_rules);
    Ok(if analysis.needs_synopses() { rules.with_synopses(Analyser::of(analysis)?) } else { rules })
}

/// Makes synopses.
#[derive(Debug)]
pub struct Analyser {
    analysis: Analysis,
    hash: u64,
    counter: Option<Counter>,
    policies: Option<Policies>,
}

impl Analyser {
    /// The analyser for these settings. Every plan and many calls bring them anew, and parsing policies compiles their
    /// patterns, so the process keeps the last few.
    pub fn of(analysis: &Analysis) -> Result<Arc<Self>, DecodeError> {
        /// Newest first, each with the number of calls since it was last used.
        static CACHED: Mutex<VecDeque<(Arc<Analyser>, u32)>> = Mutex::new(VecDeque::new());
        let mut cached = CACHED.lock().unwrap();
        cached.iter_mut().for_each(|(_, idle)| *idle = idle.saturating_add(1));
        let mut places = 0..;
        cached.retain(|it| places.next() < Some(CACHED_MIN) || it.1 < IDLE_CALLS_MAX);
        if let Some((found, idle)) = cached.iter_mut().find(|it| it.0.analysis == *analysis) {
            *idle = 0;
            return Ok(found.clone());
        }
        let policies = analysis.policies.as_deref().map(Policies::from_stored).transpose();
        let new = Arc::new(Self {
            analysis: analysis.clone(),
            hash: xxh3_64(
                &postcard::to_stdvec(&(ENCODING, &analysis.policies, &analysis.span_metrics))
                    .expect("it is plain data"),
            ),
            counter: analysis.span_metrics.as_ref().map(Counter::new),
            policies: policies.map_err(|_| DecodeError("list of policies"))?,
        });
        cached.push_front((new.clone(), 0));
        Ok(new)
    }

    /// The sampling policies, if there are any.
    pub fn policies(&self) -> Option<&Policies> {
        self.policies.as_ref()
    }
}

impl SynopsisMaker for Analyser {
    fn hash(&self) -> u64 {
        self.hash
    }

    fn synopsis(&self, format: Format, record: &[u8], id: RequestId, secret: Secret) -> Vec<u8> {
        let request: Cow<[u8]> = match format {
            Format::OtlpJson => etg_otlp::request_from_record(record).unwrap_or_default().into(),
            _ => record.into(),
        };
        let tally = self.counter.as_ref().map(|it| it.count_encoded(&request)).unwrap_or_default();
        let (traces, triggered) =
            self.policies().map(|it| traces::of_request(&request, it, secret)).unwrap_or_default();
        Synopsis { request: id, triggered, tally: &tally, traces: traces.as_flattened() }.encode()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_sets_of_policies_are_compiled_once_while_they_are_in_use_and_dropped_afterwards() {
        let sets = Vec::from_iter((1..=12).map(|percent| {
            let policy = format!(r#""probabilistic":{{"sampling_percentage":{percent}}}"#);
            let stored =
                format!(r#"{{"policies":[{{"name":"a","type":"probabilistic",{policy}}}]}}"#);
            Analysis { policies: Some(stored), ..Analysis::default() }
        }));
        let compiled =
            Vec::from_iter(sets.iter().map(|it| Arc::downgrade(&Analyser::of(it).unwrap())));
        for (set, first) in sets.iter().zip(&compiled).cycle().take(100) {
            assert!(first.ptr_eq(&Arc::downgrade(&Analyser::of(set).unwrap())));
        }
        (0..IDLE_CALLS_MAX).for_each(|_| _ = Analyser::of(&sets[11]));
        assert!(compiled[0].upgrade().is_none());
    }
}
