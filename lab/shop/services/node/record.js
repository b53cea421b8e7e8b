// The shop's own record of its spans, which does not pass through any exporter.
//
// Every process of the shop appends to the same file. A line is one unbuffered write, so lines
// never mix and a crash loses none. `src/record.rs` reads the file.

const fs = require("node:fs");
const { SpanStatusCode, trace } = require("@opentelemetry/api");

const file = fs.openSync(process.env.SHOP_RECORD, "a");

function append(event, span, fields) {
  const { traceId, spanId } = span.spanContext();
  const line = { event, time_ms: Date.now(), pid: process.pid, trace: traceId, span: spanId, ...fields };
  fs.writeSync(file, JSON.stringify(line) + "\n");
}

exports.spanProcessor = {
  onStart: (span) => append("started", span),
  onEnd: (span) => append("ended", span, { error: span.status.code === SpanStatusCode.ERROR }),
  forceFlush: async () => {},
  shutdown: async () => {},
};

// Records which kind of request the current trace belongs to.
exports.nameTrace = (kind) => append("named", trace.getActiveSpan(), { kind });

// Ends the process as the kernel does when memory runs out: spans that are still open, or are
// waiting for the next batch, are never exported.
exports.crash = () => {
  append("crashed", trace.getActiveSpan());
  process.kill(process.pid, "SIGKILL");
};
