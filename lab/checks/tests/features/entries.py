"""Notes when spans enter a log of requests in the bucket of joined.py, by reading its segments before they are trimmed.

A Collector acknowledges a span before that, and in a fault long before.
"""

import contextlib
import gzip
import struct
import subprocess
import time
from collections import defaultdict
from pathlib import Path

from connectors.common import HOME, spans_of
from harness import background, now

HEADER, ENTRY = struct.Struct(">4xI24xIH4x"), struct.Struct(">BI")
GZIP, ZSTD = (1, 3), (2, 4)


def requests_in(segment: Path) -> bytes:
    """The bodies of a segment's requests. They end the segment, or are an upload of their own, whose ID ends the header."""
    data = segment.read_bytes()
    count, header_bytes, entry_bytes = HEADER.unpack_from(data)
    entries = [ENTRY.unpack_from(data, HEADER.size + it * entry_bytes) for it in range(count)]
    stored_bytes = sum(size for _, size in entries)
    upload_id = int.from_bytes(data[header_bytes - 12 : header_bytes - 4])
    uploads = [it for it in segment.parent.glob("*.*") if it.suffix.lstrip(".0") in (f"{upload_id:x}", str(upload_id))]
    data = uploads[0].read_bytes() if uploads else data
    at, plain, frames = len(data) - stored_bytes, b"", b""
    for compression, size in entries:
        body, at = data[at : at + size], at + size
        if compression in ZSTD:
            frames += body
        else:
            plain += gzip.decompress(body) if compression in GZIP else body
    return plain + (subprocess.run(["zstd", "-dc"], input=frames, capture_output=True, check=True).stdout if frames else b"")


class Entries:
    """For the ID of each span whose only attribute has this `key`, the times at which it has entered."""

    def __init__(self, key: str) -> None:
        self.key, self.times, self.read_until = key, defaultdict[str, list[float]](list), 0.0
        background(self.follow)

    def follow(self) -> None:
        seen = set[Path]()
        while True:
            began = now()
            with contextlib.suppress(FileNotFoundError):
                for segment in {it for it in HOME.glob("s3/traces/*/*/segments/*/*") if it.name.isdigit()} - seen:
                    self.note(segment)
                    seen.add(segment)
                self.read_until = began
            time.sleep(0.5)

    def note(self, segment: Path) -> None:
        written_at = segment.stat().st_mtime - time.time() + now()
        for it in spans_of(requests_in(segment)):
            if len(it.attributes) == 1 and it.attributes[0].key == self.key:
                self.times[it.span_id.hex()].append(written_at)
