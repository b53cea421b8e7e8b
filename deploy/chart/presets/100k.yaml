# About 100,000 OTLP spans a second, with a node of each role in each of three zones.
receivers: {replicas: 3, cpu: 250m}
collectors: {replicas: 3, memoryMi: 488, cpu: 100m, scratchMi: 1152}
assemblers: {replicas: 3, memoryMi: 488, cpu: 250m, scratchMi: 2048}
query: {cpu: 250m, scratchMi: 8192, settings: {index-size: 8GB}}
