apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ include "etg.name" . }}
  annotations: {{ toJson .Values.serviceAccount.annotations }}
---
# Assemblers read the lists of nodes again, so a change of replicas restarts no pod.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "etg.name" . }}
data:
  etg.toml: |
    {{- include "etg.config" . }}
{{- define "etg.config" }}
    {{- with .Values.streams }}
    {{- if not (regexMatch "^(kafka|s3)://" .) }}
    {{- fail "set streams to kafka://HOST:PORT/TOPIC or s3://BUCKET/PREFIX, or leave it empty" }}
    {{- end }}
    streams = {{ quote . }}
    {{- end }}
    {{- if include "etg.receives" . }}
    request-log = true
    {{- end }}
    store = {{ required "set store to s3://BUCKET/PREFIX" .Values.store | quote }}
    tls = "/etc/etg/tls"
    collectors = {{ include "etg.addresses" (dict "root" . "role" "collector" "replicas" .Values.collectors.replicas) }}
    assemblers = {{ include "etg.addresses" (dict "root" . "role" "assembler" "replicas" .Values.assemblers.replicas) }}
    {{- include "etg.settings" .Values.settings | indent 4 }}
    {{- range $role, $set := dict "collector" .Values.collectors "assembler" .Values.assemblers }}

    [{{ $role }}]
    listen = "0.0.0.0:7400"
    metrics = "0.0.0.0:8888"
    memory = "{{ $set.memoryMi }}MiB"
    {{- include "etg.settings" $set.settings | indent 4 }}
    {{- end }}
    {{- if include "etg.receives" . }}

    [receiver]
    listen-otlp = ["0.0.0.0:4317", "0.0.0.0:4318"]
    metrics = "0.0.0.0:8888"
    memory = "{{ .Values.receivers.memoryMi }}MiB"
    {{- if .Values.receivers.secret }}
    otlp-cert = "/etc/etg/own/tls.crt"
    otlp-key = "/etc/etg/own/tls.key"
    otlp-token-file = "/etc/etg/own/token"
    {{- else }}
    no-tls = true
    {{- end }}
    {{- include "etg.settings" .Values.receivers.settings | indent 4 }}
    {{- end }}

    [query]
    listen = "0.0.0.0:16686"
    memory = "{{ .Values.query.memoryMi }}MiB"
    index = "/tmp/index"
    tls-cert = "/etc/etg/own/tls.crt"
    tls-key = "/etc/etg/own/tls.key"
    token-file = "/etc/etg/own/token"
{{- end }}
