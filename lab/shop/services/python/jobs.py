"""The shop's Celery jobs. Their queues are in a SQLite file, so that the shop needs no broker.

Run as a program, this is the worker of the queue that its argument names:

- The worker of `receipts` continues the producer's trace, with a consumer span that is a child of
  the producer span.
- The worker of `audits` starts a new trace for each job, with a link to the producer span.
"""

import os
import sys
import time

import record
import requests
from celery import Celery
from opentelemetry.instrumentation.celery import CeleryInstrumentor

app = Celery("shop", broker=f"sqla+sqlite:///{os.environ['SHOP_QUEUE_FILE']}")
app.conf.broker_transport_options = {"connect_args": {"timeout": 60}}


def work(seconds, fails):
    time.sleep(seconds)
    requests.get(f"{os.environ['SHOP_BANK_URL']}/statement")
    if fails:
        raise ConnectionError("the mail server asks to try again later")


@app.task(name="send_receipt", queue="receipts")
def send_receipt(seconds, fails):
    work(seconds, fails)


@app.task(name="audit", queue="audits")
def audit(seconds, fails):
    record.name_trace("linked-consumer")
    work(seconds, fails)


if __name__ == "__main__":
    queue = sys.argv[1]
    CeleryInstrumentor().instrument(use_span_links=queue == "audits")
    app.worker_main(["worker", "--queues", queue, "--pool", "threads", "--concurrency", "64", "--loglevel", "info"])
