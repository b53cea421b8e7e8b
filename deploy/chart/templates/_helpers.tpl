{{- define "etg.name" -}}
{{ .Release.Name | trunc 40 | trimSuffix "-" }}
{{- end }}

{{/* Not empty if the cluster receives OTLP itself, instead of reading Kafka. */}}
{{- define "etg.receives" -}}
{{- if not (hasPrefix "kafka://" .Values.streams) }}true{{ end }}
{{- end }}

{{/* The helpers below take a context: the `root`, a `role`, and that role's values as `set`. */}}
{{- define "etg.selector" -}}
app.kubernetes.io/name: etg
app.kubernetes.io/instance: {{ quote .root.Release.Name }}
{{- with .role }}
app.kubernetes.io/component: {{ . }}
{{- end }}
{{- end }}

{{/* The chart's own labels win over the user's, since selectors depend on them. */}}
{{- define "etg.labels" -}}
{{ merge (include "etg.selector" . | fromYaml) (.labels | default dict) (.root.Values.commonLabels | default dict) | toJson }}
{{- end }}

{{/* Pods are listed by name, so that one that restarts keeps its place and its streams. */}}
{{- define "etg.addresses" -}}
{{- $name := printf "%s-%s" (include "etg.name" .root) .role -}}
["{{ $name }}-{0..{{ sub .set.replicas 1 }}}.{{ $name }}.{{ .root.Release.Namespace }}.svc:7400"]
{{- end }}

{{/* The secret to mount for the one that the values call `name`. Only a default name is ever replaced by a generated secret. */}}
{{- define "etg.secret" -}}
{{- $isDefault := eq .name (printf "etg-%s" .role) }}
{{- if and .root.Values.secrets.generate $isDefault (not (lookup "v1" "Secret" .root.Release.Namespace .name)) }}
{{- printf "%s-%s-auto" (include "etg.name" .root) .role }}
{{- else }}
{{- .name }}
{{- end }}
{{- end }}

{{- define "etg.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "etg.name" .root }}-{{ .role }}
  labels: {{ include "etg.labels" . }}
spec:
  maxUnavailable: {{ .set.maxUnavailable }}
  selector:
    matchLabels: {{- include "etg.selector" . | nindent 6 }}
{{- end }}

{{/* A value as text. Helm reads numbers as floats, and would print a large one with an exponent. */}}
{{- define "etg.text" -}}
{{ if kindIs "string" . }}{{ . }}{{ else if not (kindIs "invalid" .) }}{{ toJson . }}{{ end }}
{{- end }}
