// Loaded with `node --require`, before the service. Batching and export are the SDK's defaults.

const transport = process.env.OTEL_EXPORTER_OTLP_PROTOCOL === "grpc" ? "grpc" : "proto";
const { OTLPTraceExporter } = require(`@opentelemetry/exporter-trace-otlp-${transport}`);
const { ExpressInstrumentation } = require("@opentelemetry/instrumentation-express");
const { HttpInstrumentation } = require("@opentelemetry/instrumentation-http");
const { UndiciInstrumentation } = require("@opentelemetry/instrumentation-undici");
const { NodeSDK, tracing } = require("@opentelemetry/sdk-node");
const record = require("./record");

new NodeSDK({
  spanProcessors: [new tracing.BatchSpanProcessor(new OTLPTraceExporter()), record.spanProcessor],
  instrumentations: [new HttpInstrumentation(), new ExpressInstrumentation(), new UndiciInstrumentation()],
}).start();
