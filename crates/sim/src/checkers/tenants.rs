//! One checker for each promise about tenants, and about the notes by which exporters route late records.

use std::collections::{BTreeMap, BTreeSet};

use etg_span::TraceId;

use super::violation::{Violation, ensure, judge};
use crate::record::Record;
use crate::scenario::Scenario;

pub fn check(scenario: &Scenario, record: &Record) -> Result<(), Violation> {
    // A part that was given up takes the records of its traces along.
    if scenario.loses_records() {
        return Ok(());
    }
    judge(
        &[
            ("a_tenant_is_that_of_the_first_error_and_stays", a_tenant_is_that_of_the_first_error),
            ("a_late_record_names_an_output_of_its_trace", a_late_record_names_an_output),
        ],
        record,
    )
}

fn a_tenant_is_that_of_the_first_error(record: &Record) -> Result<(), String> {
    let mut tenants = BTreeMap::new();
    for read in &record.routed {
        // Retention may have deleted the earlier output before it was read.
        let earlier = read.output_in.map(|window| tenants.get(&(&read.id, window)).copied());
        let expected = match earlier {
            Some(tenant) => tenant,
            None if read.is_late => None,
            None => Some(&read.first_span.2),
        };
        ensure(expected.is_none_or(|it| *it == read.tenant), || {
            format!("{read:?} is not of {expected:?}")
        })?;
        tenants.insert((&read.id, read.window), &read.tenant);
    }
    Ok(())
}

fn a_late_record_names_an_output(record: &Record) -> Result<(), String> {
    let (mut outputs, mut traces) = (BTreeSet::new(), BTreeSet::<&TraceId>::new());
    for read in &record.routed {
        let is_resent = |window| {
            let mut resent = record.offered.iter().filter(|it| it.section.is_resent());
            resent.any(|it| it.window == window && it.trace as u128 + 1 == read.id.value())
        };
        let is_named = read
            .output_in
            .is_some_and(|window| outputs.contains(&(&read.id, window)) || is_resent(window));
        let must_be_named = read.is_late && traces.contains(&read.id);
        ensure(is_named || !must_be_named, || format!("{read:?}"))?;
        outputs.insert((&read.id, read.window));
        traces.extend((!read.is_late).then_some(&read.id));
    }
    Ok(())
}
