"""A private authority, and a cluster whose only receiver serves a certificate from it."""

import datetime
import http.client
import ssl

from cluster import Cluster, sh
from harness import SCRATCH

AUTHORITY = str(SCRATCH / "ca.crt")
NEW_KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
(SCRATCH / "ca.cnf").write_text(
    "[ca]\ndefault_ca=c\n[c]\ndatabase=index\nserial=serial\ndefault_md=sha256\npolicy=p\ncopy_extensions=copy\n[p]\ncommonName=supplied\n"
)
sh(
    f"cd {SCRATCH} && exec 2>/dev/null && openssl req -x509 {NEW_KEY} -keyout ca.key -out ca.crt -subj /CN=ca && "
    f"openssl req {NEW_KEY} -keyout tls.key -out tls.csr -subj /CN=etg -addext subjectAltName=IP:10.9.0.10 && "
    f"openssl req {NEW_KEY} -keyout spare.key -out spare.csr -subj /CN=spare -addext basicConstraints=CA:TRUE"
)


def issue(seconds, name="tls"):
    """A certificate that is valid for so long."""
    end = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=seconds)
    sh(
        f"cd {SCRATCH} && : > index && openssl ca -batch -config ca.cnf -cert ca.crt -keyfile ca.key -in {name}.csr "
        f"-outdir . -notext -rand_serial -enddate {end:%y%m%d%H%M%SZ} -out issued.crt 2>/dev/null"
    )
    return (SCRATCH / "issued.crt").read_text()


def install(chain):
    (SCRATCH / "new.crt").write_text(chain)
    (SCRATCH / "new.crt").rename(SCRATCH / "tls.crt")


def start_cluster():
    return Cluster(1, flags={"receiver": ["--otlp-cert", f"{SCRATCH}/tls.crt", "--otlp-key", f"{SCRATCH}/tls.key"]})


def connect(authority=AUTHORITY):
    context = ssl.create_default_context(cafile=authority)
    return http.client.HTTPSConnection("10.9.0.10", 4317, timeout=5, context=context)


def post(connection, body):
    """Whether the request was acknowledged."""
    try:
        connection.request("POST", "/v1/traces", body, {"Content-Type": "application/x-protobuf"})
        reply = connection.getresponse()
        reply.read()
    except OSError:
        return False
    return reply.status == 200
