//! Rotations and other changes of the folder that the simulation's writers do not make.

mod accounting;

use std::fs;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use etg_core::{FileMap, StreamState};
use etg_source::{
    Catalog, Change, Ending, Ends, FileSet, Files, Followed, Naming, Query, Source, SourceError,
};
use etg_stream::{Cursor, Interval, StreamEnd, StreamId};
use futures::StreamExt;
use tempfile::TempDir;

const LINE: &str = "a|1|1|0|9|svc|op|h|error=1\n";

/// A store whose only plan needs nothing of the first line of its first stream, which is indexed up to the cursor.
#[derive(Default)]
struct Maps(Mutex<Option<FileMap>>, Mutex<Cursor>);

#[async_trait]
impl Catalog for Maps {
    async fn newest(&self, known: u64) -> Result<Option<FileMap>, SourceError> {
        Ok(self.0.lock().unwrap().clone().filter(|it| it.revision > known))
    }

    async fn propose(&self, map: &FileMap) -> Result<(), SourceError> {
        *self.0.lock().unwrap() = Some(map.clone());
        Ok(())
    }

    async fn planned(&self) -> Result<Vec<StreamState>, SourceError> {
        let (needed_from, indexed) = (LINE.len() as u64, *self.1.lock().unwrap());
        Ok(vec![StreamState { needed_from, indexed, furthest: indexed.end(), is_caught_up: true }])
    }
}

struct Site {
    folder: TempDir,
    set: FileSet,
}

impl Site {
    /// A store that has seen a line in each of the files with these `names`.
    async fn new(names: &[&str], is_timed: bool) -> Self {
        Self::with_line(names, is_timed, LINE).await
    }

    async fn with_line(names: &[&str], is_timed: bool, line: &str) -> Self {
        let (names, catalog) = (names.iter().map(|&it| it.into()), Arc::new(Maps::default()));
        let set = FileSet {
            names: names.collect(),
            is_timed,
            catalog: Some(catalog),
            ..FileSet::default()
        };
        let site = Self { folder: TempDir::new().unwrap(), set };
        site.set.names.iter().for_each(|name| site.write(name, line));
        site.start().await.unwrap();
        site
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.folder.path().join(name), text).unwrap();
    }

    fn rename(&self, from: &str, to: &str) {
        fs::rename(self.folder.path().join(from), self.folder.path().join(to)).unwrap();
    }

    /// Asks `collector` where the first streams end, and stores what it proposes, as the leader does.
    async fn ask(&self, collector: &Files) -> Result<Option<Ends>, SourceError> {
        let catalog = self.set.catalog.as_ref().unwrap();
        let revision = catalog.newest(0).await?.unwrap().revision;
        let query = Query { revision, map: None, progress: catalog.planned().await? };
        let streams = Vec::from_iter((0..self.set.names.len() as u32).map(StreamId));
        match collector.follow(&streams, query).await? {
            Followed::Ends(ends) => Ok(Some(ends)),
            Followed::Revised(ends, map, _) => {
                catalog.propose(&map.unpack().unwrap()).await.map(|()| Some(ends))
            }
            Followed::Undecided => Ok(None),
            Followed::Outdated => panic!("the query has the newest revision"),
        }
    }

    async fn end_of_first(&self, collector: &Files) -> Result<StreamEnd, SourceError> {
        self.ask(collector).await.unwrap().unwrap().ends.remove(0)
    }

    /// Follows the rotations, and returns the names of each stream's files. A possible loss has none.
    async fn start(&self) -> Result<Vec<Vec<String>>, SourceError> {
        let files = Files::of(self.folder.path(), self.set.clone(), true);
        files.check_fits().await?;
        files.adopt(true).await?;
        self.ask(&collector(self)).await?;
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
        site.write(name, &LINE.replace("op", name));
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

#[tokio::test]
async fn a_closed_file_that_is_cut_short_is_read_on_from_the_cut() {
    let (site, others) = (Site::new(&["a.log"], true).await, LINE.replace('a', "b").repeat(200));
    site.write("a.log", &format!("{LINE}{others}"));
    site.rename("a.log", "a.log.1");
    site.write("a.log", &LINE.replace('a', "c"));
    for text in [&format!("{LINE}{others}"), LINE, &format!("{LINE}{}", LINE.replace('a', "d"))] {
        site.write("a.log.1", text);
        site.start().await.unwrap();
    }
    let files = Files::of(site.folder.path(), site.set.clone(), true);
    let inventory = files.stored_inventory().await.unwrap();
    let holdings = inventory.holdings().filter(|it| it.name() == "a.log.1");
    let (line, others) = (LINE.len() as u64, others.len() as u64);
    assert_eq!(Vec::from_iter(holdings.map(|it| it.bytes())), [0..line + others, line..2 * line]);
}

/// For how long a collector reports no end, while `a.log` gains a line every 100 ms and `copy` has the lines that `copied` says.
async fn time_without_ends(copy: &str, copied: impl Fn(usize) -> usize) -> Duration {
    let site = Site::new(&["a.log"], true).await;
    let files = Files::of(site.folder.path(), site.set.clone(), true).recording(Ending::Never);
    let started = tokio::time::Instant::now();
    for lines in 100.. {
        site.write("a.log", &LINE.repeat(lines));
        site.write(copy, &LINE.repeat(copied(lines)));
        if site.ask(&files).await.unwrap().is_some() {
            break;
        }
        tokio::time::advance(Duration::from_millis(100)).await;
    }
    started.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_mirror_holds_the_ends_up_only_until_it_shows_that_it_is_no_copy() {
    for lag in [0, 3] {
        let waited = time_without_ends("mirror.txt", |lines| lines - lag).await;
        assert!(waited < Duration::from_millis(1_500), "{waited:?}");
    }
    let waited = time_without_ends("a.log.1", |lines| lines).await;
    assert!(waited < Duration::from_secs(6), "{waited:?}");
}

/// It takes 5 s to reach the length that its original had, and 5 s more to catch up with what that has gained meanwhile.
#[tokio::test(start_paused = true)]
async fn a_slow_copy_is_no_mirror() {
    let waited = time_without_ends("backup", |lines| (2 * lines - 199).min(200)).await;
    assert!(waited >= Duration::from_secs(15), "{waited:?}");
}

/// Gives `a.log` each of these `names` in turn, and a successor with another line. Each file has times of its own.
fn rotate(site: &Site, names: &[&str]) {
    for name in names {
        std::thread::sleep(Duration::from_millis(20));
        site.rename("a.log", name);
        site.write("a.log", &LINE.replace("op", name));
    }
}

#[tokio::test]
async fn with_a_reach_in_lines_generations_are_read_in_the_order_in_which_they_were_written() {
    for names in [
        ["a.log.1", "a.log.2", "a.log.3", "a.log.4"],
        ["a.log.8", "a.log.9", "a.log.0", "a.log.1"],
        ["a.log.2025-01-31.8", "a.log.2025-01-31.9", "a.log.2025-01-31.10", "a.log.2025-01-31.11"],
        ["a-30-01-2025.log", "a-31-01-2025.log", "a-01-02-2025.log", "a-02-02-2025.log"],
    ] {
        for seen in 0..3 {
            let site = Site::new(&["a.log"], false).await;
            rotate(&site, &names[..seen]);
            site.start().await.unwrap();
            rotate(&site, &names[seen..]);
            assert_eq!(site.start().await.unwrap(), [[&names[..], &["a.log"]].concat()]);
        }
    }
}

#[tokio::test]
async fn with_a_reach_in_lines_an_old_file_is_not_read_whatever_its_number_and_its_times() {
    for (old, names) in [("a.log.1", ["a.log.2", "a.log.3"]), ("a.log.3", ["a.log.2", "a.log.1"])] {
        let site = Site::new(&["a.log"], false).await;
        site.write(old, &LINE.replace('a', "b"));
        site.start().await.unwrap();
        rotate(&site, &names);
        assert_eq!(site.start().await.unwrap(), [[names[0], names[1], "a.log"]]);
    }
}

#[tokio::test]
async fn with_a_reach_in_lines_a_compressed_file_with_a_higher_number_is_not_skipped() {
    let site = Site::new(&["a.log"], false).await;
    rotate(&site, &["a.log.1", "a.log.2.gz"]);
    let outcome = site.start().await;
    assert!(matches!(&outcome, Err(SourceError::Changed(Change::CompressedUnread(_)))));
    site.rename("a.log.2.gz", "a.log.2");
    assert_eq!(site.start().await.unwrap(), [["a.log.1", "a.log.2", "a.log"]]);
}

/// Each old file has the time at which it was written here, just before the open one is followed by the next.
#[tokio::test]
async fn with_a_reach_in_lines_an_old_file_with_a_new_time_is_no_later_one() {
    let pause = || std::thread::sleep(Duration::from_millis(20));
    for (old, is_after_the_renaming) in
        [("a.log.2.gz", false), ("a.log.2", false), ("a.log.2", true), ("a.log.5", true)]
    {
        let site = Site::new(&["a.log"], false).await;
        pause();
        if is_after_the_renaming {
            site.rename("a.log", "a.log.1");
            site.write(old, &LINE.replace('a', "b"));
            assert_eq!(site.start().await.unwrap(), [["a.log.1"]], "no file is appended");
            site.write("a.log", &LINE.replace('a', "c"));
        } else {
            site.write(old, &LINE.replace('a', "b"));
            rotate(&site, &["a.log.1"]);
        }
        assert_eq!(site.start().await, Err(Change::Unordered(old.into()).into()));
        fs::remove_file(site.folder.path().join(old)).unwrap();
        assert_eq!(site.start().await.unwrap(), [["a.log.1", "a.log"]]);
    }

    // An older compressed file shows in which direction the numbers count.
    let site = Site::new(&["a.log"], false).await;
    for name in ["a.log.3.gz", "a.log", "a.log.2.gz"] {
        pause();
        site.write(name, LINE);
    }
    rotate(&site, &["a.log.1"]);
    assert_eq!(site.start().await.unwrap(), [["a.log.1", "a.log"]]);
}

#[tokio::test]
async fn with_a_reach_in_lines_a_file_is_read_that_was_seen_before_the_link_was_turned_to_it() {
    let site = Site::new(&["a.log"], false).await;
    site.write("a.log.20250102", &LINE.replace('a', "b"));
    site.start().await.unwrap();
    site.rename("a.log", "a.log.20250101");
    std::os::unix::fs::symlink("a.log.20250102", site.folder.path().join("a.log")).unwrap();
    assert_eq!(site.start().await.unwrap(), [["a.log.20250101", "a.log"]]);
}

#[tokio::test]
async fn with_a_reach_in_lines_no_old_file_follows_one_that_gets_any_other_name() {
    let site = Site::new(&["a.log"], false).await;
    site.write("a.log.1", &LINE.replace('a', "b"));
    site.start().await.unwrap();
    rotate(&site, &["a.log.old1"]);
    let collector = Files::of(site.folder.path(), site.set.clone(), true).recording(Ending::Never);
    site.ask(&collector).await.unwrap();
    assert_eq!(site.start().await.unwrap(), [["a.log.old1", "a.log"]]);
}

/// As logrotate's `renamecopy` does it. The cluster starts after one of its steps, and may have missed the rotation before.
#[tokio::test]
async fn with_a_reach_in_lines_a_file_that_is_set_aside_and_copied_is_read_once() {
    for (missed, copied_bytes) in [(0, 0), (0, 9), (0, 99), (1, 0), (1, 9), (1, 99)] {
        let site = Site::new(&["a.log"], false).await;
        let older = &["a.log.2"][..missed];
        rotate(&site, &[older, &["a.log.tmp"]].concat());
        let text = fs::read_to_string(site.folder.path().join("a.log.tmp")).unwrap();
        site.write("a.log.1", &text[..copied_bytes.min(text.len())]);
        assert_eq!(site.start().await.unwrap(), [[older, &["a.log.tmp", "a.log"]].concat()]);
        site.write("a.log.1", &text);
        site.start().await.unwrap();
        fs::remove_file(site.folder.path().join("a.log.tmp")).unwrap();
        assert_eq!(site.start().await.unwrap(), [[older, &["a.log.1", "a.log"]].concat()]);
    }
}

#[tokio::test]
async fn a_file_that_is_rewritten_beside_its_backup_is_not_read_again() {
    for is_timed in [false, true] {
        let site = Site::new(&["a.log"], is_timed).await;
        site.rename("a.log", "a.log.bak");
        site.write("a.log", &format!("{LINE}{}", LINE.replace('a', "b")));
        let files = Files::of(site.folder.path(), site.set.clone(), true).recording(Ending::Never);
        let outcome = site.ask(&files).await.map(drop);
        assert_eq!(outcome, Err(Change::Rewritten("a.log".into(), "a.log.bak".into()).into()));
        site.rename("a.log.bak", "a.log");
        assert_eq!(site.start().await.unwrap(), [["a.log"]]);
    }
}

/// Makes `to` of `from` with new times, as `zcat` and most programs that compress do.
fn convert(site: &Site, from: &str, to: &str) {
    std::thread::sleep(Duration::from_millis(20));
    site.write(to, &fs::read_to_string(site.folder.path().join(from)).unwrap());
    fs::remove_file(site.folder.path().join(from)).unwrap();
}

#[tokio::test]
async fn with_a_reach_in_lines_an_open_file_that_is_put_back_with_new_times_hides_no_later_one() {
    let site = Site::new(&["a.log"], false).await;
    rotate(&site, &["a.log.3.gz", "a.log.2.gz", "a.log.1"]);
    convert(&site, "a.log.3.gz", "a.log.3");
    assert_eq!(site.start().await, Err(Change::CompressedUnread("a.log.2.gz".into()).into()));
    convert(&site, "a.log.2.gz", "a.log.2");
    assert_eq!(site.start().await.unwrap(), [["a.log.3", "a.log.2", "a.log.1", "a.log"]]);
}

#[tokio::test]
async fn with_a_reach_in_lines_a_higher_number_that_is_newer_than_the_live_file_is_not_skipped() {
    let site = Site::new(&["a.log"], false).await;
    rotate(&site, &["a.log.1", "next"]);
    for (from, to) in [("next", "a.log.2.gz"), ("a.log.2.gz", "a.log.2")] {
        convert(&site, from, to);
        assert_eq!(site.start().await, Err(Change::Unordered(to.into()).into()));
    }
    site.rename("a.log.1", "a.log.3");
    assert_eq!(site.start().await.unwrap(), [["a.log.3", "a.log.2", "a.log"]]);
}

/// A store whose open file begins with a span from the time 500.
async fn site_begun_at_500() -> Site {
    Site::with_line(&["a.log"], false, &LINE.replace("a|1|", "b|500|")).await
}

#[tokio::test]
async fn with_a_reach_in_lines_an_old_file_that_is_copied_and_renamed_during_a_rotation_is_not_read()
 {
    for (first_time, is_old) in [(400, true), (600, false)] {
        let site = site_begun_at_500().await;
        site.rename("a.log", "a.log.1");
        site.write("copy", &LINE.replace("a|1|", &format!("c|{first_time}|")));
        std::thread::sleep(Duration::from_millis(20));
        site.rename("copy", "a.log.2");
        site.write("a.log", &LINE.replace("a|1|", "d|700|"));
        if is_old {
            assert_eq!(site.start().await, Err(Change::Unordered("a.log.2".into()).into()));
            fs::remove_file(site.folder.path().join("a.log.2")).unwrap();
        }
        let expected = ["a.log.1", "a.log.2", "a.log"].into_iter();
        let expected = Vec::from_iter(expected.filter(|&it| !is_old || it != "a.log.2"));
        assert_eq!(site.start().await.unwrap(), [expected]);
    }
}

/// The times of the second file do not show that it was renamed after its last line.
#[tokio::test]
async fn with_a_reach_in_lines_newer_spans_prove_that_the_numbers_count_upwards() {
    let site = site_begun_at_500().await;
    site.rename("a.log", "a.log.1");
    site.write("a.log.2", &LINE.replace("a|1|", "c|600|"));
    site.write("a.log", &LINE.replace("a|1|", "d|700|"));
    assert_eq!(site.start().await.unwrap(), [["a.log.1", "a.log.2", "a.log"]]);
}

/// The numbers count upwards, which no file shows.
#[tokio::test]
async fn with_a_reach_in_lines_an_old_file_with_a_lower_number_and_new_times_is_not_read() {
    let site = site_begun_at_500().await;
    site.write("a.log.1.gz", &LINE.replace("a|1|", "c|400|"));
    rotate(&site, &["a.log.2"]);
    convert(&site, "a.log.1.gz", "a.log.1");
    assert_eq!(site.start().await, Err(Change::Unordered("a.log.1".into()).into()));
    fs::remove_file(site.folder.path().join("a.log.1")).unwrap();
    assert_eq!(site.start().await.unwrap(), [["a.log.2", "a.log"]]);
}

#[tokio::test]
async fn with_a_reach_in_lines_an_open_file_with_new_times_hides_no_compressed_higher_number() {
    let site = Site::new(&["a.log"], false).await;
    rotate(&site, &["a.log.1.gz", "a.log.2.gz"]);
    convert(&site, "a.log.1.gz", "a.log.1");
    assert_eq!(site.start().await, Err(Change::Unordered("a.log.2.gz".into()).into()));
    site.rename("a.log.2.gz", "a.log.2");
    site.rename("a.log.1", "a.log.3");
    assert_eq!(site.start().await.unwrap(), [["a.log.3", "a.log.2", "a.log"]]);
}

#[tokio::test]
async fn with_a_reach_in_lines_older_compressed_files_do_not_halt_an_open_file_with_new_times() {
    let site = Site::new(&["a.log"], false).await;
    site.write("a.log.2.gz", "older");
    let older = fs::File::open(site.folder.path().join("a.log.2.gz")).unwrap();
    older.set_modified(std::time::UNIX_EPOCH + Duration::from_secs(1 << 30)).unwrap();
    rotate(&site, &["a.log.1.gz"]);
    convert(&site, "a.log.1.gz", "a.log.1");
    assert_eq!(site.start().await.unwrap(), [["a.log.1", "a.log"]]);
}

/// A further rotation makes the live file the newest again.
#[tokio::test]
async fn with_a_reach_in_lines_the_new_times_of_an_open_file_are_not_trusted_after_a_rotation() {
    let site = Site::new(&["a.log"], false).await;
    rotate(&site, &["a.log.3.gz", "a.log.2.gz"]);
    convert(&site, "a.log.3.gz", "a.log.3");
    let path = |name| site.folder.path().join(name);
    let modified = fs::metadata(path("a.log.2.gz")).unwrap().modified().unwrap();
    convert(&site, "a.log.2.gz", "a.log.2");
    fs::File::open(path("a.log.2")).unwrap().set_modified(modified).unwrap();
    rotate(&site, &["a.log.1"]);
    assert_eq!(site.start().await.unwrap(), [["a.log.3", "a.log.2", "a.log.1", "a.log"]]);
}

#[tokio::test]
async fn with_a_reach_in_lines_an_open_file_that_is_replaced_by_its_copy_hides_no_higher_number() {
    let site = Site::new(&["a.log"], false).await;
    rotate(&site, &["a.log.1.gz", "a.log.2"]);
    site.rename("a.log", "a.log.3");
    convert(&site, "a.log.1.gz", "a.log.1");
    site.write("a.log", &LINE.replace('a', "c"));
    assert_eq!(site.start().await, Err(Change::Unordered("a.log.2".into()).into()));
}

/// A collector on another machine has read further in its copy.
#[tokio::test]
async fn a_file_that_is_behind_its_copy_from_the_start_is_not_taken_for_truncated() {
    let (maps, folder) = (Arc::new(Maps::default()), TempDir::new().unwrap());
    let (names, catalog) = (vec!["a.log".into()], Some(maps.clone() as _));
    let set = FileSet { names, is_timed: true, catalog, ..FileSet::default() };
    let site = Site { folder, set };
    site.write("a.log", "");
    site.start().await.unwrap();
    *maps.1.lock().unwrap() = Cursor { check: 7, ..Cursor::at(10 * LINE.len() as u64) };
    for lines in 0..3 {
        site.write("a.log", &LINE.repeat(lines));
        let files = Files::of(site.folder.path(), site.set.clone(), true).recording(Ending::Never);
        let ends = site.ask(&files).await.unwrap();
        assert_eq!(site.start().await.unwrap(), [["a.log"]], "{ends:?}");
    }
}

fn collector(site: &Site) -> Files {
    Files::of(site.folder.path(), site.set.clone(), true).recording(Ending::Never)
}

#[tokio::test(start_paused = true)]
async fn a_stream_whose_needed_file_is_away_is_unavailable_until_that_is_back() {
    for (line, rotations) in [("", 0), (&*LINE.repeat(2), 0), (LINE, 1)] {
        let site = Site::with_line(&["a.log", "b.log"], true, line).await;
        rotate(&site, &["a.log.1"][..rotations]);
        let (collector, elsewhere) = (collector(&site), TempDir::new().unwrap());
        let (end, before) =
            (site.end_of_first(&collector).await.unwrap(), site.start().await.unwrap());
        let (path, away) = (site.folder.path().join("a.log"), elsewhere.path().join("away"));
        fs::rename(&path, &away).unwrap();
        site.write("c.log", &LINE.replace('a', "c"));
        for _ in 0..2 {
            let ends = site.ask(&collector).await.unwrap().unwrap().ends;
            assert!(matches!(ends[..], [Err(SourceError::Unavailable(_)), Ok(_)]), "{ends:?}");
            tokio::time::advance(Duration::from_secs(3_600)).await;
        }
        let from = Cursor::at(end.offset.saturating_sub(1));
        let interval = [Interval { stream: StreamId(0), from, until: end }];
        let error = collector.open(&interval, 0).next().await.unwrap().1.err();
        assert!(line.is_empty() || matches!(error, Some(SourceError::Unavailable(_))), "{error:?}");
        fs::rename(&away, &path).unwrap();
        assert_eq!(site.end_of_first(&collector).await, Ok(end));
        assert_eq!(site.start().await.unwrap()[0], before[0]);
    }
}

/// As with logrotate's `nocreate`, no successor is made. Another collector than the one that saw the renaming finds the file gone.
#[tokio::test(start_paused = true)]
async fn a_rotated_file_is_needed_until_a_collector_has_seen_that_and_is_not_awaited_then() {
    let site = Site::new(&["a.log"], true).await;
    site.rename("a.log", "a.log.1");
    let path = site.folder.path().join("a.log.1");
    fs::File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    for is_needed in [true, false] {
        let files = collector(&site).inventory().await.unwrap();
        let holding = files.holdings().next().unwrap();
        assert_eq!(files.is_needed(&holding, LINE.len() as u64, true), is_needed);
        site.end_of_first(&collector(&site)).await.unwrap();
    }
    fs::remove_file(path).unwrap();
    site.end_of_first(&collector(&site)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_deleted_file_of_a_pattern_is_awaited_only_if_it_is_needed_and_only_for_a_while() {
    for (lines, is_needed) in [(1, false), (2, true)] {
        let mut site = Site::with_line(&["a.log"], true, &LINE.repeat(lines)).await;
        site.set.naming = Naming::of_pattern("*.log").unwrap();
        fs::remove_file(site.folder.path().join("a.log")).unwrap();
        let collector = collector(&site);
        assert_eq!(site.end_of_first(&collector).await.is_err(), is_needed);
        tokio::time::advance(Duration::from_secs(30)).await;
        site.end_of_first(&collector).await.unwrap();
    }
}

/// A store in which the search for the newest map takes 2 s.
struct SlowMaps(Arc<dyn Catalog>);

#[async_trait]
impl Catalog for SlowMaps {
    async fn newest(&self, known: u64) -> Result<Option<FileMap>, SourceError> {
        tokio::time::sleep(Duration::from_secs(2)).await;
        self.0.newest(known).await
    }

    async fn propose(&self, map: &FileMap) -> Result<(), SourceError> {
        self.0.propose(map).await
    }

    async fn planned(&self) -> Result<Vec<StreamState>, SourceError> {
        self.0.planned().await
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_collector_gets_to_read_although_each_caller_gives_up_before_the_store_has_answered()
{
    let mut site = Site::new(&["a.log"], true).await;
    site.set.catalog = Some(Arc::new(SlowMaps(site.set.catalog.take().unwrap())));
    let (collector, until) = (collector(&site), StreamEnd::at(LINE.len() as u64));
    let interval = [Interval { stream: StreamId(0), from: Cursor::default(), until }];
    for is_answered in [false, false, true] {
        let mut readers = collector.open(&interval, 0);
        let opened = tokio::time::timeout(Duration::from_millis(900), readers.next()).await;
        assert_eq!(opened.is_ok_and(|it| it.unwrap().1.is_ok()), is_answered);
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_first_file_that_is_missing_is_awaited_until_its_stream_has_ended() {
    for has_ended_before in [true, false] {
        let (mut site, maps) =
            (Site::with_line(&["a.log"], true, "").await, Arc::new(Maps::default()));
        site.set.catalog = Some(maps.clone());
        site.start().await.unwrap();
        let collector = collector(&site);
        let end = site.end_of_first(&collector).await.unwrap();
        let ended = Cursor { framing: etg_stream::Framing::Ended, ..Cursor::at(end.offset) };
        fs::remove_file(site.folder.path().join("a.log")).unwrap();
        if !has_ended_before {
            site.end_of_first(&collector).await.unwrap_err();
            tokio::time::advance(Duration::from_secs(5)).await;
        }
        *maps.1.lock().unwrap() = ended;
        site.end_of_first(&collector).await.unwrap();
    }
}

/// As logrotate's `nocreate` and `compress` do it. The time of the compressed file is fresh however long the test takes.
#[tokio::test(start_paused = true)]
async fn a_file_that_was_just_compressed_is_not_awaited() {
    let site = Site::new(&["a.log"], true).await;
    site.write("a.log.1.gz", "other bytes");
    let compressed = fs::File::open(site.folder.path().join("a.log.1.gz")).unwrap();
    compressed.set_modified(std::time::SystemTime::now() + Duration::from_secs(3_600)).unwrap();
    fs::remove_file(site.folder.path().join("a.log")).unwrap();
    site.end_of_first(&collector(&site)).await.unwrap();
    assert_eq!(site.start().await.unwrap(), [["a.log", ""]]);
}
