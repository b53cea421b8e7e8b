{{- $name := include "etg.name" . }}
{{- $labels := include "etg.labels" (dict "root" . "labels" (.Values.monitoring).labels) }}
{{- if (.Values.monitoring).serviceMonitor }}
{{- $context := dict "root" . "role" "metrics" }}
---
# The receivers' own Service may be open to the outside, so it has no port for metrics.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-metrics
  labels: {{ include "etg.labels" $context }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "etg.selector" (dict "root" .) | nindent 4 }}
  ports:
    - {name: metrics, port: 8888, targetPort: metrics, appProtocol: http}
---
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  selector:
    matchLabels: {{- include "etg.selector" $context | nindent 6 }}
  endpoints:
    - port: metrics
      interval: 15s
      # The alerts and the dashboard expect one job for each cluster, whose name starts with etg.
      relabelings:
        - {action: replace, targetLabel: job, replacement: "etg/{{ .Release.Namespace }}/{{ $name }}"}
{{- if .Values.query.enabled }}
---
# The groups of failures. Their job is not the cluster's, as a page that is still indexing is no node that is down.
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata:
  name: {{ $name }}-query
  labels: {{ $labels }}
spec:
  selector:
    matchLabels: {{- include "etg.selector" (dict "root" . "role" "query") | nindent 6 }}
  endpoints:
    - interval: 15s
      # Otherwise the label `service` would be the name of the page's Service, and not that of the one that fails.
      honorLabels: true
      relabelings:
        - {action: replace, targetLabel: job, replacement: "failures/{{ .Release.Namespace }}/{{ $name }}"}
      {{- with include "etg.secret" (dict "root" . "role" "query" "name" .Values.query.secret) }}
      port: https
      scheme: https
      authorization: {credentials: {name: {{ . }}, key: token}}
      tlsConfig:
        serverName: {{ $name }}-query.{{ $.Release.Namespace }}.svc
        ca: {secret: {name: {{ . }}, key: ca.crt}}
      {{- else }}
      port: http
      {{- end }}
{{- end }}
{{- end }}
{{- if (.Values.monitoring).rules }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec: {{- .Files.Get "alerts.yml" | nindent 2 }}
{{- end }}
{{- if (.Values.monitoring).failureRules }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ $name }}-failures
  labels: {{ $labels }}
spec: {{- .Files.Get "failure-alerts.yml" | nindent 2 }}
{{- end }}
