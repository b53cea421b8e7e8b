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

{{/* A StatefulSet's number of pods. With an autoscaler it is the present one, as an upgrade that left it out would reset it to 1. */}}
{{- define "etg.replicas" -}}
{{- if not (.set.autoscaling).enabled -}}
replicas: {{ .set.replicas }}
{{- else }}
{{- with lookup "apps/v1" "StatefulSet" .root.Release.Namespace (printf "%s-%s" (include "etg.name" .root) .role) -}}
replicas: {{ .spec.replicas }}
{{- end }}
{{- end }}
{{- end }}

{{- define "etg.autoscaler" -}}
{{- if (.set.autoscaling).enabled }}
{{- $name := printf "%s-%s" (include "etg.name" .root) .role }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
  labels: {{ include "etg.labels" . }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: {{ $name }}}
  minReplicas: {{ .set.replicas }}
  maxReplicas: {{ max .set.replicas (.set.autoscaling.maxReplicas | default 8) }}
  metrics:
    - type: Resource
      resource: {name: cpu, target: {type: Utilization, averageUtilization: {{ .set.autoscaling.cpuPercent | default 70 }}}}
  behavior:
    # One drain at a time, so that the others can take its work.
    scaleDown:
      policies: [{type: Pods, value: 1, periodSeconds: 60}]
{{- end }}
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
