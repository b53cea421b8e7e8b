# Alerts on the failures in your services, from /metrics of `etg query`. alerts.yml has those on etg itself.
# `etg query --notify-alertmanager` sends the same alerts sooner, and with more detail. Use one or the other.
groups:
  - name: etg-failures
    rules:
      - alert: EtgNewFailure
        expr: max without (instance, pod) (etg_group_new) > 0
        annotations:
          summary: 'New: {{ $labels.service }} {{ $labels.operation }} {{ $labels.peer }} {{ $labels.cause }}'
          description: 'Open the page at /?group={{ $labels.group }}'
      - alert: EtgFailureSurge
        expr: max without (instance, pod) (etg_group_surging - etg_group_new) > 0
        annotations:
          summary: 'Surging: {{ $labels.service }} {{ $labels.operation }} {{ $labels.peer }} {{ $labels.cause }}'
          description: 'Open the page at /?group={{ $labels.group }}'
      - alert: EtgSlowSurge
        expr: max without (instance, pod) (etg_slow_surging) > 0
        annotations:
          summary: Far more traces are slow than usual
          description: Open the page at /slow
