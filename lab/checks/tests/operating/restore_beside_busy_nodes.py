"""A bucket is copied with the nodes stopped, and later put back with `aws s3 sync --delete` while they run. They exit, and `etg
accept-gap` is run, as the manual says.
Every failing trace that was acknowledged before the copy is in its log, and must be output. In the control the nodes are stopped
first."""

import os
import shutil
import subprocess
import time

from checker import read, run, show, start_bucket, up
from harness import ETG, give_up, say, until, verdict
from rig import CONTROL, Load

shutil.which("aws") or give_up("it needs the AWS CLI")
start_bucket()
store, environment = "s3://bkt/store", {**os.environ, "AWS_EC2_METADATA_DISABLED": "true", "AWS_DEFAULT_REGION": "us-east-1"}


def sync(*words):
    return subprocess.run(["aws", "--endpoint-url", "http://127.0.0.1:9000", "s3", "sync", *words, "--quiet"], env=environment, check=True)


cluster, load = up(ETG, store), Load()
time.sleep(15), cluster.stop()
saved = set(load.record.failing)
sync(store, "s3://bkt/backup")
cluster = up(ETG, store)
until(lambda: time.sleep(1) or saved <= set(read(store)[0]), 100) or give_up("they are not output")
time.sleep(20)
CONTROL and cluster.stop()
sync("--delete", "s3://bkt/backup", store)
until(lambda: not cluster.runs(), 20) or cluster.stop()
say(run(ETG, "accept-gap", "--store", store, "--yes")[1:])
known, cluster = set(load.record.failing), up(ETG, store)
time.sleep(10), load.stop()
until(lambda: time.sleep(1) or (load.record.failing - known) & set(read(store)[0]), 120) or give_up("output has not resumed")
until(lambda: time.sleep(1) or saved <= set(read(store)[0]), 30)
lost = saved - set(read(store)[0]) - set(read(store, "--late")[0])
lost and show(ETG, "show", min(lost), "--store", store)
show(ETG, "verify", "--store", store)
verdict(bool(lost), f"{len(lost)} of the {len(saved)} failing traces that the copy has are in no output")
