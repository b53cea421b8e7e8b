//! The first positions of files that have rotated before their store is made. The store reads only the live files.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use etg_source::{hole_bytes, rank_in, rotated_from, uncompressed};
use etg_span::{Format, otlp};
use etg_store::Manifest;
use etg_stream::Position;

use super::{Past, Readings, Sample, align, late_start, positions_after};

/// A file is a copy of another, or a link to it, if that begins with so many of its bytes.
const HEAD_BYTES: u64 = 64 << 10;

/// The [first positions](Manifest::first_file_positions) of a new store with this `manifest` and `reach`, whose files are in `folder`.
pub async fn of_files(folder: &Path, (manifest, reach): (&Manifest, u64)) -> Result<Vec<Position>> {
    let (names, format) = (&manifest.streams, manifest.input);
    check_no_stream_is_rotated(folder, manifest, reach)?;
    let histories = History::of_all(folder, names)?;
    let seem_level = histories.iter().all(|it| it.paths.len() == 1 && !it.has_unreadable_start);
    let paths = Vec::from_iter(names.iter().map(|it| folder.join(it)));
    if seem_level && !late_start::is_seen(&paths, format)? {
        return Ok(Vec::new());
    } else if names.len() == 1 {
        return Ok(vec![Position(0)]);
    }
    for (name, history) in names.iter().zip(&histories) {
        ensure!(
            !history.paths.is_empty(),
            "the start of {name} was freed, so its lines cannot be counted"
        );
    }
    let count = |history: &History| {
        history.paths.iter().map(|it| Ok((it.clone(), count_records(it, format)?))).collect()
    };
    let past = Files { format, streams: histories.iter().map(count).collect::<io::Result<_>>()? };
    let sum = |files: &[(PathBuf, u64)]| files.iter().map(|it| it.1).sum::<u64>();
    let skipped = Vec::from_iter(past.streams.iter().map(|it| sum(&it[..it.len() - 1])));
    // The live files are what the store reads, and the old ones may be those of another run.
    let live = Files {
        format,
        streams: past.streams.iter().map(|it| it[it.len() - 1..].into()).collect(),
    };
    let readings = Readings {
        lengths: live.streams.iter().map(|it| sum(it)).collect(),
        guess: skipped.clone(),
        others: vec![vec![0; names.len()]],
        do_ends_count: false,
        is_all_read: false,
    };
    let by_live_files = align(&live, &readings, (names, reach)).await;
    if seem_level && !by_live_files.as_ref().is_ok_and(|it| it.iter().any(|&shift| shift != 0)) {
        return Ok(Vec::new());
    }
    let most = skipped.iter().copied().max().unwrap_or(0);
    let readings = Readings {
        lengths: past.streams.iter().map(|it| sum(it)).collect(),
        guess: vec![0; names.len()],
        others: vec![skipped.iter().map(|it| most - it).collect()],
        do_ends_count: histories.iter().all(|it| !it.has_unreadable_start),
        is_all_read: false,
    };
    let firsts = match by_live_files {
        Ok(shifts) => positions_after(&shifts, std::iter::repeat(0)),
        Err(_) => {
            positions_after(&align(&past, &readings, (names, reach)).await?, skipped.into_iter())
        }
    };
    ensure!(History::of_all(folder, names)? == histories, "a file was rotated just now");
    Ok(firsts)
}

/// Fails if a rotated file such as `a.1.log` is a stream of its own, so that it and `a.log` would both begin at position 0. That does no
/// harm if there are only the files of one name, and the old ones are shorter than the `reach`.
fn check_no_stream_is_rotated(folder: &Path, manifest: &Manifest, reach: u64) -> Result<()> {
    let names = &manifest.streams;
    for (name, live) in names.iter().filter_map(|it| Some((it, original_of(it, names)?))) {
        let count = count_records(&folder.join(name), manifest.input)?;
        let is_alone = names.iter().all(|it| rank_in(live, it).is_some());
        ensure!(count == 0 || is_alone && count <= reach, "{name} is an earlier part of {live}");
    }
    Ok(())
}

/// The stream of which `name` is plainly a rotation, by a number after a dot or by a date. `web-1.log` may be written beside `web.log`.
fn original_of<'a>(name: &str, streams: &'a [String]) -> Option<&'a String> {
    let (original, _) = rotated_from(name, |it| streams.iter().any(|stream| stream == it))?;
    let stem = original.rsplit_once('.').map_or(&*original, |it| it.0);
    let suffix = name.strip_prefix(stem)?;
    let is_dated = suffix[1..].starts_with("20") && name.len() > original.len() + "20250131".len();
    streams.iter().find(|it| **it == original).filter(|_| suffix.starts_with('.') || is_dated)
}

/// The files of one stream.
#[derive(PartialEq)]
struct History {
    /// Those that can be read, oldest first. The last is the live one.
    paths: Vec<PathBuf>,
    /// The one before those is compressed, or begins with a hole.
    has_unreadable_start: bool,
}

impl History {
    fn of_all(folder: &Path, streams: &[String]) -> io::Result<Vec<Self>> {
        let mut others = Vec::new();
        for entry in fs::read_dir(folder)? {
            let name = entry?.file_name().into_string().ok().filter(|it| !streams.contains(it));
            let file = name.as_ref().and_then(|it| fs::metadata(folder.join(it)).ok());
            if let Some((name, file)) = name.zip(file.filter(|it| it.is_file() && it.len() > 0)) {
                others.push((file.modified()?, name));
            }
        }
        let of_stream = |stream: &String| {
            let ranked = others.iter().filter_map(|(modified, name)| {
                Some((modified, rank_in(stream, uncompressed(name).unwrap_or(name))?, name))
            });
            let mut ranked = Vec::from_iter(ranked);
            ranked.sort();
            Self::of(folder, ranked.into_iter().map(|it| it.2).chain([stream]).rev())
        };
        streams.iter().map(of_stream).collect()
    }

    /// That of the files with these `names`, newest first.
    fn of<'a>(folder: &Path, names: impl Iterator<Item = &'a String>) -> io::Result<Self> {
        let (mut history, mut heads) =
            (Self { paths: Vec::new(), has_unreadable_start: false }, Vec::<Vec<u8>>::new());
        for name in names {
            let (path, mut head) = (folder.join(name), Vec::new());
            if uncompressed(name).is_some() || hole_bytes(&File::open(&path)?)?.is_some() {
                history.has_unreadable_start = true;
                break;
            }
            File::open(&path)?.take(HEAD_BYTES).read_to_end(&mut head)?;
            if head.trim_ascii().is_empty() || !heads.iter().any(|it| it.starts_with(&head)) {
                history.paths.insert(0, path);
                heads.push(head);
            }
        }
        Ok(history)
    }
}

/// For each stream, its files and how many records each has.
struct Files {
    format: Format,
    streams: Vec<Vec<(PathBuf, u64)>>,
}

impl Past for Files {
    async fn sample(
        &self,
        stream: usize,
        places: Range<u64>,
        wanted: Option<&Sample>,
    ) -> Result<Sample> {
        let (mut sample, mut record, mut end) = (Sample::default(), Vec::new(), 0);
        for (path, count) in &self.streams[stream] {
            let start = end;
            end += count;
            if end <= places.start {
                continue;
            }
            let mut file = BufReader::new(File::open(path)?);
            for place in start..end.min(places.end) {
                if read_record(&mut file, self.format, &mut record)? && place >= places.start {
                    sample.add((self.format, &record), place, wanted)?;
                }
            }
        }
        Ok(sample)
    }
}

fn count_records(path: &Path, format: Format) -> io::Result<u64> {
    let (mut file, mut record, mut count) = (BufReader::new(File::open(path)?), Vec::new(), 0);
    while read_record(&mut file, format, &mut record)? {
        count += 1;
    }
    Ok(count)
}

/// Reads the next line or `record` without its framing, or the start of a long one. Returns whether there was any.
fn read_record(file: &mut impl BufRead, format: Format, record: &mut Vec<u8>) -> io::Result<bool> {
    const BYTES_MAX: u64 = otlp::RECORD_BYTES_MAX as u64;
    record.clear();
    if file.fill_buf()?.is_empty() {
        return Ok(false);
    }
    if format == Format::OtlpProto {
        file.take(size_of::<u32>() as u64).read_to_end(record)?;
        let length = record.drain(..).fold(0, |high, byte| high << 8 | u64::from(byte));
        file.take(length.min(BYTES_MAX)).read_to_end(record)?;
        io::copy(&mut file.take(length.saturating_sub(BYTES_MAX)), &mut io::sink())?;
    } else {
        file.take(BYTES_MAX).read_until(b'\n', record)?;
        if record.pop_if(|it| *it == b'\n').is_none() {
            file.skip_until(b'\n')?;
        }
    }
    Ok(true)
}
