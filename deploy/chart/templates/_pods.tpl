{{/*
A pod's template, up to its containers. Besides `root`, `role` and `set`, the context may have:
  checksum     of the settings that the pod reads only when it starts
  isScraped    it serves /metrics on port 8888
  callsNoNode  it does not get the nodes' key, which opens every stream
  isHook       it reads the coming configuration, and finds the present one in /etc/etg/previous
  isFirst      it may run before the service account exists
  ownVariables the name of a secret with variables for this pod alone
*/}}
{{- define "etg.pod" -}}
{{- $name := include "etg.name" .root }}
{{- $options := include "etg.podOptions" . | fromYaml }}
{{- $annotations := dict }}
{{- with .checksum }}{{ $_ := set $annotations "checksum/settings" . }}{{ end }}
{{- if .isScraped }}{{ $annotations = merge $annotations (dict "prometheus.io/scrape" "true" "prometheus.io/port" "8888") }}{{ end -}}
metadata:
  labels: {{ include "etg.labels" (dict "root" .root "role" .role "labels" $options.podLabels) }}
  annotations: {{ mergeOverwrite $annotations ($options.podAnnotations | default dict) | toJson }}
spec:
  {{- if not .isFirst }}
  serviceAccountName: {{ $name }}
  {{- end }}
  automountServiceAccountToken: false
  enableServiceLinks: false
  securityContext:
    runAsNonRoot: true
    runAsUser: 65532
    fsGroup: 65532
    seccompProfile: {type: RuntimeDefault}
  imagePullSecrets: {{ toJson .root.Values.image.pullSecrets }}
  {{- range $key := list "nodeSelector" "tolerations" "affinity" "priorityClassName" }}
  {{- with get $options $key }}
  {{ $key }}: {{ toJson . }}
  {{- end }}
  {{- end }}
  terminationGracePeriodSeconds: {{ $options.terminationGracePeriodSeconds | default 30 }}
  topologySpreadConstraints:
    {{- $selector := dict "labelSelector" (dict "matchLabels" (include "etg.selector" . | fromYaml)) }}
    {{- range $options.topologySpreadConstraints }}
    - {{ merge (deepCopy .) (ternary dict $selector (hasKey . "labelSelector")) | toJson }}
    {{- else }}
    {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
    - {{ merge (dict "maxSkew" 1 "topologyKey" . "whenUnsatisfiable" "ScheduleAnyway") $selector | toJson }}
    {{- end }}
    {{- end }}
  volumes:
    {{- if .isHook }}
    - {name: config, configMap: {name: {{ $name }}-reconfigure}}
    - {name: previous, configMap: {name: {{ $name }}, optional: true}}
    {{- else }}
    - {name: config, configMap: {name: {{ $name }}}}
    {{- end }}
    {{- if not .callsNoNode }}
    {{- $secret := include "etg.secret" (dict "root" .root "role" "tls" "name" .root.Values.secrets.tls) }}
    {{- /* A hook runs before the upgrade that makes a secret. */}}
    - {name: tls, secret: {secretName: {{ $secret }}, defaultMode: 288, optional: {{ .isHook | default false }}}}
    {{- end }}
    - {name: scratch, emptyDir: {}}
    {{- with .set.secret }}
    - {name: own, secret: {secretName: {{ include "etg.secret" (dict "root" $.root "role" $.role "name" .) }}, defaultMode: 288}}
    {{- end }}
    {{- range $options.extraVolumes }}
    - {{ toJson . }}
    {{- end }}
{{- end }}

{{/* The values that a role may set for itself, and else shares with the others. */}}
{{- define "etg.podOptions" -}}
{{- range list "podLabels" "podAnnotations" "nodeSelector" "tolerations" "affinity" "priorityClassName" "topologySpreadConstraints" "extraVolumes" "extraVolumeMounts" "terminationGracePeriodSeconds" }}
{{ . }}: {{ get (hasKey $.set . | ternary $.set $.root.Values) . | default nil | toJson }}
{{- end }}
{{- end }}

{{/* What all containers share. Takes the pod's context. */}}
{{- define "etg.container" -}}
{{- $values := .root.Values -}}
image: {{ $values.image.repository }}:{{ $values.image.tag | default .root.Chart.AppVersion | include "etg.text" }}
{{- with $values.image.pullPolicy }}
imagePullPolicy: {{ . }}
{{- end }}
env:
  - {name: ETG_CONFIG, value: /etc/etg/config/etg.toml}
  {{- /* If this is an IPv6 address, 0.0.0.0 in the configuration stands for [::]. */}}
  - name: POD_IP
    valueFrom: {fieldRef: {fieldPath: status.podIP}}
  {{- if eq .role "receiver" }}
  - name: POD_INDEX
    valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
  {{- else if has .role (list "collector" "assembler") }}
  {{- /* Kubernetes copies this label from the machine to its pods, if PodTopologyLabelsAdmission is on. */}}
  - name: ETG_ZONE
    valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
  {{- end }}
  {{- range $name, $value := $values.environment }}
  - {name: {{ $name }}, value: {{ include "etg.text" $value | quote }}}
  {{- end }}
{{- with list $values.secrets.environment .ownVariables | compact }}
envFrom:
  {{- range . }}
  - secretRef: {name: {{ . }}}
  {{- end }}
{{- end }}
resources:
  requests:
    cpu: {{ quote .set.cpu }}
    memory: {{ add .set.memoryMi $values.memorySlackMi }}Mi
    {{- with .set.scratchMi }}
    ephemeral-storage: {{ int . }}Mi
    {{- end }}
  limits: {memory: {{ add .set.memoryMi $values.memorySlackMi }}Mi}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: config, mountPath: /etc/etg/config, readOnly: true}
  {{- if .isHook }}
  - {name: previous, mountPath: /etc/etg/previous, readOnly: true}
  {{- end }}
  {{- /* The present configuration names this folder, so a hook must find the present policies in it. */}}
  - {name: {{ .isHook | default false | ternary "previous" "config" }}, mountPath: /etc/etg/policies, readOnly: true}
  {{- if not .callsNoNode }}
  - {name: tls, mountPath: /etc/etg/tls, readOnly: true}
  {{- end }}
  - {name: scratch, mountPath: /tmp}
  {{- if .set.secret }}
  - {name: own, mountPath: /etc/etg/own, readOnly: true}
  {{- end }}
  {{- range (include "etg.podOptions" . | fromYaml).extraVolumeMounts }}
  - {{ toJson . }}
  {{- end }}
{{- end }}

{{/* The probes of a container. Takes their `port`, and the `failures` after which it is not ready. */}}
{{- define "etg.probes" -}}
readinessProbe:
  httpGet: {path: /readyz, port: {{ .port }}}
  periodSeconds: 2
  timeoutSeconds: 2
  failureThreshold: {{ .failures }}
# Patient: others take over from a stuck node within a second, so nothing hangs on this.
livenessProbe:
  httpGet: {path: /healthz, port: {{ .port }}}
  periodSeconds: 10
  timeoutSeconds: 5
  failureThreshold: 6
{{- end }}
