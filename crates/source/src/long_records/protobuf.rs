//! Divides a request in protobuf. Only the tags and lengths of its fields are read.

use std::io;
use std::ops::Range;

use etg_span::otlp::Level;
use etg_span::otlp::protobuf::{put_header, read_varint};
use etg_stream::Offset;

use super::pieces::{PARTS_MAX, PIECE_BYTES, Part, Piece, Scanner, add_child, ensure};

pub fn divide(scanner: &mut Scanner, request: Range<Offset>) -> io::Result<Vec<Piece>> {
    divide_message(scanner, request, &Level::ALL)
}

/// `levels` are that of `message` and those within it.
fn divide_message(
    scanner: &mut Scanner,
    message: Range<Offset>,
    levels: &[Level],
) -> io::Result<Vec<Piece>> {
    let (mut pieces, mut others, mut start) = (Vec::new(), Vec::new(), message.start);
    while start < message.end {
        scanner.go_to(start)?;
        let tag = varint(scanner, message.end)?;
        let (number, is_delimited) = ((tag >> 3) as u32, tag & 7 == 2);
        let bytes = match tag & 7 {
            0 => varint(scanner, message.end).map(|_| 0)?,
            1 => 8,
            2 => varint(scanner, message.end)?,
            5 => 4,
            _ => u64::MAX,
        };
        let content = scanner.offset()..scanner.offset().saturating_add(bytes);
        ensure(content.end <= message.end && others.len() < PARTS_MAX)?;
        if !(is_delimited && levels[0].holds_children(number)) {
            others.push(Part::File(start..content.end));
        } else if bytes <= PIECE_BYTES || levels.len() == 1 {
            add_child(&mut pieces, start, start..content.end);
        } else {
            for piece in divide_message(scanner, content.clone(), &levels[1..])? {
                let mut header = Vec::new();
                put_header(number, piece.bytes(), &mut header);
                pieces.push(piece.within(&[Part::Header(header)], &[])?);
            }
        }
        start = content.end;
    }
    pieces.into_iter().map(|piece| piece.within(&others, &[])).collect()
}

fn varint(scanner: &mut Scanner, end: Offset) -> io::Result<u64> {
    read_varint(|| scanner.byte(end))
}
