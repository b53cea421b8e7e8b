//! Limits the cardinality of groups, so that a service with IDs in its span names costs no other service its detail.
//!
//! The first [`FREE_GROUPS`] go to whoever comes. The room from there to [`SHARED_GROUPS`] is shared by a dynamic threshold: a
//! service gets a further group only while it has less than a [sixteenth](SHARES) of the room that is left. So there is always
//! room for a service with few groups. A service over its share first loses the operation from its new groups. Those
//! wider groups have a share of their own, and beyond that they lose peer and cause too. Their titles say so.
//!
//! A service has a share in each tenant. Tenants beyond the [limit](Tenant::COUNT_MAX) count as one.

use std::collections::{HashMap, HashSet};

use etg_core::Tenant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Group;

const FREE_GROUPS: usize = 10_000;
const SHARED_GROUPS: usize = 20_000;
const SHARES: usize = 16;
/// Beyond this many, all new services have one group.
const GROUPS_MAX: usize = 25_000;
const OTHER_TENANTS: &[u8] = b"(other tenants)";
const OTHER_OPERATIONS: &str = "(other operations)";

/// The groups that count towards the limit.
#[derive(Debug, Default)]
pub struct GroupLimit {
    ids: HashSet<i64>,
    /// How many of them each share has.
    taken: HashMap<u64, usize>,
    tenants: HashSet<Tenant>,
}

fn share_of(group: &Group) -> u64 {
    let is_wider = group.operation == OTHER_OPERATIONS;
    let of_service = xxh3_64_with_seed(group.service.as_bytes(), is_wider.into());
    xxh3_64_with_seed(group.tenant.name().as_bytes(), of_service)
}

impl GroupLimit {
    /// Whether, beside so many `groups`, a new one may be widened.
    pub fn is_reached_by(groups: usize) -> bool {
        groups >= FREE_GROUPS
    }

    /// Counts a `group` with this `id` that was admitted earlier or elsewhere.
    pub fn add(&mut self, id: i64, group: &Group) {
        if self.ids.insert(id) {
            *self.taken.entry(share_of(group)).or_default() += 1;
            self.tenants.insert(group.tenant.clone());
        }
    }

    /// The `group` itself, or a wider one if its service has too many.
    pub fn admit(&mut self, mut group: Group) -> Group {
        if self.tenants.len() >= Tenant::COUNT_MAX && !self.tenants.contains(&group.tenant) {
            group.tenant = Tenant::named(OTHER_TENANTS);
        }
        if (group.class.has_failed() || group.is_slow_subgroup()) && !self.has_room_for(&group) {
            group.operation = OTHER_OPERATIONS.into();
            if !self.has_room_for(&group) {
                (group.peer, group.cause, group.dropped_by) = Default::default();
            }
            if self.ids.len() >= GROUPS_MAX && !self.ids.contains(&group.id()) {
                (group.service, group.operation) = ("(other services)".into(), String::new());
            }
        }
        self.add(group.id(), &group);
        group
    }

    fn has_room_for(&self, group: &Group) -> bool {
        let taken = self.taken.get(&share_of(group)).unwrap_or(&0);
        !Self::is_reached_by(self.ids.len())
            || self.ids.contains(&group.id())
            || self.ids.len() + SHARES * taken < SHARED_GROUPS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admit(limit: &mut GroupLimit, service: impl ToString, operation: usize) -> String {
        let (service, operation) = (service.to_string(), operation.to_string());
        limit
            .admit(Group { service, operation, cause: "KeyError".into(), ..Group::default() })
            .to_string()
    }

    #[test]
    fn tenants_beyond_the_limit_count_as_one_and_the_earlier_ones_stay_apart() {
        let mut limit = GroupLimit::default();
        let mut admit = |number: usize| {
            let tenant = Tenant::named(number.to_string().as_bytes());
            limit.admit(Group::default().in_tenant(&tenant)).tenant.to_string()
        };
        let names = HashSet::<String>::from_iter((0..2 * Tenant::COUNT_MAX).map(&mut admit));
        assert_eq!(names.len(), Tenant::COUNT_MAX + 1);
        assert_eq!([7, 999].map(admit), ["7", "(other tenants)"]);
    }

    #[test]
    fn only_services_with_many_groups_lose_detail_and_the_sum_is_bounded() {
        let mut limit = GroupLimit::default();
        for service in 0..30 {
            (0..11_000).for_each(|operation| _ = admit(&mut limit, service, operation));
        }
        assert_eq!(admit(&mut limit, 0, 12_000), "0 (other operations): KeyError");
        for operation in 0..50 {
            assert_eq!(admit(&mut limit, "pay", operation), format!("pay {operation}: KeyError"));
        }
        (0..2 * GROUPS_MAX).for_each(|service| _ = admit(&mut limit, service, 0));
        assert_eq!(admit(&mut limit, "new", 0), "(other services)");
        assert_eq!(limit.ids.len(), GROUPS_MAX + 1);
    }
}
