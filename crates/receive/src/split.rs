//! Splits a request into several records, if it is larger than a record may be, expands to more, or has very many failing spans.
//!
//! A record is indexed, listed in a plan and taken into the table of traces as a whole. One with 300,000 failing traces
//! makes a plan of 7 MB, and more rows at once than a small assembler can hold, so that each is moved to a file and back many
//! times. As smaller records, the same spans are spread over as many windows as they need.
//!
//! Each piece is a request with the same resources and scopes around its spans, byte for byte. So a span is recognised as a
//! copy however its request was split, and a request of which only some pieces were stored can be retried.

use etg_span::otlp::Level;
use etg_span::otlp::protobuf::{Fields, Value, put_header};

/// A request with more failing spans is split. That is about as many as a Collector's usual batch has in all.
pub const ERRORS_MAX: usize = 8 << 10;
/// A piece ends once it has so many spans. Only a message with more is cut, and has its other fields repeated. The limit on
/// a request's expansion keeps those small.
const PIECE_SPANS: usize = 2 << 10;
/// Its spans take no more than this, unless it has just one.
const PIECE_BYTES: usize = 4 << 20;

/// Takes the parts of one piece.
type Emit<'a, E> = &'a mut dyn FnMut(&[&[u8]]) -> Result<(), E>;

/// Passes the pieces of a valid `request` to `emit`, in order. Each has fewer spans than `spans_max`, if that is given.
pub fn split<E>(request: &[u8], spans_max: Option<usize>, emit: Emit<E>) -> Result<(), E> {
    // A piece that is almost full can take another message of the full size. The rest is room for the spans' own bytes.
    let piece_spans = spans_max.map_or(PIECE_SPANS, |it| (it / 3).clamp(1, PIECE_SPANS));
    split_message(request, &Level::ALL, piece_spans, emit)
}

/// `levels` are that of `message` and those within it.
fn split_message<E>(
    message: &[u8],
    levels: &[Level],
    piece_spans: usize,
    emit: Emit<E>,
) -> Result<(), E> {
    let (level, inner) = (levels[0], &levels[1..]);
    let others = fields(message, level).filter(|(_, child)| child.is_none());
    let others = Vec::from_iter(others.flat_map(|(field, _)| field).copied());
    let (mut parts, mut spans, mut bytes) = (vec![&others[..]], 0, 0);
    for (field, child) in fields(message, level) {
        let Some(child) = child else { continue };
        let count = count_spans(child, inner);
        let is_cut = count > piece_spans || field.len() > PIECE_BYTES && !inner.is_empty();
        if spans > 0 && (is_cut || spans >= piece_spans || bytes + field.len() > PIECE_BYTES) {
            (spans, bytes) = (0, 0);
            emit(&std::mem::replace(&mut parts, vec![&others[..]]))?;
        }
        if is_cut {
            split_message(child, inner, piece_spans, &mut |piece| {
                let (bytes, mut header) = (piece.iter().map(|it| it.len()).sum(), Vec::new());
                put_header(level.children_number(), bytes, &mut header);
                emit(&[&[&others[..], &header], piece].concat())
            })?;
        } else if count > 0 {
            parts.push(field);
            (spans, bytes) = (spans + count, bytes + field.len());
        }
    }
    if spans > 0 { emit(&parts) } else { Ok(()) }
}

fn count_spans(message: &[u8], levels: &[Level]) -> usize {
    let Some((&level, inner)) = levels.split_first() else { return 1 };
    fields(message, level).filter_map(|(_, child)| Some(count_spans(child?, inner))).sum()
}

/// Each field of a `message` as it is encoded, and its content if it is a child.
pub fn fields(message: &[u8], level: Level) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
    let mut rest = Fields(message);
    std::iter::from_fn(move || {
        let before = rest.0;
        let child = match rest.read()? {
            (number, Value::Bytes(child)) if level.holds_children(number) => Some(child),
            _ => None,
        };
        Some((&before[..before.len() - rest.0.len()], child))
    })
}

#[cfg(test)]
mod tests {
    use etg_index::RecordIndex;
    use etg_span::{Format, Rules, Secret};

    use super::*;

    fn field(number: u32, content: &[u8]) -> Vec<u8> {
        let mut field = Vec::new();
        put_header(number, content.len(), &mut field);
        [&field, content].concat()
    }

    /// The entries of `record`, each of which has a hash of its span and of all around it.
    fn entries(record: &[u8]) -> Vec<u8> {
        let index = RecordIndex::of(Format::OtlpProto, record, &Rules::new(&[]), Secret::NONE);
        let mut encoded = Vec::new();
        index.unwrap().encode(&mut encoded);
        encoded.split_off(22)
    }

    #[test]
    fn the_pieces_have_the_same_spans_in_the_same_contexts() {
        let mut next = 0_u128;
        let mut scope = |spans: usize| {
            let span = |_| {
                next += 1;
                field(2, &field(1, &next.to_be_bytes()))
            };
            let spans = Vec::from_iter((0..spans).flat_map(span));
            field(
                2,
                &[field(1, &field(1, b"scope")), spans, field(3, &next.to_be_bytes()[8..12])]
                    .concat(),
            )
        };
        let layouts: [&[usize]; 6] =
            [&[3], &[0, 7, 9_000, 1, 2_048], &[], &[1_500], &[1_500; 4], &[5]];
        let resources = layouts.into_iter().enumerate().flat_map(|(number, scopes)| {
            let scopes = Vec::from_iter(scopes.iter().flat_map(|&spans| scope(spans)));
            field(1, &[field(1, b""), scopes, field(3, &[b'a' + number as u8])].concat())
        });
        let request = [Vec::from_iter(resources), field(9, b"unknown")].concat();
        let mut pieces = Vec::new();
        let mut take = |parts: &[&[u8]]| {
            pieces.push(entries(&parts.concat()));
            Ok::<_, ()>(())
        };
        split(&request, None, &mut take).unwrap();
        assert!(pieces.iter().all(|it| (1..2 * PIECE_SPANS * 16).contains(&it.len())));
        assert!(pieces.concat() == entries(&request));
    }
}
