//! Overlapping incidents whose truth is known, from a store through the index to a ledger. Each seed has its own incidents, wrong
//! clocks, restarts and retention, a time in which the output stands still, and one in which senders drop their spans.

mod bounds;
mod calm;

use std::ops::Range;

use etg_core::{Bounds, Plan, Settings, WindowId};
use etg_diagnosis::{Ledger, Notice};
use etg_senders::OutageKind;
use etg_span::{Format, Shard};
use etg_store::{PartWriter, Section};
use etg_stream::{LogicalTime, Position};
use tokio::runtime::Runtime;

use super::tests::options;
use super::*;
use crate::index::{Period, View};

/// The right clocks show this at the second 0 of a run.
const EPOCH: i64 = 1_700_000_000;
const SECONDS: i64 = 1_000;
const WINDOW_SECONDS: i64 = 5;
const RETAINED_WINDOWS: u64 = 20;
/// Plans remember a fault for this long.
const LOOKBACK_MILLIS: u64 = 30_000;

#[derive(Debug)]
struct Service {
    /// By how many seconds the clocks of its two hosts are ahead.
    clocks: [i64; 2],
    usual_rate: f64,
    incidents: Vec<Range<i64>>,
}

#[derive(Debug, Default)]
struct Scenario {
    seed: u64,
    services: Vec<Service>,
    has_retention: bool,
    paused: Range<i64>,
    dropping: Range<i64>,
    /// For so many further seconds of that outage, the logical clock stands still.
    stopped_seconds: i64,
    /// Whether a receiver has gone for good, and its senders have left it.
    has_lost_receiver: bool,
    /// In this time the failing spans are held up, and the traces are held with only the calls to them.
    held_up: Range<i64>,
    /// At this second the reach is made 60 s long, which pauses the output for as long.
    reconfigured_at: Option<i64>,
}

impl Scenario {
    fn new(seed: u64) -> Self {
        let random = &mut fastrand::Rng::with_seed(seed);
        let wrong = [-7_200, -1_200, -90, 90, 600, 86_400][seed as usize / 2 % 6];
        let mut services = vec![Service { clocks: [0, 0], usual_rate: 0.9, incidents: Vec::new() }];
        for clocks in [[0, 0], [0, 0], [wrong, wrong], [wrong, wrong], [0, wrong]] {
            let (mut start, mut incidents) = (random.i64(60..150), Vec::new());
            for _ in 0..random.u8(1..=2) {
                let end = start + random.i64(120..200);
                incidents.push(start..end);
                start = end + 220;
            }
            let has_usual = clocks[0] == clocks[1] && random.bool();
            services.push(Service {
                clocks,
                usual_rate: if has_usual { 0.2 } else { 0.0 },
                incidents,
            });
        }
        let [paused, dropping] = [(); 2].map(|()| random.i64(160..600)).map(|it| it..it + 60);
        Self { seed, services, has_retention: seed % 2 == 1, paused, dropping, ..Self::default() }
    }

    /// One service that fails only in these `incidents`, and no fault.
    fn of_one(incidents: &[(i64, i64)]) -> Self {
        let incidents = incidents.iter().map(|it| it.0..it.1).collect();
        let services = vec![Service { clocks: [0, 0], usual_rate: 0.0, incidents }];
        Self { services, ..Self::default() }
    }
}

struct Run {
    scenario: Scenario,
    runtime: Runtime,
    store: Store,
    manifest: Manifest,
    random: fastrand::Rng,
    now: i64,
    /// The traces that are not output yet.
    waiting: Vec<Vec<String>>,
    /// How many of those have been shown as held.
    shown: usize,
    ledger: Ledger,
    /// Each notice, with the second at which it came.
    told: Vec<(i64, Notice)>,
}

impl Run {
    fn new(scenario: Scenario) -> Self {
        let manifest =
            Manifest::new(1, vec!["s".into()], Settings::new(Bounds::lines(0), Vec::new()));
        let (runtime, store, (now, waiting, shown, ledger, told)) =
            (Runtime::new().unwrap(), Store::in_memory(), Default::default());
        runtime.block_on(store.initialise(&manifest)).unwrap();
        let random = fastrand::Rng::with_seed(scenario.seed);
        Self { scenario, runtime, store, manifest, random, now, waiting, shown, ledger, told }
    }

    fn fail_in(&mut self, second: i64) {
        let Scenario { dropping, stopped_seconds, .. } = &self.scenario;
        let real = EPOCH + second + if second > dropping.start { *stopped_seconds } else { 0 };
        for (number, service) in self.scenario.services.iter().enumerate() {
            let is_failing = service.incidents.iter().any(|it| it.contains(&second));
            let usual = usize::from(self.random.f64() < service.usual_rate);
            for host in 0..usual + if is_failing { self.random.usize(4..8) } else { 0 } {
                let (id, time) = (self.random.u64(1..), real + service.clocks[host % 2]);
                let failure =
                    |parent| format!("{id:x}|{time}000000|1|{parent}|5|{number}|work|h|error=1");
                let call = format!(
                    "{id:x}|{time}000000|2|0|9|front|GET|h|error=1&span.kind=client&server.address=peer{number}"
                );
                let has_call = !self.scenario.held_up.is_empty();
                self.waiting.push(if has_call { vec![call, failure(2)] } else { vec![failure(0)] });
            }
        }
    }

    fn write_window(&mut self) {
        let (window, seconds) =
            ((self.now / WINDOW_SECONDS) as u64, self.now..self.now + WINDOW_SECONDS);
        let (dropping, time) =
            (self.scenario.dropping.clone(), |second| LogicalTime(1_000 * second as u64));
        self.now = seconds.end;
        seconds.filter(|it| !dropping.contains(it)).for_each(|it| self.fail_in(it));
        let mut plan =
            Plan::empty(WindowId(window), Settings::new(Bounds::lines(0), Vec::new()), 1);
        (plan.first_plan_needed, plan.finished_below) = (plan.window, plan.window);
        (plan.time, plan.shards, plan.errors_max) = (time(self.now), 1, 1);
        if self.scenario.has_lost_receiver {
            plan.outages.record(OutageKind::Stranded, time(0)..time(self.now + 10));
        }
        if !dropping.is_empty() && dropping.start <= self.now {
            let stopped_millis = time(self.scenario.stopped_seconds).0;
            plan.outages.stops.record(time(dropping.start), stopped_millis);
            plan.outages.record(
                OutageKind::Total,
                time(dropping.start)..time(dropping.end.min(self.now) + 10),
            );
        }
        plan.outages.forget_before(plan.time.minus(LOOKBACK_MILLIS), 0);
        let is_flowing = !self.scenario.paused.contains(&self.now);
        plan.streams[0].owned = Position(window + u64::from(!is_flowing))..Position(window + 1);
        plan.streams[0].read = plan.streams[0].owned.clone();
        plan.streams[0].totals.positions = window + 1;
        let changed_at = self.scenario.reconfigured_at.filter(|&it| it <= self.now);
        if let Some(second) = changed_at {
            (plan.revision.number, plan.revision.time) = (1, time(second));
            plan.settings.bounds.reach.millis = Some(60_000);
            let table = plan.table.insert(Default::default());
            (table.sharding.count, table.owed_from) = (1, time(second.max(self.now - 60)));
            (table.pending_from, table.unowned_from) = (plan.window, plan.window);
            (table.admits, table.follows) = (plan.window..plan.window.next(), plan.window);
        }
        let (section, traces) = if !is_flowing || changed_at.is_some_and(|it| self.now < it + 60) {
            (Section::Traces, Vec::new())
        } else if self.scenario.held_up.contains(&self.now) {
            let new = &self.waiting[std::mem::replace(&mut self.shown, self.waiting.len())..];
            (Section::Arriving, new.iter().map(|it| it[..1].to_vec()).collect())
        } else {
            (Section::Traces, std::mem::take(&mut self.waiting))
        };
        let expired = window.checked_sub(RETAINED_WINDOWS).filter(|_| self.scenario.has_retention);
        let store = &self.store;
        self.runtime.block_on(async {
            let plan = store.create_plan(plan.into(), &[]).await.unwrap().unwrap();
            let mut part =
                PartWriter::new(store, &plan, Shard::new(0, 1).unwrap(), Format::Lines, 1 << 20);
            for lines in traces {
                part.select(section);
                lines.iter().for_each(|it| assert!(!part.push_span(it.as_bytes())));
                part.end_trace();
            }
            part.finish().await.unwrap();
            if let Some(window) = expired {
                let plan = store.existing_plan(WindowId(window)).await.unwrap();
                store.raise_low_watermark(&plan, false).await.unwrap();
            }
        });
    }

    /// Runs a server with a new index for as long as `work` takes.
    fn with_server(&mut self, work: impl FnOnce(&mut Self, &App)) {
        let folder = tempfile::tempdir().unwrap();
        let app = self.runtime.block_on(async { App::new(options(folder.path())) });
        let source =
            open(&app, self.store.clone(), self.manifest.clone(), &mut Vec::new()).unwrap();
        super::tests::while_following(&app, &source, || work(self, &app));
    }

    fn serve(&mut self, until: i64) -> &mut Self {
        self.with_server(|run, app| {
            while run.now < until {
                run.write_window();
                run.take_turn(app);
            }
            run.check_links(app);
        });
        self
    }

    /// Goes on without a server up to the second `until`.
    fn stay_away(&mut self, until: i64) -> &mut Self {
        while self.now < until {
            self.write_window();
        }
        self
    }

    /// The start of each notice's incident, and whether it fires.
    fn notices(&self) -> Vec<(i64, bool)> {
        let incidents = self.told.iter().map(|it| it.1.incident);
        incidents.map(|it| (it.start_second - EPOCH, it.is_ongoing)).collect()
    }

    fn take_turn(&mut self, app: &App) {
        await_index(app);
        self.runtime.block_on(app.watch_incidents(true)).unwrap();
        let known = app.source().unwrap().incidents.known().0;
        let updated = self.ledger.update(
            &known,
            None,
            |_| false,
            |group, incident| anyhow::Ok(Notice::new(group.clone(), *incident)),
        );
        updated.unwrap();
        if !self.ledger.unsent.is_empty() {
            self.told.extend(self.ledger.unsent.drain(..).map(|it| (self.now, it)));
            self.check_links(app);
        }
    }

    /// The link of each alert shows its incident, for as long as that has traces.
    fn check_links(&self, app: &App) {
        let retained = if self.scenario.has_retention { 30 } else { SECONDS };
        let fired =
            self.told.iter().filter(|it| it.1.incident.is_ongoing && it.0 + retained > self.now);
        for (_, Notice { group, incident, .. }) in fired {
            let view = View {
                group: Some(group.id()),
                incident: Some(incident.start_second),
                ..app.view_as_heard(Period { seconds: 60, end_second: None })
            };
            let survey = app.source().unwrap().index.reader().survey(&view).unwrap().unwrap();
            let shown = survey.groups.iter().find(|it| it.is_chosen).and_then(|it| it.surge);
            let is_shown = shown.is_some_and(|it| it.seconds().contains(&incident.start_second));
            assert!(
                is_shown,
                "at {}: {shown:?} for {incident:?} of {group} in {:?}",
                self.now, self.scenario
            );
        }
    }

    fn check_notices(&self) {
        let Scenario { seed, services, .. } = &self.scenario;
        for (number, service) in services.iter().enumerate() {
            let own = self.told.iter().filter(|it| it.1.group.service == number.to_string());
            let told =
                Vec::from_iter(own.map(|(at, it)| {
                    (*at, it.incident.is_ongoing, it.incident.start_second - EPOCH)
                }));
            let is_right = |(pair, truth): (&[(i64, bool, i64)], &Range<i64>)| {
                matches!(pair, [(fired, true, _), (resolved, false, _)]
                    if (truth.start..truth.end + 60).contains(fired) && (truth.end + 20..truth.end + 220).contains(resolved))
            };
            assert!(
                told.len() == 2 * service.incidents.len()
                    && told.chunks(2).zip(&service.incidents).all(is_right),
                "seed {seed}: {told:?} for {service:?} in {:?}",
                self.scenario
            );
        }
    }
}

fn await_index(app: &App) {
    let began = Instant::now();
    while !app.has_caught_up() || app.freshness_of(Family::Errors).complete_at < Some(began) {
        assert!(began.elapsed() < Duration::from_secs(120), "{:?}", app.freshness());
        thread::sleep(POLL_INTERVAL / 10);
    }
}

fn play(seed: u64) {
    let mut run = Run::new(Scenario::new(seed));
    while run.now < SECONDS {
        let until = run.now + run.random.i64(50..300);
        run.serve(until.min(SECONDS));
        (0..run.random.u8(..6)).for_each(|_| run.write_window());
    }
    run.check_notices();
}

#[test]
fn each_alert_fires_once_resolves_only_after_its_end_and_links_to_its_incident() {
    // The runs mostly wait for their indexes.
    thread::scope(|scope| (0..12).for_each(|seed| _ = scope.spawn(move || play(seed))));
}
