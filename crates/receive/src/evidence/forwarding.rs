//! Tells the connections of [forwarders](ForwarderLink) from others, and notes how they deliver and end.

use std::sync::atomic::Ordering::Relaxed;

use etg_core::{ConnectionId, ForwarderLink, SenderAddress, SenderFact};
use tokio::time::Instant;

use super::{Evidence, Noted, Trail};
use crate::forwarders::Candidate;
use crate::ping::Rhythm;
use crate::progress::Client;

impl Trail {
    /// Whether its client is a [forwarder](ForwarderLink).
    pub fn is_from_forwarder(&self) -> bool {
        self.is_from_collector.load(Relaxed)
            || self.noted.lock().unwrap().as_ref().is_some_and(|it| self.link(it).is_some())
    }

    /// What its requests have shown of its client so far.
    pub fn client(&self) -> Client {
        let noted = self.noted.lock().unwrap();
        Client {
            is_sdk: self.is_from_sdk.load(Relaxed),
            is_collector: self.is_from_collector.load(Relaxed),
            has_several_resources: noted.as_ref().is_some_and(|it| !it.identity.has_one_resource()),
            link: noted.as_ref().and_then(|it| self.link(it)),
        }
    }

    pub fn is_dismissed(&self) -> bool {
        self.is_dismissed.load(Relaxed)
    }

    /// Exchanges the rhythm that goes with its ID to the next connection, and has come with it from the last.
    pub fn swap_rhythm(&self, rhythm: Option<Rhythm>) -> Option<Rhythm> {
        std::mem::replace(&mut self.noted.lock().unwrap().as_mut()?.identity.rhythm, rhythm)
    }

    pub(super) fn link(&self, noted: &Noted) -> Option<ForwarderLink> {
        let is_forwarder = self.is_from_collector.load(Relaxed)
            || !self.is_from_sdk.load(Relaxed) && !noted.identity.has_one_resource();
        Some(ForwarderLink {
            address: SenderAddress::of(*self.address.get().filter(|_| is_forwarder)?),
            connection: noted.identity.id,
            lowest: noted.identity.lowest_resource()?,
            is_sole: self.is_sole.load(Relaxed),
            is_balancer: false,
        })
    }
}

impl Evidence {
    /// Returns the fact to store with an [annotated](Self::annotate) request of this age, if it is a forwarder's and one is due. Its
    /// connection was `opened_at` this time.
    pub fn on_forwarded(
        &self,
        (trail, opened_at): (&Trail, Instant),
        age_millis: u32,
        is_balancer: impl FnOnce() -> bool,
    ) -> Option<SenderFact> {
        let mut noted = trail.noted.lock().unwrap();
        let noted = noted.as_mut()?;
        let link @ ForwarderLink { address, is_sole, .. } = trail.link(noted)?;
        let request = Candidate { address, is_sole, age_millis, opened_at, last: noted.forwarded };
        self.state.lock().unwrap().forwarders.take_note(&request).then(|| SenderFact::Forwarded {
            link: ForwarderLink { is_balancer: is_balancer(), ..link },
            resource: noted.resource,
            age_millis,
            is_first: noted.forwarded.replace((Instant::now(), age_millis)).is_none(),
        })
    }

    /// The receiver asks the client to reconnect, or closes the connection. A forwarder then has none that could fall silent.
    pub fn on_dismissed(&self, trail: &Trail) {
        if !trail.is_dismissed.swap(true, Relaxed) {
            self.note_end(trail, SenderFact::Dismissed);
        }
    }

    /// The connection ends, although its client has neither chosen that nor agreed to it.
    pub fn on_broken(&self, trail: &Trail) {
        self.note_end(trail, SenderFact::Broken);
    }

    fn note_end(&self, trail: &Trail, fact: fn(SenderAddress, ConnectionId) -> SenderFact) {
        if let Some(noted) = trail.noted.lock().unwrap().as_ref()
            && let Some(link) = trail.link(noted).filter(|_| noted.forwarded.is_some())
        {
            self.state.lock().unwrap().forwarders.on_dismissed(link.address);
            self.note_fact(fact(link.address, link.connection));
        }
    }

    /// Notes a `fact` about the address of a forwarder. The planner knows whether one there has been steady.
    pub fn note_of_forwarder(&self, trail: &Trail, fact: impl FnOnce(SenderAddress) -> SenderFact) {
        if let Some(address) = trail
            .address
            .get()
            .filter(|_| trail.is_from_forwarder())
            .map(|&it| SenderAddress::of(it))
            && self.state.lock().unwrap().forwarders.take_failure(address)
        {
            self.note_fact(fact(address));
        }
    }

    /// Its client has closed the connection, and nothing that this receiver has done can be the reason.
    pub fn on_left(&self, trail: &Trail) {
        if let Some(&address) = trail.address.get()
            && let Some(noted) = trail.noted.lock().unwrap().as_ref()
            && noted.forwarded.is_some()
            && noted.failed_at.is_none()
        {
            let address = SenderAddress::of(address);
            self.note_fact(SenderFact::CollectorClosed(address, noted.identity.id));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;
    use std::time::Duration;

    use etg_core::{Notice, ResourceId, Version};

    use super::super::Ending;
    use super::super::tests::{connect, evidence};
    use super::*;
    use crate::connections::Connection;
    use crate::uploading::Uploading;

    fn facts(evidence: &Evidence) -> Vec<SenderFact> {
        let fact = |notice| if let Notice::Sender(fact) = notice { Some(fact) } else { None };
        evidence.state.lock().unwrap().due_notices().into_iter().filter_map(fact).collect()
    }

    /// The facts about a connection with so many `resources` that has this `ending` after a silence of so many `seconds`.
    fn after_silence(
        version: Version,
        resources: u32,
        seconds: u64,
        ending: Ending,
    ) -> Vec<SenderFact> {
        let (evidence, time) = (evidence(), Duration::from_secs(seconds));
        evidence.on_version(version);
        let trail = connect(&evidence, 1, 0..resources).0;
        evidence.on_probed(&trail, Some(time));
        evidence.on_silence_ended(&trail, ending, time);
        facts(&evidence)
    }

    #[tokio::test(start_paused = true)]
    async fn a_close_ends_a_long_silence_only_if_it_can_be_the_senders_own() {
        use SenderFact::{ForwarderSilent, Reachable, Reset, Silent};
        let facts =
            |resources, seconds, ending| after_silence(Version::V16, resources, seconds, ending);
        assert!(matches!(facts(1, 10, Ending::Dismissed)[..], [Silent { .. }]));
        assert!(matches!(facts(1, 10, Ending::Closed)[..], [Silent { .. }, Reachable(..)]));
        assert!(matches!(facts(2, 10, Ending::Dismissed)[..], [ForwarderSilent { .. }]));
        assert!(matches!(facts(2, 10, Ending::Closed)[..], [ForwarderSilent { .. }, Reset { .. }]));
        assert!(matches!(facts(2, 2, Ending::Broken)[..], [ForwarderSilent { .. }, Reset { .. }]));
        for ending in [Ending::Dismissed, Ending::Closed] {
            assert!(matches!(facts(2, 2, ending)[..], [ForwarderSilent { .. }, Reachable(..)]));
        }
        let older = after_silence(Version::V15, 2, 10, Ending::Closed);
        assert!(
            matches!(older[..], [Silent { .. }, Reachable(..)]),
            "its release cannot read {older:?}"
        );
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_forwarders_upload_that_has_timed_out_is_noted() {
        for (resources, millis, is_noted) in [(2, 3_000, true), (1, 3_000, false), (2, 20, false)] {
            let (evidence, connection) = (evidence(), Connection::new());
            evidence.on_version(Version::V16);
            _ = connection.trail.address.set(IpAddr::from([127, 0, 0, 1]));
            evidence.annotate(
                &connection.trail,
                &mut [],
                &Vec::from_iter((0..resources).map(ResourceId)),
            );
            let mut uploading = Uploading::new(&evidence.appender, &evidence, &connection, false);
            tokio::time::advance(Duration::from_millis(millis)).await;
            uploading.record_received(1);
            drop(uploading);
            assert_eq!(matches!(facts(&evidence)[..], [SenderFact::CutShort(_, 3_000)]), is_noted);
        }
    }
}
