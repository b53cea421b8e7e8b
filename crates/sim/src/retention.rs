//! Runs with retention, so short that it overtakes readers, writers and planners all the time.
//!
//! The first version of every object is also put in an archive, which the follower reads. So all other
//! checkers judge the whole history, and those here compare the real store with it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use etg_cluster::Retention;
use etg_core::WindowId;
use etg_store::{Next, Output, Sections, Store, StoreError};
use fastrand::Rng;
use object_store::path::Path;
use tokio::time::sleep;

use crate::checkers::ensure;
use crate::sim::Sim;
use crate::{Episode, Fault, Host, Record, Scenario, Violation, Weather, bucket, millis, pick};

/// Seeds from here on have retention.
pub const RETAINED_SEEDS: u64 = 2_000_000_000;

/// What retention did in a run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Deletions {
    /// How many objects were deleted.
    pub objects: usize,
    /// How many plans were created a second time.
    pub plans_recreated: usize,
    /// How often the slow reader had to skip.
    pub skips: usize,
    /// When each object was first created.
    created: BTreeMap<Path, Duration>,
    /// The plan that a host was last told it had created, if that was its second creation.
    deceived: BTreeMap<Host, WindowId>,
    /// What a checker has to object to, with that checker's name.
    offences: Vec<(&'static str, String)>,
    has_reader_ended: bool,
}

/// A scenario of either kind of reach, with retention added.
pub fn draw(weather: Weather, seed: u64) -> Scenario {
    let rng = &mut Rng::with_seed(!seed);
    let mut scenario = pick(rng, &[Scenario::draw_in, crate::timed::draw])(weather, seed);
    let (age, bytes) = (Some(millis(pick(rng, &[1, 300, 2_000]))), Some(pick(rng, &[1, 5_000])));
    let (age, bytes) = pick(rng, &[(age, None), (age, None), (None, bytes), (age, bytes)]);
    scenario.layout.retention = Retention { age, bytes, interval: millis(pick(rng, &[50, 400])) };
    if weather == Weather::Storm {
        let at = scenario.world.ends_at().mul_f64(rng.f64());
        let lasts = Some(millis(rng.u64(2_000..12_000)));
        scenario.episodes.push(Episode { fault: Fault::Pause(Host::Assembler(0)), at, lasts });
    }
    scenario
}

fn window_of(name: &Path) -> Option<WindowId> {
    let file = name.filename().filter(|_| name.as_ref().starts_with("windows"))?;
    file.split(['.', '-']).next()?.parse().ok().map(WindowId)
}

fn plan_of(name: &Path) -> Option<WindowId> {
    window_of(name).filter(|_| name.extension() == Some("plan"))
}

impl Deletions {
    /// Returns whether an object of this name was created before.
    pub(crate) fn note_creation(&mut self, name: &Path, now: Duration) -> bool {
        let is_again = self.created.contains_key(name);
        self.created.entry(name.clone()).or_insert(now);
        self.plans_recreated += usize::from(is_again && plan_of(name).is_some());
        is_again
    }

    /// `host` is about to hear that it has created `name`, which was there once before.
    pub(crate) fn note_deceived(&mut self, host: Host, name: &Path) {
        self.deceived.extend(plan_of(name).map(|window| (host, window)));
    }

    /// Whoever has seen the low watermark goes on above it, so not with the very next window.
    pub(crate) fn note_write(&mut self, host: Host, name: &Path) {
        let Some(window) = plan_of(name) else { return };
        if self.deceived.remove(&host).is_some_and(|deleted| deleted.next() == window) {
            self.offences.push(("history_never_forks", format!("{host:?} went on with {name}")));
        }
    }
}

/// Judges the deletion of `name`, which is about to happen.
pub async fn note_deletion(sim: &Sim, name: &Path) {
    let low_watermark =
        Store::new(Arc::new(sim.objects.clone())).low_watermark().await.expect("it is memory");
    let Retention { age, bytes, .. } = sim.scenario.layout.retention;
    let (now, deletions) = (sim.now(), &mut sim.state().record.deletions);
    deletions.objects += 1;
    if window_of(name).is_none_or(|window| window >= low_watermark.window) {
        deletions.offences.push(("low_watermark_before_deletion", name.to_string()));
    }
    // Spare pages may be of any age. The store's clock is rounded up, twice.
    let lived = now - deletions.created[name] + millis(2);
    if bytes.is_none() && name.extension() != Some("page") && Some(lived) < age {
        deletions.offences.push(("kept_for_its_age", format!("{name} lived {lived:?}")));
    }
}

/// Follows the real store, with long naps, and skips when it is told to.
pub async fn read_slowly(sim: Arc<Sim>) {
    let store = bucket::store(&sim, Host::Follower);
    let mut output = Output::from_part(store, WindowId(0), 0).with_sections(Sections::All);
    let (mut from, mut text) = (WindowId(0), Vec::new());
    loop {
        let next = match output.next().await {
            Ok(Next::Pending) => output.check_not_lost().await.map(|()| Next::Pending),
            next => next,
        };
        let mut rest = millis(200);
        match next {
            Ok(Next::Page(page)) => {
                text.extend(page.0);
                rest = Duration::ZERO;
            }
            Ok(Next::Pending) | Err(StoreError::Unavailable(_)) => {}
            Ok(Next::End) => break compare(&sim, from..WindowId(u64::MAX), &text, true).await,
            Err(StoreError::Expired { window, low_watermark }) => {
                compare(&sim, from..window, &std::mem::take(&mut text), false).await;
                sim.state().record.deletions.skips += 1;
                output.skip_to(low_watermark);
                from = low_watermark;
            }
            Err(damage) => break sim.state().record.damage.push(damage.to_string()),
        }
        let naps = sim.now() < sim.scenario.world.ends_at() && sim.state().rng.u8(..12) == 0;
        sleep(if naps { sim.up_to(millis(8_000)) } else { rest }).await;
    }
    sim.state().record.deletions.has_reader_ended = true;
}

/// `text` must be all that `windows` have in the archive and, unless `is_all`, any whole parts of the next.
async fn compare(sim: &Sim, windows: std::ops::Range<WindowId>, text: &[u8], is_all: bool) {
    let archive = Store::new(Arc::new(sim.archive.clone()));
    let (mut genuine, mut is_right) = (Vec::new(), false);
    for window in (windows.start.0..=windows.end.0).map(WindowId) {
        let Ok(Some(plan)) = archive.plan(window).await else { break };
        for shard in 0..plan.shards {
            is_right |= window == windows.end && genuine == text;
            let mut part =
                Output::of_part(archive.clone(), window, shard).with_sections(Sections::All);
            while let Ok(Next::Page(page)) = part.next().await {
                genuine.extend(page.0);
            }
        }
        is_right |= (window == windows.end || (is_all && plan.is_last())) && genuine == text;
    }
    if !is_right {
        let detail = format!("a reader got other output for {windows:?} than was first written");
        sim.state().record.deletions.offences.push(("readers_skip_or_agree", detail));
    }
}

/// The first promise of retention that the run broke, if any.
pub fn check(record: &Record) -> Result<(), Violation> {
    let Deletions { offences, has_reader_ended, .. } = &record.deletions;
    if let Some((checker, detail)) = offences.first().cloned() {
        return Err(Violation { checker, detail });
    }
    ensure(*has_reader_ended || !record.saw_end, || "it never got to the end".into())
        .map_err(|detail| Violation { checker: "slow_reader_ends", detail })
}
