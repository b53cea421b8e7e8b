//! Asking a cluster how it is doing, as a script would.

use serde_json::Value;

use super::{Node, World, wait_for};

impl World {
    /// What a command prints as JSON, whatever it exits with.
    #[track_caller]
    pub fn json(&self, arguments: &str) -> Value {
        let mut command = self.etg(&format!("{arguments} --store store --json"));
        command.exits();
        let printed = serde_json::from_slice(&command.stdout());
        printed.unwrap_or_else(|error| panic!("{error}: {}", command.stderr()))
    }

    /// What `etg status` prints for people.
    #[track_caller]
    pub fn status_text(&self) -> String {
        let mut command = self.etg("status --store store");
        command.exits();
        String::from_utf8(command.stdout()).unwrap()
    }

    /// The first snapshot of `etg status` that `holds`.
    #[track_caller]
    pub fn await_status(&self, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
        wait_for(what, || Some(self.json("status")).filter(&holds))
    }

    #[track_caller]
    pub fn await_condition(&self, condition: &str) -> Value {
        self.await_status(condition, |status| status["verdict"]["condition"] == condition)
    }

    /// The first snapshot with a warning that contains `text`.
    #[track_caller]
    pub fn await_warning(&self, text: &str) -> Value {
        self.await_status(text, |status| status["warnings"].to_string().contains(text))
    }

    pub fn assemblers(&self) -> Vec<Node> {
        self.nodes().into_iter().filter(|node| !node.is_collector()).collect()
    }
}
