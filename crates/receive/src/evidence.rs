//! Notes in the log what a receiver can see of single senders: which resources come, and which connections fail.
//!
//! Each record has the ID of its connection. If that connection fails, a [`Notice`] says so, and just the traces that have a span from it
//! wait. The planner's module `exposing` says for how long. A connection that has never delivered a span has no traces, so a stranger
//! causes no notice. The [connections that its sender has just closed](crate::closed_connections) fail and answer with it.
//!
//! | A connection fails if | It has answered again once |
//! |---|---|
//! | A keep-alive probe or a reply has had no acknowledgement in time | One has, or the client has closed the connection |
//! | Its client cuts an upload off | Another request on it is stored |
//! | A lost packet has kept its data from being read for as long | That packet has come |
//! | Its sender has a [queue](crate::sender_queues) for which other traces do not wait | At once. This is repeated while the queue lasts |
//!
//! A silence is also noted as a [fact](SenderFact), so that all traces wait if the sender was steady. An SDK has a fact of its own, as it
//! holds only the spans of one process. A connection is an SDK's if its `User-Agent` says so and it has delivered a single resource.
//! A [forwarder](etg_core::ForwarderLink) has one too. If its silent connection is closed, that may be a balancer's doing, and is no answer.
//!
//! A resource that keeps coming is noted once in 10 s. If it then falls quiet, its last delivery is noted afterwards, as that may be
//! the only sign that its sender has left a failed receiver.

mod forwarding;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::convert::Infallible;
use std::net::IpAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use etg_core::{ConnectionId, Notice, ResourceId, SenderFact, Version};
use etg_log::{Appender, Request};
use etg_senders::{LEASE_MILLIS, LOSS_MILLIS_MIN, LOST_PROBE_MILLIS_MAX};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::closed_connections::{ClosedConnections, Identity};
use crate::forwarders::Forwarders;

const REPEATED_AFTER: Duration = Duration::from_millis(Notice::REPEATED_AFTER_MILLIS);
/// Requests bring so many deliveries into the log in that time at most, which bounds the size of plans. As many again are noted afterwards, like those of
/// quiet resources. One beyond that is noted with a later request, and is not exposed if the receiver fails before.
const DELIVERIES_MAX: usize = 8 << 10;
/// A resource has fallen quiet once it has not come for longer than an SDK's 5 s between exports.
const QUIET_AFTER: Duration = Duration::from_secs(6);
const QUIET_LOOK_INTERVAL: Duration = Duration::from_secs(2);
/// While only replies are lost, each retransmission ends a silence. One that begins within this time after that is the same fault.
const RELAPSE_WITHIN: Duration = Duration::from_secs(2);
/// A sender's own queue is noted at least this often, which is well within the backoff that follows each answer.
const QUEUE_NOTED_WITHIN: Duration = Duration::from_secs(15);
/// For this long after a connection's first request, traces under way may have spans from its sender's earlier connection.
const NEW_FOR: Duration = Duration::from_secs(30);
/// While the log cannot be written, so many failures and answers are kept. A further failure counts as a refusal, so that all traces wait.
const UNWRITTEN_MAX: usize = 16 << 10;

/// What the log says about one connection.
#[derive(Default)]
pub struct Trail {
    /// That of its client.
    pub address: OnceLock<IpAddr>,
    /// Whether the `User-Agent` of its last request is that of an SDK.
    pub is_from_sdk: AtomicBool,
    /// Whether it is that of a Collector.
    pub is_from_collector: AtomicBool,
    /// See [`etg_core::ForwarderLink::is_sole`].
    pub is_sole: AtomicBool,
    /// Whether the receiver has asked its client to reconnect, or is closing it.
    is_dismissed: AtomicBool,
    noted: Mutex<Option<Box<Noted>>>,
}

/// How a connection has ended that was silent.
#[derive(Clone, Copy)]
pub enum Ending {
    /// The receiver has closed it.
    Dismissed,
    /// Its other end has, whose kernel had gone on answering.
    Closed,
    /// Its other end has, after a time in which packets were lost.
    ClosedAfterCut,
    /// Its other end has, and not [as its Collector would](crate::farewell).
    Broken,
}

#[cfg(test)]
impl Trail {
    pub fn is_silent(&self) -> bool {
        self.noted.lock().unwrap().as_ref().is_some_and(|it| it.silent_since.is_some())
    }
}

struct Noted {
    identity: Identity,
    /// The closed connections of its sender that have failed with it, until it answers.
    siblings: Vec<Identity>,
    is_closed: bool,
    /// The first resource of its last request.
    resource: ResourceId,
    /// Since when it has been silent, if it is.
    silent_since: Option<Instant>,
    /// The last silence that was more than a lost probe.
    last_silence: Option<Range<Instant>>,
    /// How long the present silence had lasted when it was last noted as an SDK's.
    sdk_silent_for: Option<Duration>,
    /// When its first request came, unless another connection has delivered its resource here. Many senders can share a resource, as
    /// browsers do, and one that vanishes must not hold the traces of all.
    moved_here_at: Option<Instant>,
    is_broken: bool,
    /// When the failure began that has had no answer yet.
    failed_at: Option<Instant>,
    /// When the first was noticed of the failures that have followed each other, and when the last was answered.
    noticed_at: Option<Instant>,
    answered_at: Option<Instant>,
    /// Until then, TCP may still bring pieces of the requests that its sender gave up in a long silence.
    stale_until: Option<Instant>,
    /// When it was last [noted](SenderFact::Forwarded) as a forwarder's, and the age of that request.
    forwarded: Option<(Instant, u32)>,
}

pub struct Evidence {
    appender: Appender,
    state: Mutex<State>,
    has_unwritten: Notify,
    /// Whether the store's version has [facts](SenderFact). An older release would pass over all notices of a segment that has one.
    pub may_note_facts: AtomicBool,
    /// Whether it has those of version 16 too.
    has_version_16: AtomicBool,
}

struct State {
    last_id: u32,
    /// Those that have failed are added only once they have answered.
    closed: ClosedConnections,
    forwarders: Forwarders,
    /// When each resource was noted, within the last [`REPEATED_AFTER`], and when it last came.
    noted_at: HashMap<ResourceId, (Instant, Instant)>,
    /// The resources that were noted lately, in order, with each notice of an opening too.
    recent: VecDeque<(Instant, ResourceId)>,
    /// When the other resources last came whose last delivery is not noted.
    unnoted: BTreeMap<ResourceId, Instant>,
    /// Some resource has had no room there either, since the last [fact](SenderFact::TooManyResources) about that.
    has_left_resources_out: bool,
    /// When it was last noted that a silent sender may have had closed connections which are forgotten.
    unfollowed_at: Option<Instant>,
    /// Failures and answers, with the times at which they were found.
    unwritten: VecDeque<(Instant, Notice)>,
}

impl Evidence {
    pub fn new(appender: Appender) -> Self {
        let (closed, noted_at, recent, unnoted, unwritten) = Default::default();
        let state = State {
            last_id: appender.process() as u32,
            closed,
            forwarders: Forwarders::default(),
            noted_at,
            recent,
            unnoted,
            has_left_resources_out: false,
            unfollowed_at: None,
            unwritten,
        };
        let (has_unwritten, may_note_facts, has_version_16) = Default::default();
        Self { appender, state: Mutex::new(state), has_unwritten, may_note_facts, has_version_16 }
    }

    /// The store has this `version`, or a later one.
    pub fn on_version(&self, version: Version) {
        self.may_note_facts.fetch_or(version >= Version::V15, Relaxed);
        self.has_version_16.fetch_or(version >= Version::V16, Relaxed);
    }

    /// What the store's version has for `fact`.
    pub fn storable(&self, fact: SenderFact) -> Vec<SenderFact> {
        match (self.may_note_facts.load(Relaxed), self.has_version_16.load(Relaxed)) {
            (false, _) => Vec::new(),
            (true, false) => fact.in_version_15(),
            (true, true) => vec![fact],
        }
    }

    /// Gives the `records` of a request their connection, and the notices for the request's `resources`.
    pub fn annotate(&self, trail: &Trail, records: &mut [Request], resources: &[ResourceId]) {
        let (mut noted, mut state) = (trail.noted.lock().unwrap(), self.state.lock().unwrap());
        let (now, is_first) = (Instant::now(), noted.is_none());
        let noted = noted.get_or_insert_with(|| {
            state.last_id = state.last_id.wrapping_add(1).max(1);
            let mut new = Identity::new(ConnectionId(state.last_id), trail.address.get().copied());
            new.add(resources, now);
            Box::new(Noted::new(state.closed.take_one(&new, now).unwrap_or(new)))
        });
        noted.identity.add(resources, now);
        noted.resource = resources.first().copied().unwrap_or(noted.resource);
        if is_first && state.came_at(noted.resource).is_none() {
            noted.moved_here_at = Some(now);
        }
        records.iter_mut().for_each(|record| record.connection = noted.identity.id);
        let Some(Request { notices, .. }) = records.first_mut() else { return };
        state.forget_before(now.checked_sub(REPEATED_AFTER));
        for &resource in resources {
            let has_room =
                notices.len() < Request::NOTICES_MAX && state.recent.len() < DELIVERIES_MAX;
            if has_room && is_first && notices.is_empty() {
                notices.push(Notice::Opened(noted.identity.id, resource));
            } else if let Some((_, came_at)) = state.noted_at.get_mut(&resource) {
                *came_at = now;
                continue;
            } else if has_room {
                notices.push(Notice::Delivered(resource));
            } else {
                if state.unnoted.len() < DELIVERIES_MAX {
                    state.unnoted.entry(resource).or_insert(now);
                } else if !state.unnoted.contains_key(&resource) {
                    state.has_left_resources_out = true;
                }
                continue;
            }
            state.noted_at.insert(resource, (now, now));
            state.unnoted.remove(&resource);
            state.recent.push_back((now, resource));
        }
    }

    /// A request that was [annotated](Self::annotate) is stored.
    pub fn on_stored(&self, trail: &Trail) {
        if let Some(noted) = trail.noted.lock().unwrap().as_mut().filter(|it| it.is_broken) {
            noted.is_broken = false;
            self.note_answer(noted);
        }
    }

    /// The client has cut off an upload that it began at this time.
    pub fn on_cut_off(&self, trail: &Trail, began_at: Instant) {
        if let Some(noted) = trail.noted.lock().unwrap().as_mut().filter(|it| !it.is_broken)
            && noted.stale_until < Some(began_at)
        {
            noted.is_broken = true;
            self.note_failure(noted, began_at.elapsed());
        }
    }

    /// A request has come that was `queued_for` so long. The connection's traces since then may have more spans in that queue.
    pub fn on_own_queue(&self, trail: &Trail, queued_for: Duration) {
        let interval = QUEUE_NOTED_WITHIN.min(queued_for / 2);
        if let Some(noted) =
            trail.noted.lock().unwrap().as_mut().filter(|it| it.failed_at.is_none())
            && noted.identity.queue_noted_at.is_none_or(|it| it.elapsed() >= interval)
        {
            noted.identity.queue_noted_at = Some(Instant::now());
            self.push(noted.failure(noted.identity.id, queued_for));
            self.push(Notice::Answered(noted.identity.id));
        }
    }

    /// The connection has been `silent_for` so long, or else is answering.
    pub fn on_probed(&self, trail: &Trail, silent_for: Option<Duration>) {
        self.follow_silence(trail, silent_for, SenderFact::Reachable);
    }

    /// The connection has had this `ending` after it was `silent_for` so long. Returns whether its client can be reached again.
    pub fn on_silence_ended(&self, trail: &Trail, ending: Ending, silent_for: Duration) -> bool {
        let millis = silent_for.as_millis() as u64;
        match ending {
            Ending::Dismissed if millis > LOST_PROBE_MILLIS_MAX => return false,
            Ending::Closed | Ending::ClosedAfterCut | Ending::Broken
                if (millis >= LOSS_MILLIS_MIN || matches!(ending, Ending::Broken))
                    && trail.is_from_forwarder() =>
            {
                let was_cut_off = matches!(ending, Ending::ClosedAfterCut);
                let reset =
                    |connection, millis| SenderFact::Reset { connection, millis, was_cut_off };
                self.follow_silence(trail, None, reset);
            }
            _ => self.on_probed(trail, None),
        }
        true
    }

    /// See [`Self::on_probed`]. `ended` makes the fact for the end of a silence of so many milliseconds.
    fn follow_silence(
        &self,
        trail: &Trail,
        silent_for: Option<Duration>,
        ended: impl FnOnce(ConnectionId, u32) -> SenderFact,
    ) {
        let mut noted = trail.noted.lock().unwrap();
        let Some(noted) = noted.as_mut() else { return };
        if let Some(time) = silent_for.filter(|it| it.as_millis() >= LOSS_MILLIS_MIN.into()) {
            noted.stale_until = Some(Instant::now() + time);
        }
        let (connection, resource) = (noted.identity.id, noted.resource);
        let millis = |time: Duration| time.as_millis() as u32;
        if let Some(time) =
            silent_for.filter(|_| self.state.lock().unwrap().must_mark_all(&noted.identity))
        {
            self.note_fact(SenderFact::Unfollowed(millis(time)));
        }
        let is_sdk = trail.is_from_sdk.load(Relaxed) && noted.identity.has_one_resource();
        if let Some(time) = silent_for.filter(|_| is_sdk)
            && noted.sdk_silent_for.is_none_or(|noted_for| time >= 2 * noted_for)
        {
            noted.sdk_silent_for = Some(time);
            let came_at = self.state.lock().unwrap().came_at(resource);
            noted.moved_here_at.take_if(|_| came_at > Some(noted.identity.used_at));
            let is_new = noted.moved_here_at.is_some_and(|it| it.elapsed() < time + NEW_FOR);
            self.note_fact(SenderFact::SdkSilent { resource, millis: millis(time), is_new });
        }
        match (noted.silent_since, silent_for) {
            (None, Some(time)) => {
                let in_all = noted.with_last_silence(time);
                noted.silent_since = Instant::now().checked_sub(in_all).or(Some(Instant::now()));
                // A relapse is also a silence by itself, which has a lease of its own.
                let lengths = [time].into_iter().chain((in_all > time).then_some(in_all));
                for millis in lengths.filter(|_| !is_sdk).map(millis) {
                    self.note_fact(match trail.link(noted) {
                        Some(link) => SenderFact::ForwarderSilent { link, resource, millis },
                        None => SenderFact::Silent { connection, resource, millis },
                    });
                }
            }
            (Some(since), None) => {
                (noted.silent_since, noted.sdk_silent_for) = (None, None);
                let is_long = since.elapsed() > Duration::from_millis(LOST_PROBE_MILLIS_MAX);
                noted.last_silence = is_long.then(|| since..Instant::now());
                self.note_fact(ended(connection, millis(since.elapsed())));
            }
            _ => return,
        }
        match silent_for {
            Some(time) => self.note_failure(noted, time),
            None if noted.is_broken => {}
            None => self.note_answer(noted),
        }
    }

    /// The connection has closed. If it is silent, it may yet be found to have [answered](Self::on_probed) by that.
    pub fn on_closed(&self, trail: &Trail) {
        if let Some(noted) = trail.noted.lock().unwrap().as_mut() {
            noted.is_closed = true;
            if noted.silent_since.is_none() && !noted.is_broken {
                self.state.lock().unwrap().closed.add(noted.identity.clone());
            }
        }
    }

    fn note_failure(&self, noted: &mut Noted, lasted: Duration) {
        noted.failed_at = noted.failed_at.or(Instant::now().checked_sub(lasted));
        noted.noticed_at.take_if(|_| {
            noted.answered_at.take().is_some_and(|it| it.elapsed() > lasted + RELAPSE_WITHIN)
        });
        let noticed_at = *noted.noticed_at.get_or_insert_with(Instant::now);
        noted
            .siblings
            .extend(self.state.lock().unwrap().closed.take_all(&noted.identity, noticed_at));
        noted.ids().for_each(|id| self.push(noted.failure(id, lasted)));
    }

    /// The sender's backoff goes by the failure's real length, which a planner that was away cannot know.
    fn note_answer(&self, noted: &mut Noted) {
        noted.answered_at = Some(Instant::now());
        let lasted = noted.failed_at.take().map(|it| it.elapsed()).unwrap_or_default();
        for id in noted.ids() {
            if lasted.as_millis() >= LOSS_MILLIS_MIN.into() {
                self.push(noted.failure(id, lasted));
            }
            self.push(Notice::Answered(id));
        }
        let (own, closed) = (
            noted.is_closed.then(|| noted.identity.clone()),
            &mut self.state.lock().unwrap().closed,
        );
        std::mem::take(&mut noted.siblings).into_iter().chain(own).for_each(|it| closed.add(it));
    }

    /// Has `fact` written without a request.
    pub fn note_fact(&self, fact: SenderFact) {
        self.storable(fact).into_iter().for_each(|it| self.push(Notice::Sender(it)));
    }

    fn push(&self, notice: Notice) {
        let unwritten = &mut self.state.lock().unwrap().unwritten;
        if unwritten.len() < UNWRITTEN_MAX {
            unwritten.push_back((Instant::now(), notice));
        } else if matches!(notice, Notice::Failed { .. }) {
            self.appender.count_refusal();
        }
        self.has_unwritten.notify_one();
    }

    /// Keeps writing failures and answers to the log, in their order, and the last deliveries of quiet resources.
    pub async fn write_all(&self) -> Infallible {
        let mut overflow_due = Instant::now();
        loop {
            if Instant::now() >= overflow_due
                && std::mem::take(&mut self.state.lock().unwrap().has_left_resources_out)
            {
                overflow_due = Instant::now() + REPEATED_AFTER;
                self.note_fact(SenderFact::TooManyResources);
            }
            let notices = self.state.lock().unwrap().due_notices();
            let writes =
                notices.chunks(Request::NOTICES_MAX).map(|it| self.appender.notify(it.into()));
            match futures::future::try_join_all(writes).await {
                Ok(_) if notices.is_empty() => {
                    _ = timeout(QUIET_LOOK_INTERVAL, self.has_unwritten.notified()).await;
                }
                Ok(_) => self.state.lock().unwrap().on_written(&notices),
                Err(error) => sleep(error.retry_after()).await,
            }
        }
    }
}

impl Noted {
    fn new(identity: Identity) -> Self {
        let (siblings, is_closed, silent_since, is_broken, failed_at, stale_until) =
            Default::default();
        Self {
            identity,
            siblings,
            is_closed,
            resource: ResourceId(0),
            silent_since,
            last_silence: None,
            sdk_silent_for: None,
            moved_here_at: None,
            is_broken,
            failed_at,
            noticed_at: None,
            answered_at: None,
            stale_until,
            forwarded: None,
        }
    }

    /// The length of a silence that has lasted this `time`, together with the last one if it is a [relapse](RELAPSE_WITHIN). Traces wait
    /// only for the silences that begin within their reach, and for each no longer than the lease.
    fn with_last_silence(&self, time: Duration) -> Duration {
        let last = self.last_silence.as_ref().filter(|it| {
            it.end.elapsed() <= time + RELAPSE_WITHIN
                && it.start.elapsed() < Duration::from_millis(LEASE_MILLIS)
        });
        last.map_or(time, |it| it.start.elapsed().max(time))
    }

    /// Its own ID and those of its siblings.
    fn ids(&self) -> impl Iterator<Item = ConnectionId> {
        [&self.identity].into_iter().chain(&self.siblings).map(|it| it.id)
    }

    fn failure(&self, connection: ConnectionId, lasted: Duration) -> Notice {
        let Self { resource, is_broken, .. } = *self;
        Notice::Failed { connection, resource, millis: lasted.as_millis() as u32, is_broken }
    }
}

impl State {
    /// When `resource` last came, if that was within about [`REPEATED_AFTER`].
    fn came_at(&self, resource: ResourceId) -> Option<Instant> {
        self.noted_at.get(&resource).map(|it| it.1).or(self.unnoted.get(&resource).copied())
    }

    /// Whether to note now that the traces of the silent sender with this `identity` cannot be told from others.
    fn must_mark_all(&mut self, identity: &Identity) -> bool {
        let is_due = self.unfollowed_at.is_none_or(|it| it.elapsed() >= QUIET_LOOK_INTERVAL)
            && self.closed.may_have_forgotten(identity);
        self.unfollowed_at = is_due.then(Instant::now).or(self.unfollowed_at);
        is_due
    }

    fn forget_before(&mut self, time: Option<Instant>) {
        while let Some((at, resource)) = self.recent.pop_front_if(|it| Some(it.0) < time) {
            if let Some(&(_, came_at)) = self.noted_at.get(&resource).filter(|it| it.0 == at) {
                self.noted_at.remove(&resource);
                if at < came_at && self.unnoted.len() < DELIVERIES_MAX {
                    self.unnoted.insert(resource, came_at);
                }
            }
        }
    }

    /// The next notices that no request brings into the log.
    fn due_notices(&mut self) -> Vec<Notice> {
        let now = Instant::now();
        self.forget_before(now.checked_sub(REPEATED_AFTER));
        let ages = self.unnoted.iter().map(|(&resource, &came_at)| (resource, now - came_at));
        let quiet = ages.filter(|&(_, age)| age >= QUIET_AFTER);
        let quiet = quiet.map(|(it, age)| Notice::LastDelivered(it, age.as_millis() as u32));
        let unwritten = self.unwritten.iter().map(|&(found_at, mut notice)| {
            if let Notice::Failed { millis, .. }
            | Notice::Sender(
                SenderFact::Silent { millis, .. }
                | SenderFact::SdkSilent { millis, .. }
                | SenderFact::ForwarderSilent { millis, .. },
            ) = &mut notice
            {
                *millis = millis.saturating_add((now - found_at).as_millis() as u32);
            }
            notice
        });
        unwritten.chain(quiet).take(8 * Request::NOTICES_MAX).collect()
    }

    fn on_written(&mut self, notices: &[Notice]) {
        for notice in notices {
            match notice {
                Notice::LastDelivered(resource, _) => _ = self.unnoted.remove(resource),
                _ => _ = self.unwritten.pop_front(),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use etg_log::{AppendLimits, Compression, Log};
    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_rest_of_an_upload_that_has_hung_in_a_silence_is_no_new_failure() {
        for (seconds, notices) in [(25, 3), (35, 4)] {
            let (evidence, trail) = (evidence(), Trail::default());
            evidence.annotate(&trail, &mut [], &[ResourceId(1)]);
            evidence.on_probed(&trail, Some(Duration::from_secs(30)));
            evidence.on_probed(&trail, None);
            sleep(Duration::from_secs(seconds)).await;
            evidence.on_cut_off(&trail, Instant::now());
            assert_eq!(evidence.state.lock().unwrap().due_notices().len(), notices);
        }
    }

    /// A connection from the `host` with this number that has delivered these `resources`, and its ID.
    pub fn connect(
        evidence: &Evidence,
        host: u8,
        resources: impl IntoIterator<Item = u32>,
    ) -> (Trail, ConnectionId) {
        let trail = Trail { address: IpAddr::from([127, 0, 0, host]).into(), ..Trail::default() };
        evidence.annotate(&trail, &mut [], &Vec::from_iter(resources.into_iter().map(ResourceId)));
        let id = trail.noted.lock().unwrap().as_ref().unwrap().identity.id;
        (trail, id)
    }

    #[tokio::test(start_paused = true)]
    async fn the_connections_that_a_sender_has_just_closed_fail_with_one_that_falls_silent() {
        let evidence = evidence();
        let old = connect(&evidence, 1, [1]);
        let [silent, _open] = [(); 2].map(|()| connect(&evidence, 1, [1]));
        let siblings = [connect(&evidence, 1, (1..500).rev()), connect(&evidence, 1, [2])];
        let strangers = [connect(&evidence, 2, [1]), connect(&evidence, 1, [900])];
        evidence.on_closed(&old.0);
        sleep(Duration::from_secs(61)).await;
        siblings.iter().chain(&strangers).for_each(|it| evidence.on_closed(&it.0));

        evidence.on_probed(&silent.0, Some(Duration::from_secs(2)));
        let ids = [silent.1, siblings[0].1, siblings[1].1];
        assert!(
            !ids.contains(&connect(&evidence, 1, [1]).1),
            "a sender that is in touch is exposed"
        );
        evidence.on_probed(&silent.0, None);
        let failure = |connection| Notice::Failed {
            connection,
            resource: ResourceId(1),
            millis: 2_000,
            is_broken: false,
        };
        assert_eq!(
            evidence.state.lock().unwrap().due_notices(),
            [ids.map(failure), ids.map(Notice::Answered)].concat()
        );
        assert_eq!(connect(&evidence, 1, [1]).1, siblings[0].1, "its retries are not exposed");
    }

    #[tokio::test(start_paused = true)]
    async fn a_senders_own_queue_exposes_its_traces_from_the_queues_head_on_and_keeps_doing_so() {
        let evidence = evidence();
        let mut ids = Vec::new();
        for _ in 0..20 {
            let (trail, id) = connect(&evidence, 1, [1]);
            evidence.on_own_queue(&trail, Duration::from_secs(90));
            evidence.on_closed(&trail);
            ids.push(id);
            sleep(Duration::from_secs(1)).await;
        }
        let (connection, resource) = (ids[0], ResourceId(1));
        let pair = |millis| {
            [
                Notice::Failed { connection, resource, millis, is_broken: false },
                Notice::Answered(connection),
            ]
        };
        let notices = evidence.state.lock().unwrap().due_notices();
        assert_eq!(notices, [110_000, 95_000].map(pair).concat(), "they were noted 20 and 5 s ago");
    }

    #[tokio::test(start_paused = true)]
    async fn the_resources_for_which_requests_have_no_room_are_noted_afterwards() {
        for (count, per_request) in
            [(Request::NOTICES_MAX + 1, usize::MAX), (DELIVERIES_MAX + 1, 100)]
        {
            let (evidence, trail) = (evidence(), Trail::default());
            let resources = Vec::from_iter((0..count as u32).map(ResourceId));
            for resources in resources.chunks(per_request) {
                let request = Request::new(Default::default(), Compression::None, 0);
                evidence.annotate(&trail, &mut [request], resources);
            }
            sleep(QUIET_AFTER).await;
            let last = Notice::LastDelivered(resources[count - 1], QUIET_AFTER.as_millis() as u32);
            assert_eq!(evidence.state.lock().unwrap().due_notices(), [last]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_resource_for_which_there_is_no_room_at_all_is_an_overflow() {
        for (count, overflows) in [(2 * DELIVERIES_MAX, false), (2 * DELIVERIES_MAX + 1, true)] {
            let (evidence, trail) = (evidence(), Trail::default());
            for resources in Vec::from_iter((0..count as u32).map(ResourceId)).chunks(100) {
                let request = Request::new(Default::default(), Compression::None, 0);
                evidence.annotate(&trail, &mut [request], resources);
            }
            assert_eq!(evidence.state.lock().unwrap().has_left_resources_out, overflows);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_sender_whose_closed_connections_are_forgotten_marks_all_traces() {
        for (host, is_marked) in [(1, true), (3, false)] {
            let evidence = evidence();
            evidence.may_note_facts.store(true, Relaxed);
            let silent = connect(&evidence, host, [1]).0;
            evidence.on_closed(&connect(&evidence, 1, [1]).0);
            (2..2_000).for_each(|it| evidence.on_closed(&connect(&evidence, 2, [it]).0));
            evidence.on_probed(&silent, Some(Duration::from_secs(2)));
            let notices = evidence.state.lock().unwrap().due_notices();
            assert_eq!(notices.contains(&Notice::Sender(SenderFact::Unfollowed(2_000))), is_marked);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_silence_is_an_sdks_only_with_its_user_agent_and_a_single_resource() {
        let facts = |is_from_sdk, resources| {
            let evidence = evidence();
            evidence.may_note_facts.store(true, Relaxed);
            let trail = connect(&evidence, 1, 0..resources).0;
            trail.is_from_sdk.store(is_from_sdk, Relaxed);
            (2..10).for_each(|it| evidence.on_probed(&trail, Some(Duration::from_secs(it))));
            let notices = evidence.state.lock().unwrap().due_notices();
            Vec::from_iter(notices.into_iter().filter_map(|notice| match notice {
                Notice::Sender(fact) => Some(fact),
                _ => None,
            }))
        };
        let of_sdk =
            |millis| SenderFact::SdkSilent { resource: ResourceId(0), millis, is_new: true };
        assert_eq!(facts(true, 1), [2_000, 4_000, 8_000].map(of_sdk));
        for others in [facts(false, 1), facts(true, 2)] {
            assert!(matches!(others[..], [SenderFact::Silent { .. }]), "{others:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn silences_between_which_only_a_retransmission_has_come_are_one() {
        for (first_seconds, heard_seconds, expected) in
            [(3, 2, [7_000, 10_000]), (3, 9, [2_000, 5_000]), (0, 2, [2_000, 5_000])]
        {
            let evidence = evidence();
            evidence.may_note_facts.store(true, Relaxed);
            let (trail, connection) = connect(&evidence, 1, [1]);
            for (silent_seconds, heard_seconds) in [(first_seconds, heard_seconds), (3, 0)] {
                evidence.state.lock().unwrap().unwritten.clear();
                evidence.on_probed(&trail, Some(Duration::from_secs(2)));
                sleep(Duration::from_secs(silent_seconds)).await;
                evidence.on_probed(&trail, None);
                sleep(Duration::from_secs(heard_seconds)).await;
            }
            let facts = [
                SenderFact::Silent { connection, resource: ResourceId(1), millis: expected[0] },
                SenderFact::Silent { connection, resource: ResourceId(1), millis: 2_000 },
                SenderFact::Reachable(connection, expected[1]),
            ];
            let notices =
                Vec::from_iter(evidence.state.lock().unwrap().unwritten.iter().map(|it| it.1));
            assert!(facts.iter().all(|&it| notices.contains(&Notice::Sender(it))), "{notices:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_sdk_exposes_no_resource_that_other_connections_deliver() {
        for twin_second in [None, Some(0), Some(2)] {
            let evidence = evidence();
            evidence.may_note_facts.store(true, Relaxed);
            let [silent, twin] = [(); 2].map(|()| Trail::default());
            for (second, trail) in (0..).zip([&twin, &silent, &twin]) {
                if second == 1 || twin_second == Some(second) {
                    let request = Request::new(Default::default(), Compression::None, 0);
                    evidence.annotate(trail, &mut [request], &[ResourceId(7)]);
                }
                sleep(Duration::from_secs(1)).await;
            }
            silent.is_from_sdk.store(true, Relaxed);
            evidence.on_probed(&silent, Some(Duration::from_secs(2)));
            let (resource, is_new) = (ResourceId(7), twin_second.is_none());
            let fact = Notice::Sender(SenderFact::SdkSilent { resource, millis: 2_000, is_new });
            let notices = evidence.state.lock().unwrap().due_notices();
            assert!(notices.contains(&fact), "{twin_second:?}: {notices:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_failure_for_which_there_is_no_room_is_a_refusal() {
        let log = Log::new(Arc::new(InMemory::new()));
        let evidence = Evidence::new(log.appender(0, AppendLimits::default()));
        for _ in 0..=UNWRITTEN_MAX {
            evidence.on_cut_off(&connect(&evidence, 1, [1]).0, Instant::now());
        }
        let now = (std::time::SystemTime::now(), Default::default());
        let identity = etg_log::Identity { now, address: "", answers_at: None };
        evidence.appender.report_until(identity, std::future::ready(())).await;
        assert_eq!(log.reports().await.unwrap()[0].refused_requests, 1);
    }

    pub fn evidence() -> Evidence {
        let log = Log::new(Arc::new(InMemory::new()));
        Evidence::new(log.unstarted_appender(0, AppendLimits::default()).0)
    }
}
