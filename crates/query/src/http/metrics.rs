//! Metrics by group, in Prometheus's text format.

use std::fmt::Write;
use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;

use crate::api::ApiError;
use crate::app::App;
use crate::index::{Period, Reader, Survey, Surveyed};

/// Only so many of the most urgent groups have series of their own.
const GROUPS_MAX: usize = 50;
const PERIOD_SECONDS: u32 = 300;
const GAUGES: [(&str, &str); 3] = [
    ("recent_traces", "Error traces of the last five minutes."),
    ("surging", "Whether it fails far more often than usual, and is not muted."),
    ("new", "Whether it is surging, and had not failed before."),
];

pub async fn metrics(State(app): State<Arc<App>>) -> Result<impl IntoResponse, ApiError> {
    let period = Period { seconds: PERIOD_SECONDS, end_second: None };
    let view = app.view(period).await;
    let text = app
        .read(move |_, reader| reader.survey(&view)?.map(|it| text(reader, &it)).transpose())
        .await?;
    Ok((
        [(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")],
        text.unwrap_or_default(),
    ))
}

fn text(reader: &Reader, survey: &Survey) -> anyhow::Result<String> {
    let Survey { frame, now, groups, .. } = survey;
    // The frame ends at the newest trace, which may be long ago.
    let passed_slots = (now - i64::from(PERIOD_SECONDS) - frame.start_of(0)).max(0) / frame.width;
    let recent = |it: &Surveyed| {
        it.counts.iter().skip(passed_slots as usize).copied().map(u64::from).sum::<u64>()
    };
    let is_surging = |it: &Surveyed| !it.is_muted && it.surge.is_some_and(|it| it.is_ongoing);
    let (own, others) = groups.split_at(groups.len().min(GROUPS_MAX));
    let values =
        |it: &Surveyed| [recent(it), is_surging(it).into(), (is_surging(it) && it.is_new).into()];
    let mut text = String::new();
    for (number, (name, help)) in GAUGES.into_iter().enumerate() {
        let value = |it| values(it)[number];
        writeln!(text, "# HELP etg_group_{name} {help}\n# TYPE etg_group_{name} gauge")?;
        for it in own {
            writeln!(text, "etg_group_{name}{{{}}} {}", labels(it), value(it))?;
        }
        writeln!(
            text,
            r#"etg_group_{name}{{group="others"}} {}"#,
            others.iter().map(value).sum::<u64>()
        )?;
    }
    let help = "Its share of all calls in the last five minutes, if the store has span metrics.";
    writeln!(text, "# HELP etg_group_failure_ratio {help}\n# TYPE etg_group_failure_ratio gauge")?;
    for it in own {
        if let Some(share) = reader.share(survey, it, now - i64::from(PERIOD_SECONDS)..*now)? {
            writeln!(text, "etg_group_failure_ratio{{{}}} {}", labels(it), share.ratio())?;
        }
    }
    if !survey.slow.is_empty() {
        let help = "Whether far more traces are slow than usual.";
        writeln!(text, "# HELP etg_slow_surging {help}\n# TYPE etg_slow_surging gauge")?;
    }
    for slow in &survey.slow {
        let labels = tenant_label(slow).map(|it| format!("{{{it}}}")).unwrap_or_default();
        writeln!(text, "etg_slow_surging{labels} {}", u8::from(is_surging(slow)))?;
    }
    Ok(text)
}

fn labels(surveyed @ Surveyed { id, group, .. }: &Surveyed) -> String {
    let [service, operation, peer, cause] =
        [&group.service, &group.operation, &group.peer, &group.cause].map(|it| escaped(it));
    let tenant = tenant_label(surveyed).map(|it| format!(",{it}")).unwrap_or_default();
    format!(
        r#"group="{id}",service="{service}",operation="{operation}",peer="{peer}",cause="{cause}"{tenant}"#
    )
}

/// The series of the tenant `none` have no such label.
fn tenant_label(Surveyed { group, .. }: &Surveyed) -> Option<String> {
    (!group.tenant.is_none()).then(|| format!(r#"tenant="{}""#, escaped(group.tenant.name())))
}

fn escaped(value: &str) -> String {
    value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n")
}
