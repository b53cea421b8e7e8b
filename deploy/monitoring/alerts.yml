# Alerts for etg. Each has an entry in docs/monitoring.md, and a test in alerts.test.yml.
groups:
  - name: etg
    rules:
      # Each leader continues its predecessor's totals, so these series are unbroken across a failover.
      - record: job:etg_late_spans:max
        expr: max by (job) (etg_late_spans_total)
      - record: job:etg_malformed:sum
        expr: sum by (job) (max by (job, stream) (etg_malformed_total))

      # Each assembler reports an upper bound on the age, so the smallest is the most accurate. Taking
      # the minimum also keeps an assembler that is cut off from the leader from paging anyone.
      - alert: EtgErrorsWaiting
        expr: min by (job) (etg_oldest_error_age_seconds - etg_reach_seconds) > 30
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "An error has waited {{ $value | humanizeDuration }} beyond the reach to be output"
          runbook: docs/monitoring.md#etgerrorswaiting

      # This also fires when all assemblers are down, which EtgErrorsWaiting cannot detect.
      - alert: EtgNoPlanner
        expr: count by (job) (up{job=~"etg.*"}) unless sum by (job) (etg_planning) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No assembler is planning"
          runbook: docs/monitoring.md#etgnoplanner

      - alert: EtgStoreUnavailable
        expr: max by (job) (etg_condition{condition="store_unavailable"} and on (job, instance) etg_planning == 1) == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The store is unreachable, full or not answering"
          runbook: docs/monitoring.md#etgstoreunavailable

      - alert: EtgStreamUnreadable
        expr: max by (job) (etg_condition{condition=~"no_collector|source_unavailable"} and on (job, instance) etg_planning == 1) == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No collector can read some stream"
          runbook: docs/monitoring.md#etgstreamunreadable

      - alert: EtgStreamLagging
        expr: max by (job, stream) (etg_stream_lag_seconds) > 60
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Stream {{ $labels.stream }} is read {{ $value | humanizeDuration }} late"
          runbook: docs/monitoring.md#etgstreamlagging

      - alert: EtgNodeDown
        expr: up{job=~"etg.*"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Node {{ $labels.instance }} does not answer"
          runbook: docs/monitoring.md#etgnodedown

      - alert: EtgNodeRestarting
        expr: changes(process_start_time_seconds{job=~"etg.*"}[15m]) >= 3
        labels: {severity: ticket}
        annotations:
          summary: "Node {{ $labels.instance }} keeps restarting"
          runbook: docs/monitoring.md#etgnoderestarting

      - alert: EtgMemoryNearBudget
        expr: process_resident_memory_bytes / etg_memory_budget_bytes > 0.95
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Node {{ $labels.instance }} uses over 95% of its memory budget"
          runbook: docs/monitoring.md#etgmemorynearbudget

      - alert: EtgLateSpans
        expr: delta(job:etg_late_spans:max[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Spans come after their traces were output"
          runbook: docs/monitoring.md#etglatespans

      - alert: EtgMalformedInput
        expr: delta(job:etg_malformed:sum[10m]) > 100
        labels: {severity: ticket}
        annotations:
          summary: "Producers write lines or records that are malformed"
          runbook: docs/monitoring.md#etgmalformedinput

      - alert: EtgReceiverPushingBack
        expr: sum by (job, outcome) (rate(etg_receiver_requests_total{outcome=~"overloaded|log_full|log_unavailable"}[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Receivers tell senders to retry: {{ $labels.outcome }}"
          runbook: docs/monitoring.md#etgreceiverpushingback

      - alert: EtgNoReceiver
        expr: max by (job) (etg_condition{condition="no_receiver"} and on (job, instance) etg_planning == 1) == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No receiver is accepting spans"
          runbook: docs/monitoring.md#etgnoreceiver

      - alert: EtgReceiverAbsent
        expr: max by (job) (etg_receivers{state="absent"}) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "A receiver is dead, paused or cut off from the log of requests"
          runbook: docs/monitoring.md#etgreceiverabsent

      - alert: EtgReaderFailing
        expr: max by (job, kind) (etg_readers_failing) > 0 or max by (job, kind) (etg_reader_lag_seconds) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Traces reach the store, but an {{ $labels.kind }} fails or is a minute behind"
          runbook: docs/monitoring.md#etgreaderfailing

      - alert: EtgReaderLackingTraces
        expr: max by (job, kind) (etg_readers_lacking_traces) > 0
        labels: {severity: ticket}
        annotations:
          summary: "An {{ $labels.kind }} has had to leave traces out"
          runbook: docs/monitoring.md#etgreaderlackingtraces

      - alert: EtgReceiverRejecting
        expr: sum by (job, outcome) (rate(etg_receiver_requests_total{outcome=~"malformed|invalid_value|unknown_.*|wrong_method|too_.*|unsupported_.*|unauthenticated"}[5m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Receivers refuse requests for good: {{ $labels.outcome }}"
          runbook: docs/monitoring.md#etgreceiverrejecting

      - alert: EtgCertificateExpiring
        expr: min by (job, file) (etg_certificate_expiry_timestamp_seconds) - time() < 7 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "A certificate in {{ $labels.file }} expires within 7 days"
          runbook: docs/monitoring.md#etgcertificateexpiring
