{{- if include "etg.receives" . }}
{{- $name := printf "%s-receiver" (include "etg.name" .) }}
{{- $context := merge (dict "root" . "role" "receiver" "callsNoNode" true) .Values.receivers }}
---
# Any receiver takes any span, so nothing routes by trace ID.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  selector: {{- include "etg.selector" $context | nindent 4 }}
  ports:
    - {name: otlp-grpc, port: 4317, appProtocol: grpc}
    - {name: otlp-http, port: 4318}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: {{ .Values.receivers.maxUnavailable }}
  selector:
    matchLabels: {{- include "etg.selector" $context | nindent 6 }}
---
# A StatefulSet only to number the pods, so that each writes to a slot of its own in the log.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
spec:
  serviceName: {{ $name }}
  replicas: {{ .Values.receivers.replicas }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "etg.selector" $context | nindent 6 }}
  template:
    metadata:
      labels: {{- include "etg.selector" $context | nindent 8 }}
      annotations:
        prometheus.io/scrape: "true"
        prometheus.io/port: "8888"
        checksum/settings: {{ list .Values.streams .Values.store .Values.settings .Values.receivers.settings | toJson | sha256sum }}
    spec:
      {{- include "etg.pod" $context | nindent 6 }}
      # More than the 25 s that a receiver takes at most to leave the Service and answer its last requests.
      terminationGracePeriodSeconds: 30
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "etg.selector" $context | nindent 14 }}
      containers:
        - name: receiver
          args: [receiver, --id, $(POD_INDEX)]
          {{- include "etg.container" $context | nindent 10 }}
          ports:
            - {name: otlp-grpc, containerPort: 4317}
            - {name: otlp-http, containerPort: 4318}
            - {name: metrics, containerPort: 8888}
          # A receiver that fails must get no new connections after 10 s, or traces may be cut short.
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          livenessProbe:
            httpGet: {path: /healthz, port: metrics}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
{{- end }}
