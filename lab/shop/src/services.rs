//! Starts the shop's processes, and places orders with them.
//!
//! ```text
//! gateway (Node) --> checkout (Python) --> payments (Python) --> bank (no spans)
//!    |                  |--gRPC--> inventory (Python)
//!    |                  |--Celery--> mailer, auditor (Python) --> bank
//!    '--> shipping (Node, crashes) --> payments
//! ```

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use etg_harness::{Daemon, free_port, interrupt};

use crate::install::Programs;
use crate::orders::{CRASH, Order};
use crate::record::Record;

/// The host name of the bank, which sends no spans. Every other peer is called as `127.0.0.1`, so
/// this name identifies the bank in any capture, whichever ports that run had.
pub const SILENT_PEER: &str = "localhost";
/// How much longer than planned an order, or the work that it leaves behind, may take.
const PATIENCE: Duration = Duration::from_secs(120);

/// How the SDKs carry OTLP.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Protocol {
    /// Each SDK's own choice: gRPC in Python, and HTTP in Node.js
    Default,
    /// Protobuf over HTTP, in all services
    Http,
    /// gRPC, in all services
    Grpc,
}

/// What the SDKs are told about exporting.
pub struct Export {
    pub endpoint: String,
    pub protocol: Protocol,
    /// Whether metrics and logs are turned off. Otherwise they go to the same endpoint.
    pub is_traces_only: bool,
}

impl Export {
    /// Only traces, over HTTP.
    pub fn traces_to(endpoint: &str) -> Self {
        Self { endpoint: endpoint.into(), protocol: Protocol::Http, is_traces_only: true }
    }

    fn variables(&self) -> Vec<(&str, &str)> {
        let mut variables = vec![("OTEL_EXPORTER_OTLP_ENDPOINT", self.endpoint.as_str())];
        match self.protocol {
            Protocol::Default => {}
            Protocol::Http => variables.push(("OTEL_EXPORTER_OTLP_PROTOCOL", "http/protobuf")),
            Protocol::Grpc => variables.push(("OTEL_EXPORTER_OTLP_PROTOCOL", "grpc")),
        }
        if self.is_traces_only {
            variables.extend([("OTEL_METRICS_EXPORTER", "none"), ("OTEL_LOGS_EXPORTER", "none")]);
        }
        variables
    }
}

/// The running shop. Dropping it kills its processes, with whatever they have not exported.
pub struct Shop {
    launcher: Launcher,
    shipping: Mutex<Daemon>,
    _others: Vec<Daemon>,
}

impl Shop {
    /// Starts the services. Their logs, queues and record go into `folder`.
    pub fn open(export: Export, folder: &Path) -> Result<Self> {
        let launcher = Launcher::new(export, folder)?;
        let (programs, ports) = (&launcher.programs, &launcher.ports);
        let mut payments = programs.python("payments.py");
        payments.env("OTEL_SEMCONV_STABILITY_OPT_IN", "http,database");
        let servers = [
            ("bank", programs.uninstrumented_node("bank.js"), ports.bank),
            ("gateway", programs.node("gateway.js"), ports.gateway),
            ("checkout", programs.python("checkout.py"), ports.checkout),
            ("payments", payments, ports.payments),
            ("inventory", programs.python("inventory.py"), ports.inventory),
        ];
        // One after the other, so that their batches are out of step as those of real services are.
        let mut others = Vec::new();
        for (name, command, port) in servers {
            others.push(launcher.start_server(name, command, port)?);
        }
        others.push(launcher.start_worker("mailer", "receipts")?);
        others.push(launcher.start_worker("auditor", "audits")?);
        Ok(Self { shipping: Mutex::new(launcher.start_shipping()?), launcher, _others: others })
    }

    /// The file in which the services keep their record.
    pub fn record_path(&self) -> PathBuf {
        self.launcher.record_path()
    }

    /// Places each order at its time, without waiting for earlier ones, and returns the record once
    /// all work has ended. The SDKs have then still to export their last batches.
    pub fn serve(&self, orders: &[Order]) -> Result<Record> {
        let started = Instant::now();
        thread::scope(|scope| {
            let mut customers = Vec::new();
            for order in orders {
                interrupt::check()?;
                thread::sleep(order.due.saturating_sub(started.elapsed()));
                customers.push(scope.spawn(|| self.place(order)));
                // A thread keeps its stack until it is joined.
                for customer in customers.extract_if(.., |customer| customer.is_finished()) {
                    customer.join().expect("placing an order does not panic")?;
                }
            }
            customers
                .into_iter()
                .try_for_each(|it| it.join().expect("placing an order does not panic"))
        })?;
        let answered = Instant::now();
        loop {
            interrupt::check()?;
            thread::sleep(Duration::from_millis(500));
            let record = Record::read(&self.record_path())?;
            if record.is_idle {
                return Ok(record);
            }
            ensure!(answered.elapsed() < PATIENCE, "the shop's work did not end in {PATIENCE:?}");
        }
    }

    fn place(&self, order: &Order) -> Result<()> {
        let (port, kind, seconds) =
            (self.launcher.ports.gateway, order.kind, order.delay.as_secs_f64());
        let mut request =
            ureq::get(format!("http://127.0.0.1:{port}/order?kind={kind}&seconds={seconds:.3}"));
        if let Some(traceparent) = &order.traceparent {
            request = request.header("traceparent", traceparent);
        }
        let settings = request.config().proxy(None).http_status_as_error(false);
        let request = settings.timeout_global(Some(order.delay + PATIENCE)).build();
        request
            .call()
            .with_context(|| format!("the gateway did not answer an order of the kind {kind}"))?;
        if kind == CRASH {
            let mut shipping = self.shipping.lock().expect("a restart does not panic");
            *shipping = self.launcher.start_shipping()?;
        }
        Ok(())
    }
}

struct Ports {
    bank: u16,
    checkout: u16,
    gateway: u16,
    inventory: u16,
    payments: u16,
    shipping: u16,
}

/// All that is needed to start a service, or to start it again.
struct Launcher {
    programs: Programs,
    ports: Ports,
    export: Export,
    folder: PathBuf,
}

impl Launcher {
    fn new(export: Export, folder: &Path) -> Result<Self> {
        let programs = Programs::install(&folder.join("services"))?;
        let ports = Ports {
            bank: free_port()?,
            checkout: free_port()?,
            gateway: free_port()?,
            inventory: free_port()?,
            payments: free_port()?,
            shipping: free_port()?,
        };
        Ok(Self { programs, ports, export, folder: folder.into() })
    }

    fn record_path(&self) -> PathBuf {
        self.folder.join("record.jsonl")
    }

    fn start_shipping(&self) -> Result<Daemon> {
        self.start_server("shipping", self.programs.node("shipping.js"), self.ports.shipping)
    }

    fn start_server(&self, name: &str, mut command: Command, port: u16) -> Result<Daemon> {
        let mut server = self.start(name, command.env("SHOP_PORT", port.to_string()))?;
        server.wait_for_port(port)?;
        Ok(server)
    }

    fn start_worker(&self, name: &str, queue: &str) -> Result<Daemon> {
        let mut command = self.programs.python("jobs.py");
        // The worker instruments Celery itself, to choose between parents and links. And each poll
        // of its queue would be a trace.
        command.arg(queue).env("OTEL_PYTHON_DISABLED_INSTRUMENTATIONS", "celery,sqlite3");
        let mut worker = self.start(name, &mut command)?;
        worker.wait_for_text(" ready.")?;
        Ok(worker)
    }

    /// Nothing here touches batching, sampling or limits: those are the SDKs' defaults.
    fn start(&self, name: &str, command: &mut Command) -> Result<Daemon> {
        let local = |port| format!("http://127.0.0.1:{port}");
        command
            .env("OTEL_SERVICE_NAME", name)
            .envs(self.export.variables())
            .env("no_proxy", "127.0.0.1,localhost")
            .env("SHOP_RECORD", self.record_path())
            .env("SHOP_QUEUE_FILE", self.folder.join("queues.sqlite"))
            .env("SHOP_BANK_URL", format!("http://{SILENT_PEER}:{}", self.ports.bank))
            .env("SHOP_CHECKOUT_URL", local(self.ports.checkout))
            .env("SHOP_CLOSED_URL", local(1))
            .env("SHOP_INVENTORY_ADDRESS", format!("127.0.0.1:{}", self.ports.inventory))
            .env("SHOP_PAYMENTS_URL", local(self.ports.payments))
            .env("SHOP_SHIPPING_URL", local(self.ports.shipping));
        Daemon::start(command, &self.folder.join(format!("{name}.log")))
    }
}
