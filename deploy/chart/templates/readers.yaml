{{- if .Values.query.enabled }}
{{- $context := dict "root" . "role" "query" "set" .Values.query }}
{{- $scheme := empty .Values.query.secret | ternary "http" "https" }}
{{- $_ := set $context "checksum" (include "etg.startingKeys" $context | sha256sum) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ include "etg.name" . }}-query
  labels: {{ include "etg.labels" $context }}
  annotations: {{ (.Values.query.service).annotations | default dict | toJson }}
spec:
  type: {{ (.Values.query.service).type | default "ClusterIP" }}
  selector: {{- include "etg.selector" $context | nindent 4 }}
  ports:
    # By name, so that a pod of the other scheme gets no requests while TLS is turned on or off.
    - {name: {{ $scheme }}, port: 16686, targetPort: {{ $scheme }}, appProtocol: {{ $scheme }}}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ include "etg.name" . }}-query
  labels: {{ include "etg.labels" $context }}
spec:
  replicas: {{ .Values.query.replicas | default 1 }}
  minReadySeconds: {{ .Values.query.minReadySeconds | default 0 }}
  selector:
    matchLabels: {{- include "etg.selector" $context | nindent 6 }}
  template:
    {{- include "etg.pod" $context | nindent 4 }}
      containers:
        - name: query
          args: [query]
          {{- include "etg.container" $context | nindent 10 }}
          ports:
            - {name: {{ $scheme }}, containerPort: 16686}
          readinessProbe:
            httpGet: {path: /readyz, port: {{ $scheme }}, scheme: {{ upper $scheme }}}
          {{- if semverCompare ">=1.30.0-0" .Capabilities.KubeVersion.Version }}
          # It exits at once on SIGTERM, and the Service sends it requests for a moment longer.
          lifecycle: {preStop: {sleep: {seconds: 5}}}
          {{- end }}
{{- end }}
{{- $set := merge (deepCopy (.Values.exporterPods | default dict)) (dict "memoryMi" 448 "cpu" "100m" "replicas" 1 "shares" 1) }}
{{- if gt (int $set.replicas) (int $set.shares) }}
{{- fail "set exporterPods.shares to at least exporterPods.replicas, so that the pods divide the traces" }}
{{- end }}
{{- include "etg.checkHeaders" . }}
{{- range $name, $arguments := .Values.exporters }}
{{- $context := dict "root" $ "role" (printf "export-%s" $name) "set" $set "callsNoNode" true }}
{{- $_ := set $context "ownVariables" (get ($.Values.secrets.exporters | default dict) $name) }}
{{- $_ := set $context "checksum" (include "etg.commonKeys" $ | sha256sum) }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ include "etg.name" $ }}-export-{{ $name }}
  labels: {{ include "etg.labels" $context }}
spec:
  replicas: {{ $set.replicas }}
  strategy: {type: Recreate}
  selector:
    matchLabels: {{- include "etg.selector" $context | nindent 6 }}
  template:
    {{- include "etg.pod" $context | nindent 4 }}
      containers:
        - name: export
          args: {{ include "etg.exportWords" (dict "root" $ "arguments" $arguments) }}
          {{- include "etg.container" $context | nindent 10 }}
          ports:
            - {name: probes, containerPort: 8889}
          {{- include "etg.probes" (dict "port" "probes" "failures" 3) | nindent 10 }}
{{- end }}
