//! `etg-lab diagnosis`: injects faults into a shop on real SDKs, and judges what `etg` says about each.

mod cases;
mod fleet;

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::{Value, json};

use self::cases::{CASES, Case, Fault, is_held_out};
use self::fleet::Fleet;

/// The calm before a fleet's first case, and after each, in which its incident must be resolved.
const CALM_SECONDS: u64 = 60;
const LOOK_SECONDS: u64 = 10;

/// The flags of `etg-lab diagnosis`.
#[derive(clap::Args, Debug)]
pub struct Args {
    /// Run the third of the cases that is kept out of development, and not the others
    #[arg(long)]
    held_out: bool,
    /// Inject no fault for this long, and count what is said all the same
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, conflicts_with = "held_out")]
    calm: Option<Duration>,
    /// Keep no slow and no healthy traces, and leave out the cases that need them
    #[arg(long)]
    errors_only: bool,
    /// How many shops run side by side. Each takes about one core
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..))]
    shops: u8,
}

/// Prints a line for each case, or for each shop if it is calm.
pub fn run(args: &Args, etg: &Path) -> Result<()> {
    let mut cases = Vec::from_iter(
        (0..CASES.len()).filter(|&it| is_held_out(it) == args.held_out).map(|it| CASES[it]),
    );
    cases.retain(|it| !(args.errors_only && it.faults[0].is_slowness()));
    let shop = |number: usize| {
        let folder = tempfile::tempdir()?;
        let fleet = Fleet::start(etg, folder.path(), !args.errors_only)?;
        if let Some(length) = args.calm {
            return stay_calm(&fleet, length);
        }
        fleet.trade(&[], CALM_SECONDS)?;
        cases
            .iter()
            .skip(number)
            .step_by(args.shops.into())
            .try_for_each(|case| judge(&fleet, case))
    };
    thread::scope(|scope| {
        let shops =
            Vec::from_iter((0..args.shops.into()).map(|number| scope.spawn(move || shop(number))));
        shops.into_iter().try_for_each(|it| it.join().expect("a shop does not panic"))
    })
}

fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

fn names(fault: &Fault, title: &Value) -> bool {
    fault.words.iter().all(|word| title.as_str().is_some_and(|title| title.contains(word)))
}

/// The group's differences, as `key=value`.
fn differences(fleet: &Fleet, group: &Value, period_seconds: u64) -> Result<Vec<String>> {
    let found =
        fleet.get(&format!("groups/{}/differences?seconds={period_seconds}", group["id"]))?;
    Ok(pairs(&found))
}

fn pairs(comparison: &Value) -> Vec<String> {
    let pair = |it: &Value| format!("{}={}", it["key"], it["value"]).replace('"', "");
    list(&comparison["differences"]).iter().map(pair).collect()
}

/// The first rows of the view that `case` is about, each with its differences.
fn first_rows(fleet: &Fleet, case: &Case) -> Result<Vec<(Value, Vec<String>)>> {
    let mut overview = fleet.get(&format!("groups?seconds={}", case.period_seconds))?;
    if case.faults[0].is_slowness() {
        let site = &fleet.get(&format!("slow?seconds={}", case.period_seconds))?["sites"][0];
        let row = json!({"title": site["title"], "surge": overview["slow"]["surge"].take()});
        return Ok(vec![(row, pairs(&site["comparison"]))]);
    }
    let groups = list(&overview["groups"]).iter().take(case.faults.len());
    groups.map(|it| Ok((it.clone(), differences(fleet, it, case.period_seconds)?))).collect()
}

fn judge(fleet: &Fleet, case: &Case) -> Result<()> {
    if case.is_repeat {
        fleet.trade(case.faults, case.seconds)?;
        fleet.trade(&[], CALM_SECONDS)?;
    }
    let began = Instant::now();
    fleet.trade(case.faults, case.seconds)?;
    let rows = first_rows(fleet, case)?;
    fleet.trade(&[], CALM_SECONDS)?;

    let is_named = |fault: &Fault| {
        rows.iter().any(|(group, differences)| {
            let has_value = |(key, values): (&str, &str)| {
                values.split('|').all(|it| {
                    differences.iter().any(|found| {
                        found.replacen("callee.host.name=", "host.name=", 1)
                            == format!("{key}={it}")
                    })
                })
            };
            let is_surging = group["surge"]["is_ongoing"] == true;
            is_surging
                && names(fault, &group["title"])
                && fault.only.map_or(differences.is_empty(), has_value)
        })
    };
    let alerts =
        Vec::from_iter(fleet.alerts.lock().unwrap().iter().filter(|it| it.0 > began).cloned());
    let told = |fault: &Fault, status: &str| {
        let is_it = |alert: &Value| {
            alert["status"] == status && names(fault, &alert["annotations"]["summary"])
        };
        alerts
            .iter()
            .find(|it| is_it(&it.1))
            .map_or("never".into(), |it| format!("{:.1} s", (it.0 - began).as_secs_f64()))
    };
    let [fired, resolved] = ["firing", "resolved"]
        .map(|status| Vec::from_iter(case.faults.iter().map(|it| told(it, status))).join(" and "));
    let is_other =
        |alert: &Value| !case.faults.iter().any(|it| names(it, &alert["annotations"]["summary"]));
    let others = alerts.iter().filter(|it| it.1["status"] == "firing" && is_other(&it.1));
    let others = Vec::from_iter(others.map(|it| it.1["annotations"]["summary"].to_string()));
    let said = Vec::from_iter(
        rows.iter().map(|(group, differences)| format!("{} {differences:?}", group["title"])),
    );
    let verdict = if case.faults.iter().all(is_named) { "right" } else { "WRONG" };
    println!(
        "{verdict} | {} | told after {fired} | resolved after {resolved} | {} | other alerts: {others:?}",
        case.name,
        said.join(", ")
    );
    Ok(())
}

fn stay_calm(fleet: &Fleet, length: Duration) -> Result<()> {
    let (began, mut looks, mut surges, mut slow_surges, mut called_different) =
        (Instant::now(), 0, 0, 0, 0);
    while began.elapsed() < length {
        let look = || {
            let (overview, slowness) = (fleet.get("groups")?, fleet.get("slow")?);
            slow_surges += usize::from(!overview["slow"]["surge"].is_null());
            called_different += list(&slowness["sites"])
                .iter()
                .map(|it| pairs(&it["comparison"]).len())
                .sum::<usize>();
            for group in list(&overview["groups"]) {
                looks += 1;
                surges += usize::from(!group["surge"].is_null());
                called_different += differences(fleet, group, 900)?.len();
            }
            anyhow::Ok(())
        };
        thread::scope(|scope| {
            let looking = scope.spawn(look);
            fleet.trade(&[], LOOK_SECONDS)?;
            looking.join().expect("looking does not panic")
        })?;
    }
    for (at, alert) in fleet.alerts.lock().unwrap().iter() {
        println!("after {:?} | {} | {}", *at - began, alert["status"], alert["annotations"]);
    }
    let alerts = fleet.alerts.lock().unwrap().len();
    println!(
        "calm for {length:?} | {alerts} alerts | in {looks} looks at a group, {surges} surges and {called_different} differences | {slow_surges} looks with a surge of slow traces"
    );
    Ok(())
}
