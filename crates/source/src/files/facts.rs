//! Examines files, and remembers the findings for as long as each file stays as it is.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::File;
use std::io::{self, BufReader, Read, Seek};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use etg_core::{Inode, Sample};
use etg_span::Format;
use flate2::read::GzDecoder;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::anchors::{First, first_record, first_span, last_record};
use super::content::{
    LENGTH_ZEROS_MAX, SEARCHED_BYTES_MAX, ZEROS_MIN, hole_bytes, read, sample, skip_zeros,
    text_length,
};
use super::listing::{Entry, IDLE_MIN, Listing, changing};
use super::long_end::{last_long_record, searched_part};
use super::naming::is_compressed;
use crate::stream_file::tail;

/// The first span is sought in so many bytes, and then in more. A file whose first span lies deeper has no anchor.
const SEARCHED_BYTES: [u64; 3] = [16 << 10, 256 << 10, SEARCHED_BYTES_MAX];
/// The same for the last line or record.
const SEARCHED_END_BYTES: [u64; 2] = [32 << 10, 1 << 20];
/// A longer one is sought in so many, which are never in memory at once.
const SEARCHED_END_BYTES_MAX: u64 = 33 << 20;
/// No more than this is uncompressed of a file's start, which may be a hole.
const UNCOMPRESSED_BYTES_MAX: u64 = 64 << 20;
/// A file can change within one tick of the file system's clock. So its times show a change only if they were this old.
const TICK_MAX: Duration = Duration::from_secs(1);
const GZIP_MAGIC: [u8; 3] = [0x1f, 0x8b, 8];
/// A file whose checksums are remembered has no more of them.
const CHECKED_MAX: usize = 4_096;

/// What the bytes of a file say about it.
#[derive(Clone, Debug, Default)]
pub struct Facts {
    /// Its length. In text, zeros at the end do not count, as they are yet to be filled.
    pub length: u64,
    /// How many zeros it begins with, if those are a hole.
    pub hole: u64,
    /// Where its first line or record begins, behind any hole.
    pub start: u64,
    /// Before that, it has the rest of a protobuf record.
    pub is_cut: bool,
    /// Its hole ends within a line or record. That of a freed start nearly always does, and that of a truncation seldom.
    pub is_freed_within_record: bool,
    /// It begins with just one newline, which may be the last of the file before it.
    pub begins_with_newline: bool,
    /// It is JSON, and lacks more than a newline at its end. That is known along with `end`.
    pub is_torn: bool,
    /// It has a span, or else some whole line or record that is not empty.
    pub has_content: bool,
    /// The anchor of its first span.
    pub first_span: Option<Sample>,
    /// Its length, or without an anchor the end of its whole lines or records. What follows those may become its first span.
    pub settled: u64,
    /// Its first bytes from `start` up to `settled`, and its last.
    pub head: Option<Sample>,
    pub tail: Option<Sample>,
    /// How it ends, if that was asked for and could be told.
    pub end: Option<End>,
    /// Set if it begins as gzip does. `first_span` and `hole` are then those of its content, if that was asked for.
    pub gzip: Option<Gzip>,
    /// Other programs' files need not be readable.
    pub is_unreadable: bool,
}

#[derive(Clone, Debug)]
pub struct End {
    /// Where its last whole line or record ends.
    pub whole: u64,
    /// The anchor of that, if it has a span.
    pub last_span: Option<Sample>,
}

#[derive(Clone, Copy, Debug)]
pub struct Gzip {
    /// The length of its content modulo 2³², as its last bytes state it.
    pub length: u32,
    /// All its content was read, and has no whole line or record that is not empty.
    pub is_blank: bool,
}

/// A file as one look has found it.
#[derive(Clone, Debug)]
pub struct Seen {
    /// The name that counts.
    pub entry: Entry,
    /// The other links to it.
    pub aliases: Vec<String>,
    pub facts: Arc<Facts>,
    /// For how long it has not been written to, and for how long this node has known it to have any bytes.
    pub idle: Duration,
    pub age: Duration,
}

impl Seen {
    pub fn is_idle(&self) -> bool {
        self.idle >= IDLE_MIN
    }

    pub fn is_compressed(&self) -> bool {
        self.facts.gzip.is_some() || is_compressed(&self.entry.name)
    }

    pub fn ends_whole(&self) -> bool {
        self.facts.end.as_ref().is_some_and(|it| it.whole == self.facts.length)
    }
}

/// Whether a file has the bytes of a sample.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    Same,
    Other,
    InHole,
    BeyondEnd,
}

/// What else is wanted of a file than how it begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Wanted {
    /// How it ends. That is skipped while the file is busy, unless `even_if_busy` is set.
    pub end: bool,
    pub even_if_busy: bool,
    /// How its content begins, if it is compressed.
    pub content: bool,
}

pub struct Examiner {
    format: Format,
    memos: BTreeMap<(Inode, u64), Memo>,
}

struct Memo {
    /// The length and the times with which it was listed, since when, and since when it has had any bytes.
    state: (u64, SystemTime, SystemTime),
    written_at: Instant,
    filled_at: Instant,
    /// Whether `facts` and `checked` hold for as long as the state does.
    is_lasting: bool,
    /// Whether its end and its content were examined.
    has: (bool, bool),
    facts: Arc<Facts>,
    checked: HashMap<Sample, bool>,
}

impl Examiner {
    pub fn new(format: Format) -> Self {
        Self { format, memos: BTreeMap::new() }
    }

    pub fn forget_all_but(&mut self, listing: &Listing) {
        let listed = BTreeSet::from_iter(listing.entries.values().map(Entry::key));
        self.memos.retain(|key, _| listed.contains(key));
    }

    /// Looks into the file of `entry`, which also has the `aliases`.
    pub fn examine(
        &mut self,
        entry: &Entry,
        aliases: Vec<String>,
        wanted: Wanted,
    ) -> io::Result<Seen> {
        let (now, state) = (Instant::now(), (entry.length, entry.modified, entry.changed));
        let earlier = self.memos.get(&entry.key());
        let unwritten = earlier.filter(|it| (it.state.0, it.state.1) == (state.0, state.1));
        let written_at = unwritten.map_or(now, |it| it.written_at);
        let filled_at = earlier.filter(|it| it.facts.length > 0).map_or(now, |it| it.filled_at);
        let idle = entry.idle_time().max(now - written_at);
        let has = (wanted.end && (wanted.even_if_busy || idle >= IDLE_MIN), wanted.content);
        let suffices = |it: &&Memo| it.has.0 >= has.0 && it.has.1 >= has.1;
        if !earlier.filter(suffices).is_some_and(|it| it.is_lasting && it.state == state) {
            let was_settled = entry.changed.elapsed().is_ok_and(|it| it > TICK_MAX);
            let text = earlier.filter(|it| it.state.0 == entry.length).map(|it| it.facts.length);
            let facts = match entry.open() {
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                    Facts { length: entry.length, is_unreadable: true, ..Facts::default() }
                }
                opened => {
                    let (file, size) = opened?;
                    Reading { file, size, format: self.format }.facts(text, has)?
                }
            };
            // A writer that fills a mapped file leaves its times alone.
            let is_lasting = was_settled && facts.length == entry.length && !facts.is_unreadable;
            let (facts, checked) = (Arc::new(facts), HashMap::new());
            let memo = Memo { state, written_at, filled_at, is_lasting, has, facts, checked };
            self.memos.insert(entry.key(), memo);
        }
        let facts = self.memos[&entry.key()].facts.clone();
        Ok(Seen { entry: entry.clone(), aliases, facts, idle, age: now - filled_at })
    }

    /// Whether the file that was just `seen` has each of the `samples`.
    pub fn check(&mut self, seen: &Seen, samples: &[Sample]) -> io::Result<Vec<Finding>> {
        let checked = &mut self.memos.get_mut(&seen.entry.key()).expect("it was seen").checked;
        if checked.len() > CHECKED_MAX {
            checked.clear();
        }
        let (mut file, mut findings) = (None, Vec::new());
        for wanted in samples {
            let is_beyond = wanted.bytes.end > seen.facts.length;
            if !is_beyond && !checked.contains_key(wanted) {
                let file = match &mut file {
                    Some(file) => file,
                    unopened => unopened.insert(seen.entry.open()?.0),
                };
                // The file has been truncated since its facts were taken.
                let found = sample(file, wanted.bytes.clone())?.ok_or_else(changing)?;
                checked.insert(wanted.clone(), found == *wanted);
            }
            findings.push(match is_beyond {
                true => Finding::BeyondEnd,
                false if checked[wanted] => Finding::Same,
                false if wanted.bytes.start < seen.facts.hole => Finding::InHole,
                false => Finding::Other,
            });
        }
        Ok(findings)
    }
}

/// An open file, and its length.
struct Reading {
    file: File,
    size: u64,
    format: Format,
}

impl Reading {
    /// Its text had an `earlier` length when the file had the same size.
    fn facts(&self, earlier: Option<u64>, (end, content): (bool, bool)) -> io::Result<Facts> {
        let Self { ref file, size, format } = *self;
        let first = read(file, 0..ZEROS_MIN)?;
        if first.starts_with(&GZIP_MAGIC) {
            return self.gzip(content);
        }
        let length =
            if format == Format::OtlpProto { size } else { text_length(file, size, earlier)? };
        let hole = match first.iter().take_while(|&&it| it == 0).count() as u64 {
            _ if length == 0 => 0,
            ZEROS_MIN => hole_bytes(file)?.unwrap_or(0),
            zeros => self.hole_of(zeros),
        };
        let mut facts =
            beginning(hole, format, |bytes| read(file, bytes.start..bytes.end.min(length)))?;
        facts.length = length;
        facts.settled = facts.settled.min(length);
        let last = Some(tail(facts.start, length)).filter(|it| !it.is_empty());
        facts.tail = last.map(|it| sample(file, it)?.ok_or_else(changing)).transpose()?;
        if end {
            facts.end = self.end(facts.start..length)?;
            facts.is_torn = format == Format::OtlpJson
                && !read(file, length.saturating_sub(2)..length)?.trim_ascii_end().ends_with(b"}");
        }
        // It may have been truncated and filled again between two of these reads.
        match &facts.first_span {
            Some(anchor) if sample(file, anchor.bytes.clone())?.as_ref() != Some(anchor) => {
                Err(changing())
            }
            _ => Ok(facts),
        }
    }

    /// How many of the `zeros` at its start are a hole. A few may be the length of a protobuf record.
    fn hole_of(&self, zeros: u64) -> u64 {
        if self.format == Format::OtlpProto && zeros < ZEROS_MIN { 0 } else { zeros }
    }

    fn end(&self, bytes: Range<u64>) -> io::Result<Option<End>> {
        let Self { ref file, format, .. } = *self;
        let start_of_last = |searched| bytes.end.saturating_sub(searched).max(bytes.start);
        let end_with = |record: &[u8], start, whole| {
            let last_span = match first_span(record, format) {
                First::Span(anchor) => Some(sample_of(record, start, anchor)),
                _ => None,
            };
            Some(End { whole, last_span })
        };
        for from in SEARCHED_END_BYTES.map(start_of_last) {
            let last = read(file, from..bytes.end)?;
            if let Some((record, whole)) = last_record(&last, format, from == bytes.start) {
                let start = from + record.start as u64;
                return Ok(end_with(&last[record], start, from + whole as u64));
            }
        }
        let from = start_of_last(SEARCHED_END_BYTES_MAX);
        let found = last_long_record(file, from..bytes.end, format, from == bytes.start)?;
        let Some((record, whole)) = found else { return Ok(None) };
        Ok(end_with(&searched_part(file, record.clone())?, record.start, whole))
    }

    fn gzip(&self, with_content: bool) -> io::Result<Facts> {
        let stated = read(&self.file, self.size.saturating_sub(4)..self.size)?;
        let length = stated.first_chunk().map_or(0, |it| u32::from_le_bytes(*it));
        let (mut facts, mut is_blank) = (Facts::default(), false);
        if with_content {
            (&self.file).rewind()?;
            let content = GzDecoder::new(&self.file).take(UNCOMPRESSED_BYTES_MAX);
            let (mut content, mut text) = (BufReader::new(content), Vec::new());
            // A file that is unfinished or damaged tells as much as it has.
            let zeros = skip_zeros(&mut content).unwrap_or(0);
            facts = beginning(self.hole_of(zeros), self.format, |bytes| {
                let missing = bytes.end.saturating_sub(zeros + text.len() as u64);
                _ = (&mut content).take(missing).read_to_end(&mut text);
                Ok([&vec![0; (zeros - bytes.start) as usize], &text[..]].concat())
            })?;
            is_blank = !facts.has_content && zeros + text.len() as u64 == u64::from(length);
        }
        Ok(Facts { length: self.size, gzip: Some(Gzip { length, is_blank }), ..facts })
    }
}

/// How a file with this `hole` begins, of which `read` gives as many bytes as there are.
fn beginning(
    hole: u64,
    format: Format,
    mut read: impl FnMut(Range<u64>) -> io::Result<Vec<u8>>,
) -> io::Result<Facts> {
    let is_binary = format == Format::OtlpProto;
    // The last zeros may belong to the length of a record.
    let from = if is_binary { hole.saturating_sub(LENGTH_ZEROS_MAX) } else { hole };
    let mut facts = Facts::default();
    for searched in SEARCHED_BYTES {
        let bytes = read(from..from + searched)?;
        let mut found = (0, first_span(&bytes, format));
        if is_binary && (hole > 0 || !matches!(found.1, First::Span(_))) {
            match first_record(&bytes) {
                Some(start) => found = (start, first_span(&bytes[start..], format)),
                None if hole > 0 => found = (0, First::Unfinished(0)),
                None => {}
            }
        }
        let (start, rest) = (from + found.0 as u64, &bytes[found.0..]);
        let (is_all, is_last) = ((bytes.len() as u64) < searched, searched == SEARCHED_BYTES_MAX);
        let (first_span, settled) = match found.1 {
            First::Span(anchor) => (Some(sample_of(rest, start, anchor)), u64::MAX),
            First::Unfinished(whole) if is_all => (None, start + whole as u64),
            _ => (None, u64::MAX),
        };
        let whole = &rest[..(settled - start).min(rest.len() as u64) as usize];
        // A hole may end within a line.
        let cut = memchr::memchr(b'\n', whole).filter(|_| hole > 0 && !is_binary);
        let lines = &whole[cut.unwrap_or(0)..];
        let head_bytes = whole.len().min(Sample::BYTES_MAX as usize);
        let begins_whole = match format {
            Format::OtlpProto => start <= hole,
            Format::OtlpJson => rest.starts_with(b"{\""),
            Format::Lines => {
                rest.starts_with(b"\n\n")
                    || first_span.as_ref().is_some_and(|it| it.bytes.start == start)
            }
        };
        facts = Facts {
            hole,
            is_freed_within_record: hole > 0 && !begins_whole,
            start,
            is_cut: start > hole,
            begins_with_newline: !is_binary
                && rest.starts_with(b"\n")
                && !rest.starts_with(b"\n\n"),
            has_content: !is_all
                || first_span.is_some()
                || lines.iter().any(|it| !b"\0\r\n".contains(it)),
            head: (head_bytes > 0).then(|| sample_of(rest, start, 0..head_bytes)),
            first_span,
            settled,
            ..Facts::default()
        };
        if facts.first_span.is_some() || is_all || is_last {
            break;
        }
    }
    Ok(facts)
}

/// The sample of a `range` of `bytes`, which begin at this byte of their file.
fn sample_of(bytes: &[u8], start: u64, range: Range<usize>) -> Sample {
    let checksum = xxh3_64(&bytes[range.clone()]);
    Sample { bytes: start + range.start as u64..start + range.end as u64, checksum }
}
