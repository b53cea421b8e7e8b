//! The faults, and what a right diagnosis of each must say.
//!
//! Every third case is held out: nobody runs it while working on groups or their ranking.

use serde_json::{Value, json};

/// Something that goes wrong at one place.
#[derive(Clone, Copy, Debug)]
pub struct Fault {
    /// A service, or `caller>peer`.
    at: &'static str,
    /// `replica.py` and the third party know the effects.
    effect: &'static str,
    argument: &'static str,
    /// It hits only requests with this value, or one of several with `|` between them.
    pub only: Option<(&'static str, &'static str)>,
    share: f64,
    /// The group's title must have each of these. Its differences must have `only`.
    pub words: &'static [&'static str],
}

const fn fault(
    at: &'static str,
    effect: &'static str,
    argument: &'static str,
    words: &'static [&'static str],
) -> Fault {
    Fault { at, effect, argument, only: None, share: 1.0, words }
}

impl Fault {
    const fn only(self, key: &'static str, value: &'static str) -> Self {
        Self { only: Some((key, value)), ..self }
    }

    const fn share(self, share: f64) -> Self {
        Self { share, ..self }
    }

    pub fn is_slowness(&self) -> bool {
        self.words.contains(&SLOW)
    }

    pub fn json(&self) -> Value {
        let only =
            serde_json::Map::from_iter(self.only.map(|(key, value)| (key.into(), value.into())));
        json!({"at": self.at, "effect": self.effect, "argument": self.argument, "only": only, "share": self.share})
    }
}

/// The failures that there always are. The first is handled.
pub const USUAL: [Fault; 3] = [
    fault("checkout>coupons", "status", "404", &[]).share(0.1),
    fault("payments>bank", "status", "402", &[]).share(0.03),
    fault("inventory", "throw", "OutOfStock", &[]).share(0.003),
];

/// One incident.
#[derive(Clone, Copy, Debug)]
pub struct Case {
    pub name: &'static str,
    /// The first rows must name these, in any order.
    pub faults: &'static [Fault],
    pub seconds: u64,
    /// The period that is looked at.
    pub period_seconds: u64,
    /// Whether the same has happened, and ended, shortly before.
    pub is_repeat: bool,
}

const fn case(name: &'static str, faults: &'static [Fault]) -> Case {
    Case { name, faults, seconds: 30, period_seconds: 900, is_repeat: false }
}

/// The title of a site in the view of slow traces ends so. Such a fault makes no request fail.
const SLOW: &str = ": slow";
const VERSION: &str = "service.version";
const HOST: &str = "host.name";
const TENANT: &str = "tenant.id";

pub const CASES: [Case; 30] = [
    case("dead peer", &[fault("payments>fraud", "refuse", "", &["fraud", "refused"])]),
    case(
        "bad version",
        &[fault("payments", "throw", "KeyError", &["payments", "KeyError"]).only(VERSION, "2.3.0")],
    ),
    case(
        "dead inner peer, for a share",
        &[fault("checkout>inventory", "refuse", "", &["inventory", "refused"]).share(0.3)],
    ),
    case("slow peer", &[fault("fraud", "sleep", "2", &["fraud", "timeout"])]),
    case(
        "one tenant",
        &[fault("payments", "throw", "NoMerchantAccount", &["payments", "NoMerchantAccount"])
            .only(TENANT, "t01")],
    ),
    case(
        "bad version, by status",
        &[fault("inventory", "status", "500", &["inventory", "500"]).only(VERSION, "2.3.0")],
    ),
    case(
        "one host",
        &[fault("inventory", "throw", "DiskFull", &["inventory", "DiskFull"])
            .only(HOST, "inventory-1")],
    ),
    case("third party down", &[fault("payments>bank", "status", "503", &["bank", "503"])]),
    case(
        "two tenants",
        &[fault("checkout", "throw", "NoPriceList", &["checkout", "NoPriceList"])
            .only(TENANT, "t04|t09")],
    ),
    case(
        "two at once",
        &[
            fault("inventory", "throw", "TypeError", &["inventory", "TypeError"])
                .only(VERSION, "2.3.0"),
            fault("payments", "throw", "Suspended", &["payments", "Suspended"]).only(TENANT, "t07"),
        ],
    ),
    case(
        "name not resolved",
        &[fault("payments>fraud", "unresolve", "", &["fraud", "not resolved"])],
    ),
    case(
        "slow third party",
        &[fault("payments>bank", "sleep", "2", &["bank", "timeout"]).share(0.5)],
    ),
    Case {
        is_repeat: true,
        ..case(
            "the same again",
            &[fault("fraud", "throw", "ModelError", &["fraud", "ModelError"]).share(0.5)],
        )
    },
    Case {
        seconds: 75,
        period_seconds: 30,
        ..case(
            "outlasts the period",
            &[fault("payments", "status", "503", &["payments", "503"]).share(0.4)],
        )
    },
    case(
        "one host cannot reach a peer",
        &[fault("payments>bank", "refuse", "", &["bank", "refused"]).only(HOST, "payments-0")],
    ),
    case(
        "rare, amid handled errors",
        &[fault("checkout", "throw", "IndexError", &["checkout", "IndexError"]).share(0.05)],
    ),
    case(
        "a usual failure, ten times as often",
        &[fault("payments>bank", "status", "402", &["bank", "402"]).share(0.3)],
    ),
    case(
        "a dead peer and a bad host at once",
        &[
            fault("payments>bank", "unresolve", "", &["bank", "not resolved"]),
            fault("checkout", "throw", "MemoryError", &["checkout", "MemoryError"])
                .only(HOST, "checkout-0")
                .share(0.5),
        ],
    ),
    case(
        "missing table",
        &[fault("inventory", "query", "select * from stock", &["inventory", "OperationalError"])],
    ),
    case(
        "one plan",
        &[fault("fraud", "throw", "QuotaError", &["fraud", "QuotaError"])
            .only("customer.plan", "free")],
    ),
    Case {
        is_repeat: true,
        ..case(
            "one tenant again",
            &[fault("inventory", "throw", "NoWarehouse", &["inventory", "NoWarehouse"])
                .only(TENANT, "t03")],
        )
    },
    case(
        "rate limit of a third party",
        &[fault("payments>bank", "status", "429", &["bank", "429"]).only(TENANT, "t05")],
    ),
    case(
        "one slow host",
        &[fault("inventory", "sleep", "4", &["inventory", "timeout"]).only(HOST, "inventory-2")],
    ),
    case(
        "a usual failure, for all of one tenant",
        &[fault("inventory", "throw", "OutOfStock", &["inventory", "OutOfStock"])
            .only(TENANT, "t08")],
    ),
    case("slow peer, without a timeout", &[fault("fraud", "sleep", "0.7", &["fraud", SLOW])]),
    case(
        "one slow host, without a timeout",
        &[fault("inventory", "sleep", "1.5", &["inventory", SLOW]).only(HOST, "inventory-0")],
    ),
    case(
        "a slow version",
        &[fault("payments", "sleep", "1", &["payments", SLOW]).only(VERSION, "2.3.0")],
    ),
    case(
        "slow third party, without a timeout",
        &[fault("checkout>coupons", "sleep", "1", &["coupons", SLOW]).share(0.3)],
    ),
    case(
        "slow for one tenant",
        &[fault("checkout", "sleep", "2", &["checkout", SLOW]).only(TENANT, "t02")],
    ),
    case(
        "slow for one plan",
        &[fault("inventory", "sleep", "0.8", &["inventory", SLOW])
            .only("customer.plan", "enterprise")],
    ),
];

pub fn is_held_out(number: usize) -> bool {
    number % 3 == 2
}
