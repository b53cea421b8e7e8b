"""A file of c4ec0c4 has `no-tls` at its top, for the nodes. The control has it in the nodes' sections.

case=start: the page has a certificate and a token. case=host: it is on loopback, and must refuse other host names.
"""

import subprocess

from checker import Process, Record, get, read, release, up
from harness import ETG, SCRATCH, give_up, listens, new_trace, option, until, verdict

old, case = release("c4ec0c4"), option("case", "start")
cluster = up(old, "store")
Record().send((new_trace(), "pay", dict(error=True)))
until(lambda: read("store", program=old)[0], 60) or give_up("nothing is output")
cluster.stop()
subprocess.run(
    "openssl req -x509 -newkey rsa:2048 -nodes -keyout page.key -out page.crt -subj /CN=localhost -days 2".split(),
    cwd=SCRATCH,
    capture_output=True,
    check=True,
)
(SCRATCH / "token").write_text("0123456789abcdef0123456789\n")
nodes = "[collector]\nno-tls = true\n[assembler]\nno-tls = true\n" if option("control", 0) else "no-tls = true\n"
page = 'listen = "0.0.0.0:16686"\ntls-cert = "page.crt"\ntls-key = "page.key"\ntoken-file = "token"\n' if case == "start" else ""
(SCRATCH / "etg.toml").write_text(f'store = "store"\nrequest-log = true\n{nodes}[query]\nindex = "index"\n{page}')


def answer(program):
    page = Process(program, "query", "--config", "etg.toml")
    until(lambda: listens(16686) or not page.runs(), 60)

    def ask():
        return get("/api/services", headers={"Host": "other.example.com"})

    case == "host" and until(lambda: ask()[0] != 503, 60)
    result = page.text().strip() if not page.runs() else "it serves" if case == "start" else ask()
    page.kill()
    return result


before, after = answer(old), answer(ETG)
(before == "it serves" if case == "start" else before[0] == 403) or give_up(before)
verdict(after != before if case == "start" else after[0] == 200, f"c4ec0c4: {before}; now: {after}")
