//! Copies of the spans that an exporter's backend has refused. Retention need not keep their windows.

use etg_core::{Tenant, WindowId};
use etg_span::Format;
use object_store::ObjectMeta;
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::content::Content;
use crate::envelope::Envelope;
use crate::names::SET_ASIDE;
use crate::{ExporterName, Share, Store, StoreError};

/// One object of such spans. Its content is a file of OTLP records in protobuf, with one span in each record. Its
/// header has each trace's ID, number of spans and tenant. Its name is `SPANS-CHECKSUM-SHARE`, and without the last it belongs to the whole.
/// If it has early pieces, `-FIRST-LAST` follows with their windows.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, derive_more::Display)]
#[display("{name}")]
pub struct SetAside {
    name: Path,
    /// How many spans it holds.
    pub spans: u64,
    /// The first and the last window of the [early pieces](etg_core::SentEarly) among them.
    pub pieces: Option<(WindowId, WindowId)>,
}

impl SetAside {
    /// The object of `exporter` with this `file_name`, and the number of the share that has stored it.
    pub fn parse(exporter: &ExporterName, file_name: &str) -> Option<(Self, u32)> {
        let mut fields = file_name.split('-');
        let (spans, owner) =
            (fields.next()?.parse().ok()?, fields.nth(1).unwrap_or("1").parse().ok()?);
        let mut window = || fields.next()?.parse().ok().map(WindowId);
        let name = exporter.folder().join(SET_ASIDE).join(file_name);
        Some((Self { name, spans, pieces: window().zip(window()) }, owner))
    }

    /// Its name within the exporter's folder of such objects.
    pub fn file_name(&self) -> &str {
        self.name.filename().expect("it has one")
    }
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

/// What the header says about one [`CopiedTrace`]. The release of version 14 takes a third field for damage. No trace of such a
/// store has a tenant, so none is written there.
#[derive(Serialize, Deserialize)]
struct Entry(String, usize, #[serde(default, skip_serializing_if = "Tenant::is_none")] Tenant);

impl Store {
    /// What one `share` of `exporter` has set aside, or has inherited, each with its size in bytes.
    pub async fn list_set_aside(
        &self,
        exporter: &ExporterName,
        share: Share,
    ) -> Result<Vec<(SetAside, u64)>, StoreError> {
        let parse = |found: &ObjectMeta| {
            let (object, owner) = SetAside::parse(exporter, found.location.filename()?)?;
            share.inherits_from(owner).then_some((object, found.size))
        };
        let folder = exporter.folder().join(SET_ASIDE);
        let listing = self.objects.list_with_delimiter(Some(&folder)).await?;
        Ok(listing.objects.iter().filter_map(parse).collect())
    }

    /// Stores `traces` for `exporter`. Together they should have a few megabytes at most. `pieces` is as
    /// [`SetAside::pieces`]. Returns the object, and its size in bytes.
    pub async fn write_set_aside(
        &self,
        exporter: &ExporterName,
        share: Share,
        traces: &[CopiedTrace],
        pieces: Option<(WindowId, WindowId)>,
    ) -> Result<(SetAside, u64), StoreError> {
        let entry = |it: &CopiedTrace| Entry(it.id.clone(), it.spans.len(), it.tenant.clone());
        let header = Vec::from_iter(traces.iter().map(entry));
        let mut content = Content::default();
        for span in traces.iter().flat_map(|it| &it.spans) {
            content.push(&(span.len() as u32).to_be_bytes());
            content.push(span);
        }
        let (object, spans) =
            (Envelope::new(&header, content), header.iter().map(|it| it.1 as u64).sum());
        let windows = pieces.map(|(first, last)| format!("-{}-{}", first.0, last.0));
        let (checksum, windows) = (object.checksum(), windows.unwrap_or_default());
        let name = format!("{spans}-{checksum:016x}-{}{windows}", share.number());
        let name = exporter.folder().join(SET_ASIDE).join(name);
        self.create(&name, &object).await?;
        Ok((SetAside { name, spans, pieces }, object.bytes().len() as u64))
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The release of version 14 deletes an object whose header it cannot read.
    #[tokio::test]
    async fn traces_without_a_tenant_have_the_header_of_version_14() {
        let (store, exporter) = (Store::in_memory(), ExporterName::Otlp("a".into()));
        let header_for = async |tenant: &[u8]| {
            let trace =
                CopiedTrace { id: "b".into(), tenant: Tenant::named(tenant), spans: vec![vec![1]] };
            let object = store.write_set_aside(&exporter, Share::WHOLE, &[trace], None).await;
            let (object, _) = object.unwrap();
            let read = store.read_set_aside(&object).await.unwrap().unwrap();
            assert_eq!(read[0].tenant, Tenant::named(tenant));
            store.get_intact(&object.name).await.unwrap().unwrap().header::<serde_json::Value>()
        };
        assert_eq!(header_for(b"").await, Some(serde_json::json!([["b", 1]])));
        assert_eq!(header_for(b"dev").await, Some(serde_json::json!([["b", 1, "dev"]])));
    }
}
