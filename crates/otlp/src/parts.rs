//! An item split into its context and its span, each still encoded.

use std::borrow::Cow;

use etg_core::Format;
use etg_core::otlp::{Item, Level};

use crate::schema;

/// The encoded fields of an item's request, resource and scope, and its span, as in an [`Item`].
#[derive(Debug, Default)]
pub struct Parts<'a> {
    pub context: [Cow<'a, [u8]>; 3],
    pub span: Cow<'a, [u8]>,
}

type Conversion = fn(&schema::Message, &[u8]) -> Vec<u8>;

impl<'a> Parts<'a> {
    pub fn of(format: Format, item: &'a [u8]) -> Option<Self> {
        let Item { context, span, .. } = Item::parse(format, item, None)?;
        Some(Self { context: context.map(Cow::from), span: span.into() })
    }

    pub fn convert(&self, context: Conversion, span: Conversion) -> Self {
        let of_level = |level| context(schema::of_level(level), &self.context[level as usize]);
        let span = span(&schema::SPAN, &self.span).into();
        Self { context: Level::ALL.map(of_level).map(Cow::from), span }
    }
}
