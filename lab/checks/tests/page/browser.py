"""Headless Chromium, driven through WebDriver."""

import atexit
import json
import os
import subprocess
import urllib.request

from harness import SCRATCH, free_port, give_up, listens, until

ENTER = "\ue007"


class Browser:
    """A window on the page that is served at `port`, in the time zone `zone`."""

    def __init__(self, port, zone="UTC"):
        self.origin, driver_port = f"http://127.0.0.1:{port}", free_port()
        with open(SCRATCH / "chromedriver.log", "w") as log:
            environment = {**os.environ, "TZ": zone, "HOME": str(SCRATCH)}
            atexit.register(subprocess.Popen(["chromedriver", f"--port={driver_port}"], stdout=log, stderr=log, env=environment).kill)
        until(lambda: listens(driver_port), 60) or give_up("chromedriver did not start")
        self.url = f"http://127.0.0.1:{driver_port}/session"
        flags = ["--headless", "--no-sandbox", "--disable-gpu", "--disable-dev-shm-usage", "--window-size=1500,1000"]
        self.url += "/" + self.call("", capabilities={"alwaysMatch": {"goog:chromeOptions": {"args": flags}}})["sessionId"]
        atexit.register(self.call, "", method="DELETE")

    def call(self, path, method="POST", **body):
        asked = urllib.request.Request(self.url + path, json.dumps(body).encode(), method=method)
        with urllib.request.urlopen(asked, timeout=120) as reply:
            return json.load(reply)["value"]

    def evaluate(self, expression, *arguments):
        return self.call("/execute/sync", script=f"return {expression}", args=arguments)

    def open(self, address):
        self.call("/url", url=self.origin + address if address.startswith("/") else address)

    def text(self, selector):
        """The text of all elements that match, each on a line."""
        return self.evaluate("[...document.querySelectorAll(arguments[0])].map((it) => it.textContent).join('\\n')", selector)

    def shows(self, selector, words="", seconds=20):
        """Whether some element that matches has the words within that time."""
        return bool(until(lambda: (text := self.text(selector)) and words in text, seconds))

    def wait_for(self, selector, words=""):
        self.shows(selector, words, 90) or give_up(f"no {selector} has {words!r}:", self.text("main")[:500])
        return self.text(selector)

    def press(self, keys):
        strokes = [{"type": kind, "value": key} for key in keys for kind in ("keyDown", "keyUp")]
        self.call("/actions", actions=[{"type": "key", "id": "keyboard", "actions": strokes}])

    def search(self, words):
        self.open("/traces")
        self.wait_for(".row")
        self.press(f"/{words}{ENTER}")

    def tap(self, selector, pointer):
        """`pointer` is `touch` or `mouse`."""
        box = self.evaluate("document.querySelector(arguments[0]).getBoundingClientRect().toJSON()", selector)
        move = {"type": "pointerMove", "x": int(box["x"] + box["width"] / 2), "y": int(box["y"] + box["height"] / 2)}
        steps = [move, {"type": "pointerDown", "button": 0}, {"type": "pointerUp", "button": 0}]
        self.call("/actions", actions=[{"type": "pointer", "id": pointer, "parameters": {"pointerType": pointer}, "actions": steps}])
