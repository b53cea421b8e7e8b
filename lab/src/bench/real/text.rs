//! A run's summary as text. The details come first, so that the last 2,000 characters hold the main figures.

use std::fmt::{self, Formatter};

use super::arrivals::Arrivals;
use super::dollars::{Bill, dollars_between_zones};
use super::effort::Effort;
use super::flags::Place;
use super::histograms::Row;
use super::rereading::Times;
use super::summary::{CLUSTER, Second, Summary, megabytes};
use crate::bench::bucket::Troubles;

/// These two keep the summary short, however much has gone wrong.
const FAILURES_SHOWN: usize = 8;
const FAILURE_CHARACTERS_SHOWN: usize = 120;
/// Rarer requests to the bucket are only in the sums.
const REQUESTS_SHOWN_PER_SECOND_MIN: f64 = 0.05;

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (number, second) in (1..).zip(&self.timeline) {
            let Second { accepted_spans, printed_traces, waits_max_s, cluster_cores } = second;
            let waits = String::from_iter(waits_max_s.iter().map(|wait| format!("{wait:>6.1}")));
            writeln!(
                f,
                "{number:>4} s {accepted_spans:>9} spans in {printed_traces:>7} traces out \
                 {waits} s longest wait {cluster_cores:>5.1} cores"
            )?;
        }
        write_efforts(&self.efforts, f)?;
        write_histograms(&self.histograms, f)?;
        self.bill.iter().try_for_each(|bill| write_bill(bill, f))?;
        self.write_traffic(f)?;
        self.write_costs(f)?;
        self.arrivals.iter().try_for_each(|arrivals| write_arrivals(arrivals, f))?;
        for failure in self.failures.iter().take(FAILURES_SHOWN) {
            writeln!(f, "  {failure:.FAILURE_CHARACTERS_SHOWN$}")?;
        }
        self.write_result(f)?;
        match self.failures.len() {
            0 => write!(f, "{}: PASSED", self.scenario),
            count => {
                write!(f, "{}: FAILED {count} checks; the answer is {}", self.scenario, self.answer)
            }
        }
    }
}

fn write_histograms(rows: &[Row], f: &mut Formatter<'_>) -> fmt::Result {
    if !rows.is_empty() {
        writeln!(
            f,
            "{:<56}   count      mean  median <=  p99 <=   all <=  node: median     p90  slowest  ID",
            "Histogram"
        )?;
    }
    for Row { role, name, count, mean, bounds, means_of_nodes, slowest_node } in rows {
        let ([median, p99, all], [typical, p90, slowest]) = (bounds, means_of_nodes);
        writeln!(
            f,
            "{role:<10}{name:<46}{count:>8}{mean:>10.3}{median:>10.3}{p99:>9.3}{all:>9.3}\
             {typical:>14.3}{p90:>8.3}{slowest:>9.3}{slowest_node:>4}"
        )?;
    }
    Ok(())
}

fn write_efforts(efforts: &[Effort], f: &mut Formatter<'_>) -> fmt::Result {
    if !efforts.is_empty() {
        writeln!(
            f,
            "Machine  % of cores: etg    lab others   disk stolen   idle  MB/s in    out  Probe ms  Assemblers"
        )?;
    }
    for Effort { part, shares, bytes_per_second, probe, assemblers } in efforts {
        let shares = shares.map(|it| format!("{:>7.0}", 100.0 * it)).concat();
        let ([received, sent], probe) =
            (bytes_per_second.map(|it| it / 1e6), probe.as_secs_f64() * 1e3);
        writeln!(f, "{part:<17}{shares}{received:>9.0}{sent:>7.0}{probe:>10.1}  {assemblers:?}")?;
    }
    Ok(())
}

fn write_bill(bill: &Bill, f: &mut Formatter<'_>) -> fmt::Result {
    writeln!(f, "{:<44}  a second      MB/s $ a month", "Requests to the bucket")?;
    for it in bill.requests.iter().filter(|it| it.per_second >= REQUESTS_SHOWN_PER_SECOND_MIN) {
        let (role, kind, prefix) =
            (&it.class.role, format!("{:?}", it.class.kind), &it.class.prefix);
        let (rate, megabytes, dollars) = (it.per_second, it.bytes_per_second / 1e6, it.dollars);
        writeln!(f, "{role:<10}{kind:<7}{prefix:<27}{rate:>10.1}{megabytes:>10.2}{dollars:>10.0}")?;
    }
    writeln!(f, "{:<30}      MB/s between zones $ a month", "Bytes between nodes")?;
    for it in &bill.flows {
        let [all, between] = [it.bytes_per_second, it.between_zones_per_second].map(|it| it / 1e6);
        let (name, dollars) = (format!("{} to {}", it.from, it.to), dollars_between_zones(it));
        writeln!(f, "{name:<30}{all:>10.3}{between:>14.3}{dollars:>10.0}")?;
    }
    writeln!(f, "$ a month       CPU   memory requests    zones      all")?;
    for it in bill.items.iter().chain([&bill.total]) {
        let cells =
            [it.cpu, it.memory, it.requests, it.zones, it.sum()].map(|it| format!("{it:>9.0}"));
        writeln!(f, "{:<10}{}", it.role, cells.concat())?;
    }
    Ok(())
}

fn write_arrivals(arrivals: &Arrivals, f: &mut Formatter<'_>) -> fmt::Result {
    let Arrivals { place, traces, expected_traces, marks, spans, .. } = arrivals;
    write!(f, "{place:<8} {traces} of {expected_traces} traces, ")?;
    match place {
        Place::Store => write!(f, "{marks} marked; {spans} spans, {} late", arrivals.late_spans),
        Place::Backend => write!(f, "{marks} marked; {} spans again", arrivals.repeated_spans),
        Place::Page => write!(f, "a sample"),
    }?;
    let waits = [arrivals.waits_s, arrivals.waits_in_recovery_s, arrivals.waits_of_jobs_s];
    for (name, waits) in ["wait", "in the minute after the loss", "of jobs"].into_iter().zip(waits)
    {
        if let Some([median, p99, longest]) = waits {
            write!(f, "; {name}: median {median:.1}, p99 {p99:.1}, longest {longest:.1} s")?;
        }
    }
    writeln!(f)
}

impl Summary {
    fn write_traffic(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { scenario, path, seed, rate, sent, .. } = self;
        let fault = self.fault.as_ref().map(|fault| format!(", {fault}")).unwrap_or_default();
        writeln!(f, "{scenario}: {rate} spans/s {path}{fault}, seed {seed}")?;
        writeln!(
            f,
            "Sent     {} spans in {}, {:.0}% in full batches; {} requests on {} connections; at most {:.2} s behind",
            sent.accepted_spans,
            megabytes(sent.accepted_bytes),
            100.0 * sent.spans_in_full_batches as f64 / sent.accepted_spans as f64,
            sent.accepted_requests,
            sent.connections,
            sent.lag_max.as_secs_f64(),
        )?;
        writeln!(
            f,
            "Answers  the slowest after {:.2} s; {} refused, {} timed out, {} connections broke",
            sent.answer_max.as_secs_f64(),
            sent.refusals,
            sent.timeouts,
            sent.broken_connections,
        )?;
        if let Some(Troubles { of_requests, stalled, throttled, overshoot, .. }) = self.bucket {
            let mean_ms = overshoot.as_secs_f64() * 1e3 / of_requests as f64;
            writeln!(
                f,
                "Bucket   {of_requests} requests: {stalled} stalled, {throttled} got a 503; {mean_ms:.1} ms slower than meant"
            )?;
        }
        if let Some(pace) = self.caught_up_spans_per_second {
            writeln!(f, "Backlog  caught up at {pace:.0} spans/s")?;
        }
        if let Some(times) = self.fetched_times {
            writeln!(f, "Fetched  {times:.2} times what was sent")?;
        }
        for (name, times) in [("Log read", &self.log_reads), ("Inflated", &self.inflations)] {
            if let Some(times) = times {
                let shares = times.0.iter().map(|(purpose, it)| format!("{purpose} {it:.2}"));
                writeln!(
                    f,
                    "{name} {:.2} times: {}",
                    times.sum(),
                    Vec::from_iter(shares).join(", ")
                )?;
            }
        }
        write!(f, "Stored   ")?;
        if let Some(printed) = self.arrivals.iter().find(|it| it.place == Place::Store) {
            let output = self.stored_bytes.iter().filter(|(name, _)| !name.starts_with("log"));
            let stored = output.map(|(_, bytes)| bytes).sum::<u64>() as f64;
            let [per_span, share] = [printed.spans, printed.bytes].map(|it| stored / it as f64);
            write!(
                f,
                "{per_span:.0} bytes a printed span, or {share:.3} of its items, without the log; "
            )?;
        }
        let folders = self.stored_bytes.iter().filter(|&(_, &bytes)| bytes >= 500_000);
        let folders = folders.map(|(name, &bytes)| format!("{name} {}", megabytes(bytes)));
        writeln!(f, "{}", Vec::from_iter(folders).join(", "))
    }

    /// One line of `NAME=NUMBER`, for scripts. A figure that the run does not have is left out.
    fn write_result(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "RESULT {} answer={}", self.scenario, self.answer)?;
        for Arrivals { place, waits_s, .. } in &self.arrivals {
            waits_s.iter().try_for_each(|[.., longest]| write!(f, " {place}_s={longest:.2}"))?;
        }
        let first = &self.arrivals[0];
        let cluster = self.roles.iter().find(|role| role.name == CLUSTER);
        let nanos = cluster.map(|it| it.steady_ns.unwrap_or(it.whole_ns));
        let budgeted = self.roles.iter().filter(|role| role.budget_bytes.is_some());
        let marked =
            (first.place != Place::Page).then(|| 100.0 * first.marks as f64 / first.traces as f64);
        let figures = [
            ("marked_percent", 2, marked),
            ("failed_requests", 0, Some(self.sent.failed_attempts as f64)),
            ("takeovers", 0, self.takeovers.map(|it| it as f64)),
            ("pace", 2, self.caught_up_spans_per_second.map(|it| it / self.rate as f64)),
            ("log_reads", 2, self.log_reads.as_ref().map(Times::sum)),
            ("inflations", 2, self.inflations.as_ref().map(Times::sum)),
            ("starved_percent", 0, Some(100.0 * self.starved_share)),
            ("peak_mb", 0, budgeted.map(|it| it.peak_bytes).max().map(|it| it as f64 / 1e6)),
            ("ns", 0, nanos),
            ("floors", 2, nanos.map(|nanos| nanos / self.floor_ns)),
            ("request_dollars", 0, self.bill.as_ref().map(|it| it.total.requests)),
            ("zone_dollars", 0, self.bill.as_ref().map(|it| it.total.zones)),
            ("all_dollars", 0, self.bill.as_ref().map(|it| it.total.sum())),
            ("per_million", 0, self.bill.as_ref().and_then(|it| it.per_million)),
        ];
        for (name, decimals, value) in figures {
            if let Some(value) = value.filter(|value| value.is_finite()) {
                write!(f, " {name}={value:.decimals$}")?;
            }
        }
        writeln!(f)
    }

    fn write_costs(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let aim =
            self.floors_aim.map(|aim| format!("; the cluster's aim is {aim}")).unwrap_or_default();
        writeln!(f, "Floor    {:.0} ns a span to inflate and walk{aim}", self.floor_ns)?;
        writeln!(f, "{:<14}{:>19}{:>19}  Peak", "Role", "Whole: ns, floors", "Steady: ns, floors")?;
        let cost = |nanos: f64| format!("{nanos:.0} {:>6.2}", nanos / self.floor_ns);
        for role in &self.roles {
            let name = format!("{} {}", role.processes, role.name);
            let (whole, steady) = (
                cost(role.whole_ns),
                role.steady_ns.filter(|it| it.is_finite()).map(cost).unwrap_or_default(),
            );
            let budget =
                role.budget_bytes.map(|it| format!(" of {}", megabytes(it))).unwrap_or_default();
            writeln!(
                f,
                "{name:<14}{whole:>19}{steady:>19}  {}{budget}",
                megabytes(role.peak_bytes)
            )?;
        }
        Ok(())
    }
}
