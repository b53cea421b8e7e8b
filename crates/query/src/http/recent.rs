//! Any trace that the streams still have, whether or not it was kept.
//!
//! Looking for one can read hundreds of megabytes. So it has routes of its own, and a client that polls for an error trace
//! neither causes that nor gets a part of its trace.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::extract::{Path, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use etg_core::{Doubt, Doubts, Settings};
use etg_lookback::RecentTrace;
use etg_otlp::{Encoder, JsonWriter};
use etg_span::{Format, Rules, TraceId};
use etg_trace::{Completeness, Decoder};
use serde_json::json;
use tokio::sync::Mutex;

use super::download::attachment;
use super::trace::open_json_with;
use crate::api::{ApiError, trace_id};
use crate::app::App;
use crate::reply::Reply;

/// Shorter than the page waits for a reply.
const TIMEOUT: Duration = Duration::from_secs(15);
/// A search of the streams takes `Lookback::MEMORY_BYTES`, so there is one at a time.
static TURN: Mutex<()> = Mutex::const_new(());

struct Found {
    trace: RecentTrace,
    format: Format,
    settings: Settings,
    has_ended: bool,
}

impl Found {
    fn items(&self) -> impl Iterator<Item = &[u8]> {
        self.format.items(&self.trace.framed)
    }

    fn rules(&self) -> Rules {
        Rules::new(&self.settings.error_rules)
    }

    /// Whether a span lasted so long that its first children may have left the lookback. No two clocks are compared for that.
    fn outlasts_lookback(&self) -> bool {
        let decoder = Decoder::new(self.format, self.rules());
        let mut spans = self.items().filter_map(|item| decoder.span(item));
        self.trace
            .covered_millis
            .is_some_and(|covered| spans.any(|it| it.duration_nanos / 1_000_000 > covered))
    }

    fn completeness(&self) -> Completeness {
        let RecentTrace { is_too_large, has_lost_start, may_grow, quiet_millis, .. } = self.trace;
        let doubts = Doubts::default()
            .with(Doubt::BeganBeforeLookback, has_lost_start || self.outlasts_lookback())
            .with(Doubt::TooLargeToHold, is_too_large);
        let is_end_inferred = self.settings.reach_and_hold().is_some();
        let known = Completeness {
            is_arriving: may_grow,
            doubts,
            is_end_inferred,
            ..Completeness::default()
        };
        // As for an error trace, a span that it points to is awaited for the hold.
        let hold = self
            .settings
            .reach_and_hold()
            .map(|it| it.1)
            .filter(|it| !self.has_ended && quiet_millis < it.millis);
        let held = hold.map(|hold| {
            Completeness { is_arriving: true, ..known.clone() }.with_open_ends(
                self.format,
                self.items(),
                &hold.silent_peers,
            )
        });
        held.filter(|it| !it.open_ends.is_empty())
            .unwrap_or_else(|| known.with_open_ends(self.format, self.items(), &[]))
    }
}

async fn find(app: &App, id: TraceId) -> Result<Option<Found>> {
    let source = app.source().map(|it| (it.store.clone(), it.manifest.clone()));
    let Some((open, (store, manifest))) = app.options.open_lookback.as_ref().zip(source) else {
        return Ok(None);
    };
    let format = manifest.input;
    let id = if format == Format::Lines { id } else { TraceId::new(id.value(), 32) };
    let Some(lookback) = open(store.clone(), manifest).await? else { return Ok(None) };
    // Up to this size, a trace needs no turn of its own at the memory.
    let Some(trace) = lookback.trace(id, app.limits.trace_bytes / 8).await? else {
        return Ok(None);
    };
    let weight: usize =
        format.items(&trace.framed).map(|it| etg_otlp::weighted_bytes(format, it)).sum();
    anyhow::ensure!(
        weight <= app.limits.trace_bytes / 2,
        "the trace is too large for the page; use `etg show`"
    );
    Ok(store.latest_plan().await?.map(|plan| Found {
        trace,
        format,
        settings: plan.settings.clone(),
        has_ended: plan.has_ended(),
    }))
}

/// What `write` makes of the trace `id`.
async fn reply(
    app: &App,
    id: TraceId,
    write: fn(&Found) -> Result<Vec<u8>>,
) -> Result<(Reply, Completeness), ApiError> {
    let turn_and_trace =
        tokio::time::timeout(TIMEOUT, async { (TURN.lock().await, find(app, id).await) });
    let (_turn, found) =
        turn_and_trace.await.context("the streams were not searched in time; use `etg show`")?;
    let not_found = || ApiError::not_found("trace not found");
    let found = found.context("cannot search the streams")?.ok_or_else(not_found)?;
    app.reply_with(move |_, _| Ok(Some((write(&found)?, found.completeness()))))
        .await?
        .ok_or_else(not_found)
}

pub async fn trace(
    State(app): State<Arc<App>>,
    Path(id): Path<String>,
) -> Result<Response, ApiError> {
    let write = |found: &Found| {
        let trace = Decoder::new(found.format, found.rules())
            .trace(found.items())
            .context("the trace has no readable span")?;
        let facts = json!({"class": "recent", "kept_by": [], "spans_left_out": 0});
        open_json_with(facts, found.format, &trace, &found.completeness(), &[])
    };
    Ok(reply(&app, trace_id(&id)?, write).await?.0.followed_by("}".into()))
}

pub async fn download(
    State(app): State<Arc<App>>,
    Path(id): Path<String>,
) -> Result<Response, ApiError> {
    let write = |found: &Found| {
        let (encoder, mut json, mut bytes) =
            (Encoder::new(found.format, found.rules()), JsonWriter::default(), Vec::new());
        found.items().for_each(|item| json.push(&encoder, item, &mut bytes));
        json.finish(&mut bytes);
        Ok(bytes)
    };
    let id = trace_id(&id)?;
    let (reply, completeness) = reply(&app, id, write).await?;
    Ok((
        [(header::CONTENT_DISPOSITION, attachment(id, completeness.state(), "json"))],
        reply.followed_by("\n".into()),
    )
        .into_response())
}
