//! Makes the tables of a new segment from decoded traces.

use std::io;
use std::sync::Arc;

use etg_core::WindowId;
use etg_diagnosis::{Class, Group, Provisional, further_failures, profile_of, reason, truncated};
use etg_span::TraceId;
use etg_trace::{Span, Trace, WholeSpans};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::common::{Common, Context};
use super::names::NameTables;
use super::postings::Postings;
use crate::index::schema::{NANOS_PER_SECOND, count_keys, signed};
use crate::index::storage::extent::Extent;
use crate::index::storage::rows::{Brief, GroupTally, Keeping, Kind, Marks, Pointer, Row};
use crate::index::storage::segment::{Head, Tab, Zone};
use crate::index::storage::table::{Key, TableWriter};
use crate::index::terms::{Fact, ID_TERM_BITS, TERM_BITS, duration_class};

/// A search for this tag finds the traces that a policy has kept or dropped.
const POLICY_KEY: &str = "etg.policy";
/// The approximate memory overhead of a row or a map entry, excluding its text.
const ENTRY_BYTES: usize = 256;
/// See [`ChunkBuilder::note_further_failures`].
const RECENT_MILLIS: i64 = 30_000;
const SMALL_CHUNK_ROWS: u32 = 4;

/// A segment that lacks only its source, its removals, and its place in the index.
#[derive(Default, Serialize, Deserialize)]
pub struct Chunk {
    pub writer: TableWriter<Vec<u8>>,
    pub head: Head,
    pub briefs: Vec<(TraceId, Brief)>,
    pub groups: HashMap<i64, GroupTally>,
}

/// What a row has beside what its decoded spans show.
pub struct About {
    pub kind: Kind,
    pub window: WindowId,
    /// The shard whose part of that window has its spans.
    pub shard: u32,
    /// The logical time of that window.
    pub output_millis: i64,
    pub marks: Marks,
    pub keeping: Keeping,
    pub spans: u64,
    pub late_spans: u64,
    pub errors: u64,
    pub unanswered_peers: Vec<String>,
    /// Whether it has spans that were too many to be decoded together.
    pub is_cut: bool,
    pub pointer: Pointer,
}

/// Takes a row's terms, and then the row itself.
pub struct ChunkBuilder<'a> {
    common: &'a Common,
    /// Its writer is at the table of rows.
    chunk: Chunk,
    terms: Postings,
    ids: Postings,
    tag_sets: HashMap<u64, Arc<Context>>,
    peers: Vec<(Key, (TraceId, Vec<String>))>,
    names: NameTables,
    /// The number of a period of [`RECENT_MILLIS`], and how many traces of each group it has had in that.
    recent_traces: (i64, HashMap<i64, u64>),
    /// About the memory that all but the postings and the names take.
    other_bytes: usize,
}

impl<'a> ChunkBuilder<'a> {
    pub fn new(common: &'a Common) -> Self {
        let (chunk, terms, ids, tag_sets, peers, recent_traces, other_bytes) = Default::default();
        let names = NameTables::new(common.terms);
        Self { common, chunk, terms, ids, tag_sets, peers, names, recent_traces, other_bytes }
    }

    pub fn rows(&self) -> u32 {
        self.chunk.briefs.len() as u32
    }

    pub fn is_full(&self) -> bool {
        self.bytes() >= self.common.limits.chunk_bytes
    }

    fn bytes(&self) -> usize {
        self.terms.bytes() + self.names.bytes() + self.other_bytes + self.chunk.writer.out.len()
    }

    #[inline(always)]
    fn add_term(&mut self, fact: Fact) {
        self.terms.add(&[self.common.terms.hash(fact)]);
    }

    #[inline]
    pub fn add_terms(&mut self, terms: &[u64]) {
        self.terms.add(terms);
    }

    pub fn add_terms_of_tags(&mut self, span: &Span) {
        self.common.terms.of_tags(span).for_each(|term| self.terms.add(&[term]));
    }

    pub fn add_context_terms(&mut self, context: &Arc<Context>) {
        self.terms.add(&context.terms);
        if !context.tag_set.is_empty()
            && self.tag_sets.insert(context.terms[0], context.clone()).is_none()
        {
            // Were one set to fill a chunk, it would be written again for each of its traces.
            self.other_bytes +=
                (24 * context.tag_set.len()).min(self.common.limits.chunk_bytes / 4);
        }
    }

    pub fn add_row(&mut self, trace: &Trace, whole: &WholeSpans, about: About) {
        let [start, duration, failed] =
            [trace.start_nanos(), trace.duration_nanos(), trace.failed_nanos()].map(signed);
        // A search for what failed before the greatest time must find every trace.
        let (failed, row) = (failed.min(i64::MAX - 1), self.rows());
        let is_listed = about.kind != Kind::Late;
        let (group, subgroup) =
            if is_listed { self.list(trace, whole, &about, failed) } else { (0, None) };
        let About { kind, window, marks, keeping, spans, late_spans, errors, .. } = about;
        self.ids.add(&[self.common.terms.hash(Fact::Id(trace.id))]);
        if kind != Kind::Trace {
            self.ids.add(&[self.common.terms.hash(Fact::Kind(kind))]);
        }
        // A snapshot does not say whether its trace was output as a sampled one.
        if kind == Kind::Arriving || kind == Kind::Trace && keeping.supersedes {
            self.ids.add(&[self.common.terms.hash(Fact::Superseding)]);
        }
        self.ids.end_row();
        self.terms.end_row();
        if !matches!(kind, Kind::Merged(_)) {
            self.names.add_operations(trace, window);
        }
        // A snapshot's calls are counted when its trace is output, or they would count twice.
        if kind == Kind::Trace {
            self.add_calls(trace, (window, about.shard), 1);
        }
        self.other_bytes += ENTRY_BYTES * (1 + about.unanswered_peers.len());
        if !about.unanswered_peers.is_empty() {
            self.peers.push(((row.into(), 0), (trace.id, about.unanswered_peers)));
        }
        let (id, entry, message) = (trace.id, trace.entry(), reason(trace.origin()));
        let entry = (truncated(&entry.service).into(), truncated(&entry.operation).into());
        let pointer = Pointer { rows_before: row.into(), ..about.pointer };
        let whole =
            Row { id, kind, marks, keeping, spans, late_spans, errors, entry, message, pointer };
        self.chunk.writer.add_encoded((row.into(), 0), &whole).expect("it writes to memory");
        let brief = Brief {
            kind,
            window,
            group,
            subgroup,
            failed,
            rank: Brief::rank_of(id),
            run: failed - start,
            duration,
        };
        self.chunk.briefs.push((id, brief));
    }

    /// Counts a `trace` that has `failed` at this time, and adds all its terms but those of tags. Returns its group and its subgroup.
    fn list(
        &mut self,
        trace: &Trace,
        whole: &WholeSpans,
        about: &About,
        failed: i64,
    ) -> (i64, Option<i64>) {
        let About { kind, output_millis, ref marks, ref keeping, .. } = *about;
        let times = (failed, output_millis);
        let (group, mut subgroup) = (self.count_in(group_of(trace, keeping), times), None);
        let may_lack_spans = kind == Kind::Arriving || !marks.doubts.is_empty();
        // A slow trace that lacks a span would seem to lose its time at that span's caller.
        if keeping.class == Class::Slow && marks.missing.is_empty() {
            let profile = self.count_in(profile_of(trace).in_tenant(&keeping.tenant), times);
            self.add_term(Fact::Group(profile));
            subgroup = Some(profile);
        } else if keeping.class == Class::Error {
            self.note_further_failures((group, output_millis), trace, whole);
            let provisional =
                may_lack_spans.then(|| Provisional::of(trace, kind == Kind::Arriving));
            subgroup = provisional.flatten().map(|it| it.id_in(group));
        }
        self.add_term(Fact::Group(group));
        self.add_term(Fact::Class(keeping.class));
        self.add_term(Fact::Tenant(keeping.tenant.name()));
        // Beyond the limit on tenants, its group is that of several.
        let counted = &self.chunk.groups[&group].group.tenant;
        if let Some(wider) = Some(counted).filter(|&it| *it != keeping.tenant).cloned() {
            self.add_term(Fact::Tenant(wider.name()));
        }
        if keeping.class.has_failed() {
            self.add_term(Fact::Origin(&trace.origin().service));
        } else if keeping.is_baseline {
            self.add_term(Fact::Baseline);
        }
        if about.is_cut {
            self.add_term(Fact::Cut);
        }
        if keeping.is_over_limit {
            self.add_term(Fact::OverLimit);
        }
        for policy in keeping.kept_by.iter().chain(&keeping.dropped_by) {
            self.add_term(Fact::Tag(POLICY_KEY, policy));
        }
        self.add_term(Fact::Duration(None, duration_class(trace.duration_nanos())));
        for span in trace.spans() {
            self.common.terms.of_names(span).for_each(|term| self.terms.add(&[term]));
            self.add_term(Fact::Duration(Some(&span.service), duration_class(span.duration_nanos)));
        }
        (group, subgroup)
    }

    /// Counts a trace that `failed` and was output at these times, and returns the ID of the `group` as it was admitted.
    fn count_in(&mut self, group: Group, (failed, last_output_millis): (i64, i64)) -> i64 {
        let mut id = group.id();
        let group = self.chunk.groups.get(&id).map(|it| it.group.clone()).unwrap_or_else(|| {
            let admitted = self.common.admit(group);
            id = admitted.id();
            admitted.into()
        });
        let (first_failed, last_failed) = (failed, failed);
        let output_millis = (last_output_millis, last_output_millis);
        let tally = GroupTally {
            group,
            traces: 1,
            first_failed,
            last_failed,
            last_output_millis,
            output_millis,
            further_failures: Vec::new(),
        };
        self.chunk.groups.entry(id).and_modify(|it| it.add(&tally)).or_insert_with(|| {
            self.other_bytes += 2 * ENTRY_BYTES;
            tally
        });
        id
    }

    /// Reading the further errors of every trace would cost too much in an incident, so ever fewer of a group's are read. In
    /// a large chunk, that count goes on from the chunks before.
    fn note_further_failures(
        &mut self,
        (group, output_millis): (i64, i64),
        trace: &Trace,
        whole: &WholeSpans,
    ) {
        let (period, counts) = &mut self.recent_traces;
        if std::mem::replace(period, output_millis / RECENT_MILLIS) != *period {
            counts.clear();
        }
        let recent = *counts.entry(group).and_modify(|it| *it += 1).or_insert(1);
        let is_small = self.rows() < SMALL_CHUNK_ROWS;
        let tally = self.chunk.groups.get_mut(&group).expect("the trace was counted");
        if recent.is_power_of_two() || is_small && (tally.traces as u64).is_power_of_two() {
            let tenant = tally.group.tenant.clone();
            tally.add_further_failures(
                further_failures(trace, whole, &tenant).filter(|&it| it != group),
            );
        }
    }

    /// Counts each call of a `trace` that was output in the part of this window and shard so many `times`. With -1 that takes them back.
    pub fn add_calls(&mut self, trace: &Trace, part: (WindowId, u32), times: i64) {
        self.names.add_calls(trace, part, times);
    }

    /// Takes the rows so far.
    pub fn take(&mut self) -> Chunk {
        let (is_giant, mut chunk) =
            (self.bytes() > 2 * self.common.limits.chunk_bytes, std::mem::take(&mut self.chunk));
        self.write_tables(&mut chunk).expect("it writes to memory");
        let briefs = || chunk.briefs.iter().map(|it| it.1).filter(|it| it.kind != Kind::Late);
        chunk.head.zones.extend(briefs().next().map(|_| Zone {
            rows: 0..chunk.briefs.len() as u64,
            failed: Extent::of_times(briefs().map(|it| it.failed)),
            first_start: briefs().map(|it| it.start()).min().unwrap_or_default(),
            last_end: briefs().map(|it| it.end()).max().unwrap_or_default(),
        }));
        let merged = |it: Brief| if let Kind::Merged(row) = it.kind { Some(row) } else { None };
        chunk.head.first_merged = briefs().filter_map(merged).min();
        chunk.head.last_failed = typical_of_last(briefs().map(|it| it.failed));
        self.other_bytes = 0;
        if is_giant {
            *self = Self::new(self.common);
        }
        chunk
    }

    fn write_tables(&mut self, chunk: &mut Chunk) -> io::Result<()> {
        let Chunk { writer, head: Head { tables, .. }, briefs, groups } = chunk;
        tables[Tab::Rows as usize] = writer.end_table()?;
        tables[Tab::Terms as usize] = self.terms.write(TERM_BITS, writer)?;
        tables[Tab::Ids as usize] = self.ids.write(ID_TERM_BITS, writer)?;
        let sets = std::mem::take(&mut self.tag_sets);
        let tags =
            sets.iter().flat_map(|(&set, it)| it.tag_set.iter().map(move |&tag| ((tag, set), ())));
        tables[Tab::TagSets as usize] = writer.table_of(tags)?;
        tables[Tab::Briefs as usize] =
            writer.table_of((0..).zip(&*briefs).map(|(row, it)| ((row, 0), &it.1)))?;
        tables[Tab::Peers as usize] = writer.table_of(self.peers.drain(..))?;
        let [mut by_second, mut counts] = [(); 2].map(|()| HashMap::<Key, i64>::default());
        for (_, it) in briefs.iter().filter(|it| it.1.kind != Kind::Late) {
            for group in std::iter::once(it.group).chain(it.subgroup) {
                let second = (it.failed / NANOS_PER_SECOND) as u64;
                *by_second.entry((group as u64, second)).or_default() += 1;
            }
        }
        for ((group, second), traces) in by_second {
            for key in count_keys(group as i64, second as i64 * NANOS_PER_SECOND) {
                *counts.entry(key).or_default() += traces;
            }
        }
        tables[Tab::Counts as usize] = writer.table_of(counts)?;
        tables[Tab::Groups as usize] =
            writer.table_of(groups.iter().map(|(&id, it)| ((id as u64, 0), it)))?;
        self.names.write(writer, tables)
    }
}

fn group_of(trace: &Trace, keeping: &Keeping) -> Group {
    let group = match &keeping.dropped_by {
        _ if !keeping.class.has_failed() => Group::of_class(keeping.class),
        Some(policy) => Group::of(trace).dropped_by(policy),
        None => Group::of(trace),
    };
    group.in_tenant(&keeping.tenant)
}

/// The median of the last few `times`, since a single trace may have a wrong clock.
pub fn typical_of_last(times: impl DoubleEndedIterator<Item = i64>) -> Option<i64> {
    let mut last = Vec::from_iter(times.rev().take(9));
    last.sort_unstable();
    last.get(last.len() / 2).copied()
}
