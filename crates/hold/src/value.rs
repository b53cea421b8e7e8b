//! The value of an attribute, as far as the rule reads it.

use std::borrow::Cow;

/// A string as the item has it. It is copied only if JSON escaped some of it, and may not be UTF-8.
pub(crate) type Text<'a> = Cow<'a, [u8]>;

/// An attribute's value. `true` counts as that text, and other types do not matter to the rule.
#[derive(Clone, Debug)]
pub(crate) enum Value<'a> {
    Text(Text<'a>),
    Integer(i64),
    Double(f64),
}

impl<'a> Value<'a> {
    pub(crate) const TRUE: Self = Self::Text(Cow::Borrowed(b"true"));

    pub(crate) fn into_text(self) -> Option<Text<'a>> {
        match self {
            Self::Text(text) => Some(text),
            Self::Integer(_) | Self::Double(_) => None,
        }
    }

    pub(crate) fn borrowed(&self) -> etg_conventions::Value<'_> {
        match self {
            Self::Text(text) => text[..].into(),
            Self::Integer(integer) => (*integer).into(),
            Self::Double(double) => (*double).into(),
        }
    }
}
