{{- if .Values.query.enabled }}
{{- $context := merge (dict "root" . "role" "query") .Values.query }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ include "etg.name" . }}-query
spec:
  selector: {{- include "etg.selector" $context | nindent 4 }}
  ports:
    - {name: https, port: 16686}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ include "etg.name" . }}-query
spec:
  selector:
    matchLabels: {{- include "etg.selector" $context | nindent 6 }}
  template:
    metadata:
      labels: {{- include "etg.selector" $context | nindent 8 }}
      annotations:
        checksum/settings: {{ list .Values.streams .Values.store .Values.settings .Values.query.memoryMi | toJson | sha256sum }}
    spec:
      {{- include "etg.pod" $context | nindent 6 }}
      containers:
        - name: query
          args: [query]
          {{- include "etg.container" $context | nindent 10 }}
          ports:
            - {name: https, containerPort: 16686}
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
{{- end }}
{{- range $name, $arguments := .Values.exporters }}
{{- $context := dict "root" $ "role" (printf "export-%s" $name) "memoryMi" 448 "cpu" "100m" "callsNoNode" true }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ include "etg.name" $ }}-export-{{ $name }}
spec:
  strategy: {type: Recreate}
  selector:
    matchLabels: {{- include "etg.selector" $context | nindent 6 }}
  template:
    metadata:
      labels: {{- include "etg.selector" $context | nindent 8 }}
      annotations:
        checksum/settings: {{ list $.Values.streams $.Values.store $.Values.settings | toJson | sha256sum }}
    spec:
      {{- include "etg.pod" $context | nindent 6 }}
      containers:
        - name: export
          {{- $words := list "export" }}
          {{- range $arguments }}
          {{- $words = append $words (kindIs "string" . | ternary . (toJson .)) }}
          {{- end }}
          args: {{ toJson $words }}
          {{- include "etg.container" $context | nindent 10 }}
{{- end }}
