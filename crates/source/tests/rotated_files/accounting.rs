//! Which bytes get a place in a stream, and which streams end, under a reach in time.

use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::{FileExt, symlink};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use etg_core::{Extent, FileMap, KnownFile, StreamState, Usage};
use etg_source::{Change, Files, Followed, Naming, PackedMap, Query, Source, SourceError};
use etg_span::Format;
use etg_stream::{Cursor, Framing, Interval, StreamEnd, StreamId};
use flate2::Compression;
use flate2::write::GzEncoder;
use futures::StreamExt;

use super::{LINE, Maps, Site, SlowMaps, collector};

const LENGTH: u64 = LINE.len() as u64;

fn line(trace: char) -> String {
    LINE.replacen('a', &trace.to_string(), 1)
}

fn lines(traces: &str) -> String {
    traces.chars().map(line).collect()
}

fn gzip(text: &str) -> Vec<u8> {
    let mut packed = GzEncoder::new(Vec::new(), Compression::fast());
    packed.write_all(text.as_bytes()).unwrap();
    packed.finish().unwrap()
}

impl Site {
    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Makes a file that is younger than all others.
    fn make(&self, name: &str, bytes: impl AsRef<[u8]>) {
        std::thread::sleep(Duration::from_millis(20));
        fs::write(self.path(name), bytes).unwrap();
    }

    fn make_idle(&self, name: &str) {
        File::open(self.path(name)).unwrap().set_modified(UNIX_EPOCH).unwrap();
    }

    /// The name of the file of each extent that is in the folder, and its bytes there, once a collector has looked.
    async fn placed(&self) -> Vec<(String, Range<u64>)> {
        self.ask(&collector(self)).await.unwrap().expect("nothing is undecided");
        let files = collector(self).stored_inventory().await.unwrap();
        files.holdings().map(|it| (it.name().into(), it.bytes())).collect()
    }

    async fn map(&self) -> FileMap {
        self.set.catalog.as_ref().unwrap().newest(0).await.unwrap().unwrap()
    }

    async fn losses(&self) -> usize {
        self.map()
            .await
            .streams
            .iter()
            .flat_map(|it| &it.extents)
            .filter(|it| it.file.is_none())
            .count()
    }

    async fn finality(&self) -> Vec<bool> {
        let ends = self.ask(&collector(self)).await.unwrap().unwrap().ends;
        ends.into_iter().map(|it| it.unwrap().is_final).collect()
    }
}

#[tokio::test]
async fn a_stream_whose_file_is_rotated_away_ends_only_by_its_done_file() {
    let site = Site::new(&["app.log", "import.log"], true).await;
    site.write("import.log.done", "");
    site.rename("app.log", "app.log.1");
    site.make_idle("app.log.1");
    assert_eq!(site.finality().await, [false, true]);
    fs::remove_file(site.path("app.log.1")).unwrap();
    assert_eq!(site.finality().await, [false, true]);
    site.write("app.log.done", "");
    assert_eq!(site.finality().await, [true, true]);
}

#[tokio::test]
async fn a_first_file_that_is_not_needed_may_be_deleted() {
    for name in ["a-2025-01-31T10-00-00.000.log", "0.log"] {
        let site = Site::new(&[name, "a.log"], true).await;
        fs::remove_file(site.path(name)).unwrap();
        site.end_of_first(&collector(&site)).await.unwrap();
        assert_eq!(site.losses().await, 0);
    }
}

#[tokio::test]
async fn a_stream_that_has_ended_gets_no_further_file() {
    let (mut site, maps) = (Site::new(&["job.log"], true).await, Arc::new(Maps::default()));
    (site.set.catalog, site.set.naming) =
        (Some(maps.clone() as _), Naming::of_pattern("*.log").unwrap());
    site.start().await.unwrap();
    *maps.1.lock().unwrap() = Cursor { framing: Framing::Ended, ..Cursor::at(LENGTH) };
    fs::remove_file(site.path("job.log")).unwrap();
    site.write("next.log", &line('b'));
    assert_eq!(site.start().await.unwrap(), [["job.log"], ["next.log"]]);
}

#[tokio::test]
async fn a_line_is_whole_if_the_next_file_begins_with_its_newline() {
    let site = Site::new(&["a.log"], true).await;
    site.write("a.log", lines("ab").trim_end());
    site.rename("a.log", "a.log.1");
    site.make("a.log", "\n");
    site.placed().await;
    assert_eq!(site.map().await.streams[0].extents[0].end, Some(2 * LENGTH - 1));
}

#[tokio::test]
async fn text_ends_before_the_zeros_that_its_writer_has_yet_to_fill() {
    let site = Site::new(&["a.log"], true).await;
    let (file, collector) =
        (File::options().write(true).open(site.path("a.log")).unwrap(), collector(&site));
    file.set_len(1 << 20).unwrap();
    for count in 1..4 {
        assert_eq!(site.end_of_first(&collector).await.unwrap().offset, count * LENGTH);
        file.write_all_at(line('b').as_bytes(), count * LENGTH).unwrap();
    }
}

#[tokio::test]
async fn protobuf_is_read_from_its_first_whole_record_after_a_truncation() {
    let record = |trace: u8| {
        let span = [&[0x0a, 16][..], &[trace; 16]].concat();
        let nest = |inner: Vec<u8>, tag| [vec![tag, inner.len() as u8], inner].concat();
        let request = [0x12, 0x12, 0x0a].into_iter().fold(span, nest);
        [&(request.len() as u32).to_be_bytes(), &request[..]].concat()
    };
    let mut site = Site::with_line(&["a.log"], true, "").await;
    site.set.format = Format::OtlpProto;
    let (first, cut) = ([record(1), record(2)].concat(), 40);
    site.make("a.log", &first[..cut]);
    site.placed().await;
    site.make("a.log.1", &first[..cut]);
    site.make("a.log", [&first[cut..], &record(3)].concat());
    assert_eq!(site.placed().await, [("a.log.1".into(), 0..40), ("a.log".into(), 16..44)]);
}

#[tokio::test]
async fn a_copy_takes_the_place_of_its_original_although_a_stream_has_had_its_name() {
    let site = Site::with_line(&["a.1.log", "a.log"], true, "").await;
    site.write("a.1.log", &line('b'));
    site.write("a.log", &lines("ac"));
    site.placed().await;
    site.rename("a.1.log", "a.2.log");
    site.make("a.1.log", lines("ac"));
    site.write("a.log", "");
    assert_eq!(
        site.placed().await,
        [("a.2.log".into(), 0..LENGTH), ("a.1.log".into(), 0..2 * LENGTH)]
    );
}

#[tokio::test]
async fn a_file_beside_one_that_has_kept_its_first_span_is_no_sign_of_a_truncation() {
    let mut site = Site::new(&["a.log"], true).await;
    site.set.naming = Naming::of_pattern("*.log*").unwrap();
    site.make("a.log.4711", line('b'));
    site.make("a-1.log", "");
    assert_eq!(site.placed().await.len(), 2);
    site.make("a.log.4711.tmp", gzip(&line('b')));
    assert_eq!(site.placed().await.len(), 2);
    site.rename("a.log.4711.tmp", "a.log.4711.gz");
    fs::remove_file(site.path("a.log.4711")).unwrap();
    site.set.catalog.as_ref().unwrap().propose(&read_wholly(site.map().await)).await.unwrap();
    site.placed().await;
    assert_eq!(site.losses().await, 0);
}

/// The next revision, in which the last stream's file is closed after one line.
fn read_wholly(mut map: FileMap) -> FileMap {
    let extent = map.streams.last_mut().unwrap().extents.last_mut().unwrap();
    (extent.end, map.revision) = (Some(LENGTH), map.revision + 1);
    map.files.get_mut(&extent.file.unwrap()).unwrap().usage = Usage::ReadUntil(LENGTH);
    map
}

#[tokio::test]
async fn a_compressed_file_that_is_no_gzip_is_a_loss_unless_a_rotated_one_has_left_with_it() {
    let site = Site::new(&["a.log"], true).await;
    site.rename("a.log", "a.log.1");
    site.make("a.log", line('b'));
    site.placed().await;
    fs::remove_file(site.path("a.log.1")).unwrap();
    for (name, losses) in [("a.log.2.xz", 0), ("a.log.1.xz", 1)] {
        site.make(name, "other bytes");
        site.placed().await;
        assert_eq!(site.losses().await, losses);
    }
}

#[tokio::test]
async fn an_archived_piece_that_begins_behind_an_earlier_hole_is_not_read_again() {
    let text = lines("abcd") + &line('e').repeat(100);
    let (mut site, maps) =
        (Site::with_line(&["a.log"], true, &text).await, Arc::new(Maps::default()));
    site.set.catalog = Some(maps.clone());
    site.start().await.unwrap();
    let files = collector(&site).stored_inventory().await.unwrap();
    *maps.1.lock().unwrap() = files.cursor_at(StreamId(0), text.len() as u64).unwrap();
    let file = File::options().write(true).open(site.path("a.log")).unwrap();
    for (day, piece) in [(1, "ab"), (2, "cd")] {
        site.make(&format!("a.log-2025010{day}"), lines(piece));
        site.make_idle(&format!("a.log-2025010{day}"));
        site.placed().await;
        file.write_all_at(&vec![0; 2 * day * LINE.len()], 0).unwrap();
        assert!(site.placed().await.iter().all(|it| it.0 == "a.log"));
    }
    assert_eq!(site.losses().await, 0);
}

#[tokio::test]
async fn a_copy_that_is_not_followed_by_a_truncation_in_time_ends_an_extent() {
    let site = Site::new(&["a.log"], true).await;
    site.make("a.log.1", format!("{}c|1", lines("ab")));
    site.write("a.log", &lines("abcd"));
    assert_eq!(site.ask(&collector(&site)).await, Ok(None));
    site.make_idle("a.log.1");
    assert_eq!(
        site.placed().await,
        [0..2 * LENGTH, 2 * LENGTH..4 * LENGTH].map(|it| ("a.log".into(), it))
    );
}

#[tokio::test]
async fn a_closed_file_that_is_cut_and_outgrows_its_old_length_counts_as_a_loss() {
    let site = Site::with_line(&["a.log"], true, &lines("ab").repeat(100)).await;
    site.rename("a.log", "a.log.1");
    site.make("a.log", line('c'));
    site.placed().await;
    site.write("a.log.1", &(lines("ab").repeat(90) + &line('d').repeat(30)));
    assert!(site.placed().await.contains(&("a.log.1".into(), 200 * LENGTH..210 * LENGTH)));
    assert_eq!(site.losses().await, 1);
}

#[tokio::test]
async fn with_a_reach_in_lines_a_backup_is_no_later_generation() {
    let site = Site::with_line(&["a.log"], false, &lines("ab")).await;
    site.make("a.log.20250131", lines("ab"));
    site.rename("a.log", "a.log.1");
    site.make("a.log", line('c'));
    assert_eq!(site.start().await.unwrap(), [["a.log.1", "a.log"]]);
}

#[tokio::test]
async fn with_a_reach_in_lines_a_file_that_was_empty_and_is_compressed_is_not_skipped() {
    let site = Site::with_line(&["a.log"], false, "").await;
    site.make("a.log.2.gz", gzip(&lines("ab")));
    let written = fs::metadata(site.path("a.log.2.gz")).unwrap().modified().unwrap();
    site.make("a.log.1", line('c'));
    site.make("next", line('d'));
    site.rename("next", "a.log");
    assert_eq!(site.start().await, Err(Change::CompressedUnread("a.log.2.gz".into()).into()));
    site.make("a.log.2", lines("ab"));
    File::open(site.path("a.log.2")).unwrap().set_modified(written).unwrap();
    fs::remove_file(site.path("a.log.2.gz")).unwrap();
    assert_eq!(site.start().await.unwrap(), [["a.log.2", "a.log.1", "a.log"]]);
}

#[tokio::test]
async fn a_copy_that_turns_up_after_its_original_was_passed_over_has_the_extents_of_that() {
    let site = Site::with_line(&["a.log"], true, &lines("ab")).await;
    site.rename("a.log", "a.log.1");
    site.make("a.log", line('c'));
    site.placed().await;
    for name in ["a.log.1", "a.log"] {
        fs::remove_file(site.path(name)).unwrap();
        site.make("a.log", line('d'));
        site.placed().await;
    }
    site.make("a.log.3", lines("ab"));
    assert_eq!(site.placed().await[0], ("a.log.3".into(), 0..2 * LENGTH));
}

#[tokio::test]
async fn a_store_from_before_there_were_maps_finds_its_rotated_file_by_the_cursor() {
    for is_timed in [false, true] {
        let mut site = Site::with_line(&["a.log"], is_timed, &lines("ab")).await;
        let (files, maps) = (collector(&site).stored_inventory().await.unwrap(), Maps::default());
        *maps.1.lock().unwrap() = files.cursor_at(StreamId(0), 2 * LENGTH).unwrap();
        site.set.catalog = Some(Arc::new(maps));
        site.rename("a.log", "a.log.2");
        site.make("a.log.1", lines("cd"));
        site.make("a.log", line('e'));
        assert_eq!(site.start().await.unwrap(), [["a.log.2", "a.log.1", "a.log"]]);
    }
}

/// logrotate's `renamecopy` has replaced the open file by its copy, and has set the next one aside.
#[tokio::test]
async fn with_a_reach_in_lines_a_file_that_is_set_aside_follows_a_copy_with_new_times() {
    let site = Site::new(&["a.log"], false).await;
    site.make("a.log.tmp", line('b'));
    site.make("a.log.2", LINE);
    site.make("next", line('c'));
    site.rename("next", "a.log");
    assert_eq!(site.start().await.unwrap(), [["a.log.2", "a.log.tmp", "a.log"]]);
    for copied in ["", &line('b')] {
        site.write("a.log.1", copied);
        site.start().await.unwrap();
        assert!(collector(&site).inventory().await.unwrap().awaited().eq(["a.log.1"]));
    }
    fs::remove_file(site.path("a.log.tmp")).unwrap();
    assert_eq!(site.start().await.unwrap(), [["a.log.2", "a.log.1", "a.log"]]);
}

#[tokio::test]
async fn a_truncation_without_a_copy_is_seen_before_anything_was_indexed_although_it_leaves_a_hole()
{
    let site = Site::new(&["a.log"], true).await;
    site.write("a.log", &("\0".repeat(LINE.len()) + &line('b')));
    let placed = site.placed().await;
    assert!(placed == [("a.log".into(), LENGTH..2 * LENGTH)], "the hole is read as part of a line");
}

/// So many lines of distinct traces. 400 are longer than all checksums of a file together.
fn numbered(count: usize) -> String {
    (0..count).map(|it| LINE.replacen('a', &format!("{it:04x}"), 1)).collect()
}

/// `text` with a hole of so many `bytes` at its start.
fn freed(text: &str, bytes: usize) -> String {
    "\0".repeat(bytes) + &text[bytes..]
}

#[tokio::test]
async fn a_copy_is_not_read_again_when_its_start_is_freed_beside_a_compressed_backup() {
    let (site, text) = (Site::with_line(&["a.log"], true, &numbered(10)).await, numbered(400));
    site.make("a.log.2.gz", gzip(&numbered(20)));
    site.make("a.log.1", &text);
    site.write("a.log", "");
    let placed = site.placed().await;
    assert_eq!(placed, [("a.log.1".into(), 0..text.len() as u64)]);
    site.write("a.log.1", &freed(&text, text.len() - 600));
    assert_eq!(site.placed().await, placed);
}

#[tokio::test]
async fn nothing_may_be_freed_of_a_file_that_is_back_until_a_cluster_has_seen_it() {
    let site = Site::new(&["a.log"], true).await;
    site.rename("a.log", "a.log.1");
    site.make("a.log", line('b'));
    site.placed().await;
    fs::remove_file(site.path("a.log.1")).unwrap();
    site.make("a.log.1", LINE);
    let needed_byte = async || {
        let files = collector(&site).inventory().await.unwrap();
        files.needed_byte(&files.holdings().next().unwrap(), LENGTH)
    };
    assert_eq!(needed_byte().await, 0);
    site.placed().await;
    assert_eq!(needed_byte().await, LENGTH);
}

#[tokio::test]
async fn an_original_that_is_back_is_read_at_once_although_the_start_of_its_backup_was_freed() {
    let site = Site::with_line(&["a.log"], true, &numbered(10)).await;
    site.make("a.log.2", numbered(200));
    site.make("next", "");
    site.rename("next", "a.log");
    site.placed().await;
    site.write("a.log.2", &freed(&numbered(200), 3_000));
    site.make("a.log.1", numbered(400));
    ["a.log.1", "a.log.2"].into_iter().for_each(|it| site.make_idle(it));
    let (name, bytes) = site.placed().await.pop().unwrap();
    assert_eq!((&*name, bytes.end), ("a.log.1", numbered(400).len() as u64));
}

#[tokio::test]
async fn a_file_that_has_only_the_last_newline_of_another_is_needed_until_a_cluster_has_seen_it() {
    let site = Site::new(&["a.log"], true).await;
    site.write("a.log", lines("ab").trim_end());
    site.rename("a.log", "a.log.2");
    site.make("a.log.1", "\n");
    ["a.log.1", "a.log.2"].into_iter().for_each(|it| site.make_idle(it));
    assert!(collector(&site).inventory().await.unwrap().awaited().eq(["a.log.1"]));
    site.placed().await;
    assert_eq!(collector(&site).inventory().await.unwrap().awaited().count(), 0);
}

#[tokio::test]
async fn a_file_that_is_being_put_back_is_not_ended_by_the_newline_of_a_younger_one() {
    let (site, text) = (Site::new(&["a.log"], true).await, lines("ab"));
    site.rename("a.log", "a.log.2");
    site.make("a.log", line('c'));
    site.placed().await;
    fs::remove_file(site.path("a.log.2")).unwrap();
    site.make("a.log.2", &text[..LINE.len() + 5]);
    site.make("a.log.1", "\n");
    site.placed().await;
    site.write("a.log.2", &text);
    let placed = site.placed().await;
    assert!(placed.contains(&("a.log.2".into(), LENGTH..2 * LENGTH)), "{placed:?}");
}

#[tokio::test]
async fn a_truncation_is_awaited_after_a_copy_whose_hole_has_left_it_no_span() {
    let site = Site::with_line(&["a.log"], true, &lines("ab")).await;
    let rest = freed(&lines("ab"), LINE.len() + 9);
    site.make("a.log.1", &rest);
    site.write("a.log", &(rest + &line('c')));
    assert!(site.ask(&collector(&site)).await.unwrap().is_none());
}

/// Only the leader's cursor can tell the copy, and this collector has not been asked for the ends yet.
#[tokio::test]
async fn a_read_does_not_halt_before_the_copy_of_a_freed_file_is_looked_for() {
    let (site, length) = (Site::with_line(&["a.log"], true, &numbered(400)).await, 12_000);
    site.make("a.log.1", freed(&numbered(400), 6_000));
    site.write("a.log", "");
    let (from, until) = (Cursor::at(9_000), StreamEnd::at(length));
    let (files, intervals) = (collector(&site), [Interval { stream: StreamId(0), from, until }]);
    let error = files.open(&intervals, 0).next().await.unwrap().1.err().unwrap();
    assert!(!matches!(error, SourceError::Changed(_)), "{error}");
}

#[tokio::test]
async fn a_backup_that_has_all_that_was_read_of_a_vanished_file_is_no_further_loss() {
    let site = Site::with_line(&["a.log"], true, &numbered(400)).await;
    site.make("next", line('b'));
    site.rename("next", "a.log");
    site.placed().await;
    site.make("a.log.1", numbered(10));
    site.placed().await;
    assert_eq!(site.losses().await, 1);
}

#[tokio::test]
async fn the_holes_of_another_programs_file_are_not_read() {
    let site = Site::new(&["a.log"], true).await;
    for (name, written_at) in [("lastlog", 1 << 20), ("faillog", (1 << 42) - 1)] {
        let file = File::create(site.path(name)).unwrap();
        file.set_len(1 << 42).unwrap();
        file.write_all_at(&[0; 9], 0).and(file.write_all_at(b"x", written_at)).unwrap();
    }
    assert_eq!(site.placed().await, [("a.log".into(), 0..LENGTH)]);
}

#[tokio::test]
async fn a_backup_that_version_15_has_recorded_is_not_read_when_it_is_refreshed() {
    let site = Site::new(&["a.log"], true).await;
    site.make("a.log.0", lines("b"));
    site.placed().await;
    let mut map = site.map().await;
    let original = map.files.values().next().unwrap().samples.clone();
    let backup = map.files.values_mut().last().unwrap();
    (backup.usage, backup.samples, backup.anchors) = (Usage::CopyOf(LENGTH), original, Vec::new());
    map.streams.truncate(1);
    map.revision += 1;
    site.set.catalog.as_ref().unwrap().propose(&map).await.unwrap();
    ["a.log", "a.log.0"].into_iter().for_each(|it| site.write(it, &lines("ac")));
    site.make_idle("a.log.0");
    assert_eq!(site.placed().await, [("a.log".into(), 0..2 * LENGTH)]);
}

#[tokio::test]
async fn a_file_that_has_aged_out_excuses_none_that_was_compressed_from_under_its_live_name() {
    let site = Site::new(&["a.log", "b.log"], true).await;
    site.make("a.log.1", line('b'));
    site.make_idle("a.log.1");
    site.make("c.log", line('c'));
    site.placed().await;
    fs::remove_file(site.path("a.log.1")).unwrap();
    site.make("a.log.2.xz", "other bytes");
    site.make("next", line('d'));
    site.rename("next", "a.log");
    let (catalog, mut map) = (site.set.catalog.as_ref().unwrap(), site.map().await);
    // The rotated file was read to its end.
    for extent in map.streams.iter_mut().filter_map(|it| it.extents.last_mut()) {
        if let Some(file) =
            map.files.get_mut(&extent.file.unwrap()).filter(|it| it.name == "a.log.1")
        {
            (extent.end, file.usage) = (Some(LENGTH), Usage::ReadUntil(LENGTH));
        }
    }
    catalog.propose(&FileMap { revision: map.revision + 1, ..map }).await.unwrap();
    site.placed().await;
    assert_eq!(site.losses().await, 1);
}

#[tokio::test]
async fn the_order_in_which_a_folder_was_copied_is_no_sign_of_a_truncation() {
    let mut site = Site::new(&["a.log"], true).await;
    let _earlier = std::mem::replace(&mut site.folder, tempfile::tempdir().unwrap());
    for (name, trace) in [("a.log", 'c'), ("a.log.1", 'b'), ("a.log.2", 'a')] {
        site.make(name, line(trace));
    }
    assert_eq!(site.start().await.unwrap(), [["a.log.2", "a.log.1", "a.log"]]);
}

#[tokio::test]
async fn the_map_keeps_a_bounded_number_of_extents_that_are_not_needed() {
    let (mut site, maps) = (Site::new(&["a.log"], true).await, Arc::new(Maps::default()));
    let mut map = site.map().await;
    let (open, extents) = (map.streams[0].extents[0], &mut map.streams[0].extents);
    *extents = Vec::from_iter((0..10_000).map(|it| Extent {
        offset: it * FileMap::STRIDE,
        end: Some(0),
        ..open
    }));
    extents[9_999].end = None;
    let progress =
        vec![StreamState { needed_from: 9_999 * FileMap::STRIDE, ..StreamState::default() }];
    site.set.catalog = Some(maps);
    let query = Query { revision: map.revision, map: Some(PackedMap::of(&map)), progress };
    let followed = collector(&site).follow(&[StreamId(0)], query).await.unwrap();
    let Followed::Revised(_, next, _) = followed else { panic!("{followed:?}") };
    assert_eq!(next.unpack().unwrap().streams[0].extents.len(), 8_192);
}

/// So a slow store is no outage of the streams, and a collector that is paused meanwhile changes nothing.
#[tokio::test(start_paused = true)]
async fn a_collector_proposes_a_revision_without_a_request_to_the_store() {
    let mut site = Site::new(&["a.log"], true).await;
    let (maps, started) = (site.set.catalog.take().unwrap(), tokio::time::Instant::now());
    site.set.catalog = Some(Arc::new(SlowMaps(maps.clone())));
    let map = maps.newest(0).await.unwrap().unwrap();
    site.make_idle("a.log");
    site.make("b.log", line('b'));
    site.set.naming = Naming::of_pattern("*.log").unwrap();
    let query =
        Query { revision: map.revision, map: Some(PackedMap::of(&map)), progress: Vec::new() };
    let followed = collector(&site).follow(&[StreamId(0)], query).await.unwrap();
    let Followed::Revised(_, next, _) = followed else { panic!("{followed:?}") };
    assert_eq!(next.unpack().unwrap().streams[0].extents.len(), 2);
    assert_eq!(maps.newest(0).await.unwrap(), Some(map));
    assert!(started.elapsed() < Duration::from_secs(2));
}

#[test]
fn a_new_store_has_one_stream_for_all_links_to_a_file() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("web.log"), LINE).unwrap();
    symlink("web.log", folder.path().join("current.log")).unwrap();
    fs::hard_link(folder.path().join("web.log"), folder.path().join("web-1.log")).unwrap();
    assert_eq!(Files::list(folder.path(), &Naming::default()).unwrap(), ["web.log"]);
}

/// Version 15 had no anchors. It kept the end of the first line instead, and the files that had left in a list of their own.
#[tokio::test]
async fn a_map_of_version_15_knows_a_copy_and_a_file_that_has_left() {
    let site = Site::with_line(&["a.log"], true, &lines("ab")).await;
    site.rename("a.log", "a.log.1");
    site.make("a.log", lines("cd"));
    site.placed().await;
    let mut map = FileMap { compressed: None, ..site.map().await };
    for file in map.files.values_mut() {
        (file.first_span, file.anchors) = (file.anchors.first().cloned(), Vec::new());
    }
    let left = map.files.pop_first().unwrap().1;
    map.departed.push(KnownFile { name: String::new(), inode: None, ..left });
    map.streams[0].extents.remove(0);
    map.revision += 1;
    site.set.catalog.as_ref().unwrap().propose(&map).await.unwrap();
    site.make("a.log.2", lines("ab"));
    site.make("a.log.1", lines("cde"));
    site.write("a.log", &line('f'));
    assert_eq!(
        site.placed().await,
        [("a.log.1".into(), 0..3 * LENGTH), ("a.log".into(), 0..LENGTH)]
    );
}
