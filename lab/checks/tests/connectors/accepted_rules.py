"""Each error rule must find its span, or be refused with no advice or with advice that finds it. The control has right rules."""

import re
import shutil

from common import CONTROL, HOME, STORE, STREAMS, etg, line, output
from harness import option, say, verdict

CASES = [  # The rule, a tag that it means, and the control's rule.
    ("error.type=~Timeout|IO*", "error.type=IOError", "error.type=~Timeout|IO.*"),
    ("error.type=~SQL*", "error.type=SQLException", "error.type=~SQL.*"),
    ("error.message=~connection refused*", "error.message=connection refused by db", "error.message=~connection refused.*"),
    ("error.type=~Timeout or Reset", "error.type=Reset", "error.type=~Timeout|Reset"),
    ("error.type=~Timeout;Reset", "error.type=Reset", "error.type=~Timeout|Reset"),
    ("error.type=~Connect*Error", "error.type=ConnectionError", "error.type=~Connect.*Error"),
    ("error.type=(Timeout|Connection)Error", "error.type=TimeoutError", "error.type=~(Timeout|Connection)Error"),
    ("error.type=^(Timeout|Reset)$", "error.type=Reset", "error.type=~^(Timeout|Reset)$"),
    ("error.message=.*(timeout|refused).*", "error.message=a timeout came", "error.message=~.*(timeout|refused).*"),
    ("error.message=(?i).*timeout.*", "error.message=a timeout came", "error.message=~(?i).*timeout.*"),
    ("error.message=.*[Tt]imeout.*", "error.message=a timeout came", "error.message=~.*[Tt]imeout.*"),
    (r"error.type=java\.net\..*", "error.type=java.net.SocketException", r"error.type=~java\.net\..*"),
    ("code=50(2|3)", "code=503", "code=~50(2|3)"),
    ("code=~[500-599]", "code=503", "code=5xx"),
    ("rpc.grpc.status_code=~[1-16]", "rpc.grpc.status_code=14", "rpc.grpc.status_code>0"),
    ("rpc.grpc.status_code=~[4,13,14]", "rpc.grpc.status_code=14", "rpc.grpc.status_code=~4|13|14"),
    ("http.status_code=~5..", "http.status_code=503.0", "http.status_code=5xx"),
]
STREAMS.mkdir()


def run(rule):
    shutil.rmtree(STORE, ignore_errors=True)
    return etg("up", "--streams", STREAMS, "--run-dir", HOME / "run", "--collectors", 1, "--assemblers", 1, "--error-rule", rule)


missed = []
for rule, tag, right in CASES:
    if option("kind", "advice") != ("fraction" if tag.endswith(".0") else "pattern" if "=~" in rule else "advice"):
        continue
    (STREAMS / "s.log").write_bytes(line("ab", tags="&" + tag))
    used = right if CONTROL else rule
    code, _, errors = run(used)
    if code and (advice := re.search(r"write '([^']*)'", errors)):
        code, _, errors = run(used := advice[1])
    found = code == 0 and "ab" in output()
    say(rule, "-> used", used, "exit", code, "found", found)
    if not found and (code == 0 or CONTROL):
        missed.append(used)
verdict(bool(missed), f"{len(missed)} rules miss in silence: {missed}")
