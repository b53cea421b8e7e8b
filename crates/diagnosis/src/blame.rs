//! Names each incident of slow traces after the site that is to blame for it.
//!
//! The index counts slow traces by their [profile](crate::profile_of): the sites at which they spend most of their
//! time. A profile needs no knowledge of what is usual, so every server gives a trace the same one, and each has exact counts and
//! incidents of its own. But a profile is no cause. A query that gains 300 ms slows both a report that always takes 500 ms and a
//! search that takes 400 ms, which are two profiles. So each incident is blamed on one site, once, by a sample of its traces,
//! and all incidents of one site make one alert.

use serde::{Deserialize, Serialize};

use crate::{Class, Course, Group, Incident, KnownIncidents};

/// An incident of the slow traces of one `profile`, and the `site` at which they have lost their time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Blame {
    pub profile: Group,
    pub incident: Incident,
    pub site: Group,
}

/// The blames that one destination's alerts rest on. It is stored, so that an alert keeps its name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Blames(pub(crate) Vec<Blame>);

impl Blames {
    /// The blames of the incidents that make up this `incident` of `site`.
    pub fn behind(&self, site: &Group, incident: &Incident) -> impl Iterator<Item = &Blame> {
        self.0.iter().filter(move |it| it.site == *site && it.incident.overlaps(incident))
    }

    /// The `known` incidents, with those of slow traces under their sites. An incident that has no blame yet gets one from
    /// `find_site` if it `is_wanted`, and is otherwise left out.
    pub(crate) fn rename<E>(
        &mut self,
        known: &KnownIncidents,
        is_wanted: impl Fn(&Course) -> bool,
        mut find_site: impl FnMut(&Group, &Incident) -> Result<Group, E>,
    ) -> Result<KnownIncidents, E> {
        let (mut renamed, mut blames) = (known.without(Class::Slow), Vec::new());
        for (profile, course) in slow_courses(known) {
            let incident = *course.incident();
            let earlier =
                self.0.iter().find(|it| it.profile == *profile && it.incident.overlaps(&incident));
            let site = match earlier {
                Some(blame) => blame.site.clone(),
                None if is_wanted(course) => find_site(profile, &incident)?,
                None => continue,
            };
            renamed.insert(&site, *course);
            blames.push(Blame { profile: profile.clone(), incident, site });
        }
        self.0 = blames;
        Ok(renamed)
    }
}

/// The incidents of all profiles. One of all slow traces of a tenant is among them only if those explain less than half of it,
/// as when a little time is lost everywhere.
fn slow_courses(known: &KnownIncidents) -> impl Iterator<Item = (&Group, &Course)> {
    let all = || {
        let slow = known.groups().filter(|it| it.0.class == Class::Slow);
        slow.flat_map(|(group, courses)| courses.iter().map(move |it| (group, it)))
    };
    let is_explained = move |group: &Group, whole: &Incident| {
        let parts = all().filter(|it| it.0.is_slow_subgroup() && it.0.tenant == group.tenant);
        let parts = parts.map(|it| it.1.incident());
        2 * parts.filter(|it| it.overlaps(whole)).map(|it| it.traces).sum::<u64>() >= whole.excess()
    };
    all().filter(move |(group, course)| {
        group.is_slow_subgroup() || !is_explained(group, course.incident())
    })
}
