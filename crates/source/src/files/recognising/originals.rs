//! Tells which of the unknown files are copies, and of what.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;

use etg_core::{FileId, Sample};

use super::{Found, Known, Original, Other, Search};
use crate::files::facts::{Finding, Seen};
use crate::files::listing::Entry;
use crate::files::naming::in_transit;

impl Search<'_> {
    /// Tells of each of the other files whether it is a copy. Of new files with the same first span, the one that is being written
    /// is the original, or else the longest.
    pub(super) fn find_originals(
        &mut self,
        known: &BTreeMap<FileId, Known>,
        found: &mut Found,
    ) -> io::Result<()> {
        if found.others.is_empty() {
            return Ok(());
        }
        let mut anchors = BTreeMap::<_, Vec<_>>::new();
        for known in known.values() {
            let own = found.holders.get(&known.id).and_then(|it| it.seen.facts.first_span.as_ref());
            for anchor in known.file.anchors.iter().chain(own) {
                anchors.entry(anchor.checksum).or_default().push((known, anchor.bytes.start));
            }
        }
        found.others.sort_by_cached_key(|Other { seen, .. }| {
            let Entry { name, inode, .. } = &seen.entry;
            let is_copied = self.is_live(name) || in_transit(name).is_some();
            let is_related = self.naming.is_related(name);
            (
                seen.is_compressed(),
                !is_related,
                !is_copied,
                Reverse(seen.facts.length),
                inode.born_nanos,
            )
        });
        let proven = proven_copies(&anchors, &found.others);
        let mut new = BTreeMap::<u64, Seen>::new();
        for Other { seen, copy_of } in &mut found.others {
            let Some(first) = &seen.facts.first_span else { continue };
            let mut candidates = anchors.get(&first.checksum).cloned().unwrap_or_default();
            let family = self.naming.family(&seen.entry.name);
            let is_kin =
                |it: &Known| it.file.name.is_empty() || self.naming.family(&it.file.name) == family;
            candidates.sort_by_key(|(it, _)| (!is_kin(it), it.chain.is_none(), Reverse(it.id)));
            // Its first span need not be at an anchor if it lies behind a hole, or if the map is of version 15.
            let may_lack_anchor = |it: &&Known| seen.facts.hole > 0 || it.file.first_span.is_some();
            let further = known.values().filter(may_lack_anchor).filter(|it| is_kin(it));
            candidates.extend(further.map(|it| (it, first.bytes.start)));
            for (known, start) in candidates {
                let holder = found.holders.get(&known.id).map(|it| &it.seen);
                let is_at_anchor = anchors
                    .get(&first.checksum)
                    .is_some_and(|all| all.iter().any(|it| it.0.id == known.id));
                let is_piece = start != first.bytes.start;
                let is_copy = match is_piece {
                    true => {
                        seen.facts.gzip.is_some() || self.is_piece(seen, (known, holder), start)?
                    }
                    false if seen.facts.gzip.is_some() => is_at_anchor,
                    false => self.is_copy(
                        seen,
                        (known, holder),
                        (is_at_anchor, found.truncated.contains_key(&known.id)),
                        proven.get(&known.id).map_or(&[], Vec::as_slice),
                    )?,
                };
                if is_copy {
                    *copy_of = Some(Original { id: Some(known.id), seen: None, is_piece });
                    break;
                }
            }
            match new.get(&first.checksum) {
                _ if copy_of.is_some() => {}
                Some(original) if seen.facts.gzip.is_some() || self.agree(seen, original)? => {
                    *copy_of =
                        Some(Original { id: None, seen: Some(original.clone()), is_piece: false });
                }
                None if !seen.is_compressed() && self.naming.is_related(&seen.entry.name) => {
                    new.insert(first.checksum, seen.clone());
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Whether the shorter of two files ends with bytes that the longer has there, as far as holes let that be told.
    fn agree(&mut self, one: &Seen, other: &Seen) -> io::Result<bool> {
        let (shorter, longer) =
            if one.facts.length <= other.facts.length { (one, other) } else { (other, one) };
        Ok(self.examiner.check(longer, shorter.facts.tail.as_slice())? != [Finding::Other])
    }

    /// Whether `seen` has the bytes of a `known` file at the same offsets. Its first span may be known to be `at_anchor`,
    /// that file may have been `truncated`, and other files may be `proven` by an anchor to be its copies.
    fn is_copy(
        &mut self,
        seen: &Seen,
        (known, holder): (&Known, Option<&Seen>),
        (is_at_anchor, is_truncated): (bool, bool),
        proven: &[Seen],
    ) -> io::Result<bool> {
        let comparison = self.compare(seen, known)?;
        // With a reach in lines, a closed file has not grown.
        let is_longer = !self.is_timed && known.chain.is_none() && seen.facts.length > known.length;
        if comparison.has(Finding::Other) || is_longer {
            return Ok(false);
        }
        let has_anchor =
            is_at_anchor || comparison.0[..known.file.anchors.len()].contains(&Finding::Same);
        let Some(holder) = holder else {
            let has_all = comparison.is_consistent() && comparison.has(Finding::Same);
            // Other checksums are weak evidence. They must do if the copy of a truncated file has no anchor outside its hole,
            // and for a file of version 15, which may also be on its way back.
            let is_likely = match known.chain {
                _ if known.is_spanless() => false,
                Some(_) if known.file.anchors.is_empty() => has_all,
                Some(_) => has_all && self.may_be_freed_copy(seen, is_truncated, proven)?,
                None if known.file.anchors.is_empty() && !self.is_live(&seen.entry.name) => {
                    has_all && seen.facts.length == known.length
                        || !seen.is_idle()
                            && seen.facts.length < known.length
                            && comparison.has_first_span(known)
                }
                None => false,
            };
            return Ok(has_anchor || is_likely);
        };
        let mut has_span_of = |one: &Seen, other: &Seen| {
            let findings = self.examiner.check(one, other.facts.first_span.as_slice())?;
            io::Result::Ok(findings == [Finding::Same])
        };
        Ok((has_anchor || has_span_of(holder, seen)? || has_span_of(seen, holder)?)
            && self.agree(seen, holder)?)
    }

    /// Whether `seen` can be the copy of an open file whose start was freed before, and which is now gone or `truncated`. Its hole
    /// may as well be that of a truncation, and its records may merely end alike. A `proven` copy can tell, unless it is compressed.
    fn may_be_freed_copy(
        &mut self,
        seen: &Seen,
        is_truncated: bool,
        proven: &[Seen],
    ) -> io::Result<bool> {
        for copy in proven.iter().filter(|it| !it.is_compressed()) {
            if self.examiner.check(copy, seen.facts.first_span.as_slice())? == [Finding::Other] {
                return Ok(false);
            }
        }
        let lacks_copy = is_truncated && !proven.iter().any(Seen::is_compressed);
        Ok(!self.is_live(&seen.entry.name) && (seen.facts.is_freed_within_record || lacks_copy))
    }

    /// Whether `seen` has nothing but bytes of a `known` file, whose anchor at `start` is its first span.
    fn is_piece(
        &mut self,
        seen: &Seen,
        (known, holder): (&Known, Option<&Seen>),
        start: u64,
    ) -> io::Result<bool> {
        let (Some(first), Some(last)) = (&seen.facts.first_span, &seen.facts.tail) else {
            return Ok(false);
        };
        let shifted = |byte: u64| (byte + start).saturating_sub(first.bytes.start);
        let last = Sample { bytes: shifted(last.bytes.start)..shifted(last.bytes.end), ..*last };
        let Some(holder) = holder else { return Ok(last.bytes.end <= known.length) };
        Ok(matches!(self.examiner.check(holder, &[last])?[..], [Finding::Same | Finding::InHole]))
    }
}

/// For each known file, those of the `others` whose first span is at one of its `anchors`, which are listed by their checksums.
fn proven_copies(
    anchors: &BTreeMap<u64, Vec<(&Known, u64)>>,
    others: &[Other],
) -> BTreeMap<FileId, Vec<Seen>> {
    let mut proven = BTreeMap::<_, Vec<_>>::new();
    for Other { seen, .. } in others {
        let Some(first) = &seen.facts.first_span else { continue };
        let originals = anchors.get(&first.checksum).into_iter().flatten();
        for (known, _) in originals.filter(|it| it.1 == first.bytes.start) {
            proven.entry(known.id).or_default().push(seen.clone());
        }
    }
    proven
}
