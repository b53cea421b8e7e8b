//! The programs that write and rotate the files.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use etg_span::Format;

use super::cluster::Actors;

/// Each file begins with one of these numbers of empty lines, so that files may begin alike.
const PREAMBLE_LINES: [usize; 3] = [0, 0, 5_000];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rotation {
    /// `a.log` becomes `a.log.1`, that becomes `a.log.2`, and the writer begins a new `a.log`.
    Rename,
    /// The same, but the writer's old handle gets further lines for a while.
    RenameUnderWriter,
    /// `a.log` becomes `a-NUMBER.log`, as with the Collector's `file` exporter.
    Stamp,
    /// `a.log` is copied to `a.log.1` and then truncated. What it gains in between is lost.
    CopyTruncate,
    /// A further writer begins a file of a new name.
    NewName,
}

struct Writer {
    name: String,
    file: File,
    /// The rest of a line that is written in two steps.
    unwritten: Vec<u8>,
    /// Set between the copying and the truncation.
    is_copied: bool,
    /// The numbers of its lines that are not lost, in order.
    lines: Vec<u32>,
}

pub struct Writers {
    pub random: fastrand::Rng,
    folder: PathBuf,
    format: Format,
    rotations: Vec<Rotation>,
    writers: Vec<Writer>,
    /// Handles of renamed files, each with its writer.
    stragglers: Vec<(usize, File)>,
    preamble_lines: usize,
    count: u32,
    pub truncations: u64,
    /// Nothing is written or rotated any more.
    pub have_ended: bool,
}

/// The line or record that is a failing trace of this `number`.
fn line(format: Format, number: u32) -> Vec<u8> {
    if format == Format::Lines {
        return format!("{number:x}|1|1|0|1|s|n|h|error=1\n").into();
    }
    let span = [&[0x0a, 16][..], &u128::from(number).to_be_bytes(), &[0x7a, 2, 0x18, 2]].concat();
    let nested = [0x12, 0x12, 0x0a]
        .iter()
        .fold(span, |inner, &tag| [&[tag, inner.len() as u8], &inner[..]].concat());
    [&(nested.len() as u32).to_be_bytes(), &nested[..]].concat()
}

fn open(path: &Path) -> File {
    File::options().create(true).append(true).open(path).unwrap()
}

impl Writers {
    pub fn new(seed: u64, folder: &Path, format: Format, rotations: &[Rotation]) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        let preamble_lines =
            if format == Format::Lines { random.choice(PREAMBLE_LINES).unwrap() } else { 0 };
        let mut writers = Self {
            random,
            folder: folder.into(),
            format,
            rotations: rotations.into(),
            writers: Vec::new(),
            stragglers: Vec::new(),
            preamble_lines,
            count: 0,
            truncations: 0,
            have_ended: false,
        };
        ["a.log", "b.log"].into_iter().for_each(|name| writers.add_writer(name.into()));
        writers
    }

    fn add_writer(&mut self, name: String) {
        let file = open(&self.folder.join(&name));
        self.writers.push(Writer {
            name,
            file,
            unwritten: Vec::new(),
            is_copied: false,
            lines: Vec::new(),
        });
    }

    pub fn names(&self) -> Vec<String> {
        self.writers.iter().map(|it| it.name.clone()).collect()
    }

    /// The numbers of each writer's lines.
    pub fn lines(&self) -> Vec<Vec<u32>> {
        self.writers.iter().map(|it| it.lines.clone()).collect()
    }

    /// Whether a writer still has a renamed file open, which nobody should delete then.
    pub fn has_stragglers(&self) -> bool {
        !self.stragglers.is_empty()
    }

    pub fn end(&mut self) {
        self.finish_steps();
        for writer in &mut self.writers {
            writer.file.write_all(&std::mem::take(&mut writer.unwritten)).unwrap();
        }
        self.have_ended = true;
    }

    fn write(&mut self, writer: usize) {
        let writer = &mut self.writers[writer];
        let mut bytes = std::mem::take(&mut writer.unwritten);
        if writer.file.metadata().unwrap().len() == 0 {
            bytes.extend(b"\n".repeat(self.preamble_lines));
        }
        self.count += 1;
        bytes.extend(line(self.format, self.count));
        if !writer.is_copied {
            writer.lines.push(self.count);
            writer.unwritten = bytes.split_off(bytes.len() - self.random.usize(..3) * 5);
        }
        writer.file.write_all(&bytes).unwrap();
    }

    fn write_to_renamed_file(&mut self) {
        let Some(place) = self.random.choice(0..self.stragglers.len()) else { return };
        let (writer, file) = &mut self.stragglers[place];
        self.count += 1;
        file.write_all(&line(self.format, self.count)).unwrap();
        self.writers[*writer].lines.push(self.count);
        if self.random.bool() {
            self.stragglers.remove(place);
        }
    }

    fn truncate(&mut self, writer: usize) {
        println!("{} is truncated", self.writers[writer].name);
        self.writers[writer].file.set_len(0).unwrap();
        self.writers[writer].is_copied = false;
    }

    fn rotate(&mut self, number: usize) {
        let rotation = *self.random.choice(&self.rotations).unwrap();
        self.count += 1;
        if rotation == Rotation::NewName {
            return self.add_writer(format!("new{}x.log", self.count));
        }
        let writer = &mut self.writers[number];
        writer.file.write_all(&std::mem::take(&mut writer.unwritten)).unwrap();
        let path = self.folder.join(&writer.name);
        if rotation == Rotation::CopyTruncate && path.metadata().unwrap().len() == 0 {
            return;
        }
        let numbered = |generation: u32| path.with_added_extension(generation.to_string());
        let rotated = match rotation {
            Rotation::Stamp => self
                .folder
                .join(writer.name.replace(".log", &format!("-{:09}.log", 1_000_000 + self.count))),
            _ => {
                let free = (1..).find(|&it| !numbered(it).exists()).unwrap();
                (1..free).rev().for_each(|it| fs::rename(numbered(it), numbered(it + 1)).unwrap());
                numbered(1)
            }
        };
        println!("{rotation:?} of {} at {} bytes", writer.name, path.metadata().unwrap().len());
        if rotation == Rotation::CopyTruncate {
            fs::copy(&path, rotated).unwrap();
            (writer.is_copied, self.truncations) = (true, self.truncations + 1);
            return;
        }
        fs::rename(&path, rotated).unwrap();
        let old = std::mem::replace(&mut writer.file, open(&path));
        self.stragglers.extend((rotation == Rotation::RenameUnderWriter).then_some((number, old)));
    }
}

impl Actors for Writers {
    fn random(&mut self) -> &mut fastrand::Rng {
        &mut self.random
    }

    fn act(&mut self) {
        for _ in 0..self.random.usize(..4) * usize::from(!self.have_ended) {
            let writer = self.random.usize(..self.writers.len());
            match self.random.u8(..10) {
                _ if self.writers[writer].is_copied && self.random.bool() => self.truncate(writer),
                0 | 1 if !self.writers[writer].is_copied => self.rotate(writer),
                2 => self.write_to_renamed_file(),
                _ => self.write(writer),
            }
        }
    }

    fn finish_steps(&mut self) {
        for writer in 0..self.writers.len() {
            if self.writers[writer].is_copied {
                self.truncate(writer);
            }
        }
    }
}
