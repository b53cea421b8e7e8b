//! Fills a notice with what the index and the traces say about its incident.

use anyhow::Result;
use etg_diagnosis::{Class, Group, Incident, Notice};

use crate::index::{Loading, Reader, Search, SlowSite, Survey, View};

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

    /// A notice of slow traces is named after the site at which the most time is lost.
    pub fn describe(&mut self, group: &Group, incident: Incident) -> Result<Notice> {
        let (reader, loading, bare) =
            (self.reader, self.loading, Notice::new(group.clone(), incident));
        if group.class == Class::Slow {
            return Ok(self.sites(incident)?.first().map_or(bare, |it| of_site(it, incident)));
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

    /// A notice for each site at which slow traces are surging now.
    pub fn surging_sites(&mut self) -> Result<Vec<Notice>> {
        let surge = self.survey()?.and_then(|it| it.slow.as_ref()?.surge);
        let Some(incident) = surge.filter(|it| it.is_ongoing) else { return Ok(Vec::new()) };
        Ok(self.sites(incident)?.iter().filter_map(|it| Some(of_site(it, it.surge?))).collect())
    }

    fn sites(&mut self, incident: Incident) -> Result<Vec<SlowSite>> {
        let (reader, loading) = (self.reader, self.loading);
        let slowness =
            self.survey()?.and_then(|it| reader.slowness(it, Some(incident), &[], loading).ok());
        Ok(slowness.unwrap_or_default().sites)
    }
}

fn of_site(site: &SlowSite, incident: Incident) -> Notice {
    Notice {
        reason: site.reason(),
        differences: site.comparison.clone().unwrap_or_default().differences,
        example: Some(site.examples[0].id.clone()),
        site: Some(site.key.clone()),
        ..Notice::new(site.group.clone(), incident)
    }
}
