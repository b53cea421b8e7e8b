//! Indexing a stream of lines, where a position holds one span at most.

use etg_span::line::{LINE_BYTES_MAX, Span};
use etg_span::{Malformed, Rules, TraceId, TraceKey, skim};
use etg_stream::Framing;
use fearless_simd::{Level, Simd, dispatch};

use super::block_index::BlockIndex;

impl BlockIndex {
    /// As [`Self::feed`].
    pub(super) fn feed_lines(&mut self, bytes: &[u8], rules: &Rules) -> usize {
        let offset = self.counts.bytes;
        let is_folding = self.folds.is_folding() && self.framing == Framing::LineStart;
        let empty_lines = if is_folding { leading_newlines(bytes) } else { 0 };
        if empty_lines > 0 {
            self.counts.empty_lines += empty_lines as u64;
            self.fold(empty_lines, empty_lines);
        }
        dispatch!(Level::new(), simd => self.push_lines(simd, &bytes[empty_lines..], rules));
        let rest = bytes.len() - (self.counts.bytes - offset) as usize;
        if rest > LINE_BYTES_MAX || self.framing == Framing::InsideLongLine {
            self.framing = Framing::InsideLongLine;
            self.counts.bytes += rest as u64;
            return bytes.len();
        }
        bytes.len() - rest
    }

    /// The full parser sees only lines that may be errors, malformed or ambiguous.
    #[inline(always)]
    fn push_lines<S: Simd>(&mut self, simd: S, bytes: &[u8], rules: &Rules) {
        let newlines = skim::newlines(simd, bytes);
        let whole_lines = &bytes[..newlines.last().map_or(0, |&end| end as usize)];
        let mut possible_errors = rules.suspects(simd, whole_lines).into_iter().peekable();
        let mut start = 0;
        for end in newlines.into_iter().map(|end| end as usize) {
            let mut is_plain = self.framing == Framing::LineStart
                && !matches!(
                    bytes[start..end],
                    [.., b' ' | b'\t'] | [.., b' ' | b'\t' | b'\r', b'\r']
                );
            while possible_errors.next_if(|&at| at < end).is_some() {
                is_plain = false;
            }
            match skim::plain_trace_id(simd, &bytes[start..], end - start) {
                Some(id) if is_plain => self.push(TraceKey::of(id, self.secret), end + 1 - start),
                _ => self.push_line(&bytes[start..end], end + 1 - start, rules),
            }
            start = end + 1;
        }
    }

    #[inline(never)]
    pub(super) fn push_line(&mut self, line: &[u8], stream_bytes: usize, rules: &Rules) {
        let span = match std::mem::take(&mut self.framing) {
            Framing::InsideLongLine => Err(Some(Malformed::TooLong)),
            _ if line.is_empty() => {
                self.counts.empty_lines += 1;
                Err(None)
            }
            _ => Span::parse(line).map_err(Some),
        };
        let key = match span {
            Ok(span) => {
                let (is_error, trimmed) = (rules.is_error(span.tags), span.tags.trim_ascii_end());
                let is_glued = span.runs_into_another(line);
                self.counts.glued_lines += u64::from(is_glued);
                if is_glued || !is_error && trimmed != span.tags && rules.is_error(trimmed) {
                    self.record_ambiguous();
                }
                if is_error {
                    self.record_error(
                        TraceId::parse(span.trace_id).expect("the line was validated"),
                    );
                }
                TraceKey::of(span.trace_id, self.secret)
            }
            Err(defect) => {
                defect.inspect(|&defect| self.record_malformed(defect));
                // A loss of power may leave zeros in place of the last lines.
                let is_glued = defect == Some(Malformed::StartTime)
                    && Span::is_torn_before_another(line)
                    || line.first() == Some(&0) && line.contains(&b'|');
                self.counts.glued_lines += u64::from(is_glued);
                if self.folds.is_folding() {
                    return self.fold(1, stream_bytes);
                }
                TraceKey::NONE
            }
        };
        self.push(key, stream_bytes);
    }

    /// Adds so many `lines` that are no spans to the last entry.
    fn fold(&mut self, lines: usize, stream_bytes: usize) {
        self.counts.positions += lines as u64;
        self.counts.bytes += stream_bytes as u64;
        let entry = self.line_ends.len() - 1;
        self.line_ends[entry] = self.counts.bytes as u32;
        self.folds.fold(entry, lines);
    }

    #[inline(always)]
    fn push(&mut self, key: TraceKey, stream_bytes: usize) {
        self.counts.positions += 1;
        self.counts.bytes += stream_bytes as u64;
        self.digest =
            (self.digest.rotate_left(7) ^ key.0 >> 32).wrapping_add(self.counts.bytes << 32);
        self.push_key(key);
        self.line_ends.push(self.counts.bytes as u32);
        self.folds.note_entry(key != TraceKey::NONE);
    }
}

/// How many newlines `bytes` begins with, rounded down to what can be compared at once.
fn leading_newlines(bytes: &[u8]) -> usize {
    const NEWLINES: [u8; 64] = [b'\n'; 64];
    bytes.as_chunks().0.iter().take_while(|&chunk| *chunk == NEWLINES).count() * NEWLINES.len()
}
