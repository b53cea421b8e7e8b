//! Shortens a request in protobuf. Fields that are not cut keep their bytes and their order, unknown ones too.

use std::io::{self, BufRead, Read, Take};

use etg_span::otlp::Level;
use etg_span::otlp::protobuf::read_varint;
use prost::encoding::encode_varint;

use super::limits::{BYTES_MAX, ValueLimits, end_cut_text, ensure, take};
use crate::schema::{DEPTH_MAX, Kind, Message, REQUEST};

pub fn shorten(input: Take<impl BufRead>, limits: ValueLimits) -> io::Result<Vec<u8>> {
    let mut shortener = Shortener { input, limits, out: Vec::new() };
    shortener.message(&REQUEST, 0, 0).map(|()| shortener.out)
}

/// A place in the request is told by how many of its bytes are left there.
struct Shortener<R> {
    input: Take<R>,
    limits: ValueLimits,
    out: Vec<u8>,
}

impl<R: BufRead> Shortener<R> {
    /// Copies the fields of a message, up to where so many bytes are `left`.
    fn message(&mut self, schema: &Message, left: u64, depth: usize) -> io::Result<()> {
        ensure(depth <= DEPTH_MAX)?;
        let mut counts = vec![0; schema.fields.len()];
        while self.input.limit() > left {
            let (start, tag) = (self.out.len(), self.varint()?);
            encode_varint(tag, &mut self.out);
            match tag & 7 {
                0 => encode_varint(self.varint()?, &mut self.out),
                1 => self.copy(8)?,
                5 => self.copy(4)?,
                2 => {
                    let level =
                        Level::ALL.get(depth).filter(|it| it.holds_children((tag >> 3) as u32));
                    let number = level.map_or(tag >> 3, |it| it.children_number().into());
                    let place = schema.fields.iter().position(|it| u64::from(it.0) == number);
                    let (_, key, kind) = place.map_or((0, "", Kind::Bytes), |it| schema.fields[it]);
                    self.delimited(key.as_bytes(), kind, depth)?;
                    if let Some(count) = place.map(|it| &mut counts[it]) {
                        *count += 1;
                        if *count > self.limits.list_elements(key.as_bytes()) {
                            self.out.truncate(start);
                        }
                    }
                }
                _ => ensure(false)?,
            }
            ensure(self.out.len() <= BYTES_MAX)?;
        }
        ensure(self.input.limit() == left)
    }

    /// Copies the length and the content of a field.
    fn delimited(&mut self, key: &[u8], kind: Kind, depth: usize) -> io::Result<()> {
        let (start, bytes) = (self.out.len(), self.varint()?);
        let left = self.input.limit().checked_sub(bytes).ok_or(io::ErrorKind::InvalidData)?;
        if let Kind::One(schema) | Kind::List(&Kind::One(schema)) = kind {
            self.message(schema, left, depth + 1)?;
        } else {
            let kept = bytes.min(self.limits.text_bytes(key) as u64);
            self.copy(kept)?;
            if kept < bytes {
                io::copy(&mut self.input.by_ref().take(bytes - kept), &mut io::sink())?;
                end_cut_text(key, bytes, &mut self.out);
            }
        }
        let mut length = Vec::new();
        encode_varint((self.out.len() - start) as u64, &mut length);
        self.out.splice(start..start, length);
        Ok(())
    }

    fn copy(&mut self, bytes: u64) -> io::Result<()> {
        ensure(self.out.len() as u64 + bytes <= BYTES_MAX as u64)?;
        let copied = self.input.by_ref().take(bytes).read_to_end(&mut self.out)?;
        ensure(copied as u64 == bytes)
    }

    fn varint(&mut self) -> io::Result<u64> {
        read_varint(|| take(&mut self.input))
    }
}
