//! Makes one line of each indented JSON request in a record's value. There is no I/O here.
//!
//! A value may also hold a request on each line, and any of those may be torn. A torn line looks just like the first line of an
//! indented request, and to join it with what follows would lose valid lines. So the layout is decided from the value's *head*,
//! before any of it is passed on: it is indented if it begins with well-formed JSON that has a newline in it.
//!
//! Newlines only become spaces, so no byte moves, and a value reads the same from whichever byte it is read.

use serde::de::IgnoredAny;

/// The size of a head. A value whose first line is longer is read as lines.
pub const HEAD_BYTES: usize = 64 << 10;

/// What is done with the newlines in the rest of a value.
#[derive(Clone, Copy, PartialEq)]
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

/// A place in JSON text.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Nesting {
    open_braces: u32,
    is_in_string: bool,
    is_escaped: bool,
}

impl Layout {
    /// The layout of a value of `value_bytes` that begins with `head`.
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
                (Self::Indented(nesting), b'\n') if nesting.open_braces > 0 => *byte = b' ',
                (Self::Indented(nesting), other) => nesting.pass(other),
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

impl Nesting {
    fn pass(&mut self, byte: u8) {
        match byte {
            _ if self.is_escaped => self.is_escaped = false,
            b'"' => self.is_in_string = !self.is_in_string,
            _ if self.is_in_string => self.is_escaped = byte == b'\\',
            b'{' => self.open_braces += 1,
            b'}' => self.open_braces = self.open_braces.saturating_sub(1),
            _ => {}
        }
    }
}
