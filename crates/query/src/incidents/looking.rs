//! Looks for incidents in the index.

use std::sync::Arc;

use anyhow::Result;
use etg_store::Store;

use super::{IncidentWatch, census};
use crate::app::App;
use crate::index::Period;

impl IncidentWatch {
    /// Brings them up to date with the index of `app`.
    pub async fn look(&self, app: &App, store: &Store) -> Result<()> {
        self.load(store).await?;
        let mut last_look = self.last_look.lock().await;
        let view = app.view_as_heard(Period { seconds: 900, end_second: None });
        let (heard, last) = (view.heard.clone(), last_look.clone());
        let look = app.read(move |_, reader| {
            let revision = reader.revision();
            let is_unchanged = last.is_some_and(|it| {
                it.0 == revision && (it.1 == view.heard || census(&view.known).1 == 0)
            });
            (!is_unchanged).then(|| Ok((reader.review(&view)?, revision))).transpose()
        });
        if let Some((known, revision)) = look.await? {
            *self.known.lock().unwrap() = Some((Arc::new(known), true));
            *last_look = Some((revision, heard));
        }
        Ok(())
    }
}
