//! Reads some spans of one block.

use etg_index::{Entry, EntryKind, PendingFrame};
use etg_source::{BlockReader, CachedBlock, Change, Purpose, SourceError, WantedSpans};
use etg_span::Format;

/// A span that was read from a block.
pub struct ReadSpan<'a> {
    /// The number of its line or record in the block.
    pub line: u32,
    /// Its entry in the index. Copies of an OTLP span have the same.
    pub entry: Entry,
    /// The fields around an OTLP span, as in [`etg_span::otlp::Item::context`].
    pub context: [&'a [u8]; 3],
    /// False only if those are the same as for the span before it.
    pub has_new_context: bool,
    /// The `Span` message, or the line without its newline.
    pub bytes: &'a [u8],
}

/// All entries of `block` in order, each as its line and its number.
pub(crate) fn entries_of(block: &CachedBlock) -> impl Iterator<Item = (u32, usize)> {
    let of_line = |line| block.index.entries_in(&(line..line + 1)).map(move |it| (line, it));
    (0..block.block.counts.positions as u32).flat_map(of_line)
}

/// Shows `visit` the spans among the `found` entries of `block`. Those are in order, each as its line and its number.
pub(crate) async fn for_each_span(
    reader: &BlockReader,
    block: &CachedBlock,
    found: &[(u32, usize)],
    mut visit: impl FnMut(ReadSpan) + Send,
) -> Result<(), SourceError> {
    let by_line = Vec::from_iter(found.chunk_by(|&a, &b| block.opens_together(a, b)));
    let lines = Vec::from_iter(by_line.iter().map(|it| it[0].0));
    if reader.format() == Format::Lines {
        for &(line, number) in found {
            let (mut text, entry) = (Vec::new(), block.index.entry(number));
            reader.copy_lines(block, &[line], &mut text).await?;
            text.pop();
            visit(ReadSpan {
                line,
                entry,
                context: [&[]; 3],
                has_new_context: false,
                bytes: &text,
            });
        }
        return Ok(());
    }
    // Whoever reads every record of a block goes on with the next.
    let is_all = lines.len() as u64 == block.block.counts.positions;
    let (mut done, purpose) = (0, if is_all { Purpose::Owned } else { Purpose::Look });
    while done < lines.len() {
        let rest = &found[found.partition_point(|it| *it < by_line[done][0])..];
        let wanted = WantedSpans { found: rest, purpose };
        let (records, _) =
            reader.open_records(block, &lines[done..], wanted, &mut std::iter::empty()).await?;
        for record in records {
            let (line, mut context, mut has_new_context) =
                (lines[done], <[std::borrow::Cow<[u8]>; 3]>::default(), true);
            let first = block.index.entries_in(&(line..line + 1)).start;
            let wanted = by_line[done]
                .iter()
                .map(|&(_, number)| (number - first, block.index.entry(number)));
            for frame in record.frames(wanted) {
                match frame.ok_or(Change::Replaced)? {
                    PendingFrame::Context(level, fields) => {
                        (context[level as usize], has_new_context) = (fields, true)
                    }
                    PendingFrame::Entry(entry, bytes) if entry.hash.kind() == EntryKind::Span => {
                        let (context, has_new_context) = (
                            context.each_ref().map(|it| &it[..]),
                            std::mem::take(&mut has_new_context),
                        );
                        visit(ReadSpan { line, entry, context, has_new_context, bytes });
                    }
                    PendingFrame::Entry(..) => {}
                }
            }
            done += 1;
        }
    }
    Ok(())
}
