//! Object names that several modules need.

use etg_core::WindowId;
use object_store::path::Path;

pub(crate) const MANIFEST: &str = "manifest";
pub(crate) const LOW_WATERMARKS: &str = "low-watermarks";

pub(crate) fn low_watermark_name(number: u64) -> Path {
    format!("{LOW_WATERMARKS}/{number:010}").into()
}

/// The window that a plan, part or page belongs to, parsed from its file name.
pub(crate) fn window_of(file_name: &str) -> Option<WindowId> {
    file_name.split(['.', '-']).next()?.parse().ok().map(WindowId)
}
