//! The settings of one trial: its traffic, its cluster, its fault and its limits.

use std::path::PathBuf;
use std::time::Duration;

use etg_traffic::Settings;

/// The memory budget of a node that is given none.
pub const BUDGET_BYTES_DEFAULT: u64 = 512_000_000;

/// The one node that a fault strikes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victim {
    /// The collector with this ID.
    Collector(u32),
    /// The assembler that plans when the fault begins.
    Leader,
    /// The assembler that would take over from the leader: the first of those that stand by.
    FirstStandby,
}

/// What a scenario's fault strikes, and what it needs.
#[derive(Clone, Debug)]
pub struct Fault {
    /// Used by the faults that strike one node.
    pub victim: Victim,
    /// By default, long enough for silent connections to be given up.
    pub length: Duration,
    pub needs_lan: bool,
    /// The store gets a file system of its own, which can be filled.
    pub needs_volume: bool,
    /// The most that collectors may read, as a multiple of the streams.
    pub reads_max: Option<f64>,
}

impl Default for Fault {
    fn default() -> Self {
        let (victim, length) = (Victim::Collector(0), Duration::from_secs(8));
        Self { victim, length, needs_lan: false, needs_volume: false, reads_max: None }
    }
}

/// How the spans arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Load {
    /// All before the cluster starts.
    Backlog,
    /// At the rate of the traffic, from when all nodes listen.
    Live,
    /// Never: the streams stay empty, and then end.
    Idle,
}

/// Whether spans may come out in late records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LateSpans {
    /// Producers keep the reach, so a span in a late record counts as missing from its trace.
    Forbidden,
    /// Producers break the reach, and it depends on the hold whether that makes spans late.
    Allowed,
    /// The scenario is about late records, and fails without any.
    Required,
}

/// All that decides a trial, except its script.
#[derive(Clone, Debug)]
pub struct Setup {
    pub name: &'static str,
    pub load: Load,
    /// The streams are a topic in a broker of the trial's own, with the default reach in time.
    pub is_on_kafka: bool,
    /// The length of the traffic at its rate, or of the silence.
    pub seconds: u64,
    pub traffic: Settings,
    pub fault: Fault,
    /// In place of the reach in lines. The traffic keeps it only if its own reach passes sooner.
    pub reach_time: Option<Duration>,
    pub late_spans: LateSpans,
    pub wait_limit: Duration,
    /// A tighter limit, for all but 1 trace in 100.
    pub wait_p99_limit: Option<Duration>,
    /// What takes its place with a reach in time, and comes on top of that reach.
    pub wait_p99_after_reach: Option<Duration>,
    /// The most that the cluster may fetch from the broker, as a multiple of the topic.
    pub fetches_max: Option<f64>,
    /// What a scenario with a reach in time allows on top of that, for working off a backlog.
    pub catch_up_limit: Duration,
    pub program: PathBuf,
    pub collectors: u32,
    pub memory_bytes: u64,
    /// Further arguments of `etg up`.
    pub up_args: Vec<String>,
    pub scratch_parent: Option<PathBuf>,
    pub show_log: bool,
    pub shows_progress: bool,
    /// In place of a folder.
    pub bucket: Option<crate::bench::bucket::Choice>,
    /// Set in the scenarios that `real` runs.
    pub real: Option<crate::bench::real::Demands>,
}

impl Setup {
    /// The sale. The number of spans is left for the caller to set, once the seconds are settled.
    pub fn sale(name: &'static str, program: PathBuf, seed: u64) -> Self {
        Self {
            name,
            load: Load::Live,
            is_on_kafka: false,
            seconds: 60,
            traffic: Settings { seed, ..Settings::default() },
            fault: Fault::default(),
            reach_time: None,
            late_spans: LateSpans::Forbidden,
            wait_limit: Duration::from_secs(10),
            wait_p99_limit: None,
            wait_p99_after_reach: None,
            fetches_max: None,
            catch_up_limit: Duration::ZERO,
            program,
            collectors: 64,
            memory_bytes: BUDGET_BYTES_DEFAULT,
            up_args: Vec::new(),
            scratch_parent: None,
            show_log: false,
            shows_progress: true,
            bucket: None,
            real: None,
        }
    }

    /// The time from the first request of the traffic to the last.
    pub fn traffic_length(&self) -> Duration {
        self.traffic.time_at(self.traffic.lines_per_stream())
    }

    pub fn limit_waits(&mut self, p99_ms: u64, max_ms: u64) {
        self.wait_p99_limit = Some(Duration::from_millis(p99_ms));
        self.wait_limit = Duration::from_millis(max_ms);
    }

    /// The argument that gives a store its reach.
    pub fn reach_argument(&self) -> String {
        match self.reach_time {
            Some(time) => format!("--reach-time={}ms", time.as_millis()),
            None => format!("--reach={}", self.traffic.reach_in_positions()),
        }
    }

    /// With a reach in time, no trace can be output before that time has passed. This sets the limit
    /// of the wait to the reach plus 2 s, or plus 5 s in a scenario whose own limit is above 2 s.
    /// With the default reaches of 5 and 6 s, the limit is never above the promised 10 s.
    pub fn allow_for_reach_time(&mut self) {
        let Some(reach) = self.reach_time else { return };
        let on_top_seconds = if self.wait_limit <= Duration::from_secs(2) { 2 } else { 5 };
        self.wait_limit = reach + Duration::from_secs(on_top_seconds);
        if reach <= Duration::from_secs(6) {
            self.wait_limit = self.wait_limit.min(Duration::from_secs(10));
        }
        self.wait_limit += self.catch_up_limit;
        self.wait_p99_limit = self.wait_p99_after_reach.map(|wait| reach + wait);
    }

    /// Room for the streams, and for a store that holds the failing traces uncompressed.
    pub fn scratch_bytes(&self) -> u64 {
        let traffic = &self.traffic;
        let failing = traffic.failing.max(traffic.burst.map_or(0.0, |burst| burst.share));
        (traffic.bytes_estimate() as f64 * (1.05 + failing)) as u64
    }

    /// The values given to `flag` among the further arguments of `etg up`.
    pub fn up_values(&self, flag: &str) -> Vec<String> {
        let value_at = |(index, argument): (usize, &String)| match argument.strip_prefix(flag)? {
            "" => self.up_args.get(index + 1).cloned(),
            rest => rest.strip_prefix('=').map(str::to_owned),
        };
        let values = self.up_args.iter().enumerate().filter_map(value_at);
        values.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_are_found_in_both_spellings_of_a_flag() {
        let mut setup = Setup::sale("sale", PathBuf::new(), 1);
        let arguments = "--error-rule a=1 --error-rules x --assemblers 3 --error-rule=b>=2";
        setup.up_args = arguments.split(' ').map(str::to_owned).collect();
        assert_eq!(setup.up_values("--error-rule"), ["a=1", "b>=2"]);
    }
}
