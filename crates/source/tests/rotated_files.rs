//! Rotations while no cluster runs, which the simulation's writers do not make.

use std::fs;
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use etg_core::{FileMap, RestartPoint, StreamPlan};
use etg_source::{Catalog, Change, FileSet, Files, SourceError};
use tempfile::TempDir;

const LINE: &str = "a|1|1|0|9|svc|op|h|error=1\n";

/// A store whose only plan needs nothing of the first line of its first stream.
#[derive(Default)]
struct Maps(Mutex<Option<FileMap>>);

#[async_trait]
impl Catalog for Maps {
    async fn newest(&self, known: u64) -> Result<Option<FileMap>, SourceError> {
        Ok(self.0.lock().unwrap().clone().filter(|it| it.revision > known))
    }

    async fn propose(&self, map: &FileMap) -> Result<(), SourceError> {
        *self.0.lock().unwrap() = Some(map.clone());
        Ok(())
    }

    async fn planned(&self) -> Result<Vec<StreamPlan>, SourceError> {
        let needed_from = RestartPoint { offset: LINE.len() as u64, ..RestartPoint::default() };
        Ok(vec![StreamPlan { needed_from, ..StreamPlan::default() }])
    }
}

struct Site {
    folder: TempDir,
    set: FileSet,
}

impl Site {
    /// A store that has seen a line in each of the files with these `names`.
    async fn new(names: &[&str], is_timed: bool) -> Self {
        let (names, catalog) = (names.iter().map(|&it| it.into()), Arc::new(Maps::default()));
        let set = FileSet {
            names: names.collect(),
            is_timed,
            catalog: Some(catalog),
            ..FileSet::default()
        };
        let site = Self { folder: TempDir::new().unwrap(), set };
        site.set.names.iter().for_each(|name| site.write(name, LINE));
        site.start().await.unwrap();
        site
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.folder.path().join(name), text).unwrap();
    }

    fn rename(&self, from: &str, to: &str) {
        fs::rename(self.folder.path().join(from), self.folder.path().join(to)).unwrap();
    }

    /// Follows the rotations, and returns the names of each stream's files. A possible loss has none.
    async fn start(&self) -> Result<Vec<Vec<String>>, SourceError> {
        let files = Files::of(self.folder.path(), self.set.clone(), true);
        files.adopt(true).await?;
        let inventory = files.stored_inventory().await?;
        let map = inventory.map();
        let name = |file| map.files[&file].name.clone();
        let chains = map.streams.iter().map(|chain| chain.extents.iter());
        Ok(chains.map(|it| it.map(|it| it.file.map(name).unwrap_or_default()).collect()).collect())
    }
}

#[tokio::test]
async fn with_a_reach_in_lines_no_stream_takes_the_new_file_of_another() {
    let site = Site::new(&["app.log", "app_0.log"], false).await;
    for name in ["app.log", "app_0.log"] {
        site.rename(name, &format!("{name}.1"));
        site.write(name, LINE);
    }
    assert_eq!(
        site.start().await.unwrap(),
        [["app.log.1", "app.log"], ["app_0.log.1", "app_0.log"]]
    );
}

#[tokio::test]
async fn with_a_reach_in_lines_a_file_that_was_compressed_unread_is_not_skipped() {
    let site = Site::new(&["a.log"], false).await;
    site.rename("a.log", "a.log.2");
    for name in ["a.log.3.gz", "a.log.1.gz", "a.log"] {
        site.write(name, LINE);
    }
    let outcome = site.start().await;
    assert!(
        matches!(&outcome, Err(SourceError::Changed(Change::CompressedUnread(it))) if it == "a.log.1.gz"),
        "{outcome:?}"
    );
    site.rename("a.log.1.gz", "a.log.1");
    assert_eq!(site.start().await.unwrap(), [["a.log.2", "a.log.1", "a.log"]]);
}

#[tokio::test]
async fn with_a_reach_in_time_an_open_file_that_was_compressed_counts_as_a_loss() {
    let site = Site::new(&["a.log"], true).await;
    site.write("a.log.1.gz", "other bytes");
    site.write("new", "b|1|1|0|9|svc|op|h|error=1\n");
    site.rename("new", "a.log");
    assert_eq!(site.start().await.unwrap(), [["a.log", "", "a.log"]]);
}

#[tokio::test]
async fn a_link_that_is_turned_to_a_new_file_is_followed() {
    let site = Site::new(&["current.log"], true).await;
    site.rename("current.log", "a-20250101");
    site.write("a-20250102", &LINE.replace('a', "b"));
    std::os::unix::fs::symlink("a-20250102", site.folder.path().join("current.log")).unwrap();
    assert_eq!(site.start().await.unwrap(), [["a-20250101", "current.log"]]);
}

#[tokio::test]
async fn a_generation_that_begins_like_a_deleted_one_is_not_taken_for_that() {
    let site = Site::new(&["a.log"], false).await;
    site.rename("a.log", "a.log.1");
    site.write("a.log", &LINE.replace('a', "b"));
    site.start().await.unwrap();
    site.rename("a.log", "a.log.2");
    site.write("new", &LINE.repeat(2));
    site.rename("new", "a.log.1");
    site.write("a.log", LINE);
    assert_eq!(site.start().await.unwrap()[0][1..], ["a.log.2", "a.log.1", "a.log"]);
}

#[tokio::test]
async fn files_that_are_unread_are_listed_although_the_work_has_halted() {
    let site = Site::new(&["a.log"], false).await;
    site.rename("a.log", "a.log.2");
    site.write("a.log", LINE);
    site.start().await.unwrap();
    site.write("a.log.2", &LINE.repeat(2));
    site.rename("a.log", "a.log.1");
    site.write("a.log", LINE);
    site.start().await.unwrap_err();
    let inventory =
        Files::of(site.folder.path(), site.set.clone(), true).inventory().await.unwrap();
    assert!(inventory.holdings().any(|it| it.name() == "a.log"));
}

#[tokio::test]
async fn a_renamed_file_stays_open_while_its_last_line_is_unfinished() {
    let site = Site::new(&["a.log"], true).await;
    site.rename("a.log", "a.log.1");
    site.write("a.log.1", &format!("{LINE}b|1|"));
    site.write("a.log", &LINE.replace('a', "c"));
    assert_eq!(site.start().await.unwrap(), [["a.log.1"], ["a.log"]]);
}
