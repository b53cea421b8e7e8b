//! The overview of failures: the groups in a period, with exact counts, most urgent first.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};

use anyhow::Result;
use etg_core::Tenant;
use etg_diagnosis::{Class, Group, Incident};
use serde::Serialize;

use super::rates::FailureRate;
use super::schema::NANOS_PER_SECOND;
use super::search::Search;
use super::snapshot::Snapshot;
use super::survey::{Survey, Surveyed};

const GROUPS_SHOWN: usize = 100;

/// The groups of a period. `crates/query/README.md` describes its fields.
#[derive(Debug, Default, Serialize)]
pub struct Overview {
    /// The seconds that are counted. The first slot and the last may reach beyond them.
    period: Range<i64>,
    start_second: i64,
    slot_seconds: i64,
    /// When the newest trace failed, ignoring traces with wrong clocks.
    newest_ms: Option<i64>,
    /// The error traces in each slot, but for those that a policy drops.
    counts: Vec<u32>,
    /// The traces in each slot that have neither failed nor been slow. It is empty if there are none.
    sampled_counts: Vec<u32>,
    /// All slow traces, as one group. Its tenant and its surge are those of the tenant in which they are most urgent.
    pub slow: Option<Listed>,
    /// How many groups there are, including those that are not listed.
    pub group_count: usize,
    /// The error traces that are too far ahead for the newest period to cover them.
    pub later_traces: u64,
    /// Most urgent first.
    pub groups: Vec<Listed>,
}

/// A group, with what it has within the period.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct Listed {
    pub id: i64,
    #[serde(flatten)]
    pub group: Group,
    pub title: String,
    /// The reason and the ID of its newest trace, or of the newest in its `surge`.
    pub message: String,
    pub example: String,
    pub first_ms: i64,
    pub last_ms: i64,
    pub traces: u64,
    counts: Vec<u32>,
    pub surge: Option<Surge>,
    pub failure_rate: Option<FailureRate>,
    pub is_new: bool,
    pub is_muted: bool,
}

/// The incident of a group that the page describes.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct Surge {
    #[serde(flatten)]
    pub incident: Incident,
    /// Those of its traces that failed within the period, and the slots of that which it covers.
    traces_in_period: u64,
    first_slot: i64,
    last_slot: i64,
    /// Its share of all error traces in its seconds. Only the first group and the chosen one have it.
    share_of_errors: Option<f64>,
}

impl Snapshot {
    pub fn overview(&self, survey: &Survey) -> Result<Overview> {
        let Survey { frame, groups, .. } = survey;
        let mut counts = vec![0u32; frame.slot_count()];
        for group in groups.iter().filter(|it| it.group.class == Class::Error) {
            counts
                .iter_mut()
                .zip(&group.counts)
                .for_each(|(all, one)| *all = all.saturating_add(*one));
        }
        // Reserve the second half of the list for the largest groups, however many are surging. A muted group stays in
        // the list if it is large, so that it can be found again.
        let mut shown = Vec::from_iter(groups.iter().enumerate());
        shown[groups.len().min(GROUPS_SHOWN / 2)..]
            .sort_by_key(|(rank, it)| (Reverse(it.traces), *rank));
        // A link may name any of them.
        shown.sort_by_key(|(_, it)| !it.is_chosen);
        shown.truncate(GROUPS_SHOWN);
        shown.sort_by_key(|(rank, _)| *rank);
        survey.counts.expect(shown.iter().map(|it| it.1.id));
        Ok(Overview {
            period: frame.seconds(),
            start_second: frame.start_of(0),
            slot_seconds: frame.width,
            newest_ms: Some(frame.newest_second * 1000),
            counts,
            sampled_counts: Surveyed::sum_of(&survey.sampled)
                .map(|it| it.counts)
                .unwrap_or_default(),
            slow: Surveyed::sum_of(&survey.slow).map(|it| self.listed(survey, &it)).transpose()?,
            group_count: groups.len(),
            later_traces: if frame.is_newest {
                self.errors_after(survey, frame.seconds().end)?
            } else {
                0
            },
            groups: self.read_each(&shown, |(_, it)| self.listed(survey, it))?,
        })
    }

    /// Whether the traces of `group` have an error.
    pub fn has_failed(&self, group: i64) -> bool {
        self.groups.get(&group).is_some_and(|it| it.group.class.has_failed())
    }

    /// The tenants that have traces.
    pub fn tenants(&self) -> BTreeSet<&Tenant> {
        self.groups.values().map(|it| &it.group.tenant).collect()
    }

    /// Whether `group` has error traces of a tenant that the `survey` covers.
    fn is_of_errors(&self, survey: &Survey, group: i64) -> bool {
        self.groups.get(&group).map(|it| &it.group).is_some_and(|group| {
            group.class == Class::Error
                && survey.tenant.as_ref().is_none_or(|it| *it == group.tenant)
        })
    }

    fn errors_after(&self, survey: &Survey, second: i64) -> Result<u64> {
        let last = self.groups.values().map(|it| it.last_failed / NANOS_PER_SECOND).max();
        self.traces_in(second..last.map_or(second, |it| second.max(it + 1)), |id| {
            self.is_of_errors(survey, id)
        })
    }

    fn share_of_errors(&self, survey: &Survey, group: i64, incident: Incident) -> Result<f64> {
        let own = self.traces_in(incident.seconds(), |id| id == group)?;
        let all =
            self.traces_in(incident.seconds(), |id| id == group || self.is_of_errors(survey, id))?;
        Ok(own as f64 / all.max(1) as f64)
    }

    /// The traces of an `incident` of `group` that failed within the period of the `survey`.
    fn traces_shown(&self, survey: &Survey, group: i64, incident: Incident) -> Result<u64> {
        let shown = survey.frame.seconds();
        let common = incident.start_second.max(shown.start)..incident.end_second.min(shown.end);
        if common == incident.seconds() {
            return Ok(incident.traces);
        }
        let bins = survey.counts.bins_within(
            self,
            group,
            i64::MAX,
            common.start..common.end.max(common.start),
        )?;
        Ok(bins.iter().map(|it| it.traces).sum())
    }

    fn listed(&self, survey: &Survey, it: &Surveyed) -> Result<Listed> {
        let frame = &survey.frame;
        let second_in = |slot: Option<usize>, is_last| {
            let Some(slot) = slot else {
                let seconds = survey.seconds_of(it.surge);
                return Ok(if is_last { seconds.end - 1 } else { seconds.start });
            };
            let Range { start, end } = frame.seconds();
            self.outer_second(
                survey,
                it.id,
                start.max(frame.start_of(slot))..end.min(frame.start_of(slot + 1)),
                is_last,
            )
        };
        let first = second_in(it.counts.iter().position(|&n| n > 0), false)?;
        let last = second_in(it.counts.iter().rposition(|&n| n > 0), true)?;
        let (mut newest, shown) =
            (Default::default(), it.surge.map_or(last..last + 1, |it| it.seconds()));
        self.search(
            &Search {
                group: Some(it.id),
                seconds: Some(shown),
                needs_only_one: true,
                ..Search::default()
            },
            |trace| {
                newest = (trace.message, trace.id);
                Ok(ControlFlow::Break(()))
            },
        )?;
        let slot = |second: i64| {
            (second / frame.width - frame.slots.start()).clamp(0, frame.slot_count() as i64 - 1)
        };
        let incident = it.surge;
        let has_headline =
            it.is_chosen || survey.groups.first().is_some_and(|first| first.id == it.id);
        let shared = incident.filter(|_| has_headline && it.group.class.has_failed());
        let share_of_errors =
            shared.map(|incident| self.share_of_errors(survey, it.id, incident)).transpose()?;
        let traces_in_period =
            incident.map_or(Ok(0), |surge| self.traces_shown(survey, it.id, surge))?;
        let surge = |incident: Incident| Surge {
            incident,
            traces_in_period,
            first_slot: slot(incident.start_second),
            last_slot: slot(incident.end_second - 1),
            share_of_errors,
        };
        Ok(Listed {
            id: it.id,
            group: it.group.clone(),
            title: it.group.to_string(),
            message: newest.0,
            example: newest.1,
            first_ms: first * 1000,
            last_ms: last * 1000,
            traces: it.traces,
            counts: it.counts.clone(),
            surge: incident.map(surge),
            failure_rate: self.failure_rate(survey, it, incident)?,
            is_new: it.is_new,
            is_muted: it.is_muted,
        })
    }

    /// The first or the last second with a trace of `group`, within one `slot` that has one.
    fn outer_second(
        &self,
        survey: &Survey,
        group: i64,
        mut slot: Range<i64>,
        is_last: bool,
    ) -> Result<i64> {
        while slot.end - slot.start > 1 {
            let narrower = slot.end - slot.start - 1;
            let bins = survey.counts.bins_within(self, group, narrower, slot.clone())?;
            let outer = bins.iter().max_by_key(|it| if is_last { it.start } else { -it.start });
            let Some(outer) = outer else { break };
            slot = outer.start..outer.start + outer.seconds;
        }
        Ok(slot.start)
    }
}
