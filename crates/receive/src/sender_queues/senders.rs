//! Tells which requests come from one sender.
//!
//! Nothing in a request names its sender, and behind a balancer all senders have one address. So each request counts in three
//! [tracks](super::track), and a backlog in any of them holds time back.
//!
//! | The track of | Is one sender's if |
//! |---|---|
//! | Its connection | That sender keeps its connection, as with gRPC |
//! | Its first resource | That sender has few resources, even behind a proxy whose connections all senders share |
//! | Its *group*: all the connections and resources that requests have linked | That sender has many resources, and keeps opening connections, as a Collector does over HTTP/1 |

use std::collections::HashMap;
use std::sync::atomic::AtomicU32;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use etg_core::ResourceId;
use tokio::time::Instant;

use super::track::{Track, TrackId};

/// So many resources are remembered at most, which takes about 2 MB. Beyond that, the half that has been quiet for longest is forgotten.
/// A sender that works off a queue keeps sending, so its resources stay.
const RESOURCES_MAX: usize = 4 << 10;
/// A resource that has not come for this long is forgotten.
const RESOURCE_KEPT: Duration = Duration::from_secs(60);
/// A request links so many of its resources to its connection. Later requests link the others.
const LINKED_MAX: usize = 4;

/// What is known of the sender on one connection.
#[derive(Default)]
pub struct Pace {
    member: Mutex<Option<Member>>,
    pub(super) in_flight: AtomicU32,
}

impl Pace {
    /// The IDs of its connection's own track.
    pub(super) fn connection_track_ids(&self) -> Vec<TrackId> {
        let member = self.member.lock().unwrap();
        member.iter().flat_map(|it| &it.track).flat_map(|it| it.ids()).collect()
    }

    /// Calls `read` with the track of its group, if that has one.
    pub(super) fn read_group<T>(&self, read: impl FnOnce(&Track) -> T) -> Option<T> {
        let mut member = self.member.lock().unwrap();
        let group = &mut member.as_mut()?.group;
        group.go_to_root();
        group.0.lock().unwrap().track.as_deref().map(read)
    }
}

/// A connection or a resource.
#[derive(Default)]
struct Member {
    track: Option<Box<Track>>,
    group: Group,
}

/// A node of a disjoint-set forest. Only a root has a track.
#[derive(Clone, Default)]
struct Group(Arc<Mutex<Node>>);

#[derive(Default)]
struct Node {
    parent: Option<Group>,
    requests: u64,
    track: Option<Box<Track>>,
}

impl Group {
    fn go_to_root(&mut self) {
        while let Some(parent) = { self.0.lock().unwrap().parent.clone() } {
            *self = parent;
        }
    }

    /// Makes both one group, which keeps the track of the one that has had more requests.
    fn unite(&mut self, other: &mut Self) {
        self.go_to_root();
        other.go_to_root();
        if !Arc::ptr_eq(&self.0, &other.0) {
            let mut groups = [self, other];
            groups.sort_by_key(|it| it.0.lock().unwrap().requests);
            let [smaller, larger] = groups;
            let child = Node { parent: Some(larger.clone()), ..Node::default() };
            let requests = std::mem::replace(&mut *smaller.0.lock().unwrap(), child).requests;
            larger.0.lock().unwrap().requests += requests;
            *smaller = larger.clone();
        }
    }
}

#[derive(Default)]
pub struct Senders {
    /// Each with the time at which it last came.
    resources: HashMap<ResourceId, (Member, Instant)>,
}

impl Senders {
    /// A request with these `resources` has come on the connection with this `pace`.
    pub fn link(&mut self, pace: &Pace, resources: &[ResourceId], now: Instant) {
        let mut connection = pace.member.lock().unwrap();
        let group = &mut connection.get_or_insert_default().group;
        group.go_to_root();
        group.0.lock().unwrap().requests += 1;
        for &id in resources.iter().take(LINKED_MAX) {
            if let Some((resource, came_at)) = self.resources.get_mut(&id) {
                group.unite(&mut resource.group);
                *came_at = now;
            } else {
                self.make_room();
                self.resources.insert(id, (Member { track: None, group: group.clone() }, now));
            }
        }
    }

    fn make_room(&mut self) {
        if self.resources.len() >= RESOURCES_MAX {
            let mut times = Vec::from_iter(self.resources.values().map(|it| it.1));
            let median = *times.select_nth_unstable(RESOURCES_MAX / 2).1;
            self.resources.retain(|_, (_, came_at)| *came_at > median);
        }
    }

    /// Calls `visit` with each track of a request that was [linked](Self::link), that of its connection last. A track is `None` until its first request.
    pub fn for_each_track(
        &mut self,
        pace: &Pace,
        resources: &[ResourceId],
        mut visit: impl FnMut(&mut Option<Box<Track>>),
    ) {
        if let Some((resource, _)) = resources.first().and_then(|it| self.resources.get_mut(it)) {
            visit(&mut resource.track);
        }
        if let Some(connection) = pace.member.lock().unwrap().as_mut() {
            connection.group.go_to_root();
            visit(&mut connection.group.0.lock().unwrap().track);
            visit(&mut connection.track);
        }
    }

    /// The track of the first of a request's `resources`.
    pub fn track_of_resource(&self, resources: &[ResourceId]) -> Option<&Track> {
        self.resources.get(resources.first()?)?.0.track.as_deref()
    }

    pub fn forget_quiet_resources(&mut self, now: Instant) {
        self.resources.retain(|_, (_, came_at)| now - *came_at < RESOURCE_KEPT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_sender_is_followed_among_more_resources_than_are_remembered() {
        let (mut senders, start) = (Senders::default(), Instant::now());
        let (busy, count) = (ResourceId(u32::MAX), 3 * RESOURCES_MAX as u32);
        for number in 0..count {
            let now = start + Duration::from_millis(number.into());
            senders.link(&Pace::default(), &[ResourceId(number)], now);
            if number >= count / 2 && number.is_multiple_of(100) {
                senders.link(&Pace::default(), &[busy], now);
            }
            assert!(senders.resources.len() <= RESOURCES_MAX);
        }
        let group = &mut senders.resources.get_mut(&busy).expect("it is not followed").0.group;
        group.go_to_root();
        assert_eq!(group.0.lock().unwrap().requests, 61, "its connections are not one sender's");
    }
}
