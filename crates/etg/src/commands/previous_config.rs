//! `etg reconfigure --previous`: rolls out a configuration file without undoing changes that were made by hand.
//!
//! A deployment tool runs `etg reconfigure` with its file at every upgrade, also when only a number of nodes changes. The file
//! knows nothing of a rule that an operator has added since, and without that rule traces would be lost in silence. Comparing
//! three sets of settings tells the two sources apart: those of the previous file, of the new file, and of the store.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use etg_core::Settings;

use super::init;
use crate::config::Config;
use crate::flags::{StoreFlag, bounds};
use crate::terminal::say;

/// Whether the store must get the settings of the configuration file, which replaces the file `previous`.
/// Fails if that would undo a change that neither file has.
pub async fn needs_change(previous: &Path, flag: &StoreFlag, cli: &clap::Command) -> Result<bool> {
    let wanted = init::configured(cli)?.context("--previous needs a --config with the streams")?;
    let Some((store, manifest)) = flag.try_open().await? else {
        say!("there is no store yet, and it will be made with the settings of the file");
        return Ok(false);
    };
    let log = store.settings_log(&manifest).await?;
    let (current, wanted) = (&log[log.len() - 1], wanted.settings);
    // Without an earlier file for this store, all that it has got since it was made counts as changed by hand.
    let before = settings_in(previous, flag, cli)?.unwrap_or_else(|| log[0].clone());
    // The previous file names only the path of its policies, where the new ones are by now.
    let mut before = before;
    if before.analysis.policies.is_some()
        && log.iter().all(|it| it.analysis.policies != before.analysis.policies)
    {
        before.analysis.policies.clone_from(&current.analysis.policies);
    }
    // `etg init` adds a declaration about the senders that the store has never had, and changes nothing else.
    let is_declared_by_init = init::is_new_declaration(&log, wanted.senders);
    let senders = if is_declared_by_init { wanted.senders } else { before.senders };
    let is_unchanged = wanted == Settings { senders, ..before.clone() };
    let can_stay = is_unchanged && init::check_config(&store, &manifest, cli).await.is_ok();
    let after = match (can_stay, is_declared_by_init) {
        (true, false) => current.clone(),
        (true, true) => Settings { senders, ..current.clone() },
        (false, _) => wanted,
    };
    let [before, current, after] = [&before, current, &after].map(bounds::all_flags);
    let undone = undone(&before, &current, &after);
    ensure!(
        undone.is_empty(),
        "nothing was changed, because the new settings would undo what was set with `etg reconfigure`: {}. \
         Put that into the new settings (`settings` in a Helm chart's values), or take it back with `etg reconfigure`",
        undone.join(", ")
    );
    if can_stay {
        say!("the store keeps its settings: {after}");
    }
    Ok(!can_stay)
}

/// The settings that the file at `path` gives to the store of `flag`, if it exists and is for that store.
fn settings_in(path: &Path, flag: &StoreFlag, cli: &clap::Command) -> Result<Option<Settings>> {
    if !path.try_exists()? {
        return Ok(None);
    }
    let args: init::Args = Config::load(path, cli)?.args(cli, "init")?;
    (args.store.location == flag.location).then(|| Ok(args.settings()?.settings)).transpose()
}

/// The changes from `before` to `current` that `wanted` would take back. Each argument is a line of flags.
fn undone(before: &str, current: &str, wanted: &str) -> Vec<String> {
    let [before, current, wanted] = [before, current, wanted].map(|line| {
        BTreeSet::from_iter(line.trim_start_matches("--").split(" --").map(String::from))
    });
    let name = |flag: &str| flag.split(' ').next().map(String::from);
    // A flag that may be repeated has its value in quotes. Any other has one value, which a new one replaces.
    let is_replaced_in = |flags: &BTreeSet<String>, flag: &str| {
        !flag.ends_with('\'') && flags.difference(&before).any(|it| name(it) == name(flag))
    };
    let added = current.difference(&before).filter(|it| !wanted.contains(*it));
    let added = added.filter(|it| !is_replaced_in(&wanted, it)).map(|it| format!("--{it}"));
    let removed = before.difference(&current).filter(|it| wanted.contains(*it));
    let removed = removed.filter(|it| !is_replaced_in(&current, it));
    added.chain(removed.map(|it| format!("the removal of --{it}"))).collect()
}

#[cfg(test)]
mod tests {
    use super::undone;

    #[test]
    fn a_rule_that_was_added_by_hand_must_be_in_the_new_file() {
        let (before, current) = ("--hold 1m", "--hold 1m --error-rule 'a=1'");
        assert_eq!(undone(before, current, "--hold 2m"), ["--error-rule 'a=1'"]);
        assert_eq!(undone(before, current, "--hold 1m --error-rule 'b=1'"), ["--error-rule 'a=1'"]);
        assert!(undone(before, current, "--hold 2m --error-rule 'a=1'").is_empty());
    }

    #[test]
    fn a_rule_that_was_removed_by_hand_must_not_come_back() {
        let (before, wanted) = ("--hold 1m --error-rule 'a=1'", "--hold 2m --error-rule 'a=1'");
        assert_eq!(undone(before, "--hold 1m", wanted), ["the removal of --error-rule 'a=1'"]);
        assert!(undone(before, before, "--hold 1m").is_empty());
    }

    #[test]
    fn a_time_that_was_set_by_hand_gives_way_only_to_a_new_one() {
        let (before, current) = ("--reach-time 6s --hold 1m", "--reach-time 6s --hold 2m");
        assert_eq!(undone(before, current, "--reach-time 8s --hold 1m"), ["--hold 2m"]);
        assert!(undone(before, current, "--reach-time 6s --hold 3m").is_empty());
    }
}
