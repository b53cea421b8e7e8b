//! Tenants, and the notes by which exporters route late records, through faults.

use std::collections::BTreeSet;

use etg_core::Export;
use etg_sim::{Fault, Host, Role, Script, SdkSpan, stored_policies};

fn files() -> Script {
    let script = Script::files(2).format("otlp-proto".parse().unwrap());
    script.reach_seconds(5.0).lookback_seconds(60.0).hold_seconds(30.0).true_clocks()
}

fn span(team: u8, time: f64) -> SdkSpan {
    SdkSpan::new(Role::Internal).enters(usize::from(team % 2), time).lasts(0.01).of_team(team)
}

fn with_assemblers_away(
    script: Script,
    fault: fn(Host) -> Fault,
    from: f64,
    seconds: f64,
) -> Script {
    let mut hosts = script.hosts();
    hosts.retain(|it| matches!(it, Host::Assembler(_)));
    script.fault_of_each(from..from + seconds, fault, &hosts)
}

/// The second job goes on for longer than a lookback, so only the renewals of its record have its tenant in the end.
#[test]
fn late_records_keep_the_tenant_of_their_trace_whatever_their_spans_say() {
    let late = |time| span(3, time).child_of(0).failed();
    for crash in [3.0, 20.0, 45.0, 100.0] {
        let script = files()
            .sdk_trace(&[span(1, 1.0), span(2, 2.0).child_of(0).failed(), late(30.0)])
            .sdk_trace(&[span(1, 1.0).failed(), late(40.0), late(85.0), late(130.0), late(175.0)]);
        let record = with_assemblers_away(script, Fault::Crash, crash, 2.0).ends_at(200.0).check();
        let mut outputs = record.routed.clone();
        outputs.sort_by_key(|it| it.id.value());
        let tenants = Vec::from_iter(outputs.iter().map(|it| it.tenant.as_deref().unwrap()));
        assert_eq!(tenants, [["team-2"; 2].as_slice(), &["team-1"; 5]].concat(), "{crash}");
    }
}

#[test]
fn a_sampled_trace_keeps_its_tenant_when_it_fails_elsewhere() {
    let policies = stored_policies(&["{name: all, type: always_sample}"]);
    let script = files().layout(|it| it.analysis.policies = Some(policies));
    let spans = [span(1, 1.0), span(2, 30.0).child_of(0).failed(), span(2, 60.0).child_of(0)];
    let script = with_assemblers_away(script.sdk_trace(&spans), Fault::Crash, 20.0, 2.0);
    let record = script.ends_at(80.0).check();
    let tenants = Vec::from_iter(record.routed.iter().map(|it| it.tenant.as_deref().unwrap()));
    assert_eq!(tenants, ["team-1"; 3]);
}

/// Both fail alike. The first needs two fifths of the limit, and the second five times the limit.
#[test]
fn a_flood_in_one_tenant_costs_another_no_export() {
    const LIMIT: u32 = 25;
    const SECONDS: u32 = 60;
    for fault in [Fault::Crash, Fault::Pause] {
        let mut script = files().layout(|it| it.analysis.export_limit = Some(LIMIT.into()));
        for (team, per_second) in [(1, LIMIT * 2 / 5), (2, 5 * LIMIT)] {
            for number in 0..SECONDS * per_second {
                let time = 1.0 + f64::from(number * 2 / per_second) / 2.0;
                script = script.sdk_trace(&[span(team, time).failed()]);
            }
        }
        let record = with_assemblers_away(script, fault, 15.0, 20.0).ends_at(90.0).check();
        let sent = record.exports.iter().filter(|it| matches!(it.export, Export::Sent(_)));
        let sent = BTreeSet::from_iter(sent.map(|it| it.id.value()));
        let quiet = record.routed.iter().filter(|it| it.tenant.as_deref() == Some("team-1"));
        let passed = quiet.filter(|it| sent.contains(&it.id.value())).count() as u32;
        assert_eq!(passed, SECONDS * LIMIT * 2 / 5);
        let allowed = (LIMIT * SECONDS) as usize;
        assert!((allowed * 4 / 5..allowed * 13 / 10).contains(&sent.len()), "{}", sent.len());
    }
}
