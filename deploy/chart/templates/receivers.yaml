{{- if include "etg.receives" . }}
{{- $name := printf "%s-receiver" (include "etg.name" .) }}
{{- if semverCompare "<1.28.0-0" .Capabilities.KubeVersion.Version }}{{ fail "receivers need Kubernetes 1.28, which numbers its pods" }}{{ end }}
{{- $set := .Values.receivers }}
{{- $context := dict "root" . "role" "receiver" "set" $set "callsNoNode" true "isScraped" true }}
{{- $_ := set $context "checksum" (include "etg.startingKeys" $context | sha256sum) }}
{{- $service := $set.service | default dict }}
{{- $annotations := deepCopy ($service.annotations | default dict) }}
{{- $hasDistribution := semverCompare ">=1.31.0-0" .Capabilities.KubeVersion.Version }}
{{- if and $service.preferSameZone (not $hasDistribution) }}
{{- $annotations = merge $annotations (dict "service.kubernetes.io/topology-mode" "Auto") }}
{{- end }}
---
# Any receiver takes any span, so nothing routes by trace ID.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{ include "etg.labels" $context }}
  annotations: {{ toJson $annotations }}
spec:
  type: {{ $service.type | default "ClusterIP" }}
  {{- if and $service.preferSameZone $hasDistribution }}
  trafficDistribution: PreferClose
  {{- end }}
  selector: {{- include "etg.selector" $context | nindent 4 }}
  ports:
    # To a service mesh, grpc and http mean plain text.
    - {name: otlp-grpc, port: 4317, appProtocol: {{ empty $set.secret | ternary "grpc" "tls" }}}
    - {name: otlp-http, port: 4318, appProtocol: {{ empty $set.secret | ternary "http" "https" }}}
---
# Its name resolves to the pods that are ready, for a gRPC sender that balances by itself.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-pods
  labels: {{ include "etg.labels" (dict "root" .) }}
spec:
  clusterIP: None
  selector: {{- include "etg.selector" $context | nindent 4 }}
  ports:
    - {name: otlp-grpc, port: 4317, appProtocol: {{ empty $set.secret | ternary "grpc" "tls" }}}
    - {name: otlp-http, port: 4318, appProtocol: {{ empty $set.secret | ternary "http" "https" }}}
---
{{ include "etg.disruptionBudget" $context }}
---
# A StatefulSet only to number the pods, so that each writes to a slot of its own in the log.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{ include "etg.labels" $context }}
spec:
  serviceName: {{ $name }}
  {{ include "etg.replicas" $context }}
  minReadySeconds: {{ $set.minReadySeconds | default 0 }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "etg.selector" $context | nindent 6 }}
  template:
    {{- include "etg.pod" $context | nindent 4 }}
      containers:
        - name: receiver
          args: [receiver, --id, $(POD_INDEX)]
          {{- include "etg.container" $context | nindent 10 }}
          ports:
            - {name: otlp-grpc, containerPort: 4317}
            - {name: otlp-http, containerPort: 4318}
            - {name: metrics, containerPort: 8888}
          # A receiver that fails must get no new connections after 10 s, or traces may be cut short.
          {{- include "etg.probes" (dict "port" "metrics" "failures" 2) | nindent 10 }}
{{- include "etg.autoscaler" $context }}
{{- end }}
