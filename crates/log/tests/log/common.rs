//! Makes logs and requests, and reads them back.

use std::io::Write;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use etg_log::{AppendLimits, Appender, Compression, Log, Request};
use etg_source::{Ending, More, Source, SourceError, open_one};
use etg_store::Location;
use etg_stream::{Cursor, Interval, StreamEnd, StreamId};
use object_store::memory::InMemory;
use tempfile::TempDir;

use crate::bucket::{Bucket, Fate, Verb};

pub const COMPRESSIONS: [Compression; 5] = [
    Compression::None,
    Compression::Gzip,
    Compression::Zstd,
    Compression::GzipInOneStep,
    Compression::ZstdInOneStep,
];

pub async fn in_folder() -> (Log, TempDir) {
    let folder = TempDir::new().unwrap();
    let log = Log::open(&Location::Folder(folder.path().into())).unwrap();
    log.initialise(1).await.unwrap();
    (log, folder)
}

pub async fn in_memory() -> (Log, InMemory) {
    let objects = InMemory::new();
    let log = Log::new(Arc::new(objects.clone()));
    log.initialise(1).await.unwrap();
    (log, objects)
}

/// An appender that writes without delay.
pub fn appender(log: &Log, slot: u32, log_bytes_max: u64) -> Appender {
    let write_interval = Some(Duration::ZERO);
    log.appender(slot, AppendLimits { log_bytes_max, write_interval, ..AppendLimits::default() })
}

pub fn compressed(content: &[u8], compression: Compression) -> Request {
    let body = match compression {
        Compression::None => content.to_vec(),
        Compression::Gzip | Compression::GzipInOneStep => {
            let mut encoder =
                flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
            encoder.write_all(content).unwrap();
            encoder.finish().unwrap()
        }
        Compression::Zstd | Compression::ZstdInOneStep => zstd::encode_all(content, 1).unwrap(),
    };
    Request::new(body.into(), compression, content.len())
}

/// The log never looks into a request, so any bytes will do.
pub fn plain(text: &str) -> Request {
    compressed(text.as_bytes(), Compression::None)
}

/// Reads `slot` from `from` to the segment `until`, through a buffer of `step_bytes`.
pub async fn read(
    source: &dyn Source,
    (slot, from, until): (u32, Cursor, u64),
    step_bytes: usize,
) -> Result<Vec<u8>, SourceError> {
    let interval = [Interval { stream: StreamId(slot), from, until: StreamEnd::at(until) }];
    let mut reader = open_one(source, &interval, step_bytes).await?;
    let (mut all, mut buffer) = (Vec::new(), vec![0; step_bytes]);
    loop {
        let filled = reader.read(&mut buffer, step_bytes).await?;
        all.extend(&buffer[..filled.bytes]);
        if filled.more == More::None {
            let end = reader.cursor(0)?;
            assert_eq!(Cursor { check: 0, ..end }, Cursor::at(until));
            etg_source::check_cursor(source, StreamId(slot), end).await?;
            return Ok(all);
        }
    }
}

/// The requests of each slot from its floor on, as text.
pub async fn contents(log: &Log) -> Vec<Vec<String>> {
    let (source, mut slots) = (log.source(Ending::Never), Vec::new());
    for (slot, extent) in (0..).zip(log.extents().await.unwrap()) {
        let bytes =
            read(&source, (slot, Cursor::at(extent.start), extent.end), 4096).await.unwrap();
        slots.push(texts(&bytes));
    }
    slots
}

/// The requests among these `records`, as text.
pub fn texts(mut records: &[u8]) -> Vec<String> {
    let mut texts = Vec::new();
    while let Some((length, after)) = records.split_first_chunk() {
        let (text, after) = after.split_at(u32::from_be_bytes(*length) as usize);
        if text.first() != Some(&Request::PADDING_KEY) {
            texts.push(String::from_utf8(text.into()).unwrap());
        }
        records = after;
    }
    texts
}

/// A log that notes each request to its bucket.
pub fn observed(objects: &InMemory) -> (Log, Arc<Mutex<Vec<Verb>>>) {
    let requests = Arc::<Mutex<Vec<Verb>>>::default();
    let noted = requests.clone();
    let bucket = Bucket::over(objects, move |verb, _| {
        noted.lock().unwrap().push(verb);
        Fate::PASS
    });
    (Log::new(bucket), requests)
}
