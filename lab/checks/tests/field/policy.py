"""Gives the file `form=NAME` of forms.py and the same spans to the Collector and to `etg up`, and compares the traces that reach their
backends."""

import atexit
import subprocess
import time

from backend import JSON, as_json, collect
from forms import POLICIES
from harness import CACHE, SCRATCH, Sender, Up, give_up, listens, option, until, verdict

form = POLICIES[option("form", "")](not option("control", 0))
config = (
    """receivers:
  otlp: {protocols: {http: {endpoint: "127.0.0.1:5318"}}}
exporters:
  otlp_http: {endpoint: "http://127.0.0.1:6318", compression: none}
processors:
  tail_sampling:
    decision_wait: 1s
"""
    + "".join(f"    {line}\n" for line in form["policies"].strip("\n").split("\n"))
    + """service:
  telemetry: {metrics: {level: none}}
  pipelines:
    traces: {receivers: [otlp], processors: [tail_sampling], exporters: [otlp_http]}
"""
)
plain, given, body = SCRATCH / "collector.yaml", SCRATCH / "given.yaml", as_json(form["traces"])
plain.write_bytes(config.encode(form.get("encoding", "utf-8")))
given.write_bytes(form["wrap"](config).encode() if "wrap" in form else plain.read_bytes())


def numbers(spans):
    return sorted({int.from_bytes(it.trace_id, "big") for it in spans})


wanted, got = collect(6318), collect(7318)

collector = subprocess.Popen([CACHE / "sampling-otelcol", "--config", plain], stderr=open(SCRATCH / "collector.log", "w"))
atexit.register(collector.kill)
until(lambda: listens(5318) or collector.poll() is not None, 30)
Sender(5318).post(body, JSON) == 200 or give_up("the Collector refuses the file:", (SCRATCH / "collector.log").read_text()[-400:])
until(lambda: wanted, 20) or give_up("the Collector keeps nothing")
time.sleep(1.5)

up = Up(4318, "--policies", given, "--forward-to", "http://127.0.0.1:7318")
if up.process.poll() is not None:
    refusal = " ".join(up.log.read_text().split()).replace(f"{SCRATCH}/", "")
    given.name in refusal or give_up(refusal)
    verdict(True, f"the Collector runs this file, and etg says: {refusal}")
Sender(up.port).post(body, JSON) == 200 or give_up("the spans are refused")
until(lambda: numbers(got) == numbers(wanted), 25)
time.sleep(3)
up.process.poll() is None or give_up(up.problems())
verdict(numbers(got) != numbers(wanted), f"of {len(form['traces'])} traces, the Collector exports {numbers(wanted)} and etg {numbers(got)}")
