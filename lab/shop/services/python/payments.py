"""Charges a card through the bank, which is not instrumented.

It is a Flask application that is started with the stable HTTP conventions
(`http.response.status_code`).
"""

import os
import time

import record  # noqa: F401 (adds its span processor)
import requests
from database import query
from flask import Flask, request

BANK_TIMEOUT_SECONDS = 1
BANK_URL = os.environ["SHOP_BANK_URL"]
FEES = {"visa": 2}

app = Flask(__name__)


@app.get("/charge")
def charge():
    fee = FEES[request.args.get("card", "visa")]
    time.sleep(request.args.get("work_seconds", 0, type=float))
    behavior = {"status": request.args.get("bank_status"), "seconds": request.args.get("bank_seconds")}
    # Only the bank's slow answers time out, so that a busy machine adds no failures of its own.
    timeout = BANK_TIMEOUT_SECONDS if behavior["seconds"] else None
    requests.get(f"{BANK_URL}/transfer", params=behavior, timeout=timeout).raise_for_status()
    query("select 'ledger'")
    return {"fee": fee}


@app.get("/postage")
def postage():
    query("select 'postage'")
    return {"postage": 5}


app.run(host="127.0.0.1", port=int(os.environ["SHOP_PORT"]), threaded=True)
