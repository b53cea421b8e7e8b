//! How blocks from before version 15 of the store have divided a value of JSON into lines. There is no I/O here.
//!
//! A block's description counts its lines, so it can be indexed again only with the layout that it had. Those layouts judged a whole
//! value by its beginning. New blocks use [`JsonLines`](crate::json_layout::JsonLines).

use etg_span::otlp::Nesting;
use serde::de::IgnoredAny;

/// The size of a head. A value whose first line is longer is read as lines.
pub const HEAD_BYTES: usize = 64 << 10;

/// What is done with the newlines in the rest of a value.
#[derive(Clone, Copy)]
pub enum Layout {
    /// They stay.
    Plain,
    /// Those within braces become spaces.
    Indented(Nesting),
    /// For [`Delimiter::NewlineAfterLoneBrace`](crate::Delimiter::NewlineAfterLoneBrace): there were only blanks so far.
    BeforeBrace,
    /// After those, there was only a `{`.
    AfterBrace,
    /// A newline followed that, so all become spaces.
    OneLine,
}

impl Layout {
    /// For [`Delimiter::NewlineAfterJsonByHead`](crate::Delimiter::NewlineAfterJsonByHead): the layout of a value of `value_bytes` that begins with `head`.
    pub fn of(head: &[u8], value_bytes: usize) -> Self {
        let text = head.strip_prefix("\u{feff}".as_bytes()).unwrap_or(head).trim_ascii();
        match is_indented(text, head.len() < value_bytes) {
            true => Self::Indented(Nesting::default()),
            false => Self::Plain,
        }
    }

    /// Takes in the next `bytes` of the value, and turns the newlines of indented JSON into spaces.
    pub fn join_lines(&mut self, bytes: &mut [u8]) {
        for byte in bytes {
            match (&mut *self, *byte) {
                (Self::Plain, _) => return,
                (Self::Indented(nesting), b'\n') if nesting.open_braces() > 0 => *byte = b' ',
                (Self::Indented(nesting), other) => nesting.pass_byte(other),
                (Self::AfterBrace | Self::OneLine, b'\n') => (*self, *byte) = (Self::OneLine, b' '),
                (Self::OneLine, _) | (_, b' ' | b'\t' | b'\r' | b'\n') => {}
                (Self::BeforeBrace, b'{') => *self = Self::AfterBrace,
                _ => *self = Self::Plain,
            }
        }
    }
}

fn is_indented(text: &[u8], has_more: bool) -> bool {
    let Some(newline) = memchr::memchr(b'\n', text) else { return false };
    let (first_line, rest) = text.split_at(newline);
    // No request begins with a quote. This also keeps a request with a defect in one piece.
    if first_line.trim_ascii() == b"{" && rest.trim_ascii_start().starts_with(b"\"") {
        return true;
    }
    let mut documents = serde_json::Deserializer::from_slice(text).into_iter::<IgnoredAny>();
    match documents.next() {
        Some(Ok(_)) => documents.byte_offset() > newline,
        // After `[` or `:`, a long request on the next line is well-formed too, for as far as the head goes.
        Some(Err(error)) if error.is_eof() && has_more => {
            memchr::memmem::find(rest, b"\n{\"").is_none() && rest.trim_ascii().contains(&b'\n')
        }
        _ => false,
    }
}
