# What is left of before.yaml once etg samples, counts and forwards the spans.
receivers:
  otlp:
    protocols:
      grpc: {endpoint: 127.0.0.1:4317}
      http: {endpoint: 127.0.0.1:4318}

processors:
  batch:

exporters:
  otlp_http/etg:
    endpoint: http://127.0.0.1:14317
    timeout: 3s
    retry_on_failure: {initial_interval: 200ms, max_interval: 1s, max_elapsed_time: 1h}
    sending_queue: {block_on_overflow: true}
  otlp_grpc/metrics: {endpoint: metrics.internal:4317, tls: {insecure: true}}

service:
  pipelines:
    traces: {receivers: [otlp], processors: [batch], exporters: [otlp_http/etg]}
    metrics: {receivers: [otlp], processors: [batch], exporters: [otlp_grpc/metrics]}
