//! No command, restart, upgrade or rollback changes a setting that it does not name.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use crate::harness::{World, wait_for};

/// Every setting that has a value, with three values. Any choice of them fits together.
const SETTINGS: [(&str, [&str; 3]); 16] = [
    ("reach-time", ["2s", "3s", "4s"]),
    ("lookback", ["2m", "3m", "4m"]),
    ("hold", ["20s", "30s", "40s"]),
    ("silent-peer", ["bank", "mail", "maps"]),
    ("error-rule", ["a=1", "b=1", "c=1"]),
    ("balanced", ["true", "false", "true"]),
    ("failover", ["7s", "8s", "9s"]),
    ("sender-retry", ["9s", "10s", "11s"]),
    ("sender-patience", ["2h", "3h", "4h"]),
    ("policies", ["gold", "silver", "bronze"]),
    ("keep-slower-than", ["2s", "3s", "4s"]),
    ("keep-percent", ["2", "0.5", "4"]),
    ("span-metrics-dimension", ["route", "tier", "zone"]),
    ("span-metrics-buckets", ["1s", "2s", "1s,3s"]),
    ("span-metrics-series", ["100", "200", "300"]),
    ("export-limit", ["100", "200", "300"]),
];
const SETS: [&str; 3] = ["silent-peer", "error-rule", "span-metrics-dimension"];
const DECLARATIONS: [&str; 4] = ["balanced", "failover", "sender-retry", "sender-patience"];

/// The values of each setting that is on, as `etg reconfigure` shows them.
type Shown = BTreeMap<String, BTreeSet<String>>;
/// The keys of a configuration file.
type Keys = BTreeMap<&'static str, &'static str>;

/// A store without a cluster, and its configuration file.
struct Site {
    world: World,
    keys: Keys,
    /// The section of the file in which the keys stand.
    section: &'static str,
}

impl Site {
    fn new(keys: impl Into<Keys>) -> Self {
        let site = Self { world: World::new(0), keys: keys.into(), section: "" };
        for name in ["gold", "silver", "bronze"] {
            site.write_policy(name, name);
        }
        site.write("etg.toml");
        site.start("");
        site
    }

    fn write_policy(&self, file: &str, name: &str) {
        let policy = format!("policies: [{{name: {name}, type: always_sample}}]");
        fs::write(self.world.path(file), policy).unwrap();
    }

    fn write(&self, file: &str) {
        let lines = self.keys.iter().map(|(key, value)| match value.parse::<bool>() {
            Ok(_) => format!("{key} = {value}\n"),
            Err(_) => format!("{key} = '{value}'\n"),
        });
        let head = format!("store = 'store'\nrequest-log = true\n{}\n", self.section);
        fs::write(self.world.path(file), head + &String::from_iter(lines)).unwrap();
    }

    #[track_caller]
    fn start(&self, flags: &str) {
        let mut init = self.world.etg(&format!("init --config etg.toml {flags}"));
        assert!(init.exits().success(), "{}", init.stderr());
    }

    /// Returns the settings afterwards. The command is interrupted once it has stored them, as no cluster will adopt them.
    #[track_caller]
    fn reconfigure(&self, flags: &str, variables: &[(&str, &str)]) -> Shown {
        let mut command = self.world.etg_with(&format!("reconfigure {flags}"), variables);
        let said = wait_for("the settings", || {
            let (was_running, said) = (command.is_running(), command.stdout());
            assert!(was_running || !said.is_empty(), "{flags}: {}", command.stderr());
            said.ends_with(b"\n").then(|| String::from_utf8(said).unwrap())
        });
        let line = said.lines().find(|it| !it.starts_with("before:")).unwrap();
        let mut shown = Shown::new();
        for flag in line.split(" --").skip(1) {
            let (name, value) = flag.split_once(' ').unwrap_or((flag, "true"));
            let value = value.split(';').next().unwrap().trim_matches(['<', '\'']);
            shown.entry(name.into()).or_default().insert(value.into());
        }
        shown
    }

    fn by_flags(&self, flags: &str) -> Shown {
        self.reconfigure(&format!("--store store {flags}"), &[])
    }

    /// As in one of the chart's pods.
    fn beside_file(&self, flags: &str) -> Shown {
        self.reconfigure(flags, &[("ETG_CONFIG", "etg.toml")])
    }

    /// Replaces the file by one with these `keys`, and applies that with `flags`. Nodes must then accept it.
    fn apply(&mut self, keys: impl Into<Keys>, flags: &str) -> Shown {
        self.write("previous.toml");
        self.keys = keys.into();
        self.write("etg.toml");
        let shown = self.beside_file(flags);
        self.start("");
        shown
    }
}

const UPGRADE: &str = "--previous previous.toml";
const ROLLBACK: &str = "--previous previous.toml --rollback";

fn values<'a>(shown: &'a Shown, name: &str) -> Vec<&'a str> {
    shown.get(name).into_iter().flatten().map(String::as_str).collect()
}

/// Whether span metrics are on follows from their other settings, which are compared.
#[track_caller]
fn assert_same_but(name: &str, before: &Shown, after: &Shown, story: &str) {
    for (other, _) in SETTINGS.iter().filter(|it| it.0 != name) {
        assert_eq!(values(before, other), values(after, other), "--{other} after {story}");
    }
}

#[derive(Clone, Copy, Debug)]
enum Way {
    Flags,
    FlagsBesideFile,
    File,
    Upgrade,
}

const WAYS: [Way; 4] = [Way::Flags, Way::FlagsBesideFile, Way::File, Way::Upgrade];

/// Gives one setting a `value`, and checks that the store has it, and that no other setting differs from `before`.
fn set(
    site: &mut Site,
    way: Way,
    name: &'static str,
    value: &'static str,
    before: &Shown,
    story: &str,
) -> Shown {
    let mut keys = site.keys.clone();
    let is_edit = keys.insert(name, value) != Some(value);
    let after = match way {
        Way::Flags => site.by_flags(&format!("--{name}={value}")),
        Way::FlagsBesideFile => site.beside_file(&format!("--{name}={value}")),
        Way::File => site.apply(keys, ""),
        Way::Upgrade => site.apply(keys, UPGRADE),
    };
    assert_same_but(name, before, &after, story);
    match way {
        Way::Upgrade if !is_edit => assert_eq!(*before, after, "{story}"),
        Way::File | Way::Upgrade if SETS.contains(&name) => {
            assert!(values(&after, name).contains(&value), "{story}")
        }
        _ => assert_eq!(
            values(&after, name),
            (value != "false").then_some(value).as_slice(),
            "{story}"
        ),
    }
    after
}

/// All settings are on, so each change is checked against every other setting.
fn change_each_setting_beside_all_others(way: Way) {
    let all = SETTINGS.map(|(name, values)| format!("--{name}={}", values[0])).join(" ");
    for (name, values) in SETTINGS {
        let mut site = Site::new([]);
        let before = site.by_flags(&all);
        assert_eq!(before.len(), SETTINGS.len() + 1, "{before:?}");
        set(&mut site, way, name, values[1], &before, &format!("a change of --{name}"));
    }
}

#[test]
fn a_flag_changes_no_other_setting() {
    change_each_setting_beside_all_others(Way::Flags);
}

#[test]
fn a_flag_beside_a_file_changes_no_other_setting() {
    change_each_setting_beside_all_others(Way::FlagsBesideFile);
}

#[test]
fn a_key_of_a_file_changes_no_other_setting() {
    change_each_setting_beside_all_others(Way::File);
}

#[test]
fn a_key_of_an_upgrade_changes_no_other_setting() {
    change_each_setting_beside_all_others(Way::Upgrade);
}

fn walk(seed: u64) {
    let (mut random, mut site) = (fastrand::Rng::with_seed(seed), Site::new([]));
    let (mut log, mut story) = (vec![site.by_flags("")], format!("seed {seed}"));
    // Few settings, so that the writers meet.
    let settings = [(); 5].map(|()| random.choice(SETTINGS).unwrap());
    for _ in 0..40 {
        let (name, choices) = random.choice(settings).unwrap();
        let (value, before) = (random.choice(choices).unwrap(), &log[log.len() - 1].clone());
        let has = |shown: &Shown, name, value| match value {
            "false" => !shown.contains_key(name),
            _ => values(shown, name).contains(&value),
        };
        let has_had = log.iter().any(|shown| has(shown, name, value));
        // Applying a file by hand names all of its keys.
        let is_in_force = site.keys.iter().all(|(name, value)| has(before, name, value));
        let way = random.choice(WAYS).filter(|it| is_in_force || !matches!(it, Way::File));
        let (way, mut keys) = (way.unwrap_or(Way::Upgrade), site.keys.clone());
        let after = match random.u8(..6) {
            0 if !SETS.contains(&name) && (has_had || DECLARATIONS.contains(&name)) => {
                story += &format!(", a start with {name}={value}");
                site.start(&format!("--{name}={value}"));
                let after = site.by_flags("");
                assert!(
                    if has_had { after == *before } else { has(&after, name, value) },
                    "{story}"
                );
                after
            }
            1 if let Some(removed) = keys.remove(name) => {
                story += &format!(", an upgrade without {name}");
                let after = site.apply(keys, UPGRADE);
                assert!(!values(&after, name).contains(&removed), "{story}");
                let mut others = values(before, name).into_iter().filter(|&it| it != removed);
                assert!(others.all(|it| values(&after, name).contains(&it)), "{story}");
                after
            }
            2 if keys.insert(name, value).is_none() => {
                story += &format!(", an upgrade to {name}={value} and its rollback");
                let earlier = site.keys.clone();
                log.push(site.apply(keys, UPGRADE));
                let after = site.apply(earlier, ROLLBACK);
                assert_eq!(values(&after, name), values(before, name), "{story}");
                after
            }
            _ => {
                story += &format!(", {name}={value} by {way:?}");
                set(&mut site, way, name, value, before, &story)
            }
        };
        assert_same_but(name, before, &after, &story);
        log.push(after);
    }
}

#[test]
fn random_changes_restarts_upgrades_and_rollbacks_change_only_what_they_name() {
    let seeds = std::env::var("ETG_TEST_SEEDS").map_or(6, |it| it.parse().unwrap());
    std::thread::scope(|scope| {
        for first in 0..6 {
            scope.spawn(move || (first..seeds).step_by(6).for_each(walk));
        }
    });
}

#[test]
fn the_settings_in_the_section_of_up_are_the_stores() {
    let mut site = Site::new([("error-rule", "a=1")]);
    site.section = "[up]";
    site.write("etg.toml");
    assert_eq!(values(&site.beside_file("--hold 2m"), "error-rule"), ["a=1"]);
    site.keys.insert("error-rule", "b=1");
    site.write("etg.toml");
    assert_eq!(values(&site.beside_file(""), "error-rule"), ["b=1"]);
}

#[test]
fn an_upgrade_that_timed_out_is_undone_although_both_files_are_the_same() {
    for flags in [UPGRADE, ROLLBACK] {
        let first = [("error-rule", "a=1"), ("keep-percent", "2")];
        let mut site = Site::new(first);
        let before = site.by_flags("");
        site.apply([("error-rule", "b=1"), ("hold", "20s")], UPGRADE);
        site.keys = first.into();
        assert_eq!(site.apply(first, flags), before);
    }
}

#[test]
fn an_upgrade_applies_what_one_without_hooks_has_left_out() {
    let (mut site, keys) = (Site::new([("silent-peer", "bank")]), [("error-rule", "b=1")]);
    site.keys = keys.into();
    let after = site.apply(keys, UPGRADE);
    assert!(values(&after, "error-rule") == ["b=1"] && !after.contains_key("silent-peer"));
}

#[test]
fn a_file_adds_and_removes_only_its_own_rules() {
    for flags in ["", UPGRADE, ROLLBACK] {
        let mut site = Site::new([("error-rule", "a=1")]);
        site.by_flags("--error-rule a=1 --error-rule c=1");
        assert_eq!(
            values(&site.apply([("error-rule", "b=1")], flags), "error-rule"),
            ["b=1", "c=1"]
        );
        assert_eq!(values(&site.apply([], flags), "error-rule"), ["c=1"]);
    }
}

#[test]
fn policies_that_change_in_place_are_applied_and_leave_the_simple_flags() {
    let keys = [("policies", "gold")];
    let mut site = Site::new(keys);
    site.by_flags("--keep-slower-than 2s");
    for name in ["platinum", "gold"] {
        site.write_policy("gold", name);
        let after = site.apply(keys, UPGRADE);
        assert_eq!(
            [values(&after, "policies"), values(&after, "keep-slower-than")],
            [[name], ["2s"]]
        );
    }
}

#[test]
fn false_in_a_file_turns_span_metrics_off_beside_a_dimension_and_true_brings_that_back() {
    let keys = |is_on| [("span-metrics", is_on), ("span-metrics-dimension", "route")];
    let mut site = Site::new(keys("true"));
    assert!(!site.apply(keys("false"), UPGRADE).contains_key("span-metrics"));
    assert_eq!(values(&site.apply(keys("true"), UPGRADE), "span-metrics-dimension"), ["route"]);
}

#[test]
fn a_flag_beside_a_file_for_up_alone_undoes_nothing_that_flags_have_overridden() {
    let site = Site { world: World::new(0), keys: Keys::new(), section: "" };
    let file = |rule| format!("error-rule = ['{rule}']\nexport-limit = 100\n");
    fs::write(site.world.path("etg.toml"), file("a=1")).unwrap();
    site.start("--store store --request-log --error-rule a=1 --error-rule c=1 --export-limit 200");
    let after = site.beside_file("--store store --hold 2m");
    assert_eq!(values(&after, "error-rule"), ["a=1", "c=1"]);
    assert_eq!(values(&after, "export-limit"), ["200"]);
    fs::write(site.world.path("etg.toml"), file("b=1")).unwrap();
    let after = site.beside_file("--store store --hold 3m");
    assert_eq!(values(&after, "error-rule"), ["a=1", "b=1", "c=1"]);
}

#[test]
fn the_first_file_leaves_the_rules_and_peers_with_which_flags_have_made_the_store() {
    for flags in ["", "--hold 2m", UPGRADE] {
        let mut site = Site { world: World::new(0), keys: Keys::new(), section: "" };
        let init = "init --store store --request-log --error-rule a=1 --silent-peer bank";
        site.world.etg(init).succeeds();
        let after = site.apply([("error-rule", "b=1"), ("silent-peer", "mail")], flags);
        assert_eq!(values(&after, "error-rule"), ["a=1", "b=1"], "{flags}");
        assert_eq!(values(&after, "silent-peer"), ["bank", "mail"], "{flags}");
    }
}

#[test]
fn span_metrics_go_off_with_a_files_dimension_only_if_that_has_turned_them_on() {
    for flags in ["", UPGRADE, ROLLBACK] {
        for is_on_by_hand in [false, true] {
            let mut site = Site::new([]);
            let before = site.by_flags(&format!("--span-metrics={is_on_by_hand}"));
            site.apply([("span-metrics-dimension", "route")], flags);
            assert_eq!(site.apply([], flags), before, "{flags}");
        }
    }
}

#[test]
fn a_files_reach_lengthens_the_lookback_only_as_far_and_as_long_as_it_must() {
    for flags in ["", UPGRADE, ROLLBACK] {
        for (by_hand, beside_reach) in [("5m", "10m"), ("7m", "10m"), ("30m", "30m"), ("0s", "0s")]
        {
            let mut site = Site::new([]);
            let before = site.by_flags(&format!("--lookback {by_hand}"));
            site.apply([("reach-time", "20m")], flags);
            let after = site.apply([("reach-time", "10m")], flags);
            assert_eq!(values(&after, "lookback"), [beside_reach], "{flags}");
            assert_eq!(site.apply([], flags), before, "{flags}");
        }
    }
}

#[test]
fn a_file_is_merged_with_the_rules_of_a_store_that_an_older_release_has_written() {
    let world = crate::old_stores::unpack(13, "requests");
    let mut site = Site { world, keys: Keys::new(), section: "" };
    site.by_flags("--error-rule by.hand=1");
    site.keys.insert("error-rule", "b=1");
    site.write("etg.toml");
    site.world.etg("reconfigure --config etg.toml").succeeds();
    assert_eq!(values(&site.beside_file(""), "error-rule"), ["b=1", "by.hand=1"]);
    assert_eq!(values(&site.apply([], ""), "error-rule"), ["by.hand=1"]);
}
