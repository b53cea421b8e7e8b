//! Copies of the spans that an exporter's backend has refused. Retention need not keep their windows.

use etg_core::Tenant;
use etg_span::Format;
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::content::Content;
use crate::envelope::Envelope;
use crate::names::SET_ASIDE;
use crate::{ExporterName, Share, Store, StoreError};

/// One object of such spans. Its content is a file of OTLP records in protobuf, with one span in each record. Its
/// header has each trace's ID, number of spans and tenant. Its name is `SPANS-CHECKSUM-SHARE`, and without the last it belongs to the whole.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, derive_more::Display)]
#[display("{name}")]
pub struct SetAside {
    name: Path,
    /// How many spans it holds.
    pub spans: u64,
}

/// Some spans of one trace.
pub struct CopiedTrace {
    /// The trace's ID.
    pub id: String,
    /// Its tenant.
    pub tenant: Tenant,
    /// Each is an OTLP request of its own.
    pub spans: Vec<Vec<u8>>,
}

/// What the header says about one [`CopiedTrace`].
#[derive(Serialize, Deserialize)]
struct Entry(String, usize, #[serde(default)] Tenant);

impl Store {
    /// What one `share` of `exporter` has set aside, or has inherited.
    pub async fn list_set_aside(
        &self,
        exporter: &ExporterName,
        share: Share,
    ) -> Result<Vec<SetAside>, StoreError> {
        let parse = |name: Path| {
            let mut fields = name.filename()?.split('-');
            let (spans, owner) =
                (fields.next()?.parse().ok()?, fields.nth(1).unwrap_or("1").parse().ok()?);
            share.inherits_from(owner).then_some(SetAside { spans, name })
        };
        let names = self.list(Some(&exporter.folder().join(SET_ASIDE))).await?;
        Ok(names.into_iter().filter_map(parse).collect())
    }

    /// Stores `traces` for `exporter`. Together they should have a few megabytes at most.
    pub async fn write_set_aside(
        &self,
        exporter: &ExporterName,
        share: Share,
        traces: &[CopiedTrace],
    ) -> Result<SetAside, StoreError> {
        let entry = |it: &CopiedTrace| Entry(it.id.clone(), it.spans.len(), it.tenant.clone());
        let header = Vec::from_iter(traces.iter().map(entry));
        let mut content = Content::default();
        for span in traces.iter().flat_map(|it| &it.spans) {
            content.push(&(span.len() as u32).to_be_bytes());
            content.push(span);
        }
        let (object, spans) =
            (Envelope::new(&header, content), header.iter().map(|it| it.1 as u64).sum());
        let name = format!("{spans}-{:016x}-{}", object.checksum(), share.number());
        let name = exporter.folder().join(SET_ASIDE).join(name);
        self.create(&name, &object).await?;
        Ok(SetAside { name, spans })
    }

    /// The traces in `object`, unless it was deleted.
    pub async fn read_set_aside(
        &self,
        object: &SetAside,
    ) -> Result<Option<Vec<CopiedTrace>>, StoreError> {
        let decode = |envelope: Envelope| {
            let (header, content) = (envelope.header::<Vec<Entry>>()?, envelope.content()?);
            let mut spans = Format::OtlpProto.items(&content).map(Vec::from);
            let take = |Entry(id, count, tenant)| CopiedTrace {
                id,
                tenant,
                spans: spans.by_ref().take(count).collect(),
            };
            Some(header.into_iter().map(take).collect())
        };
        self.get_as(&object.name, decode).await
    }

    /// Deletes `object`.
    pub async fn delete_set_aside(&self, object: &SetAside) -> Result<(), StoreError> {
        self.delete(&object.name).await
    }
}
