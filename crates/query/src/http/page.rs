//! The page's lists: the state of the index and the cluster, groups and traces.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::Json;
use axum::extract::{Path, State};
use axum::response::IntoResponse;
use etg_core::Tenant;
use etg_diagnosis::Class;
use etg_status::{ClusterStatus, Condition, idle_time};
use etg_trace::{Criteria, Meaning, Pattern};
use serde_json::{Value, json};

use crate::api::{ApiError, Pairs, Parameters, trace_id};
use crate::app::App;
use crate::index::{Cursor, Pager, Period, Search, View};

const PERIOD_SECONDS_DEFAULT: u32 = 900;
const LIST_DEFAULT: usize = 100;
const LIST_MAX: usize = 1_000;
const SUMMARIES_MAX: usize = 100;

pub async fn status(State(app): State<Arc<App>>) -> Result<Json<Value>, ApiError> {
    // Read the freshness first, so that the count includes every trace that it covers.
    let freshness = app.freshness();
    let has_caught_up = app.has_caught_up();
    let counts = app.read(|_, reader| {
        Ok(Some((reader.trace_count(), reader.count_of(Class::Dropped), reader.sampled_counts()?)))
    });
    let counts = counts.await?;
    let tenants =
        app.read(|_, reader| Ok(Vec::from_iter(reader.tenants().into_iter().cloned()))).await?;
    let (traces, dropped, [slow, others]) = counts.unwrap_or_default();
    Ok(Json(json!({
        "has_store": counts.is_some(),
        "has_caught_up": has_caught_up,
        "traces": traces,
        "tenants": tenants,
        "dropped_traces": dropped,
        "sampled_traces": slow + others,
        "slow_traces": slow,
        "sampled_seconds_behind": app.sampled_lag().as_secs_f64(),
        "parts_from_others": app.parts_from_others.load(Relaxed),
        "index": freshness,
        "size_warning": app.size_warning(),
        "otlp_endpoint": app.options.otlp_endpoint,
    })))
}

/// The cluster's status: everything that `etg status` knows if the parameter `nodes` is given, and
/// otherwise only the verdict, the warnings and the totals.
pub async fn cluster(State(app): State<Arc<App>>, params: Parameters) -> Json<Value> {
    let Some(source) = app.source() else { return Json(json!({})) };
    let mut cluster = match params.text("nodes") {
        Some(_) => source.observer.status().await,
        None => {
            let mut status = source.liveness.status().await;
            // Only the collectors can show that a cluster whose assemblers are silent is still running.
            if status.verdict.condition == Condition::Stopped {
                status = source.observer.status().await;
            }
            status
        }
    };
    let idle_seconds =
        idle_time(cluster.verdict.condition, &cluster.streams).map(|it| it.as_secs());
    if params.text("nodes").is_none() {
        let ClusterStatus { verdict, warnings, counts, .. } = cluster;
        cluster = ClusterStatus { verdict, warnings, counts, ..ClusterStatus::default() };
    }
    let tone = match cluster.verdict.condition {
        condition if condition.is_well() => "good",
        condition if condition.is_delay() || condition == Condition::Stopped => "warn",
        _ => "bad",
    };
    Json(json!({"cluster": cluster, "tone": tone, "idle_seconds": idle_seconds}))
}

pub async fn groups(
    State(app): State<Arc<App>>,
    params: Parameters,
) -> Result<impl IntoResponse, ApiError> {
    let view = view(&app, &params).await?;
    let overview =
        app.read(move |_, reader| reader.survey(&view)?.map(|it| reader.overview(&it)).transpose());
    Ok(Json(overview.await?.unwrap_or_default()))
}

pub async fn group(
    State(app): State<Arc<App>>,
    Path(id): Path<i64>,
    params: Parameters,
) -> Result<impl IntoResponse, ApiError> {
    let (search, limits) = (Search { group: Some(id), ..search(&app, &params).await? }, app.limits);
    Ok(Json(app.read(move |source, reader| reader.detail(&search, source.loading(limits))).await?))
}

pub async fn differences(
    State(app): State<Arc<App>>,
    Path(id): Path<i64>,
    params: Parameters,
) -> Result<impl IntoResponse, ApiError> {
    let (view, limits) =
        (View { services: Vec::new(), group: Some(id), ..view(&app, &params).await? }, app.limits);
    let comparison = app.read(move |source, reader| {
        let Some(survey) = reader.survey(&view)? else { return Ok(Default::default()) };
        let incident = survey.groups.iter().find(|it| it.id == id).and_then(|it| it.surge);
        reader.compare(&survey, id, incident, source.loading(limits))
    });
    Ok(Json(comparison.await?))
}

pub async fn slow(
    State(app): State<Arc<App>>,
    params: Parameters,
) -> Result<impl IntoResponse, ApiError> {
    let (mut view, limits) = (view(&app, &params).await?, app.limits);
    let services = std::mem::take(&mut view.services);
    let slowness = app.read(move |source, reader| {
        let Some(survey) = reader.survey(&view)? else { return Ok(Default::default()) };
        reader.slowness(&survey, &services, source.loading(limits))
    });
    Ok(Json(slowness.await?))
}

fn classes(name: &str) -> Result<&'static [Class], &'static str> {
    Ok(match name {
        "error" => &[Class::Error],
        "dropped" => &[Class::Dropped],
        "slow" => &[Class::Slow],
        "sampled" => &[Class::Slow, Class::Sampled],
        "kept" => &[Class::Error, Class::Slow, Class::Sampled],
        "all" => &[],
        _ => return Err("give error, dropped, slow, sampled, kept or all"),
    })
}

async fn view(app: &App, params: &Pairs) -> Result<View, ApiError> {
    let seconds = params.parsed("seconds")?.unwrap_or(PERIOD_SECONDS_DEFAULT);
    let patterns = |name| {
        let words = params.all(name).flat_map(|it| it.split(',')).map(str::trim);
        Vec::from_iter(words.filter(|it| !it.is_empty()).map(Pattern::new))
    };
    let all = app.view(Period { seconds, end_second: params.parsed("end")? }).await;
    Ok(View {
        group: params.parsed("group")?,
        incident: params.parsed::<u32>("incident")?.map(i64::from),
        services: patterns("services"),
        tenant: params.text("tenant").map(Tenant::from),
        muted: [patterns("mute"), all.muted].concat(),
        ..all
    })
}

pub async fn unanswered_peers(State(app): State<Arc<App>>) -> Result<impl IntoResponse, ApiError> {
    Ok(Json(app.read(|_, reader| reader.unanswered_peers()).await?))
}

pub async fn traces(
    State(app): State<Arc<App>>,
    params: Parameters,
) -> Result<Json<Value>, ApiError> {
    let (group, limits) = (params.parsed("group")?, app.limits);
    let caught_up_micros = app.caught_up_micros.load(Relaxed);
    let new_list = Cursor::begin().at_index(caught_up_micros);
    let given = params.parsed::<Cursor>("before")?;
    let mut cursor = given.unwrap_or(new_list);
    let limit = params.parsed("limit")?.unwrap_or(LIST_DEFAULT).clamp(1, LIST_MAX);
    let is_over_limit = params.parsed("over_limit")?;
    let mut search = Search { group, is_over_limit, ..search(&app, &params).await? };
    if group.is_none() {
        let by_default: &[Class] = if search.criteria.id.is_some() { &[] } else { &[Class::Error] };
        search.finds_ids_in_all_classes =
            search.criteria.id_part.is_some() && params.text("class").is_none();
        search.classes = params.parsed_by("class", classes)?.unwrap_or(by_default);
    }
    let (readings, is_in_period) = (search.criteria.readings(), search.seconds.is_some());
    let since_micros = cursor.begun_micros.max(caught_up_micros);
    let has_watched = cursor.index == new_list.index;
    let found = app.read(move |source, reader| {
        let mut pager =
            Pager { reader, loading: source.loading(limits), moved: Default::default() };
        let has_sampled = search.finds_ids_in_all_classes
            || search.classes.iter().any(|it| !it.has_failed())
            || search.classes.is_empty() && group.is_none_or(|id| !reader.has_failed(id));
        let knows_all_moves = source.index.moved_since(since_micros, has_sampled, &mut pager.moved);
        if given.is_none() {
            cursor.seen = reader.progress.checkpoint;
        } else if !has_watched {
            pager.moved.extend(reader.times_before(cursor.seen, pager.loading)?);
            source.index.replaced_beyond(cursor.seen, &mut pager.moved);
        }
        let (traces, next) = pager.page(&search, cursor, limit)?;
        let partly_searched = reader.partly_searched(&search)?.into_iter().map(|it| it.id);
        let partly_searched = partly_searched.filter(|id| traces.iter().all(|it| it.id != *id));
        let (partly_searched, next) =
            (Vec::from_iter(partly_searched), next.map(|it| it.to_string()));
        Ok((traces, next, !(has_watched && knows_all_moves), partly_searched))
    });
    let (traces, next, may_skip, partly_searched) = found.await?;
    Ok(Json(json!({
        "traces": traces,
        "next": next,
        "may_skip": may_skip,
        "partly_searched": partly_searched,
        "readings": readings,
        "is_in_period": is_in_period,
    })))
}

/// The rows that a list has now for the traces with these `ids`, whatever their classes.
pub async fn summaries(
    State(app): State<Arc<App>>,
    params: Parameters,
) -> Result<impl IntoResponse, ApiError> {
    let ids = params.all("ids").flat_map(|it| it.split(',')).map(trace_id);
    let (ids, limits) = (ids.collect::<Result<Vec<_>, _>>()?, app.limits);
    if ids.len() > SUMMARIES_MAX {
        return Err(ApiError::bad_request(format!("give at most {SUMMARIES_MAX} IDs")));
    }
    let found = app.read(move |source, reader| {
        let pager = Pager { reader, loading: source.loading(limits), moved: Default::default() };
        let found =
            ids.into_iter().filter_map(|id| pager.matching(&Search::default(), id).transpose());
        found.collect::<anyhow::Result<Vec<_>>>()
    });
    Ok(Json(found.await?))
}

/// The words in `q`, within the seconds from `start` up to `end`. Those do not count if the words give an ID or a time.
async fn search(app: &App, params: &Pairs) -> Result<Search, ApiError> {
    let text = params.text("q").unwrap_or_default();
    let without_index = text.parse();
    let parsed = app.read(move |source, reader| {
        let failure = Cell::new(Ok(()));
        let parsed = Criteria::parse(&text, |word, is_like_id| {
            let meaning = reader.meaning(source.manifest.input, word, is_like_id);
            meaning.map_err(|error| failure.set(Err(error))).unwrap_or(Meaning::Text)
        });
        failure.into_inner().map(|()| Some(parsed))
    });
    let criteria = parsed.await?.unwrap_or(without_index).map_err(ApiError::bad_request)?;
    let second = |name| Ok::<_, ApiError>(params.parsed::<u32>(name)?.map(i64::from));
    let (start, end) = (second("start")?, second("end")?);
    let has_own_time =
        criteria.id.is_some() || criteria.since_nanos.or(criteria.until_nanos).is_some();
    let seconds = (!has_own_time && start.or(end).is_some())
        .then(|| start.unwrap_or(0)..end.unwrap_or(i64::MAX));
    Ok(Search {
        criteria,
        seconds,
        tenant: params.text("tenant").map(Tenant::from),
        ..Search::default()
    })
}
