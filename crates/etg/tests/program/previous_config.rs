//! `etg reconfigure --previous`, as the Helm chart runs it before each upgrade.

use std::fs;

use crate::harness::{Process, World};

const BY_HAND: &str = "--silent-peer 'bank.example:443' --error-rule 'outcome=declined'";

/// A store that was made from old.toml, and has then got a rule and a silent peer by hand.
fn changed_by_hand() -> World {
    let world = World::new(0);
    fs::write(world.path("old.toml"), "store = 'store'\nrequest-log = true\n").unwrap();
    world.etg("init --config old.toml").succeeds();
    world.etg(&format!("reconfigure --store store {}", BY_HAND.replace('\'', ""))).succeeds();
    world
}

fn upgrade(world: &World, previous: &str, more_keys: &str) -> Process {
    let keys = format!("store = 'store'\nrequest-log = true\n{more_keys}");
    fs::write(world.path("new.toml"), keys).unwrap();
    world.etg(&format!("reconfigure --config new.toml --previous {previous}"))
}

fn settings(world: &World) -> String {
    String::from_utf8(world.etg("reconfigure --store store").succeeds().stdout()).unwrap()
}

#[test]
fn an_upgrade_that_changes_no_setting_keeps_those_that_were_given_by_hand() {
    let world = changed_by_hand();
    for previous in ["old.toml", "absent.toml"] {
        upgrade(&world, previous, "collectors = ['c{0..2}:7400']").succeeds();
        assert!(settings(&world).contains(BY_HAND));
    }
}

#[test]
fn an_upgrade_of_another_setting_keeps_them_whether_or_not_its_file_has_them() {
    let world = changed_by_hand();
    upgrade(&world, "old.toml", "hold = '2m'").succeeds();
    let after = settings(&world);
    assert!(after.contains("--hold 2m") && after.contains(BY_HAND), "{after}");
    world.etg("init --config new.toml").succeeds();

    let keys = "hold = '2m'\nerror-rule = ['outcome=declined']\nsilent-peer = ['bank.example:443']";
    upgrade(&world, "old.toml", keys).succeeds();
    let after = settings(&world);
    assert!(after.contains("--hold 2m") && after.contains(BY_HAND), "{after}");
    world.etg("init --config new.toml").succeeds();
}

#[test]
fn a_new_declaration_about_the_senders_joins_them_and_the_other_declarations() {
    let world = changed_by_hand();
    upgrade(&world, "old.toml", "balanced = true").succeeds();
    world.etg("init --config new.toml").succeeds();
    let after = settings(&world);
    assert!(after.contains("--balanced") && after.contains("outcome=declined"), "{after}");

    fs::rename(world.path("new.toml"), world.path("old.toml")).unwrap();
    world.etg("reconfigure --store store --failover 10s").succeeds();
    upgrade(&world, "old.toml", "balanced = true").succeeds();
    assert!(settings(&world).contains("--failover 10s"));
    upgrade(&world, "old.toml", "balanced = true\nsender-retry = '3s'").succeeds();
    let after = settings(&world);
    assert!(after.contains("--balanced --failover 10s --sender-retry 3s"), "{after}");
}

#[test]
fn an_upgrade_to_a_store_that_is_not_made_yet_succeeds() {
    let world = World::new(0);
    fs::write(world.path("old.toml"), "store = 'other'\nrequest-log = true\n").unwrap();
    upgrade(&world, "old.toml", "hold = '2m'").succeeds();
    world.etg("init --config new.toml").succeeds();
    assert!(settings(&world).contains("--hold 2m"));
}
