//! Where notifications go, and what each kind of destination needs.

use etg_diagnosis::Dwell;
use reqwest::Url;
use xxhash_rust::xxh3::xxh3_64;

/// By default, Alertmanager tells of a new group of alerts after 30 s, and of a change in one after up to 5 minutes. It may tell
/// nobody of an alert that is resolved by then. These are those times, with a margin.
const GROUP_WAIT_SECONDS: i64 = 45;
const GROUP_INTERVAL_SECONDS: i64 = 330;
const ALERTS_PER_REQUEST: usize = 20;

/// Where notifications go.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Destination {
    /// The base URL of an Alertmanager.
    Alertmanager(Url),
    /// A URL that takes what Alertmanager sends to webhooks.
    Webhook(Url),
}

impl Destination {
    pub(super) fn url(&self) -> &Url {
        let (Self::Alertmanager(url) | Self::Webhook(url)) = self;
        url
    }

    /// Its usual name in the store and in the log. The rest of a URL may be a secret, and a password or a token may change.
    pub(super) fn short_name(&self) -> String {
        let (kind, url) =
            (if matches!(self, Self::Webhook(_)) { "webhook" } else { "alertmanager" }, self.url());
        let digest = xxh3_64(format!("{:?}{}", url.port(), url.path()).as_bytes());
        format!("{kind}-{}-{:08x}", url.host_str().unwrap_or_default(), digest as u32)
    }

    /// A name that covers all of its URL.
    pub(super) fn full_name(&self) -> String {
        format!("{}-{:08x}", self.short_name(), xxh3_64(self.url().as_str().as_bytes()) as u32)
    }

    /// The short name, unless another of `all` has that too.
    pub(super) fn name_among(&self, all: &[Self]) -> String {
        let is_shared = all.iter().any(|it| it != self && it.short_name() == self.short_name());
        if is_shared { self.full_name() } else { self.short_name() }
    }

    /// A webhook gets a message for each incident.
    pub(super) fn notices_per_request(&self) -> usize {
        if matches!(self, Self::Webhook(_)) { 1 } else { ALERTS_PER_REQUEST }
    }

    pub(super) fn dwell(&self, now: i64) -> Option<Dwell> {
        let dwell = Dwell { now, if_timely: GROUP_WAIT_SECONDS, if_late: GROUP_INTERVAL_SECONDS };
        matches!(self, Self::Alertmanager(_)).then_some(dwell)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_destination_has_its_own_name_and_one_alone_keeps_it_when_its_token_changes() {
        let all = ["chat/send?team=a", "chat/send?team=b", "c:secret@chat/send?team=a"]
            .map(|it| Destination::Webhook(format!("http://{it}").parse().unwrap()));
        let [a, b, c] = all.each_ref().map(|it| it.name_among(&all));
        assert!(a != b && b != c && a != c, "{a} {b} {c}");
        assert_eq!(all[0].name_among(&all[..1]), all[1].name_among(&all[1..2]));
    }
}
