//! Requests to a bucket by role, kind and prefix, and their prices.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Kind {
    Get,
    Head,
    Put,
    List,
    Delete,
}

impl Kind {
    /// Amazon S3 Standard in us-east-1, in dollars a request.
    pub fn price(self) -> f64 {
        match self {
            Self::Put | Self::List => 5e-6,
            Self::Get | Self::Head => 0.4e-6,
            Self::Delete => 0.0,
        }
    }
}

/// Requests that are counted together.
#[derive(Clone, Debug, Deserialize, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Class {
    pub role: String,
    pub kind: Kind,
    pub prefix: String,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Count {
    pub requests: u64,
    /// Of their bodies, both ways.
    pub bytes: u64,
}

/// All requests since a bucket was started.
#[derive(Clone, Debug, Default)]
pub struct Counts {
    pub by_class: BTreeMap<Class, Count>,
    pub troubles: Troubles,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Troubles {
    pub of_requests: u64,
    /// Those that took a second or more on top of the usual.
    pub stalled: u64,
    /// Those that got a 503.
    pub throttled: u64,
    /// How much longer all took than they were meant to, because the bucket itself was slow.
    pub overshoot: Duration,
    /// The first request that the bucket has no operation for, or could not pass on.
    pub undone: Option<String>,
}

impl Troubles {
    pub fn add(&mut self, other: Self) {
        self.of_requests += other.of_requests;
        self.stalled += other.stalled;
        self.throttled += other.throttled;
        self.overshoot += other.overshoot;
        self.undone = self.undone.take().or(other.undone);
    }
}

/// A key without its numbers: `windows/*.plan` for `windows/0001/0002.plan`.
pub fn prefix_of(key: &str) -> String {
    let is_word = |it: &&str| !it.is_empty() && !it.contains(|c: char| c.is_ascii_digit());
    let words = Vec::from_iter(key.split('/').take_while(is_word).take(2)).join("/");
    match key[words.len()..].rsplit_once('.').map(|it| it.1).filter(is_word) {
        Some(extension) if !words.contains('/') => format!("{words}/*.{extension}"),
        _ => words,
    }
}
