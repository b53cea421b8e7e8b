#!/usr/bin/env python3
"""All receivers are killed, and then each assembler in turn (bug 110). The status must call none of them accepting."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "streams"))
from common import *

states = lambda: [it["state"] for it in json.loads(etg("status", "--json")[1] or "{}").get("receivers", [])]
start(ETG, "up", "--listen-otlp", f"127.0.0.1:{free_port()}", "--listen-otlp", f"127.0.0.1:{free_port()}", "--store", STORE, "--run-dir", HOME / "run", "--collectors", 2, "--assemblers", 2, "--no-restart")
until(lambda: states() == ["accepting"] * 2, 60) or finish(2, "the cluster did not start")
[os.kill(it["pid"], signal.SIGKILL) for it in nodes() if it["role"] == "receiver"]
seen = []
for assembler in [it for it in nodes() if it["role"] == "assembler"]:
    time.sleep(8)
    os.kill(assembler["pid"], signal.SIGKILL), time.sleep(8)
    seen += states()
    start(*assembler["argv"])
seen or finish(2, "the status listed no receiver")
finish("accepting" in seen, f"the dead receivers were called {seen}")
