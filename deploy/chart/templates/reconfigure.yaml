{{/* A new store does not exist yet before the upgrade, and is made with the new settings anyway. */}}
{{- $live := dig "data" "etg.toml" "" (lookup "v1" "ConfigMap" .Release.Namespace (include "etg.name" .)) }}
{{- if or (not $live) (contains (printf "store = %s" (quote .Values.store)) $live) }}
{{- $name := printf "%s-reconfigure" (include "etg.name" .) }}
{{- $context := dict "root" . "role" "reconfigure" "memoryMi" 256 "cpu" "50m" "configMap" $name }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
  annotations:
    helm.sh/hook: pre-upgrade,pre-rollback
    helm.sh/hook-weight: "-1"
data:
  etg.toml: |
    {{- include "etg.config" . }}
---
# Nodes refuse settings that their store has never had, so it gets the new ones before any pod does.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}
  annotations:
    helm.sh/hook: pre-upgrade,pre-rollback
spec:
  backoffLimit: 2
  template:
    metadata:
      labels: {{- include "etg.selector" $context | nindent 8 }}
    spec:
      {{- include "etg.pod" $context | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: reconfigure
          args: [reconfigure]
          {{- include "etg.container" $context | nindent 10 }}
{{- end }}
