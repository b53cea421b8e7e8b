//! Retention, and what it does to readers and nodes that it overtakes.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use etg_harness::Fate;
use rustix::process::Signal;

use crate::gaps::flip_a_bit;
use crate::harness::{Process, Traffic, World, count_traces, linger, long_span, wait_for};

const FLAGS: &str = "--collectors 2 --reach 100";
const ROUND_LINES: u64 = 10_000;

/// Adds a round of traffic, and waits until `follower` has printed the last of it.
pub fn add_round(world: &World, up: &mut Process, follower: &Process, round: u64) {
    Traffic::SMALL.append(world, round * ROUND_LINES..(round + 1) * ROUND_LINES - 400);
    world.pad_streams(199);
    let last = long_span(&format!("{round:032x}"), 100, "error=1");
    (0..world.stream_count).for_each(|stream| world.append(stream, &last));
    world.pad_streams(200);
    let has_come = || memchr::memmem::find(&follower.stdout(), last.as_bytes()).is_some();
    up.runs_until("the round's last trace", has_come);
}

/// Adds rounds until no plan is left of those that there are now, nor of the two after them.
pub fn outlive_all_windows(world: &World, up: &mut Process, follower: &Process, round: &mut u64) {
    let number = |plan: &std::path::PathBuf| -> u64 {
        plan.file_stem().unwrap().to_str().unwrap().parse().unwrap()
    };
    let newest = world.stored("plan").last().map_or(0, number);
    wait_for("retention to delete the windows", || {
        add_round(world, up, follower, *round);
        *round += 1;
        world.stored("plan").first().filter(|oldest| number(oldest) > newest + 2).map(drop)
    });
}

/// Ends the run. What is kept must be the end of what was output, from the start of a trace.
#[track_caller]
fn finish(world: &World, up: &mut Process, follower: &mut Process) -> (Vec<u8>, Vec<u8>) {
    world.end_streams();
    up.succeeds();
    let (all, kept) = (follower.succeeds().stdout(), world.cat());
    let report = world.check(&all);
    // Only a machine that stalls the follower for longer than the retention makes it skip.
    let has_skipped = follower.stderr().contains("skipped");
    assert!(report.is_right() || (has_skipped && report.is_right_so_far()), "{report}");
    assert!(all.strip_suffix(&kept[..]).is_some_and(|gone| gone.ends_with(b"\n\n")));
    (all, kept)
}

fn ages_out(world: &World) {
    let (mut follower, mut round) = (world.follow(), 0);
    let mut up = world.up_live(&format!("{FLAGS} --retain 3s"));
    outlive_all_windows(world, &mut up, &follower, &mut round);

    // The next run finds its place without the first windows.
    up.signal(Signal::TERM);
    up.exits();
    let mut up = world.up_live(FLAGS);
    add_round(world, &mut up, &follower, round);
    let (_, kept) = finish(world, &mut up, &mut follower);

    world.stored("part").iter().for_each(|part| fs::remove_file(part).unwrap());
    world.etg("repair --streams streams --store store").succeeds();
    assert!(!kept.is_empty() && world.cat() == kept);
    assert_eq!(world.etg("verify --streams streams --store store").exits().code(), Some(4));
    fs::remove_file(world.path("store/manifest")).unwrap();
    assert!(world.up(FLAGS).fails().contains("manifest"));
}

#[test]
fn old_windows_are_deleted_from_a_folder() {
    ages_out(&World::new(2));
}

#[test]
fn old_windows_are_deleted_from_a_bucket() {
    let mut world = World::new(2);
    let _bucket = crate::bucket::serve(&mut world, |_, _| Fate::Pass);
    ages_out(&world);
}

#[test]
fn a_store_is_kept_near_its_size() {
    let world = World::new(2);
    let mut follower = world.follow();
    let mut up = world.up_live(&format!("{FLAGS} --retain-size 1MB"));
    (0..20).for_each(|round| add_round(&world, &mut up, &follower, round));
    finish(&world, &mut up, &mut follower);
    let bytes = bytes_on_disk(&[world.stored("plan"), world.stored("part")].concat());
    // A round is about 140 kB, and the newest windows are not counted yet.
    assert!((700_000..1_400_000).contains(&bytes), "the store holds {bytes} bytes");
}

/// A single plan would be restored from its copy in the next.
#[test]
fn damaged_plans_expire_like_any_others() {
    let world = World::new(2);
    let mut follower = world.follow();
    let mut up = world.up_live(FLAGS);
    (0..8).for_each(|round| add_round(&world, &mut up, &follower, round));
    up.signal(Signal::TERM);
    up.exits();
    world.stored("plan")[..3].iter().for_each(|plan| flip_a_bit(plan, |bytes| bytes / 2));
    let mut up = world.up_live(&format!("{FLAGS} --retain-size 1MB"));
    outlive_all_windows(&world, &mut up, &follower, &mut 8);
    finish(&world, &mut up, &mut follower);
}

fn bytes_on_disk(files: &[PathBuf]) -> u64 {
    files.iter().filter_map(|file| file.metadata().ok()).map(|file| file.blocks() * 512).sum()
}

/// Its plans and parts are each a fraction of a block.
#[test]
fn a_store_of_tiny_windows_is_kept_near_its_size_on_disk() {
    let world = World::new(1);
    let mut follower = world.follow();
    let mut up = world.up_live("--collectors 1 --reach 1 --retain-size 1MB");
    let low_watermarks = || {
        let files = fs::read_dir(world.path("store/low-watermarks")).into_iter().flatten();
        Vec::from_iter(files.map(|file| file.unwrap().path()))
    };
    let mut seen = std::collections::BTreeSet::new();
    for number in 1..=220 {
        seen.extend(low_watermarks());
        world.append(0, long_span(&format!("{number:x}"), 100, "error=1") + "\n");
        up.runs_until("the trace", || count_traces(&follower.stdout()) == number);
    }
    finish(&world, &mut up, &mut follower);
    seen.extend(low_watermarks());
    assert!(seen.len() > 8 && bytes_on_disk(&low_watermarks()) <= 8 * 4096);
    let bytes = bytes_on_disk(&[world.stored("plan"), world.stored("part")].concat());
    assert!(bytes < 1_100_000, "the store takes {bytes} bytes");
}

#[test]
fn the_dates_of_files_have_no_say() {
    let world = World::new(2);
    let follower = world.follow();
    let mut up = world.up_live(&format!("{FLAGS} --retain 1h --retain-size 100MB"));
    (0..3).for_each(|round| add_round(&world, &mut up, &follower, round));
    let long_ago = SystemTime::UNIX_EPOCH + Duration::from_secs(1);
    for file in [world.stored("plan"), world.stored("part")].concat() {
        File::open(file).unwrap().set_modified(long_ago).unwrap();
    }
    linger(3);
    drop(follower);
    world.finish(&mut up);
}

#[test]
fn a_planner_that_wakes_after_its_windows_were_deleted_does_no_harm() {
    let world = World::new(2);
    let (mut follower, mut round) = (world.follow(), 1);
    let mut up = world.up_live(&format!("{FLAGS} --retain 2s"));
    add_round(&world, &mut up, &follower, 0);
    let planner = world.nodes().into_iter().find(|node| !node.is_collector()).unwrap();
    for _ in 0..2 {
        planner.signal(Signal::STOP);
        outlive_all_windows(&world, &mut up, &follower, &mut round);
        planner.signal(Signal::CONT);
        outlive_all_windows(&world, &mut up, &follower, &mut round);
    }
    assert!(planner.is_alive());
    finish(&world, &mut up, &mut follower);
}

#[test]
fn a_reader_that_is_overtaken_within_a_trace_finishes_it_then_skips_and_says_so() {
    let world = World::new(1);
    (0..40).for_each(|n| world.append(0, long_span("a", 1_000_000, &format!("n={n}&error=1"))));
    world.pad_streams(ROUND_LINES - 40);
    let mut follower = world.follow();
    let mut up = world.up_live(&format!("{FLAGS} --assembler-memory 64MiB --retain 2s"));
    up.runs_until("the large trace", || count_traces(&follower.stdout()) == 1);
    assert!(world.stored("page").len() > 1);

    // It gets no further than its first page, as no one reads its pipe.
    let mut slow = Command::new(env!("CARGO_BIN_EXE_etg"));
    slow.args(["cat", "--format", "lines", "--store"]).arg(world.path("store"));
    let mut slow = slow.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut first = [0];
    slow.stdout.as_mut().unwrap().read_exact(&mut first).unwrap();
    outlive_all_windows(&world, &mut up, &follower, &mut 1);
    let (all, kept) = finish(&world, &mut up, &mut follower);

    let slow = slow.wait_with_output().unwrap();
    assert!(slow.status.success() && String::from_utf8_lossy(&slow.stderr).contains("skipped"));
    let shown = [&first[..], &slow.stdout].concat();
    let before = shown.strip_suffix(&kept[..]).unwrap();
    assert!(before.len() > 40_000_000 && before.ends_with(b"\n\n") && all.starts_with(before));
}

#[test]
fn what_is_said_to_be_no_longer_needed_can_be_erased() {
    let world = World::new(2);
    let mut follower = world.follow();
    let mut up = world.up_live(FLAGS);
    (0..5).for_each(|round| add_round(&world, &mut up, &follower, round));
    up.signal(Signal::TERM);
    up.exits();

    let rows = world.etg("positions --store store --json").succeeds().stdout();
    let rows = serde_json::Deserializer::from_slice(&rows).into_iter::<serde_json::Value>();
    let mut erased = Vec::new();
    for row in rows.map(Result::unwrap) {
        assert!(row["needed_from"]["position"].as_u64().unwrap() > 2 * ROUND_LINES, "{row}");
        assert_eq!(row["repair_from"]["position"], 0);
        let path = world.path("streams").join(row["stream"].as_str().unwrap());
        let mut bytes = fs::read(&path).unwrap();
        bytes.truncate(row["needed_from"]["offset"].as_u64().unwrap() as usize);
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(&vec![0; bytes.len()], 0).unwrap();
        erased.push((file, bytes));
    }
    let mut up = world.up_live(FLAGS);
    add_round(&world, &mut up, &follower, 5);
    world.end_streams();
    up.succeeds();
    follower.succeeds();
    // The reference needs them back.
    erased.iter().for_each(|(file, bytes)| file.write_all_at(bytes, 0).unwrap());
    world.assert_completes(&mut up);
}
