//! The receivers' reports, as objects in the log.
//!
//! A report is an empty object whose name has all the information, so one listing reads the reports of
//! all receivers, and a receiver can still report on a disk that is full. A receiver deletes its last
//! report once it has written the next. Reports are never synced: one that a loss of power takes away
//! makes its receiver count as silent, which it then is.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::{Duration, SystemTime};

use etg_core::{Delay, LogRoom, ReceiverReport, ReceiverState, SlotClaim, SlotEnd, Version};
use etg_planner::Progress;
use etg_store::StoreError;
use etg_stream::{BootTime, Offset};
use futures::TryStreamExt;
use futures::future::try_join_all;

use crate::floors::SLOTS_MAX;
use crate::log::Log;
use crate::revocations;

const DIRECTORY: &str = "receivers";
/// Precedes the numbers in a name, which are then in base 36, as a file's name may have only 255 bytes. Those of version 10 are decimal.
const BASE_36: &str = "b36";
/// Sorts after the name of every report.
const ALL: &str = "~";
/// A report that is this much older than the newest of its process was left behind by a failed request.
const STRAY_MILLIS: u64 = 5_000;
const STATES: [(ReceiverState, &str); 5] = [
    (ReceiverState::Ready, "ready"),
    (ReceiverState::LogFull, "full"),
    (ReceiverState::LogUnavailable, "unavailable"),
    (ReceiverState::RepliesLost, "unheard"),
    (ReceiverState::Stopped, "stopped"),
];

impl Log {
    /// The newest report of each process.
    pub async fn reports(&self) -> Result<Vec<ReceiverReport>, StoreError> {
        let names = self.objects.list(DIRECTORY, ALL).await?;
        Ok(newest_in(&names).into_values().collect())
    }

    /// How long ago a `process` has last reported, by this machine's clock and the log's.
    pub async fn report_age(&self, process: u64) -> Result<Option<Duration>, StoreError> {
        let mut listing = self.objects.store.list(Some(&DIRECTORY.into()));
        let mut written_at = None;
        while let Some(object) = listing.try_next().await? {
            if object.location.filename().and_then(parse).is_some_and(|it| it.process == process) {
                written_at = written_at.max(Some(SystemTime::from(object.last_modified)));
            }
        }
        Ok(written_at.map(|it| it.elapsed().unwrap_or_default()))
    }

    /// The newest report of each process with this `id`.
    pub(crate) async fn reports_of_id(&self, id: u32) -> Result<Vec<ReceiverReport>, StoreError> {
        let names = self.objects.list_prefixed(DIRECTORY, &format!("{id:03}-")).await?;
        Ok(newest_in(&names).into_values().collect())
    }

    /// For the first slots, how far receivers say that they have been written.
    pub async fn reported_ends(&self) -> Result<Vec<Offset>, StoreError> {
        let id = match self.id().await {
            Err(error @ StoreError::Unavailable(_)) => return Err(error),
            id => id.ok().flatten().unwrap_or(0),
        };
        Ok(ends_in(&self.reports().await?, id))
    }

    pub(crate) async fn write_report(&self, report: &ReceiverReport) -> Result<(), StoreError> {
        self.objects.touch(DIRECTORY, name(report)).await
    }

    pub(crate) async fn delete_report(&self, report: &ReceiverReport) -> Result<(), StoreError> {
        self.objects.delete(DIRECTORY, vec![name(report)]).await
    }

    /// Deletes the reports of which the planner with this `progress` has no more use. One that shows a segment which is not
    /// indexed yet may be all that is left of that segment.
    pub(crate) async fn prune_reports(&self, progress: &Progress) -> Result<(), StoreError> {
        let Progress { receivers, streams, .. } = progress;
        let is_indexed = |report: ReceiverReport| {
            let indexed =
                streams.get(report.written.slot as usize).map_or(0, |it| it.indexed_offset);
            ends_in(&[report], self.expected_id()).iter().all(|&end| end <= indexed)
        };
        let mut names = self.objects.list(DIRECTORY, ALL).await?;
        let newest = newest_in(&names);
        let obsolete = receivers.iter().filter(|it| it.is_obsolete).map(|it| it.report);
        let obsolete = BTreeMap::from_iter(obsolete.map(|it| (it.process, it.uptime_millis)));
        let is_obsolete = |report: ReceiverReport| {
            obsolete.get(&report.process).is_some_and(|&it| report.uptime_millis <= it)
                && is_indexed(report)
        };
        let is_useless = |it: ReceiverReport| {
            is_obsolete(it) || newest[&it.process].uptime_millis - it.uptime_millis >= STRAY_MILLIS
        };
        // Readers cease to watch a slot whose holder has no report, and that holder may only be asleep.
        let claims = newest.values().filter(|&&it| is_obsolete(it)).filter_map(|it| it.claim);
        try_join_all(claims.map(|claim| revocations::revoke(&self.objects, claim))).await?;
        // A process's newest report goes last, or an older one would seem to be its last word.
        names.sort();
        names.retain(|name| parse(name).is_some_and(is_useless));
        self.objects.delete(DIRECTORY, names).await
    }
}

/// The newest report of each process among `names`.
fn newest_in(names: &[String]) -> BTreeMap<u64, ReceiverReport> {
    let mut reports = Vec::from_iter(names.iter().filter_map(|name| parse(name)));
    reports.sort_by_key(|report| report.uptime_millis);
    reports.into_iter().map(|it| (it.process, it)).collect()
}

/// For the first slots of the log with this `id`, how far `reports` say that they have been written. A report is made only
/// after those segments are durable. So they are there or have been trimmed, unless they are lost, however old or new it is.
pub(crate) fn ends_in(reports: &[ReceiverReport], id: u64) -> Vec<Offset> {
    let mut ends = Vec::new();
    for SlotEnd { log, slot, end } in reports.iter().map(|it| it.written) {
        if end > 0 && [0, id as u16].contains(&log) {
            ends.resize(ends.len().max(slot as usize + 1), 0);
            ends[slot as usize] = end.max(ends[slot as usize]);
        }
    }
    ends
}

/// A bucket lists in ascending order. So a listing that no longer finds a report still has the next ahead.
fn name(report: &ReceiverReport) -> String {
    let ReceiverReport { id, process, address, started_at, uptime_millis, state, .. } = *report;
    let (_, state) = STATES.iter().find(|(it, _)| *it == state).expect("every state has a name");
    let [port, ip_high, ip_low] = report.answers_at.map_or([0; 3], address_numbers);
    let numbers = [
        started_at,
        report.fault_millis,
        report.last_fault.until_millis,
        report.last_fault.millis,
        report.last_stall.until_millis,
        report.last_stall.millis,
        report.refused_requests,
        report.behind_millis,
        report.has_grpc_senders.into(),
        u64::from(report.is_draining) + u64::from(report.is_aside),
        report.room.budget_bytes,
        report.room.limit_bytes,
        report.room.is_limited_by_disk.into(),
        report.started.boot,
        report.started.millis,
        report.accepted_requests,
        report.claim.map_or(0, |it| it.slot.into()),
        report.claim.map_or(0, |it| it.epoch),
        report.written.log.into(),
        report.written.slot.into(),
        report.last_slow_write.until_millis,
        report.last_slow_write.millis,
        report.refused_sizes,
        report.newest_version.0.into(),
        report.refused_unready,
        port,
        ip_high,
        ip_low,
    ];
    // A name has room for only one of the two. Without the second, traces at worst wait longer.
    let rare = match (report.queued_millis, report.connected_ago_millis) {
        (0, 0) => vec![],
        (0, connected_ago) => vec![0, connected_ago],
        (queued, _) => vec![queued],
    };
    let numbers = Vec::from_iter(numbers.into_iter().chain(rare).map(in_base_36)).join("-");
    let end = report.written.end;
    format!(
        "{id:03}-{process:016x}-{uptime_millis:013}-{state}-{address:x}-{BASE_36}-{numbers}-{end}"
    )
}

fn address_numbers(address: SocketAddr) -> [u64; 3] {
    let ip = match address.ip() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped().to_bits(),
        IpAddr::V6(ip) => ip.to_bits(),
    };
    [address.port().into(), (ip >> u64::BITS) as u64, ip as u64]
}

fn address_of([port, ip_high, ip_low]: [u64; 3]) -> Option<SocketAddr> {
    let ip = Ipv6Addr::from_bits(u128::from(ip_high) << u64::BITS | u128::from(ip_low));
    Some((ip.to_canonical(), u16::try_from(port).ok().filter(|&it| it > 0)?).into())
}

fn in_base_36(number: u64) -> String {
    let places = (0..=number.checked_ilog(36).unwrap_or(0)).rev();
    places
        .filter_map(|place| char::from_digit((number / 36_u64.pow(place) % 36) as u32, 36))
        .collect()
}

/// The slot's end comes last, in decimal as in the names of segments. New numbers go before it. Those that version 10 lacks are 0, and
/// those that a later release adds are passed over.
fn parse(name: &str) -> Option<ReceiverReport> {
    let (name, end) = name.rsplit_once('-')?;
    let mut fields = name.split('-').peekable();
    let [id, process, uptime, state, address] = [(); 5].map(|()| fields.next().unwrap_or_default());
    let base = if fields.next_if_eq(&BASE_36).is_some() { 36 } else { 10 };
    let mut number = || u64::from_str_radix(fields.next()?, base).ok();
    let mut is_aside = false;
    let report = ReceiverReport {
        id: id.parse().ok()?,
        process: u64::from_str_radix(process, 16).ok()?,
        uptime_millis: uptime.parse().ok()?,
        state: STATES
            .iter()
            .find(|(_, it)| *it == state)
            .map_or(ReceiverState::LogUnavailable, |it| it.0),
        address: u64::from_str_radix(address, 16).ok()?,
        started_at: number()?,
        fault_millis: number()?,
        last_fault: Delay { until_millis: number()?, millis: number()? },
        last_stall: Delay { until_millis: number()?, millis: number()? },
        refused_requests: number()?,
        behind_millis: number()?,
        has_grpc_senders: number()? > 0,
        is_draining: number().inspect(|&it| is_aside = it > 1)? > 0,
        is_aside,
        room: LogRoom {
            budget_bytes: number()?,
            limit_bytes: number()?,
            is_limited_by_disk: number()? > 0,
        },
        started: BootTime { boot: number()?, millis: number()? },
        accepted_requests: number()?,
        claim: Some(SlotClaim { slot: number()?.try_into().ok()?, epoch: number()? })
            .filter(|it| it.epoch > 0),
        written: SlotEnd {
            log: number()?.try_into().ok()?,
            slot: number()?.try_into().ok().filter(|&it| it < SLOTS_MAX)?,
            end: end.parse().ok()?,
        },
        last_slow_write: Delay {
            until_millis: number().unwrap_or(0),
            millis: number().unwrap_or(0),
        },
        refused_sizes: number().unwrap_or(0),
        newest_version: number().map(|it| Version(it as u32)).unwrap_or_default(),
        refused_unready: number().unwrap_or(0),
        answers_at: address_of([(); 3].map(|()| number().unwrap_or(0))),
        is_answer: false,
        queued_millis: number().unwrap_or(0),
        connected_ago_millis: 0,
        reserved: 0,
    };
    let connected_ago_millis = number().filter(|_| report.queued_millis == 0).unwrap_or(0);
    Some(ReceiverReport { connected_ago_millis, ..report })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// That of a busy receiver of version 10, after a year.
    const OLD_NAME: &str = "255-ffffffffffffffff-0031536000000-unavailable-ffffffff-1780000000000-86400000-31536000000-300000-\
                            31536000000-10000-10000000-10000-1-1-9000000000000-9000000000000-1-18446744073709551615-31536000000-\
                            300000000000-255-100-65535-255-1200000000";

    #[test]
    fn a_name_of_version_10_is_read_and_a_new_one_fits_a_file_name() {
        let old = parse(OLD_NAME).unwrap();
        assert_eq!((old.written.end, old.refused_sizes), (1_200_000_000, 0));
        let new =
            ReceiverReport { last_slow_write: old.last_fault, refused_sizes: u64::MAX, ..old };
        assert_eq!(parse(&name(&new)), Some(new));
        assert!(name(&new).len() < 230, "{}", name(&new));
        let queued = ReceiverReport { behind_millis: 86_400_000, queued_millis: 86_399_000, ..new };
        assert_eq!(parse(&name(&queued).replace("-1200000000", "-more-1200000000")), Some(queued));
        assert!(name(&queued).len() < 240, "{}", name(&queued));
        let draining = ReceiverReport { connected_ago_millis: 1_250, ..new };
        assert_eq!(parse(&name(&draining)), Some(draining));
        for address in ["10.1.2.3:8888", "[fd00:ffff::ffff:1:2:3]:65535"] {
            let asked = ReceiverReport { answers_at: address.parse().ok(), ..new };
            assert_eq!(parse(&name(&asked)), Some(asked));
        }
    }
}
