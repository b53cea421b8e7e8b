{{/* Keys of the configuration file. Takes the chart's own and then the user's, which win. */}}
{{- define "etg.keys" -}}
{{- $keys := dict }}
{{- range . }}{{ range $key, $value := . }}{{ $_ := set $keys $key $value }}{{ end }}{{ end }}
{{- range $key, $value := $keys }}
{{- if not (kindIs "invalid" $value) }}
    {{ $key }} = {{ toRawJson $value }}
{{- end }}
{{- end }}
{{- end }}

{{/* The keys at the top of the file. A change in them restarts every pod. */}}
{{- define "etg.commonKeys" -}}
{{- $own := dict "store" (required "set store to s3://BUCKET/PREFIX" .Values.store) "tls" "/etc/etg/tls" "probes" "0.0.0.0:8889" }}
{{- with .Values.streams }}{{ $_ := set $own "streams" . }}{{ end }}
{{- /* Senders come through the receivers' Service, which obeys /readyz. */}}
{{- if include "etg.receives" . }}{{ $own = merge $own (dict "request-log" true "balanced" true) }}{{ end }}
{{- include "etg.keys" (list $own .Values.settings) }}
{{- end }}

{{/* The section of the `role` in the context. */}}
{{- define "etg.section" -}}
{{- $own := dict "memory" (printf "%dMiB" (int .set.memoryMi)) }}
{{- if eq .role "receiver" }}
{{- $own = merge $own (dict "listen-otlp" (list "0.0.0.0:4317" "0.0.0.0:4318") "metrics" "0.0.0.0:8888") }}
{{- $secured := dict "otlp-cert" "/etc/etg/own/tls.crt" "otlp-key" "/etc/etg/own/tls.key" "otlp-token-file" "/etc/etg/own/token" }}
{{- $own = merge $own (empty .set.secret | ternary (dict "no-tls" true) $secured) }}
{{- else if eq .role "query" }}
{{- $own = merge $own (dict "listen" "0.0.0.0:16686" "index" "/tmp/index") }}
{{- if gt (int .set.replicas) 1 }}{{ $own = merge $own (dict "divide-indexing" true) }}{{ end }}
{{- $ingress := .set.ingress | default dict }}
{{- /* Any other path may be a pattern. */}}
{{- if and $ingress.enabled (eq ($ingress.path | default "/") "/") }}
{{- $_ := set $own "public-url" (printf "%s://%s" (or $ingress.tlsSecret .set.secret | empty | ternary "http" "https") $ingress.host) }}
{{- end }}
{{- $secured := dict "tls-cert" "/etc/etg/own/tls.crt" "tls-key" "/etc/etg/own/tls.key" "token-file" "/etc/etg/own/token" }}
{{- $own = merge $own (empty .set.secret | ternary (dict "no-tls" true) $secured) }}
{{- else }}
{{- $own = merge $own (dict "listen" "0.0.0.0:7400" "metrics" "0.0.0.0:8888") }}
{{- end }}

    [{{ .role }}]
{{- include "etg.keys" (list $own .set.settings) }}
{{- end }}

{{- define "etg.config" }}
    {{- if and (not (include "etg.receives" .)) (keys .Values.settings .Values.receivers.settings | join " " | contains "redact") }}
    {{- fail "only receivers redact, so redact the spans before they enter the topic" }}
    {{- end }}
    {{- if get .Values.settings "forward-to" }}{{ fail "only `etg up` obeys forward-to; give that backend in exporters" }}{{ end }}
    {{- include "etg.commonKeys" . }}
    {{- include "etg.section" (dict "role" "collector" "set" .Values.collectors) }}
    {{- include "etg.section" (dict "role" "assembler" "set" .Values.assemblers) }}
    {{- if include "etg.receives" . }}
    {{- include "etg.section" (dict "role" "receiver" "set" .Values.receivers) }}
    {{- end }}
    {{- include "etg.section" (dict "role" "query" "set" .Values.query) }}
{{- end }}

{{/* The data of a ConfigMap. Takes the `root`, and the `folder` in which its pods find the policies. */}}
{{- define "etg.files" }}
  {{- with .root.Values.policies }}
  policies.yaml: {{ toJson . }}
  {{- end }}
  etg.toml: |
    {{- if .root.Values.policies }}
    {{- if .root.Values.settings.policies }}{{ fail "give policies or settings.policies, but not both" }}{{ end }}
    policies = "{{ .folder }}/policies.yaml"
    {{- end }}
    {{- include "etg.config" .root }}
{{- end }}

{{/* What a node of the `role` in the context reads only when it starts. */}}
{{- define "etg.startingKeys" -}}
{{ include "etg.commonKeys" .root }}{{ include "etg.section" . }}
{{- end }}
