//! Finds the spans that earlier windows have output.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};

use etg_core::WindowId;
use etg_rpc::protocol::CallError;
use etg_span::TraceKey;
use etg_table::{IndexKind, LateSpan};

use super::indexes::Indexes;
use crate::Assembler;

impl Indexes {
    /// Empties `keys`, which are [`late_span_key`](etg_table::late_span_key)s, and adds those to `copies`
    /// whose spans one of `windows` has output.
    pub async fn find_copies(
        &self,
        assembler: &Assembler,
        windows: Range<WindowId>,
        keys: &mut Vec<TraceKey>,
        copies: &mut BTreeSet<TraceKey>,
    ) -> Result<(), CallError> {
        keys.sort_unstable();
        keys.dedup();
        let take = |key, value: &[u8], windows: &Range<WindowId>| {
            for output in IndexKind::decode::<LateSpan>(value) {
                copies.extend(windows.contains(&output?.window()).then_some(key));
            }
            Ok(ControlFlow::Continue(()))
        };
        _ = self.find(assembler, (IndexKind::LateSpans, windows), keys, take).await?;
        keys.clear();
        Ok(())
    }
}
