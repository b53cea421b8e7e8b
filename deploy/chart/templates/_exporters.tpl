{{/* The command line of an exporter, as JSON. Takes the `root`, and its `arguments`. */}}
{{- define "etg.exportWords" -}}
{{- $words := list "export" }}
{{- range .arguments }}{{ $words = append $words (include "etg.text" .) }}{{ end }}
{{- $shares := (.root.Values.exporterPods).shares | default 1 | int }}
{{- if gt $shares 1 }}
{{- $words = append $words (printf "--shares=%d" $shares) }}
{{- else if and (eq (first (rest $words)) "otlp") (not (regexMatch " --(shares|heartbeat)" (join " " $words))) }}
{{- /* Otherwise each pod that `kubectl scale` adds would send every trace. Those of Kafka stand by. */}}
{{- $words = concat $words (list "--shares-max=8" "--heartbeat=2s") }}
{{- end }}
{{- toJson $words }}
{{- end }}

{{/* Fails if headers among the variables of all pods, which usually hold one backend's token, would go to several backends. */}}
{{- define "etg.checkHeaders" -}}
{{- $names := keys (.Values.environment | default dict) }}
{{- with .Values.secrets.environment }}
{{- $names = concat $names (keys ((lookup "v1" "Secret" $.Release.Namespace .).data | default dict)) }}
{{- end }}
{{- $takers := 0 }}
{{- if without $names "OTEL_EXPORTER_OTLP_HEADERS" "OTEL_EXPORTER_OTLP_TRACES_HEADERS" | len | ne (len $names) }}
{{- range .Values.exporters }}{{ if has "otlp" . }}{{ $takers = add1 $takers }}{{ end }}{{ end }}
{{- end }}
{{- if and (get .Values.settings "send-to") (has "OTEL_EXPORTER_OTLP_HEADERS" $names) (not (has "OTEL_EXPORTER_OTLP_METRICS_HEADERS" $names)) }}
{{- $takers = add1 $takers }}
{{- end }}
{{- if gt (int $takers) 1 }}
{{- fail "all backends would get the same OTEL_EXPORTER_OTLP_HEADERS; move each exporter's to a secret of its own, named in secrets.exporters" }}
{{- end }}
{{- end }}
