//! Runs one scenario: prepares its folder, broker and bucket, has a trial make a record, and sums that up.

use anyhow::{Context, Result, ensure};
use nix::sys::resource::{Resource, getrlimit, setrlimit};

use super::demands::Demands;
use super::flags::{Flags, TargetFlags};
use super::meetings::Meetings;
use super::record::Record;
use super::summary::Summary;
use super::trial::Trial;
use super::up::{STORED_BYTES_PER_SPAN, end_of};
use crate::bench::broker::Broker;
use crate::bench::bucket::{Bucket, Choice};
use crate::bench::scratch::Scratch;
use crate::bench::setup::{Load, Setup};

/// On several machines, only the leading one gets the summary.
pub fn run(setup: &Setup, demands: Demands, flags: &Flags) -> Result<Option<Summary>> {
    let meetings = Meetings::join(&flags.target.machines)?;
    let record = record(setup, demands, flags, &meetings).inspect_err(|it| meetings.give_up(it))?;
    let all = meetings.hand_in(record)?.into_iter().reduce(Record::add);
    Ok(all.map(|record| Summary::new(setup, demands, flags, record)))
}

fn record(setup: &Setup, demands: Demands, flags: &Flags, meetings: &Meetings) -> Result<Record> {
    let has_servers = setup.is_on_kafka || setup.bucket.is_some();
    ensure!(
        !demands.is_bare || !has_servers && flags.kill.is_none(),
        "real-bare takes no Kafka, bucket or kill"
    );
    ensure!(setup.load != Load::Backlog || flags.kill.is_none(), "a backlog takes no --kill");
    match demands.target {
        Some(_) => ensure!(!setup.is_on_kafka, "it is the real-* scenarios that take --kafka"),
        None => ensure!(flags.target == TargetFlags::default(), "it takes no flags of target-*"),
    }
    // The sender's connections need more files than the usual soft limit allows.
    let (_, files_max) = getrlimit(Resource::RLIMIT_NOFILE)?;
    _ = setrlimit(Resource::RLIMIT_NOFILE, files_max, files_max);

    let choice = flags.bucket(setup.bucket.clone(), demands);
    let spans_kept = match choice {
        Some(Choice::StandIn { .. }) => 0,
        _ => setup.traffic.spans.min(setup.traffic.rate * 360),
    };
    let mut scratch =
        Scratch::create(setup.scratch_parent.as_deref(), spans_kept * STORED_BYTES_PER_SPAN)?;
    if flags.keep {
        scratch.keep();
        eprintln!("{}: the run's folder is {}", setup.name, scratch.path().display());
    }
    if setup.is_on_kafka {
        scratch.broker = Some(Broker::start(&scratch.streams(), setup.traffic.streams)?);
    }
    scratch.bucket = choice.map(|it| Bucket::open(&it, scratch.path())).transpose()?;
    let result = Trial::new(setup, demands, flags, &scratch, meetings).run();
    match demands.target {
        Some(_) => result,
        None => result
            .with_context(|| format!("the cluster's log ends with:\n{}", end_of(&scratch.log()))),
    }
}
