//! Moves the spans of old rows to the end of the arena, so that the spans of released traces behind them can be forgotten.
//!
//! The arena frees only its start, so one held trace would keep the spans of all that were released after it: 1.2 GB for a
//! minute's hold beside 20 MB/s of failing traces. A *pass* therefore begins once the arena has over twice what the rows
//! need, and part of it is on disk. It goes through the rows a batch for each window, and copies those that are older than
//! any block which is still to be pulled. When it ends, the arena is freed up to there.
//!
//! A row's spans keep their order, so no output depends on whether or when a pass runs.

use etg_core::WindowId;
use etg_span::TraceKey;

use super::Table;
use super::rows::Kept;
use crate::large_contexts::Mover;
use crate::sorter::SpillError;

/// A window copies no further row beyond this many bytes, which take about 20 ms.
const WINDOW_BYTES_MAX: u64 = 16 << 20;

impl Table<'_> {
    /// Frees the part of the arena that no row and no listed block needs, after a step of compaction if one is due.
    pub(super) async fn free_spans(&mut self, window: WindowId) -> Result<(), SpillError> {
        let first_listed = self.listed.keys().next().map_or(self.next, |block| block.window());
        let oldest_row = self.origins.keys().next().map_or(self.next, |&since| since);
        let needed_bytes = self.rows.pending_bytes() + self.spans.bytes_since(first_listed);
        if self.spans.has_spilled() && self.spans.kept_bytes() > 2 * needed_bytes {
            // The first copies are made in this window, so it must stay.
            self.compaction.pass.get_or_insert((first_listed.min(window), TraceKey(0)));
        }
        self.compaction
            .pass
            .take_if(|&mut (below, _)| below <= oldest_row.max(self.compaction.moved_below));
        if let Some((below, from)) = self.compaction.pass {
            self.compaction.pass = self.move_rows(below, from).await?.map(|next| (below, next));
            if self.compaction.pass.is_none() {
                self.compaction.moved_below = below;
            }
        }
        self.spans.forget_before(first_listed.min(oldest_row.max(self.compaction.moved_below)));
        Ok(())
    }

    /// Moves one batch of the rows that were made before the window `below`, starting `from` a key. Returns the next key.
    async fn move_rows(
        &mut self,
        below: WindowId,
        from: TraceKey,
    ) -> Result<Option<TraceKey>, SpillError> {
        let (keys, next) = self.rows.keys(None, from, self.batch_length())?;
        let (mut mover, until) = (Mover::default(), self.spans.arena.end() + WINDOW_BYTES_MAX);
        for key in keys {
            if self.spans.arena.end() > until {
                return Ok(Some(key));
            }
            let is_old = |it: &&mut Kept| it.row.as_pending().is_some_and(|it| it.since < below);
            self.rows.with_key(key, |rows| {
                rows.iter_mut()
                    .filter(is_old)
                    .try_for_each(|it| self.spans.move_to_end(&mut it.spans, &mut mover))
            })??;
            self.yield_if_busy().await;
        }
        Ok(next)
    }
}
