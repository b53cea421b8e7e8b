//! The flags for retention.

use std::time::Duration;

use bytesize::ByteSize;
use etg_leader::Retention;

const INTERVAL_MIN: Duration = Duration::from_secs(1);
const INTERVAL_MAX: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct RetentionFlags {
    /// Delete traces after this long, as in 7d. Only time in which the cluster runs counts
    /// [default: keep all]
    #[arg(long, value_name = "TIME", value_parser = age)]
    retain: Option<Duration>,
    /// Delete the oldest traces when the store is larger than this, as in 100GB [default: keep all, but
    /// 500MB for `etg up` without --store]
    #[arg(long, value_name = "SIZE", value_parser = bytes)]
    retain_size: Option<u64>,
}

/// Parses an age. Zero is rejected, because a user might mean "no limit" by it.
fn age(text: &str) -> Result<Duration, &'static str> {
    let age = humantime::parse_duration(text).ok().filter(|age| age.as_secs() > 0);
    age.ok_or("write a time such as 12h or 7d, or leave the flag out to keep all")
}

/// Parses a size. Anything below 1 MB is rejected, because the user probably forgot the unit.
fn bytes(text: &str) -> Result<u64, &'static str> {
    let size = text.parse::<ByteSize>().ok().filter(|size| *size >= ByteSize::mb(1));
    size.map(|size| size.0).ok_or("write a size from 1MB up, or leave the flag out to keep all")
}

impl RetentionFlags {
    pub fn resolve(&self) -> Retention {
        // Checking once per second for each 100 MB lets a busy store overshoot by only a few
        // percent.
        let by_size = self.retain_size.map(|bytes| Duration::from_secs(bytes / 100_000_000));
        let intervals = [self.retain.map(|age| age / 32), by_size].into_iter().flatten();
        let interval = intervals.fold(INTERVAL_MAX, Duration::min).max(INTERVAL_MIN);
        Retention { age: self.retain, bytes: self.retain_size, interval }
    }

    /// Sets `--retain-size`, unless it was given.
    pub fn limit_size_by_default(&mut self, bytes: u64) {
        self.retain_size.get_or_insert(bytes);
    }

    /// The same flags, for an assembler's command line.
    pub fn words(&self) -> Vec<String> {
        let age = self.retain.map(|age| format!("--retain={}ms", age.as_millis()));
        age.into_iter()
            .chain(self.retain_size.map(|size| format!("--retain-size={size}")))
            .collect()
    }
}
