"""Updates the chart's receivers under Kubernetes's own controller, and times how long a new pod is ready before the next one is told to
stop.

No container runs: this script plays the kubelet. The control changes the StatefulSet's podManagementPolicy to OrderedReady.
"""

import json
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path

import yaml
from harness import give_up, now, until, verdict
from outside import CHART, IS_CONTROL, program, start

rendered = subprocess.run(
    [program("helm"), "template", "errors", CHART, "--kube-version", "1.34.0", "--set", "store=s3://traces/errors"],
    capture_output=True,
    text=True,
    check=True,
)
wanted = next(
    it for it in yaml.safe_load_all(rendered.stdout) if it and it["kind"] == "StatefulSet" and it["metadata"]["name"] == "errors-receiver"
)
if IS_CONTROL:
    wanted["spec"]["podManagementPolicy"] = "OrderedReady"
promised = wanted["spec"]["minReadySeconds"]

subprocess.run(["openssl", "genrsa", "-out", "signing.key", "2048"], check=True, capture_output=True)
Path("users.csv").write_text("made-up,admin,admin,system:masters\n")
Path("kubeconfig").write_text(
    yaml.safe_dump(
        {
            "current-context": "it",
            "contexts": [{"name": "it", "context": {"cluster": "it", "user": "it"}}],
            "users": [{"name": "it", "user": {"token": "made-up"}}],
            "clusters": [
                {
                    "name": "it",
                    "cluster": {
                        "server": "https://127.0.0.1:6443",
                        "certificate-authority": "api/apiserver.crt",
                        "tls-server-name": "kubernetes",
                    },
                }
            ],
        }
    )
)
start(
    "etcd",
    program("etcd"),
    "--data-dir",
    "etcd",
    "--listen-client-urls",
    "http://127.0.0.1:2379",
    "--advertise-client-urls",
    "http://127.0.0.1:2379",
)
start(
    "api",
    program("kube-apiserver"),
    "--etcd-servers=http://127.0.0.1:2379",
    "--cert-dir=api",
    "--bind-address=127.0.0.1",
    "--advertise-address=127.0.0.1",
    "--endpoint-reconciler-type=none",
    "--service-cluster-ip-range=10.0.0.0/24",
    "--token-auth-file=users.csv",
    "--disable-admission-plugins=ServiceAccount",
    "--service-account-issuer=https://127.0.0.1:6443",
    "--service-account-signing-key-file=signing.key",
    "--service-account-key-file=signing.key",
)


def api(method, path, body=None):
    context = ssl.create_default_context(cafile="api/apiserver.crt")
    context.check_hostname = False
    kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
    call = urllib.request.Request(
        f"https://127.0.0.1:6443{path}",
        body and json.dumps(body).encode(),
        {"Authorization": "Bearer made-up", "Content-Type": kind},
        method=method,
    )
    with urllib.request.urlopen(call, context=context, timeout=10) as reply:
        return json.load(reply)


def is_up():
    try:
        return api("GET", "/api/v1/namespaces/default")
    except OSError:
        time.sleep(0.5)


until(is_up, 120) or give_up("the API server did not start:", Path("api.log").read_text()[-600:])
start(
    "controller",
    program("kube-controller-manager"),
    "--kubeconfig=kubeconfig",
    "--leader-elect=false",
    "--secure-port=0",
    "--controllers=statefulset",
)
SETS, PODS, ready_at, stopped_at = "/apis/apps/v1/namespaces/default/statefulsets", "/api/v1/namespaces/default/pods", {}, {}


def play_kubelet():
    for pod in api("GET", PODS)["items"]:
        name, key = pod["metadata"]["name"], (pod["metadata"]["name"], "new" in pod["metadata"]["annotations"])
        if "deletionTimestamp" in pod["metadata"]:
            stopped_at.setdefault(key, now())
            api("DELETE", f"{PODS}/{name}?gracePeriodSeconds=0")
        elif key not in ready_at:
            ready = {"type": "Ready", "status": "True", "lastTransitionTime": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())}
            api("PATCH", f"{PODS}/{name}/status", {"status": {"phase": "Running", "conditions": [ready]}})
            ready_at[key] = now()


wanted["spec"]["template"]["spec"]["nodeName"] = "machine"
api("POST", SETS, wanted)
until(lambda: play_kubelet() or api("GET", f"{SETS}/errors-receiver")["status"].get("availableReplicas") == 2, 120) or give_up(
    "the pods were not made"
)
api("PATCH", f"{SETS}/errors-receiver", {"spec": {"template": {"metadata": {"annotations": {"new": "yes"}}}}})
until(lambda: play_kubelet() or len(ready_at) == 4, 120) or give_up("the pods were not replaced")
waited = stopped_at["errors-receiver-0", False] - ready_at["errors-receiver-1", True]
verdict(
    waited < promised - 2,
    f"minReadySeconds is {promised}, and the last old receiver was stopped {waited:.1f} s after the first new one was ready",
)
