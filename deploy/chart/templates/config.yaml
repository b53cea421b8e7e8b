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
    streams = {{ required "set streams to kafka://HOST:PORT/TOPIC" .Values.streams | quote }}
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

    [query]
    listen = "0.0.0.0:16686"
    memory = "{{ .Values.query.memoryMi }}MiB"
    index = "/tmp/index"
    tls-cert = "/etc/etg/own/tls.crt"
    tls-key = "/etc/etg/own/tls.key"
    token-file = "/etc/etg/own/token"
