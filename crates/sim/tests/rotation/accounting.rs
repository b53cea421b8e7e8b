//! Checks that each byte is accounted for, whatever is done to its file.
//!
//! - No record is read twice.
//! - A cut covers each whole record that was written before it and still exists.
//! - A record that is destroyed unread is marked by the next cut, unless it has left no sign. Nothing else is.
//! - The work never halts, and obeying `etg positions` loses nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use etg_source::{FileSet, Naming, TAIL_CHECKSUM_BYTES};
use etg_span::Format;
use tempfile::TempDir;

use super::cluster::{Actors, Cluster};
use super::site::{Operation, Site};

const STEPS: usize = 80;
/// After this long, a file counts as idle and a copy as finished.
const A_WHILE: Duration = Duration::from_secs(6);

struct Run {
    cluster: Cluster<Site>,
    /// How many losses were marked at the last check.
    marks: u64,
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
pub async fn run(seed: u64, operations: &[Operation]) {
    let format = [Format::Lines, Format::OtlpProto, Format::OtlpJson][seed as usize % 3];
    let naming = [Naming::default(), Naming::of_pattern("*.log").unwrap()];
    let set = FileSet {
        naming: naming[seed as usize % 2].clone(),
        format,
        is_timed: true,
        ..FileSet::default()
    };
    let folder = TempDir::new().unwrap();
    let site = Site::new(seed, folder.path(), format, operations);
    let mut run = Run { cluster: Cluster::start(seed, folder, site, set).await, marks: 0 };
    run.cluster.may_cut_records = run.cluster.actors(|it| {
        it.is_paused = false;
        it.allows(Operation::Backup)
            && (it.allows(Operation::Truncate) || it.allows(Operation::Compress))
    });
    for _ in 0..STEPS {
        match run.cluster.random.u8(..20) {
            0..3 => run.check().await,
            3 => run.pass_time().await,
            4 => run.cluster.pass_lookback(),
            5..8 => run.clean_up().await,
            8 => run.neglect().await,
            _ => _ = run.cluster.step().await,
        }
    }
    run.check().await;
}

impl Run {
    async fn pass_time(&mut self) {
        println!("time passes");
        self.cluster.actors(|it| {
            it.finish_steps();
            it.age(A_WHILE);
        });
        tokio::time::advance(A_WHILE).await;
    }

    /// Makes a cut while the files stand still, reads up to it, and compares that with what was written.
    async fn check(&mut self) {
        self.cluster.actors(|it| it.is_paused = true);
        for attempt in 0.. {
            assert!(attempt < 3, "no cut can be made");
            if self.cluster.cut().await {
                break;
            }
            self.pass_time().await;
        }
        self.cluster.catch_up().await;
        let traces = self.cluster.traces().concat();
        let (read, marks) = (BTreeSet::from_iter(traces.iter().copied()), self.cluster.marks());
        assert_eq!(traces.len(), read.len(), "a record is read twice: {traces:?}");
        let has_new_marks = marks > std::mem::replace(&mut self.marks, marks);
        self.cluster.actors(|site| {
            let missing = &site.existing() - &read;
            assert!(missing.is_empty(), "a cut leaves out {missing:?}");
            let mut lost = site.destroyed.iter().filter(|it| !read.contains(&it.0));
            assert!(has_new_marks || lost.next().is_none(), "a loss has no mark");
            if has_new_marks && !site.may_have_lost {
                site.holes = site.holes.checked_sub(1).expect("a mark has no cause");
            }
            (site.destroyed, site.may_have_lost, site.is_paused) = (Vec::new(), false, false);
        });
    }

    /// Frees, deletes or compresses a file, as `etg positions` allows.
    async fn clean_up(&mut self) {
        self.cluster.actors(|it| it.is_paused = true);
        let needed = self.cluster.positions(true).await;
        self.cluster.actors(|site| {
            let mut spent = site.rotated_names();
            spent.retain(|it| !needed.contains_key(it));
            match (site.random.u8(..3), site.random.choice(spent), site.random.choice(&needed)) {
                (0, Some(name), _) if site.allows(Operation::Delete) => site.delete(&name),
                (1, Some(name), _) if site.allows(Operation::Compress) => site.compress(&name),
                (_, _, Some((name, byte))) if site.allows(Operation::Punch) && !site.is_busy() => {
                    site.punch(name, byte.saturating_sub(TAIL_CHECKSUM_BYTES as u64));
                }
                _ => {}
            }
            site.is_paused = false;
        });
    }

    /// The cluster is down for a while, and nobody asks it what it needs.
    async fn neglect(&mut self) {
        self.check().await;
        self.cluster.pass_lookback();
        println!("the cluster is down");
        let read = BTreeSet::from_iter(self.cluster.traces().concat());
        self.cluster.actors(|site| {
            for _ in 0..site.random.usize(1..6) {
                (0..3).for_each(|_| site.act());
                site.destroy(&read);
            }
        });
        self.cluster.restart();
        self.check().await;
    }
}
