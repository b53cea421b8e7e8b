//! The requests that are reading the index, so that the writer can end those that keep its journal from being emptied.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rusqlite::{Connection, InterruptHandle};

/// A request may keep a journal that is over its share from being emptied for this long.
pub const PATIENCE: Duration = Duration::from_secs(5);

/// Each request by its number, with when it began.
#[derive(Default)]
pub struct Searches(Mutex<BTreeMap<u64, (Instant, InterruptHandle)>>);

/// Keeps a request among the [`Searches`] until it is dropped.
pub struct Search(Arc<Searches>, u64);

impl Searches {
    pub fn add(self: &Arc<Self>, sql: &Connection) -> Search {
        let mut searches = self.0.lock().unwrap();
        let number = searches.last_key_value().map_or(0, |(last, _)| last + 1);
        searches.insert(number, (Instant::now(), sql.get_interrupt_handle()));
        Search(self.clone(), number)
    }

    /// Makes the present statement of each request fail that has outlasted the [`PATIENCE`]. One that is between two
    /// statements goes on. Returns whether any request is under way.
    pub fn interrupt_long(&self) -> bool {
        let searches = self.0.lock().unwrap();
        let long = searches.values().filter(|(began, _)| began.elapsed() >= PATIENCE);
        long.for_each(|(_, handle)| handle.interrupt());
        !searches.is_empty()
    }
}

impl Drop for Search {
    fn drop(&mut self) {
        self.0.0.lock().unwrap().remove(&self.1);
    }
}
