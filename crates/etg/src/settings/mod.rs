//! Which of a store's settings a command changes: only those that it names.
//!
//! The settings have several writers. An operator types flags, applies a configuration file, or restarts a node with an
//! old command line, and a deployment tool rolls its own file out and back. None knows what the others have set, and
//! without an error rule or a policy, traces are lost in silence. So each revision records the file that made it, and a
//! change is worked out setting by setting, as a three-way merge of the earlier file, the new file and the store.
//!
//! - `file` reads the settings that a configuration file names.
//! - `history` answers what the store has had, and from whom.
//! - `change` has the rules for each kind of writer.

mod change;
mod file;
mod history;

pub use self::change::{Change, withdrawals};
pub use self::file::{SettingsFile, Wanted};
pub use self::history::History;
