//! What keeps a machine's other users from a cluster on it.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};

use crate::harness::{World, span};

#[test]
fn a_new_store_is_closed_to_other_users() {
    let world = World::new(1);
    world.etg("init --streams streams --store store").succeeds();
    assert_eq!(world.path("store").metadata().unwrap().mode() & 0o027, 0);
}

#[test]
fn no_draft_is_written_through_a_link() {
    let world = World::new(1);
    world.append(0, span("a", 1, "pay", "error=1"));
    fs::write(world.path("victim"), "mine").unwrap();
    symlink(world.path("victim"), world.path("place.new")).unwrap();
    world.run("--collectors 1");
    world.etg("cat --store store --checkpoint place").succeeds();
    assert_eq!(fs::read_to_string(world.path("victim")).unwrap(), "mine");
}

#[test]
fn a_reader_who_keeps_the_store_locked_does_not_stop_the_work() {
    let world = World::new(1);
    world.etg("init --streams streams --store store --reach 0").succeeds();
    let reader = fs::File::open(world.path("store")).unwrap();
    reader.lock().unwrap();
    world.append(0, span("a", 1, "pay", "error=1"));
    world.finish(&mut world.up_live("--collectors 1 --reach 0"));
}

#[test]
fn up_can_ask_callers_for_a_certificate() {
    let world = World::new(1);
    world.etg("certs tls").succeeds();
    world.append(0, span("a", 1, "pay", "error=1"));
    world.pad_streams(50_000);
    let mut up = world.up_live("--collectors 1 --tls tls");
    world.await_traces(&mut up, 1);
    let status = |flags| {
        let mut status = world.etg(&format!("status --store store {flags}"));
        status.exits();
        String::from_utf8(status.stdout()).unwrap()
    };
    up.runs_until("a refusal", || status("").contains("give --tls"));
    up.runs_until("an answer", || status("--tls tls").contains("planning"));
    world.end_streams();
    world.assert_completes(&mut up);
}
