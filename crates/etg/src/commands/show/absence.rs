//! Why a trace is not in the store.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::Result;
use etg_core::WindowId;
use etg_lookback::RecentTrace;
use etg_span::{Rule, TraceId};
use etg_status::words::{count, sanitize, several};
use etg_status::{ClusterStatus, StoredProgress, Verdict};
use etg_store::{Manifest, Store};
use etg_stream::StreamId;
use etg_trace::Completeness;
use serde::Serialize;

use super::args::Args;
use super::display::NAME_CHARS_MAX;
use super::in_plans::{PendingError, find_pending_error};
use super::in_streams::{self, TraceInStreams};
use crate::flags::{KafkaConfigFlag, Source, StreamsFlags};
use crate::terminal::{BOLD, DIM, GREEN, RED, YELLOW, wrap};

const STREAMS_LISTED_MAX: usize = 4;

#[derive(Serialize)]
pub struct Absence {
    id: String,
    state: State,
    sentence: String,
    /// How the cluster is doing.
    cluster: Verdict,
    /// Each stream, with the position before which every error is output.
    output_positions: Vec<StreamPosition>,
    /// What the streams still have of it.
    #[serde(skip)]
    pub trace: Option<RecentTrace>,
}

#[derive(Serialize)]
struct StreamPosition {
    stream: String,
    position: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum State {
    /// It has an error span, and will be output.
    Waiting,
    /// All its spans are in the streams, and none is an error.
    Healthy,
    /// None of its spans so far is an error, but more may arrive.
    HealthySoFar,
    /// It was output, and retention has deleted it.
    Deleted,
    /// The streams have no span of it.
    NotInStreams,
    /// The streams were not searched. It has no error in what is output and retained.
    NoErrorSeen,
    /// The streams say that it should be there.
    Missing,
}

pub async fn explain(
    args: &Args,
    store: &Store,
    manifest: &Manifest,
    ids: &BTreeSet<TraceId>,
    progress: &StoredProgress,
) -> Result<Absence> {
    let observer = args.cluster.observer(store.clone(), manifest.clone())?;
    let status = observer.status().await;
    let pending = find_pending_error(store, ids, progress).await?;
    let name = |stream| sanitize(&manifest.stream_name(stream), NAME_CHARS_MAX);
    let streams = streams_of(args, &observer.stream_folders().await);
    let stored_at = (&args.cluster.store.location, store, manifest);
    let search =
        async |rules: &[Rule]| in_streams::find(&streams, stored_at, ids, progress, rules).await;
    let search_recent_first =
        async || match in_streams::find_recent(&streams, stored_at, args.id, progress).await {
            Ok(Some(found)) if found.spans > 0 || status.verdict.condition.is_well() => Ok(found),
            _ => search(&progress.settings.error_rules).await,
        };
    let can_search = streams.source.is_some() || manifest.log.is_some_and(|log| log.is_with_store);
    let mut found = match pending.is_none() && can_search {
        true => match search_recent_first().await {
            Err(error) if args.streams.is_some() => {
                return Err(error.context("cannot search the streams"));
            }
            // This machine's folder of that name may hold only some of the streams, or others.
            found => found.ok(),
        },
        false => None,
    };
    let trace = match pending.is_some() && can_search {
        // That it waits is known without the streams, so it is told even if they cannot be read.
        true => in_streams::in_lookback(&streams, stored_at, args.id).await.ok().flatten(),
        false => found.as_mut().and_then(|it| it.trace.take()),
    };
    let low_watermark = store.low_watermark().await?.window;
    let (state, sentence) = match (pending, found) {
        (Some(PendingError::Held), _) => held(&status),
        (Some(PendingError::Waiting(stream, position)), _) => {
            waiting(&place(&name(stream), position.0), &status)
        }
        (None, Some(found)) if found.errors.is_empty() => {
            let has_all_output =
                low_watermark.0 == 0 && !progress.has_given_up && !manifest.begins_in_mid_stream();
            without_error(&found, progress, has_all_output)
        }
        (None, Some(found)) => {
            let kept_from = kept_from(store, low_watermark).await?;
            let judge = |found: &_| with_error(found, &kept_from, progress, &status, name);
            match (judge(&found), lasting_rules(store, manifest, progress).await?) {
                ((State::Missing | State::Deleted, _), Some(rules)) => {
                    match search(&rules).await? {
                        found if found.errors.is_empty() => by_a_newer_rule(),
                        found => judge(&found),
                    }
                }
                (verdict, _) => verdict,
            }
        }
        (None, None) => unsearched(low_watermark.0, progress),
    };
    let output_positions = (0..).map(StreamId).zip(&progress.output_until);
    let output_positions = output_positions
        .map(|(id, position)| StreamPosition { stream: name(id), position: position.0 })
        .collect();
    Ok(Absence {
        id: args.id.to_string(),
        state,
        sentence,
        cluster: status.verdict,
        output_positions,
        trace,
    })
}

/// The streams that were named, or else the first of the collectors' `folders` that this machine has.
fn streams_of(args: &Args, folders: &[String]) -> StreamsFlags {
    let own_folder = folders.iter().map(PathBuf::from).find(|folder| folder.is_dir());
    let config = KafkaConfigFlag { kafka_config: args.kafka.kafka_config.clone() };
    StreamsFlags {
        source: args.streams.clone().or(own_folder.map(|it| Source::Folder(it.into()))),
        config,
    }
}

/// For each stream, the position before which retention has deleted the traces of all errors.
async fn kept_from(store: &Store, low_watermark: WindowId) -> Result<Vec<u64>> {
    if low_watermark.0 == 0 {
        return Ok(Vec::new());
    }
    let oldest = store.existing_plan(low_watermark).await?;
    Ok(oldest.streams.iter().map(|stream| stream.owned.start.0).collect())
}

/// The error rules that the store has always had, unless those are all that it has now. The streams do not show
/// under which revision of the settings a span came.
async fn lasting_rules(
    store: &Store,
    manifest: &Manifest,
    progress: &StoredProgress,
) -> Result<Option<Vec<Rule>>> {
    let (log, mut rules) =
        (store.settings_log(manifest).await?, progress.settings.error_rules.clone());
    rules.retain(|rule| log.iter().all(|settings| settings.error_rules.contains(rule)));
    Ok((rules != progress.settings.error_rules).then_some(rules))
}

fn by_a_newer_rule() -> (State, String) {
    let sentence = "It has an error span only by a rule that the store has not always had. The span came \
        while that rule did not apply, or retention has deleted the trace.";
    (State::NoErrorSeen, sentence.into())
}

fn place(stream: &str, position: u64) -> String {
    format!("in stream {stream} at position {}", count(position))
}

fn waiting(place: &str, status: &ClusterStatus) -> (State, String) {
    let why = match status.verdict.condition.is_well() {
        true => &format!("It is output once all streams are {} past that.", status.reach),
        false => &status.verdict.sentence,
    };
    (State::Waiting, format!("It has an error span {place}. {why}"))
}

/// Without a snapshot, the store does not show what a held trace is waiting for. A very large one may never have any.
fn held(status: &ClusterStatus) -> (State, String) {
    let headline = Completeness { is_arriving: true, ..Completeness::default() }.headline();
    let mut sentences = vec![format!(
        "{headline}: it is held while new spans of it come, or a span that it lacks is awaited. The \
         store has no snapshot of it that would tell which."
    )];
    sentences
        .extend((!status.verdict.condition.is_well()).then(|| status.verdict.sentence.clone()));
    (State::Waiting, sentences.join(" "))
}

fn with_error(
    found: &TraceInStreams,
    kept_from: &[u64],
    progress: &StoredProgress,
    status: &ClusterStatus,
    name: impl Fn(StreamId) -> String,
) -> (State, String) {
    let place = |&(stream, position): &(StreamId, u64)| place(&name(stream), position);
    let before = |front: &[u64]| {
        let is_before = |(id, at): &&(StreamId, u64)| front.get(id.index()).is_some_and(|f| at < f);
        found.errors.iter().find(is_before).map(place)
    };
    let output: Vec<_> = progress.output_until.iter().map(|position| position.0).collect();
    match (before(kept_from), before(&output)) {
        (Some(place), _) => {
            let how = "It was output, and retention has since deleted its window";
            (State::Deleted, format!("It has an error span {place}. {how}."))
        }
        (None, Some(place)) => {
            let how = match progress.has_given_up {
                true => "and may be among the traces that were given up with `etg accept-gap`",
                false => "so it should be in the store. Run `etg verify`",
            };
            (State::Missing, format!("It has an error span {place}, {how}."))
        }
        (None, None) => waiting(&place(&found.errors[0]), status),
    }
}

/// `has_all_output` says that a trace would be in the store if an error span of it had ever been read.
fn without_error(
    found: &TraceInStreams,
    progress: &StoredProgress,
    has_all_output: bool,
) -> (State, String) {
    let Some(lowest) = found.lowest else {
        if found.is_trimmed {
            let sentence = "What is left of the streams has no span of it. It is healthy and older than \
                that, retention has deleted it, it has not come yet, or the ID is wrong.";
            return (State::NoErrorSeen, sentence.into());
        }
        let positions = several(found.ends.iter().sum(), "position");
        return (
            State::NotInStreams,
            format!("None of the streams' {positions} has a span of it."),
        );
    };
    let spans = several(found.spans, "span");
    if found.is_trimmed && !has_all_output {
        let sentence = format!(
            "What is left of the streams has {spans} of it, and no error. But their start is deleted, and \
             the store no longer has all that came from there. So it may have failed earlier."
        );
        return (State::NoErrorSeen, sentence);
    }
    // With a reach in time, an error that comes at any later time still makes it an error trace.
    let reach = progress.settings.bounds.lines_alone();
    let is_over = (found.is_passed && reach.is_some())
        || found.ends.iter().zip(&progress.streams).all(|(&end, stream)| {
            stream.indexed.has_ended() || reach.is_some_and(|it| end > lowest.saturating_add(it))
        });
    let spans = format!("The streams have {spans} of it, and no error");
    match is_over {
        true if progress.settings.analysis.policies.is_some() => (
            State::Healthy,
            format!("{spans}. No policy has kept it, or retention has deleted it."),
        ),
        true => (State::Healthy, format!("{spans}. Only error traces are kept.")),
        false => (State::HealthySoFar, format!("{spans}. It is output if a later span fails.")),
    }
}

fn unsearched(low_watermark: u64, progress: &StoredProgress) -> (State, String) {
    let mut sentence = match low_watermark {
        0 => "No error span of it".to_owned(),
        _ => format!(
            "Retention has deleted the first {}, and it may have been in one. Otherwise no error span of it",
            several(low_watermark, "window")
        ),
    };
    if progress.has_given_up {
        sentence.insert_str(0, "It may have been given up with `etg accept-gap`. ");
    }
    sentence += match progress.has_ended {
        true => " is in the streams, which have ended. It is healthy, or the ID is wrong",
        false => " lies before the positions below. It is healthy or newer, or the ID is wrong",
    };
    (State::NoErrorSeen, sentence + "; give --streams to find out which.")
}

impl Absence {
    pub fn describe(&self, width: usize, verbose: bool) -> String {
        let (style, mark, headline) = match self.state {
            State::Waiting => (YELLOW, '▲', "is still waiting"),
            State::Healthy => (GREEN, '✓', "is healthy"),
            State::HealthySoFar => (GREEN, '✓', "is healthy so far"),
            State::Deleted => (YELLOW, '▲', "was deleted by retention"),
            State::NotInStreams => (BOLD, '?', "is not in the streams"),
            State::NoErrorSeen => (BOLD, '?', "is not in the store"),
            State::Missing => (RED, '✗', "is missing"),
        };
        let (style, paragraph) =
            (style.bold(), |text: &str| wrap(&format!("  {text}"), width, "  ") + "\n");
        let mut text = format!("{style}{mark} Trace {} {headline}.{style:#}\n", self.id);
        text += &paragraph(&self.sentence);
        let RecentTrace { is_too_large, has_lost_start, .. } =
            *self.trace.as_ref().unwrap_or(&RecentTrace::default());
        text.extend(
            has_lost_start
                .then(|| paragraph("It had earlier spans, which the streams no longer have.")),
        );
        text.extend(
            is_too_large
                .then(|| paragraph("It is so large that only some of its spans are shown.")),
        );
        if self.state == State::NoErrorSeen {
            let listed = if verbose { usize::MAX } else { STREAMS_LISTED_MAX };
            for StreamPosition { stream, position } in self.output_positions.iter().take(listed) {
                text += &format!("{DIM}    {stream}  {}{DIM:#}\n", count(*position));
            }
            if let Some(rest @ 1..) = self.output_positions.len().checked_sub(listed) {
                text += &format!("{DIM}    … and {rest} more; --verbose lists them{DIM:#}\n");
            }
            text.extend(
                (!self.cluster.condition.is_well()).then(|| paragraph(&self.cluster.sentence)),
            );
        }
        text
    }
}
