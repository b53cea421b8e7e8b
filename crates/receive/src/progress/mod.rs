//! Follows the progress of each sender, and notes it in the log as [facts](SenderFact). No cause is diagnosed.
//!
//! A sender's progress is the end of the newest spans that it has delivered. One request proves little, so nearly everything goes by the
//! last three.
//!
//! - A sender is *steady* once it has delivered fresh spans for 8 s without a long pause. If its spans are always older or newer than
//!   that, as with a wrong clock, their age must stay the same for a minute. That age is then its usual one, also if the sender pauses.
//! - It is *late* if it advances to newer spans that are much older than usual, and that it already had when it sent the request
//!   before. So long batches are never late, and neither are old spans among fresh ones.
//! - If it has just been steady, one such request counts after a pause, as the next may be long in coming too. Not so for a single process, which
//!   sends a few old spans whenever it wakes from a suspension, nor if newer spans of that resource have come, as before a copy.
//! - If it mixes old requests with fresh ones, as when its hosts' clocks differ, only the fresh ones count. A queue delays those too.
//! - It has *rewound* if it keeps sending spans that are older than those it has delivered. No queue does that.
//!
//! A queue can also show by its [`trend`] alone.
//!
//! For example, a Collector's requests are usually 0.2 s old. From 100 s on its link carries only half of them. At 112 s they are 6 s
//! old, and it is noted as late twice a second. If its clock is set back by 6 s instead, it has rewound.

mod median;
mod trend;

use std::collections::HashMap;
use std::time::{Duration, SystemTime};

use etg_core::{ConnectionId, ForwarderLink, Notice, SenderAddress, SenderFact, SenderId};
use etg_senders::LOSS_MILLIS_MIN;
use tokio::time::Instant;

use self::median::median;
use self::trend::{Request, Trend};

const LATE_MILLIS_MIN: i64 = SenderFact::LATE_MILLIS_MIN;
const PAUSE_MILLIS_MAX: i64 = SenderFact::PAUSE_MILLIS_MAX as i64;
/// A sender with fresh spans is steady after this long, and so many requests.
const STEADY_MILLIS_MIN: i64 = SenderFact::STEADY_MILLIS_MIN as i64;
const STEADY_REQUESTS_MIN: u32 = 5;
/// Any other age is usual once it has moved by less than the second time within the first.
const STANDSTILL_MILLIS_MIN: i64 = 60_000;
const STANDSTILL_SPREAD_MILLIS: i64 = 2_500;
/// A sender has rewound once its spans have been older than its newest by the first time, for as long as the second.
const REWOUND_BY_MILLIS_MIN: i64 = 1_000;
const REWOUND_FOR_MILLIS_MIN: i64 = 2_500;
/// Old requests are passed over for this long after a fresh one, if the two kinds have alternated within the second time.
const PASSED_OVER_MILLIS_MAX: i64 = 5_000;
const MIXED_FOR_MILLIS: i64 = 60_000;
/// The usual age may rise by a millisecond in so many, which is more than clocks drift.
const DRIFT_DIVISOR: i64 = 500;
/// One note has traces wait for 3 s, in which three requests come that are closer together than this.
const SPARSE_GAP_MILLIS_MIN: i64 = 1_000;
const LATE_EVERY_MILLIS: i64 = 500;
/// Beyond so many in a second, only a sender is noted as late that is later than all those.
const LATE_PER_SECOND_MAX: u32 = 64;
/// So many senders are followed, in about 4 MB. Connections may take all places, and resources half of them.
const SENDERS_MAX: usize = 16 << 10;
const FORGOTTEN_AFTER_MILLIS: i64 = 60_000;

/// One request. All times are milliseconds on the receiver's wall clock, or on that of the spans' host.
#[derive(Clone, Copy)]
struct Sample {
    ended_at: i64,
    arrived_at: i64,
    /// When the request before it arrived.
    previous_at: i64,
    /// The time since the last request that was not passed over.
    gap_millis: i64,
}

/// Requests that have followed each other at about the same age. At the usual age, a long pause ends the run.
#[derive(Clone, Copy)]
struct Run {
    since: i64,
    requests: u32,
    /// Whether that is the sender's usual age, or that of fresh spans if it has none yet.
    is_usual: bool,
    /// A sender that pauses is not steady. It has few spans, so the age of the newest scatters over an SDK's whole interval.
    has_paused: bool,
    first_age: i64,
    least_age: i64,
}

struct Track {
    /// The oldest is first.
    recent: [Sample; 3],
    newest_end: i64,
    /// When the last request arrived, when the last fresh one did, and when a fresh one last followed an old one.
    arrived_at: i64,
    fresh_at: i64,
    mixed_at: i64,
    /// With the time from which it may have drifted.
    usual_age: Option<(i64, i64)>,
    run: Option<Run>,
    rewound_since: Option<i64>,
    /// When it was last steady, and when that was last noted.
    steady_at: i64,
    steady_noted_at: i64,
    late_noted_at: i64,
    /// Whether one late request proves nothing, even after a pause.
    needs_three: bool,
}

impl Track {
    fn new(ended_at: i64, now: i64) -> Self {
        Self {
            recent: [Sample { ended_at, arrived_at: now, previous_at: 0, gap_millis: 0 }; 3],
            newest_end: ended_at,
            arrived_at: now,
            fresh_at: now,
            mixed_at: 0,
            usual_age: None,
            run: None,
            rewound_since: None,
            steady_at: i64::MIN,
            steady_noted_at: i64::MIN,
            late_noted_at: i64::MIN,
            needs_three: false,
        }
    }

    fn median(&self, value: impl Fn(Sample) -> i64) -> i64 {
        median(self.recent.map(value))
    }

    fn usual_age_at(&self, now: i64) -> Option<i64> {
        self.usual_age.map(|(age, since)| age + (now - since) / DRIFT_DIVISOR)
    }

    /// Takes in a request of `sender` whose newest span `ended_at` this time, and returns what is worth noting.
    fn add(&mut self, sender: SenderId, ended_at: i64, now: i64) -> Option<SenderFact> {
        let previous_at = std::mem::replace(&mut self.arrived_at, now);
        if self.passes_over(ended_at, previous_at, now) {
            return None;
        }
        let [_, earlier, last] = self.recent;
        let gap_millis = now - last.arrived_at;
        let is_newest = ended_at > self.newest_end.max(earlier.ended_at).max(last.ended_at);
        let is_sparse = gap_millis >= SPARSE_GAP_MILLIS_MIN;
        self.recent =
            [earlier, last, Sample { ended_at, arrived_at: now, previous_at, gap_millis }];
        let (end, age) =
            (self.median(|it| it.ended_at), self.median(|it| it.arrived_at - it.ended_at));
        let progress = end - self.newest_end;
        self.newest_end = self.newest_end.max(end);
        let usual_age = self.usual_age_at(now);
        let is_usual = match usual_age {
            Some(usual_age) => age - usual_age <= LATE_MILLIS_MIN,
            None => age.abs() <= LATE_MILLIS_MIN,
        };
        if usual_age.is_some_and(|it| age < it) {
            self.usual_age = Some((age, now));
        }

        let is_rewinding = !is_usual && progress < -REWOUND_BY_MILLIS_MIN;
        self.rewound_since = self.rewound_since.or(Some(now)).filter(|_| is_rewinding);
        if self.rewound_since.is_some_and(|since| now - since >= REWOUND_FOR_MILLIS_MIN) {
            *self = Self::new(ended_at, now);
            return usual_age.map(|_| SenderFact::Rewound(sender));
        }
        let (is_steady, gap_millis) =
            (self.is_steady(age, is_usual, now), self.median(|it| it.gap_millis));
        let late_from = usual_age.unwrap_or(0) + LATE_MILLIS_MIN;
        self.steady_at = if is_steady { now } else { self.steady_at };
        let is_last_late = previous_at - SenderFact::STEADY_FOR_MILLIS as i64 <= self.steady_at
            && gap_millis <= PAUSE_MILLIS_MAX
            && !self.needs_three
            && is_sparse
            && is_newest
            && now - gap_millis - ended_at > late_from;
        if is_steady && !is_last_late {
            let usual_age = self.usual_age_at(now)?;
            let is_due =
                self.steady_noted_at <= now - SenderFact::STEADY_EVERY_MILLIS as i64 || !is_usual;
            self.steady_noted_at = if is_due { now } else { self.steady_noted_at };
            return is_due.then_some(SenderFact::Steady(sender, usual_age));
        }
        let are_all_late =
            progress > 0 && self.recent.iter().all(|it| it.previous_at - it.ended_at > late_from);
        let is_late =
            (are_all_late || is_last_late) && self.late_noted_at <= now - LATE_EVERY_MILLIS;
        self.late_noted_at = if is_late { now } else { self.late_noted_at };
        let (age_millis, gap_millis) =
            (if are_all_late { age } else { now - ended_at }, gap_millis as u32);
        is_late.then_some(SenderFact::Late { sender, age_millis, gap_millis })
    }

    /// Whether a request whose newest span `ended_at` this time is an old one among fresh ones.
    fn passes_over(&mut self, ended_at: i64, previous_at: i64, now: i64) -> bool {
        if ended_at < self.newest_end - LATE_MILLIS_MIN {
            return now - self.fresh_at <= PASSED_OVER_MILLIS_MAX
                && now - self.mixed_at <= MIXED_FOR_MILLIS;
        }
        if std::mem::replace(&mut self.fresh_at, now) < previous_at {
            self.mixed_at = now;
        }
        false
    }

    /// Adds the last request to the run, and returns whether the sender is steady. The age of a long run is the usual one.
    fn is_steady(&mut self, age: i64, is_usual: bool, now: i64) -> bool {
        let has_paused = now - self.recent[2].previous_at > PAUSE_MILLIS_MAX;
        let goes_on = |run: &Run| {
            let spread = if run.has_paused { LATE_MILLIS_MIN } else { STANDSTILL_SPREAD_MILLIS };
            let stands_still = (age - run.first_age).abs() <= spread;
            run.is_usual == is_usual && if is_usual { !has_paused } else { stands_still }
        };
        let new = Run {
            since: now,
            requests: 0,
            is_usual,
            has_paused: false,
            first_age: age,
            least_age: age,
        };
        let run = self.run.map(|it| Run { has_paused: it.has_paused || has_paused, ..it });
        let run = run.filter(goes_on).unwrap_or(new);
        let run = Run {
            requests: run.requests.saturating_add(1),
            least_age: run.least_age.min(age),
            ..run
        };
        self.run = Some(run);
        let millis_min = if is_usual { STEADY_MILLIS_MIN } else { STANDSTILL_MILLIS_MIN };
        let has_lasted = run.requests >= STEADY_REQUESTS_MIN && now - run.since >= millis_min;
        if has_lasted && (!is_usual || self.usual_age.is_none()) {
            self.usual_age = Some((run.least_age, now));
        }
        has_lasted && !run.has_paused
    }
}

/// What is known of the client that has sent a request.
#[derive(Clone, Copy, Default)]
pub struct Client {
    /// By its `User-Agent`.
    pub is_sdk: bool,
    pub is_collector: bool,
    /// Whether its connection has carried several resources.
    pub has_several_resources: bool,
    pub link: Option<ForwarderLink>,
}

/// Whose requests a [`Trend`] follows.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Followed {
    Connection(ConnectionId),
    /// The Collectors, or else the other forwarders, that have pools of connections at this address.
    Pools(SenderAddress, bool),
}

/// All senders of one receiver.
#[derive(Default)]
pub struct Progress {
    /// The receiver's start on its wall clock. Time is counted on from there, so a step of that clock makes no sender late.
    started: Option<(Instant, i64)>,
    /// When the log was made, until a span has come that [predates](SenderFact::Predates) this receiver.
    log_made_at: Option<u64>,
    /// That fact, until a fresh request shows that the traffic is live.
    predates: Option<SenderFact>,
    tracks: HashMap<SenderId, Track>,
    trends: HashMap<Followed, Trend>,
    pruned_at: i64,
    /// The present second, how many senders were noted as late in it, and the latest of them by its own usual age.
    late: (i64, u32, i64),
    long_timeout: Repeated,
    too_many_connections: Repeated,
}

/// A fact that is noted as often as a delivery, for as long as it keeps occurring.
#[derive(Default)]
struct Repeated {
    has_occurred: bool,
    noted_at: i64,
}

impl Repeated {
    fn is_due(&mut self, now: i64) -> bool {
        let is_due = now - self.noted_at >= Notice::REPEATED_AFTER_MILLIS as i64
            && std::mem::take(&mut self.has_occurred);
        self.noted_at = if is_due { now } else { self.noted_at };
        is_due
    }
}

impl Progress {
    /// Begins to follow senders. The wall clock shows `now`.
    pub fn start(&mut self, now: SystemTime, log_made_at: Option<SystemTime>) {
        self.started = Some((Instant::now(), millis(now) as i64));
        self.log_made_at = log_made_at.map(millis);
    }

    /// A sender with a [long timeout](SenderFact::LongTimeout) has sent a request.
    pub fn on_long_timeout(&mut self) {
        self.long_timeout.has_occurred = true;
    }

    /// The time on the receiver's wall clock, once it follows senders.
    fn now(&self) -> Option<i64> {
        self.started.map(|(started, at)| at + started.elapsed().as_millis() as i64)
    }

    /// The age of a request whose newest span `ended_at` this time, or 0 if that is in the future.
    pub fn age_millis(&self, ended_at: u64) -> Option<u32> {
        Some((self.now()? - ended_at as i64).clamp(0, u32::MAX.into()) as u32)
    }

    /// Takes in a request of these `senders` whose newest span `ended_at` this time, and returns the facts to store with it.
    pub fn add(
        &mut self,
        senders: [SenderId; 2],
        ended_at: u64,
        client: Client,
    ) -> Vec<SenderFact> {
        let Some(((_, started_at), now)) = self.started.zip(self.now()) else { return Vec::new() };
        if now - self.pruned_at >= FORGOTTEN_AFTER_MILLIS / 4 {
            self.tracks.retain(|_, it| now - it.arrived_at < FORGOTTEN_AFTER_MILLIS);
            self.trends.retain(|_, it| now - it.arrived_at() < FORGOTTEN_AFTER_MILLIS);
            self.pruned_at = now;
        }
        let of_resource = senders.iter().find(|it| matches!(it, SenderId::Resource(_)));
        let may_be_copy = of_resource
            .and_then(|it| self.tracks.get(it))
            .is_some_and(|it| (ended_at as i64) < it.newest_end);
        let mut facts = Vec::from_iter(senders.into_iter().filter_map(|sender| {
            let is_one_of_many =
                client.has_several_resources && matches!(sender, SenderId::Resource(_));
            self.follow(
                sender,
                client.is_sdk || is_one_of_many || may_be_copy,
                ended_at as i64,
                now,
            )
        }));
        let well_before_start = (started_at as u64).saturating_sub(LOSS_MILLIS_MIN);
        if let Some(log_made_at) =
            self.log_made_at.take_if(|it| (*it..well_before_start).contains(&ended_at))
        {
            self.predates = Some(SenderFact::Predates { log_made_at, ended_at });
        }
        facts.extend(self.predates.take_if(|_| (now - ended_at as i64).abs() <= LATE_MILLIS_MIN));
        facts.extend(self.long_timeout.is_due(now).then_some(SenderFact::LongTimeout));
        facts.extend(
            self.too_many_connections.is_due(now).then_some(SenderFact::TooManyConnections),
        );
        facts
    }

    /// Takes in a request on `connection` whose newest span `ended_at` this time, and whose `upload` took this long. Returns the fact about
    /// its sender's queue, if one is due.
    pub fn follow_trends(
        &mut self,
        (connection, client): (ConnectionId, Client),
        ended_at: u64,
        upload: Duration,
    ) -> Option<SenderFact> {
        let now = self.now().filter(|_| !client.is_sdk)?;
        let request = Request {
            ended_at: ended_at as i64,
            began_at: now - upload.as_millis() as i64,
            arrived_at: now,
        };
        let pools = client
            .link
            .filter(|it| !it.is_sole)
            .map(|it| Followed::Pools(it.address, client.is_collector));
        let facts = [Some(Followed::Connection(connection)), pools].map(|followed| {
            let has_room = self.trends.len() < SENDERS_MAX / 2;
            match self.trends.get_mut(&followed?) {
                Some(trend) => trend.add(request, client.link.is_some()),
                None => {
                    self.trends.extend(has_room.then_some((followed?, Trend::new(request))));
                    None
                }
            }
        });
        let fact @ SenderFact::Behind { millis, .. } = facts[0].or(facts[1])? else { return None };
        self.has_room_for_late(millis.into(), now).then_some(fact)
    }

    fn follow(
        &mut self,
        sender: SenderId,
        needs_three: bool,
        ended_at: i64,
        now: i64,
    ) -> Option<SenderFact> {
        let Some(track) = self.tracks.get_mut(&sender) else {
            let is_connection = matches!(sender, SenderId::Connection(_));
            if self.tracks.len() < if is_connection { SENDERS_MAX } else { SENDERS_MAX / 2 } {
                self.tracks.insert(sender, Track::new(ended_at, now));
            } else {
                self.too_many_connections.has_occurred |= is_connection;
            }
            return None;
        };
        track.needs_three = needs_three;
        let fact = track.add(sender, ended_at, now)?;
        let SenderFact::Late { age_millis, .. } = fact else { return Some(fact) };
        let millis = track.usual_age_at(now).map_or(0, |it| age_millis - it);
        self.has_room_for_late(millis, now).then_some(fact)
    }

    /// Whether a sender can be noted `now` that is so many `millis` late, and counts it.
    fn has_room_for_late(&mut self, millis: i64, now: i64) -> bool {
        if self.late.0 != now / 1_000 {
            self.late = (now / 1_000, 0, 0);
        }
        let (_, count, latest_millis) = &mut self.late;
        let is_noted = *count < LATE_PER_SECOND_MAX || millis > *latest_millis;
        (*count, *latest_millis) = (*count + 1, millis.max(*latest_millis));
        is_noted
    }
}

/// Whether `agent` is the `User-Agent` of a Collector's exporter, which ends with its platform, as in `otelcol/0.165.0 (linux/amd64)`.
/// Its gRPC library adds its own name to that.
pub fn is_collector(agent: &str) -> bool {
    let agent = agent.split_once(" grpc-go/").map_or(agent, |it| it.0);
    let platform = agent.strip_suffix(')').and_then(|it| it.rsplit_once(" (")?.1.split_once('/'));
    let is_name = |it: &str| it.bytes().all(|it| it.is_ascii_lowercase() || it.is_ascii_digit());
    platform.is_some_and(|(system, processor)| is_name(system) && is_name(processor))
}

/// Whether `agent` is the `User-Agent` of an SDK's exporter, as in `OTel-OTLP-Exporter-Python/1.38.0` or `OTel OTLP Exporter Go/1.38.0`.
/// Distributions put their own name first. Some exporters leave it to their gRPC library or browser, in which no Collector runs.
pub fn is_sdk(agent: &str) -> bool {
    let exporters = ["OTel-OTLP-Exporter-", "OTel OTLP Exporter ", "OTel Go OTLP "];
    ["grpc-python", "grpc-node", "Mozilla/"].iter().any(|it| agent.starts_with(it))
        || exporters.iter().any(|it| agent.contains(it))
}

fn millis(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or(Duration::ZERO).as_millis() as u64
}

#[cfg(test)]
mod tests;
