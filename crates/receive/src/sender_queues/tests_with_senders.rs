//! Senders with real queues, before receivers that write in batches. The rig knows what is queued, and compares what is held back.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::SystemTime;

use etg_core::{Delay, ReceiverReport};
use etg_log::{AppendLimits, Identity, Log};
use etg_stream::BootTime;
use object_store::memory::InMemory;

use super::*;

const STEP_MILLIS: u64 = 10;
const WALL_MILLIS_AT_START: u64 = 1_800_000_000_000;
const HOUR_MILLIS: i64 = 3_600_000;
/// So much of a queue may go unnoticed. A reach of 6 s leaves room for that.
const MISSED_MILLIS_MAX: u64 = 3_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Connections {
    /// As with gRPC.
    One,
    /// As with HTTP/1: one for each request in flight, of which two are kept.
    Churning,
    /// One for each request.
    Fresh,
}

#[derive(Clone, Copy, Debug)]
struct Habits {
    requests_per_second: u64,
    in_flight: usize,
    connections: Connections,
    resources: u64,
    /// It rests for so long after each answer.
    rest_millis: u64,
    /// By how much a request's spans seem to end after it was queued, given that time and a random number.
    skew_millis: fn(u64, u64) -> i64,
}

const COLLECTOR: Habits = Habits {
    requests_per_second: 25,
    in_flight: 10,
    connections: Connections::Churning,
    resources: 1,
    rest_millis: 0,
    skew_millis: |_, _| 0,
};
/// Receivers answer every 200 ms, which lets 50 requests a second through.
const OVERLOADED: Habits = Habits { requests_per_second: 60, ..COLLECTOR };

struct Sent {
    receiver: usize,
    pace: Rc<Pace>,
    resource: [ResourceId; 1],
    arrived_at: Instant,
}

#[derive(Default)]
struct Process {
    queues: SenderQueues,
    idle: Vec<Rc<Pace>>,
    has_read_reports: bool,
}

struct Rig {
    habits: Habits,
    /// A balancer spreads the requests over them at random.
    receivers: Vec<Process>,
    reports: Vec<ReceiverReport>,
    now_millis: u64,
    /// When each request was queued.
    queue: VecDeque<u64>,
    sent: Vec<Sent>,
    rests_until: u64,
    random: u64,
    /// The oldest queue for which only the sender's own traces were to wait.
    unawaited: Option<Duration>,
}

#[derive(Debug, Default)]
struct Outcome {
    /// By how much a confirmed time has been past the oldest request in the queue, at most.
    missed_millis: u64,
    held_millis_max: u64,
    held_millis_last: u64,
}

/// The first report of a receiver that starts at this time.
pub async fn first_report(started_at: SystemTime) -> ReceiverReport {
    let log = Log::new(std::sync::Arc::new(InMemory::new()));
    let appender = log.appender(0, AppendLimits::default());
    let now = (started_at, BootTime { boot: 1, millis: 0 });
    let identity = Identity { now, address: "", answers_at: None };
    let reporting = appender.report_until(identity, std::future::pending());
    _ = tokio::time::timeout(Duration::from_millis(1), reporting).await;
    log.reports().await.unwrap()[0]
}

impl Rig {
    fn new(habits: Habits, receivers: usize) -> Self {
        let (reports, now_millis, queue, sent, rests_until, random) = Default::default();
        let receivers = Vec::from_iter((0..receivers).map(|_| Process::default()));
        Self {
            habits,
            receivers,
            reports,
            now_millis,
            queue,
            sent,
            rests_until,
            random,
            unawaited: None,
        }
    }

    fn random(&mut self) -> u64 {
        self.random = self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        self.random >> 33
    }

    fn wall_clock(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(WALL_MILLIS_AT_START + self.now_millis)
    }

    /// The report of a receiver on another machine, which has just started.
    async fn report(&self) -> ReceiverReport {
        first_report(self.wall_clock()).await
    }

    /// Kills all receivers, and starts others after so many `seconds`.
    async fn restart(&mut self, seconds: u64) {
        let behind_millis = self.run(1).await.held_millis_last;
        self.reports.push(ReceiverReport { behind_millis, ..self.report().await });
        let count = std::mem::take(&mut self.receivers).len();
        self.sent.clear();
        self.run(seconds).await;
        self.receivers.resize_with(count, Process::default);
    }

    async fn run(&mut self, seconds: u64) -> Outcome {
        let mut outcome = Outcome::default();
        for _ in 0..seconds * 1_000 / STEP_MILLIS {
            tokio::time::advance(Duration::from_millis(STEP_MILLIS)).await;
            let made = |millis| millis * self.habits.requests_per_second / 1_000;
            let new = made(self.now_millis)..made(self.now_millis + STEP_MILLIS);
            self.now_millis += STEP_MILLIS;
            self.queue.extend(new.map(|_| self.now_millis));
            self.send();
            if self.now_millis.is_multiple_of(200) {
                self.answer();
                let held_millis = self.look();
                let queued_millis = self.queue.front().map_or(0, |it| self.now_millis - it);
                outcome = Outcome {
                    missed_millis: queued_millis
                        .saturating_sub(held_millis)
                        .max(outcome.missed_millis),
                    held_millis_max: held_millis.max(outcome.held_millis_max),
                    held_millis_last: held_millis,
                };
            }
        }
        outcome
    }

    fn send(&mut self) {
        while self.sent.len() < self.habits.in_flight
            && self.rests_until <= self.now_millis
            && !self.receivers.is_empty()
            && let Some(queued_at) = self.queue.pop_front()
        {
            let receiver = self.random() as usize % self.receivers.len();
            let resource = [ResourceId((self.random() % self.habits.resources) as u32)];
            let skew_millis = (self.habits.skew_millis)(queued_at, self.random());
            let ended_millis = (WALL_MILLIS_AT_START + queued_at).strict_add_signed(skew_millis);
            let Process { queues, idle, .. } = &mut self.receivers[receiver];
            let pace = idle.pop().unwrap_or_default();
            idle.extend((self.habits.connections == Connections::One).then(|| pace.clone()));
            let standing = queues.on_request(&pace, Instant::now(), &resource, ended_millis);
            self.unawaited = self.unawaited.max(standing.unawaited);
            self.sent.push(Sent { receiver, pace, resource, arrived_at: Instant::now() });
        }
    }

    fn answer(&mut self) {
        for Sent { receiver, pace, resource, arrived_at } in self.sent.drain(..) {
            let Process { queues, idle, .. } = &mut self.receivers[receiver];
            queues.on_answer(&pace, arrived_at..arrived_at, &resource);
            let is_kept = self.habits.connections == Connections::Churning && idle.len() < 2;
            idle.extend(is_kept.then_some(pace));
            self.rests_until = self.now_millis + self.habits.rest_millis;
        }
    }

    /// Returns by how much the receivers hold time back.
    fn look(&mut self) -> u64 {
        let (now, mut held) = ((self.wall_clock(), BootTime::default()), Duration::ZERO);
        for Process { queues, has_read_reports, .. } in &mut self.receivers {
            let is_first = !std::mem::replace(has_read_reports, true);
            if is_first || self.now_millis.is_multiple_of(1_000) && queues.needs_reports() {
                let reading = Reading { reports: &self.reports, now, is_first };
                queues.on_reports(&reading, Duration::from_secs(3_600));
            }
            held = queues.look(Duration::ZERO, false).map_or(held, |it| held.max(it.elapsed()));
        }
        held.as_millis() as u64
    }

    async fn assert_awaited(&mut self, seconds: u64) {
        let (outcome, count) = (self.run(seconds).await, self.receivers.len());
        assert!(
            outcome.missed_millis <= MISSED_MILLIS_MAX,
            "{outcome:?} {:?} {count}",
            self.habits
        );
        assert!(outcome.held_millis_max > 2 * MISSED_MILLIS_MAX, "it has had no queue");
    }

    async fn assert_not_awaited(&mut self, seconds: u64) {
        assert_eq!(self.run(seconds).await.held_millis_max, 0, "{:?}", self.habits);
    }
}

/// Each way to connect, with one resource or many, to one receiver or several.
fn rigs(habits: Habits) -> impl Iterator<Item = Rig> {
    use Connections::{Churning, Fresh, One};
    let ways = [(One, 1), (One, 10_000), (Churning, 1), (Churning, 100), (Fresh, 1)];
    ways.into_iter().flat_map(move |(connections, resources)| {
        [1, 3].map(|receivers| Rig::new(Habits { connections, resources, ..habits }, receivers))
    })
}

#[tokio::test(start_paused = true)]
async fn a_collector_that_acknowledgements_throttle_is_awaited_until_it_has_caught_up() {
    for mut rig in rigs(COLLECTOR) {
        rig.assert_not_awaited(30).await;
        rig.habits.requests_per_second = OVERLOADED.requests_per_second;
        rig.assert_awaited(100).await;
        rig.habits.requests_per_second = 50;
        rig.assert_awaited(100).await;
        rig.habits.requests_per_second = 40;
        rig.assert_awaited(100).await;
        rig.assert_not_awaited(10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn so_is_an_sdk_with_one_request_in_flight_but_for_a_minute_at_most() {
    let sdk = Habits { requests_per_second: 8, in_flight: 1, ..COLLECTOR };
    let mut rig = Rig::new(sdk, 1);
    rig.assert_awaited(150).await;
    assert_eq!(rig.run(150).await.held_millis_max, 60_000);
}

#[tokio::test(start_paused = true)]
async fn wrong_clocks_hide_no_queue_and_feign_none() {
    let skews: [fn(u64, u64) -> i64; 7] = [
        |_, _| HOUR_MILLIS,
        |_, _| -20_000,
        |at, _| HOUR_MILLIS * i64::from((40_000..40_040).contains(&at)),
        |_, random| HOUR_MILLIS * i64::from(random % 8 == 0),
        |_, random| -HOUR_MILLIS * i64::from(random % 8 == 0),
        |at, _| HOUR_MILLIS * i64::from(at > 40_000),
        |at, _| -60_000 * i64::from(at > 40_000),
    ];
    for (number, skew_millis) in skews.into_iter().enumerate() {
        println!("skew {number}");
        Rig::new(Habits { skew_millis, ..OVERLOADED }, 1).assert_awaited(150).await;
        Rig::new(Habits { skew_millis, ..COLLECTOR }, 1).assert_not_awaited(150).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_varying_age_of_quiet_sdks_batches_is_no_queue() {
    let skew_millis = |_, random| -((random % 5_000) as i64);
    for requests_per_second in [1, 3, 5, 10, 25] {
        let mut rig = Rig::new(Habits { requests_per_second, skew_millis, ..COLLECTOR }, 1);
        let mut seconds_held = 0;
        for _ in 0..1_000 {
            seconds_held = if rig.run(1).await.held_millis_last > 0 { seconds_held + 1 } else { 0 };
            assert!(seconds_held <= 1, "at {requests_per_second} requests a second");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_sender_that_is_slow_by_itself_or_replays_old_spans_or_has_died_is_not_awaited() {
    let slow = Habits { in_flight: 1, rest_millis: 500, ..COLLECTOR };
    Rig::new(slow, 1).assert_not_awaited(100).await;
    let replay = Habits { skew_millis: |at, _| at as i64 - HOUR_MILLIS, ..COLLECTOR };
    Rig::new(replay, 1).assert_not_awaited(100).await;

    let mut rig = Rig::new(OVERLOADED, 1);
    rig.assert_awaited(100).await;
    rig.habits.in_flight = 0;
    rig.run(2).await;
    rig.assert_not_awaited(10).await;
}

/// The planner waits for the senders' backoff and a reach, so a receiver has that reach to notice a queue.
#[tokio::test(start_paused = true)]
async fn a_new_process_awaits_the_queue_of_an_outage_whatever_the_senders_clock() {
    let skews: [fn(u64, u64) -> i64; 4] =
        [|_, _| 0, |_, _| -20_000, |_, _| -HOUR_MILLIS, |_, _| HOUR_MILLIS];
    for mut rig in
        skews.into_iter().flat_map(|skew_millis| rigs(Habits { skew_millis, ..COLLECTOR }))
    {
        println!("skew {}", (rig.habits.skew_millis)(0, 0));
        rig.run(10).await;
        rig.restart(60).await;
        rig.rests_until = rig.now_millis + 40_000;
        rig.run(45).await;
        rig.assert_awaited(160).await;
        rig.assert_not_awaited(10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn and_one_that_an_overload_had_caused_before_whether_it_grows_or_stays_or_drains_slowly() {
    for requests_per_second in [60, 50, 47] {
        let mut rig = Rig::new(OVERLOADED, 1);
        rig.run(200).await;
        rig.restart(1).await;
        rig.habits.requests_per_second = requests_per_second;
        rig.run(7).await;
        rig.assert_awaited(600).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_receiver_awaits_the_queue_of_a_time_without_the_log() {
    let mut rig = Rig::new(Habits { skew_millis: |_, _| 30_000, ..COLLECTOR }, 1);
    let report = rig.report().await;
    rig.run(30).await;
    rig.rests_until = 130_000;
    rig.run(100).await;
    let last_fault = Delay { until_millis: 90_000, millis: 60_000 };
    rig.reports.push(ReceiverReport { uptime_millis: 130_000, last_fault, ..report });
    rig.run(3).await;
    rig.assert_awaited(110).await;
    rig.assert_not_awaited(10).await;
}

#[tokio::test(start_paused = true)]
async fn a_fault_excuses_neither_a_slow_clock_nor_a_replay_for_long() {
    let mut rig = Rig::new(Habits { skew_millis: |_, _| -20_000, ..COLLECTOR }, 1);
    rig.restart(30).await;
    rig.queue.clear();
    // The planner waits for a backoff of 45 s and a reach anyway.
    rig.run(48).await;
    rig.assert_not_awaited(100).await;

    // This one makes up the 30 s in as many, and a batch's time.
    let replay = Habits { skew_millis: |at, _| at as i64 - HOUR_MILLIS, ..COLLECTOR };
    let mut rig = Rig::new(replay, 1);
    rig.restart(30).await;
    rig.queue.clear();
    rig.run(38).await;
    rig.assert_not_awaited(100).await;

    let mut rig = Rig::new(replay, 1);
    rig.run(20).await;
    rig.reports.push(rig.report().await);
    rig.assert_not_awaited(100).await;
}

#[tokio::test(start_paused = true)]
async fn a_faults_queue_is_awaited_even_if_it_drains_at_under_one_request_a_second() {
    let slow = Habits { requests_per_second: 0, in_flight: 1, rest_millis: 1_300, ..COLLECTOR };
    let mut rig = Rig::new(slow, 1);
    rig.restart(150).await;
    rig.queue.extend((1_000..150_000).step_by(5_000));
    rig.run(8).await;
    // Each request has the spans of 5 s.
    let outcome = rig.run(30).await;
    assert!(outcome.missed_millis == 0 && outcome.held_millis_last > 30_000, "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn a_connection_that_opens_long_after_a_fault_does_not_end_the_wait_for_its_queue() {
    for mut rig in rigs(Habits { requests_per_second: 40, ..COLLECTOR }) {
        rig.run(10).await;
        rig.restart(60).await;
        rig.run(7).await;
        // The dead process's report would excuse new connections for longer.
        rig.reports.clear();
        rig.assert_awaited(130).await;
        rig.receivers.iter_mut().for_each(|it| it.idle.clear());
        rig.assert_awaited(120).await;
        rig.assert_not_awaited(10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_receiver_that_senders_have_long_left_for_another_excuses_no_slow_clock() {
    // The declared failover, the other receiver's uptime, and by how much that one is behind.
    for (failover_millis, uptime_millis, behind_millis, is_excused) in [
        (Some(10_000), 200_000, 0, false),
        (None, 200_000, 0, true),
        (Some(90_000), 200_000, 0, true),
        (Some(10_000), 5_000, 0, true),
        (Some(10_000), 200_000, 30_000, true),
    ] {
        let mut rig = Rig::new(Habits { skew_millis: |_, _| -60_000, ..COLLECTOR }, 1);
        rig.restart(100).await;
        rig.queue.clear();
        let mut other = ReceiverReport { uptime_millis, behind_millis, ..rig.report().await };
        other.started_at -= uptime_millis;
        other.state = etg_core::ReceiverState::Ready;
        rig.reports.push(other);
        rig.receivers[0].queues.set_failover(failover_millis);
        let mut held_millis = 0;
        for _ in 0..20 {
            held_millis += rig.run(1).await.held_millis_max;
            rig.reports[1].uptime_millis += 1_000;
        }
        assert_eq!(held_millis > 0, is_excused, "{failover_millis:?} {other:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_batches_that_sdks_still_hold_when_traffic_stops_are_no_queue() {
    // Traffic stops at 30 s. The last calls end up to 2 s later, and each SDK's timer fires within 5 s.
    let skew_millis = |at: u64, random: u64| match at {
        ..30_000 => 0,
        30_000..34_000 => (30_000 + random % 200) as i64 - at as i64,
        _ => -3_000,
    };
    let proxy = Habits { requests_per_second: 200, in_flight: 1_000, skew_millis, ..COLLECTOR };
    for mut rig in rigs(proxy) {
        rig.assert_not_awaited(35).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_queue_that_hardly_moves_is_awaited_once_it_is_older_than_such_batches() {
    let mut rig = Rig::new(COLLECTOR, 1);
    rig.assert_not_awaited(30).await;
    rig.habits.requests_per_second = 1_000;
    let outcome = rig.run(40).await;
    assert!(outcome.missed_millis <= 6_000 && outcome.held_millis_last > 35_000, "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn the_scattered_clocks_of_a_gateways_hosts_feign_no_queue_and_hide_no_long_one() {
    let skew_millis = |_, random| (random % 21) as i64 * 1_000 - 10_000;
    for requests_per_second in [10, 40] {
        let habits = Habits { requests_per_second, resources: 10_000, skew_millis, ..COLLECTOR };
        let mut rig = Rig::new(Habits { connections: Connections::One, ..habits }, 1);
        rig.assert_not_awaited(300).await;
        rig.habits.requests_per_second = 100;
        rig.run(40).await;
        assert!(rig.run(40).await.held_millis_last > 30_000);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_replay_is_not_awaited_although_it_waits_for_each_answer() {
    let skew_millis = |_, _| -24 * HOUR_MILLIS;
    for in_flight in [1, 4] {
        let replay = Habits { requests_per_second: 80, in_flight, skew_millis, ..COLLECTOR };
        Rig::new(replay, 1).assert_not_awaited(150).await;

        // A sender that has kept pace before is live, and its clock is wrong.
        let mut rig = Rig::new(Habits { requests_per_second: 4, ..replay }, 1);
        rig.assert_not_awaited(15).await;
        rig.habits.requests_per_second = 8 * in_flight as u64;
        rig.assert_awaited(100).await;
    }
    Rig::new(Habits { skew_millis, ..OVERLOADED }, 1).assert_awaited(150).await;
}

/// The link carries two requests a second, of four that are made. Each is answered at once.
#[tokio::test(start_paused = true)]
async fn a_collector_behind_a_slow_link_is_awaited_but_no_sender_that_trickles_one_request() {
    for (in_flight, is_awaited) in [(10, true), (1, false)] {
        let (queues, pace, resource) = (SenderQueues::default(), Pace::default(), [ResourceId(1)]);
        tokio::time::advance(Duration::from_secs(10)).await;
        let mut held = None;
        for number in 0..80 {
            tokio::time::advance(Duration::from_millis(500)).await;
            let began_at = Instant::now() - Duration::from_millis(490 * in_flight);
            queues.on_request(&pace, began_at, &resource, WALL_MILLIS_AT_START + 250 * number);
            queues.on_answer(&pace, began_at..Instant::now(), &resource);
            held = queues.look(Duration::ZERO, false).map(|it| it.elapsed().as_secs());
        }
        assert_eq!(held, is_awaited.then_some(19));
    }
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_ahead_by_less_than_an_outage_hides_none_of_its_queue() {
    let skews: [fn(u64, u64) -> i64; 3] = [|_, _| 8_000, |_, _| 20_000, |_, _| 45_000];
    for mut rig in
        skews.into_iter().flat_map(|skew_millis| rigs(Habits { skew_millis, ..COLLECTOR }))
    {
        rig.run(10).await;
        rig.restart(60).await;
        rig.run(7).await;
        rig.assert_awaited(100).await;
        rig.assert_not_awaited(10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nor_do_a_few_clocks_that_are_far_apart_hide_a_short_queue() {
    let skews: [fn(u64, u64) -> i64; 3] = [
        |_, random| (random % 5) as i64 * -15_000,
        |_, random| (random % 5) as i64 * 5_000,
        |_, random| (random % 3) as i64 * 40_000 - 40_000,
    ];
    for skew_millis in skews {
        let mut rig = Rig::new(Habits { skew_millis, ..COLLECTOR }, 1);
        rig.run(20).await;
        rig.habits.requests_per_second = OVERLOADED.requests_per_second;
        let outcome = rig.run(100).await;
        assert!(outcome.missed_millis < 6_000, "{outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_its_own_traces_wait_for_the_part_of_a_queue_that_is_beyond_the_cap_on_its_debt() {
    let mut rig = Rig::new(Habits { requests_per_second: 8, in_flight: 1, ..COLLECTOR }, 1);
    rig.run(150).await;
    assert_eq!(rig.unawaited, None);
    for _ in 0..10 {
        rig.run(15).await;
        assert!(rig.unawaited.take() > Some(Duration::from_secs(60)));
    }
}

/// Of 80 requests a second, 40 arrive. They are answered four times a second.
#[tokio::test(start_paused = true)]
async fn a_queue_is_awaited_although_its_requests_come_evenly() {
    let (queues, pace, resource) = (SenderQueues::default(), Pace::default(), [ResourceId(1)]);
    let (mut unanswered, mut held) = (Vec::new(), None);
    for number in 0..1_600 {
        tokio::time::advance(Duration::from_millis(25)).await;
        queues.on_request(&pace, Instant::now(), &resource, WALL_MILLIS_AT_START + 25 * number / 2);
        unanswered.push(Instant::now());
        if unanswered.len() == 10 {
            unanswered.drain(..).for_each(|it| queues.on_answer(&pace, it..it, &resource));
            held = queues.look(Duration::ZERO, false).map(|it| it.elapsed().as_secs());
        }
    }
    assert!(held >= Some(19), "{held:?}");
}

#[tokio::test(start_paused = true)]
async fn the_own_traces_of_a_collector_that_is_cut_off_wait_for_its_queue_until_it_has_drained() {
    let mut rig = Rig::new(Habits { connections: Connections::One, ..OVERLOADED }, 1);
    rig.run(120).await;
    (rig.habits.in_flight, rig.habits.requests_per_second) = (0, 25);
    let probe = |it: &Process| it.queues.on_unanswered_probe(&it.idle[0]);
    assert!(probe(&rig.receivers[0]) > Duration::from_secs(18));
    for _ in 0..60 {
        rig.run(1).await;
        probe(&rig.receivers[0]);
    }
    rig.assert_not_awaited(1).await;
    rig.habits.in_flight = 10;
    rig.run(15).await;
    while let Some(millis @ 10_000..) = rig.queue.front().map(|it| rig.now_millis - it) {
        rig.unawaited = None;
        rig.run(1).await;
        assert!(
            rig.unawaited > Some(Duration::from_millis(millis - MISSED_MILLIS_MAX)),
            "{millis}"
        );
    }
    rig.run(20).await;
    rig.unawaited = None;
    rig.assert_not_awaited(60).await;
    assert_eq!(rig.unawaited, None);
}

#[tokio::test(start_paused = true)]
async fn a_faults_queue_that_keeps_its_length_is_awaited_although_its_sender_reacts_slowly() {
    let mut rig = Rig::new(Habits { requests_per_second: 50, rest_millis: 60, ..COLLECTOR }, 1);
    rig.run(10).await;
    rig.restart(60).await;
    rig.run(7).await;
    rig.assert_awaited(200).await;
    rig.habits.requests_per_second = 10;
    rig.assert_awaited(100).await;
    rig.assert_not_awaited(10).await;
}

#[tokio::test(start_paused = true)]
async fn a_lag_that_wanders_after_an_outage_is_no_draining_queue() {
    let skew_millis = |_, random| -((random % 15_000) as i64);
    let habits = Habits { connections: Connections::One, skew_millis, ..COLLECTOR };
    let mut rig = Rig::new(habits, 1);
    rig.restart(30).await;
    rig.queue.clear();
    rig.run(100).await;
    let mut seconds_held = 0;
    for _ in 0..200 {
        seconds_held += u32::from(rig.run(1).await.held_millis_last > 15_000);
    }
    assert!(seconds_held <= 20, "{seconds_held}");
}

#[tokio::test(start_paused = true)]
async fn a_connection_has_a_backlog_only_while_its_sender_has_a_queue() {
    let mut rig = Rig::new(Habits { connections: Connections::One, ..COLLECTOR }, 1);
    for (requests_per_second, has_backlog) in [(25, false), (60, true), (25, false)] {
        rig.habits.requests_per_second = requests_per_second;
        rig.run(30).await;
        let Process { queues, idle, .. } = &rig.receivers[0];
        assert_eq!(queues.has_backlog(&idle[0]), has_backlog);
    }
}

#[tokio::test(start_paused = true)]
async fn a_receiver_that_stands_aside_explains_only_the_queues_that_it_has_to_hand_on() {
    let report = first_report(SystemTime::UNIX_EPOCH).await;
    let delay_millis = |behind_millis| {
        let reports =
            &[ReceiverReport { is_draining: true, is_aside: true, behind_millis, ..report }];
        let (mut faults, now) = (Faults::default(), Instant::now());
        let clocks = (SystemTime::UNIX_EPOCH, BootTime { boot: 1, millis: report.uptime_millis });
        faults.take_in(&Reading { reports, now: clocks, is_first: false }, now);
        faults.delay_millis(now)
    };
    assert_eq!([6_000, 300].map(delay_millis), [Some(6_000), None]);
}
