//! Lists of attributes in which most values are constant and a few vary.
//!
//! Spans of one operation repeat nearly all of their bytes, and differ in a port, a user or an ID.
//! That decides how well real spans compress. It also makes them cheap to generate: neighbouring
//! constants are encoded once, when the list is built, and are then copied as one piece.

use fastrand::Rng;

use super::encode::{Encoder, Owner, Value};
use crate::random::{derive, popular, scatter};

/// A value that differs between the spans of an operation, or between the instances of a service.
#[derive(Clone, Copy)]
pub enum Variable {
    /// A number below this bound, drawn anew each time.
    Below(u32),
    /// The port of a connection from a pool, so that some repeat.
    Port,
    /// The buyer's ID, which is the same throughout a request.
    User,
    /// The ID of the event on sale, the same throughout a request. A few are very popular.
    Event,
    /// So many hex digits, up to 64, which are the same wherever they appear in one list.
    Hex(usize),
    /// A UUID, which is the same throughout a request or an instance.
    Uuid,
    /// One of these texts, which is the same throughout a request or an instance.
    OneOf(&'static [&'static str]),
}

/// What the variables of a list are drawn from.
pub struct Draw {
    /// The seed of the request or the instance.
    pub shared_seed: u64,
    /// For values that are not shared.
    pub rng: Rng,
}

enum Piece {
    Encoded(Vec<u8>),
    Text { key: &'static str, prefix: String, variable: Variable },
    Integer { key: &'static str, variable: Variable },
}

/// A template for the attributes of a span, an event or a resource.
pub struct Attributes {
    encoder: &'static dyn Encoder,
    owner: Owner,
    pieces: Vec<Piece>,
}

impl Attributes {
    pub fn new(encoder: &'static dyn Encoder, owner: Owner) -> Self {
        Self { encoder, owner, pieces: Vec::new() }
    }

    pub fn constant(&mut self, key: &str, value: Value<'_>) -> &mut Self {
        let mut encoded = Vec::new();
        self.encoder.attribute(self.owner, key, value, &mut encoded);
        match self.pieces.last_mut() {
            Some(Piece::Encoded(earlier)) => earlier.extend(encoded),
            _ => self.pieces.push(Piece::Encoded(encoded)),
        }
        self
    }

    pub fn text(&mut self, key: &str, text: &str) -> &mut Self {
        self.constant(key, Value::Text(text))
    }

    pub fn integer(&mut self, key: &str, integer: u64) -> &mut Self {
        self.constant(key, Value::Integer(integer))
    }

    /// Adds a string that consists of `prefix` and then the variable.
    pub fn varying_text(&mut self, key: &'static str, prefix: &str, end: Variable) -> &mut Self {
        self.pieces.push(Piece::Text { key, prefix: prefix.into(), variable: end });
        self
    }

    /// Adds an integer. The variable must be one of the numeric ones.
    pub fn varying_integer(&mut self, key: &'static str, variable: Variable) -> &mut Self {
        self.pieces.push(Piece::Integer { key, variable });
        self
    }

    /// Appends the encoded attributes. `text` is scratch space, passed in to save allocations.
    pub fn write(&self, draw: &mut Draw, text: &mut String, out: &mut Vec<u8>) {
        for piece in &self.pieces {
            match piece {
                Piece::Encoded(encoded) => out.extend_from_slice(encoded),
                Piece::Text { key, prefix, variable } => {
                    text.clone_from(prefix);
                    draw.append(*variable, text);
                    self.encoder.attribute(self.owner, key, Value::Text(text), out);
                }
                Piece::Integer { key, variable } => {
                    let value = Value::Integer(draw.number(*variable));
                    self.encoder.attribute(self.owner, key, value, out);
                }
            }
        }
    }
}

impl Draw {
    fn number(&mut self, variable: Variable) -> u64 {
        match variable {
            Variable::Below(bound) => self.rng.u32(..bound).into(),
            Variable::Port => 32_768 + scatter(self.rng.u64(..200)) % 28_000,
            Variable::User => 10_000_000 + self.shared_seed % 90_000_000,
            Variable::Event => 40_000 + popular(&mut Rng::with_seed(self.shared_seed), 900) as u64,
            Variable::Hex(_) | Variable::Uuid | Variable::OneOf(_) => {
                unreachable!("only numeric variables are used as integers")
            }
        }
    }

    fn append(&mut self, variable: Variable, text: &mut String) {
        match variable {
            Variable::Hex(digits) => {
                // From the middle, so that a short value is no prefix of a long one or of the UUID.
                text.push_str(&self.shared_hex().as_str()[32 - digits / 2..][..digits])
            }
            Variable::Uuid => {
                let hex = self.shared_hex();
                let hex = hex.as_str();
                let groups = [&hex[..8], "-", &hex[8..12], "-4", &hex[13..16], "-a", &hex[17..20]];
                text.extend(groups.into_iter().chain(["-", &hex[52..]]));
            }
            Variable::OneOf(texts) => text.push_str(texts[self.shared_seed as usize % texts.len()]),
            _ => text.push_str(itoa::Buffer::new().format(self.number(variable))),
        }
    }

    fn shared_hex(&self) -> const_hex::Buffer<32> {
        let words = [1, 2, 3, 4].map(|key| derive(!self.shared_seed, key).to_le_bytes());
        let mut hex = const_hex::Buffer::new();
        hex.format_slice(words.as_flattened());
        hex
    }
}
