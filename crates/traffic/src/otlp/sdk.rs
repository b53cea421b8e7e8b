//! How each service is instrumented: its SDK, its version of the semantic conventions, its
//! resource.

use fastrand::Rng;

use super::attributes::{Attributes, Variable};
use super::encode::{Encoder, Owner, Scope, Value};
use crate::random::pick;
use crate::services::Service;

const ZONES: [&str; 3] = ["eu-west-1a", "eu-west-1b", "eu-west-1c"];

/// What makes a service's spans. Envoy is a proxy with a tracer of its own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sdk {
    Envoy,
    Node,
    Java,
    Go,
    Python,
    DotNet,
}

/// The instrumentation libraries of an SDK. Each is a scope.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Library {
    Http,
    Grpc,
    Kafka,
    Redis,
    Postgres,
    /// Spans that the application starts itself.
    Application,
}

/// How one service is instrumented.
#[derive(Clone, Copy)]
pub struct Instrumentation {
    pub sdk: Sdk,
    /// Whether it uses the stable semantic conventions (`http.request.method`), or those from
    /// before version 1.21 (`http.method`). Real systems have both for years.
    pub has_stable_conventions: bool,
    /// Whether, as a consumer, it starts a new trace that only has a link to the producer's span.
    pub starts_linked_traces: bool,
}

impl Instrumentation {
    pub fn choose(rng: &mut Rng, service: &Service) -> Self {
        let sdk = match service.role {
            "gateway" => Sdk::Envoy,
            "web" => Sdk::Node,
            _ => *pick(rng, &[Sdk::Java, Sdk::Java, Sdk::Go, Sdk::Go, Sdk::Python, Sdk::DotNet]),
        };
        let has_stable_conventions = sdk != Sdk::Envoy && rng.bool();
        Self { sdk, has_stable_conventions, starts_linked_traces: rng.u32(..6) == 0 }
    }

    /// Chooses between the old and the stable spelling of an attribute's key or value.
    pub fn key(self, old: &'static str, stable: &'static str) -> &'static str {
        if self.has_stable_conventions { stable } else { old }
    }

    /// Whether it marks errors only with the attribute `error`, as code from OpenTracing's time
    /// does, and leaves the status unset.
    pub fn marks_errors_by_attribute(self) -> bool {
        self.sdk == Sdk::Go && !self.has_stable_conventions
    }

    pub fn schema_url(self) -> &'static str {
        match (self.sdk, self.has_stable_conventions) {
            (Sdk::Java | Sdk::Go, true) => "https://opentelemetry.io/schemas/1.34.0",
            (Sdk::Java | Sdk::Go, false) => "https://opentelemetry.io/schemas/1.20.0",
            _ => "",
        }
    }

    /// `Span.flags`: bit 0 is W3C's "sampled", bit 8 says that bit 9 is known, and bit 9 that the
    /// parent is in another process. SDKs differ in which of them they set.
    pub fn flags(self, has_remote_parent: bool) -> u32 {
        let remote = 0x100 | u32::from(has_remote_parent) << 9;
        match self.sdk {
            Sdk::Envoy => 0,
            Sdk::Go | Sdk::Python => remote,
            Sdk::Node | Sdk::Java | Sdk::DotNet => remote | 1,
        }
    }

    /// The resolution of its timestamps.
    pub fn clock_resolution_ns(self) -> u64 {
        match self.sdk {
            Sdk::Envoy | Sdk::Node => 1_000,
            Sdk::DotNet => 100,
            Sdk::Java | Sdk::Go | Sdk::Python => 1,
        }
    }

    pub fn scope(self, library: Library) -> Scope {
        let (version, names) = match self.sdk {
            Sdk::Envoy => return Scope { name: "", version: "" },
            Sdk::Node => ("0.203.0", NODE_SCOPES),
            Sdk::Java => ("2.18.1-alpha", JAVA_SCOPES),
            Sdk::Go => ("0.62.0", GO_SCOPES),
            Sdk::Python => ("0.57b0", PYTHON_SCOPES),
            Sdk::DotNet => ("1.12.0", DOTNET_SCOPES),
        };
        match library {
            Library::Application => Scope { name: "lanternfare.tracing", version: "" },
            _ => Scope { name: names[library as usize], version },
        }
    }

    /// The resource of the service's instances: what the SDK detects in a Kubernetes pod, and what
    /// a Collector's processors add to it.
    pub fn resource(self, rng: &mut Rng, name: &str, encoder: &'static dyn Encoder) -> Attributes {
        let version = format!("2026.{}.{}", rng.u32(1..6), rng.u32(..40));
        let pod_prefix = format!("{name}-{:09x}-", rng.u64(..1 << 36));
        let mut resource = Attributes::new(encoder, Owner::Resource);
        resource
            .text("service.name", name)
            .text("service.namespace", "lanternfare")
            .text("service.version", &version)
            .varying_text("service.instance.id", "", Variable::Uuid)
            .text(self.key("deployment.environment", "deployment.environment.name"), "production")
            .text("cloud.provider", "aws")
            .text("cloud.region", "eu-west-1")
            .varying_text("cloud.availability_zone", "", Variable::OneOf(&ZONES))
            .text("k8s.cluster.name", "sale-eu-west-1")
            .text("k8s.namespace.name", "sale")
            .text("k8s.deployment.name", name)
            .varying_text("k8s.pod.name", &pod_prefix, Variable::Hex(5))
            .varying_text("k8s.pod.ip", &format!("10.42.{}.", rng.u8(..)), Variable::Below(255))
            .varying_text("k8s.node.name", "sale-general-", Variable::Below(900))
            .varying_text("host.name", &pod_prefix, Variable::Hex(5))
            .varying_text("container.id", "", Variable::Hex(64))
            .text("container.image.name", &format!("registry.lanternfare.example/{name}"));
        self.describe_process(name, &mut resource);
        resource
    }

    fn describe_process(self, service: &str, resource: &mut Attributes) {
        let (language, sdk_version, runtime, runtime_version, arguments): (_, _, _, _, &[_]) =
            match self.sdk {
                Sdk::Envoy => return,
                Sdk::Node => ("nodejs", "2.0.1", "nodejs", "22.17.0", &NODE_COMMAND),
                Sdk::Java => {
                    ("java", "1.52.0", "OpenJDK Runtime Environment", "21.0.8", &JAVA_COMMAND)
                }
                Sdk::Go => ("go", "1.37.0", "go", "go1.24.5", &["/app/server"]),
                Sdk::Python => ("python", "1.36.0", "cpython", "3.12.11", &[]),
                Sdk::DotNet => ("dotnet", "1.12.0", ".NET", "8.0.18", &[]),
            };
        resource
            .text("telemetry.sdk.name", "opentelemetry")
            .text("telemetry.sdk.language", language)
            .text("telemetry.sdk.version", sdk_version)
            .text("process.runtime.name", runtime)
            .text("process.runtime.version", runtime_version);
        if let Some(executable) = arguments.first() {
            resource
                .varying_integer("process.pid", Variable::Below(40))
                .text("process.executable.path", executable)
                .constant("process.command_args", Value::Texts(&[arguments, &[service]].concat()))
                .text("host.arch", "amd64")
                .text("os.type", "linux")
                .text("os.description", "Linux 6.12.37");
        }
    }
}

const NODE_COMMAND: [&str; 3] = ["/usr/local/bin/node", "--require=./tracing.js", "/app/main.js"];
const JAVA_COMMAND: [&str; 6] = [
    "/opt/java/openjdk/bin/java",
    "-javaagent:/otel/opentelemetry-javaagent.jar",
    "-XX:MaxRAMPercentage=75",
    "-XX:+ExitOnOutOfMemoryError",
    "-jar",
    "/app/server.jar",
];

// The names of the scopes, in the order of `Library`.
const NODE_SCOPES: [&str; 5] = [
    "@opentelemetry/instrumentation-http",
    "@opentelemetry/instrumentation-grpc",
    "@opentelemetry/instrumentation-kafkajs",
    "@opentelemetry/instrumentation-ioredis",
    "@opentelemetry/instrumentation-pg",
];
const JAVA_SCOPES: [&str; 5] = [
    "io.opentelemetry.netty-4.1",
    "io.opentelemetry.grpc-1.6",
    "io.opentelemetry.kafka-clients-0.11",
    "io.opentelemetry.lettuce-5.1",
    "io.opentelemetry.jdbc",
];
const GO_SCOPES: [&str; 5] = [
    "go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp",
    "go.opentelemetry.io/contrib/instrumentation/google.golang.org/grpc/otelgrpc",
    "github.com/twmb/franz-go/plugin/kotel",
    "github.com/redis/go-redis/extra/redisotel",
    "github.com/exaring/otelpgx",
];
const PYTHON_SCOPES: [&str; 5] = [
    "opentelemetry.instrumentation.aiohttp",
    "opentelemetry.instrumentation.grpc",
    "opentelemetry.instrumentation.confluent_kafka",
    "opentelemetry.instrumentation.redis",
    "opentelemetry.instrumentation.psycopg",
];
const DOTNET_SCOPES: [&str; 5] = [
    "Microsoft.AspNetCore",
    "OpenTelemetry.Instrumentation.GrpcNetClient",
    "OpenTelemetry.AutoInstrumentation.Kafka",
    "OpenTelemetry.Instrumentation.StackExchangeRedis",
    "Npgsql",
];
