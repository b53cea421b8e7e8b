{{- define "etg.name" -}}
{{ .Release.Name | trunc 40 | trimSuffix "-" }}
{{- end }}

{{/* Not empty if the cluster receives OTLP itself, instead of reading Kafka. */}}
{{- define "etg.receives" -}}
{{- if not (hasPrefix "kafka://" .Values.streams) }}true{{ end }}
{{- end }}

{{/* These take the root and a role. */}}
{{- define "etg.selector" -}}
app.kubernetes.io/name: etg
app.kubernetes.io/instance: {{ .root.Release.Name }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{/* Pods are listed by name, so that one that restarts keeps its place and its streams. */}}
{{- define "etg.addresses" -}}
{{- $set := printf "%s-%s" (include "etg.name" .root) .role -}}
["{{ $set }}-{0..{{ sub .replicas 1 }}}.{{ $set }}.{{ .root.Release.Namespace }}.svc:7400"]
{{- end }}

{{- define "etg.settings" -}}
{{- range $key, $value := . }}
{{ $key }} = {{ toRawJson $value }}
{{- end }}
{{- end }}

{{/* What all pods share. Takes the root, and perhaps a secret to mount, a configMap and callsNoNode. */}}
{{- define "etg.pod" -}}
serviceAccountName: {{ include "etg.name" .root }}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  fsGroup: 65532
  seccompProfile: {type: RuntimeDefault}
imagePullSecrets: {{ toJson .root.Values.image.pullSecrets }}
nodeSelector: {{ toJson .root.Values.nodeSelector }}
tolerations: {{ toJson .root.Values.tolerations }}
volumes:
  - {name: config, configMap: {name: {{ .configMap | default (include "etg.name" .root) }}}}
  {{- if not .callsNoNode }}
  - {name: tls, secret: {secretName: {{ .root.Values.secrets.tls }}, defaultMode: 288}}
  {{- end }}
  - {name: scratch, emptyDir: {}}
  {{- with .secret }}
  - {name: own, secret: {secretName: {{ . }}, defaultMode: 288}}
  {{- end }}
{{- end }}

{{/* What all containers share. Takes the same, and a memoryMi and a cpu. */}}
{{- define "etg.container" -}}
{{- $values := .root.Values -}}
image: {{ $values.image.repository }}:{{ $values.image.tag | default .root.Chart.AppVersion }}
env:
  - {name: ETG_CONFIG, value: /etc/etg/config/etg.toml}
  {{- if eq .role "receiver" }}
  - name: POD_INDEX
    valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
  {{- end }}
  {{- range $name, $value := $values.environment }}
  - {name: {{ $name }}, value: {{ quote $value }}}
  {{- end }}
{{- with $values.secrets.environment }}
envFrom:
  - secretRef: {name: {{ . }}}
{{- end }}
resources:
  requests: {cpu: {{ quote .cpu }}, memory: {{ add .memoryMi $values.memorySlackMi }}Mi}
  limits: {memory: {{ add .memoryMi $values.memorySlackMi }}Mi}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: config, mountPath: /etc/etg/config, readOnly: true}
  {{- if not .callsNoNode }}
  - {name: tls, mountPath: /etc/etg/tls, readOnly: true}
  {{- end }}
  - {name: scratch, mountPath: /tmp}
  {{- if .secret }}
  - {name: own, mountPath: /etc/etg/own, readOnly: true}
  {{- end }}
{{- end }}
