{{- range $role, $set := dict "collector" .Values.collectors "assembler" .Values.assemblers }}
{{- $name := printf "%s-%s" (include "etg.name" $) $role }}
{{- $context := dict "root" $ "role" $role "memoryMi" $set.memoryMi "cpu" $set.cpu }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  clusterIP: None
  # An assembler finds its own place in the list by its name, before it is ready.
  publishNotReadyAddresses: true
  selector: {{- include "etg.selector" $context | nindent 4 }}
  ports:
    - {name: grpc, port: 7400}
    - {name: metrics, port: 8888}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: {{ $set.maxUnavailable }}
  selector:
    matchLabels: {{- include "etg.selector" $context | nindent 6 }}
---
# A StatefulSet for its stable names only. No node has a volume that matters.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
spec:
  serviceName: {{ $name }}
  replicas: {{ $set.replicas }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "etg.selector" $context | nindent 6 }}
  template:
    metadata:
      labels: {{- include "etg.selector" $context | nindent 8 }}
      annotations:
        prometheus.io/scrape: "true"
        prometheus.io/port: "8888"
        checksum/settings: {{ list $.Values.streams $.Values.store $.Values.settings $set.settings | toJson | sha256sum }}
    spec:
      {{- include "etg.pod" $context | nindent 6 }}
      # More than the 25 s that a node takes at most to hand over.
      terminationGracePeriodSeconds: 30
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "etg.selector" $context | nindent 14 }}
      {{- if eq $role "assembler" }}
      initContainers:
        - name: init
          args: [init]
          {{- include "etg.container" $context | nindent 10 }}
      {{- end }}
      containers:
        - name: {{ $role }}
          args: [{{ $role }}]
          {{- include "etg.container" $context | nindent 10 }}
          ports:
            - {name: grpc, containerPort: 7400}
            - {name: metrics, containerPort: 8888}
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 2
          # Patient: others take over from a stuck node within a second, so nothing hangs on this.
          livenessProbe:
            httpGet: {path: /healthz, port: metrics}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
{{- end }}
