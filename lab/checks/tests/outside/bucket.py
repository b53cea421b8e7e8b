"""A bucket `traces` in memory, with the XML API of Amazon S3 and Google Cloud Storage, and with faults that their documents allow."""

import collections
import json
import os
import random
import re
import threading
import time
from urllib.parse import parse_qsl, unquote, urlsplit

from harness import now
from outside import serve

PORT = 9000
os.environ.update(
    AWS_ENDPOINT=f"http://127.0.0.1:{PORT}",
    AWS_ALLOW_HTTP="true",
    AWS_ACCESS_KEY_ID="made-up",
    AWS_SECRET_ACCESS_KEY="made-up",
    AWS_REGION="nowhere",
    GOOGLE_DISABLE_BULK_DELETE="true",
    GOOGLE_SERVICE_ACCOUNT_KEY=json.dumps(
        {"gcs_base_url": f"http://127.0.0.1:{PORT}", "disable_oauth": True, "client_email": "", "private_key": "", "private_key_id": ""}
    ),
)


def refusal(status, code):
    return (status, {}, f"<Error><Code>{code}</Code></Error>".encode())


class Bucket:
    """`rest` is the time after a change of an object in which further changes of it get a 429. Each `*_share` is a probability.

    The next request that matches the pattern `hangs` gets no answer.
    """

    def __init__(
        self, latency=0.03, rest=0, late_share=0, late_seconds=(5, 60), conflict_share=0, undeleted_share=0, short_page_share=0, hangs=None
    ):
        vars(self).update(locals())
        self.objects, self.changed, self.counts, self.lock = {}, {}, collections.Counter(), threading.Lock()
        serve(PORT, self.answer)

    def answer(self, call, body):
        url = urlsplit(call.path)
        name, query = unquote(url.path).removeprefix("/traces").lstrip("/"), dict(parse_qsl(url.query, keep_blank_values=True))
        is_create = call.headers.get("If-None-Match") == "*" or call.headers.get("x-goog-if-generation-match") == "0"
        if self.hangs and not is_create and re.search(self.hangs, f"{call.command} {name} {body[:999] if call.command == 'POST' else ''}"):
            self.hangs = None
            time.sleep(60)
            return refusal(500, "InternalError")
        is_late = is_create and random.random() < self.late_share
        time.sleep(random.uniform(*self.late_seconds) if is_late else self.latency / 2)
        with self.lock:
            reply = self.apply(call, body, name, query, is_create)
            self.counts[f"{'late ' * is_late}{call.command} {reply[0]}"] += 1
        time.sleep(self.latency / 2)
        return reply

    def apply(self, call, body, name, query, is_create):
        if "list-type" in query:
            return self.list(query)
        if call.command == "POST":
            return self.delete_all(re.findall("<Key>(.*?)</Key>", body.decode()))
        if call.command in ("PUT", "DELETE") and now() - self.changed.get(name, -99) < self.rest:
            return refusal(429, "SlowDown")
        if call.command == "PUT":
            if is_create and random.random() < self.conflict_share:
                return refusal(409, "ConditionalRequestConflict")
            if is_create and name in self.objects:
                return refusal(412, "PreconditionFailed")
            headers = {key: it for key, it in call.headers.items() if "-meta-" in key}
            headers |= {
                "ETag": f'"{random.getrandbits(64):x}"',
                "x-goog-generation": time.time_ns(),
                "Last-Modified": call.date_time_string(),
            }
            self.objects[name], self.changed[name] = (body, headers), now()
            return 200, headers, b""
        if name not in self.objects:
            return refusal(404, "NoSuchKey")
        content, headers = self.objects[name]
        if call.command == "DELETE":
            del self.objects[name]
            self.changed[name] = now()
            return 204, {}, b""
        if call.headers.get("If-Match", headers["ETag"]) != headers["ETag"]:
            return refusal(412, "PreconditionFailed")
        if "Range" not in call.headers:
            return 200, headers, content
        first, last = call.headers["Range"].removeprefix("bytes=").split("-")
        start, end = (
            (int(first), min(int(last or len(content)) + 1, len(content))) if first else (max(0, len(content) - int(last)), len(content))
        )
        if start >= end:
            return refusal(416, "InvalidRange")
        return 206, {**headers, "Content-Range": f"bytes {start}-{end - 1}/{len(content)}"}, content[start:end]

    def delete_all(self, names):
        results = []
        for name in names:
            if random.random() < self.undeleted_share:
                results.append(f"<Error><Key>{name}</Key><Code>InternalError</Code><Message>again</Message></Error>")
            else:
                self.objects.pop(name, None)
                results.append(f"<Deleted><Key>{name}</Key></Deleted>")
        return 200, {}, f"<DeleteResult>{''.join(results)}</DeleteResult>".encode()

    def list(self, query):
        prefix, after = query.get("prefix", ""), query.get("continuation-token", "=" + query.get("start-after", ""))[1:]

        def folder(name):
            return name[: name.index("/", len(prefix)) + 1] if "delimiter" in query and "/" in name[len(prefix) :] else name

        names = sorted(it for it in {folder(name) for name in self.objects if name.startswith(prefix)} if it > after)
        size = random.randrange(3) if random.random() < self.short_page_share else int(query.get("max-keys", 1000))
        page, has_more = names[:size], len(names) > size
        text = "".join(
            f"<Contents><Key>{it}</Key><Size>{len(self.objects[it][0])}</Size><ETag>{self.objects[it][1]['ETag']}</ETag>"
            "<LastModified>2026-06-01T00:00:00Z</LastModified></Contents>"
            for it in page
            if it in self.objects
        )
        text += "".join(f"<CommonPrefixes><Prefix>{it}</Prefix></CommonPrefixes>" for it in page if it not in self.objects)
        text += f"<IsTruncated>true</IsTruncated><NextContinuationToken>={page[-1] if page else after}</NextContinuationToken>" * has_more
        return 200, {}, f"<ListBucketResult>{text}</ListBucketResult>".encode()
