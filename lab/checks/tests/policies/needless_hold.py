"""Whole failing traces, of which no further span can come, wait for the hold and are marked `hold_expired`.

case=gateway: a peer answers in healthy traces. Then its load balancer, which sends no spans, replies `status` in 3 ms.
  The control has no healthy traces.
case=word: a connection is refused in 1 ms, and the message names the host `cancellations`. The control's is `orders`.
case=backoff: a client library's deadline ends between attempts. Every attempt and its server span is there.
  In the control, it gives up with its last attempt.
case=routed: one healthy message of a topic had a second consumer. All others have one. The control lacks that message.
case=proxy: the root is a proxy's only span, and the parent of its upstream's server span. Failing traces lack that.
case=push: a producer delivers by HTTP to a plain server. In the control that is a consumer span.
demand=mark: the same spans may be those of a partial trace, whose server span or second consumer is lost. So each must be marked.
"""

import time

from harness import CLIENT, CONSUMER, PRODUCER, SERVER, Sender, Up, give_up, new_trace, now, option, request, span, verdict

CASES, CONTROL, STATUS = option("case", "gateway").split(","), option("control", 0), option("status", 503)


def http(host, status=None):
    reply = {"http.response.status_code": status} if status else {}
    return {"http.request.method": "POST", "server.address": host, **reply}


def trace_of(case, trace, fails, is_first=False):
    began = time.time() - 1.1

    def at(id, parent, kind, offset, seconds, **more):
        return span(trace, id, parent, name=case, kind=kind, start=began + offset, seconds=seconds, **more)

    body = request([at(1, None, SERVER, 0, 1.05, error=fails)])
    if case == "proxy":
        body += b"" if fails else request([at(2, 1, SERVER, 0.01, 1)], "cart")
    elif case.startswith("gateway"):
        status = int(case[7:] or STATUS) if fails else 200
        body += request([at(2, 1, CLIENT, 0.01, 0.003, error=fails, tags=http(case, status))])
        body += b"" if fails else request([at(3, 2, SERVER, 0.011, 0.001)], "cart")
    elif case == "word" and fails:
        host = "orders" if CONTROL else "cancellations"
        message = f"Connect to {host}:8080 failed: Connection refused"
        tags = {**http(host), "error.type": "java.net.ConnectException"}
        body += request([at(2, 1, CLIENT, 0.01, 0.001, error=message, tags=tags)])
    elif case == "backoff" and fails:
        tags = {"rpc.system": "grpc", "rpc.service": "Stock", "server.address": "stock"}
        ended, refused = ({**tags, "rpc.grpc.status_code": it} for it in (14 if CONTROL else 4, 14))
        body += request([at(2, 1, CLIENT, 0, 0.62 if CONTROL else 1, error=True, tags=ended)])
        for number, offset in enumerate([0, 0.2, 0.6]):
            body += request([at(10 + number, 2, CLIENT, offset, 0.02, error=True, tags=refused)])
            body += request([at(20 + number, 10 + number, SERVER, offset + 0.005, 0.01, tags=refused)], "stock")
    elif case in ("routed", "push"):
        tags = {"messaging.system": "rabbitmq", "messaging.destination.name": case}
        body += request([at(2, 1, PRODUCER, 0, 0.1, tags=tags)])
        if case == "push":
            body += request([at(3, 2, CLIENT, 0.01, 0.05, tags=http("sink", 200))])
            return body + request([at(4, 3, CONSUMER if CONTROL else SERVER, 0.02, 0.01)], "sink")
        body += request([at(3, 2, CONSUMER, 0.2, 0.1, tags=tags)], "billing")
        body += request([at(4, 2, CONSUMER, 0.2, 0.1, tags=tags)], "fraud") if is_first and not CONTROL else b""
    return body


def send(body):
    sender.deliver(body) or give_up("a request was refused")


up = Up(4317)
sender = Sender(up.port)
for number in range(60):
    for case in CASES:
        if not (CONTROL and case.startswith("gateway")):
            send(trace_of(case, new_trace(), False, number == 0))
    time.sleep(0.2)
time.sleep(15)
sent, seen = {}, {}
for _ in range(20):
    for case in CASES:
        trace = new_trace()
        send(trace_of(case, trace, True))
        sent[trace.hex()] = (case, now())
    time.sleep(0.2)
deadline = now() + 100
while len(seen) < len(sent) and now() < deadline:
    time.sleep(1)
    output, marked = up.output()
    seen = {**dict.fromkeys(output, now()), **seen}
texts, is_defect = [], False
for case in CASES:
    waits = {id: seen.get(id, now()) - at for id, (it, at) in sent.items() if it == case}
    marks = len(marked & waits.keys())
    is_defect |= marks < len(waits) if option("demand", "") == "mark" else marks > 0
    texts.append(f"{case}: {marks} of {len(waits)} whole traces are marked, longest wait {max(waits.values()):.0f} s")
verdict(is_defect, "; ".join(texts))
