//! The protocols that services speak, the names of their operations, and their tags in text lines.
//!
//! An operation's tags are mostly constant text, with a few numbers that vary. That proportion
//! decides how well the streams compress, so it is kept close to that of real data.

use fastrand::Rng;

use crate::random::pick;

/// Tags that look like an error to a careless search, but do not mark one.
pub const NEAR_MISSES: [&str; 8] = [
    "&error=0",
    "&error=false",
    "&error=10",
    "&error=true_negative",
    "&db.error=1",
    "&retry.last_error=true",
    "&http.referer=/login?error=1",
    "&error.count=1",
];

/// Why a span failed, outside a burst.
pub const CAUSES: [&str; 5] = [
    "&error.message=deadline exceeded",
    "&error.message=connection reset by peer",
    "&error.message=seat is already held",
    "&error.message=too many requests",
    "&error.message=unexpected null in response",
];
pub const BURST_CAUSE: &str = "&error.message=connection pool exhausted";
pub const PROPAGATED: &str = "&error.message=a call failed";

/// How an operation is called.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Protocol {
    Http,
    Grpc,
    Queue,
    Redis,
    Sql,
}

/// A value that changes from span to span, or from trace to trace.
#[derive(Clone, Copy)]
pub enum Variable {
    /// The buyer, the same in a whole trace.
    User,
    /// The event on sale, the same in a whole trace. A few are very popular.
    Event,
    /// A number below this one.
    Below(u32),
}

/// The tags of an operation. A line has `opening`, then one of the two statuses, and then the
/// `rest`, in which each text is followed by a variable's value. Error tags come before or after
/// the `rest`.
pub struct Tags {
    pub opening: String,
    pub status_healthy: &'static str,
    pub status_failed: &'static str,
    pub rest: Vec<(String, Variable)>,
}

impl Protocol {
    /// The span name and the tags of a new operation.
    pub fn invent(self, rng: &mut Rng, domain: &str, service: &str, noun: &str) -> (String, Tags) {
        match self {
            Self::Http => http(rng, domain, &noun.to_lowercase()),
            Self::Grpc => grpc(rng, domain, noun),
            Self::Queue => queue(service, &format!("{domain}.{}", noun.to_lowercase())),
            Self::Redis => redis(rng, service, &noun.to_lowercase()),
            Self::Sql => sql(domain, &noun.to_lowercase()),
        }
    }
}

fn http(rng: &mut Rng, domain: &str, noun: &str) -> (String, Tags) {
    let method = pick(rng, &["GET", "GET", "POST", "PUT"]);
    let tags = Tags {
        opening: format!("span.kind=server&http.method={method}"),
        status_healthy: "&http.status_code=200",
        status_failed: "&http.status_code=500",
        rest: vec![
            (
                format!("&http.url=http://{domain}.lanternfare.example/{noun}?event="),
                Variable::Event,
            ),
            ("&user.id=".into(), Variable::User),
            ("&bytes=".into(), Variable::Below(20_000)),
        ],
    };
    (format!("{method} /{domain}/{noun}"), tags)
}

fn grpc(rng: &mut Rng, domain: &str, noun: &str) -> (String, Tags) {
    let verb = pick(rng, &["Get", "List", "Check", "Update", "Reserve"]);
    let tags = Tags {
        opening: format!("span.kind=server&rpc.system=grpc&rpc.service=lanternfare.{domain}.v1"),
        status_healthy: "&rpc.grpc.status_code=0",
        status_failed: "&rpc.grpc.status_code=14",
        rest: vec![
            ("&event.id=".into(), Variable::Event),
            ("&user.id=".into(), Variable::User),
            ("&thread.name=grpc-".into(), Variable::Below(64)),
        ],
    };
    (format!("{verb}{noun}"), tags)
}

fn queue(service: &str, topic: &str) -> (String, Tags) {
    let tags = Tags {
        opening: format!("span.kind=consumer&messaging.system=kafka&messaging.group={service}"),
        status_healthy: "&outcome=ack",
        status_failed: "&outcome=nack",
        rest: vec![
            ("&messaging.partition=".into(), Variable::Below(48)),
            ("&messaging.offset=".into(), Variable::Below(900_000_000)),
            ("&user.id=".into(), Variable::User),
        ],
    };
    (format!("process {topic}"), tags)
}

fn redis(rng: &mut Rng, service: &str, noun: &str) -> (String, Tags) {
    let command = pick(rng, &["GET", "HGETALL", "SETEX", "INCR"]);
    let tags = Tags {
        opening: format!("span.kind=client&db.system=redis&peer.address={service}.internal:6379"),
        status_healthy: "&db.status=OK",
        status_failed: "&db.status=ERR",
        rest: vec![
            (format!("&db.statement={command} {noun}:"), Variable::Event),
            (":".into(), Variable::User),
            ("&db.connection=".into(), Variable::Below(200)),
        ],
    };
    (format!("{command} {noun}"), tags)
}

fn sql(domain: &str, noun: &str) -> (String, Tags) {
    let query = format!("SELECT id, state, updated_at FROM {noun} WHERE id = ");
    let tags = Tags {
        opening: format!("span.kind=client&db.system=postgresql&db.name={domain}"),
        status_healthy: "&db.status=00000",
        status_failed: "&db.status=53300",
        rest: vec![
            (format!("&db.statement={query}"), Variable::Below(90_000_000)),
            ("&db.rows=".into(), Variable::Below(40)),
        ],
    };
    (format!("SELECT {noun}"), tags)
}

/// At least `bytes` of stack frames, with which long spans are padded.
pub fn stack_frames(rng: &mut Rng, bytes: usize) -> String {
    const CLASSES: [&str; 6] = ["Router", "SeatMap", "HoldLedger", "Retry", "PriceBook", "Codec"];
    const METHODS: [&str; 6] = ["apply", "handle", "lookup", "commit", "decode", "await"];
    let mut frames = String::new();
    while frames.len() < bytes {
        let (class, method, line) = (pick(rng, &CLASSES), pick(rng, &METHODS), rng.u32(20..900));
        frames += &format!("at example.lanternfare.{class}.{method}({class}.java:{line}) ");
    }
    frames
}
