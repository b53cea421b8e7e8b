{{- range $role, $set := dict "collector" .Values.collectors "assembler" .Values.assemblers }}
{{- $name := printf "%s-%s" (include "etg.name" $) $role }}
{{- $context := dict "root" $ "role" $role "set" $set "isScraped" true }}
{{- $_ := set $context "checksum" (include "etg.startingKeys" $context | sha256sum) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{ include "etg.labels" $context }}
spec:
  clusterIP: None
  # Nodes find each other through the store. The pods' names are for metrics, and for lists of nodes in `settings`.
  publishNotReadyAddresses: true
  selector: {{- include "etg.selector" $context | nindent 4 }}
  ports:
    # A service mesh would take the name to mean plain text.
    - {name: grpc, port: 7400, appProtocol: tls}
    - {name: metrics, port: 8888, appProtocol: http}
---
{{ include "etg.disruptionBudget" $context }}
---
# No node has a volume that matters.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{ include "etg.labels" $context }}
spec:
  serviceName: {{ $name }}
  {{ include "etg.replicas" $context }}
  minReadySeconds: {{ $set.minReadySeconds | default 0 }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "etg.selector" $context | nindent 6 }}
  template:
    {{- include "etg.pod" $context | nindent 4 }}
      {{- if eq $role "assembler" }}
      initContainers:
        - name: init
          args: [init]
          {{- include "etg.container" $context | nindent 10 }}
      {{- end }}
      containers:
        - name: {{ $role }}
          args: [{{ $role }}, --advertise, $(POD_IP)]
          {{- include "etg.container" $context | nindent 10 }}
          ports:
            - {name: grpc, containerPort: 7400}
            - {name: metrics, containerPort: 8888}
          {{- include "etg.probes" (dict "port" "metrics" "failures" 3) | nindent 10 }}
{{- include "etg.autoscaler" $context }}
{{- end }}
