//! A store that is damaged, full or away.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use etg_otlp::proto::trace::v1::span::SpanKind;

use crate::harness::{Traffic, World, linger, long_span, wait_for};
use crate::hold::{cat, exception, send, span};

const FLAGS: &str = "--collectors 2 --reach 100";
const REPAIR: &str = "repair --streams streams --store store";

/// A finished store of several windows, and its output.
fn finished_world() -> (World, Vec<u8>) {
    let world = World::new(2);
    let mut up = world.up_live(FLAGS);
    for round in 0..4 {
        Traffic::SMALL.append(&world, round * 10_000..round * 10_000 + 9800);
        world.pad_streams(200);
        world.await_all_traces(&mut up);
    }
    let output = world.finish(&mut up);
    (world, output)
}

/// The parts that are large enough to hold traces.
fn full_parts(world: &World) -> Vec<PathBuf> {
    world.stored("part").into_iter().filter(|part| part.metadata().unwrap().len() > 1000).collect()
}

fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

fn flip_middle_bit(bytes: &mut [u8]) {
    bytes[bytes.len() / 2] ^= 1;
}

/// Readers must stop at the damage, between two traces, and point to the remedy.
#[track_caller]
fn assert_never_shown(world: &World, output: &[u8], remedy: &str) {
    for command in ["cat --store store --format lines", "cat --store store --format lines --follow"]
    {
        let mut cat = world.etg(command);
        assert!(cat.fails().contains(remedy), "the error should mention `{remedy}`");
        let shown = cat.stdout();
        assert!(output.starts_with(&shown) && (shown.is_empty() || shown.ends_with(b"\n\n")));
    }
    world.etg("verify --streams streams --store store").fails();
}

#[test]
fn a_damaged_part_is_never_shown_and_is_rebuilt_the_same() {
    let (world, output) = finished_world();
    let parts = full_parts(&world);
    let damages: [&dyn Fn(&Path); 8] = [
        &|part| edit(part, |bytes| flip_middle_bit(bytes)),
        &|part| edit(part, |bytes| bytes[0] ^= 0x80),
        &|part| edit(part, |bytes| *bytes.last_mut().unwrap() ^= 0x80),
        &|part| edit(part, |bytes| bytes.truncate(bytes.len() - 1)),
        &|part| edit(part, |bytes| bytes.fill(0xff)),
        &|part| edit(part, Vec::clear),
        &|part| fs::remove_file(part).unwrap(),
        // A sound part, but of another window.
        &|part| _ = fs::copy(&parts[0], part).unwrap(),
    ];
    for (damage, part) in damages.iter().zip(parts[1..].iter().cycle()) {
        damage(part);
        assert_never_shown(&world, &output, "etg repair");
        world.etg(REPAIR).succeeds();
        assert!(world.cat() == output);
    }
}

#[test]
fn no_piece_of_a_large_trace_is_shown_if_another_is_damaged() {
    let world = World::new(1);
    (0..40).for_each(|n| world.append(0, long_span("a", 1_000_000, &format!("n={n}&error=1"))));
    let output = world.run(&format!("{FLAGS} --assembler-memory 64MiB"));
    assert!(world.stored("page").len() > 1, "some page should not be the first");
    // First the part as the cluster wrote it, then as a repair does.
    for _ in 0..2 {
        let pages = world.stored("page");
        assert!(!pages.is_empty(), "the trace should not fit in one object");
        for page in &pages {
            edit(page, |bytes| flip_middle_bit(bytes));
            assert_never_shown(&world, b"", "etg repair");
            edit(page, |bytes| flip_middle_bit(bytes));
        }
        edit(&pages[0], |bytes| flip_middle_bit(bytes));
        world.etg(REPAIR).succeeds();
        assert!(world.cat() == output);

        // A repair may cut other pages and leave the old ones, whose damage would mean nothing.
        let objects = [world.stored("page"), world.stored("part")].concat();
        objects.iter().for_each(|object| fs::remove_file(object).unwrap());
        world.etg(REPAIR).succeeds();
    }
}

#[test]
fn all_parts_can_be_rebuilt_and_a_sound_store_is_left_alone() {
    let (world, output) = finished_world();
    world.etg(REPAIR).succeeds();
    assert!(world.cat() == output);
    world.stored("part").iter().for_each(|part| fs::remove_file(part).unwrap());
    world.etg(REPAIR).succeeds();
    assert!(world.cat() == output);
}

#[test]
fn a_part_is_not_rebuilt_from_other_streams() {
    let (world, output) = finished_world();
    full_parts(&world).iter().for_each(|part| fs::remove_file(part).unwrap());
    edit(&world.stream(1), |bytes| {
        bytes.iter_mut().filter(|b| **b == b'h').for_each(|b| *b = b'H')
    });
    assert!(world.etg(REPAIR).fails().contains("s01.log"));
    assert_never_shown(&world, &output, "etg repair");
}

#[test]
fn a_part_is_not_rebuilt_from_a_stream_with_one_changed_byte() {
    let world = World::new(1);
    (0..2000).for_each(|n| world.append(0, long_span(&format!("{n:x}"), 100, "error=1")));
    world.run(FLAGS);
    world.stored("part").iter().for_each(|part| fs::remove_file(part).unwrap());
    edit(&world.stream(0), |bytes| *bytes.iter_mut().find(|b| **b == b'x').unwrap() = b'y');
    assert!(world.etg(REPAIR).fails().contains("s00.log"));
}

#[test]
fn a_damaged_or_missing_plan_is_not_mistaken_for_the_end() {
    let (world, output) = finished_world();
    let plan = &world.stored("plan")[1];
    edit(plan, |bytes| flip_middle_bit(bytes));
    assert_never_shown(&world, &output, "plan");
    fs::remove_file(plan).unwrap();
    assert_never_shown(&world, &output, "plan");
}

#[test]
fn a_part_or_a_plan_that_the_disk_cannot_read_is_named_and_mended() {
    let (world, output) = finished_world();
    let bad_sectors = world.library("bad_sectors");
    let etg = |command| world.etg_with(command, &[("LD_PRELOAD", &bad_sectors)]);
    let accept_gap = "accept-gap --streams streams --store store --yes";
    let (part, plan) = (&full_parts(&world)[1], &world.stored("plan")[1]);
    for (object, command) in [(part, REPAIR), (plan, accept_gap)] {
        fs::set_permissions(object, fs::Permissions::from_mode(0o1644)).unwrap();
        let error = etg("cat --store store").fails();
        let remedy = command.split(' ').next().unwrap();
        assert!(error.contains(object.file_name().unwrap().to_str().unwrap()), "{error}");
        assert!(error.contains(remedy), "{error}");
        etg(command).succeeds();
        assert!(etg("cat --store store --format lines").succeeds().stdout() == output);
    }
}

#[test]
fn a_damaged_page_is_kept_until_it_can_be_rebuilt() {
    let world = World::new(1);
    (0..40).for_each(|n| world.append(0, long_span("a", 1_000_000, &format!("n={n}&error=1"))));
    let output = world.run(FLAGS);
    let (page, stream) = (&world.stored("page")[0], fs::read(world.stream(0)).unwrap());
    edit(page, |bytes| flip_middle_bit(bytes));
    let damaged = fs::read(page).unwrap();
    edit(&world.stream(0), |bytes| bytes[100] ^= 1);
    world.etg(REPAIR).fails();
    world.etg("accept-gap --streams streams --store store --dry-run").succeeds();
    assert!(fs::read(page).unwrap() == damaged);
    fs::write(world.stream(0), stream).unwrap();
    world.etg(REPAIR).succeeds();
    assert!(world.cat() == output);
}

#[test]
fn sampled_traces_are_given_up_only_if_they_are_lost_and_then_are_named() {
    for (damaged, said, kept) in
        [("part", "loses 1 trace\n", "2:1"), ("page", "loses 1 sampled trace\n", "1:1")]
    {
        let world = World::new(1);
        send(&world, 0, &[exception(1), span(2, 1, 0, SpanKind::Server)]);
        world
            .up(&format!("{FLAGS} --input otlp-proto --assemblers 1 --keep-percent 100"))
            .succeeds();
        // The header is at the end.
        edit(&world.stored(damaged)[0], |bytes| bytes[20] ^= 1);
        edit(&world.stream(0), |bytes| flip_middle_bit(bytes));
        let accepted = world.etg("accept-gap --streams streams --store store").succeeds().stdout();
        let accepted = String::from_utf8(accepted).unwrap();
        assert!(accepted.contains(said), "{accepted}");
        assert_eq!(cat(&world, "--class all").0, [kept]);
    }
}

#[test]
fn a_damaged_manifest_is_refused() {
    let (world, output) = finished_world();
    edit(&world.path("store/manifest"), |bytes| bytes.truncate(bytes.len() / 2));
    assert!(world.up(FLAGS).fails().contains("manifest"));
    assert_never_shown(&world, &output, "manifest");
}

#[test]
fn a_store_that_has_lost_its_manifest_is_not_taken_for_a_new_one() {
    let (world, _) = finished_world();
    fs::remove_file(world.path("store/manifest")).unwrap();
    assert!(world.up("--collectors 2 --reach 5").fails().contains("manifest"));
    assert!(!world.path("store/manifest").exists());
}

#[test]
fn output_waits_while_the_store_is_away() {
    let world = World::new(2);
    Traffic::SMALL.append(&world, 0..20_000);
    let mut up = world.up_live(FLAGS);
    let earlier = world.await_traces(&mut up, 1);

    fs::rename(world.path("store"), world.path("away")).unwrap();
    Traffic::SMALL.append(&world, 20_000..100_000);
    world.end_streams();
    linger(4);
    assert!(up.is_running());
    // Output written to an empty mount point would vanish when the real store came back.
    assert!(!world.path("store").exists(), "a new store was begun in place of the absent one");
    fs::rename(world.path("away"), world.path("store")).unwrap();
    assert!(world.assert_completes(&mut up).starts_with(&earlier));
}

/// A small file system, for as long as this value lives.
pub struct Tmpfs(PathBuf);

impl Tmpfs {
    pub fn mount(path: PathBuf, size: &str) -> Option<Self> {
        fs::create_dir(&path).unwrap();
        let mut mount = Command::new("mount");
        let status = mount
            .args(["-t", "tmpfs", "-o", &format!("size={size}"), "tmpfs"])
            .arg(&path)
            .stderr(Stdio::null());
        status.status().is_ok_and(|status| status.success()).then(|| Self(path))
    }
}

impl Drop for Tmpfs {
    fn drop(&mut self) {
        // Lazily, because after a failure nodes may still have files open there.
        let _ = Command::new("umount").arg("-l").arg(&self.0).status();
    }
}

#[test]
fn output_waits_while_the_store_is_full() {
    let world = World::new(2);
    let Some(_mounted) = Tmpfs::mount(world.path("store"), "32m") else {
        return etg_harness::skip("this user may not mount a tmpfs");
    };
    Traffic::SMALL.append(&world, 0..20_000);
    let mut up = world.up_live(FLAGS);
    world.await_traces(&mut up, 1);

    // First there is room for plans and the start of a part, and then for nothing.
    let ballast = [world.path("store/ballast-0"), world.path("store/ballast-1")];
    fs::write(&ballast[0], vec![1; 32 << 20]).expect_err("the store is too small for this");
    edit(&ballast[0], |bytes| bytes.truncate(bytes.len() - 65_536));
    Traffic::SMALL.append(&world, 20_000..200_000);
    linger(2);
    fs::write(&ballast[1], vec![1; 32 << 20]).expect_err("the store is full");
    world.end_streams();
    wait_for("the log to say that the store is full", || {
        up.stderr().contains("No space").then_some(())
    });
    linger(2);
    let earlier = world.cat();
    assert!(up.is_running() && world.check(&earlier).is_right_so_far());

    ballast.iter().for_each(|file| fs::remove_file(file).unwrap());
    assert!(world.assert_completes(&mut up).starts_with(&earlier));
}

#[test]
fn repair_deletes_what_writers_left_behind() {
    let world = World::new(1);
    (0..40).for_each(|n| world.append(0, long_span("a", 1_000_000, &format!("n={n}&error=1"))));
    let output = world.run(&format!("{FLAGS} --assembler-memory 64MiB"));
    let (old_pages, part) = (world.stored("page"), world.stored("part").remove(0));
    let staged = [part.with_extension("part#1"), old_pages[0].with_extension("page#2")];
    staged.iter().for_each(|file| fs::write(file, "half").unwrap());
    world.stored("part").iter().for_each(|part| fs::remove_file(part).unwrap());
    world.etg(REPAIR).succeeds();
    assert!(world.cat() == output);
    // Repair has more memory, so its pages are others.
    assert!(old_pages.iter().chain(&staged).all(|file| !file.exists()));
}

#[test]
fn a_part_without_a_part_summary_is_rebuilt_only_on_the_operators_word() {
    let world = World::new(1);
    let mut up = world.up_live(FLAGS);
    world.append(0, long_span("a", 2000, "error=1") + &"\n".repeat(200));
    let output = world.await_all_traces(&mut up);
    world.kill_everything();
    let part = &world.stored("part")[0];

    // Its own header still tells what it was.
    edit(part, |bytes| bytes[10] ^= 1);
    world.etg(REPAIR).succeeds();
    assert!(world.cat() == output);
    edit(part, Vec::clear);
    assert!(world.etg(REPAIR).fails().contains("--trust-streams"));
    world.etg(&format!("{REPAIR} --trust-streams")).succeeds();
    assert!(world.cat() == output);
}

#[test]
fn nothing_is_given_up_because_the_wrong_folder_was_named() {
    let (world, output) = finished_world();
    full_parts(&world).iter().for_each(|part| edit(part, |bytes| flip_middle_bit(bytes)));
    fs::create_dir(world.path("other")).unwrap();
    for stream in (0..world.stream_count).map(|stream| world.stream(stream)) {
        let other = world.path("other").join(stream.file_name().unwrap());
        fs::copy(stream, &other).unwrap();
        edit(&other, |bytes| bytes.iter_mut().filter(|b| **b == b'1').for_each(|b| *b = b'2'));
    }
    for flags in ["", "--yes"] {
        let refusal =
            world.etg(&format!("accept-gap --streams other --store store {flags}")).fails();
        assert!(refusal.contains("nothing was given up"), "{refusal}");
    }
    // The right streams are recognised wherever they are.
    fs::rename(world.path("streams"), world.path("moved")).unwrap();
    world.etg("accept-gap --streams moved --store store").succeeds();
    assert!(world.cat() == output);
}

#[test]
fn the_status_of_a_finished_store_says_that_traces_were_given_up() {
    let (world, _) = finished_world();
    assert!(world.status_text().contains("every error trace is output"));
    world.stored("part").iter().for_each(|part| fs::remove_file(part).unwrap());
    edit(&world.stream(0), |bytes| bytes.reverse());
    world.etg("accept-gap --streams streams --store store --yes").succeeds();
    let text = world.status_text();
    assert!(text.contains("given up") && !text.contains("every error trace"), "{text}");
}

#[test]
fn a_repair_deletes_no_file_of_another_program() {
    let (world, _) = finished_world();
    let theirs = [
        "backups/a.sql",
        "backups/a.sql#1",
        "log/b",
        "log/b#2",
        "notes",
        "notes#3",
        "manifest#old",
    ];
    for file in theirs.iter().chain(&["manifest#1"]).map(|it| world.path("store").join(it)) {
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(file, "").unwrap();
    }
    world.etg(REPAIR).succeeds();
    assert!(theirs.iter().all(|file| world.path("store").join(file).exists()));
    assert!(!world.path("store/manifest#1").exists());
}

#[test]
fn a_repair_does_its_work_though_nobody_reads_its_report() {
    let (world, output) = finished_world();
    for command in ["repair", "accept-gap", "verify"] {
        let parts = world.stored("part").into_iter().filter(|_| command != "verify");
        parts.for_each(|part| fs::remove_file(part).unwrap());
        let mut etg = std::process::Command::new(env!("CARGO_BIN_EXE_etg"));
        etg.args([command, "--streams", "streams", "--store", "store"]).current_dir(world.path(""));
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        assert!(etg.stdout(writer).status().unwrap().success() && world.cat() == output);
    }
}

#[test]
fn the_loss_of_a_finished_stores_last_plan_is_named() {
    let (world, output) = finished_world();
    fs::remove_file(world.stored("plan").pop().unwrap()).unwrap();
    assert!(world.etg("cat --store store").fails().contains("missing"));
    let said = world.etg("accept-gap --streams streams --store store").succeeds().stdout();
    assert!(String::from_utf8(said).unwrap().contains("is lost"));
    assert_eq!(world.run(FLAGS), output);
}
