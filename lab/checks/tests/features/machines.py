"""Machines that have joined with `etg up --advertise` are killed, paused, cut off, drained and cloned, while senders keep retrying.

senders=   collectors (real ones behind HAProxy, both configured as in deploy/senders) or direct (a model that knows all machines)
faults=    the kinds of fault, with commas between them
flaky=     the share of the bucket's requests that fail, lose their reply or land late
load=      so many healthy spans a second go through the Collectors too
release=   that release runs alone on a fifth machine at first. The others join after 15 s. After 25 s more it is stopped,
           and `etg upgrade` is run
"""

import subprocess
import time

from connectors.common import CONTROL, HOME, Backend, logged
from faults import RELEASE
from fleet import Queue, Traffic
from harness import CACHE, ETG, background, give_up, now, option, say, until
from joined import STORE, Machine, chaos, note_ended, start_bucket, start_collectors, start_load
from network import HUB
from record import Record

LOAD, SECONDS = option("load", 0), option("seconds", 90)
start_bucket()
backend, record = Backend(address=(HUB, 14318)), Record(STORE)
*machines, old = [Machine(it, "--forward-to", f"http://{HUB}:14318") for it in range(11, 16)]
if RELEASE:
    old.start(CACHE / f"etg-{RELEASE}")
for machine in [] if RELEASE else machines:
    machine.start()
for machine in [old] if RELEASE else machines:
    machine.await_start()
record.follow()
generators = list[subprocess.Popen[bytes]]()
if option("senders", "direct") == "collectors":
    senders = start_collectors(machines)
    generators = start_load([f"http://127.0.0.1:{it}" for it in (5000, 5001, 5002)], LOAD, SECONDS)
else:
    addresses = [f"{it.ip}:4317" for it in machines + [old] * bool(RELEASE)]
    senders = [Queue(lambda: addresses, option("in_flight", 4), option("backoff", 1.0)) for _ in range(6)]
traffic, end = Traffic(record, senders), now() + SECONDS
(HOME / "flaky").write_text(f"{option('flaky', 0.0)} {option('latency', 0.02)}")
threads = [background(traffic.run, end)]
if RELEASE:
    time.sleep(15)
    [it.start() for it in machines]
    time.sleep(25)
    say("the old release is stopped")
    old.up.terminate()
    upgrade = [ETG, "upgrade", "--store", STORE]
    until(lambda: subprocess.run(upgrade, check=False).returncode == 0 or time.sleep(1), 90) or give_up("the upgrade was refused")
threads += [background(chaos, it, machines, end) for it in [machines[:2], machines[2:]] if not CONTROL]
for thread in threads:
    thread.join()
(HOME / "flaky").write_text("0 0")
for sender in senders:
    sender.bodies.join()
if any(it.wait(120) for it in generators):
    give_up("the load has failed:", logged("load.log", words=[""]))
say("all is sent.", logged("load.log", words=[""]) if generators else "")
record.await_output(200)
time.sleep(12)
record.judge_store()
traffic.judge_backend("the backend", backend, {it.id for trace in record.failing() for it in trace.spans})
note_ended(record, machines)
record.conclude()
