//! However a stream is written and read in pieces, the same cursors and spans come out.

use std::fs;
use std::io::Write;

use etg_core::line::LINE_BYTES_MAX;
use etg_core::{Block, BlockIndex, Cursor, Rules, StreamId};
use etg_source::{BlockReader, Folder, LoadedBlock, ReadError, Streams};
use proptest::collection::vec;
use proptest::prelude::*;

struct Rig {
    dir: tempfile::TempDir,
    folder: Folder,
    reader: BlockReader,
}

fn empty(start: Cursor) -> LoadedBlock {
    LoadedBlock::new(BlockIndex::new(start))
}

impl Rig {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::new(dir.path(), &["a.log".into()], true);
        Self { dir, folder, reader: BlockReader::new(Rules::new(&[])) }
    }

    fn append(&self, name: &str, bytes: &[u8]) {
        let file = fs::File::options().create(true).append(true).open(self.dir.path().join(name));
        file.unwrap().write_all(bytes).unwrap();
    }

    /// Scans until it has caught up, and reads each block again to see that it ends the same.
    fn scan(&mut self, mut start: Cursor, bytes_max: usize) -> Result<Cursor, ReadError> {
        let stream = self.folder.open(StreamId(0))?;
        loop {
            let mut loaded = empty(start);
            let caught_up = stream.scan(&mut self.reader, &mut loaded, bytes_max, None)?.caught_up;
            let block = Block { turn: 0, start, end: *loaded.index.end() };
            stream.read_up_to(&mut self.reader, &mut empty(start), &block, true)?;
            start = block.end;
            if caught_up {
                break;
            }
        }
        Ok(start)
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
        let mut whole = Rig::new();
        whole.append("a.log", &bytes);
        whole.append("a.log.done", b"");
        let expected = whole.scan(Cursor::default(), usize::MAX).unwrap();
        let count = lines.len() - usize::from(lines.last().is_some_and(Vec::is_empty));
        prop_assert_eq!(expected.position.0, count as u64);

        let mut cuts: Vec<_> = cuts.iter().map(|cut| cut.index(bytes.len() + 1)).collect();
        cuts.extend([0, bytes.len()]);
        cuts.sort();
        let (mut rig, mut cursor) = (Rig::new(), Cursor::default());
        for piece in cuts.windows(2) {
            rig.append("a.log", &bytes[piece[0]..piece[1]]);
            cursor = rig.scan(cursor, bytes_max).unwrap();
        }
        rig.append("a.log.done", b"");
        prop_assert_eq!(rig.scan(cursor, bytes_max).unwrap(), expected);
    }
}

#[test]
fn a_changed_stream_is_noticed() {
    let mut rig = Rig::new();
    rig.append("a.log", b"a|1|||||||\n");
    rig.append("a.log.done", b"");
    let end = rig.scan(Cursor::default(), 100).unwrap();
    let mut scan_of = |bytes: &str| {
        fs::write(rig.dir.path().join("a.log"), bytes).unwrap();
        rig.scan(end, 100)
    };
    assert!(matches!(scan_of("a|1"), Err(ReadError::Shrunk)));
    assert!(matches!(scan_of("a|2|||||||\n"), Err(ReadError::Replaced)));
    assert!(matches!(scan_of("a|1|||||||\n\n"), Err(ReadError::GrownAfterEnd)));
}

#[test]
fn no_name_leads_out_of_the_folder() {
    let dir = tempfile::tempdir().unwrap();
    let (streams, private) = (dir.path().join("streams"), dir.path().join("private.log"));
    fs::create_dir(&streams).unwrap();
    fs::write(&private, "").unwrap();
    for name in ["../private.log".into(), private.display().to_string()] {
        assert!(Folder::new(&streams, &[name], false).open(StreamId(0)).is_err());
    }
}
