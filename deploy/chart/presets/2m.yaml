# About 2M OTLP spans a second, with the nodes that `etg-lab bench target-sale` starts for that rate.
# The CPU is for a burst in which one trace in five fails.
receivers: {replicas: 9, cpu: 500m, autoscaling: {maxReplicas: 18}}
collectors: {replicas: 12, memoryMi: 488, cpu: 500m, scratchMi: 1152}
assemblers: {replicas: 9, memoryMi: 488, cpu: 750m, scratchMi: 4096}
query: {memoryMi: 2048, cpu: "2", scratchMi: 32768, settings: {index-size: 32GB}}
exporterPods: {replicas: 3, shares: 8, cpu: "1"}
