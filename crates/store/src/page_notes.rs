//! How a page holds the [`TraceNotes`] of its traces.
//!
//! Most traces may have notes, and few of those differ. So a page has each distinct text once. They are compressed JSON
//! in the attachment of the page's object, and not in its header, which the leader reads for every part.

use std::collections::BTreeMap;
use std::sync::Arc;

use etg_core::TraceNotes;
use etg_span::TraceId;

use crate::envelope::Envelope;

/// The notes of the page that is being written: for each text, the traces that have it.
#[derive(Default)]
pub(crate) struct NotesBuffer {
    traces: BTreeMap<Arc<str>, Vec<u128>>,
    last: Option<u128>,
    bytes: usize,
}

impl NotesBuffer {
    /// Call this for every span of a trace that has the notes `json`, as the trace may go on in another page.
    pub fn add(&mut self, trace: u128, json: &Arc<str>) {
        if self.last.replace(trace) != Some(trace) {
            let traces = self.traces.entry(json.clone()).or_default();
            self.bytes += size_of_val(&trace) + if traces.is_empty() { json.len() } else { 0 };
            traces.push(trace);
        }
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The page's attachment: a list of pairs of notes and trace IDs, or nothing.
    pub fn into_attachment(self) -> Vec<u8> {
        if self.traces.is_empty() {
            return Vec::new();
        }
        let pairs = self.traces.iter().map(|(json, traces)| format!("[{json},{traces:?}]"));
        let list = format!("[{}]", Vec::from_iter(pairs).join(","));
        Envelope::of_bytes(list.as_bytes()).bytes().into()
    }
}

/// The notes of a page that is being read.
#[derive(Debug, Default)]
pub(crate) struct PageNotes(BTreeMap<u128, Arc<TraceNotes>>);

impl PageNotes {
    /// Those in the object `page`, unless they cannot be decoded.
    pub fn of(page: &Envelope) -> Option<Self> {
        let (attachment, _) = page.frames();
        if attachment.is_empty() {
            return Some(Self::default());
        }
        let pairs: Vec<(TraceNotes, Vec<u128>)> =
            Envelope::open(attachment.to_vec().into())?.json()?;
        let pairs = pairs.into_iter().map(|(notes, traces)| (Arc::new(notes), traces));
        let each = |(notes, traces): (Arc<_>, Vec<_>)| {
            traces.into_iter().map(move |trace| (trace, Arc::clone(&notes)))
        };
        Some(Self(pairs.flat_map(each).collect()))
    }

    pub fn of_trace(&self, id: TraceId) -> Option<Arc<TraceNotes>> {
        self.0.get(&id.value()).cloned()
    }
}
