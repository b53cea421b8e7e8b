//! Downloads a trace as a file. It is streamed from the store piece by piece, so it can be of any
//! size.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use etg_otlp::{Encoder, JsonWriter};
use etg_span::{Format, TraceId};
use etg_store::{Checkpoint, NextTrace, Traces};
use etg_trace::State as TraceState;

use super::outlet::Outlet;
use crate::api::{ApiError, Parameters, trace_id};
use crate::app::{App, Source};
use crate::index::Loaded;

pub async fn download(
    State(app): State<Arc<App>>,
    Path(id): Path<String>,
    params: Parameters,
) -> Result<Response, ApiError> {
    let id = trace_id(&id)?;
    let loaded = app.read(app.finder(id, &params, 0)).await?;
    let loaded = loaded.ok_or_else(|| ApiError::not_found("trace not found"))?;
    let source = app.source().context("the store was replaced")?;
    let as_lines = match params.text("format").as_deref() {
        None | Some("otlp-json") => false,
        Some("lines") if source.manifest.input == Format::Lines => true,
        Some(_) => {
            return Err(ApiError::bad_request(
                "format must be otlp-json, or lines if the store's input is lines",
            ));
        }
    };

    let format = source.manifest.input;
    let mut state = loaded.completeness(format).state();
    // Only the spans tell whether late ones have opened an end or closed one.
    if loaded.records.iter().any(|it| it.is_late()) {
        let find = app.finder(id, &params, app.limits.trace_bytes);
        let by_spans = app.read(move |source, reader| {
            Ok(find(source, reader)?.map(|it| it.completeness(format).state()))
        });
        state = by_spans.await?.unwrap_or(state);
    }
    let (mut outlet, pieces) = Outlet::new();
    tokio::spawn(async move {
        if let Err(error) = send(&app, source, loaded, as_lines, &mut outlet).await {
            outlet.abort(error).await;
        }
    });
    let (extension, content_type) =
        if as_lines { ("log", "text/plain") } else { ("json", "application/json") };
    let headers = [
        (header::CONTENT_TYPE, content_type.into()),
        (header::CONTENT_DISPOSITION, attachment(id, state, extension)),
    ];
    Ok((headers, Body::from_stream(pieces)).into_response())
}

/// The spans stay as they are, so only the file's name can say that some may be missing.
pub(super) fn attachment(id: TraceId, state: TraceState, extension: &str) -> String {
    let mark = match state {
        TraceState::Complete => String::new(),
        state => format!(".{}", state.name()),
    };
    format!(r#"attachment; filename="{id}{mark}.{extension}""#)
}

async fn send(
    app: &App,
    source: Arc<Source>,
    loaded: Loaded,
    as_lines: bool,
    outlet: &mut Outlet,
) -> Result<()> {
    let mut json = JsonWriter::default();
    let (format, backend) = (source.manifest.input, source.index.backend());
    let mut encoder = loaded.encoder(format);
    let mut encode = |encoder: &Encoder, framed: Vec<u8>| {
        if as_lines {
            return framed;
        }
        let mut bytes = Vec::new();
        format.items(&framed).for_each(|item| json.push(encoder, item, &mut bytes));
        bytes
    };
    let (id, last_row) = (loaded.id, loaded.version());
    let mut records = VecDeque::from(loaded.records);
    // A record that follows on from the last needs no new reader.
    let (mut open, mut reached) = (None, Checkpoint::default());
    while let Some(record) = records.pop_front().filter(|record| record.row <= last_row) {
        if records.is_empty() && record.row < last_row {
            records = app.read(move |_, reader| reader.records(id, record.row)).await?.into();
            ensure!(!records.is_empty(), "the index no longer has this trace");
        }
        if !record.is_tiny() {
            outlet.take_turn().await?;
        }
        if record.is_small()
            && let Some(framed) = record.read_in_place(&backend).await
        {
            outlet.send(encode(&encoder, framed)).await?;
            continue;
        }
        outlet.take_turn().await?;
        let from_here = || {
            Traces::of_part(source.store.clone(), source.manifest.input, record.checkpoint)
                .with_sections(record.sections())
        };
        open.take_if(|_| reached != record.checkpoint);
        let traces = open.get_or_insert_with(from_here);
        let mut is_last = false;
        while !is_last {
            let piece = match traces.next().await? {
                NextTrace::Trace(piece) if piece.id.equals_padded(id) => piece,
                _ => bail!("the store no longer has this trace"),
            };
            (is_last, reached) = (piece.is_last, piece.end);
            encoder.follow(&piece.plan);
            outlet.send(encode(&encoder, piece.framed.into())).await?;
        }
    }
    let mut end = Vec::new();
    if !as_lines {
        json.finish(&mut end);
    }
    end.push(b'\n');
    outlet.send(end).await
}
