{{- $name := printf "%s-reconfigure" (include "etg.name" .) }}
{{- $context := dict "root" . "role" "reconfigure" "set" (dict "memoryMi" 256 "cpu" "50m") "isHook" true }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
  labels: {{ include "etg.labels" $context }}
  annotations:
    helm.sh/hook: pre-upgrade,pre-rollback
    helm.sh/hook-weight: "-1"
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded,hook-failed
data:
  {{- include "etg.files" (dict "root" . "folder" "/etc/etg/config") }}
---
# Nodes refuse settings that their store has never had, so it gets the new ones before any pod does.
# The Job fails, and stops the upgrade, if that would undo a change that was made with `etg reconfigure`.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}
  labels: {{ include "etg.labels" $context }}
  annotations:
    helm.sh/hook: pre-upgrade,pre-rollback
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
    helm.sh/hook-output-log-policy: hook-succeeded,hook-failed
spec:
  backoffLimit: 0
  # Helm never removes a hook that has failed.
  ttlSecondsAfterFinished: 3600
  template:
    {{- include "etg.pod" $context | nindent 4 }}
      restartPolicy: Never
      containers:
        - name: reconfigure
          args: [reconfigure, --previous, /etc/etg/previous/etg.toml]
          {{- include "etg.container" $context | nindent 10 }}
