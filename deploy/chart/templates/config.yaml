apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ include "etg.name" . }}
  labels: {{ include "etg.labels" (dict "root" .) }}
  annotations: {{ toJson .Values.serviceAccount.annotations }}
---
# Assemblers read the lists of nodes again, so a change of replicas restarts no pod.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "etg.name" . }}
  labels: {{ include "etg.labels" (dict "root" .) }}
data:
  {{- include "etg.files" (dict "root" . "folder" "/etc/etg/policies") }}
