"""Places an order, and goes wrong in the way that the request's `kind` asks for.

It is a Flask application that uses the old HTTP conventions (`http.status_code`), as Python's
instrumentations still do by default. `src/orders.rs` describes the kinds.
"""

import os
import threading
import time

import grpc
import record  # noqa: F401 (adds its span processor)
import requests
from database import query
from flask import Flask, request
from jobs import audit, send_receipt
from opentelemetry import trace

TIMEOUT_SECONDS = 1
PAYMENTS_URL = os.environ["SHOP_PAYMENTS_URL"]
CLOSED_URL = os.environ["SHOP_CLOSED_URL"]

app = Flask(__name__)
tracer = trace.get_tracer("shop.checkout")
reserve = grpc.insecure_channel(os.environ["SHOP_INVENTORY_ADDRESS"]).unary_unary("/shop.Inventory/Reserve")


def charge(timeout=None, **behavior):
    requests.get(f"{PAYMENTS_URL}/charge", params=behavior, timeout=timeout).raise_for_status()


def look_up_discount():
    """Fails at once, as nothing listens on the port, and the order goes on without a discount."""
    try:
        requests.get(f"{CLOSED_URL}/discount")
    except requests.ConnectionError:
        pass


def update_recommendations(seconds):
    with tracer.start_as_current_span("update recommendations"):
        time.sleep(seconds)
        query("select 'recommendations'")


@app.get("/checkout")
def checkout():
    kind, seconds = request.args["kind"], float(request.args["seconds"])
    query("select 'cart'")
    if kind == "grpc-timeout":
        reserve(str(seconds).encode(), timeout=TIMEOUT_SECONDS)
    reserve(b"0")

    match kind:
        case "exception":
            charge(card="unknown")
        case "refused":
            requests.get(f"{CLOSED_URL}/tax")
        case "peer-error":
            charge(bank_status=503)
        case "peer-timeout":
            charge(bank_seconds=seconds)
        case "http-timeout":
            charge(timeout=TIMEOUT_SECONDS, work_seconds=seconds)
        case "gateway-timeout":
            charge(work_seconds=seconds)
        case "retry":
            try:
                charge(bank_status=503)
            except requests.HTTPError:
                time.sleep(seconds)
                charge()
        case "job":
            look_up_discount()
            send_receipt.apply_async((seconds / 2, False), countdown=seconds / 2)
        case "failing-job":
            charge()
            send_receipt.apply_async((seconds / 2, True), countdown=seconds / 2)
        case "linked-job":
            look_up_discount()
            audit.apply_async((seconds / 2, False), countdown=seconds / 2)
        case "failing-linked-job":
            charge()
            audit.apply_async((seconds / 2, True), countdown=seconds / 2)
        case "background":
            look_up_discount()
            threading.Thread(target=update_recommendations, args=(seconds,)).start()
        case "slow-then-error":
            charge(work_seconds=seconds, bank_status=503)
        case "error-then-slow":
            look_up_discount()
            charge(work_seconds=seconds)
        case _:
            charge()
    return "placed"


app.run(host="127.0.0.1", port=int(os.environ["SHOP_PORT"]), threaded=True)
