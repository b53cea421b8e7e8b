//! Sends span metrics as cumulative sums and histograms, under the names that the `spanmetrics` connector gives them.

use std::ops::Range;
use std::time::SystemTime;

use etg_metrics::{Naming, Series, Totals};
use etg_otlp::proto::common::v1::{AnyValue, InstrumentationScope, KeyValue, any_value};
use etg_otlp::proto::metrics::v1::{
    AggregationTemporality, Histogram, HistogramDataPoint, Metric, MetricsData, NumberDataPoint,
    ResourceMetrics, ScopeMetrics, Sum, metric, number_data_point,
};
use etg_otlp::proto::resource::v1::Resource;
use prost::Message;
use reqwest::Url;

use super::client::{Client, Transport};
use super::metrics_round::Round;
use super::target::{Protocol, Target};
use crate::ExportError;

const METHOD: &str = "/opentelemetry.proto.collector.metrics.v1.MetricsService/Export";
const PATH: &str = "/v1/metrics";

/// A client for an OTLP receiver of metrics.
pub struct MetricsSender {
    client: Client,
    /// See [`Round::resume_at`].
    resume_at: usize,
}

impl MetricsSender {
    /// A sender to `target`, which connects on the first request.
    pub fn new(mut target: Target) -> Result<Self, ExportError> {
        if let (Protocol::Http, Ok(mut url)) = (target.protocol, Url::parse(&target.endpoint)) {
            url.set_path(&format!(
                "{}{PATH}",
                url.path().trim_end_matches('/').trim_end_matches(PATH)
            ));
            (target.endpoint, target.has_path) = (url.into(), true);
        }
        let mut client = Client::new(&target)?;
        if let Transport::Grpc(client) = &mut client.transport {
            client.method = METHOD;
        }
        Ok(Self { client, resume_at: 0 })
    }

    /// Sends `totals` as of `now`, or says why the receiver has not taken all of them.
    pub async fn send(
        &mut self,
        totals: &Totals,
        naming: &Naming,
        now: SystemTime,
    ) -> Result<(), String> {
        let now_nanos =
            now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_nanos() as u64;
        let series = Vec::from_iter(totals.series());
        let mut round = Round::new(series.len(), self.resume_at);
        let encode = |places: Range<usize>| {
            let services = series[places].chunk_by(|a, b| a.service() == b.service());
            let resource_metrics =
                services.map(|it| of_service(totals, naming, it, now_nanos)).collect();
            MetricsData { resource_metrics }.encode_to_vec()
        };
        while let Some((places, request)) = round.next(encode) {
            round.take(places, self.client.send(request.into(), &Default::default()).await);
        }
        self.resume_at = round.resume_at;
        round.result
    }
}

fn attribute((key, value): (&str, &str)) -> KeyValue {
    let value = AnyValue { value: Some(any_value::Value::StringValue(value.into())) };
    KeyValue { key: key.into(), value: Some(value), ..KeyValue::default() }
}

/// The metrics of some `series` of `totals`, which are all of one service.
fn of_service(
    totals: &Totals,
    naming: &Naming,
    series: &[Series],
    time_unix_nano: u64,
) -> ResourceMetrics {
    let start_time_unix_nano = totals.since_millis.saturating_mul(1_000_000).min(time_unix_nano);
    let attributes = |series: &Series| series.labels().into_iter().map(attribute).collect();
    let aggregation_temporality = AggregationTemporality::Cumulative.into();
    let calls = series.iter().map(|series| NumberDataPoint {
        attributes: attributes(series),
        start_time_unix_nano,
        time_unix_nano,
        value: Some(number_data_point::Value::AsInt(series.calls() as i64)),
        ..NumberDataPoint::default()
    });
    let durations = series.iter().map(|series| HistogramDataPoint {
        attributes: attributes(series),
        start_time_unix_nano,
        time_unix_nano,
        count: series.calls(),
        sum: Some(naming.duration(series.sum_nanos)),
        bucket_counts: series.buckets.into(),
        explicit_bounds: totals.bounds_nanos().iter().map(|&it| naming.duration(it)).collect(),
        ..HistogramDataPoint::default()
    });
    let metric = |name: &str, unit: &str, data| Metric {
        name: naming.name(name),
        unit: unit.into(),
        data: Some(data),
        ..Metric::default()
    };
    let calls = Sum { data_points: calls.collect(), aggregation_temporality, is_monotonic: true };
    let durations = Histogram { data_points: durations.collect(), aggregation_temporality };
    let metrics = vec![
        metric("calls", "", metric::Data::Sum(calls)),
        metric(
            "duration",
            if naming.is_in_seconds { "s" } else { "ms" },
            metric::Data::Histogram(durations),
        ),
    ];
    let scope =
        Some(InstrumentationScope { name: "etg".into(), ..InstrumentationScope::default() });
    let service = Some(series[0].service()).filter(|it| !it.is_empty()).unwrap_or("etg");
    let attributes = vec![attribute(("service.name", service))];
    ResourceMetrics {
        resource: Some(Resource { attributes, ..Resource::default() }),
        scope_metrics: vec![ScopeMetrics { scope, metrics, ..ScopeMetrics::default() }],
        ..ResourceMetrics::default()
    }
}
