//! Simulates files that rotate, from a seed.
//!
//! Several collectors with the real [`etg_source::Files`] read a real folder. Its writers append, rename, copy, truncate and delete
//! between any two of their calls, and during each of their requests to the store. Collectors and the planner crash. Whatever
//! happens, each line that was in a file must be read once, and each block must read again as it did for as long as it is needed.

mod cluster;
mod writers;

use etg_span::Format;

use self::cluster::Cluster;
use self::writers::Rotation;

const SEEDS: u64 = 60;
const STEPS: usize = 150;

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn run(seed: u64, rotations: &[Rotation], is_timed: bool) {
    let format = [Format::Lines, Format::OtlpProto][seed as usize % 2];
    let mut cluster = Cluster::start(seed, format, rotations, is_timed).await;
    for _ in 0..STEPS {
        cluster.step().await;
    }
    cluster.finish_and_check().await;
}

/// `ROTATION_SEEDS_FROM` chooses fresh seeds.
fn run_seeds(rotations: &[Rotation], is_timed: bool) {
    let first = std::env::var("ROTATION_SEEDS_FROM").map_or(0, |it| it.parse().unwrap());
    for seed in first..first + SEEDS {
        println!("seed {seed}");
        run(seed, rotations, is_timed);
    }
}

#[test]
fn with_a_reach_in_lines_positions_run_on_through_renamed_files() {
    run_seeds(&[Rotation::Rename], false);
}

#[test]
fn each_line_of_a_renamed_file_is_read_once_although_its_writer_goes_on() {
    run_seeds(&[Rotation::Rename, Rotation::RenameUnderWriter, Rotation::Stamp], true);
}

#[test]
fn each_line_that_a_truncation_has_not_lost_is_read_once() {
    run_seeds(&[Rotation::CopyTruncate], true);
}

/// A collector sees a truncation that the next one misses, as the file has been filled again with the same half record.
#[test]
fn a_truncation_that_only_one_collector_has_seen_does_not_change_what_it_reads() {
    run(881_059, &[Rotation::CopyTruncate], true);
}

#[test]
fn all_kinds_of_rotation_and_new_files_go_together() {
    use Rotation::*;
    run_seeds(&[Rename, RenameUnderWriter, Stamp, CopyTruncate, NewName], true);
}
