//! Which traces of the output an exporter sends: those of its classes that meet its condition, each whole.
//!
//! A trace is judged by the spans with which it is output. All that comes of it afterwards *follows*: it goes where the trace
//! went, and nowhere else. That is its late records, and the new spans of a sampled trace that fails.
//!
//! Without a condition, a trace's notes say all that matters. With one, each part is read twice. The first reading finds the
//! traces that meet the condition (`matching`), so that the first span of a large trace can be sent before its last is in memory.
//! The exporter remembers the traces that it has chosen, and saves those before any checkpoint that passes them (`chosen`).

mod chosen;
mod matching;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use etg_core::{Export, TraceNotes, WindowId};
use etg_policy::SpanCondition;
use etg_span::{TraceId, TraceKey};
use etg_store::{ExporterName, Manifest, OpenPart, Section, Sections, Share, Store, StoreError};

pub use self::chosen::{Chosen, Folders};

/// The traces with an error, those without, or both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Classes {
    Error,
    Sampled,
    #[default]
    All,
}

/// What an operator has chosen for an exporter. The default is every trace.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    /// The classes of the traces when they are output.
    pub classes: Classes,
    /// Some span of each trace must meet this.
    pub condition: Option<Arc<SpanCondition>>,
    /// Whether to send the spans of held traces before those are released. That changes only when spans are sent, and not which.
    pub is_early: bool,
    /// Whether each tenant's traces go to a place of their own.
    pub names_tenants: bool,
}

/// What an exporter does with a trace or a late record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Course {
    LeftOut,
    Sent,
    /// It is an error trace of which only the spans are sent that the exporter has not had with the sampled trace.
    Continued,
}

/// What the condition says about one trace or late record. Without a condition, both are true.
#[derive(Clone, Copy)]
struct Findings {
    /// One of its spans meets the condition.
    is_met: bool,
    /// An earlier output of its trace was chosen.
    was_chosen: bool,
}

impl Selection {
    /// Whether it leaves no trace out.
    pub fn is_everything(&self) -> bool {
        self.classes == Classes::All && self.condition.is_none()
    }

    /// Tells it from other selections. It is 0 if it [is everything](Self::is_everything).
    pub fn hash(&self) -> u32 {
        let condition = self.condition.as_ref().map_or("", |it| it.policies().stored());
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(condition.as_bytes(), self.classes as u64);
        if self.is_everything() { 0 } else { hash as u32 }
    }

    /// The sections that must be read, `with_pieces` or not. Error traces may continue sampled ones.
    pub(crate) fn sections(&self, with_pieces: bool) -> Sections {
        match (self.classes, with_pieces) {
            (Classes::Error, false) => Sections::ErrorOutput,
            (Classes::Error, true) => Sections::ErrorOutputWithArriving,
            (_, false) => Sections::Output,
            (_, true) => Sections::OutputWithArriving,
        }
    }

    /// `sampled_from` is as [`SampledFrom::sent`](crate::count::SampledFrom::sent).
    fn course(
        &self,
        (section, notes): (Section, &TraceNotes),
        sampled_from: WindowId,
        Findings { is_met, was_chosen }: Findings,
    ) -> Course {
        let [has_errors, has_sampled] =
            [Classes::Sampled, Classes::Error].map(|other| self.classes != other);
        let has_had_sampled = has_sampled && notes.exported_in >= Some(sampled_from) && was_chosen;
        let is_sent = match section {
            Section::Traces | Section::Arriving | Section::Resent if has_had_sampled => {
                return Course::Continued;
            }
            Section::Traces | Section::Arriving | Section::Resent => has_errors && is_met,
            Section::Late => has_errors && was_chosen || has_had_sampled,
            Section::Sampled | Section::SampledResent => has_sampled && is_met,
            Section::SampledLate => has_sampled && was_chosen,
        };
        if is_sent { Course::Sent } else { Course::LeftOut }
    }
}

/// The selection of one share of an export, at work.
pub struct Router {
    pub selection: Selection,
    manifest: Arc<Manifest>,
    pub chosen: Arc<Chosen>,
    /// It stands for an earlier condition, and sends what that has chosen.
    pub is_recalling: bool,
}

/// The courses of the traces in one part.
#[derive(Clone)]
pub enum Courses {
    /// They follow from the notes and from this `sampled_from`.
    ByNotes(Selection, WindowId),
    /// All that are not left out, by whether each is a late record and by its ID.
    Listed(Arc<BTreeMap<(bool, TraceId), Course>>),
}

impl Courses {
    pub fn of(&self, id: TraceId, section: Section, notes: &TraceNotes) -> Course {
        match self {
            Self::ByNotes(selection, sampled_from) => {
                let findings = Findings { is_met: true, was_chosen: true };
                selection.course((section, notes), *sampled_from, findings)
            }
            Self::Listed(courses) => {
                courses.get(&(section.is_late(), id)).copied().unwrap_or(Course::LeftOut)
            }
        }
    }
}

impl Router {
    pub fn new(
        (store, manifest): (&Store, &Arc<Manifest>),
        (exporter, share): (&ExporterName, Share),
        selection: Selection,
    ) -> Self {
        let chosen = Chosen::new(store, exporter, share).into();
        Self { selection, manifest: manifest.clone(), chosen, is_recalling: false }
    }

    /// A router for output that was judged by an earlier selection, which had this [`hash`](Selection::hash). It repeats that
    /// selection's choices. The hash tells the classes if it had no condition, and otherwise the choices were saved.
    pub fn as_before(&self, hash: u32) -> Self {
        let of = |classes| Selection { classes, condition: None, ..self.selection.clone() };
        let mut plain = [Classes::Error, Classes::Sampled, Classes::All].into_iter().map(of);
        let plain = plain.find(|it| it.hash() == hash);
        Self {
            is_recalling: plain.is_none(),
            selection: plain.unwrap_or_else(|| of(Classes::All)),
            manifest: self.manifest.clone(),
            chosen: self.chosen.clone(),
        }
    }

    /// The courses in `part`, whose first page is the next again afterwards. Parts must be judged in their order, but may be
    /// judged again. Only the traces that are the share's `own` are sent.
    pub async fn judge(
        &self,
        part: &mut OpenPart,
        sampled_from: WindowId,
        is_own: impl Fn(TraceId) -> bool,
    ) -> Result<Courses, StoreError> {
        let condition = self.selection.condition.as_ref();
        if condition.is_none() && !self.is_recalling {
            return Ok(Courses::ByNotes(self.selection.clone(), sampled_from));
        }
        let mut outputs = matching::read(part, self.manifest.input, condition).await?;
        outputs.retain(|it| is_own(it.id));
        let (secret, window) = (self.manifest.secret(), part.outline().0.window);
        if self.is_recalling {
            let own = |it: &matching::Output| key(it.id.key(secret), !it.section.is_sampled());
            let chosen =
                self.chosen.find(outputs.iter().map(|it| (Some(window), own(it))).collect());
            let chosen = chosen.await?;
            outputs.retain(|it| chosen.contains(&own(it)));
        }
        let followers = outputs.iter().filter(|it| it.section.is_late() || it.notes.supersedes);
        // A late record follows the trace of its class, and an error trace can only follow a sampled one.
        let followed = |it: &matching::Output| key(it.id.key(secret), it.section == Section::Late);
        let followers = followers.map(|it| (it.notes.output_in, followed(it)));
        let earlier = self.chosen.find(followers.collect()).await?;

        let (mut courses, mut keys) = (BTreeMap::new(), BTreeSet::new());
        for output in outputs {
            let was_chosen = earlier.contains(&followed(&output));
            let matching::Output { id, section, notes, is_met } = output;
            let findings = Findings { is_met, was_chosen };
            let course = self.selection.course((section, &notes), sampled_from, findings);
            // The limit may leave one late record out and let the next pass, which then names this window.
            if course != Course::LeftOut
                && (section.is_late() || matches!(notes.export, Export::Sent(_)))
            {
                courses.insert((section.is_late(), id), course);
                keys.insert(key(id.key(secret), !section.is_sampled()));
            }
        }
        self.chosen.add(window, keys).await;
        Ok(Courses::Listed(courses.into()))
    }
}

/// The key under which the choice of a trace is remembered. Each class has its own. Otherwise an error trace that is judged again
/// would take its own choice for that of its sampled output, and be sent without those spans.
fn key(of_trace: TraceKey, is_error: bool) -> TraceKey {
    if is_error { of_trace } else { TraceKey(!of_trace.0) }
}
