//! Checks that each line is read once under either reach, while writers rotate their files, until all streams have ended.

use etg_source::FileSet;
use etg_span::Format;
use tempfile::TempDir;

use super::cluster::{COLLECTORS, Cluster};
use super::writers::{Rotation, Writers};

const STEPS: usize = 150;

#[tokio::main(flavor = "current_thread", start_paused = true)]
pub async fn run(seed: u64, rotations: &[Rotation], is_timed: bool) {
    let format = [Format::Lines, Format::OtlpProto][seed as usize % 2];
    let folder = TempDir::new().unwrap();
    let mut writers = Writers::new(seed, folder.path(), format, rotations);
    // Files that were rotated before a store is made are none of its business.
    writers.have_ended = true;
    let set = FileSet { format, is_timed, ..FileSet::default() };
    let mut cluster = Cluster::start(seed, folder, writers, set).await;
    cluster.actors(|it| it.have_ended = false);
    for _ in 0..STEPS {
        if cluster.step().await {
            delete_unneeded_files(&cluster).await;
        }
    }
    finish_and_check(cluster, is_timed).await;
}

/// Deletes the rotated files that `etg positions` would not name, if they were quiet for long enough.
async fn delete_unneeded_files(cluster: &Cluster<Writers>) {
    let had_ended = cluster.actors(|it| std::mem::replace(&mut it.have_ended, true));
    let (needed, files) = (cluster.positions(false).await, cluster.inventory().await);
    // Only the oldest go, as with logrotate.
    let is_last = |name: &str| {
        let (stem, number) = name.rsplit_once('.').unwrap();
        let older = |it: u32| cluster.folder.path().join(format!("{stem}.{}", it + 1));
        number.parse().ok().is_none_or(|it| !older(it).exists())
    };
    for holding in
        files.holdings().filter(|it| !needed.contains_key(it.name()) && is_last(it.name()))
    {
        if !cluster
            .actors(|it| it.has_stragglers() || it.names().iter().any(|it| it == holding.name()))
        {
            println!("{} is deleted", holding.name());
            _ = std::fs::remove_file(holding.path());
        }
    }
    cluster.actors(|it| it.have_ended = had_ended);
}

async fn finish_and_check(mut cluster: Cluster<Writers>, is_timed: bool) {
    cluster.actors(Writers::end);
    for name in cluster.actors(|it| it.names()) {
        std::fs::write(cluster.folder.path().join(format!("{name}.done")), "").unwrap();
    }
    for round in 0.. {
        assert!(round < 500, "the streams do not end");
        cluster.cut_at(round % COLLECTORS).await;
        if cluster.has_ended() {
            break;
        }
        for stream in 0..cluster.stream_count() {
            cluster.index((round + stream) % COLLECTORS, stream).await;
        }
    }
    let (mut read, mut written) = (cluster.traces(), cluster.actors(|it| it.lines()));
    if is_timed {
        for lines in [&mut read, &mut written] {
            *lines = vec![lines.concat()];
            lines[0].sort_unstable();
        }
    }
    assert_eq!(read, written, "some lines are not read once, or not in their order");
    let (marks, truncations) = (cluster.marks(), cluster.actors(|it| it.truncations));
    assert!(marks.min(1) == truncations.min(1), "{truncations} truncations have {marks} marks");
}
