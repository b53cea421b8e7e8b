#!/usr/bin/env python3
"""What the documents say must fit: case=connections (X40), case=request (X43), or case=index (X33, X46, X47)."""
from rules import *

case = option("case", "connections")
if case == "connections":
    allow_many_files() > 16_000 or give_up("too few file descriptors")
    own = authority("own")
    up, context, held = Up(free_ports(), "--otlp-cert", str(own / "tls.crt"), "--otlp-key", str(own / "tls.key")), client(own), []
    context.set_alpn_protocols(["h2"])
    for _ in range(15_000):
        held.append(context.wrap_socket(socket.create_connection(("127.0.0.1", up.port)), server_hostname="localhost"))
        head = hpack.Encoder().encode({":method": "POST", ":scheme": "https", ":path": EXPORT, ":authority": "localhost", "content-type": "application/grpc", "te": "trailers"})
        held[-1].sendall(PREFACE + frame(4, 0, 0) + frame(4, 1, 0) + frame(1, 4, 1, head) + frame(0, 1, 1, bytes(5)))
        held[-1].recv(999)
    time.sleep(3)
    metrics = dict(it.split() for it in http1(address(up.nodes()["receiver"]["metrics"])[1], "GET", "/metrics")[2].decode().split("\n") if "connections" in it and it[0] != "#")
    expect("X40", "open and evicted connections", [float(metrics[it]) for it in ("etg_receiver_connections", "etg_receiver_evicted_connections_total")], [15_000, 0])
    expect("X17", "the receiver's memory", up.usage()["receiver"][1] <= 512)
elif case == "request":
    canary = Canary(up := Up(free_ports()))
    time.sleep(3)
    expect("X43", "the reply", Sender(up.port, 30).post(request([span(new_trace(), error=True) for _ in range(100_000)])), 200)
    time.sleep(15), canary.drain(90)
    expect("X43", canary.summary(), canary.waits()[-1] <= 10 and not canary.refused)
else:
    up, nested, rich, value = Up(free_ports()), new_trace(), new_trace(), field(1, "x" * (16 * MIB - 2000))
    for _ in range(25):
        value = field(6, field(1, field(1, "key") + field(2, value)))
    assert Sender(up.port).post(request([span(nested, error=True, extra=field(9, field(1, "key") + field(2, value)))])) == 200
    values = [{"stringValue": "é\n"}, {"boolValue": True}, {"intValue": "-9007199254740993"}, {"doubleValue": 0.1}, {"bytesValue": "AP8="}, {"arrayValue": {"values": [{"boolValue": True}]}}]
    tags = {"attributes": [{"key": f"k{n}", "value": it} for n, it in enumerate([*values, {"kvlistValue": {"values": [{"key": "a", "value": values[0]}]}}])], "droppedAttributesCount": 1}
    ids, stamp = {"traceId": rich.hex(), "spanId": "01" * 8, "traceState": "a=b", "flags": 257}, str(time.time_ns())
    whole = {**ids, **tags, "name": "rich", "kind": 1, "startTimeUnixNano": stamp, "endTimeUnixNano": stamp, "status": {"code": 2, "message": "no"}, "droppedEventsCount": 2, "droppedLinksCount": 3,
             "events": [{"timeUnixNano": stamp, "name": "event", **tags}], "links": [{**ids, **tags}]}
    sent = {"resourceSpans": [{"resource": tags, "schemaUrl": "r", "scopeSpans": [{"scope": {"name": "scope", "version": "1", **tags}, "schemaUrl": "s", "spans": [whole]}]}]}
    assert Sender(up.port).post(json.dumps(sent).encode(), {"Content-Type": JSON}) == 200
    until(lambda: time.sleep(1) or len(up.output()[0]) == 2, 90) or give_up("the traces did not come out")
    expect("X33", "a span in JSON with every field", [json.loads(it) for it in up.etg("cat", "--format", "otlp-json")[1].splitlines() if rich.hex() in it], [sent])
    expect("X46", "a span of 16 MiB, 25 maps deep", bool(until(lambda: time.sleep(1) or http1(up.port + 1, "GET", "/api/traces/" + nested.hex())[0] == 200, 20)))
    port, peak = free_port(), 0
    up.followers.append(subprocess.Popen([ETG, "query", "--store", up.store, "--index", SCRATCH / "index", "--index-size", "32MB", "--listen", f"127.0.0.1:{port}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    for count in range(400):
        count < 200 and Sender(up.port).deliver(request([span(last := new_trace(), error=True, tags={"text": os.urandom(4000).hex()}) for _ in range(100)]))
        peak = max(peak, sum(it.stat().st_size for it in (SCRATCH / "index").rglob("*") if it.is_file()))
        time.sleep(0.1)
    expect("X47", f"an index of 32 MB, which reached {peak / 1e6:.1f}, and its newest trace", (peak <= 32e6, http1(port, "GET", "/api/traces/" + last.hex())[0]), (True, 200))
conclude()
