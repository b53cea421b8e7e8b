#!/usr/bin/env python3
"""Two running receivers have one --id, beside a third. A segment of the first is deleted `after` seconds from its write, and the second writes next (bug 190).

Each request whose own segment was not deleted must come out once and whole. If the work halts, an operator runs `etg accept-gap`, which may give up only the deleted ones.
Whether a deleted one is reported is not judged here, as no report may have shown it: see deleted_end.py.

second=running   Both have run for seconds. With `starting`, the second has started while the first was paused, so that neither knows of the other.
after=0.15       It varies by a half from round to round.
"""
import random, sys, urllib.request
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "streams"))
from common import *
from harness import Sender

LOG, OTLP, PORTS = Path(STORE, "log"), [free_port() for _ in range(3)], {"collector": [free_port()], "assembler": [free_port()]}
is_sending = True
is_starting, sent, doomed, reused, halts = option("second", "running") == "starting", [], set(), 0, 0


def is_ready(port):
    with contextlib.suppress(OSError), urllib.request.urlopen(f"http://127.0.0.1:{port}/readyz", timeout=2):
        return True


def start_receiver(number):
    probe = free_port()
    process = start(ETG, "receiver", "--metrics", f"127.0.0.1:{probe}", "--store", STORE, "--id", int(number < 2), "--listen-otlp", f"127.0.0.1:{OTLP[number]}", "--memory", "96MB")
    until(lambda: is_ready(probe), 30) or finish(2, "a receiver did not start")
    return process


def send(receiver, patience=3):
    trace = new_trace()
    if Sender(OTLP[receiver]).deliver(request([span(trace, 1, None, "root", SERVER, True), span(trace, 2, 1, "leaf")]), patience):
        sent.append(trace.hex())
        return trace.hex()


def settle():
    """Waits until a new trace of each receiver is out. The operator does what the status says."""
    global workers, halts
    last, deadline = [None, None], now() + 120
    while not set(last) <= output()[0].keys():
        now() < deadline or finish(1, f"the work does not go on: {' '.join(etg('status')[1].split())[:300]}")
        if any(it.poll() == 3 for it in workers) or json.loads(etg("status", "--json")[1])["verdict"]["condition"] == "halted":
            code, out, errors = etg("accept-gap", "--yes")
            say(f"accept-gap exited with {code}:", " ".join((out + errors).split())[:400])
            [stop(it) for it in workers]
            workers, halts = start_all(), halts + 1
            time.sleep(4)
        last = [it or send(number) for number, it in enumerate(last)]
        time.sleep(1)


segments = lambda: {it for it in LOG.glob("segments/*/*") if "#" not in it.name and int(it.parent.name)}
start_all = lambda: start_workers("collector", PORTS) + start_workers("assembler", PORTS)
etg("init", "--request-log", "--reach-time", "2s")[0] == 0 or finish(2, "no store was made")
workers, began, rounds = start_all(), now(), 0
start_receiver(2)
background(lambda: [(send(2), time.sleep(0.3)) for _ in iter(lambda: is_sending, False)])
while now() < began + option("seconds", 100):
    receivers = [start_receiver(0)]
    if is_starting:
        send(0, 30), time.sleep(2.5)
        receivers[0].send_signal(signal.SIGSTOP)
    receivers.append(start_receiver(1))
    is_starting or time.sleep(3)
    receivers[0].send_signal(signal.SIGCONT)
    before, lost = segments(), send(0, 30)
    time.sleep(option("after", 0.15) * random.uniform(0.5, 1.5))
    deleted = segments() - before
    [it.unlink() for it in deleted]
    doomed.add(lost)
    next_one = send(1)
    rounds, reused = rounds + bool(deleted), reused + bool(deleted & segments())
    say(f"deleted {[str(it.relative_to(LOG)) for it in deleted]}; then {next_one} went to {[str(it.relative_to(LOG)) for it in segments() - before]}")
    send(0), time.sleep(1)
    settle()
    [it.terminate() for it in receivers], [it.wait() for it in receivers]
rounds or finish(2, "no segment was deleted")

is_sending, owed = False, set(sent) - doomed
[start_receiver(it) for it in (0, 1)]
settle()
until(lambda: time.sleep(1) or owed <= output()[0].keys(), 20)
traces = output()[0]
missing, wrong = owed - traces.keys(), sum([sorted(it) for it in outputs] != [["leaf", "root"]] for outputs in traces.values())
[say(id, "was never output") for id in missing]
finish(bool(missing or wrong), f"of {len(owed)} acknowledged traces that were not deleted, {len(missing)} were never output and {wrong} are doubled or partial. "
       f"{rounds} deletions, {reused} numbers used again, {halts} halts")
