//! Fills a notice with what the index and the traces say about its incident.

use anyhow::Result;
use etg_diagnosis::{Blames, Class, Group, Incident, Notice};

use crate::index::{Loading, Reader, Search, Survey, View, site_key};

/// In a cascade, only so many of one round's notices wait for a comparison.
const COMPARED_MAX: usize = 3;

/// Makes the notices of one round. A store whose traces cannot be read keeps nobody from being told.
pub struct Describer<'a> {
    reader: &'a Reader,
    view: &'a View,
    loading: Loading,
    /// It is made for the first notice.
    survey: Option<Survey>,
    compared: usize,
}

impl<'a> Describer<'a> {
    pub fn new(reader: &'a Reader, view: &'a View, loading: Loading) -> Self {
        Self { reader, view, loading, survey: None, compared: 0 }
    }

    fn survey(&mut self) -> Result<Option<&Survey>> {
        if self.survey.is_none() {
            self.survey = self.reader.survey(self.view)?;
        }
        Ok(self.survey.as_ref())
    }

    /// The site at which the slow traces of `profile` have lost their time in an `incident`. If they cannot be read, it is the group
    /// of all slow traces of its tenant.
    pub fn blame(&mut self, profile: &Group, incident: Incident) -> Result<Group> {
        let site = self.reader.site_to_blame(profile, incident, self.loading).ok().flatten();
        Ok(site.unwrap_or_else(|| profile.all_slow()))
    }

    /// For slow traces, `group` is a site that is among the `blames`.
    pub fn describe(
        &mut self,
        group: &Group,
        incident: Incident,
        blames: &Blames,
    ) -> Result<Notice> {
        let (reader, loading, bare) =
            (self.reader, self.loading, Notice::new(group.clone(), incident));
        if group.class == Class::Slow {
            let blame = blames.behind(group, &incident).max_by_key(|it| it.incident.traces);
            let found = self.survey()?.zip(blame);
            let site =
                found.and_then(|(survey, it)| reader.blamed_site(survey, it, loading).ok()?);
            let bare = Notice { site: group.is_slow_subgroup().then(|| site_key(group)), ..bare };
            let Some(site) = site else { return Ok(bare) };
            return Ok(Notice {
                reason: site.reason(),
                example: Some(site.examples[0].id.clone()),
                differences: site.comparison.unwrap_or_default().differences,
                ..bare
            });
        }
        let (id, seconds) = (group.id(), Some(incident.seconds()));
        let detail =
            reader.detail(&Search { group: Some(id), seconds, ..Search::default() }, loading)?;
        self.compared += 1;
        let survey = if self.compared <= COMPARED_MAX { self.survey()? } else { None };
        let comparison = survey.and_then(|it| reader.compare(it, id, Some(incident), loading).ok());
        Ok(Notice {
            reason: detail.messages.into_iter().next().unwrap_or_default().0,
            differences: comparison.unwrap_or_default().differences,
            example: detail.example,
            ..bare
        })
    }
}
