# These defaults suit up to about 10,000 spans a second. presets/ has values for more.
#
# `helm upgrade --reuse-values` does not read this file. So a template must also work without a key that was added after a release.

image:
  # Build it with deploy/Containerfile, and push it where your cluster can pull it.
  repository: etg
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

# s3://BUCKET/PREFIX, or the same with gs:// or az://. It is the only value that you must set.
store: ""
# If this is empty, receivers take OTLP and keep their log with the store. With a bucket's URL they
# keep it there. With kafka://HOST:PORT,../TOPIC there are no receivers, and spans are read from the topic.
streams: ""
# More keys for the top of the configuration file, such as error-rule, keep-slower-than, export-limit or redact.
# Each is the name of a flag in docs/reference.md. With receivers, the chart
# adds `balanced: true`. Set that to false if senders reach the pods without the Service or a balancer that obeys /readyz.
# If all spans come through Collectors with the otlp_grpc of deploy/senders/collector.yaml, at dns:///RELEASE-receiver-pods:4317, add
# `failover: 10s` and `sender-retry: 10s`. Without those, a lost machine makes all traces late and marked for ten minutes.
# With `span-metrics: true`, and perhaps `span-metrics-dimension: [http.route]`, the Service RELEASE-span-metrics
# is the one place to scrape them, and `send-to: URL` also sends them by OTLP. Its pod is like those of exporters.
settings: {}
# The text of an OpenTelemetry Collector's configuration, whose tail_sampling policies then apply. Give it with
# --set-file policies=otelcol.yaml. It goes into a ConfigMap, so take any secrets out. A change restarts no pod.
policies: ""

# A Job checks the settings and the policies before any pod gets them. In an upgrade, another then gives them to the store.
# This leaves both out. Argo CD needs that for its first sync, as it runs the hooks of an upgrade then too.
skipHooks: false

secrets:
  # Make the secrets etg-tls, etg-receiver and etg-query if you have not, as RELEASE-tls-auto and so on. Upgrades keep them.
  # Turn this off if your tool renders the chart without a cluster, as Argo CD does, or each render would make new ones.
  generate: true
  # A secret with ca.crt, tls.crt and tls.key, for the DNS name etg-node.
  tls: etg-tls
  # A secret whose keys become variables: AWS_ACCESS_KEY_ID, ETG_KAFKA_SASL_PASSWORD and so on.
  environment: ""
  # The same for single exporters, by their names, as for one backend's OTEL_EXPORTER_OTLP_HEADERS.
  exporters: {}
# Variables that are no secret, such as AWS_REGION.
environment: {}

serviceAccount:
  # For a role that gives access to the bucket.
  annotations: {}

# A container's limit is the node's budget plus this, for the kernel's share of its sockets.
memorySlackMi: 64

# In each role, `settings` are the keys of its section in the configuration file, and `scratchMi` is the
# ephemeral storage that a pod requests.

# Senders reach them through the Service RELEASE-receiver. They need Kubernetes 1.28 or later.
receivers:
  replicas: 2
  memoryMi: 488
  cpu: 100m
  scratchMi: 64
  maxUnavailable: 1
  # In a rolling update, the next receiver drains only when the last has been ready for this long, so that
  # a load balancer outside the cluster has found it. Kubernetes obeys that only from 1.34 on.
  minReadySeconds: 10
  # A secret with token, and with tls.crt and tls.key for the Service's name. If this is empty, anyone
  # who can reach the Service may send spans, in plain text.
  secret: etg-receiver
  settings: {}
  service:
    type: ClusterIP
    annotations: {}
    # Senders use the receivers of their own zone while it has any, since traffic between zones costs money.
    preferSameZone: true
  # By CPU, from `replicas` up to `maxReplicas`. It needs the metrics server.
  autoscaling:
    enabled: false
    maxReplicas: 8
    cpuPercent: 70
  # For OTLP over HTTP from outside the cluster. It takes the same keys as query.ingress.
  ingress:
    enabled: false
collectors:
  replicas: 2
  memoryMi: 192
  cpu: 50m
  scratchMi: 512
  maxUnavailable: 25%
  # As for receivers.
  autoscaling:
    enabled: false
  settings: {}
# Traces are kept for ever, unless `settings` here has `retain: 7d` or `retain-size: 100GB`. `standby: true` shortens takeovers.
assemblers:
  replicas: 2
  memoryMi: 256
  cpu: 100m
  scratchMi: 1024
  maxUnavailable: 1
  autoscaling:
    enabled: false
  settings: {}

# The page and Jaeger's API, at the Service RELEASE-query. Several replicas divide the indexing.
# `settings: {notify-alertmanager: [URL]}` reports incidents. Their links go to the ingress if its path is /, or to `public-url`.
query:
  enabled: true
  replicas: 1
  memoryMi: 488
  cpu: 100m
  # For the index. `settings: {index-size: 1GB}` bounds that.
  scratchMi: 1024
  # In a rolling update, this gives the Service time to find a new pod.
  minReadySeconds: 2
  # A secret with tls.crt, tls.key and token. If this is empty, anyone who can reach the Service may read every
  # trace, in plain text. That is for a proxy that authenticates, with a NetworkPolicy that admits only the proxy.
  secret: etg-query
  settings: {}
  service:
    type: ClusterIP
    annotations: {}
  ingress:
    enabled: false
    className: ""
    annotations: {}
    host: ""
    # Any other path must be removed by the controller, as with nginx.ingress.kubernetes.io/rewrite-target.
    path: /
    pathType: Prefix
    # A secret with the certificate for `host`. Without one, a page that has a token gets the controller's default certificate.
    tlsSecret: ""

# Each is the arguments of one `etg export`, such as
#   jaeger: [otlp, --to, "https://jaeger:4317", --class, error, --early]
#   payments: [otlp, --to, "https://tempo:4317", --where, 'resource.attributes["team"] == "payments"', --tenant-header, X-Scope-OrgID]
# Retention keeps what an exporter has not sent. So after you remove one, run `etg status --forget NAME`.
exporters: {}
exporterPods:
  # The pods of each exporter divide its traces in `shares`. That is a power of two, at least `replicas`, and can never be lowered.
  # With 1, an OTLP exporter raises it by itself, up to 8, when `kubectl scale` adds pods.
  replicas: 1
  shares: 1
  memoryMi: 448
  cpu: 100m
  scratchMi: 64

# For the Prometheus Operator. `labels` are those by which your Prometheus selects these objects.
monitoring:
  # Scrapes the nodes and the page. A query.secret of your own then needs ca.crt, and the name RELEASE-query.NAMESPACE.svc.
  serviceMonitor: false
  # Alerts on etg itself, and on new and surging failures in your services. They cover every cluster that this
  # Prometheus scrapes, so turn them on in one release only.
  rules: false
  failureRules: false
  labels: {}

# For every object.
commonLabels: {}

# For every pod. Each of these may also stand in a role, or in exporterPods, and then replaces the one here.
podLabels: {}
podAnnotations: {}
nodeSelector: {}
tolerations: []
affinity: {}
priorityClassName: ""
# If this is empty, each role's pods are spread over zones and machines as far as possible.
topologySpreadConstraints: []
extraVolumes: []
extraVolumeMounts: []
# More than the 25 s that a node takes at most to drain. Change it together with the setting `drain`.
terminationGracePeriodSeconds: 30
