//! Finds where a share begins that has no checkpoint of its own: exactly where its parent has stopped.
//!
//! The parent's last transaction marks its checkpoint as divided. That is made in a session of the parent, which fences
//! whoever was exporting it. Every later session of the parent finds the mark, and sends nothing. So no trace is sent
//! by both, and none by neither.
//!
//! The mark also says what the halves divide: the topic's partitions, or the store's keys. Processes with other flags, or
//! that saw the topic at another size, would each choose differently. So a mark is written once, and all others adopt it.

use etg_store::Share;
use tokio::sync::Mutex;

use super::checkpoints::{Checkpoints, Committed, Progress, identity};
use super::failure::Failure;
use super::pin;
use super::receipt::{Destination, reconcile};
use super::session::Session;
use super::settings::Settings;
use crate::loss::Loss;
use crate::reading::Source;

/// Two halves would fence each other's sessions of their parent, so those in one process take turns.
static TURN: Mutex<()> = Mutex::const_new(());

/// Where the share of `source` begins, if the whole export begins at `first`. The `session` is the share's own.
pub async fn beginning(
    (settings, destination): (&Settings, Destination),
    (source, session): (&Source, &Session),
    first: Progress,
) -> Result<Progress, Failure> {
    let (_turn, mut position) = (TURN.lock().await, first);
    for ancestor in Vec::from_iter(source.share.lineage().skip(1)).into_iter().rev() {
        let identity = identity(source.manifest.output_id(), ancestor);
        let checkpoints = Checkpoints::new(settings, source.manifest.output_id(), ancestor);
        // A mark is final, so it can be read without fencing anybody.
        if let Some(Committed::Divided { divided_at }) = checkpoints.recover(session)? {
            position = divided_at;
            continue;
        }
        let session = Session::begin(settings, &identity)?;
        let mut receipt = pin::receipt(source, ancestor, destination).await?;
        match reconcile(settings, checkpoints.take_over(&session)?, &mut receipt)? {
            // Another process has written it since the look above.
            Some(Committed::Divided { divided_at }) => {
                position = divided_at;
                continue;
            }
            // The first division settles what all later ones divide.
            Some(Committed::At(end)) if ancestor == Share::WHOLE => {
                position = Progress { partitions: first.partitions, ..end };
            }
            Some(Committed::At(end)) => position = end,
            None => {}
        }
        session.open()?;
        checkpoints.send(&session, &Committed::Divided { divided_at: position })?;
        session.commit()?;
    }
    if source.share != Share::WHOLE {
        position.position.loss = Loss::default();
    }
    Ok(position)
}
