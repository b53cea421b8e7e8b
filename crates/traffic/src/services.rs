//! The company: its services, their hosts and operations, and who calls whom.

use std::ops::Range;

use fastrand::Rng;

use crate::random::{pick, popular};
use crate::tags::{Protocol, Tags};

const DOMAINS: [&str; 40] = [
    "checkout",
    "seating",
    "events",
    "payments",
    "search",
    "cart",
    "pricing",
    "accounts",
    "orders",
    "tickets",
    "inventory",
    "queue",
    "venues",
    "sessions",
    "fraud",
    "offers",
    "delivery",
    "wallet",
    "artists",
    "tax",
    "resale",
    "refunds",
    "loyalty",
    "mail",
    "reviews",
    "presale",
    "barcodes",
    "invoices",
    "media",
    "consent",
    "parking",
    "vouchers",
    "waitlist",
    "partners",
    "ledger",
    "insurance",
    "merch",
    "transfers",
    "support",
    "audit",
];

/// Each domain has one service of each role. A service only calls roles that come later in this
/// list, so there are no cycles of calls.
const ROLES: [(&str, Protocol); 10] = [
    ("gateway", Protocol::Http),
    ("web", Protocol::Http),
    ("api", Protocol::Http),
    ("service", Protocol::Grpc),
    ("rules", Protocol::Grpc),
    ("worker", Protocol::Queue),
    ("index", Protocol::Grpc),
    ("store", Protocol::Grpc),
    ("cache", Protocol::Redis),
    ("db", Protocol::Sql),
];

/// The roles from this index on are data stores, which call nobody.
const FIRST_DATA_ROLE: usize = 8;
const OPERATIONS_PER_SERVICE: usize = 4;
const NOUNS: [&str; 12] = [
    "Hold", "Quote", "Summary", "Status", "Profile", "Batch", "Section", "Limit", "Token", "Entry",
    "Listing", "Receipt",
];

/// An index into the operations of [`Services`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct OperationId(u16);

/// An index into [`Services::all`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ServiceId(u16);

impl ServiceId {
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// One role in one business domain, such as `checkout-api`.
pub struct Service {
    pub name: String,
    pub domain: &'static str,
    pub role: &'static str,
}

/// A machine that runs one service, in text lines. OTLP has instances instead, whose number varies.
pub struct Host {
    pub address: String,
    pub clock_skew_us: i64,
}

/// Something that a service can be asked to do. A span is one run of it.
pub struct Operation {
    pub service: ServiceId,
    pub protocol: Protocol,
    /// Such as `GET /cart/hold`, `ListQuote` or `SELECT entry`.
    pub name: String,
    /// What it acts on, such as `Hold`.
    pub noun: &'static str,
    /// The two fields `serviceName|spanName` of a text line.
    pub names: String,
    pub tags: Tags,
    hosts: Range<usize>,
    /// The operations of other services that it calls. A data store has none.
    pub callees: Vec<OperationId>,
    /// The cache and the database of its own domain.
    pub data: [OperationId; 2],
}

/// All 400 services.
pub struct Services {
    services: Vec<Service>,
    operations: Vec<Operation>,
    hosts: Vec<Host>,
}

impl Services {
    pub fn invent(rng: &mut Rng) -> Self {
        let mut services = Self { services: Vec::new(), operations: Vec::new(), hosts: Vec::new() };
        for role in 0..ROLES.len() {
            for domain in 0..DOMAINS.len() {
                services.add_service(rng, role, domain);
            }
        }
        services
    }

    fn add_service(&mut self, rng: &mut Rng, role: usize, domain: usize) {
        let (role_name, protocol) = ROLES[role];
        let service = format!("{}-{role_name}", DOMAINS[domain]);
        // Popular domains come first, and need more machines.
        let hosts = self.hosts.len()..self.hosts.len() + 2 + 48 / (domain + 1);
        for _ in hosts.clone() {
            let address = format!("10.{}.{}.{}", 100 + role, domain, rng.u8(2..255));
            self.hosts.push(Host { address, clock_skew_us: clock_skew_us(rng) });
        }
        for _ in 0..OPERATIONS_PER_SERVICE {
            let noun = pick(rng, &NOUNS);
            let (name, tags) = protocol.invent(rng, DOMAINS[domain], &service, noun);
            self.operations.push(Operation {
                service: ServiceId(self.services.len() as u16),
                protocol,
                noun,
                names: format!("{service}|{name}"),
                name,
                tags,
                hosts: hosts.clone(),
                callees: callees(rng, role, domain),
                data: [FIRST_DATA_ROLE, FIRST_DATA_ROLE + 1].map(|role| any_of(rng, role, domain)),
            });
        }
        self.services.push(Service { name: service, domain: DOMAINS[domain], role: role_name });
    }

    pub fn all(&self) -> &[Service] {
        &self.services
    }

    pub fn service(&self, id: ServiceId) -> &Service {
        &self.services[id.index()]
    }

    pub fn operation(&self, id: OperationId) -> &Operation {
        &self.operations[usize::from(id.0)]
    }

    pub fn hosts(&self, operation: &Operation) -> &[Host] {
        &self.hosts[operation.hosts.clone()]
    }

    /// Draws the gateway operation at which a request comes in.
    pub fn entry(rng: &mut Rng) -> OperationId {
        let domain = popular(rng, DOMAINS.len());
        any_of(rng, 0, domain)
    }

    /// The query that fails in a burst, in the database of `payments`.
    pub fn burst_cause() -> OperationId {
        first_of(ROLES.len() - 1, 3)
    }
}

fn first_of(role: usize, domain: usize) -> OperationId {
    OperationId(((role * DOMAINS.len() + domain) * OPERATIONS_PER_SERVICE) as u16)
}

fn any_of(rng: &mut Rng, role: usize, domain: usize) -> OperationId {
    OperationId(first_of(role, domain).0 + popular(rng, OPERATIONS_PER_SERVICE) as u16)
}

fn callees(rng: &mut Rng, role: usize, domain: usize) -> Vec<OperationId> {
    let lower_roles = role + 1..FIRST_DATA_ROLE.min(role + 4);
    if lower_roles.is_empty() {
        return Vec::new();
    }
    (0..rng.u32(3..8))
        .map(|_| {
            let role = lower_roles.start + popular(rng, lower_roles.len());
            let domain = if rng.bool() { domain } else { popular(rng, DOMAINS.len()) };
            any_of(rng, role, domain)
        })
        .collect()
}

/// Most clocks are up to 2 ms off. One in fifty has lost its time server, and is up to 2 s off.
pub fn clock_skew_us(rng: &mut Rng) -> i64 {
    let bound_us = if rng.u32(..50) == 0 { 2_000_000 } else { 2_000 };
    rng.i64(-bound_us..=bound_us)
}
