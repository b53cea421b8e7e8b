//! Simulates files that rotate, from a seed.
//!
//! Several collectors with the real [`etg_source::Files`] read a real folder. Its writers append, rename, copy, truncate and delete
//! between any two of their calls, and during each request to the store. Collectors and the leader crash. Whatever
//! happens, each line that was in a file must be read once, and each block must read again as it did for as long as it is needed.
//!
//! `ROTATION_SEEDS_FROM` and `ROTATION_SEEDS` choose other seeds.

mod accounting;
mod cluster;
mod records;
mod rotating;
mod site;
mod writers;

use std::panic::{RefUnwindSafe, catch_unwind};

use self::site::Operation;
use self::writers::Rotation;

/// Runs all seeds, and fails with those that have failed.
fn run_seeds(run: impl Fn(u64) + RefUnwindSafe) {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let first = number("ROTATION_SEEDS_FROM", 0);
    let failed = Vec::from_iter((first..first + number("ROTATION_SEEDS", 60)).filter(|&seed| {
        println!("seed {seed}");
        catch_unwind(|| run(seed)).is_err()
    }));
    assert!(failed.is_empty(), "these seeds fail: {failed:?}");
}

#[test]
fn with_a_reach_in_lines_positions_run_on_through_renamed_files() {
    run_seeds(|seed| rotating::run(seed, &[Rotation::Rename], false));
}

#[test]
fn each_line_of_a_renamed_file_is_read_once_although_its_writer_goes_on() {
    use Rotation::*;
    run_seeds(|seed| rotating::run(seed, &[Rename, RenameUnderWriter, Stamp], true));
}

#[test]
fn each_line_that_a_truncation_has_not_lost_is_read_once() {
    run_seeds(|seed| rotating::run(seed, &[Rotation::CopyTruncate], true));
}

/// A collector sees a truncation that the next one misses, as the file has been filled again with the same half record.
#[test]
fn a_truncation_that_only_one_collector_has_seen_does_not_change_what_it_reads() {
    rotating::run(881_059, &[Rotation::CopyTruncate], true);
}

#[test]
fn all_kinds_of_rotation_and_new_files_go_together() {
    use Rotation::*;
    let rotations = [Rename, RenameUnderWriter, Stamp, CopyTruncate, NewName];
    run_seeds(|seed| rotating::run(seed, &rotations, true));
}

#[test]
fn files_that_begin_and_end_alike_are_told_apart() {
    run_seeds(|seed| accounting::run(seed, &[Operation::Rename, Operation::Delete]));
}

#[test]
fn what_is_compressed_unread_is_marked_and_is_read_once_it_is_uncompressed() {
    use Operation::*;
    run_seeds(|seed| accounting::run(seed, &[Rename, NewFile, Compress, Uncompress]));
}

#[test]
fn backups_and_links_are_not_read_again() {
    use Operation::*;
    run_seeds(|seed| accounting::run(seed, &[Rename, Backup, Link]));
}

#[test]
fn a_truncation_is_seen_although_the_file_begins_alike_again() {
    run_seeds(|seed| accounting::run(seed, &[Operation::NewFile, Operation::Truncate]));
}

#[test]
fn a_file_may_be_archived_beside_itself_before_its_start_is_freed() {
    run_seeds(|seed| accounting::run(seed, &[Operation::Backup, Operation::Punch]));
}

const ALL: [Operation; 11] = {
    use Operation::*;
    [
        Rename,
        CopyTruncate,
        Backup,
        Link,
        NewFile,
        Uncompress,
        Punch,
        Delete,
        Compress,
        Truncate,
        LeaveHole,
    ]
};

#[test]
fn each_byte_is_accounted_for_whatever_is_done_to_its_file() {
    run_seeds(|seed| accounting::run(seed, &ALL[..10]));
}

/// journal/bugs/seeds-of-all-operations-on-files.md has what each of them has shown.
#[test]
fn so_it_is_in_the_seeds_that_have_failed() {
    let doubled = [10_145, 15_133, 20_023, 22_186, 22_567];
    let left_out = [10_317, 20_354, 21_633, 21_922, 22_064, 22_369];
    let halted = [20_223, 20_565, 21_125, 21_317];
    let marked_wrongly = [10_065, 11_319, 12_119, 13_029, 13_280, 14_013];
    for seed in [&doubled[..], &left_out, &halted, &marked_wrongly].concat() {
        println!("seed {seed}");
        accounting::run(seed, &ALL[..10]);
    }
    [30_569, 31_718, 31_763, 40_451, 42_983, 43_341, 44_882, 100_642, 101_618, 102_087, 104_559]
        .into_iter()
        .for_each(|seed| accounting::run(seed, &ALL));
}

#[test]
fn so_it_is_if_a_truncated_file_is_compressed_and_its_successor_copied() {
    accounting::run(21_544, &ALL[..10]);
}

#[test]
fn so_it_is_if_truncations_leave_holes() {
    run_seeds(|seed| accounting::run(seed, &ALL));
}
