//! Notices in the formats of Alertmanager's API and of its webhooks.
//!
//! Labels and annotations are data, which their receivers escape. But chat services read markup and mentions in `text`, so
//! whatever comes from a span is quoted there as code.

use chrono::{DateTime, SecondsFormat};
use etg_diagnosis::{Class, Group, Incident, Ledger, Notice};
use serde_json::{Map, Value, json};
use xxhash_rust::xxh3::xxh3_64;

use crate::index::Period;

/// Alertmanager resolves an alert by itself if it is not reminded for this long. A restart of `etg query` takes less.
const VALID_SECONDS: i64 = 3_600;
/// A webhook is told again after this long, as Alertmanager does by default. Each message is valid for [`VALID_SECONDS`] more.
/// So an alert ends even if its record is lost, as when the store is restored from a backup.
pub const WEBHOOK_RENEWAL_SECONDS: i64 = 4 * 3_600;

fn status(notice: &Notice) -> &'static str {
    if notice.incident.is_ongoing { "firing" } else { "resolved" }
}

/// Identifies an incident, so that its start and its end can be paired.
fn fingerprint(notice: &Notice) -> String {
    let site = notice.site.as_ref().map(|it| format!("-{it}")).unwrap_or_default();
    format!("{}-{}{site}", notice.group.public_id(), notice.incident.start_second)
}

/// An idempotency key, which does not change when these notices are sent again.
pub fn key(notices: &[Notice]) -> String {
    let renewal = |it: &Notice| it.renewed_at.map(|second| second.to_string()).unwrap_or_default();
    let all =
        String::from_iter(notices.iter().map(|it| fingerprint(it) + status(it) + &renewal(it)));
    format!("{:016x}", xxh3_64(all.as_bytes()))
}

fn time(second: i64) -> String {
    DateTime::from_timestamp(second, 0)
        .unwrap_or_default()
        .to_rfc3339_opts(SecondsFormat::Secs, true)
}

/// The incident with its example. While it goes on, the page follows it.
fn link(notice: &Notice, page: &str) -> String {
    let Notice { group, incident, site, example, .. } = notice;
    let view = if is_slow(notice) { "slow" } else { "" };
    let mut link =
        format!("{page}/{view}?group={}&incident={}", group.public_id(), incident.start_second);
    link.extend(site.iter().map(|key| format!("&site={key}")));
    link.extend(example.iter().map(|id| format!("&trace={id}")));
    if let (Period { seconds, end_second: Some(end) }, false) =
        (Period::around(incident.seconds()), incident.is_ongoing)
    {
        link += &format!("&seconds={seconds}&end={end}");
    }
    link
}

fn is_slow(notice: &Notice) -> bool {
    notice.group.class == Class::Slow
}

fn figures(notice: &Notice) -> String {
    let Incident { start_second, end_second, traces, usual_rate, .. } = notice.incident;
    let (failed, fail) = if is_slow(notice) { ("were slow", "are") } else { ("failed", "fail") };
    let usually = match notice.incident.is_usual_unknown {
        true => "It began with the first spans, so the usual rate is unknown.".into(),
        false => format!("Usually {:.1} {fail} in a minute.", 60.0 * usual_rate),
    };
    format!("{traces} traces {failed} in {} s. {usually}", end_second - start_second)
}

fn alert(notice: &Notice, page: &str, now: i64) -> Value {
    let Group { service, operation, peer, cause, tenant, .. } = &notice.group;
    let present = |pairs: &[(&str, &str)]| -> Map<_, _> {
        pairs
            .iter()
            .filter(|it| !it.1.is_empty())
            .map(|(name, text)| ((*name).into(), json!(text)))
            .collect()
    };
    let name = match notice.is_new {
        _ if is_slow(notice) => "EtgSlowSurge",
        true => "EtgNewFailure",
        false => "EtgFailureSurge",
    };
    let group = notice.group.public_id().to_string();
    let labels = [
        ("alertname", name),
        ("group", &group),
        ("service", service),
        ("operation", operation),
        ("peer", peer),
        ("cause", cause),
        ("tenant", if notice.has_tenant_label { tenant.name() } else { "" }),
    ];
    let differences = Vec::from_iter(notice.differences.iter().map(ToString::to_string)).join("; ");
    let example =
        notice.example.as_ref().map(|id| format!("{page}/trace/{id}")).unwrap_or_default();
    let annotations = [
        ("summary", &*notice.group.to_string()),
        ("description", &figures(notice)),
        ("reason", &notice.reason),
        ("differences", &differences),
        ("example", &example),
    ];
    // The spans' clocks may be ahead, and Alertmanager refuses an alert that ends before it starts.
    let end = if notice.incident.is_ongoing {
        now + VALID_SECONDS
    } else {
        notice.incident.end_second.min(now)
    };
    json!({
        "labels": present(&labels),
        "annotations": present(&annotations),
        "startsAt": time(notice.incident.start_second.min(now)),
        "endsAt": time(end),
        "generatorURL": link(notice, page),
    })
}

pub fn for_alertmanager(notices: &[Notice], page: &str, now: i64) -> Value {
    notices.iter().map(|it| alert(it, page, now)).collect()
}

/// A pager opens one page for each `groupKey`, and closes it by the message's `status`. So each incident is a group of its own.
/// Those of which an earlier release has told share a key, which is resolved with the last of them in the `ledger`.
pub fn for_webhook(notice: &Notice, ledger: &Ledger, page: &str, now: i64) -> Value {
    let mut alert = alert(notice, page, now);
    (alert["status"], alert["fingerprint"]) = (status(notice).into(), fingerprint(notice).into());
    if notice.incident.is_ongoing {
        alert["endsAt"] = time(now + WEBHOOK_RENEWAL_SECONDS + VALID_SECONDS).into();
    }
    let (group_key, open) = match notice.has_own_key {
        true => (format!("etg-{}", fingerprint(notice)), None),
        false => ("etg".into(), ledger.firing().find(|it| !it.has_own_key)),
    };
    json!({
        "version": "4",
        "receiver": "etg",
        "groupKey": group_key,
        "status": status(open.unwrap_or(notice)),
        "truncatedAlerts": 0,
        "groupLabels": alert["labels"],
        "commonLabels": alert["labels"],
        "commonAnnotations": alert["annotations"],
        "externalURL": page,
        "alerts": [alert],
        "text": text(notice, page),
    })
}

fn text(notice: &Notice, page: &str) -> String {
    let state = match notice.incident.is_ongoing {
        true if is_slow(notice) => "Slow",
        true => "Failing",
        false => "Resolved",
    };
    let mut lines =
        vec![format!("{state}: {}", as_code(&notice.group.to_string())), figures(notice)];
    let tenant = &notice.group.tenant;
    lines.extend((!tenant.is_none()).then(|| format!("Tenant: {}", as_code(tenant.name()))));
    if notice.incident.is_ongoing {
        lines.extend((!notice.reason.is_empty()).then(|| as_code(&notice.reason)));
    }
    lines.extend(notice.differences.iter().map(|it| as_code(&it.to_string())));
    lines.push(link(notice, page));
    lines.join("\n")
}

/// Slack reads `<`, `>` and `&` even within code. A backtick or a new line would end the code.
fn as_code(text: &str) -> String {
    let text = text.replace(" -> ", " → ").replace(|it: char| it == '`' || it.is_control(), " ");
    format!("`{}`", text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;"))
}
