//! However a stream is written and read in pieces, the same cursors and spans come out.

use std::fs;
use std::io::Write;
use std::ops::ControlFlow;

use etg_core::{Counts, IndexRequest};
use etg_source::{
    BlockReader, Change, Files, ReaderLimits, Source, SourceError, Stop, check_cursor,
};
use etg_span::line::LINE_BYTES_MAX;
use etg_span::{Format, Rules};
use etg_stream::{Cursor, Interval, StreamId};
use futures::FutureExt;
use proptest::collection::vec;
use proptest::prelude::*;

const STREAM: StreamId = StreamId(0);

struct Rig {
    dir: tempfile::TempDir,
    reader: BlockReader,
}

impl Rig {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let files = Box::new(Files::new(dir.path(), &["a.log".into()], true));
        let limits = ReaderLimits { readers: 1, cached_bytes: 0, open_bytes: 0 };
        Self { dir, reader: BlockReader::new(files, Format::Lines, etg_span::Secret::NONE, limits) }
    }

    fn append(&self, name: &str, bytes: &[u8]) {
        let file = fs::File::options().create(true).append(true).open(self.dir.path().join(name));
        file.unwrap().write_all(bytes).unwrap();
    }

    /// Indexes up to the file's end, and each block a second time to see that it comes out the same.
    #[tokio::main(flavor = "current_thread")]
    async fn index(
        &self,
        (mut from, mut totals): (Cursor, Counts),
        bytes_max: usize,
    ) -> (Cursor, Counts) {
        let until = self.reader.source().ends(&[STREAM]).await.unwrap().ends.remove(0).unwrap();
        loop {
            let interval = Interval { stream: STREAM, from, until };
            let (request, mut new) =
                (IndexRequest { interval, bytes_max, error_bytes_max: 1 << 20, turn: 0 }, None);
            let take = |_, block: Result<_, _>| {
                new = Some(block.unwrap());
                ControlFlow::Continue(())
            };
            self.reader.index(&[request], &Rules::new(&[]), take).await;
            let etg_source::NewBlock { cached, stop, .. } = new.unwrap();
            assert_eq!(self.reader.index_again(cached.block).await.unwrap().index, cached.index);
            from = cached.block.end;
            totals += cached.block.counts;
            if stop == Stop::IntervalEnd {
                return (from, totals);
            }
        }
    }
}

fn lines() -> impl Strategy<Value = Vec<u8>> {
    let long = |bytes| [&b"a|1|||||||error=1&"[..], &vec![b'x'; bytes - 18]].concat();
    prop_oneof![
        8 => "[0-9a-f]{1,3}\\|[0-9]{1,3}\\|{7}(error=1)?".prop_map(String::into_bytes),
        4 => "[a|]{0,3}".prop_map(String::into_bytes),
        1 => prop::sample::select(&[0, 1, 300_000][..]).prop_map(move |n| long(LINE_BYTES_MAX + n)),
    ]
}

proptest! {
    #[test]
    fn pieces_do_not_matter(
        lines in vec(lines(), 0..12),
        cuts in vec(any::<prop::sample::Index>(), 0..4),
        bytes_max in 20_000..400_000usize,
    ) {
        let bytes = lines.join(&b'\n');
        let whole = Rig::new();
        whole.append("a.log", &bytes);
        whole.append("a.log.done", b"");
        let expected = whole.index(Default::default(), usize::MAX);
        let count = lines.len() - usize::from(lines.last().is_some_and(Vec::is_empty));
        prop_assert_eq!(expected.1.positions, count as u64);

        let mut cuts: Vec<_> = cuts.iter().map(|cut| cut.index(bytes.len() + 1)).collect();
        cuts.extend([0, bytes.len()]);
        cuts.sort();
        let (rig, mut cursor) = (Rig::new(), Default::default());
        for piece in cuts.windows(2) {
            rig.append("a.log", &bytes[piece[0]..piece[1]]);
            cursor = rig.index(cursor, bytes_max);
        }
        rig.append("a.log.done", b"");
        prop_assert_eq!(rig.index(cursor, bytes_max), expected);
    }
}

/// A Kafka batch of 32 kB can unpack to a billion of them, and is unpacked anew for each block.
#[tokio::test]
async fn a_million_empty_lines_make_one_block_with_a_small_index() {
    const LINES: usize = 1_000_000;
    let rig = Rig::new();
    rig.append("a.log", &vec![b'\n'; LINES]);
    let until = rig.reader.source().ends(&[STREAM]).await.unwrap().ends.remove(0).unwrap();
    let interval = Interval { stream: STREAM, from: Cursor::default(), until };
    let request =
        IndexRequest { interval, bytes_max: 2 * LINES, error_bytes_max: 1 << 20, turn: 0 };
    let mut first = None;
    let take = |_, block: Result<etg_source::NewBlock, _>| {
        first = Some(block.unwrap().cached);
        ControlFlow::Continue(())
    };
    rig.reader.index(&[request], &Rules::new(&[]), take).await;
    let first = first.unwrap();
    let (lines, bytes) = (first.block.counts.positions, first.index.bytes());
    assert!(bytes < LINES / 100, "each empty line is indexed: {lines} take {bytes} bytes");
    assert_eq!(lines, LINES as u64);
}

#[test]
fn a_changed_stream_is_noticed() {
    let rig = Rig::new();
    rig.append("a.log", b"a|1|||||||\n");
    rig.append("a.log.done", b"");
    let end = rig.index(Default::default(), 100).0;
    let check = |bytes: &str| {
        fs::write(rig.dir.path().join("a.log"), bytes).unwrap();
        check_cursor(rig.reader.source(), STREAM, end).now_or_never().unwrap()
    };
    assert!(matches!(check("a|1"), Err(SourceError::Changed(Change::Shrunk))));
    assert!(matches!(check("a|2|||||||\n"), Err(SourceError::Changed(Change::Replaced))));
    assert!(matches!(check("a|1|||||||\n\n"), Err(SourceError::Changed(Change::GrownAfterEnd))));
}

#[test]
fn a_copy_that_was_never_longer_is_not_said_to_have_shrunk() {
    let (fresh, lagging) = (Rig::new(), Rig::new());
    fresh.append("a.log", b"a|1|||||||\n");
    lagging.append("a.log", b"a|1");
    let end = fresh.index(Default::default(), 100).0;
    let checked = check_cursor(lagging.reader.source(), STREAM, end).now_or_never().unwrap();
    assert_eq!(checked, Err(Change::Short.into()));
}

#[test]
fn no_name_leads_out_of_the_folder() {
    let dir = tempfile::tempdir().unwrap();
    let (streams, private) = (dir.path().join("streams"), dir.path().join("private.log"));
    fs::create_dir(&streams).unwrap();
    fs::write(&private, "").unwrap();
    for name in ["../private.log".into(), private.display().to_string()] {
        let files = Files::new(&streams, &[name], false);
        assert!(files.ends(&[STREAM]).now_or_never().unwrap().unwrap().ends[0].is_err());
        assert!(check_cursor(&files, STREAM, Cursor::default()).now_or_never().unwrap().is_err());
    }
}
