//! The receivers' reports, as objects in the log.
//!
//! A report is an empty object whose name has all the information, so one listing reads the reports of
//! all receivers, and a receiver can still report on a disk that is full. A receiver deletes its last
//! report once it has written the next. Reports are never synced: one that a loss of power takes away
//! makes its receiver count as silent, which it then is.

use std::collections::BTreeMap;

use etg_core::planner::ReceiverProgress;
use etg_core::{ReceiverReport, ReceiverState};
use etg_store::StoreError;

use crate::log::Log;

const DIRECTORY: &str = "receivers";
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
        let mut reports = Vec::from_iter(names.iter().filter_map(|name| parse(name)));
        reports.sort_by_key(|report| report.uptime_millis);
        let newest = BTreeMap::from_iter(reports.into_iter().map(|it| (it.process, it)));
        Ok(newest.into_values().collect())
    }

    pub(crate) async fn write_report(&self, report: &ReceiverReport) -> Result<(), StoreError> {
        self.objects.touch(DIRECTORY, name(report)).await
    }

    pub(crate) async fn delete_report(&self, report: &ReceiverReport) -> Result<(), StoreError> {
        self.objects.delete(DIRECTORY, vec![name(report)]).await
    }

    /// Deletes the reports of which a planner that knows `receivers` has no more use.
    pub(crate) async fn prune_reports(
        &self,
        receivers: &[ReceiverProgress],
    ) -> Result<(), StoreError> {
        let is_useless = |report: ReceiverReport| {
            let known = receivers.iter().find(|it| it.report.process == report.process);
            known.is_some_and(|it| {
                match it.report.uptime_millis.checked_sub(report.uptime_millis) {
                    Some(age_millis) => it.is_obsolete || age_millis >= STRAY_MILLIS,
                    None => false,
                }
            })
        };
        let mut names = self.objects.list(DIRECTORY, ALL).await?;
        // A process's newest report goes last, or an older one would seem to be its last word.
        names.sort();
        names.retain(|name| parse(name).is_some_and(is_useless));
        self.objects.delete(DIRECTORY, names).await
    }
}

/// A bucket lists in ascending order. So a listing that no longer finds a report still has the next ahead.
fn name(report: &ReceiverReport) -> String {
    let ReceiverReport { id, process, started_at, uptime_millis, state, .. } = *report;
    let ReceiverReport { fault_millis, refused_requests, behind_millis, log_limit_bytes, .. } =
        *report;
    let (_, state) = STATES.iter().find(|(it, _)| *it == state).expect("every state has a name");
    format!(
        "{id:03}-{process:016x}-{uptime_millis:013}-{state}-{started_at}-{fault_millis}-\
         {refused_requests}-{behind_millis}-{log_limit_bytes}"
    )
}

fn parse(name: &str) -> Option<ReceiverReport> {
    let fields = Vec::from_iter(name.split('-'));
    let [id, process, uptime, state, started_at, faults, refused, behind, limit] = fields[..]
    else {
        return None;
    };
    Some(ReceiverReport {
        id: id.parse().ok()?,
        process: u64::from_str_radix(process, 16).ok()?,
        started_at: started_at.parse().ok()?,
        uptime_millis: uptime.parse().ok()?,
        state: STATES.iter().find(|(_, it)| *it == state)?.0,
        fault_millis: faults.parse().ok()?,
        refused_requests: refused.parse().ok()?,
        behind_millis: behind.parse().ok()?,
        log_limit_bytes: limit.parse().ok()?,
    })
}
