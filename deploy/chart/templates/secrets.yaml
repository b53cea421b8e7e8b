{{- $wanted := dict "tls" .Values.secrets.tls }}
{{- if include "etg.receives" . }}{{ $_ := set $wanted "receiver" .Values.receivers.secret }}{{ end }}
{{- if .Values.query.enabled }}{{ $_ := set $wanted "query" .Values.query.secret }}{{ end }}
{{- range $role, $given := $wanted }}
{{- $name := include "etg.secret" (dict "root" $ "role" $role "name" $given) }}
{{- if ne $name $given }}
---
apiVersion: v1
kind: Secret
metadata:
  name: {{ $name }}
  labels: {{ include "etg.labels" (dict "root" $) }}
data:
  {{- with lookup "v1" "Secret" $.Release.Namespace $name }}
  {{- toYaml .data | nindent 2 }}
  {{- else }}
  {{- $names := list "etg-node" }}
  {{- if ne $role "tls" }}
  {{- $names = list }}
  {{- range eq $role "receiver" | ternary (list $role "receiver-pods") (list $role) }}
  {{- $service := printf "%s-%s" (include "etg.name" $) . }}
  {{- $long := printf "%s.%s" $service $.Release.Namespace }}
  {{- $names = concat $names (list $service $long (printf "%s.svc" $long) (printf "%s.svc.cluster.local" $long)) }}
  {{- end }}
  {{- /* localhost is for `kubectl port-forward`. */}}
  {{- $names = append $names "localhost" }}
  token: {{ randAlphaNum 32 | b64enc }}
  {{- end }}
  {{- /* Each secret has an authority of its own, whose key is discarded. */}}
  {{- $authority := genCA (printf "%s authority" $name) 3650 }}
  {{- $certificate := genSignedCert (first $names) nil $names 3650 $authority }}
  ca.crt: {{ b64enc $authority.Cert }}
  tls.crt: {{ b64enc $certificate.Cert }}
  tls.key: {{ b64enc $certificate.Key }}
  {{- end }}
{{- end }}
{{- end }}
