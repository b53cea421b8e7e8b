//! `etg reconfigure`: appends new settings to the store's log, and waits until a plan records them.
//!
//! The command never talks to the planner, so it works the same whether or not a cluster is running,
//! and may be interrupted at any time. [`Revision`] describes what happens at the change.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use etg_core::{Plan, Revision, Settings};
use etg_span::Rule;
use etg_status::{NodeState, Observer, Role, Verdict};
use etg_store::{Manifest, Store, StoredPlan};
use tracing::info;

use super::status::ClusterFlags;
use super::{init, previous_config};
use crate::flags::bounds::{self, BoundsFlags};
use crate::flags::rules;
use crate::{log, terminal};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A leader that is well records a change within this time. Only then do we ask whether there is one.
const PATIENCE: Duration = Revision::UNANSWERED_AFTER;
const CUT_PATIENCE: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
#[command(
    after_help = "Only the settings that are given change, and the defaults above do not apply. \
    With a --config that names the streams, the store gets all of its settings, and the defaults for those that it leaves out."
)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFlags,
    #[command(flatten)]
    bounds: BoundsFlags,
    /// Forget all silent peers. Otherwise, those given with --silent-peer replace the present ones
    #[arg(long)]
    no_silent_peers: bool,
    /// Also count spans with such a tag as errors, as in 'http.response.status_code>=500'. May be repeated. The
    /// rules that are given replace the present ones
    #[arg(long = "error-rule", value_name = "RULE")]
    error_rules: Vec<Rule>,
    /// Remove all rules that were added with --error-rule
    #[arg(long)]
    no_error_rules: bool,
    /// The configuration file that --config replaces. If their settings are the same, nothing changes. Otherwise the
    /// command fails rather than undo a change that neither file has
    #[arg(long, value_name = "FILE")]
    previous: Option<std::path::PathBuf>,
}

impl Args {
    fn apply(&self, manifest: &Manifest, current: &Settings) -> Result<Settings> {
        let rules = match &self.error_rules[..] {
            _ if self.no_error_rules => Vec::new(),
            [] => current.error_rules.clone(),
            given => given.to_vec(),
        };
        let mut settings = self.bounds.apply(current, manifest.input, rules)?;
        if let Some(hold) = settings.hold.as_mut().filter(|_| self.no_silent_peers) {
            hold.silent_peers.clear();
        }
        if manifest.log.is_some() {
            bounds::check_log_drains(&settings)?;
        }
        Ok(settings)
    }
}

pub async fn run(args: Args, cli: &clap::Command) -> Result<()> {
    log::start("reconfigure".into());
    if let Some(previous) = &args.previous
        && !previous_config::needs_change(previous, &args.cluster.store, cli).await?
    {
        return Ok(());
    }
    let (store, manifest) = args.cluster.store.open().await?;
    let observer = args.cluster.observer(store.clone(), manifest.clone())?.without_collectors();
    let configured = init::configured(cli)?.map(|manifest| manifest.settings);
    let (revision, settings) = request(&args, configured.as_ref(), &store, &manifest).await?;
    if revision == 0 {
        return Ok(());
    }
    terminal::print(&match await_plan(&store, &observer, revision).await? {
        Some(plan) => {
            describe_adoption(&*await_times(&store, plan, &settings).await?, revision, &settings)
        }
        None => {
            format!("no cluster is running, so revision {revision} applies at the next start\n")
        }
    })
}

/// Appends the changed settings to the log, unless they are its newest already. Returns them with
/// their revision. If another command appends first, the flags are applied to its settings.
///
/// The flags change the `configured` settings if there are any, because nodes will ask for just those.
async fn request(
    args: &Args,
    configured: Option<&Settings>,
    store: &Store,
    manifest: &Manifest,
) -> Result<(u64, Settings)> {
    loop {
        let planned = store.latest_plan().await?.map_or(0, |plan| plan.revision.number);
        let log = store.settings_log(manifest).await?;
        let (revision, current) = (log.len() as u64, &log[log.len() - 1]);
        ensure!(
            planned < revision,
            "the store has lost revision {revision} of its settings; restore settings/ from a backup, or go on \
             without it with `etg accept-gap`"
        );
        let wanted = args.apply(manifest, configured.unwrap_or(current))?;
        rules::check(&wanted.error_rules, &current.error_rules, manifest.input)?;
        let (old, new) = (bounds::all_flags(current), bounds::all_flags(&wanted));
        if wanted == *current {
            terminal::print(&format!("nothing changes; the settings are {old}\n"))?;
            return Ok((revision - 1, wanted));
        }
        log.iter().try_for_each(|earlier| wanted.check_can_follow(earlier))?;
        ensure!(
            !store.has_ended().await?,
            "the streams have ended, so no window is left to change"
        );
        if store.request_settings(revision, &wanted).await? {
            terminal::print(&format!("before: {old}\nafter:  {new}\n"))?;
            return Ok((revision, wanted));
        }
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

/// Waits until the times of `requested` are in force, and for a cut after the reach was shortened. A trace that begins before
/// that cut may have begun before the change, for all that a table knows, and is marked. An outage is not waited for.
///
/// Returns the newest plan of the same revision as `plan`.
async fn await_times(
    store: &Store,
    mut plan: StoredPlan,
    requested: &Settings,
) -> Result<StoredPlan> {
    let (started, revision) = (Instant::now(), plan.revision.number);
    let is_in_force = |plan: &Plan| {
        plan.is_past_shortened_reach()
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
