# About 12M OTLP spans a second. This is scaled up from 2m.yaml, with twice the nodes at three times the size.
# Each node costs requests to the bucket, and a larger budget lets a receiver or an assembler use more threads.
receivers: {replicas: 18, memoryMi: 1464, cpu: 1500m, autoscaling: {maxReplicas: 36}}
collectors: {replicas: 24, memoryMi: 1464, cpu: 1500m, scratchMi: 3072}
assemblers: {replicas: 18, memoryMi: 1464, cpu: 2250m, scratchMi: 12288, settings: {min-shards: 48}}
query: {memoryMi: 4096, cpu: "8", scratchMi: 65536, settings: {index-size: 64GB}}
exporterPods: {replicas: 6, shares: 32, memoryMi: 1024, cpu: "3"}
