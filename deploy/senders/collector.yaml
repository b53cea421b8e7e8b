# An OpenTelemetry Collector that sends to etg, and leaves a lost receiver within seconds.
# With its defaults, a Collector stays connected to a lost machine for minutes, and drops a batch after five.
# If all spans come through such Collectors, and they use otlp_grpc with a name that has every receiver's address, tell etg:
#   etg reconfigure --failover 10s --sender-retry 10s
# A lost machine then delays traces once, by about 20 s, and marks none. Otherwise etg has to assume a Collector's defaults.
receivers:
  otlp:
    protocols:
      grpc: {endpoint: 127.0.0.1:4317}
      http: {endpoint: 127.0.0.1:4318}

exporters:
  # The quicker of the two to fail over: a request that times out closes its connection.
  otlp_http/etg:
    endpoint: http://etg.internal:4317
    timeout: 3s
    # With TLS it would use HTTP/2, in which a timeout leaves the connection open.
    force_attempt_http2: false
    retry_on_failure: &retries
      initial_interval: 200ms
      # Requests that have timed out together must rest for long enough to leave the link to each other.
      max_interval: 4s
      max_elapsed_time: 1h # The default of --sender-patience. Raise both together.
    sending_queue: &queue
      block_on_overflow: true
      sizer: bytes
      queue_size: 268435456
      # A bucket takes about 0.3 s for each request, and only ten are in flight. Without batches, the queue would only grow.
      # A backlog fills all ten to min_size, or to the size in which they came, and they must cross the link within the timeout.
      # This size needs a link of 20 Mbit/s at most, and carries about 30 MB/s to such a bucket. Change it in step with the link.
      # max_size fits the smallest receiver. Do not lower it: a Collector drops any span that is larger.
      batch: {sizer: bytes, min_size: 1048576, max_size: 15728640, flush_timeout: 200ms}

  otlp_grpc/etg:
    # With the chart, that name is dns:///RELEASE-receiver-pods:4317.
    endpoint: etg.internal:4317
    tls: {insecure: true}
    timeout: 3s
    # Only this ends a connection to a lost machine. gRPC allows no shorter time.
    keepalive: {time: 10s, timeout: 2s, permit_without_stream: true}
    retry_on_failure: *retries
    sending_queue: *queue

service:
  pipelines:
    traces:
      receivers: [otlp]
      exporters: [otlp_http/etg]
