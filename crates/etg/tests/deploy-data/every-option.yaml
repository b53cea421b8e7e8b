store: s3://bucket/prefix
commonLabels: {team: shop}
podLabels: {tier: tracing}
podAnnotations: {sidecar.istio.io/inject: "false"}
nodeSelector: {pool: main}
tolerations: [{key: spot, operator: Exists}]
priorityClassName: high
affinity:
  nodeAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      nodeSelectorTerms: [{matchExpressions: [{key: disk, operator: Exists}]}]
extraVolumes: [{name: kafka, secret: {secretName: kafka-ca}}]
extraVolumeMounts: [{name: kafka, mountPath: /etc/kafka}]
receivers:
  nodeSelector: {pool: edge}
  terminationGracePeriodSeconds: 15
  settings: {drain: 14s}
  service: {type: LoadBalancer, annotations: {example.com/internal: "true"}}
  autoscaling: {enabled: true, maxReplicas: 5}
  ingress: {enabled: true, host: otlp.example.com}
assemblers:
  topologySpreadConstraints: [{maxSkew: 2, topologyKey: rack, whenUnsatisfiable: DoNotSchedule}]
query:
  ingress: {enabled: true, host: errors.example.com, className: nginx, tlsSecret: errors-tls}
exporters: {jaeger: [otlp, --to, "https://jaeger:4317"]}
exporterPods: {memoryMi: 200}
monitoring: {serviceMonitor: true, rules: true, failureRules: true, labels: {release: prometheus}}
settings: {span-metrics: true, redact: [user.id]}
