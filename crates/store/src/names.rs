//! Object names that several modules need.

use etg_core::WindowId;
use etg_span::Shard;
use object_store::path::Path;

use crate::Disk;

pub(crate) const MANIFEST: &str = "manifest";
pub(crate) const INDEX: &str = "index";
pub(crate) const FILES: &str = "files";
pub(crate) const KEEP: &str = "keep";
pub(crate) const GAPS: &str = "gaps";
/// The folder of the spare copies.
pub const SPARES: &str = "spares";
pub(crate) const STREAMS_FOLDER: &str = "streams-folder";
pub(crate) const EXPORTS: &str = "exports";
pub(crate) const SET_ASIDE: &str = "set-aside";
pub(crate) const NOTIFICATIONS: &str = "notifications";
pub(crate) const OUTFLOW: &str = "outflow";
pub(crate) const METRICS: &str = "metrics";
pub(crate) const LOW_WATERMARKS: &str = "low-watermarks";
pub(crate) const SAMPLED_LOW_WATERMARKS: &str = "sampled-low-watermarks";
/// Everything at the top of a store, apart from its log of requests. The crate's introduction describes each.
pub(crate) const OWN_NAMES: [&str; 24] = [
    MANIFEST,
    KEEP,
    INDEX,
    LOW_WATERMARKS,
    SAMPLED_LOW_WATERMARKS,
    "windows",
    "settings",
    FILES,
    GAPS,
    SPARES,
    STREAMS_FOLDER,
    "given-up",
    "tables",
    METRICS,
    EXPORTS,
    "cluster-info",
    "halt",
    "nodes",
    "readers",
    NOTIFICATIONS,
    "room",
    OUTFLOW,
    "own-folders",
    "end",
];

pub(crate) const WINDOWS: &str = "windows";
/// Keeps folders small enough to list by hand.
pub(crate) const WINDOWS_PER_FOLDER: u64 = 10_000;

pub(crate) fn window_object(window: WindowId, suffix: &str) -> Path {
    format!("{WINDOWS}/{:06}/{:010}{suffix}", window.0 / WINDOWS_PER_FOLDER, window.0).into()
}

pub(crate) fn plan_name(window: WindowId) -> Path {
    window_object(window, ".plan")
}

pub(crate) fn part_name(window: WindowId, shard: Shard) -> Path {
    window_object(window, &format!("-{}.part", shard.index()))
}

pub(crate) fn low_watermark_name(window: WindowId) -> Path {
    format!("{LOW_WATERMARKS}/{:010}", window.0).into()
}

/// The window that a plan, part, page or low watermark belongs to, parsed from its file name.
pub(crate) fn window_of(file_name: &str) -> Option<WindowId> {
    file_name.split(['.', '-']).next()?.parse().ok().map(WindowId)
}

/// The number that a name begins with.
pub(crate) fn number_of(name: &Path) -> Option<u64> {
    name.filename()?.split(['-', '.']).next()?.parse().ok()
}

/// How much of its disk a new object of this `name` must leave free.
///
/// Retention can free nothing without a low watermark, nor before an exporter has saved its checkpoint and its reports. It
/// also waits for spans to be set aside, and to be counted. But those may be many, and must not keep the others from being written.
pub(crate) fn bytes_left_by(name: &Path) -> u64 {
    match Vec::from_iter(name.as_ref().split('/'))[..] {
        [EXPORTS, _, SET_ASIDE, _] | [METRICS, _] => Disk::LAST_BYTES / 2,
        [LOW_WATERMARKS | SAMPLED_LOW_WATERMARKS | EXPORTS | OUTFLOW, ..] => 0,
        _ => Disk::LAST_BYTES,
    }
}
