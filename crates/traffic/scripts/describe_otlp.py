#!/usr/bin/env python3
"""Prints the figures by which journal/realistic-traffic.md compares generated and real OTLP.

Each file is one stream of records: a 4-byte big-endian length, then an ExportTraceServiceRequest.
Files that end in .zst are decompressed. Needs `pip install opentelemetry-proto zstandard`.
"""
import argparse
import gzip
from collections import Counter, defaultdict

import zstandard
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest


def read_records(path, skipped_bytes):
    with (zstandard.open if path.endswith(".zst") else open)(path, "rb") as file:
        data = file.read()
    offset = 0
    while offset < len(data):
        start = offset + skipped_bytes + 4
        offset = start + int.from_bytes(data[start - 4:start], "big")
        if offset > start:
            yield data[start:offset]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+")
    parser.add_argument("--skip", type=int, default=0, help="bytes before each length, such as a timestamp")
    args = parser.parse_args()

    per_span, samples = Counter(), defaultdict(list)
    traces, services, streams = Counter(), Counter(), Counter()
    for path in args.files:
        for record in read_records(path, args.skip):
            per_span["bytes"] += len(record)
            per_span["bytes in gzip"] += len(gzip.compress(record, 6))
            per_span["bytes in zstd"] += len(zstandard.compress(record, 3))
            in_request = 0
            for group in ExportTraceServiceRequest.FromString(record).resource_spans:
                spans = [span for scope in group.scope_spans for span in scope.spans]
                attributes = {it.key: it.value.string_value for it in group.resource.attributes}
                services[attributes["service.name"]] += len(spans)
                in_request += len(spans)
                samples["spans of a resource"].append(len(spans))
                samples["bytes of a resource"].append(group.resource.ByteSize())
                samples["scopes of a resource"].append(len(group.scope_spans))
                for span in spans:
                    traces[span.trace_id] += 1
                    per_span["share with events"] += bool(span.events)
                    per_span["share with links"] += bool(span.links)
                    samples["bytes of a span alone"].append(span.ByteSize())
                    samples["attributes of a span"].append(len(span.attributes))
            samples["spans of a request"].append(in_request)
            streams[path] += in_request
    samples["spans of a trace"] = list(traces.values())

    total = sum(traces.values())
    print(f"{total} spans of {len(services)} services")
    for name, amount in per_span.items():
        print(f"{name}: {amount / total:.2f}")
    for name, values in samples.items():
        values.sort()
        mean, median, p99 = sum(values) / len(values), values[len(values) // 2], values[len(values) * 99 // 100]
        print(f"{name}: mean {mean:.1f}, median {median}, p99 {p99}, max {values[-1]}")
    busiest = [count for _, count in services.most_common(max(1, len(services) // 10))]
    print(f"share of the busiest tenth of the services: {sum(busiest) / total:.2f}")
    print(f"busiest stream / quietest stream: {max(streams.values()) / min(streams.values()):.2f}")


if __name__ == "__main__":
    main()
