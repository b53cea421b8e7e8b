#!/usr/bin/env python3
"""An operator's accidents beside `etg up`, while senders go on. Every request is retried until it is acknowledged, and a tenth are sent again 20 s later.

case=restored  The store is put back from a copy of 15 s before, under running nodes. store=bucket or store=folder. With log=apart, the log is not put back.
               Each trace that begins afterwards must come out whole, at the latest once the nodes are restarted. Until then the status must not be green for nothing.
case=segment   A segment that has not been read is damaged, and given up. A trace that lacks a span must be marked, and only those of that time may be missing.
case=part      Recent parts are destroyed, and repaired or given up. With tables=lost the saved tables go too, and with log=damaged the segments of that time.
               Only traces of that time may be missing, and only if `etg accept-gap` says that it gives something up.
case=plan      One recent plan is destroyed, or with plans=3 as many in a row, and all nodes restart. One alone may cost nothing.
               With back=N the first is the Nth newest. Then none may cost anything, as the log still has every span.
case=settings  A revision of the settings is damaged, and all nodes restart. It may cost nothing.
In each case no span may come twice, unless `etg accept-gap` tells readers to start again, and every trace that begins after the operator is done must be whole.
"""
import heapq, itertools, random, sys
from collections import Counter
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "streams"))
import common
from common import *
from harness import INTERNAL, Sender

CASE, PORT, objects = option("case", "restored"), free_port(), Path(STORE)
TIMEOUT = {"rpc.system": "grpc", "server.address": "stock", "rpc.grpc.status_code": 4}
LOG = ["--streams", HOME / "requests"] * (option("log", "") == "apart")
traces, acked, requests, is_sending, bucket = {}, {}, [], True, None


def start_bucket():
    port, program = free_port(), os.environ.get("VERSITYGW") or shutil.which("versitygw") or CACHE / "versitygw"
    (HOME / "s3/bkt").mkdir(parents=True)
    os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="testsecret", AWS_REGION="us-east-1", AWS_ENDPOINT=f"http://127.0.0.1:{port}", AWS_ALLOW_HTTP="true", NO_PROXY="*")
    process = start(program, "--access", "test", "--secret", "testsecret", "--port", f"127.0.0.1:{port}", "--quiet", "posix", HOME / "s3")
    until(lambda: listens(port), 30) or finish(2, "the bucket did not start")
    common.STORE = "s3://bkt/store"
    return process


def start_cluster():
    return start(ETG, "up", "--listen-otlp", f"127.0.0.1:{PORT}", "--store", common.STORE, "--run-dir", HOME / "run", "--collectors", 2, "--assemblers", 2, "--lookback", "40s", *LOG)


def deliver(spans, delay):
    time.sleep(delay)
    if Sender(PORT).deliver(request([it for *_, it in spans])):
        [acked.setdefault((id, name), now()) for id, name, _ in spans]


def traffic():
    """Each failing trace has a leaf that comes 3 s late, or a callee that comes 12 s after its timeout, or a span that nothing announces."""
    due, tie = [], itertools.count()
    while is_sending or due:
        for _ in range(5 * is_sending):
            trace, shape = new_trace(), random.choice(["leaf", "leaf", "callee", "surprise", "healthy"])
            plan = {"root": (0, span(trace, 1, None, "root", SERVER, shape != "healthy"))}
            if shape == "callee":
                plan.update(call=(0, span(trace, 2, 1, "call", CLIENT, True, TIMEOUT)), callee=(12, span(trace, 3, 2, "callee", SERVER)))
            else:
                plan[shape] = 18 if shape == "surprise" else 3, span(trace, 2, 1, shape, INTERNAL)
            [heapq.heappush(due, (now() + delay, next(tie), (trace.hex(), name, it))) for name, (delay, it) in plan.items()]
            if shape != "healthy":
                traces[trace.hex()] = now(), set(plan)
        spans = []
        while due and due[0][0] <= now():
            spans.append(heapq.heappop(due)[2])
        requests.extend(background(deliver, spans, delay) for delay in [0] + [20] * (random.random() < 0.1) if spans)
        time.sleep(0.2)


@contextlib.contextmanager
def paused(*pids):
    [os.kill(it, signal.SIGSTOP) for it in pids]
    yield
    [os.kill(it, signal.SIGCONT) for it in pids]


def pids(*roles):
    return [it["pid"] for it in nodes() if it["role"] in roles]


def by_age(pattern):
    return sorted((it for it in objects.glob(pattern) if "#" not in it.name), key=lambda it: it.stat().st_mtime)


def cut_short(paths):
    [os.truncate(it, it.stat().st_size // 2) for it in paths]


def condition():
    return json.loads(etg("status", "--json")[1])["verdict"]["condition"]


def give_up_and_restart():
    code, out, errors = etg("accept-gap", "--yes", *LOG)
    say(f"accept-gap exited with {code}:", said := " ".join((out + errors).split())[:1500])
    stop(cluster)
    time.sleep(1)
    restarted = start_cluster()
    until(lambda: restarted.poll() is not None, 5) and finish(1, "the cluster cannot go on, so acknowledged spans are lost: " + problems(1))
    if "readers that have passed there must start again" in said:  # then what they had read must come again
        read.update((id, name) for found in (before, late_before) for id, outputs in found.items() for name in sum(outputs, []))
        before.clear(), late_before.clear()
    return "nothing that is needed" not in said, restarted


if option("store", "folder") == "bucket":
    bucket, objects = start_bucket(), HOME / "s3/bkt/store"
cluster = start_cluster()
until(lambda: listens(PORT), 60) or finish(2, "the cluster did not start")
sending = background(traffic)
time.sleep(30)
wrong, gave_up, before, late_before, read = Counter(), False, {}, {}, set()
if CASE == "restored":
    writers = lambda: [bucket.pid] if bucket else pids("receiver", "assembler")
    with paused(*writers()):
        subprocess.run(["cp", "-a", objects, HOME / "copy"], check=True)
    time.sleep(15)
    with paused(*writers()):
        objects.rename(HOME / "former"), (HOME / "copy").rename(objects)
    struck = done = now()
    time.sleep(30)
    is_green, fresh = condition() == "flowing", [id for id in output()[0] if traces[id][0] > struck]
    say(f"30 s later the status says {condition()}; {sum(it > struck for it in list(acked.values()))} spans were acknowledged, and {len(fresh)} new traces are out")
    wrong["green status, though nothing comes out"] = int(is_green and not fresh)
    stop(cluster), time.sleep(1)
    cluster = start_cluster()
    if not until(lambda: condition() == "flowing" or time.sleep(1), 90):
        gave_up, cluster = give_up_and_restart()
elif CASE == "segment":
    with paused(*pids("collector", "assembler")):
        struck, (before, _), late_before = now(), output(), output("--late")[0]
        time.sleep(5)
        cut_short(by_age("log/segments/*/*")[-5:-4])
    until(lambda: condition() == "halted" or time.sleep(1), 60) or finish(1, "the cluster did not halt at a damaged segment")
    gave_up, cluster = give_up_and_restart()
    done = now()
elif CASE in ("plan", "settings"):
    CASE == "plan" or etg("reconfigure", "--hold", "50s")[0] == 0 or finish(2, "the settings could not be changed")
    with paused(*pids("assembler")):
        struck, (before, _), late_before = now(), output(), output("--late")[0]
        plans, first = sorted(objects.glob("windows/*/*.plan"), key=lambda it: it.name), option("back", 0) or random.randint(5, 30)
        cut_short(plans[-first:][:option("plans", 1)] if CASE == "plan" else by_age("settings/*")[-1:])
    stop(cluster), time.sleep(1)
    cluster = start_cluster()
    time.sleep(10)
    gave_up, cluster = give_up_and_restart()
    gave_up, done = gave_up and option("plans", 1) > 1 and not option("back", 0), now()
else:
    with paused(*pids("assembler")):
        struck, (before, _), late_before = now(), output(), output("--late")[0]
        [it.write_bytes(b"destroyed") for it in random.sample(by_age("windows/*/*.part")[-40:-8], 3)]
        option("log", "") == "damaged" and cut_short(by_age("log/segments/*/*")[-80:-10])
        option("tables", "kept") == "lost" and shutil.rmtree(objects / "tables")
    stop(cluster), time.sleep(1)
    cluster = start_cluster()
    time.sleep(15)
    say("repair exited with", etg("repair")[0])
    gave_up, cluster = give_up_and_restart()
    done = now()
time.sleep(20)
is_sending = False
sending.join(), [it.join() for it in requests]
until(lambda: time.sleep(2) or max(traces, key=lambda id: traces[id][0]) in output()[0] and condition() == "flowing" and not json.loads(etg("status", "--json")[1])["counts"]["arriving"], 150)

etg("cat")[0] == 0 or finish(1, "the store cannot be read: " + etg("cat")[2][-300:])
(after, warnings), late = output(), output("--late")[0]
for id, (began, names) in traces.items():
    # What was read before the accident counts, if the store has lost it since.
    outputs, records = after.get(id, []) + [it for it in before.get(id, []) if it not in after.get(id, [])], late.get(id, []) + [it for it in late_before.get(id, []) if it not in late.get(id, [])]
    spans, problem = Counter(sum(outputs + records, [])), None
    if CASE == "restored" and began < struck:
        continue
    is_near = gave_up and struck - 25 < began < done
    if any((id, name) not in acked for name in names):
        problem = "never acknowledged"
    elif len(outputs) > 1 or max(spans.values(), default=0) > 1:
        problem = "doubled"
    elif any((id, name) in read and name not in spans for name in names):
        problem = "without a span that was read before"
    elif not outputs:
        problem = None if is_near else "missing"
    elif names - {"surprise"} - set(outputs[0]):
        problem = "partial and unmarked" if id not in warnings else None if is_near else "partial"
    elif names - set(spans) and not is_near:
        problem = "without their late record"
    if problem:
        wrong[problem] += 1
        wrong[problem] > 3 or say(f"{problem}: {id} began at {began:.1f}, and has {outputs} and {records}; the accident lasted from {struck:.1f} to {done:.1f}")
wrong["healthy"] = len(after.keys() - traces.keys())
finish(bool(+wrong), f"of {len(traces)} failing traces: " + (", ".join(f"{count} {what}" for what, count in (+wrong).items()) or "all as promised"))
