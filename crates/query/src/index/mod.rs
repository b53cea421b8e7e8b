//! The index: a row and search terms for each trace, and counts by group. It has no spans, but points into the store's
//! parts. It can be deleted at any time, and is then made again.
//!
//! Error traces and sampled traces each have a [`Family`] of immutable segments, as in an LSM tree (`storage`).
//!
//! ```text
//! pages --> Indexer (one a thread) --> Writer --> segments in memory --> larger ones in files --> the store
//!           build                      write                 compaction                    sharing
//! ```
//!
//! A row is never changed. A newer segment *removes* it instead, when a held trace is released (`write`) or gets late
//! spans (`late`), or a sampled one fails (`superseded`).
//! Old rows leave by `expiry`. A [`Reader`] answers a request from one [`Snapshot`](snapshot::Snapshot).

mod allowance;
mod arriving;
mod build;
mod compaction;
mod comparison;
mod counts;
mod detail;
mod earlier_places;
mod expiry;
mod folder;
mod given_up;
mod groups;
mod healthy;
mod held;
mod histories;
mod late;
mod listed_counts;
mod load;
mod moves;
mod names;
mod opening;
mod paging;
mod parentage;
mod period;
mod rates;
mod reader;
mod scan;
mod schema;
mod search;
mod sharing;
mod slow;
mod snapshot;
mod state;
mod storage;
mod superseded;
mod survey;
mod terms;
mod turn;
mod write;

pub use self::build::page::{Indexer, Stretch, Yield};
pub use self::comparison::Comparison;
pub use self::folder::create_folder;
pub use self::given_up::drop_given_up_parts;
pub use self::groups::{Listed, Overview, Surge};
pub use self::late::merge_late_records;
pub use self::load::{Loaded, Loading};
pub use self::moves::now_micros;
pub use self::names::Capped;
pub use self::opening::Opening;
pub use self::paging::{Cursor, Pager};
pub use self::period::Period;
pub use self::rates::{FailureRate, Share};
pub use self::reader::Reader;
pub use self::schema::Limits;
pub use self::search::{Scope, Search};
pub use self::sharing::Sharing;
pub use self::slow::{Slowness, site_key};
pub use self::state::Index;
pub use self::storage::chain::{Link, VERSION};
pub use self::storage::family::Family;
pub use self::storage::rows::Source as RowSource;
pub use self::superseded::Superseding;
pub use self::survey::{Survey, Surveyed, View};
pub use self::turn::return_free_pages_with;
pub use self::write::Writer;
