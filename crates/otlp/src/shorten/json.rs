//! Shortens a request in JSON. White space is dropped. Only the nesting is checked here, and indexing the result checks the rest.

use std::io::{self, BufRead};

use super::limits::{BYTES_MAX, ValueLimits, end_cut_text, ensure, peek, take};

/// The most objects and lists around a value. No request with more can be indexed.
const DEPTH_MAX: usize = 100;

pub fn shorten(mut input: impl BufRead, limits: ValueLimits) -> io::Result<Vec<u8>> {
    // This passes a byte-order mark.
    while peek(&mut input)? >= 0x80 {
        input.consume(1);
    }
    let mut shortener = Shortener { input, limits, out: Vec::new() };
    shortener.value(b"", 0)?;
    let has_more = shortener.next_token().is_ok();
    ensure(!has_more).map(|()| shortener.out)
}

struct Shortener<R> {
    input: R,
    limits: ValueLimits,
    out: Vec<u8>,
}

impl<R: BufRead> Shortener<R> {
    /// Skips white space, and returns the byte after it.
    fn next_token(&mut self) -> io::Result<u8> {
        while peek(&mut self.input)?.is_ascii_whitespace() {
            self.input.consume(1);
        }
        peek(&mut self.input)
    }

    /// Copies the next token, which must be this `byte`.
    fn copy(&mut self, byte: u8) -> io::Result<()> {
        ensure(self.next_token()? == byte && self.out.len() <= BYTES_MAX)?;
        self.input.consume(1);
        self.out.push(byte);
        Ok(())
    }

    /// Copies the value of the member with this `key`.
    fn value(&mut self, key: &[u8], depth: usize) -> io::Result<()> {
        ensure(depth <= DEPTH_MAX)?;
        match self.next_token()? {
            b'"' => self.string(key),
            b'[' => {
                self.sequence(*b"[]", self.limits.list_elements(key), |it| it.value(b"", depth + 1))
            }
            b'{' => self.sequence(*b"{}", usize::MAX, |it| {
                let start = it.out.len();
                it.string(b"")?;
                let key = it.out[start + 1..it.out.len() - 1].to_vec();
                it.copy(b':')?;
                it.value(&key, depth + 1)
            }),
            _ => {
                while let byte @ (b'+' | b'-' | b'.' | b'0'..=b'9' | b'E' | b'a'..=b'z') =
                    peek(&mut self.input)?
                {
                    self.copy(byte)?;
                }
                Ok(())
            }
        }
    }

    /// Copies a list or an object with its first `kept` elements.
    fn sequence(
        &mut self,
        [open, close]: [u8; 2],
        kept: usize,
        mut element: impl FnMut(&mut Self) -> io::Result<()>,
    ) -> io::Result<()> {
        self.copy(open)?;
        let mut count = 0;
        while self.next_token()? != close {
            let start = self.out.len();
            if count > 0 {
                self.copy(b',')?;
            }
            element(self)?;
            count += 1;
            if count > kept {
                self.out.truncate(start);
            }
        }
        self.copy(close)
    }

    /// Copies the string of the member with this `key`. An escape counts as one byte, so that base64 is cut between its groups.
    fn string(&mut self, key: &[u8]) -> io::Result<()> {
        self.copy(b'"')?;
        let (mut limit, mut length) = (self.limits.text_bytes(key), 0_usize);
        loop {
            let buffer = self.input.fill_buf()?;
            let plain = memchr::memchr2(b'"', b'\\', buffer).unwrap_or(buffer.len());
            self.out.extend_from_slice(&buffer[..plain.min(limit.saturating_sub(length))]);
            self.input.consume(plain);
            length += plain;
            ensure(self.out.len() <= BYTES_MAX)?;
            match peek(&mut self.input)? {
                b'"' => break,
                b'\\' => {
                    let mut escape = [take(&mut self.input)?, take(&mut self.input)?, 0, 0, 0, 0];
                    let bytes = if escape[1] == b'u' { 6 } else { 2 };
                    for digit in &mut escape[2..bytes] {
                        *digit = take(&mut self.input)?;
                    }
                    if length < limit {
                        self.out.extend_from_slice(&escape[..bytes]);
                        // The first half of a surrogate pair needs its second.
                        if matches!(
                            escape[2..4],
                            [b'd' | b'D', b'8' | b'9' | b'a' | b'b' | b'A' | b'B']
                        ) {
                            limit = limit.max(length + 2);
                        }
                    }
                    length += 1;
                }
                _ => {}
            }
        }
        if length > limit {
            end_cut_text(key, length as u64, &mut self.out);
        }
        self.copy(b'"')
    }
}
