# A Collector that samples by itself. docs/from-the-collector.md turns it into after.yaml.
receivers:
  otlp:
    protocols:
      grpc: {endpoint: 127.0.0.1:4317}
      http: {endpoint: 127.0.0.1:4318}

processors:
  batch:
  tail_sampling:
    decision_wait: 30s
    num_traces: 100000
    policies:
      - {name: errors, type: status_code, status_code: {status_codes: [ERROR]}}
      - {name: slow, type: latency, latency: {threshold_ms: 2000}}
      - {name: baseline, type: probabilistic, probabilistic: {sampling_percentage: 1}}
      - {name: vip, type: string_attribute, string_attribute: {key: tenant.id, values: [t01]}}
      - name: no-health-checks
        type: drop
        drop:
          drop_sub_policy:
            - {name: route, type: string_attribute, string_attribute: {key: http.route, values: [/healthz]}}

connectors:
  span_metrics:
    dimensions: [{name: http.route}]

exporters:
  otlp_grpc/traces: {endpoint: jaeger.internal:4317, tls: {insecure: true}}
  otlp_grpc/metrics: {endpoint: metrics.internal:4317, tls: {insecure: true}}

service:
  pipelines:
    traces/all: {receivers: [otlp], exporters: [span_metrics]}
    traces: {receivers: [otlp], processors: [tail_sampling, batch], exporters: [otlp_grpc/traces]}
    metrics: {receivers: [otlp, span_metrics], processors: [batch], exporters: [otlp_grpc/metrics]}
