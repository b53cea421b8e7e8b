//! An item split into its context and its span, each still encoded.

use std::borrow::Cow;

use etg_core::Format;
use etg_core::otlp::protobuf::{self, Fields, Value};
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

    /// Appends encoded fields to the `Resource` of an item in protobuf. All other bytes stay as they
    /// are, so that unknown fields survive.
    pub fn with_resource_fields(mut self, addition: &[u8]) -> Self {
        /// The number of the field `resource` in `ResourceSpans`.
        const RESOURCE: u32 = 1;
        let context = &mut self.context[Level::Resource as usize];
        let (mut resource, mut others, mut fields) = (Vec::new(), Vec::new(), Fields(context));
        let mut unread = fields.0;
        while let Some(field) = fields.read() {
            match field {
                (RESOURCE, Value::Bytes(bytes)) => resource.extend_from_slice(bytes),
                _ => others.extend_from_slice(&unread[..unread.len() - fields.0.len()]),
            }
            unread = fields.0;
        }
        let mut header = Vec::new();
        protobuf::put_header(RESOURCE, resource.len() + addition.len(), &mut header);
        *context = [&header, &resource, addition, &others, unread].concat().into();
        self
    }

    pub fn convert(&self, context: Conversion, span: Conversion) -> Self {
        let of_level = |level| context(schema::of_level(level), &self.context[level as usize]);
        let span = span(&schema::SPAN, &self.span).into();
        Self { context: Level::ALL.map(of_level).map(Cow::from), span }
    }
}
