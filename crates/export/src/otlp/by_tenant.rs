//! Keeps the checkpoint of an export [by tenants](super::tenants), and brings that export to its end.

use std::time::{Duration, Instant};

use tokio::time::sleep;

use super::Exporter;
use super::tenants::{Dispatcher, Pool};
use crate::ExportError;

const LOOK_INTERVAL: Duration = Duration::from_millis(50);
/// When a share is given up, its requests have this long. The next process repeats those that take longer.
const DRAIN_TIME: Duration = Duration::from_secs(1);

impl Exporter<'_> {
    /// As [`Self::follow`]. At the end of the output, it goes on until nothing is owed, or nothing was accepted for its `patience`.
    pub(super) async fn follow_by_tenant(
        &mut self,
        pool: Pool,
        patience: Duration,
    ) -> Result<bool, ExportError> {
        let progress = &self.progress;
        let ledger = progress.tenants.clone().expect("it is opened for tenants");
        self.job.source.router.chosen.resume_at(progress.position.checkpoint.window).await;
        let mut dispatcher = Dispatcher::new(
            (self.job, self.set_aside, self.rereader, self.sizes),
            (self.delivery.twin(), pool),
            (progress.position, progress.spans_read, ledger),
        );
        dispatcher.resumed_at = self.is_resumed.then(Instant::now);
        while !self.job.is_given_up() && !dispatcher.has_ended {
            self.work_beside(&mut dispatcher).await?;
        }
        let (ended_at, mut rested_at) = (Instant::now(), Instant::now());
        while !self.job.is_given_up()
            && !(dispatcher.is_at_rest() && (dispatcher.owes_nothing() || !dispatcher.is_resending))
        {
            if rested_at.elapsed() > patience / 4 {
                dispatcher.end_rests();
                rested_at = Instant::now();
            }
            self.work_beside(&mut dispatcher).await?;
            let accepted_at = self.delivery.client.standings.accepted_at();
            dispatcher.is_resending =
                accepted_at.map_or(ended_at, |it| it.max(ended_at)).elapsed() < patience;
        }
        dispatcher.stop_reading();
        dispatcher.is_resending = false;
        let given_up_at = Instant::now();
        while !dispatcher.is_at_rest() && given_up_at.elapsed() < DRAIN_TIME {
            dispatcher.during(sleep(LOOK_INTERVAL)).await?;
        }
        self.adopt(&mut dispatcher);
        self.save().await?;
        Ok(!self.job.is_given_up())
    }

    /// Lets the `dispatcher` work for a moment, and for as long as it takes to save and to mend what is due.
    async fn work_beside(&mut self, dispatcher: &mut Dispatcher<'_>) -> Result<(), ExportError> {
        dispatcher.during(sleep(LOOK_INTERVAL)).await?;
        if dispatcher.is_ledger_due() {
            self.adopt(dispatcher);
            dispatcher.during(self.save_if_due()).await??;
        }
        let began = Instant::now();
        let mend = async {
            while began.elapsed() < super::RETRY_TURN && self.mend().await?.is_some() {}
            Ok(())
        };
        dispatcher.during(mend).await?
    }

    /// Brings the progress in line with what the `dispatcher` has done.
    fn adopt(&mut self, dispatcher: &mut Dispatcher<'_>) {
        let (progress, ledger) = (&mut self.progress, dispatcher.ledger());
        (progress.backlog, progress.tenants) = (ledger.cover(), Some(ledger));
        progress.spans_read = dispatcher.spans_read;
        self.backlog_losses.take_over(&mut dispatcher.losses);
        progress.position = self.backlog_losses.applied_to(dispatcher.position);
        dispatcher.lost_pieces.drain(..).for_each(|it| progress.lose_pieces(it));
        self.delivery.rejections.take_over(&mut dispatcher.rejections);
        self.delivery.last_failure.clone_from(&dispatcher.last_failure);
        self.is_caught_up = dispatcher.is_caught_up();
    }
}
