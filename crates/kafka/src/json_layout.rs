//! Makes one line of each JSON request in a record's value, which is seen a few bytes at a time.

/// A value whose first line is longer than this is taken to have a request on each line, so that the usual ones are not scanned. If that
/// is wrong, its lines are malformed, which marks the traces near them.
const FIRST_LINE_BYTES_MAX: usize = 4 << 10;

/// What the first bytes of a value have shown. It is indented JSON if its first line is a lone `{`.
#[derive(Clone, Copy, PartialEq)]
pub enum Layout {
    Unknown,
    AfterBrace,
    Indented,
    Plain,
    /// In place of that rule, each newline within an object is joined.
    ByBrackets(Brackets),
}

impl Layout {
    /// Takes in the next `bytes` of the value, and turns the newlines of indented JSON into spaces.
    pub fn join_lines(&mut self, bytes: &mut [u8]) {
        if let Self::ByBrackets(brackets) = self {
            return brackets.join_lines(bytes);
        }
        for byte in bytes {
            *self = match (*self, *byte) {
                (Self::Plain, _) => return,
                (Self::AfterBrace | Self::Indented, b'\n') => {
                    *byte = b' ';
                    Self::Indented
                }
                (Self::Indented, _) | (_, b' ' | b'\t' | b'\r' | b'\n') => *self,
                (Self::Unknown, b'{') => Self::AfterBrace,
                _ => Self::Plain,
            };
        }
    }
}

/// Where a value's next byte lies in its JSON.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Brackets {
    place: Place,
    depth: u32,
    seen_bytes: usize,
    has_seen_newline: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Place {
    #[default]
    LineStart,
    InObject,
    InString,
    AfterBackslash,
    /// In a line that begins with no object, or after its object.
    Outside,
}

impl Brackets {
    fn join_lines(&mut self, bytes: &mut [u8]) {
        for byte in bytes {
            if !self.has_seen_newline && self.seen_bytes > FIRST_LINE_BYTES_MAX {
                return;
            }
            self.seen_bytes += 1;
            self.has_seen_newline |= *byte == b'\n';
            match (self.place, *byte) {
                (Place::InObject, b'\n') => *byte = b' ',
                (_, other) => self.advance(other),
            }
        }
    }

    fn advance(&mut self, byte: u8) {
        (self.place, self.depth) = match (self.place, byte) {
            // No string holds a newline, so a line that ends within one is torn, and the next starts anew.
            (_, b'\n') => (Place::LineStart, 0),
            // The last three are a byte-order mark.
            (Place::LineStart, b' ' | b'\t' | b'\r' | 0xef | 0xbb | 0xbf) => return,
            (Place::LineStart | Place::InObject, b'{') => (Place::InObject, self.depth + 1),
            (Place::InObject, b'}') if self.depth > 1 => (Place::InObject, self.depth - 1),
            (Place::LineStart, _) | (Place::InObject, b'}') => (Place::Outside, 0),
            (Place::InObject, b'"') | (Place::AfterBackslash, _) => (Place::InString, self.depth),
            (Place::InString, b'\\') => (Place::AfterBackslash, self.depth),
            (Place::InString, b'"') => (Place::InObject, self.depth),
            _ => return,
        };
    }
}
