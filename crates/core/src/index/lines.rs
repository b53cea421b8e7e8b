//! Indexing a stream of lines, where a position holds one span at most.

use std::ops::Range;

use fearless_simd::{Level, Simd, dispatch};

use super::BlockIndex;
use crate::line::{LINE_BYTES_MAX, Span};
use crate::{Filter, Fingerprint, Framing, Malformed, Position, Positions, Rules, TraceId, skim};

impl BlockIndex {
    /// The lines at `positions` that pass `filter`, in order: each one's position, and its bytes
    /// counted from the block's start, newline included.
    pub fn matches<'a>(
        &'a self,
        positions: &Positions,
        filter: &'a Filter,
    ) -> impl Iterator<Item = (Position, Range<usize>)> + 'a {
        let lines = self.lines_at(positions);
        let fingerprints = lines.clone().zip(&self.fingerprints[lines]);
        fingerprints.filter(|&(_, &print)| filter.passes(print) && print != Fingerprint::NONE).map(
            |(line, _)| {
                let bytes = self.line_start(line) as usize..self.line_ends[line] as usize;
                (self.start.position + line as u64, bytes)
            },
        )
    }

    /// Whether `line`, read from the stream again, is still the span indexed at `position`.
    pub fn recognises(&self, position: Position, line: &[u8]) -> bool {
        let id = &line[..memchr::memchr(b'|', line).unwrap_or(0)];
        self.fingerprints[(position - self.start.position) as usize] == Fingerprint::of(id)
    }

    /// As [`Self::feed`].
    pub(super) fn feed_lines(&mut self, bytes: &[u8], rules: &Rules) -> usize {
        let offset = self.end.offset;
        dispatch!(Level::new(), simd => self.push_lines(simd, bytes, rules));
        let rest = bytes.len() - (self.end.offset - offset) as usize;
        if rest > LINE_BYTES_MAX || self.end.framing == Framing::InsideLongLine {
            self.end.framing = Framing::InsideLongLine;
            self.end.offset += rest as u64;
            return bytes.len();
        }
        bytes.len() - rest
    }

    /// The full parser sees only lines that may be errors, or malformed.
    #[inline(always)]
    fn push_lines<S: Simd>(&mut self, simd: S, bytes: &[u8], rules: &Rules) {
        let newlines = skim::newlines(simd, bytes);
        let whole_lines = &bytes[..newlines.last().map_or(0, |&end| end as usize)];
        let mut suspects = rules.suspects(simd, whole_lines).into_iter().peekable();
        let mut start = 0;
        for end in newlines.into_iter().map(|end| end as usize) {
            let mut is_plain = self.end.framing == Framing::LineStart;
            while suspects.next_if(|&at| at < end).is_some() {
                is_plain = false;
            }
            match skim::plain_trace_id(simd, &bytes[start..], end - start) {
                Some(id) if is_plain => self.push(Fingerprint::of(id), end + 1 - start),
                _ => self.push_line(&bytes[start..end], end + 1 - start, rules),
            }
            start = end + 1;
        }
    }

    #[inline(never)]
    pub(super) fn push_line(&mut self, line: &[u8], stream_bytes: usize, rules: &Rules) {
        let span = match std::mem::take(&mut self.end.framing) {
            Framing::InsideLongLine => Err(Some(Malformed::TooLong)),
            _ if line.is_empty() => Err(None),
            _ => Span::parse(line).map_err(Some),
        };
        let fingerprint = match span {
            Ok(span) => {
                if rules.is_error(span.tags) {
                    self.note_error(span.trace_id);
                }
                Fingerprint::of(span.trace_id)
            }
            Err(defect) => {
                defect.inspect(|&defect| self.note_malformed(defect));
                Fingerprint::NONE
            }
        };
        self.push(fingerprint, stream_bytes);
    }

    #[inline(always)]
    fn push(&mut self, fingerprint: Fingerprint, stream_bytes: usize) {
        self.end.position.0 += 1;
        self.end.offset += stream_bytes as u64;
        self.end.digest = (self.end.digest.rotate_left(7) ^ u64::from(fingerprint.0))
            .wrapping_add(self.end.offset << 32);
        self.fingerprints.push(fingerprint);
        self.line_ends.push((self.end.offset - self.start.offset) as u32);
    }

    fn note_error(&mut self, trace_id: &[u8]) {
        let id = TraceId::parse(trace_id).expect("the line was validated");
        self.errors.push((self.fingerprints.len() as u32, id));
        self.end.errors += 1;
    }
}
