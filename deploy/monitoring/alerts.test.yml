# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - name: a wait pages, and goes on doing so when the leader dies
    interval: 10s
    input_series:
      - {series: 'etg_oldest_error_age_seconds{job="etg", instance="a0"}', values: 0+10x9 stale}
      - {series: 'etg_reach_seconds{job="etg", instance="a0"}', values: 0x9 stale}
      - {series: 'etg_oldest_error_age_seconds{job="etg", instance="a1"}', values: 0+10x30}
      - {series: 'etg_reach_seconds{job="etg", instance="a1"}', values: 0x30}
    alert_rule_test:
      - {alertname: EtgErrorsWaiting, eval_time: 1m, exp_alerts: []}
      - alertname: EtgErrorsWaiting
        eval_time: 110s
        exp_alerts:
          - exp_labels: {job: etg, severity: page}
            exp_annotations:
              summary: An error has waited 1m 50s beyond the reach to be output
              runbook: docs/monitoring.md#etgerrorswaiting

  - name: neither a long reach nor an assembler that is cut off is a wait
    interval: 10s
    input_series:
      - {series: 'etg_oldest_error_age_seconds{job="etg", instance="a0"}', values: 62x30}
      - {series: 'etg_reach_seconds{job="etg", instance="a0"}', values: 60x30}
      - {series: 'etg_oldest_error_age_seconds{job="etg", instance="a1"}', values: 62+10x30}
      - {series: 'etg_reach_seconds{job="etg", instance="a1"}', values: 60x30}
    alert_rule_test:
      - {alertname: EtgErrorsWaiting, eval_time: 5m, exp_alerts: []}

  - name: a takeover is no alert, but the loss of all assemblers is
    interval: 10s
    input_series:
      - {series: 'up{job="etg", instance="c0"}', values: 1x30}
      - {series: 'etg_planning{job="etg", instance="a0"}', values: 1x5 stale}
      - {series: 'etg_planning{job="etg", instance="a1"}', values: 0x6 1x6 stale}
    alert_rule_test:
      - {alertname: EtgNoPlanner, eval_time: 90s, exp_alerts: []}
      - {alertname: EtgNoPlanner, eval_time: 2m, exp_alerts: []}
      - alertname: EtgNoPlanner
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: etg, severity: page}
            exp_annotations:
              summary: No assembler is planning
              runbook: docs/monitoring.md#etgnoplanner

  - name: the leader says what it is waiting for
    interval: 10s
    input_series:
      - {series: 'etg_planning{job="etg", instance="a0"}', values: 1x30}
      - {series: 'etg_condition{job="etg", instance="a0", condition="store_unavailable"}', values: 1x9 0x20}
      - {series: 'etg_condition{job="etg", instance="a0", condition="no_collector"}', values: 0x9 1x20}
      - {series: 'etg_planning{job="etg", instance="a1"}', values: 0x30}
      - {series: 'etg_condition{job="etg", instance="a1", condition="no_collector"}', values: 1x30}
    alert_rule_test:
      - alertname: EtgStoreUnavailable
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: etg, severity: page}
            exp_annotations:
              summary: The store is unreachable, full or not answering
              runbook: docs/monitoring.md#etgstoreunavailable
      - {alertname: EtgStreamUnreadable, eval_time: 1m, exp_alerts: []}
      - {alertname: EtgStoreUnavailable, eval_time: 3m, exp_alerts: []}
      - alertname: EtgStreamUnreadable
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: etg, severity: page}
            exp_annotations:
              summary: No collector can read some stream
              runbook: docs/monitoring.md#etgstreamunreadable

  - name: brokers or files that cannot be read page like dead collectors
    interval: 10s
    input_series:
      - {series: 'etg_planning{job="etg", instance="a0"}', values: 1x30}
      - {series: 'etg_condition{job="etg", instance="a0", condition="source_unavailable"}', values: 1x30}
    alert_rule_test:
      - alertname: EtgStreamUnreadable
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: etg, severity: page}
            exp_annotations:
              summary: No collector can read some stream
              runbook: docs/monitoring.md#etgstreamunreadable

  - name: a stream that lags is named
    interval: 10s
    input_series:
      - {series: 'etg_stream_lag_seconds{job="etg", instance="a0", stream="a.log"}', values: 0+10x30}
      - {series: 'etg_stream_lag_seconds{job="etg", instance="a0", stream="b.log"}', values: 1x30}
    alert_rule_test:
      - {alertname: EtgStreamLagging, eval_time: 3m, exp_alerts: []}
      - alertname: EtgStreamLagging
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: etg, stream: a.log, severity: ticket}
            exp_annotations:
              summary: Stream a.log is read 4m 0s late
              runbook: docs/monitoring.md#etgstreamlagging

  - name: nodes that are down, restarting or full
    interval: 10s
    input_series:
      - {series: 'up{job="etg", instance="c0"}', values: 0x40}
      - {series: 'up{job="etg", instance="c1"}', values: 1 0x6 1x40}
      - {series: 'process_start_time_seconds{job="etg", instance="c1"}', values: 1x5 2x5 3x5 4x20}
      - {series: 'process_start_time_seconds{job="etg", instance="c2"}', values: 1x5 2x40}
      - {series: 'process_resident_memory_bytes{job="etg", instance="c2"}', values: 97x40}
      - {series: 'etg_memory_budget_bytes{job="etg", instance="c2"}', values: 100x40}
      - {series: 'process_resident_memory_bytes{job="etg", instance="c1"}', values: 80x40}
      - {series: 'etg_memory_budget_bytes{job="etg", instance="c1"}', values: 100x40}
    alert_rule_test:
      - {alertname: EtgNodeDown, eval_time: 1m, exp_alerts: []}
      - alertname: EtgNodeDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: etg, instance: c0, severity: ticket}
            exp_annotations:
              summary: Node c0 does not answer
              runbook: docs/monitoring.md#etgnodedown
      - alertname: EtgNodeRestarting
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: etg, instance: c1, severity: ticket}
            exp_annotations:
              summary: Node c1 keeps restarting
              runbook: docs/monitoring.md#etgnoderestarting
      - alertname: EtgMemoryNearBudget
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: etg, instance: c2, severity: ticket}
            exp_annotations:
              summary: Node c2 uses over 95% of its memory budget
              runbook: docs/monitoring.md#etgmemorynearbudget

  - name: old totals under a new leader are no news, but new ones are
    interval: 10s
    input_series:
      - {series: 'etg_late_spans_total{job="etg", instance="a0"}', values: 7x10 stale}
      - {series: 'etg_late_spans_total{job="etg", instance="a1"}', values: _x11 7x20 9x10}
      - {series: 'etg_malformed_total{job="etg", instance="a0", stream="a.log"}', values: 500x10 stale}
      - {series: 'etg_malformed_total{job="etg", instance="a1", stream="a.log"}', values: _x11 500x20 900x10}
    alert_rule_test:
      - {alertname: EtgLateSpans, eval_time: 5m, exp_alerts: []}
      - {alertname: EtgMalformedInput, eval_time: 5m, exp_alerts: []}
      - alertname: EtgLateSpans
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: etg, severity: ticket}
            exp_annotations:
              summary: Spans come after their traces were output
              runbook: docs/monitoring.md#etglatespans
      - alertname: EtgMalformedInput
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: etg, severity: ticket}
            exp_annotations:
              summary: Producers write lines or records that are malformed
              runbook: docs/monitoring.md#etgmalformedinput

  - name: lasting refusals are reported, but a brief one and other signals are not
    interval: 10s
    input_series:
      - {series: 'etg_receiver_requests_total{job="etg", instance="r0", outcome="log_full"}', values: 0+1x100}
      - {series: 'etg_receiver_requests_total{job="etg", instance="r0", outcome="overloaded"}', values: 0x15 5x85}
      - {series: 'etg_receiver_requests_total{job="etg", instance="r0", outcome="too_large"}', values: 0+1x100}
      - {series: 'etg_receiver_requests_total{job="etg", instance="r0", outcome="other_signal"}', values: 0+1x100}
    alert_rule_test:
      - alertname: EtgReceiverPushingBack
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: etg, outcome: log_full, severity: page}
            exp_annotations:
              summary: "Receivers tell senders to retry: log_full"
              runbook: docs/monitoring.md#etgreceiverpushingback
      - alertname: EtgReceiverRejecting
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: etg, outcome: too_large, severity: ticket}
            exp_annotations:
              summary: "Receivers refuse requests for good: too_large"
              runbook: docs/monitoring.md#etgreceiverrejecting

  - name: a sender with the wrong path or method is reported
    interval: 10s
    input_series:
      - {series: 'etg_receiver_requests_total{job="etg", instance="r0", outcome="unknown_path"}', values: 0+1x100}
      - {series: 'etg_receiver_requests_total{job="etg", instance="r0", outcome="wrong_method"}', values: 0+1x100}
    promql_expr_test:
      - expr: count(ALERTS{alertname="EtgReceiverRejecting", alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: "{}", value: 2}]

  - name: receivers that are absent are reported, but not for a restart
    interval: 10s
    input_series:
      - {series: 'etg_planning{job="etg", instance="a0"}', values: 1x30}
      - {series: 'etg_receivers{job="etg", instance="a0", state="absent"}', values: 1 1 0x9 1x20}
      - {series: 'etg_condition{job="etg", instance="a0", condition="no_receiver"}', values: 1 1 0x9 1x20}
    alert_rule_test:
      - {alertname: EtgReceiverAbsent, eval_time: 90s, exp_alerts: []}
      - {alertname: EtgNoReceiver, eval_time: 90s, exp_alerts: []}
      - alertname: EtgReceiverAbsent
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: etg, severity: ticket}
            exp_annotations:
              summary: A receiver is dead, paused or cut off from the log of requests
              runbook: docs/monitoring.md#etgreceiverabsent
      - alertname: EtgNoReceiver
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: etg, severity: page}
            exp_annotations:
              summary: No receiver is accepting spans
              runbook: docs/monitoring.md#etgnoreceiver

  - name: readers that fail, lag or lack traces are reported
    interval: 10s
    input_series:
      - {series: 'etg_readers_failing{job="etg", instance="a0", kind="exporter"}', values: 1x30}
      - {series: 'etg_readers_failing{job="etg", instance="a0", kind="index"}', values: 0x30}
      - {series: 'etg_reader_lag_seconds{job="etg", instance="a0", kind="index"}', values: 0+10x30}
      - {series: 'etg_readers_lacking_traces{job="etg", instance="a0", kind="exporter"}', values: 1x30}
    alert_rule_test:
      - alertname: EtgReaderFailing
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: etg, kind: exporter, severity: page}
            exp_annotations:
              summary: Traces reach the store, but an exporter fails or is a minute behind
              runbook: docs/monitoring.md#etgreaderfailing
          - exp_labels: {job: etg, kind: index, severity: page}
            exp_annotations:
              summary: Traces reach the store, but an index fails or is a minute behind
              runbook: docs/monitoring.md#etgreaderfailing
      - alertname: EtgReaderLackingTraces
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: etg, kind: exporter, severity: ticket}
            exp_annotations:
              summary: An exporter has had to leave traces out
              runbook: docs/monitoring.md#etgreaderlackingtraces

  - name: a certificate is reported a week before it expires
    interval: 10s
    input_series:
      - {series: 'etg_certificate_expiry_timestamp_seconds{job="etg", instance="c0", file="tls.crt"}', values: 604980x30}
    alert_rule_test:
      - {alertname: EtgCertificateExpiring, eval_time: 2m, exp_alerts: []}
      - alertname: EtgCertificateExpiring
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: etg, file: tls.crt, severity: ticket}
            exp_annotations:
              summary: A certificate in tls.crt expires within 7 days
              runbook: docs/monitoring.md#etgcertificateexpiring
