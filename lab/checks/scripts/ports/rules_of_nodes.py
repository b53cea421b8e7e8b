#!/usr/bin/env python3
"""The short promises on the nodes' own ports, on their files and on secrets. A canary sends failing traces all along, which must all come out once."""
import http.server
from rules import *

SECRET, tls, other = "s3cr3t" * 4, SCRATCH / "tls", authority("other")
os.environ.update(OTEL_EXPORTER_OTLP_HEADERS="api-key=" + SECRET, AWS_SECRET_ACCESS_KEY=SECRET, ETG_KAFKA_SASL_PASSWORD=SECRET, NO_PROXY="*")
subprocess.run([ETG, "certs", tls], check=True, capture_output=True)


class Backend(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.server.got.append(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(200), self.send_header("Content-Type", PROTOBUF), self.send_header("Content-Length", "0"), self.end_headers()

    def log_message(self, *_):
        pass


def exported(host, trusted):
    """Whether an exporter sends anything to a backend with a certificate for localhost from the other authority."""
    backend, context = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Backend), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(other / "tls.crt", other / "tls.key")
    backend.socket, backend.got = context.wrap_socket(backend.socket, server_side=True), []
    background(backend.serve_forever)
    with open(up.log, "ab") as log:
        up.followers.append(subprocess.Popen([ETG, "export", "otlp", "--store", up.store, "--protocol", "http", "--to", f"https://{host}:{backend.server_port}", "--ca", trusted / "ca.crt"], stderr=log))
    return bool(until(lambda: backend.got, 8))


def tap(heard, is_on):
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)) as wire:
        while is_on():
            packet = wire.recv(1 << 17)
            up.port in struct.unpack(">HH", packet[34:38]) or heard.append(packet)


up = Up(free_ports(), "--tls", str(tls), "--memory", "64MiB", "--assembler-memory", "64MiB", "--forward-to", f"http://127.0.0.1:{free_port()}", *token_flags())
canary, nodes, heard, end = TokenCanary(up), up.nodes(), [], now() + 12
tap(heard, lambda: now() < end)
expect("X4", "packets between the nodes, and those with a span's text", (len(heard) > 100, sum(b"canary" in it for it in heard)), (True, 0))
for role in ("collector", "assembler"):
    port = address(nodes[role]["addr"])[1]
    answers = lambda context: http2(port, "/", b"", {"content-type": "application/grpc"}, context, "etg-node")[0] != 0
    expect("X53", f"who the {role} answers", [answers(it) for it in (client(tls, tls), client(tls, other), client(tls), None)], [True, False, False, False])
    expect("X9", f"a {role} off loopback", "--no-tls" in refusal(role, "--store", up.store, "--listen", f"0.0.0.0:{free_port()}", *["--collectors", nodes["collector"]["addr"], "--assemblers", nodes["assembler"]["addr"], "--id", 0] * (role == "assembler")))

lines, ports = up.log.read_text().count("\n"), [up.port, up.port + 1] + [address(it[key])[1] for it in nodes.values() for key in ("addr", "metrics") if it.get(key)]
for count in range(300):
    for port in ports:
        with socket.socket() as stranger:
            stranger.settimeout(0.2)
            try:
                stranger.connect(("127.0.0.1", port))
                stranger.sendall(random.choice([b"", PREFACE, b"\x16\x03\x01", b"GET /\x1b[2J HTTP/1.1\r\n", b"POST /v1/traces HTTP/1.1\r\n"]) + random.randbytes(random.choice([1, 50, 9000])))
            except OSError:
                pass
time.sleep(3)
expect("X52", f"lines of log for {300 * len(ports)} strangers: {up.log.read_text().count(chr(10)) - lines}", up.log.read_text().count("\n") - lines < 40)
expect("X49", "the nodes' processes", [it["pid"] for it in up.nodes().values()], [it["pid"] for it in nodes.values()])
expect("X49", "the nodes' memory", all(peak_bytes(nodes[role]["pid"]) < 64 * MIB for role in ("collector", "assembler")))

texts = {}
for role in ("collector", "assembler", "receiver"):
    port = address(nodes[role]["metrics"])[1]
    texts[f"the {role}'s metrics"] = metrics = http1(port, "GET", "/metrics")[2]
    expect("X11", f"the {role}'s metrics", (b"etg_" in metrics, b"canary" in metrics, any(it.encode() in metrics for it in list(canary.sent))), (True, False, False))
    began, statuses = now(), [http1(port, "GET", "/metrics")[0] for _ in range(400)]
    expect("X51", f"the rate of the {role}'s metrics", statuses.count(200) <= 100 * (now() - began + 1))
os.kill(nodes["collector"]["pid"], signal.SIGSTOP), time.sleep(6)
expect("X51", "probes while the output is delayed", {http1(address(nodes[role]["metrics"])[1], "GET", path)[0] for role in ("assembler", "receiver") for path in ("/healthz", "/readyz")}, {200})
os.kill(nodes["collector"]["pid"], signal.SIGCONT)

for report in (up.store / "readers").glob("*"):
    report.is_file() and report.write_bytes(random.randbytes(99))
    report.with_name(report.name + "x").write_bytes(zstd(b'{"kind":"\x1b[2J"}'))
expect("X25", "the status beside forged reports", up.etg("status", "--tls", str(tls))[0], 0)
canary.is_on = False
time.sleep(1), canary.drain(90)
expect("X49", "the canaries are output once each, and none is refused", (up.output()[0] == dict.fromkeys(canary.sent, [["work"]]), canary.refused), (True, []))
expect("X24", "an exporter with the right name, a wrong name and a wrong authority", [exported("localhost", other), exported("127.0.0.1", other), exported("localhost", tls)], [True, False, False])

texts.update({it: it.read_bytes() for it in [up.log, *up.data.rglob("*")] if it.is_file() and "/log/" not in str(it) and "receivers" not in str(it)})
texts.update({it: it.read_bytes() for it in Path("/proc").glob("[0-9]*/cmdline")})
for command in (["cat", "--store", f"s3://user:{SECRET}@bucket/a"], ["up", "--store", "a", "--streams", f"kafka://user:{SECRET}@127.0.0.1:1/a"], ["up", "--forward-to", f"http://user:{SECRET}@127.0.0.1:1"],
                *(["export", "otlp", "--store", up.store, "--to", f"{scheme}user:{SECRET}@127.0.0.1:1"] for scheme in ("http://", "https://", "")),
                ["export", "kafka", "--store", up.store, "--to", f"kafka://user:{SECRET}@127.0.0.1:1/a"]):
    texts[str(command)] = said = refusal(*command).encode()
    expect("X23", command, said != b"")
expect("X22", "where a secret stands", [where for where, it in texts.items() if SECRET.encode() in it or TOKEN.encode() in it], [])
is_closed = lambda path, top: any(not it.stat().st_mode & (1 if it.is_dir() else 4) for it in [path, *path.parents] if it == top or top in it.parents)
secrets = [(up.store / "manifest", up.store), (tls / "tls.key", tls), *((it, up.data) for it in up.data.glob("**/index/*/*")), *((it, up.tmp) for it in up.tmp.rglob("*") if it.is_file())]
expect("X7", "files that others can read", [path for path, top in secrets if not is_closed(path, top)], [])
conclude()
