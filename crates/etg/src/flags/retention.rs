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
    /// Delete the oldest traces when the store is larger than this without its sampled traces, as in 100GB
    /// [default: keep all, but 500MB for `etg up` without --store]
    #[arg(long, value_name = "SIZE", value_parser = bytes)]
    retain_size: Option<u64>,
    /// Delete sampled traces after this long. They never outlast the error traces of their time [default: as --retain]
    #[arg(long, value_name = "TIME", value_parser = age)]
    retain_sampled: Option<Duration>,
    /// Delete the oldest sampled traces when they take more than this, which comes on top of --retain-size
    /// [default: as --retain-size]
    #[arg(long, value_name = "SIZE", value_parser = bytes)]
    retain_sampled_size: Option<u64>,
    /// Let retention pass an exporter that has held it back for this long without running. That exporter loses traces
    /// [default: wait for ever]
    #[arg(long, value_name = "TIME", value_parser = age)]
    forget_exporters_after: Option<Duration>,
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
        let sizes = [self.retain_size, self.retain_sampled_size].into_iter().flatten();
        let by_size = sizes.map(|bytes| Duration::from_secs(bytes / 100_000_000));
        let by_age = [self.retain, self.retain_sampled].into_iter().flatten().map(|age| age / 32);
        Retention {
            age: self.retain,
            bytes: self.retain_size,
            sampled_age: self.retain_sampled,
            sampled_bytes: self.retain_sampled_size.or(self.retain_size),
            exporter_patience: self.forget_exporters_after,
            interval: by_age.chain(by_size).fold(INTERVAL_MAX, Duration::min).max(INTERVAL_MIN),
        }
    }

    /// Sets `--retain-size`, unless it was given.
    pub fn limit_size_by_default(&mut self, bytes: u64) {
        self.retain_size.get_or_insert(bytes);
    }

    /// The same flags, for an assembler's command line.
    pub fn words(&self) -> Vec<String> {
        let classes = [
            ("retain", self.retain, self.retain_size),
            ("retain-sampled", self.retain_sampled, self.retain_sampled_size),
            ("forget-exporters-after", self.forget_exporters_after, None),
        ];
        let words = classes.into_iter().flat_map(|(flag, age, size)| {
            [
                age.map(|age| format!("--{flag}={}ms", age.as_millis())),
                size.map(|size| format!("--{flag}-size={size}")),
            ]
        });
        words.flatten().collect()
    }
}
