//! Fills the reply to a pull with as many spans as it has room for.
//!
//! A reply is made of pieces: lines, or the [`Frame`]s of OTLP records. One record may hold more than fits a
//! reply, and so may one piece. So the pieces of each line or record count as one run of bytes, and a pull can
//! resume at any byte of such a run. A piece is split only if it is the first in its reply and still does not fit.

use std::ops::Range;
use std::time::Duration;

use etg_core::ConnectionId;
use etg_index::{EntryKind, Filter, Frame};
use etg_rpc::protocol::{Place, Pull, Spans};
use etg_source::{BlockReader, CachedBlock, Change, SourceError, Upcoming, WantedSpans};
use etg_span::Format;
use etg_span::line::LINE_BYTES_MAX;
use tokio::time::Instant;

/// After this long a reply fetches no further records, and is sent as it is. A call that runs out of its time instead
/// is made again from its beginning, and so would never end.
const FETCHING_TIME_MAX: Duration = Duration::from_secs(1);

/// The reply so far.
pub struct Reply<'a> {
    pull: &'a Pull,
    filter: &'a Filter,
    /// It takes no further piece that would bring it over this size.
    bytes_max: usize,
    pieces: Vec<u8>,
    /// The size of `pieces`, once all that was admitted is in it.
    bytes: usize,
    places: Vec<Place>,
    /// The line or record of the last piece that was looked at, and the length of its run so far.
    run: (Option<Place>, u64),
    pub resume: Option<(Place, u64)>,
    started: Instant,
}

impl<'a> Reply<'a> {
    /// An empty reply to `pull`, from a collector that would rather not send over `bytes_max`.
    pub fn new(pull: &'a Pull, filter: &'a Filter, bytes_max: usize) -> Self {
        let (pieces, bytes, places, run, resume) = Default::default();
        Self {
            pull,
            filter,
            bytes_max: bytes_max.min(pull.bytes_max),
            pieces,
            bytes,
            places,
            run,
            resume,
            started: Instant::now(),
        }
    }

    /// Adds the wanted spans of slice number `slice`, or sets [`Self::resume`] where it runs out of
    /// room or of time. Returns whether that took a fetch. After an error the reply is as it was.
    pub async fn add(
        &mut self,
        slice: usize,
        cached: &CachedBlock,
        reader: &BlockReader,
        later: Upcoming<'_>,
    ) -> Result<bool, SourceError> {
        let (bytes, places) = (self.bytes, self.places.len());
        let (index, lines) = (&cached.index, &self.pull.slices[slice].lines);
        let added = if reader.format() == Format::Lines {
            // More than this cannot fit, however short the lines, even if the caller has the first already.
            let found = Vec::from_iter(index.find(lines, self.filter).take(self.bytes_max + 2));
            self.add_lines(slice as u32, &found, cached, reader).await
        } else {
            let found = index.find_in_records(lines, self.filter, self.pull.shard);
            self.reserve(found.len(), cached, self.pull.slices.len() - slice);
            self.add_records(slice as u32, &found, cached, reader, later).await
        };
        added.inspect_err(|_| {
            self.pieces.truncate(bytes);
            self.places.truncate(places);
            (self.bytes, self.resume) = (bytes, None);
        })
    }

    /// Makes room for so many `spans` of `cached`, and for as many of each of the `slices_left`, which include that one. A buffer that
    /// doubles its way up to megabytes is copied several times, mostly to pages that the kernel must first clear.
    fn reserve(&mut self, spans: usize, cached: &CachedBlock, slices_left: usize) {
        /// The resource of a wanted span is often sent for it alone, and is about twice as large.
        const CONTEXT_FACTOR: u64 = 3;
        let counts = cached.block.counts;
        let bytes =
            spans.saturating_mul((CONTEXT_FACTOR * counts.bytes / counts.spans.max(1)) as _);
        if self.pieces.capacity() - self.pieces.len() < bytes {
            let room = self.bytes_max.saturating_sub(self.pieces.len());
            self.pieces.reserve_exact(bytes.saturating_mul(slices_left).min(room));
        }
    }

    /// Which bytes of the next piece, which has so many and lies at `place`, go into the reply. If the reply
    /// ends before the piece does, this sets [`Self::resume`].
    #[inline]
    fn admit(&mut self, place: Place, bytes: usize) -> Range<usize> {
        let before = if self.run.0 == Some(place) { self.run.1 } else { 0 };
        self.run = (Some(place), before + bytes as u64);
        let is_first = place == Place { slice: 0, line: self.pull.slices[0].lines.start };
        let received = if is_first { self.pull.skip_bytes.saturating_sub(before) } else { 0 };
        if received >= bytes as u64 {
            return 0..0;
        } else if self.bytes > 0 && self.bytes + bytes > self.bytes_max {
            self.resume = Some((place, before));
            return 0..0;
        }
        let fragment_bytes_max = self.bytes_max.max(LINE_BYTES_MAX).min(self.pull.bytes_max.max(1));
        let admitted = received as usize..bytes.min(received as usize + fragment_bytes_max);
        self.bytes += admitted.len();
        self.places.extend((admitted.end == bytes).then_some(place));
        if admitted.len() < bytes {
            self.resume = Some((place, before + admitted.end as u64));
        }
        admitted
    }

    async fn add_lines(
        &mut self,
        slice: u32,
        found: &[(u32, usize)],
        cached: &CachedBlock,
        reader: &BlockReader,
    ) -> Result<bool, SourceError> {
        let (index, mut lines, mut fragment) = (&cached.index, Vec::new(), None);
        for &(line, _) in found {
            let bytes = index.bytes_of(line).len() + usize::from(index.lacks_newline(line));
            let admitted = self.admit(Place { slice, line }, bytes);
            lines.extend((!admitted.is_empty()).then_some(line));
            fragment = Some(admitted).filter(|it| (1..bytes).contains(&it.len()));
            if self.resume.is_some() {
                break;
            }
        }
        let has_fetched = reader.copy_lines(cached, &lines, &mut self.pieces).await?;
        if let Some(fragment) = fragment {
            self.pieces = self.pieces[fragment].to_vec();
        }
        Ok(has_fetched)
    }

    async fn add_records(
        &mut self,
        slice: u32,
        found: &[(u32, usize)],
        cached: &CachedBlock,
        reader: &BlockReader,
        later: Upcoming<'_>,
    ) -> Result<bool, SourceError> {
        let entry = |number: usize| cached.index.entry(number);
        let has_span = |found: &&[(u32, usize)]| {
            found.iter().any(|it| entry(it.1).hash.kind() == EntryKind::Span)
        };
        let all = found;
        let by_record = || all.chunk_by(|&a, &b| cached.opens_together(a, b));
        let to_open = Vec::from_iter(by_record().filter(has_span).map(|found| found[0].0));
        let (mut to_open, mut opened, mut has_fetched) =
            (&to_open[..], Vec::new().into_iter(), false);
        for found in by_record() {
            let place = Place { slice, line: found[0].0 };
            if !has_span(&found) {
                found.iter().all(|it| self.add_frame(place, Frame::Entry(entry(it.1), &[])));
            } else {
                if opened.len() == 0 {
                    if has_fetched && self.started.elapsed() > FETCHING_TIME_MAX {
                        self.resume = Some((place, 0));
                        break;
                    }
                    let rest = &all[all.partition_point(|it| *it < found[0])..];
                    let wanted = WantedSpans { found: rest, purpose: self.pull.purpose };
                    let (records, is_fetched) =
                        reader.open_records(cached, to_open, wanted, later).await?;
                    (to_open, has_fetched) = (&to_open[records.len()..], has_fetched | is_fetched);
                    opened = records.into_iter();
                }
                let record = opened.next().expect("at least one was opened");
                let connection = cached.connection_of(place.line);
                if connection != ConnectionId::UNKNOWN
                    && !self.add_frame(place, Frame::Connection(connection))
                {
                    break;
                }
                let first = cached.index.entries_in(&(place.line..place.line + 1)).start;
                for frame in
                    record.frames(found.iter().map(|&(_, number)| (number - first, entry(number))))
                {
                    if !self.add_frame(place, frame.ok_or(Change::Replaced)?.frame()) {
                        break;
                    }
                }
            }
            if self.resume.is_some() {
                break;
            }
        }
        Ok(has_fetched)
    }

    /// Returns whether the reply can take more.
    #[inline]
    fn add_frame(&mut self, place: Place, frame: Frame) -> bool {
        let (admitted, mut at) = (self.admit(place, frame.encoded_bytes()), 0);
        frame.encode(|bytes| {
            let within = |offset: usize| offset.saturating_sub(at).min(bytes.len());
            self.pieces.extend_from_slice(&bytes[within(admitted.start)..within(admitted.end)]);
            at += bytes.len();
        });
        self.resume.is_none()
    }

    pub fn finish(self) -> Spans {
        Spans { pieces: self.pieces.into(), places: self.places, resume: self.resume }
    }
}
