//! `etg reconfigure`: appends new settings to the store's log, and waits until a plan records them.
//!
//! The command never talks to the planner, so it works the same whether or not a cluster is running,
//! and may be interrupted at any time. [`Revision`] describes what happens at the change.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use etg_core::{Plan, Revision, Settings};
use etg_status::{NodeState, Observer, Role, Verdict};
use etg_store::{Manifest, Store, StoredPlan};
use tracing::info;

use super::status::ClusterFlags;
use crate::flags::bounds::{self, BoundsFlags};
use crate::flags::{Setting, Values, policies, rules};
use crate::settings::{Change, History, SettingsFile, Wanted};
use crate::{log, terminal};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A leader that is well records a change within this time. Only then do we ask whether there is one.
const PATIENCE: Duration = Revision::UNANSWERED_AFTER;
const CUT_PATIENCE: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
#[command(
    after_help = "Only the settings that are given change, and the defaults above do not apply. \
    Rules and silent peers that are given replace the present ones. If no setting is given, the store gets those of \
    --config, and loses those that were taken out of that file."
)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFlags,
    #[command(flatten)]
    bounds: BoundsFlags,
    /// Forget all silent peers. Otherwise, those given with --silent-peer replace the present ones
    #[arg(long)]
    no_silent_peers: bool,
    /// Remove all rules that were added with --error-rule
    #[arg(long)]
    no_error_rules: bool,
    /// The configuration file that --config replaces. Only the settings that were edited change, so what was set by hand stays
    #[arg(long, value_name = "FILE")]
    previous: Option<std::path::PathBuf>,
    /// The step from --previous undoes an upgrade, so what was set by hand stays even if that upgrade has named it too
    #[arg(long, requires = "previous")]
    rollback: bool,
}

/// Where the new settings come from.
struct Sources {
    typed: Values,
    file: Option<SettingsFile>,
    /// The file of `--previous`, if it exists and is for the same store.
    previous: Option<SettingsFile>,
}

impl Args {
    fn sources(&self) -> Result<Sources> {
        let (mut typed, none) = (self.bounds.given()?, [(); 0]);
        typed.set_if_given(Setting::ErrorRule, self.no_error_rules.then_some(none));
        typed.set_if_given(Setting::SilentPeer, self.no_silent_peers.then_some(none));
        let store = &self.cluster.store.location;
        let previous = match &self.previous {
            Some(path) if path.try_exists()? => Some(SettingsFile::read(path, store)?),
            _ => None,
        };
        let previous = previous.filter(|it| it.described_store.as_ref() == Some(store));
        Ok(Sources { typed, file: SettingsFile::configured(store)?, previous })
    }

    fn change(&self, sources: &Sources, history: &History, manifest: &Manifest) -> Result<Change> {
        let Sources { typed, file, previous } = sources;
        let change = match file {
            _ if self.previous.is_some() => {
                let wanted = |file: &SettingsFile| Wanted::new(&file.named, manifest);
                let file = file.as_ref().filter(|it| it.described_store.is_some());
                let file = wanted(file.context("--previous needs a --config with the streams")?)?;
                let previous = previous.as_ref().map(wanted).transpose()?.map(|it| it.named);
                Change::by_rollout(&file, previous, self.rollback, history)
            }
            Some(file) if typed.0.is_empty() => Change::by_file(file, history, manifest)?,
            Some(file) => Change::by_news_in(file, history),
            None => Change::by_flags(Values::default()),
        };
        Ok(Change { values: change.values.with(typed), ..change })
    }
}

pub async fn run(args: Args) -> Result<()> {
    log::start("reconfigure".into());
    let sources = args.sources()?;
    if args.previous.is_some() && args.cluster.store.try_open().await?.is_none() {
        return terminal::print(
            "there is no store yet, and it will be made with the settings of the file\n",
        );
    }
    let (store, manifest) = args.cluster.store.open().await?;
    let Some(Requested { revision, settings, observer, receivers_lease }) =
        request(&args, &sources, &store, &manifest).await?
    else {
        return Ok(());
    };
    let receivers_have_it = tokio::time::sleep(receivers_lease);
    let is_log_apart = manifest.log.is_some_and(|it| !it.is_with_store);
    let outcome = match await_plan(&store, &observer, revision).await? {
        Some(plan) => {
            describe_adoption(&*await_times(&store, plan, &settings).await?, revision, &settings)
        }
        // A cluster that is cut off from its store and from here goes on taking requests, and looks the same as none.
        None if is_log_apart && !receivers_lease.is_zero() => anyhow::bail!(
            "revision {revision} is stored, but no assembler has confirmed it. It applies once one reaches the \
             store. Until then, a receiver that cannot reach the store may mask values by the old error rules"
        ),
        None => {
            format!("no cluster is running, so revision {revision} applies at the next start\n")
        }
    };
    receivers_have_it.await;
    if is_log_apart {
        // A receiver that cannot reach the store learns of the change only from the leader, whose last heartbeat counts for one
        // lease, and can renew another.
        tokio::time::sleep(receivers_lease * 2).await;
    }
    terminal::print(&outcome)
}

/// A revision whose adoption is to be waited for.
struct Requested {
    revision: u64,
    settings: Settings,
    observer: Observer,
    /// For so long, receivers may still redact by other error rules.
    receivers_lease: Duration,
}

/// Appends the changed settings to the log, unless they are its newest already. If another command appends first, the change
/// is worked out again from its settings.
async fn request(
    args: &Args,
    sources: &Sources,
    store: &Store,
    manifest: &Manifest,
) -> Result<Option<Requested>> {
    let is_edited = (sources.previous.as_ref().zip(sources.file.as_ref()))
        .is_some_and(|(previous, file)| previous.named != file.named);
    loop {
        let planned = store.latest_plan().await?.map_or(0, |plan| plan.revision.number);
        let history = History::read(store, manifest).await?;
        let (next, current) = (history.next_revision(), history.current());
        ensure!(
            planned < next,
            "the store has lost revision {next} of its settings; restore settings/ from a backup, or go on \
             without it with `etg accept-gap`"
        );
        let change = args.change(sources, &history, manifest)?;
        let settings = bounds::apply(&change.values, current, manifest.input)?;
        let settings = policies::for_store(settings, store).await?;
        if manifest.log.is_some() {
            bounds::check_log_drains(&settings)?;
        }
        rules::check(&settings.error_rules, &current.error_rules, manifest.input)?;
        let settings = etg_export::early::fitted(settings, store).await?;
        let (is_same, has_ended) = (settings == *current, store.has_ended().await?);
        if !is_same {
            history.log.iter().try_for_each(|earlier| settings.check_can_follow(earlier))?;
            ensure!(!has_ended, "the streams have ended, so no window is left to change");
        }
        // An upgrade that changes no setting must go through even while the cluster is stuck.
        let waits = !is_same || args.previous.is_none() || is_edited;
        let observer = waits.then(|| args.cluster.observer(store.clone(), manifest.clone()));
        let observer = observer.transpose()?.map(Observer::without_collectors);
        let appends = !is_same || change.must_be_recorded && !has_ended;
        if appends && !store.request_settings_from(change.origin, next, &settings).await? {
            continue;
        }
        if settings.bounds.lines_alone().is_some()
            && settings.analysis.policies != current.analysis.policies
        {
            tracing::warn!(
                "with a reach in lines, nothing says when a trace was written, so the new policies also judge the traces that \
                 are in the streams but not output yet; a store with --reach-time has no such limit"
            );
        }
        let (old, new) = (
            bounds::all_flags_beside(current, &settings),
            bounds::all_flags_beside(&settings, current),
        );
        terminal::print(&match is_same {
            true => format!("nothing changes; the settings are {old}\n"),
            false => format!("before: {old}\nafter:  {new}\n"),
        })?;
        let revision = if appends { next } else { next - 1 };
        let observer = observer.filter(|_| revision > 0);
        let had_other_rules = history.log.iter().any(|it| it.error_rules != settings.error_rules);
        let receivers_lease =
            Revision::RECEIVERS_LEASE * u32::from(manifest.log.is_some() && had_other_rules);
        return Ok(observer.map(|observer| Requested {
            revision,
            settings,
            observer,
            receivers_lease,
        }));
    }
}

/// A plan that was made under `revision` or a later one, or `None` if no assembler is there to make it.
async fn await_plan(
    store: &Store,
    observer: &Observer,
    revision: u64,
) -> Result<Option<StoredPlan>> {
    let (mut asked, mut last_condition) = (Instant::now(), None);
    loop {
        let has_ended = store.has_ended().await?;
        let plan = store.latest_plan().await?.filter(|plan| plan.revision.number >= revision);
        if plan.is_some() {
            return Ok(plan);
        }
        ensure!(!has_ended, "the streams have ended before the change could apply");
        if asked.elapsed() >= PATIENCE {
            let status = observer.status().await;
            let mut assemblers = status.nodes.iter().filter(|node| node.role == Role::Assembler);
            if assemblers.all(|node| node.state == NodeState::Unreachable) {
                return Ok(None);
            }
            let Verdict { condition, sentence } = status.verdict;
            if last_condition.replace(condition) != Some(condition) {
                info!("the change is stored, and waits for the next window. {sentence}");
            }
            asked = Instant::now();
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Waits until the times of `requested` are in force, and for a cut after the reach was shortened or the policies were
/// replaced. A trace that begins before that cut may have begun before the change, for all that a table knows. It is marked, or
/// judged by the old policies too. An outage is not waited for.
///
/// Returns the newest plan of the same revision as `plan`.
async fn await_times(
    store: &Store,
    mut plan: StoredPlan,
    requested: &Settings,
) -> Result<StoredPlan> {
    let (started, revision) = (Instant::now(), plan.revision.number);
    let is_in_force = |plan: &Plan| {
        plan.is_past_change()
            && (plan.settings.bounds == requested.bounds || requested.bounds.reach.lines.is_some())
    };
    while !is_in_force(&plan) && started.elapsed() < CUT_PATIENCE && !store.has_ended().await? {
        tokio::time::sleep(POLL_INTERVAL).await;
        match store.latest_plan().await?.filter(|it| it.revision.number == revision) {
            Some(latest) => plan = latest,
            None => break,
        }
    }
    Ok(plan)
}

fn describe_adoption(plan: &Plan, revision: u64, requested: &Settings) -> String {
    let (adopted, window) = (plan.revision.number, plan.revision.first_window);
    if adopted > revision {
        return format!(
            "revision {revision} was overtaken by revision {adopted}, which applies from window {window} on\n"
        );
    }
    let mut text = format!("revision {revision} applies from window {window} on\n");
    if plan.settings != *requested {
        let in_force = bounds::flags(&plan.settings);
        let until = match requested.bounds.reach.lines {
            Some(_) => "the traces that began before it are out",
            None => "the spans that were due before it have arrived",
        };
        text += &format!("until {until}, windows keep {in_force}\n");
    }
    text
}
