"""Scrapes the page as the Prometheus Operator would by the chart's ServiceMonitor, and evaluates the chart's alerts on failures.

The Operator gives each target the name of its Kubernetes Service as the label `service`. The control leaves that label out.
"""

import re
import subprocess
import time

import yaml
from harness import SCRATCH, SERVER, Sender, Up, give_up, new_trace, now, request, say, span, verdict
from outside import CHART, IS_CONTROL, fetch, program, start

rendered = subprocess.run(
    [
        program("helm"),
        "template",
        "errors",
        CHART,
        "--kube-version",
        "1.34.0",
        "--set",
        "store=s3://traces/errors,monitoring.serviceMonitor=true,monitoring.failureRules=true",
    ],
    capture_output=True,
    text=True,
    check=True,
)
objects = {(it["kind"], it["metadata"]["name"]): it for it in yaml.safe_load_all(rendered.stdout) if it}
endpoint = objects["ServiceMonitor", "errors-query"]["spec"]["endpoints"][0]


def snake(rules):
    return [{re.sub("[A-Z]", lambda it: "_" + it[0].lower(), key): value for key, value in rule.items()} for rule in rules]


labels = {"namespace": "default", "pod": "errors-query-0", "container": "query", "endpoint": "https"} | (
    {} if IS_CONTROL else {"service": "errors-query"}
)
(SCRATCH / "rules.yml").write_text(yaml.safe_dump(objects["PrometheusRule", "errors-failures"]["spec"]))
(SCRATCH / "prometheus.yml").write_text(
    yaml.safe_dump(
        {
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": ["rules.yml"],
            "scrape_configs": [
                {
                    "job_name": "query",
                    "honor_labels": endpoint.get("honorLabels", False),
                    "static_configs": [{"targets": ["127.0.0.1:4318"], "labels": labels}],
                    "relabel_configs": snake(endpoint.get("relabelings", [])),
                    "metric_relabel_configs": snake(endpoint.get("metricRelabelings", [])),
                }
            ],
        }
    )
)
start(
    "prometheus",
    program("prometheus"),
    "--config.file",
    SCRATCH / "prometheus.yml",
    "--storage.tsdb.path",
    SCRATCH / "data",
    "--web.listen-address=127.0.0.1:9090",
)
up, sender, began, alerts = Up(4317), Sender(4317), now(), []
while not alerts and now() < began + 90:
    assert sender.deliver(
        request([span(new_trace(), name="POST /pay", kind=SERVER, error=now() > began + 10) for _ in range(5)], "checkout")
    )
    time.sleep(0.5)
    alerts = fetch("http://127.0.0.1:9090/api/v1/alerts")["data"]["alerts"] if now() > began + 10 else []
alerts or give_up("no alert has fired")
say(alerts[0]["labels"])
service, summary = alerts[0]["labels"].get("service"), alerts[0]["annotations"]["summary"]
verdict(
    service != "checkout" or "checkout" not in summary,
    f"checkout fails, and the alert has service={service} and the summary {summary.strip()!r}",
)
