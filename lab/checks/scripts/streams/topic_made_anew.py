#!/usr/bin/env python3
"""A topic is deleted and made anew, and gets more records than the old one had. The work must stop with an error, or else no trace may be missing.

cluster=paused  The nodes are paused meanwhile. With `stopped`, they are killed and started again.
"""
from common import *
from brokers import JAVA, Kafka

kafka, FLAGS = Kafka(), ("--input", "lines", "--collectors", 2, "--reach-time", "2s")
cluster = up(*FLAGS, streams=(topic := kafka.topic("spans")))
old, new = [f"a{n:02}" for n in range(10)], [f"b{n:02}" for n in range(30)]
[kafka.produce("spans", line(id, error=True)) for id in old]
until(lambda: len(output()[0]) == len(old), 60) or finish(2, "the cluster does not work")

is_paused = option("cluster", "paused") == "paused"
os.killpg(cluster.pid, signal.SIGSTOP) if is_paused else stop(cluster)
subprocess.run(JAVA + ["org.apache.kafka.tools.TopicCommand", "--bootstrap-server", kafka.address, "--delete", "--topic", "spans"], check=True, capture_output=True)
kafka.topic("spans")
[kafka.produce("spans", line(id, error=True)) for id in new]
cluster = os.killpg(cluster.pid, signal.SIGCONT) or cluster if is_paused else up(*FLAGS, streams=topic)
until(lambda: time.sleep(1) or cluster.poll() is not None or set(new) <= output()[0].keys(), 60)
missing, has_stopped = set(new) - output()[0].keys(), cluster.poll() not in (None, 0)
say(problems(2))
finish(bool(missing) and (not has_stopped or len(missing) < len(new)), f"{len(missing)} of {len(new)} new traces are missing, and the cluster {'has stopped with an error' if has_stopped else 'runs on'}")
