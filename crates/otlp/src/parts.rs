//! An item split into its context and its span, each still encoded.

use std::borrow::Cow;

use etg_span::Format;
use etg_span::otlp::json::Reader;
use etg_span::otlp::protobuf::{self, Fields, Value};
use etg_span::otlp::{Item, Level};

use crate::schema;

/// A span as a store has it.
#[derive(Clone, Copy, Debug)]
pub struct StoredSpan<'a> {
    /// The fields of its request, resource and scope, if they are kept apart from it.
    pub context: Option<[&'a [u8]; 3]>,
    /// The span itself if there is such a context, and otherwise a whole item.
    pub bytes: &'a [u8],
}

impl<'a> StoredSpan<'a> {
    /// A whole item.
    pub fn item(bytes: &'a [u8]) -> Self {
        Self { context: None, bytes }
    }

    /// The address and the length of each part of its context. That compares large contexts without reading them.
    pub fn context_identity(&self) -> Option<[(usize, usize); 3]> {
        Some(self.context?.map(|fields| (fields.as_ptr().addr(), fields.len())))
    }

    pub(crate) fn shares_context_with(&self, other: &Self) -> bool {
        self.context.is_some() && self.context_identity() == other.context_identity()
    }
}

/// The encoded fields of an item's request, resource and scope, and its span, as in an [`Item`].
#[derive(Debug, Default)]
pub struct Parts<'a> {
    pub context: [Cow<'a, [u8]>; 3],
    pub span: Cow<'a, [u8]>,
}

type Conversion = fn(&schema::Message, &[u8]) -> Vec<u8>;

impl<'a> Parts<'a> {
    pub fn of(format: Format, StoredSpan { context, bytes }: StoredSpan<'a>) -> Option<Self> {
        let (context, span) = match context {
            Some(context) => (context, bytes),
            None => Item::parse(format, bytes, None).map(|it| (it.context, it.span))?,
        };
        let mut context = context.map(Cow::from);
        let scope = &mut context[Level::Scope as usize];
        if format == Format::OtlpJson
            && let Some(renamed) = with_current_scope_key(scope)
        {
            *scope = renamed.into();
        }
        Some(Self { context, span: span.into() })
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

/// Renames the key under which old versions of OTLP JSON have the scope, if `members` has it. Items
/// hold such spans in `scopeSpans`, where no reader would look for the old key.
pub fn with_current_scope_key(members: &[u8]) -> Option<Vec<u8>> {
    memchr::memmem::find(members, br#""instrumentation"#)?;
    let (object, mut old_key) = ([b"{", members, b"}"].concat(), None);
    Reader::new(&object).object(|reader, key, start| {
        if matches!(&*key.unescaped(), b"instrumentationLibrary" | b"instrumentation_library") {
            old_key = Some(start..reader.offset());
        }
        reader.skip()
    })?;
    let old_key = old_key?;
    Some(
        [&object[1..old_key.start], br#""scope":"#, &object[old_key.end..object.len() - 1]]
            .concat(),
    )
}
