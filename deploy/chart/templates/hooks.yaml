{{/* A Job that Helm waits for. Takes a pod's context, with the `events` before which it runs, its `args`, and a `name` if that is not its role. */}}
{{- define "etg.hook" -}}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ include "etg.name" .root }}-{{ .name | default .role }}
  labels: {{ include "etg.labels" . }}
  annotations:
    helm.sh/hook: {{ .events }}
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
    helm.sh/hook-output-log-policy: hook-succeeded,hook-failed
spec:
  backoffLimit: 0
  # Helm never removes a hook that has failed.
  ttlSecondsAfterFinished: 3600
  template:
    {{- include "etg.pod" . | nindent 4 }}
      restartPolicy: Never
      containers:
        - name: {{ .role }}
          args: [{{ .role }}, {{ .args }}]
          {{- include "etg.container" . | nindent 10 }}
{{- end }}

{{- if not .Values.skipHooks }}
{{- $name := printf "%s-reconfigure" (include "etg.name" .) }}
{{- $context := dict "root" . "role" "reconfigure" "set" (dict "memoryMi" 256 "cpu" "50m") "isHook" true }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
  labels: {{ include "etg.labels" $context }}
  annotations:
    helm.sh/hook: pre-install,pre-upgrade,pre-rollback
    helm.sh/hook-weight: "-1"
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded,hook-failed
data:
  {{- include "etg.files" (dict "root" . "folder" "/etc/etg/config") }}
---
# Hooks run in the order of their names.
# The schema does not know the keys of `settings`, or the policies. This stops a release whose pods would refuse them.
{{ include "etg.hook" (merge (dict "role" "check" "events" "pre-install,pre-upgrade" "args" "--offline" "isFirst" true "callsNoNode" true) $context) }}
{{- range $exporter, $arguments := .Values.exporters }}
{{- $words := include "etg.exportWords" (dict "root" $ "arguments" $arguments) | trimPrefix "[" | trimSuffix "]" }}
{{- $check := dict "role" "check" "events" "pre-install,pre-upgrade" "args" (print "--offline, --, " $words) "isFirst" true "callsNoNode" true }}
{{- $_ := set $check "ownVariables" (get ($.Values.secrets.exporters | default dict) $exporter) }}
{{- /* A Job's name has at most 63 characters. */}}
{{- $isLong := gt (len (print (include "etg.name" $) $exporter)) 56 }}
{{- $_ := set $check "name" (print "check-" (ternary (sha256sum $exporter | trunc 5) $exporter $isLong)) }}
---
# An exporter's old pod is gone before its new one is tried.
{{ include "etg.hook" (merge $check $context) }}
{{- end }}
---
# Nodes refuse settings that their store has never had, so it gets the new ones before any pod does.
# Only the settings that the upgrade edits change, so those that were set with `etg reconfigure` stay.
{{ include "etg.hook" (merge (dict "events" "pre-upgrade" "args" "--previous, /etc/etg/previous/etg.toml") $context) }}
---
{{ include "etg.hook" (merge (dict "name" "rollback" "events" "pre-rollback" "args" "--previous, /etc/etg/previous/etg.toml, --rollback") $context) }}
{{- end }}
