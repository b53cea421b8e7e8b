"""No fault. Steady senders come, go and fall idle, beside phones, long batches and a replay. Another service's traces must be out in
time, and unmarked. Control: only that service sends."""

import itertools
import random
import time

from clients import connect, judge_healthy_service
from cluster import HUB, Cluster, Exporter, start_collector
from harness import Sender, background, new_trace, now, option, request, span

cluster = Cluster(1)
receiver, idle = cluster.receivers[0], []
start_collector(cluster, receiver, "grpc")


def aged(seconds, service):
    return request([span(new_trace(), start=time.time() - seconds)], service)


def pod(name, closes):
    sender = Exporter([receiver.ip])
    for _ in range(60):
        sender.post(aged(0, name))
        time.sleep(0.25)
    [it.close() for it in sender.idle] if closes else idle.append(sender)


def pods():
    for number in itertools.count():
        background(pod, f"pod{number}", number % 2)
        time.sleep(3)


def phones():
    gateway = Sender(4318)
    while True:
        gateway.post(aged(random.choice([0, 0, 0, random.uniform(0, 900)]), f"phone{random.randrange(3)}"))
        time.sleep(0.05)


def batches(seconds):
    sender = Exporter([receiver.ip])
    while True:
        sender.post(aged(random.uniform(0, seconds), f"batches{seconds}"))
        time.sleep(seconds)


def replay():
    """It follows live spans with the same resource, on the same connection."""
    sender, began = Exporter([receiver.ip]), now()
    while True:
        passed = now() - began
        sender.post(aged(0 if passed < 20 else 3600 + passed / 2, "replay"))
        time.sleep(0.1)


if not option("control", 0):
    [background(it) for it in (pods, phones, replay)]
    [background(batches, it) for it in (5, 7, 15)]
judge_healthy_service(cluster, connect(receiver, HUB), option("seconds", 90), limit=10)
