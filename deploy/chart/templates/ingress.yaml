{{- $sets := dict }}
{{- if include "etg.receives" . }}{{ $_ := set $sets "receiver" .Values.receivers }}{{ end }}
{{- if .Values.query.enabled }}{{ $_ := set $sets "query" .Values.query }}{{ end }}
{{- range $role, $set := $sets }}
{{- if ($set.ingress).enabled }}
{{- $name := printf "%s-%s" (include "etg.name" $) $role }}
{{- $ingress := $set.ingress }}
{{- $host := required (printf "set the host of the %s's ingress" $role) $ingress.host }}
{{- $backend := dict "nginx.ingress.kubernetes.io/backend-protocol" (empty $set.secret | ternary "HTTP" "HTTPS") }}
{{- if eq $role "receiver" }}{{ $_ := set $backend "nginx.ingress.kubernetes.io/proxy-body-size" "64m" }}{{ end }}
---
apiVersion: networking.k8s.io/v1
kind: Ingress
metadata:
  name: {{ $name }}
  labels: {{ include "etg.labels" (dict "root" $ "role" $role) }}
  annotations: {{ mergeOverwrite $backend ($ingress.annotations | default dict) | toJson }}
spec:
  {{- with $ingress.className }}
  ingressClassName: {{ quote . }}
  {{- end }}
  {{- with $ingress.tlsSecret }}
  tls: [{hosts: [{{ quote $host }}], secretName: {{ quote . }}}]
  {{- else }}{{ if and (eq $role "query") $set.secret }}
  # With the controller's own certificate, so that browsers do not send the token in plain text.
  tls: [{hosts: [{{ quote $host }}]}]
  {{- end }}
  {{- end }}
  rules:
    - host: {{ quote $host }}
      http:
        paths:
          - path: {{ $ingress.path | default "/" | quote }}
            pathType: {{ $ingress.pathType | default "Prefix" }}
            backend: {service: {name: {{ $name }}, port: {number: {{ eq $role "query" | ternary 16686 4318 }}}}}
{{- end }}
{{- end }}
