#!/usr/bin/env python3
"""The short promises on readers: spans with hostile text in a terminal, in the log and on the page, and who may reach the page. X3 needs `chromium`, and is left out without it."""
import base64, pty
from rules import *

ESCAPES = [b"\x1b]0;owned\x07", b"\x1b[9999Z", "\u009b9999Z".encode()]
MARKUP = b'"\'></script><img id=owned src=x onerror="document.title=`owned`"><b id=owned>'
up, traces = Up(free_ports()), []
for text in [*ESCAPES, MARKUP]:
    traces.append(trace := new_trace())
    event = field(11, field(2, text) + attributes(3, {text: text}))
    call = span(trace, 2, 1, text, CLIENT, text, {"rpc.system": "grpc", "rpc.grpc.status_code": 4, "server.address": text})
    assert Sender(up.port).post(request([span(trace, 1, None, text, SERVER, text, {text: text}, extra=event), call], text, {text: text, "host.name": text})) == 200
    Sender(up.port).post(b'{"resourceSpans":[{"resource":{"' + json.dumps(text.decode()).encode()[1:] + b':1,"attributes":' + json.dumps(text.decode()).encode() + b"}}]}", {"Content-Type": JSON})
up.etg("reconfigure", "--hold", "8s")
until(lambda: time.sleep(1) or len(up.output()[0]) == len(traces), 120) or give_up("the traces did not come out")


def on_terminal(*words):
    ours, theirs = pty.openpty()
    process, text = subprocess.Popen([ETG, *words, "--store", up.store], stdin=theirs, stdout=theirs, stderr=theirs, env={**os.environ, "TERM": "xterm", "PAGER": "cat"}), b""
    os.close(theirs)
    try:
        while more := os.read(ours, 1 << 16):
            text += more
    except OSError:
        pass
    process.wait()
    return text


for words in [["cat"], ["status"], *(["cat", "--format", it] for it in ("lines", "otlp-json")), *(["show", it.hex(), *more] for it in traces for more in ([], ["--json"]))]:
    text = on_terminal(*words)
    expect("X29", words, (len(text) > 99, [it for it in ESCAPES if it in text]), (True, []))
expect("X2", "the log", [it for it in ESCAPES if it in up.log.read_bytes()], [])
port, example = up.port + 1, "/api/traces/" + traces[-1].hex()
if shutil.which("chromium"):
    for path in ("/", "/traces", "/cluster", "/trace/" + traces[-1].hex()):
        page = subprocess.run(["chromium", "--headless", "--no-sandbox", "--disable-gpu", f"--user-data-dir={SCRATCH}/browser", "--timeout=8000", "--virtual-time-budget=5000", "--dump-dom", f"http://127.0.0.1:{port}{path}"], capture_output=True, timeout=200).stdout
        expect("X3", f"whether {path} shows the text, and as markup", (b"&lt;img id=owned" in page or path == "/cluster", b'id="owned"' in page or b"<title>owned" in page), (True, False))
status, headers, _ = http1(port, "GET", "/")
expect("X5", "framing", (status, "frame-ancestors 'none'" in headers.get("content-security-policy", "") or headers.get("x-frame-options") == "DENY"), (200, True))
for method in ("GET", "OPTIONS"):
    expect("X5", f"CORS for {method}", [it for it in http1(port, method, example, headers={"Origin": "https://a.example"})[1] if it.startswith("access-control")], [])
expect("X5", "a call from another site", http1(port, "GET", example, headers={"Sec-Fetch-Site": "cross-site", "Sec-Fetch-Mode": "no-cors", "Sec-Fetch-Dest": "script"})[0], 403)
for host, is_served in (("localhost", True), ("127.0.0.1:1", True), ("[::1]:1", True), ("a.example", False), ("localhost.a.example", False), ("127.0.0.1.a.example", False)):
    expect("X6", host, http1(port, "GET", example, headers={"Host": host})[0] == 200, is_served)

own, port, token = authority("own"), free_port(), ["--token-file", token_flags()[1]]
query, key = ["query", "--store", up.store, "--index", SCRATCH / "index", "--listen", f"0.0.0.0:{port}"], ["--tls-cert", own / "tls.crt", "--tls-key", own / "tls.key"]
(SCRATCH / "short").write_text("x" * 15 + "\n")
for flags in ([], key, token):
    expect("X12", f"off loopback with {flags}", "--token-file" in (said := refusal(*query, *flags)) or "--tls-cert" in said)
expect("X39", "a short token", "16" in refusal(*query, *key, "--token-file", SCRATCH / "short"))
up.followers.append(subprocess.Popen([ETG, *query, *key, *token], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
get = lambda path, **headers: http1(port, "GET", path, headers=headers, tls=client(own))[0]
expect("X12", "/readyz without the token", until(lambda: get("/readyz") == 200, 60))
for path in ("/", example, "/api/services", "/api/v3/services", "/api/etg/traces", "/api/etg/status", "/trace/" + traces[0].hex(), "/readyz/../api/services", "//api/services"):
    expect("X12", path, (get(path), get(path, Authorization="Bearer " + TOKEN[:-1])), (401, 401))
expect("X12", "with the token", (get(example, **BEARER), get(example, Authorization="Basic " + base64.b64encode(b"a:" + TOKEN.encode()).decode())), (200, 200))
expect("X12", "without TLS", http1(port, "GET", example, headers=BEARER)[0] == 200, False)
conclude()
