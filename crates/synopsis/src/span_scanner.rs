//! The evidence of spans that were pulled one by one, in either encoding of OTLP.

use etg_policy::{Context, Evidence, Policies, Scanner};
use etg_span::Format;
use etg_span::otlp::write_item;

/// Gives the [`Evidence`] of single spans. It reads a resource and a scope once for all the spans that follow.
#[derive(Debug)]
pub struct SpanScanner<'a> {
    policies: &'a Policies,
    format: Format,
    context: Context,
}

/// The request in protobuf that has just this `span` in JSON, within this `context`.
fn from_json(context: [&[u8]; 3], span: &[u8]) -> Vec<u8> {
    let mut item = Vec::new();
    write_item(Format::OtlpJson, context, span, |bytes| item.extend_from_slice(bytes));
    etg_otlp::request_from_record(&item).unwrap_or_default()
}

impl<'a> SpanScanner<'a> {
    /// A scanner of spans in `format`.
    pub fn new(policies: &'a Policies, format: Format) -> Self {
        Self { policies, format, context: Context::default() }
    }

    /// Takes the fields around the spans that follow.
    pub fn enter(&mut self, context @ [_, resource, scope]: [&[u8]; 3]) {
        let request = (self.format == Format::OtlpJson).then(|| from_json(context, b"{}"));
        let mut scanner = Scanner::new(self.policies);
        if let Some(request) = &request {
            scanner.request(request, |_, _, _| ());
        } else {
            scanner.resource(resource);
            scanner.scope(scope);
        }
        self.context = scanner.context();
    }

    /// The trace ID and the evidence of `span`, unless it is invalid.
    #[inline]
    pub fn span(&self, span: &[u8]) -> Option<([u8; 16], Evidence)> {
        if self.format != Format::OtlpJson {
            return Scanner::within(self.policies, &self.context).span(span);
        }
        let request = from_json([&[]; 3], span);
        let span = etg_span::otlp::Level::ALL
            .into_iter()
            .try_fold(&request[..], |it, level| level.children(it).next());
        Scanner::within(self.policies, &self.context).span(span?)
    }
}

/// The value of the attribute `key` among the other fields of a `resource` in this `format`. See [`etg_policy::resource_text`].
pub fn resource_text(format: Format, resource: &[u8], key: &str) -> Option<Vec<u8>> {
    if format != Format::OtlpJson {
        return etg_policy::resource_text(resource, key);
    }
    let request = from_json([&[], resource, &[]], b"{}");
    etg_policy::resource_text(etg_span::otlp::Level::Request.children(&request).next()?, key)
}
