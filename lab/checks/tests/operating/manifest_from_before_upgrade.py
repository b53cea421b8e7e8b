"""The manifest is damaged after `etg upgrade`, and is replaced from a backup, as the manual says ("any intact copy
will do"). That backup is from before the upgrade. A later change of the hold must not change what the policies mean.

With `control=1` the backup is from after the upgrade.
"""

import http.server
import shutil
import time

from checker import Record, damage, release, run, show, up
from harness import ETG, SCRATCH, SERVER, background, new_trace, option, say, until, verdict

OLD, STORE, received = release("57fcce70"), ["--store", "store"], bytearray()
SETTINGS = ["--reach-time", "1s", "--policies", "policies.yaml"]
(SCRATCH / "policies.yaml").write_text("""
processors:
  tail_sampling:
    policies:
      - {name: errors, type: status_code, status_code: {status_codes: [ERROR]}}
      - name: only-the-api
        type: drop
        drop:
          drop_sub_policy:
            - name: other-path
              type: ottl_condition
              ottl_condition: {error_mode: ignore, span: ['not HasPrefix(attributes["url.path"], "/api")']}
""")


class Backend(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        received.extend(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


def exported_of_twenty():
    """Sends failing requests to the API, each with a child span that has no path."""
    traces = [new_trace() for _ in range(20)]
    for it in traces:
        root = dict(id=1, kind=SERVER, error=True, tags={"url.path": "/api/pay"})
        record.send((it, "query", dict(id=2, parent=1)), (it, "root", root))
    until(lambda: all(it in received for it in traces), 25)
    return sum(it in received for it in traces)


background(http.server.ThreadingHTTPServer(("127.0.0.1", 9999), Backend).serve_forever)
run(OLD, "init", *STORE, "--request-log", *SETTINGS)
shutil.copytree(SCRATCH / "store", SCRATCH / "before")
show(ETG, "upgrade", *STORE)
shutil.copytree(SCRATCH / "store", SCRATCH / "after")
FLAGS = [*SETTINGS, "--forward-to", "http://127.0.0.1:9999"]
cluster, record = up(ETG, "store", *FLAGS, env={"OTEL_EXPORTER_OTLP_PROTOCOL": "http/protobuf"}), Record()
say(exported_of_twenty(), "of 20 error traces are exported after the upgrade")

damage(SCRATCH / "store/manifest")
show(ETG, "status", *STORE)
shutil.copy(SCRATCH / ("after" if option("control", 0) else "before") / "manifest", SCRATCH / "store/manifest")
show(ETG, "reconfigure", *STORE, "--hold", "30s")
time.sleep(2)
exported = exported_of_twenty()
say(run(ETG, "status", *STORE)[1].split("Oldest error")[0].strip(), record.check("store"))
verdict(exported < 20, f"{exported} of 20 error traces are exported after a change of the hold")
