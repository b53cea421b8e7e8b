{{- /* As on the command line, a detail such as span-metrics-dimension turns them on too. */}}
{{- $hasDetails := pick .Values.settings "span-metrics-dimension" "span-metrics-buckets" "span-metrics-series" | values | compact }}
{{- if dig "span-metrics" $hasDetails .Values.settings }}
{{- $name := printf "%s-span-metrics" (include "etg.name" .) }}
{{- $set := merge (deepCopy (.Values.exporterPods | default dict)) (dict "memoryMi" 448 "cpu" "100m") }}
{{- $context := dict "root" . "role" "span-metrics" "set" $set "callsNoNode" true "isScraped" true }}
{{- $_ := set $context "checksum" (include "etg.commonKeys" . | sha256sum) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{ include "etg.labels" $context }}
spec:
  selector: {{- include "etg.selector" $context | nindent 4 }}
  ports:
    - {name: http, port: 8888, appProtocol: http}
---
# One pod, since each would serve the same totals.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{ include "etg.labels" $context }}
spec:
  strategy: {type: Recreate}
  selector:
    matchLabels: {{- include "etg.selector" $context | nindent 6 }}
  template:
    {{- include "etg.pod" $context | nindent 4 }}
      containers:
        - name: span-metrics
          args: [metrics, --serve, "0.0.0.0:8888"]
          {{- include "etg.container" $context | nindent 10 }}
          ports:
            - {name: http, containerPort: 8888}
          {{- include "etg.probes" (dict "port" "http" "failures" 3) | nindent 10 }}
{{- if (.Values.monitoring).serviceMonitor }}
---
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata:
  name: {{ $name }}
  labels: {{ include "etg.labels" (dict "root" . "labels" .Values.monitoring.labels) }}
spec:
  selector:
    matchLabels: {{- include "etg.selector" $context | nindent 6 }}
  endpoints:
    - port: http
      interval: 15s
      relabelings:
        - {action: replace, targetLabel: job, replacement: "spans/{{ .Release.Namespace }}/{{ include "etg.name" . }}"}
{{- end }}
{{- end }}
