apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ include "etg.name" . }}
  labels: {{ include "etg.labels" (dict "root" .) }}
  annotations: {{ toJson .Values.serviceAccount.annotations }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "etg.name" . }}
  labels: {{ include "etg.labels" (dict "root" .) }}
data:
  {{- include "etg.files" (dict "root" . "folder" "/etc/etg/policies") }}
